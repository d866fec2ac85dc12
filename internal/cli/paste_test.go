package cli

import (
	"slices"
	"strings"
	"testing"
)

func TestPastedTokens(t *testing.T) {
	const one, two = "qmesh-invite1:AAAA-BBBB_CCCC", "qmesh-request1:DDDD"
	for name, c := range map[string]struct {
		text string
		want []string
	}{
		"plain":            {one + "\n", []string{one}},
		"curly quotes":     {"“" + one + "”.", []string{one}},
		"code fence":       {"```\n" + one + "\n```\n", []string{one}},
		"capitalised":      {"Q" + one[1:], []string{one}},
		"invisible":        {"qmesh-invite1:AAAA-\u200bBBBB\u00ad_CCCC\u00a0", []string{one}},
		"quoted and split": {"Hi,\r\n\r\n> Use qmesh-invite1:AAAA-\r\n> BBBB_\r\n> CCCC\r\n>\r\n> Thanks\r\n", []string{one}},
		"two":              {one + "\n" + two, []string{one, two}},
		"none":             {"invitation.txt", nil},
	} {
		if got := pastedTokens(c.text); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func FuzzPastedTokens(f *testing.F) {
	f.Add("> Qmesh-invite1:AA\r\n> BB\n\nqmesh-request1:CC")
	f.Fuzz(func(t *testing.T, text string) {
		for _, token := range pastedTokens(text) {
			if strings.Count(token, ":") != 1 || safe(token) != token {
				t.Errorf("found %q", token)
			}
		}
	})
}
