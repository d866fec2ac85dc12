package replica

import (
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

func TestANewOwnerTakesNoAccessAway(t *testing.T) {
	for _, untag := range [][]string{nil, {"imaging"}} {
		edit := roster.Change{Edit: []roster.MemberEdit{{Owner: new("Ann"), Untag: untag}}}
		if got := takesAway(chain.News{Accepted: []*chain.Node{{Changes: []roster.Change{edit}}}}); got != (untag != nil) {
			t.Errorf("with the tags %q taken too, it takes access away: %t", untag, got)
		}
	}
}
