package packet

import "testing"

// This passes while the bug shows. The thief has only the recording and the key, and has never talked to the sender.
func TestKnownIssueAStolenKeyOpensARecordedControlMessage(t *testing.T) {
	message := Packet{Type: Message, From: a.Public(), Channel: Records, Body: []byte("addresses")}
	recorded := Parse(message.Append(nil, pairOf(t, a, b.Public())), nil)
	if thief := pairOf(t, b, recorded.From); !thief.Open(&recorded) || string(recorded.Body) != "addresses" {
		t.Error("the key no longer opens it")
	}
}
