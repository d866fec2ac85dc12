package view

import "testing"

func TestEscapeKeepsOnlyTheJoinersThatSpellAWord(t *testing.T) {
	const persian, nurse = "\u06af\u0645\u200c\u0634\u062f\u0647", "\U0001f469\u200d\u2695\ufe0f"
	for text, want := range map[string]string{
		persian:              persian,
		nurse:                nurse,
		"ad\u200dmin":        `ad\u200dmin`,
		"\u0645\u200c\u200c": "\u0645\u200c" + `\u200c`,
		"\u0645\u202e\n":     "\u0645" + `\u202e\n`,
	} {
		if got := Escape(text); got != want {
			t.Errorf("%+q gives %+q, want %+q", text, got, want)
		}
	}
}
