package tunnel

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
)

// A sighting is where a phone last was on a session that this gateway asked for. Its app does not renew a session
// that it did not ask for until that has run out, so after a restart the gateway must be able to ask again.
type sighting struct {
	Via  wire.Key       `json:"via,omitzero"`
	Addr netip.AddrPort `json:"addr"`
	// Identity counts the gateway's former keys up to the one that the phone knows.
	Identity int `json:"identity,omitempty"`
}

// whereabouts are saved with the fence.
type whereabouts struct {
	mu     sync.Mutex
	phones map[wire.Key]sighting
}

func (t *Tunnel) sight(p *peer, at packet.Remote) {
	w, now := &t.whereabouts, sighting{at.Key, at.Addr, slices.Index(t.identities, p.identity)}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.phones[p.key] != now {
		w.phones[p.key] = now
		signal(t.moved)
	}
}

// recall is for a peer that is being made.
func (t *Tunnel) recall(p *peer) {
	w := &t.whereabouts
	w.mu.Lock()
	defer w.mu.Unlock()
	if last, ok := w.phones[p.key]; ok && last.Identity >= 0 && last.Identity < len(t.identities) {
		p.identity = t.identities[last.Identity]
		p.remote.Store(&packet.Remote{Key: last.Via, Addr: last.Addr})
	}
}

// current leaves out the phones that have been removed. It is nil if there are none.
func (w *whereabouts) current(r *roster.Roster) map[wire.Key]sighting {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.phones, func(key wire.Key, _ sighting) bool {
		_, removed := r.Removed(key)
		return removed
	})
	if len(w.phones) == 0 {
		return nil
	}
	return maps.Clone(w.phones)
}
