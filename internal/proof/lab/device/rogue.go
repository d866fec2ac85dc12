package device

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/core/view"
	"qmesh/internal/device/daemon"
)

// Conduct says how a device misbehaves. The zero value is an honest one.
type Conduct struct {
	// Stolen keeps the membership as it was, with a lease that never ends.
	Stolen bool
	// Withhold sends no message of the replica's.
	Withhold bool
	// Lie grants leases without regard to the rules, and passes on no news.
	Lie bool
	// Flood is how many junk or replayed messages to send each second.
	Flood int
	// These are the tricks of the scenario's steps with the same names.
	Stall, Forge, Stale, Replay bool
}

// Bounds on the messages that a flooding device keeps to replay.
const (
	replays   = 32
	maxReplay = 16 << 10
)

// A rogue stands between the replica and the world.
type rogue struct {
	self   wire.Key
	liar   *liar.Liar
	tricks trickster
	traced atomic.Bool
	// orders counts those received, copies included.
	orders  atomic.Uint64
	daemon  atomic.Pointer[daemon.Daemon]
	conduct atomic.Pointer[Conduct]
	// honest is the last view from before the device was stolen.
	honest atomic.Pointer[view.View]

	mu        sync.Mutex
	heard     [][]byte
	stopFlood context.CancelFunc
}

func (r *rogue) tamper() daemon.Tamper {
	return daemon.Tamper{Incoming: r.incoming, Outgoing: r.outgoing, View: r.view}
}

func (r *rogue) set(c Conduct) {
	r.conduct.Store(&c)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopFlood != nil {
		r.stopFlood()
	}
	if c.Flood > 0 {
		ctx, cancel := context.WithCancel(context.Background())
		r.stopFlood = cancel
		go r.flood(ctx, time.Second/time.Duration(c.Flood))
	}
}

func (r *rogue) view(v *view.View) *view.View {
	honest := r.honest.Load()
	if !r.conduct.Load().Stolen || honest == nil {
		r.honest.Store(v)
		return v
	}
	stolen := *honest
	stolen.LeaseEnd, stolen.Slept, stolen.Secrets = math.MaxInt64, v.Slept, v.Secrets
	return &stolen
}

func (r *rogue) incoming(from wire.Key, body []byte) []byte {
	if kind, _, _ := replica.Unframe(body); kind.Unpacked() == replica.KindUrgent {
		r.orders.Add(1)
	}
	conduct := r.conduct.Load()
	if conduct.Flood > 0 && len(body) <= maxReplay {
		r.mu.Lock()
		r.heard = append(r.heard[max(0, len(r.heard)-replays):], slices.Clone(body))
		r.mu.Unlock()
	}
	d := r.daemon.Load()
	if body = r.tricks.incoming(d, conduct, from, body); body == nil || !conduct.Lie || d == nil {
		return body
	}
	lies, handled := r.liar.Reply(from, body)
	for _, lie := range lies {
		d.Inject(from, lie, true)
	}
	if handled {
		return nil
	}
	return body
}

func (r *rogue) outgoing(to wire.Key, body []byte) []byte {
	d, conduct := r.daemon.Load(), r.conduct.Load()
	if conduct.Withhold || conduct.Lie {
		return nil
	}
	if r.traced.Load() {
		r.tricks.trace(d, r.self, to, body)
	}
	return r.tricks.outgoing(d, conduct, to, body)
}

// flood sends to the device's links and, without a link, to the vouchers.
func (r *rogue) flood(ctx context.Context, pace time.Duration) {
	d := r.daemon.Load()
	for due := time.Now(); ctx.Err() == nil; {
		status, err := d.Status(ctx)
		if err != nil {
			return
		}
		vouchers := d.View().Roster.Authority().Vouchers
		for range 1000 {
			if due = due.Add(pace); wait.Until(ctx, due) != nil {
				return
			}
			if i := rand.IntN(len(status.Links) + 1); i < len(status.Links) {
				d.Inject(status.Links[i].Key, r.junk(), false)
			} else if len(vouchers) > 0 {
				d.Inject(vouchers[rand.IntN(len(vouchers))], r.junk(), true)
			}
		}
	}
}

// junk returns noise, or a real message as it was, cut short or with a bit flipped.
func (r *rogue) junk() []byte {
	junk := make([]byte, 1+rand.IntN(1000))
	for i := range junk {
		junk[i] = byte(rand.Uint32())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.heard) > 0 && rand.IntN(4) > 0 {
		junk = append(junk[:0], r.heard[rand.IntN(len(r.heard))]...)
	}
	if len(junk) > 0 {
		switch at := rand.IntN(len(junk)); rand.IntN(3) {
		case 0:
			junk = junk[:at+1]
		case 1:
			junk[at] ^= 1 << rand.IntN(8)
		}
	}
	return junk
}
