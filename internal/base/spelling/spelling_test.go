package spelling

import "testing"

func TestAnOwnerIsNamedByAWholePart(t *testing.T) {
	for text, want := range map[string]bool{"Inés García (30077)": true, "ines  GARCIA": true, "30077": true, "3007": false, "García": false, "": false} {
		if got := Names(Fold(text), "Inés García (30077)"); got != want {
			t.Errorf("%q gave %v", text, got)
		}
	}
}
