package sim

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Withdrawn: nothing is barred or saved, anywhere and by any route, unless some
// quorum signed it of whom none had heard that another's signature was withdrawn.
const Withdrawn Promise = "withdrawn"

// A signature is one against a key or on an entry, with what its admin really knew. The
// oracle takes that from the ledger which the tool read, and not from what the signature says.
type signature struct {
	admin wire.Key
	sig   wire.Sig
	// order holds a signature against a key, as it was made.
	order chain.Order
	// position is that of the accepted head.
	position uint64

	// The rest is zero for a signature that was made past the tool.
	byTool bool
	// remade is the same signature as its admin's tool later made and dated it, if it was first made by hand.
	remade *signature
	// seenAdmins is the position of the newest admins that the tool had read in format 4.
	seenAdmins uint64
	// serial is that of the admin's last word.
	serial uint64
	// read holds the other admins' words, and subjects what the signature is about.
	read     []chain.Withdrawal
	subjects [][32]byte
}

// knew records the signatures that an admin's tool has just made, given the ledger that it read.
func (o *oracle) knew(a *admin, read *chain.Ledger, b chain.Bundle) {
	b.Orders, b.Records = slices.Concat(b.Orders, a.Record.Orders), slices.Clip(b.Records)
	for _, ballot := range a.Record.Votes {
		b.Records = append(b.Records, chain.Record{Entry: ballot.Entry, Votes: []chain.Vote{ballot.Vote}})
	}
	if head := read.Head(); head.Header.Format >= chain.CertificateFormat {
		a.seenAdmins = max(a.seenAdmins, head.AdminsEntry().Position)
	}
	serial := a.Record.Serial
	for _, w := range read.Withdrawals() { // a restored record learns its own later words from the device
		if w.Admin == a.key() {
			serial = max(serial, w.Serial)
		}
	}
	o.record(b, signature{
		seenAdmins: a.seenAdmins,
		admin:      a.key(), byTool: true, position: read.Head().Header.Position, serial: serial, read: read.Withdrawals(),
	})
}

// record notes the signatures in a bundle that are new: those by how.admin, if it names one.
func (o *oracle) record(b chain.Bundle, how signature) {
	put := func(on [32]byte, s chain.Signature, order chain.Order, subjects ...[32]byte) {
		if how.byTool && how.admin != s.Admin {
			return
		}
		if i := slices.IndexFunc(o.signatures[on], func(old *signature) bool { return old.sig == s.Sig && old.admin == s.Admin }); i >= 0 {
			if old := o.signatures[on][i]; how.byTool && !old.byTool && old.remade == nil {
				old.remade = &how
			}
			return
		}
		made := how
		made.admin, made.sig, made.order, made.subjects = s.Admin, s.Sig, order, subjects
		o.signatures[on] = append(o.signatures[on], &made)
		if len(s.Heard) > 0 {
			o.w.seen["signatures that name withdrawals"]++
		}
	}
	orders := slices.Clip(b.Orders)
	for _, r := range b.Records {
		hash := r.Entry.Header.Hash()
		for _, v := range r.Votes {
			if !slices.ContainsFunc(o.signatures[hash], func(old *signature) bool { return old.sig == v.Sig }) {
				put(hash, chain.Signature{Admin: v.Admin, Sig: v.Sig, Heard: v.Heard}, chain.Order{}, subjectsOf(r.Entry)...)
			}
		}
		orders = append(orders, r.Order(o.judgesOf(&r.Entry.Header, b.Records)))
	}
	for _, order := range orders {
		for i, s := range order.Sigs {
			for _, key := range order.Keys {
				put(key, s, chain.Order{Keys: order.Keys, Sigs: order.Sigs[i : i+1]}, key)
			}
		}
	}
}

// judgesOf returns the mandate before an entry, whose parent may be among some records that the oracle has yet to learn.
func (o *oracle) judgesOf(h *chain.Header, records []chain.Record) *chain.Mandate {
	var place func(hash wire.Hash) *chain.Node
	place = func(hash wire.Hash) *chain.Node {
		if known := o.entries[hash]; known != nil {
			return known.Node
		}
		e := records[slices.IndexFunc(records, func(r chain.Record) bool { return r.Entry.Header.Hash() == hash })].Entry
		return place(e.Header.Parent).Extend(e.Header, must(e.Open()))
	}
	return place(h.Parent).Mandate()
}

func subjectsOf(e chain.Entry) (subjects [][32]byte) {
	for _, c := range must(e.Open()).Changes {
		subjects = append(subjects, c.ID())
		for _, key := range c.Remove {
			subjects = append(subjects, key)
		}
	}
	return subjects
}

// heardOf reports whether s's admin had heard that another signature was withdrawn, and not that it was meant again.
func (s *signature) heardOf(other *signature) bool {
	return slices.ContainsFunc(s.subjects, func(subject [32]byte) bool {
		var last chain.Withdrawal
		for _, w := range s.read {
			names := slices.Contains(w.Keys, subject) || slices.Contains(w.Changes, subject)
			if names && w.Admin == other.admin && w.Serial > last.Serial {
				last = w
			}
		}
		return !last.Renews && last.Serial > other.serial
	})
}

// unaware reports whether k admins have signed something, none of whom had heard of another's withdrawal.
// An admin whose record was restored may have used a serial number twice, and is not held to it.
func (o *oracle) unaware(subject [32]byte, k int) bool {
	strikes := func(s, other *signature) bool {
		return s.heardOf(other) && (!o.w.Backups || other.admin != o.w.admins[o.w.Admins-1].key())
	}
	var find func(open []*signature, k int) bool
	find = func(open []*signature, k int) bool {
		for i := 0; k > 0 && i+k <= len(open); i++ {
			s := open[i]
			if find(filter(open[i+1:], func(t *signature) bool { return t.admin != s.admin && !strikes(s, t) && !strikes(t, s) }), k-1) {
				return true
			}
		}
		return k == 0
	}
	return find(o.signatures[subject], k)
}

// racedALowerQuorum reports whether an admin signed against a key before an entry lowered the quorum, whose proposer had not heard it withdraw.
// Signatures that were too few may then be a quorum in any message that is under way, with no admin to say otherwise.
func (o *oracle) racedALowerQuorum(admin, key wire.Key) bool {
	heard := func(w chain.Withdrawal) bool { return w.Admin == admin && !w.Renews && slices.Contains(w.Keys, key) }
	return slices.ContainsFunc(o.chain[len(o.w.past):], func(e *entry) bool {
		earlier := filter(o.condemned[key], func(signer wire.Key) bool {
			return slices.ContainsFunc(o.signatures[key], func(s *signature) bool { return s.admin == signer && s.position < e.Header.Position })
		})
		k := e.roster.Authority().K
		completes := k < e.parent.roster.Authority().K && len(earlier) >= k
		return completes && slices.Contains(earlier, admin) && !slices.ContainsFunc(o.signatures[e.Hash][0].read, heard)
	})
}

// savedElsewhere reports whether an entry holds a change or a removal that is past withdrawing, because of another entry or an order.
func (o *oracle) savedElsewhere(e *entry) bool {
	return slices.ContainsFunc(e.Removes, func(key wire.Key) bool { return o.unaware(key, o.leastQuorum()) }) ||
		slices.ContainsFunc(o.order, func(other *entry) bool {
			shares := slices.ContainsFunc(other.IDs, func(id wire.Hash) bool { return slices.Contains(e.IDs, id) })
			return other != e && shares && o.unaware(other.Hash, other.Needs())
		})
}
