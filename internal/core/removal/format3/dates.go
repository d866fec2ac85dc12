package format3

import (
	"iter"
	"math"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// An order names no time, so one that was completed out of sight before an admin retired looks just like one
// that the retired key completed afterwards. The admins who still serve tell them apart: with each signature on
// an order, an admin signs a date, which says how far the log had come.

// Dates holds, for each key, the position that each admin had reached when it signed against that key.
type Dates map[wire.Key]map[wire.Key]uint64

// Add notes one date.
func (d Dates) Add(key, admin wire.Key, position uint64) {
	if d[key] == nil {
		d[key] = map[wire.Key]uint64{}
	}
	d[key][admin] = position
}

func (d Dates) oldest() uint64 {
	oldest := uint64(math.MaxUint64)
	for _, byAdmin := range d {
		for _, position := range byAdmin {
			oldest = min(oldest, position)
		}
	}
	return oldest
}

// A Succession yields each earlier set of admins, newest first, with the position at which its time ended.
type Succession = iter.Seq2[uint64, *roster.Authority]

// Dated returns the rule with the earlier quorums that some dates keep in force. Against each key, an earlier quorum stands if
// most of it can be made up of admins who still serve and signed in its time. Only they count in it, beside those who have retired.
func (r *Rule) Dated(dates Dates, past Succession) *Rule {
	if len(dates) == 0 {
		return r
	}
	var dated handovers
	keys, oldest, last := lists.SortedKeys(dates), dates.oldest(), true
	for end, earlier := range past {
		if end <= oldest {
			break
		}
		for _, key := range keys {
			if quorum, stands := r.datedQuorum(dates[key], earlier, end, last); stands {
				dated.add(key, quorum, r.Authority)
			}
		}
		last = false
	}
	judge := *r
	judge.Outgoing = slices.Concat(r.Outgoing, dated.sorted())
	return &judge
}

// datedQuorum returns who counts against a key among some admins whose time ended at a position.
//
// Admins date their own signatures, so dates never make a few of them a quorum. Those who still serve must be most of
// today's quorum too, and any quorum but the last one, which shares an admin with each of today's (A5), must be as large as a majority is today.
func (r *Rule) datedQuorum(dates map[wire.Key]uint64, earlier *roster.Authority, end uint64, last bool) (quorum Handover, stands bool) {
	today := r.Authority
	quorum.K = earlier.K
	if !last {
		quorum.K = max(quorum.K, len(today.Admins)/2+1)
	}
	serving := 0
	for _, admin := range earlier.Admins {
		switch date, dated := dates[admin.Key]; {
		case !r.isAdmin(admin.Key):
		case dated && date < end:
			serving++
		default:
			continue
		}
		quorum.Admins = append(quorum.Admins, admin.Key)
	}
	return quorum, 2*serving > max(earlier.K, today.K)
}

// Open returns those of a log's authorities, given newest first, whose certificates count before the switch. An approval
// names its authority as a date does. So a former one is open if dates would keep every one of its quorums in force.
func Open(all []*removal.Authority) []*removal.Authority {
	today := all[0]
	open := []*removal.Authority{today}
	for i, former := range all[1:] {
		serving := former.K - len(lists.Without(former.Admins, today.Admins))
		if large := i == 0 || former.K > len(today.Admins)/2; large && 2*serving > max(former.K, today.K) {
			open = append(open, former)
		}
	}
	return open
}

// LaxerUntil returns the position that ended the last admins who could make a quorum of signatures that are none
// today, or 0. Theirs was smaller, or one of them has retired, which is reported too.
func (r *Rule) LaxerUntil(past Succession) (position uint64, retired bool) {
	for end, earlier := range past {
		retired = slices.ContainsFunc(earlier.Admins, func(a roster.Admin) bool { return !r.isAdmin(a.Key) })
		if retired || earlier.K < r.Authority.K {
			position = max(position, end)
		}
		if retired {
			break
		}
	}
	return position, retired
}
