package directory

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// maxNames is one key's share of the host names: as many as its record, the log and its hints can give at once.
const maxNames = 3 * maxAdvertised

// A resolution is the last answer for a name, which is kept when DNS fails.
type resolution struct {
	host string
	ips  []netip.Addr
	// at is when it was last asked for. retry paces that until an answer comes.
	at      time.Duration
	retry   timing.Backoff
	waiting []wire.Key
}

func (d *Directory) resolve(key wire.Key, host string) []netip.Addr {
	if d.names[host] == nil && !d.addName(key, host) {
		return nil
	}
	r := d.names[host]
	if r.retry.Take(d.now, timing.ResolveAgain, timing.Resolve) {
		r.at, d.Out.Resolve = d.now, append(d.Out.Resolve, host)
	}
	r.waiting = AppendNew(r.waiting, key)
	return r.ips
}

// Resolved takes the addresses of a name that was in Outbox.Resolve.
func (d *Directory) Resolved(host string, ips []netip.Addr) {
	ips = ips[:min(len(ips), maxResolved)]
	r := d.names[host]
	if r == nil {
		return
	}
	if r.retry = (timing.Backoff{At: r.at + timing.Resolve}); !slices.Equal(ips, r.ips) {
		d.Out.Learned = append(d.Out.Learned, r.waiting...)
		r.ips, r.waiting = ips, nil
	}
}

// addName takes a host name on a key's share. If that is full, the oldest name gives way once its lookup has ended.
// So a member that makes names up costs a bounded amount of memory, and a bounded number of lookups at a time.
func (d *Directory) addName(key wire.Key, host string) bool {
	share := d.shares[key]
	if len(share) == maxNames {
		oldest := slices.MinFunc(share, func(a, b *resolution) int { return cmp.Compare(a.at, b.at) })
		if d.now-oldest.at < timing.Resolve {
			return false
		}
		delete(d.names, oldest.host)
		share = slices.DeleteFunc(share, func(r *resolution) bool { return r == oldest })
	}
	d.names[host] = &resolution{host: host}
	d.shares[key] = append(share, d.names[host])
	return true
}

// sweepNames forgets the names that nobody has asked for lately.
func (d *Directory) sweepNames() {
	idle := func(r *resolution) bool { return d.now-r.at > timing.MemberIdle }
	maps.DeleteFunc(d.names, func(_ string, r *resolution) bool { return idle(r) })
	for key, share := range d.shares {
		if d.shares[key] = slices.DeleteFunc(share, idle); len(d.shares[key]) == 0 {
			delete(d.shares, key)
		}
	}
}
