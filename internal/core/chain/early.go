package chain

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// While an addition is late, changes that name its device land without it. One may be all that limits the device's access.
// So the part of each that missed the device is owed behind the addition, as far as no later change has knowingly settled it.

// A debt is such a part. Its nonce marks what pays it, which may be only the share of another late addition.
type debt struct {
	Revival
	// origin is the change that it is part of, which landed at a position.
	origin   wire.Hash
	position uint64
}

// arrears follows the accepted log from some late additions on.
type arrears struct {
	missing map[wire.Key]bool
	debts   []debt
}

// cameTooSoon returns, in order, what accepted changes have left undone because some additions had yet to take effect.
func (l *Ledger) cameTooSoon(additions []roster.Change) (owed []Revival) {
	a, from := arrears{missing: map[wire.Key]bool{}}, l.head.Header.Position+1
	for _, c := range additions {
		for _, m := range c.Add {
			a.missing[m.Key] = true
		}
		from = min(from, c.Base+1)
	}
	for position := max(from, l.state.Floor); position <= l.head.Header.Position && len(a.missing)+len(a.debts) > 0; position++ {
		r, _ := l.Record(position)
		a.read(&r)
	}
	for _, d := range a.debts {
		owed = append(owed, d.Revival)
	}
	return owed
}

func (a *arrears) read(r *Record) {
	body, _ := r.Entry.Open() // an entry that cannot be read holds no change
	cancelled := roster.Cancelled(body.Changes)
	for i, c := range body.Changes {
		if cancelled[i] {
			a.renew(c)
			continue
		}
		a.yield(&c)
		var part roster.Change
		if roster.MayLackADevice(body.Notes, i) {
			part = c.Missing(a.missing)
		}
		for _, m := range c.Add {
			delete(a.missing, m.Key)
		}
		for _, m := range part.Add { // a phone, which is late in its turn
			a.missing[m.Key] = true
		}
		if len(part.Names()) > 0 {
			if part.Nonce, part.Revives = nextNonce(&c), lineage(&c, &r.Entry.Header); part.Revives != nil {
				part.FirstLogged = cmp.Or(c.FirstLogged, r.Entry.Header.Position)
			}
			a.debts = append(a.debts, debt{Revival{part, r.Votes}, c.ID(), r.Entry.Header.Position})
		}
	}
}

// renew gives the debts that a cancelled change would have paid another id.
func (a *arrears) renew(cancelled roster.Change) {
	for i := range a.debts {
		if d := &a.debts[i]; d.Nonce == cancelled.Nonce {
			d.Nonce = nextNonce(&cancelled)
		}
	}
}

// yield takes out of the debts whatever a later change settles, if it pays them or its proposer had seen their origins.
func (a *arrears) yield(later *roster.Change) {
	for i := range a.debts {
		d := &a.debts[i]
		follows := slices.Contains(later.Follows, d.origin) || len(lists.Among(later.Follows, d.Revives)) > 0
		if later.Base >= d.position || follows || later.Nonce == d.Nonce {
			d.Change = d.Yielding(later)
		}
	}
	a.debts = slices.DeleteFunc(a.debts, func(d debt) bool { return len(d.Names()) == 0 })
}
