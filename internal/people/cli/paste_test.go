package cli

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/paste"
	"qmesh/internal/base/wire"
)

func TestATokenMayBeWrappedBeforeAHyphen(t *testing.T) {
	for command, prefix := range map[string]string{"import": "qmesh-order1", "join": "qmesh-invite1"} {
		token := wire.Token(prefix, []byte("\x00\xfb\xef\xbe and then some more of it"))
		for _, cut := range []int{strings.Index(token, "----"), strings.Index(token, "----") + 3} {
			pieces := []string{command, token[:cut], token[cut:], "--json", "--help"}
			if got := paste.Orders(strings.Join(shieldWrapped(pieces), " ")); !slices.Equal(got, []string{token}) {
				t.Errorf("%q holds %q", pieces, got)
			}
			var stderr strings.Builder
			if Run(t.Context(), Env{Stderr: &stderr}, pieces...) != 0 {
				t.Errorf("%q: %s", pieces, &stderr)
			}
		}
	}
}

func TestFlagsAfterATokenAreLeftAlone(t *testing.T) {
	args := []string{"add", "qmesh-request1:AAAA", "--key=/K1", "--reason", "-Lost", "--jsno"}
	if got := shieldWrapped(args); !slices.Equal(got, args) {
		t.Errorf("%q", got)
	}
}
