package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/signer"
)

// A request travels faster than the admins' changes, so a device that has just started or been cut off may hear it
// before a revocation. An agent therefore answers a request only once its device has since fetched all that the vouchers hold.

const (
	// levelFor is how long one such fetch counts, and retryLevel is the rest after one that fails.
	levelFor, retryLevel = 5 * time.Second, time.Second
	// settleFor is how long a request waits for news by way of the neighbours, where no fetch succeeds.
	settleFor = 8 * time.Second
	// mostNeighbours bounds the devices that a sole voucher asks.
	mostNeighbours = 16
)

// A currency says how far an agent's view is known to be current. Its times are by the wall clock, which counts a sleep.
type currency struct {
	heard             map[wire.Hash]time.Time
	levelled, retryAt time.Time
	// stale says why the last fetch failed.
	stale error
	// unanswered is when a quorum of the vouchers last failed to answer.
	unanswered time.Time
}

// answerable returns the requests that the agent's view is current enough to judge, and why it holds any others back.
func (g *agent) answerable(ctx context.Context, open []delegation.Request) ([]delegation.Request, error) {
	c, now := &g.currency, time.Now().Round(0)
	heard := map[wire.Hash]time.Time{}
	for _, r := range open {
		first, known := c.heard[r.Tally.Change]
		if !known || first.After(now) {
			first = now
		}
		heard[r.Tally.Change] = first
	}
	c.heard = heard
	current := func(r delegation.Request) bool {
		return !c.levelled.Before(heard[r.Tally.Change]) && now.Sub(c.levelled).Abs() < levelFor
	}
	if !lists.Every(open, current) && time.Now().After(c.retryAt) {
		c.stale = g.level(ctx)
		if c.stale == nil {
			c.levelled = now
		} else {
			c.retryAt = time.Now().Add(retryLevel)
		}
	}
	ready := lists.Filter(open, func(r delegation.Request) bool {
		settled := time.Since(heard[r.Tally.Change]) >= settleFor
		return current(r) || settled && r.Change.OnlyAsksToRemove() // a theft must not wait for the vouchers
	})
	if len(ready) == len(open) {
		return ready, nil
	}
	return ready, c.stale
}

var errEndedMeanwhile = errors.New("a request was ended while the key signed")

// stillStanding returns those of the requests that a round has read which are known to be open, queued or logged now. A key can take seconds to sign.
func (s *sitting) stillStanding(ctx context.Context, read []delegation.Request) []delegation.Request {
	if len(read) == 0 {
		return nil
	}
	now, _ := s.svc.Requests(ctx) // a failure shows none
	open := func(r delegation.Request) bool {
		return slices.ContainsFunc(now.Open, func(o delegation.Request) bool { return o.Tally.Change == r.Tally.Change })
	}
	if lists.Every(read, open) {
		return read
	}
	l, err := peekLedger(ctx, s.svc)
	if err != nil {
		return lists.Filter(read, open)
	}
	return lists.Filter(read, func(r delegation.Request) bool {
		id := r.Tally.Change
		return open(r) || l.HeldChange(id) != nil || l.Fate(id, r.Change.Base, l.Head().Hash) == chain.Landed
	})
}

var errUnvouched = errors.New("too few vouchers answer, so a delegate's change is not logged yet")

// vouched reports whether a quorum of the vouchers is known to answer. It asks only once a delegate's
// change awaits this agent's vote, so that no removal's order waits for that.
func (g *agent) vouched(ctx context.Context) (bool, error) {
	c := &g.currency
	recent := func(t time.Time) bool { return time.Since(t).Abs() < levelFor }
	if recent(c.levelled) {
		return true, nil
	}
	record, err := g.key.Record(g.log)
	if err != nil || !record.ServesADelegate() {
		return false, recordAdvice(err, g.keyFile)
	}
	if recent(c.unanswered) {
		return false, errUnvouched
	}
	if !g.vouchersAnswer(ctx) {
		c.unanswered = time.Now().Round(0)
		return false, errUnvouched
	}
	return true, nil
}

func (s *sitting) vouchersAnswer(ctx context.Context) bool {
	quorum := s.ledger.Roster().Authority().Q()
	return askEach(ctx, signer.Choosers(s.ledger), quorum, s.svc.Answering) >= quorum
}

// level has the device fetch what a quorum of the other vouchers hold, or if there is no other, what its neighbours do.
func (s *sitting) level(ctx context.Context) error {
	status, err := s.svc.Status(ctx)
	if err != nil {
		return err
	}
	if status.Restored {
		return errors.New("this device was restored, and may have lost a revocation")
	}
	a, ask := s.ledger.Roster().Authority().Sealing(), s.levelIfProven
	peers := lists.Filter(a.Vouchers, func(key wire.Key) bool { return key != status.Key && !s.ledger.Barred(key) })
	needs := min(a.Q(), len(peers))
	if a.IsVoucher(status.Key) && needs > 1 {
		needs = min(needs, a.Q()-1)
	}
	if len(peers) == 0 {
		for _, link := range status.Links {
			if len(peers) < mostNeighbours && s.ledger.Roster().Has(link.Key) && !s.ledger.Barred(link.Key) {
				peers = append(peers, link.Key)
			}
		}
		needs, ask = len(peers), s.svc.Level
	}
	if level := askEach(ctx, peers, needs, ask); level < needs {
		return fmt.Errorf("this device may have missed a revocation, since only %d of the %d devices that it needs have shown what they hold", level, needs)
	}
	return nil
}

// levelIfProven leaves out the vouchers that wait after a restore.
func (s *sitting) levelIfProven(ctx context.Context, vouchers []wire.Key) ([]wire.Key, error) {
	proven, err := s.svc.Answering(ctx, vouchers)
	if len(proven) == 0 {
		return nil, err
	}
	return s.svc.Level(ctx, proven)
}
