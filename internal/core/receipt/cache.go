package receipt

import (
	"cmp"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const (
	// maxFiled bounds the receipts that a voucher keeps. Those that it has
	// dropped are signed again on demand.
	maxFiled = 1 << 14
	// maxVerified bounds the receipts that a device keeps from its own inquiries.
	maxVerified = 1 << 16
	// A voucher sends up to demandsAtOnce demands in each demandGap, whatever it is asked. Up to maxDemands wait their turn.
	demandsAtOnce, demandGap = 200, 100 * time.Millisecond
	maxDemands               = 1 << 17
)

// A Storage keeps receipts through a restart, since a device that has signed may never be up again.
type Storage interface {
	Put(Filed)
	Delete(barred, device wire.Key)
}

// Filed is one receipt in storage. Serial gives the order in which they came.
type Filed struct {
	_       struct{} `cbor:",toarray"`
	Serial  uint64
	Barred  wire.Key
	Receipt Signed
}

// Resume takes back what a voucher's storage holds, and keeps it up to date from then on.
func (c *Service) Resume(storage Storage, held []Filed) { c.cache.resume(storage, held) }

// ResumeVerified is Resume for the storage of the receipts that this device's inquiries have verified.
func (c *Service) ResumeVerified(storage Storage, held []Filed) { c.verified.resume(storage, held) }

// A cabinet holds up to room receipts. Past that it drops those of the oldest removal.
type cabinet struct {
	sigs        map[wire.Key]map[wire.Key]Signed // by barred key or a list's root, then by device
	barred      []wire.Key                       // oldest first
	count, room int
	storage     Storage // may be nil
	serial      uint64
}

func (d *cabinet) resume(storage Storage, held []Filed) {
	lists.Sort(held, func(a, b Filed) int { return cmp.Compare(a.Serial, b.Serial) })
	d.storage = storage
	for _, f := range held {
		d.hold(f.Barred, f.Receipt)
		d.serial = f.Serial
	}
}

// A cache is a voucher's file of receipts. It checks none: whoever asks does.
type cache struct {
	cabinet
	// formatsUntil is when the answers on file about formats go stale, unless somebody is still asking.
	formatsUntil time.Duration

	// demands is first come, first served, so that devices which are off keep none from being asked.
	demands  []demand
	demanded map[demand]bool
	demandAt time.Duration
}

type demand struct{ barred, device wire.Key }

// file stores only a device's first receipt for a key, so that repeating it costs no write. What it says of formats goes stale.
func (d *cabinet) file(barred wire.Key, s Signed) {
	if _, again := d.sigs[barred][s.Key]; d.storage != nil && !again && !KnownFormat(barred) {
		d.serial++
		d.storage.Put(Filed{Serial: d.serial, Barred: barred, Receipt: s})
	}
	d.hold(barred, s)
}

func (d *cabinet) hold(barred wire.Key, s Signed) {
	if d.sigs == nil {
		d.sigs = map[wire.Key]map[wire.Key]Signed{}
	}
	if d.sigs[barred] == nil {
		d.sigs[barred], d.barred = map[wire.Key]Signed{}, append(d.barred, barred)
	}
	d.count -= len(d.sigs[barred])
	d.sigs[barred][s.Key] = s
	d.count += len(d.sigs[barred])
	for len(d.barred) > 1 && (d.count > d.room || len(d.barred) > maxRemembered) {
		for device := range d.sigs[d.barred[0]] {
			if d.count--; d.storage != nil {
				d.storage.Delete(d.barred[0], device)
			}
		}
		delete(d.sigs, d.barred[0])
		d.barred = d.barred[1:]
	}
}

// refreshFormats drops what devices said about formats to an earlier inquiry.
func (d *cache) refreshFormats(now time.Duration) {
	for format := range knownFormats {
		if now >= d.formatsUntil {
			d.count -= len(d.sigs[format])
			clear(d.sigs[format])
		}
	}
	d.formatsUntil = now + interest
}

func (d *cache) want(next demand) {
	if d.demanded == nil {
		d.demanded = map[demand]bool{}
	}
	if !d.demanded[next] && len(d.demands) < maxDemands {
		d.demands, d.demanded[next] = append(d.demands, next), true
	}
}

// stepDemands returns when it next has work.
func (c *Service) stepDemands(now time.Duration) time.Duration {
	d := &c.cache
	if len(d.demands) > 0 && now >= d.demandAt {
		due := d.demands[:min(len(d.demands), demandsAtOnce)]
		d.demands, d.demandAt = d.demands[len(due):], now+demandGap
		for _, next := range due {
			delete(d.demanded, next)
			c.send(next.device, Message{Demand: &next.barred})
		}
	}
	if len(d.demands) == 0 {
		d.demands, d.demanded = nil, nil
		return pace.Never
	}
	return d.demandAt
}

func (c *Service) isVoucher() bool { return c.facts.Roster.Authority().IsVoucher(c.self.Public()) }

func (c *Service) offered(from wire.Key, offer []Signed) {
	for _, s := range offer {
		if !c.isVoucher() || !c.facts.Barred(s.Key) {
			continue
		}
		if s.List == (Listing{}) {
			c.cache.file(s.Key, s.under(from))
		} else if l := c.listOf(s.Key); l != nil && l.root == s.List.Root {
			s.List.Path = ""
			c.cache.file(wire.Key(l.root), s.under(from))
		}
	}
}

// onFile returns a function that finds a device's receipt for a key: its own, or else that for its list.
func (c *Service) onFile(barred wire.Key) func(device wire.Key) (Signed, bool) {
	var wholes map[wire.Key]Signed
	var path string
	if l := c.listOf(barred); l != nil {
		wholes, path = c.cache.sigs[wire.Key(l.root)], l.path(barred)
	}
	return func(device wire.Key) (Signed, bool) {
		if s, filed := c.cache.sigs[barred][device]; filed {
			return s, true
		}
		s, filed := wholes[device]
		s.List.Path = path
		return s, filed && !s.List.leavesOut(barred)
	}
}

// canvassed answers with what is on file. The asker comes back for the rest.
func (c *Service) canvassed(now time.Duration, from wire.Key, q *Canvass) error {
	since, held := c.heldSince(q.Barred)
	if !held || !c.isVoucher() {
		return nil
	}
	if KnownFormat(q.Barred) {
		c.cache.refreshFormats(now)
	}
	batch := Batch{Barred: q.Barred, Held: now - c.facts.LoggedBy.before(q.Barred, c.facts.inOffice(since))}
	onFile := c.onFile(q.Barred)
	for _, device := range q.Devices {
		_, member := c.facts.Roster.Member(device)
		switch s, filed := onFile(device); {
		case filed:
			batch.Receipts = append(batch.Receipts, s)
		case device == c.self.Public():
			own, err := c.sign(q.Barred)
			if err != nil {
				return err
			}
			c.cache.file(q.Barred, own)
			batch.Receipts = append(batch.Receipts, own)
		case member:
			c.cache.want(demand{q.Barred, device})
		}
	}
	batch.Receipts = Pack(batch.Receipts)
	return c.deliver(now, from, Message{Batch: &batch})
}
