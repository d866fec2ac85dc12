package sim

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// InTime: from format 4 on, no key is barred unless some quorum signed against it of whom none had seen that quorum replaced.
const InTime Promise = "in-time"

// certifies reports whether the accepted log is in a format that removes devices by certificate.
func (o *oracle) certifies() bool { return o.head().Header.Format >= chain.CertificateFormat }

// byHand signs against a device past the admin's tool, as of an accepted entry.
func (a *admin) byHand(head *chain.Node, victim *node) chain.Bundle {
	return chain.Bundle{Orders: []chain.Order{chaintest.Sign(a.w.scope, head, a.Key, []wire.Key{victim.key})}}
}

// switchFormat has the admins switch the log to the newest format, perhaps while one desk is cut off.
func (w *world) switchFormat() {
	const format = roster.LatestFormat
	switched := func() bool { return w.oracle.head().Header.Format >= format }
	if far := one(w, w.nodes, func(n *node) bool { return n.usable() && !n.mayVouch }); far != nil && !switched() && w.chance(0.5) {
		w.say("%s is cut off", far.name)
		w.net.split([]*node{far}, false)
	}
	if at := one(w, w.nodes, (*node).usable); at != nil && !switched() {
		allWant(some(w, w.admins, (*admin).present), at, signer.Proposal{Change: roster.Change{Format: format}})
		w.waitFor(5*time.Second, switched)
	}
}

// closeFormer has the admins close their predecessors' authority, whether or not every site is ready.
func (w *world) closeFormer() {
	if at := one(w, w.nodes, (*node).usable); at != nil && len(at.ledger().Judges().Open) > 1 {
		w.closeAt(at)
	}
}

func (w *world) closeAt(at *node) {
	w.seen["closings"]++
	allWant(some(w, w.admins, (*admin).present), at, signer.Proposal{Change: roster.Change{Close: true}})
}

// open reports, by the oracle's own reading of the accepted log, whether the admins after an entry may still remove a device.
func (o *oracle) open(e *entry) bool {
	then := e.roster.Authority()
	ended := slices.IndexFunc(o.chain, func(later *entry) bool { return later.AdminsEntry().Position > e.AdminsEntry().Position })
	return ended < 0 || !slices.ContainsFunc(o.chain[ended:], func(later *entry) bool {
		closes := func(c roster.Change) bool { return c.Close && c.Base >= uint64(ended) }
		now := later.roster.Authority()
		retired := filter(then.Admins, func(a roster.Admin) bool { return !now.IsAdmin(a.Key) })
		outgrows := len(now.Admins)/2+1 >= 2*then.K || len(retired) >= then.K
		return outgrows || later.Header.Format < chain.CertificateFormat || slices.ContainsFunc(later.Changes, closes)
	})
}

// checkInTime judges a bar by what each signer's tool had really read, and not by what its signature says.
// The party's head may be newer than the oracle's: one step can accept a lower quorum, and complete an order under it.
func (o *oracle) checkInTime(head *entry, key wire.Key, who string) {
	inTime := func(e *entry) bool {
		a := e.roster.Authority()
		return len(filter(a.Admins, func(admin roster.Admin) bool {
			return slices.ContainsFunc(o.signatures[key], func(s *signature) bool { return s.admin == admin.Key && s.seenAdmins <= e.AdminsEntry().Position })
		})) >= a.K
	}
	if !o.w.plans.disaster && !slices.ContainsFunc(o.chain, inTime) && !inTime(head) {
		o.w.fail(InTime, "%s bars %s, though every quorum has a signer who had seen it replaced", who, o.w.names[key])
	}
}

// Reported: a key that one connected device has barred is soon barred at each of the others, or reported to the admins there.
const Reported Promise = "reported"

// checkReported excuses no closing and no change of admins. A device with more such keys than it may report at once must have filed its share.
func (w *world) checkReported() {
	const share = 2
	var holder, unaware *node
	var key wire.Key
	told := func() bool {
		linked := filter(w.members(), func(n *node) bool { return n.view.Known(n.key) })
		for _, holder = range linked {
			for _, key = range holder.ledger().BarredKeys() {
				for _, unaware = range filter(linked, func(n *node) bool { return n.view.Known(key) && !n.view.IsBarred(key) }) {
					open := unaware.r.OpenReports()
					named := slices.ContainsFunc(open, func(r reports.Report) bool { return r.Claim.Device == key })
					if !named && len(filter(open, func(r reports.Report) bool { return r.Claim.Reporter == holder.key })) < share {
						return false
					}
					w.seen["runs that report an outdated removal"] = 1
				}
			}
		}
		return true
	}
	if !told() && !w.waitFor(cutOffLimit, told) {
		w.fail(Reported, "%s has barred %s, and %s neither bars it nor holds a report on it", holder.name, w.names[key], unaware.name)
	}
}
