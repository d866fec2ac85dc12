package canvass

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/receipt"
)

const (
	// roundGap is how long answers get before the silent are asked again. Asking ends after quietRounds that bring none, or after mostRounds.
	roundGap                = time.Second
	quietRounds, mostRounds = 3, 12
)

// An inquiry is one call of Ask. The node's lock guards it.
type inquiry struct {
	missing map[wire.Key]bool
	// promised holds the collectors that have been heard from.
	promised map[wire.Key]bool
	take     func(device wire.Key, answer []byte) bool
	finish   func()
	// parts holds the answers that are coming in pieces, and grew is set by each new piece.
	parts map[wire.Key]*assembly
	grew  bool
}

func (q *inquiry) answered(device wire.Key, body []byte) {
	if q.missing[device] && q.take(device, body) {
		if delete(q.missing, device); len(q.missing) == 0 {
			q.finish()
		}
	}
}

func (n *Node) with(id uint64, f func(*inquiry)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if q := n.inquiries[id]; q != nil {
		f(q)
	}
}

// Ask puts a question to some members, until take has accepted an answer from each or no more come.
// Calls of take do not overlap, and end before Ask returns.
func (n *Node) Ask(ctx context.Context, body []byte, devices []wire.Key, take func(device wire.Key, answer []byte) bool) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	id, self := rand.Uint64(), n.cfg.View().Self
	n.mu.Lock()
	n.inquiries[id] = &inquiry{missing: lists.Set(devices), promised: map[wire.Key]bool{self: true}, take: take, finish: finish, parts: map[wire.Key]*assembly{}}
	n.mu.Unlock()
	defer n.with(id, func(*inquiry) { delete(n.inquiries, id) })

	pace := rate.NewLimiter(askRate, askRate/10)
	var promised []wire.Key
	for round, quiet := 0, 0; len(devices) > 0 && round < mostRounds && quiet < quietRounds; round++ {
		for collector, share := range n.divide(devices, promised, round) {
			for some := range slices.Chunk(share, perCanvass) {
				if pace.WaitN(ctx, len(some)) != nil {
					return
				}
				n.send(collector, message{Kind: canvass, ID: id, Devices: some, Body: body})
			}
		}
		if wait.For(ctx, roundGap) != nil {
			return
		}
		n.with(id, func(q *inquiry) {
			if quiet++; len(q.missing) < len(devices) || q.grew {
				quiet, q.grew = 0, false
			}
			devices, promised = lists.SortedKeys(q.missing), lists.SortedKeys(q.promised)
		})
	}
}

// divide gives each device to a collector. After the first round it goes round a collector
// that is silent, and in every third round the others too, since they may be withholding.
func (n *Node) divide(devices, promised []wire.Key, round int) map[wire.Key][]wire.Key {
	v, shares := n.cfg.View(), map[wire.Key][]wire.Key{}
	collectorOf := receipt.Facts{Roster: v.Roster, Barred: v.IsBarred}.Collectors()
	for _, device := range devices {
		m, member := v.Member(device)
		if !member {
			continue
		}
		to := collectorOf(m)
		if round > 0 && (round%3 == 2 || !lists.Has(promised, to)) {
			next, _ := slices.BinarySearchFunc(promised, to, wire.Key.Compare)
			to = promised[(next+(round+1)/2)%len(promised)]
		}
		shares[to] = append(shares[to], device)
	}
	return shares
}
