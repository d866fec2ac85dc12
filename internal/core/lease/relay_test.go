package lease

import "testing"

// A relay that credited the older went on asking every 2 s, and had every hub confirm itself as often.
func TestOfTwoFlightsWithOneRootTheNewerLands(t *testing.T) {
	root := Nonce{1}
	rl := relay{overtaken: []*flight{{request: Request{Nonce: root}}}, flight: &flight{request: Request{Nonce: root}}}
	if rl.flying(root) != rl.flight {
		t.Error("a reply counts for the flight that was overtaken")
	}
}
