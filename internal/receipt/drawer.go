package receipt

import (
	"time"

	"qmesh/internal/wire"
)

const (
	// maxFiled bounds the receipts that a voucher keeps. Those that it has
	// dropped, or lost in a restart, are signed again on demand.
	maxFiled = 1 << 14
	// demandsPerSecond bounds what canvasses can make a voucher send.
	demandsPerSecond = 2000
)

// A drawer is a voucher's file of receipts. It checks none: whoever asks does.
type drawer struct {
	sigs   map[wire.Key]map[wire.Key]Signed // by barred key, then by device
	barred []wire.Key                       // oldest first
	count  int

	second  time.Duration
	demands int
}

func (d *drawer) file(barred wire.Key, s Signed) {
	if d.sigs == nil {
		d.sigs = map[wire.Key]map[wire.Key]Signed{}
	}
	if d.sigs[barred] == nil {
		d.sigs[barred], d.barred = map[wire.Key]Signed{}, append(d.barred, barred)
	}
	d.count -= len(d.sigs[barred])
	d.sigs[barred][s.Key] = s
	d.count += len(d.sigs[barred])
	for len(d.barred) > 1 && (d.count > maxFiled || len(d.barred) > maxRemembered) {
		d.count -= len(d.sigs[d.barred[0]])
		delete(d.sigs, d.barred[0])
		d.barred = d.barred[1:]
	}
}

func (d *drawer) mayDemand(now time.Duration) bool {
	if now-d.second >= time.Second {
		d.second, d.demands = now, 0
	}
	d.demands++
	return d.demands <= demandsPerSecond
}

func (c *Clerk) isVoucher() bool { return c.facts.Roster.Authority().IsVoucher(c.self.Public()) }

func (c *Clerk) offered(from wire.Key, offer []Signed) {
	for _, s := range offer {
		if c.isVoucher() && c.facts.Barred(s.Key) {
			c.drawer.file(s.Key, s.under(from))
		}
	}
}

// canvassed answers with what is on file. The asker comes back for the rest.
func (c *Clerk) canvassed(now time.Duration, from wire.Key, q *Canvass) error {
	since, held := c.heldSince(q.Barred)
	if !held || !c.isVoucher() {
		return nil
	}
	batch := Batch{Barred: q.Barred, Held: now - since}
	for _, device := range q.Devices {
		_, member := c.facts.Roster.Member(device)
		if _, filed := c.drawer.sigs[q.Barred][device]; member && !filed && c.drawer.mayDemand(now) {
			if err := c.deliver(now, device, Message{Demand: &q.Barred}); err != nil {
				return err
			}
		}
		if s, filed := c.drawer.sigs[q.Barred][device]; filed {
			batch.Receipts = append(batch.Receipts, s)
		}
	}
	return c.deliver(now, from, Message{Batch: &batch})
}
