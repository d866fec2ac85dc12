package cli

import (
	"strings"
	"testing"

	"qmesh/internal/core/roster"
)

func TestACommentEndsWithAnyKindOfLine(t *testing.T) {
	for _, end := range []string{"\n", "\r\n", "\r"} {
		var a app
		a.Stdin = strings.NewReader("any -> any icmp # ping" + end + "any -> any tcp/104" + end)
		if rules, err := a.readRules()(roster.Empty(), roster.Network{}, []string{"-"}); err != nil || len(rules) != 2 {
			t.Errorf("with %q: %d rules, %v", end, len(rules), err)
		}
	}
}
