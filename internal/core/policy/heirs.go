package policy

import (
	"net/netip"
	"qmesh/internal/base/wire"
	"time"
)

// A site that has been cut off hears the orders against both machines of a pair before the entries that name their heirs.
// The packets stop at once, but the connections to their subnets wait a little, since those heirs may have kept them.

// HeirsWithin is how long they wait.
const HeirsWithin = 15 * time.Second

// awaitsHeirs reports whether an address is behind a pair that the log still holds, and has not been found barred for long.
func (p *Pass) awaitsHeirs(address netip.Addr) bool {
	end, _, ok := p.layout.Locate(address)
	if !ok || !end.Routed() || !p.hasBarredStandby(end.Member.Key) {
		return false
	}
	since, _ := p.gate.barredPairs.LoadOrStore(end.Member.Key, p.now.Boot)
	return p.now.Boot < since.(time.Duration)+HeirsWithin
}

func (p *Pass) hasBarredStandby(gateway wire.Key) bool {
	standby, paired := p.view.Roster.Standby(gateway)
	return paired && p.view.IsBarred(standby.Key)
}

// LosesAPair reports whether both machines of a pair are barred ahead of the log, so that Gone may answer otherwise after HeirsWithin.
func (p *Pass) LosesAPair() bool {
	for key := range p.view.Barred {
		if p.hasBarredStandby(key) {
			return true
		}
	}
	return false
}
