package gossip

import (
	"slices"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/wire"
)

// Most devices leave the world outside to their gateway and scouts. When the uplink fails, any of
// them may have a way out of its own, such as a mobile network. So a gateway or a scout that has lost
// every other site tells its LAN, whose devices then look off site as they would if the gateway were dead.
const (
	// adriftAfter is how long a gateway tries by itself first, and adriftAtStart how long after a
	// start, when a whole organisation may be starting and slow to answer.
	adriftAfter, adriftAtStart = 3 * time.Second, 15 * time.Second
	// It repeats the news every adriftEvery, and a device goes by it for adriftFor.
	adriftEvery, adriftFor = 5 * time.Second, 12 * time.Second
)

// adrift reports whether this device is a voucher or a scout that has other sites to link to, and no link to any.
func (s surroundings) adrift() bool {
	if _, short := s.lanDemand(); short == 0 && !s.view.IsVoucher(s.view.Self) {
		return false
	}
	remote := slices.DeleteFunc(s.usable(s.view.Roster.Authority().Vouchers), func(key wire.Key) bool { return slices.Contains(s.nearby, key) })
	return len(remote) > 0 && !slices.ContainsFunc(remote, func(key wire.Key) bool { return s.standingOf(key) == linked })
}

// tellAdrift tells the LAN if that is due, and returns when it next is, or next if that is sooner.
func (m *Mesh) tellAdrift(s surroundings, started, now, next time.Time) time.Time {
	switch {
	case !s.adrift():
		m.tellAt = time.Time{}
		return next
	case m.tellAt.IsZero():
		m.tellAt = now.Add(max(adriftAfter, adriftAtStart-now.Sub(started)))
	case !now.Before(m.tellAt):
		m.tellAt = now.Add(adriftEvery)
		for _, key := range s.neighbours() {
			m.cfg.Mux.Send(key, path.Gossip, []byte{adrift})
		}
	}
	return earliest(next, m.tellAt)
}

// hearAdrift goes by the gateway's word, or by that of two others in case it withholds. One
// scout may only be a machine that is kept off the internet.
func (m *Mesh) hearAdrift(peer wire.Key) {
	v, now := m.cfg.View(), time.Now()
	if !v.Known(peer) || !slices.Contains(m.cfg.Mux.Nearby(), peer) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if v.IsVoucher(peer) || peer != m.teller && now.Sub(m.toldAt) < adriftFor {
		m.siteAdrift = now.Add(adriftFor)
		m.Review()
	}
	m.teller, m.toldAt = peer, now
}
