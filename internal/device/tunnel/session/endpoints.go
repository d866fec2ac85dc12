package session

import (
	"crypto/ecdh"
	"maps"
	"slices"
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/fence"
	"qmesh/internal/network/packet"
)

// endpoints are where phones last were on sessions that this gateway asked for, and are saved with the fence. A phone's app does not
// renew a session that it did not ask for until that has run out, so after a restart the gateway must be able to ask again.
type endpoints struct {
	mu     sync.Mutex
	phones map[wire.Key]fence.Endpoint
}

func (p *Peer) saveEndpoint(at packet.Remote) {
	t := p.table
	i := slices.Index(t.identities(), p.identity)
	w, now := &t.endpoints, fence.Endpoint{Via: at.Key, Addr: at.Addr, Dials: wire.TunnelKeyOf(t.GatewayKeys()[i]), Identity: i}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.phones[p.key] != now {
		w.phones[p.key] = now
		t.cfg.Roamed()
	}
}

// restoreEndpoint is for a peer that is being made.
func (p *Peer) restoreEndpoint() {
	t := p.table
	w := &t.endpoints
	w.mu.Lock()
	defer w.mu.Unlock()
	last, ok := w.phones[p.key]
	if last.Dials != (wire.TunnelKey{}) { // a pair drops the keys that no phone dials, which moves the others
		last.Identity = slices.IndexFunc(t.GatewayKeys(), func(key *ecdh.PrivateKey) bool { return wire.TunnelKeyOf(key) == last.Dials })
	}
	if ok && last.Identity >= 0 && last.Identity < len(t.identities()) {
		p.identity = t.identities()[last.Identity]
		p.remote.Store(&packet.Remote{Key: last.Via, Addr: last.Addr})
	}
}

// Endpoints returns what the next run needs as Config.Endpoints, or nil. It leaves out the phones that have been removed.
func (t *Table) Endpoints(r *roster.Roster) map[wire.Key]fence.Endpoint {
	w := &t.endpoints
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.phones, func(key wire.Key, _ fence.Endpoint) bool {
		_, removed := r.Removed(key)
		return removed
	})
	if len(w.phones) == 0 {
		return nil
	}
	return maps.Clone(w.phones)
}
