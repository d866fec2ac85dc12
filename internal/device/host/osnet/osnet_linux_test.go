package osnet

import (
	"net/netip"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/guard"
	ns "qmesh/internal/proof/netnstest"
)

// A peer's "qmesh why" may arrive at any moment once the port is open.
func TestAnInterfaceAnswersAnInquiryBeforeItStarts(t *testing.T) {
	ns.Need(t, "nft")
	layout := policy.NewLayout(roster.Empty(), wire.Key{})
	texts, err := ns.Inside(ns.NewHost(t, "server"), func() ([]string, error) {
		i, err := Open("", 1280, guard.Config{Layout: func() *policy.Layout { return layout }, Warn: func(string, []string) {}})
		if err != nil {
			return nil, err
		}
		texts, _ := i.Obstacles(netip.MustParseAddr("100.64.0.2"))
		return texts, i.Close()
	})
	if len(texts) > 0 || err != nil {
		t.Errorf("it gave %q and %v", texts, err)
	}
}
