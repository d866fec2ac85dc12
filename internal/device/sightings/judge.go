package sightings

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// Duties says which gateways answer for each device.
type Duties struct {
	v         *view.View
	collector func(*roster.Member) wire.Key
}

// DutiesIn works them out.
func DutiesIn(v *view.View) Duties {
	return Duties{v, receipt.Facts{Roster: v.Roster, Barred: v.IsBarred}.Collectors()}
}

// Gateways returns the voucher at which a daemon checks in, or a phone's gateway and its standby.
func (d Duties) Gateways(m *roster.Member) []wire.Key {
	if !m.Phone() {
		return []wire.Key{d.collector(m)}
	}
	if standby, paired := d.v.Roster.Standby(m.Via); paired {
		return []wire.Key{m.Via, standby.Key}
	}
	return []wire.Key{m.Via}
}

// mayFallTo yields at least the members that have a gateway among their Gateways. Those of a site with no voucher fall to the listed hubs, if there are any.
func (d Duties) mayFallTo(key wire.Key) iter.Seq[*roster.Member] {
	r := d.v.Roster
	gateway, member := r.Member(key)
	if _, hub := r.Hub(key); hub || !member || len(d.v.Hubs()) == 0 {
		return r.Scan()
	}
	return r.Mentioning([]byte(gateway.Networks[0]), key[:], r.Principal(gateway).Key[:])
}

// Keepers returns all that keep a book: the vouchers, and the gateways of phones.
func (d Duties) Keepers() []wire.Key {
	keys := slices.Clone(d.v.Roster.Authority().Vouchers)
	for m := range d.v.Roster.Scan() {
		if m.Phone() {
			keys = append(keys, d.Gateways(m)...)
		}
	}
	return lists.Filter(lists.SortedSet(keys), func(key wire.Key) bool {
		_, member := d.v.Member(key)
		return member
	})
}

// A Verdict is what all the books say of one device.
type Verdict struct {
	// Seen is the latest sighting by any gateway that answered, or zero.
	Seen    time.Time
	Release string
	// OrLater means that a gateway may have lost or missed a later sighting.
	OrLater bool
	// Unseen is the least time for which the device has not been seen. It means nothing unless Known.
	Unseen time.Duration
	Known  bool
}

type witness struct {
	gateway wire.Key
	Row
}

// Judge returns the verdict on each member, given the whole books of the gateways that answered.
func (d Duties) Judge(books map[wire.Key][]Row, date time.Time) map[wire.Key]Verdict {
	witnesses, verdicts := map[ID][]witness{}, map[wire.Key]Verdict{}
	for gateway, rows := range books {
		for _, row := range rows {
			witnesses[row.ID] = append(witnesses[row.ID], witness{gateway, row})
		}
	}
	for m := range d.v.Roster.Scan() {
		verdicts[m.Key] = d.judge(m, witnesses[IDOf(m)], date)
	}
	return verdicts
}

func (d Duties) judge(m *roster.Member, witnesses []witness, date time.Time) Verdict {
	v := Verdict{Unseen: math.MaxInt64}
	lists.Sort(witnesses, func(a, b witness) int { return cmp.Compare(a.Seen, b.Seen) })
	for _, w := range witnesses {
		if w.Seen > 0 {
			v.Seen, v.Release = time.Unix(min(w.Seen, date.Unix()), 0).UTC(), cmp.Or(w.Release, v.Release)
			v.Unseen = date.Sub(v.Seen)
		}
	}
	v.Release = d.release(m, witnesses, v.Release)
	for _, w := range witnesses {
		if lost := time.Unix(min(w.LostUntil, date.Unix()), 0); w.LostUntil > 0 && lost.After(v.Seen) {
			v.OrLater, v.Unseen = true, min(v.Unseen, date.Sub(lost))
		}
	}
	v.Known = lists.Every(d.Gateways(m), func(key wire.Key) bool {
		i := slices.IndexFunc(witnesses, func(w witness) bool { return w.gateway == key })
		if _, member := d.v.Member(key); i < 0 || !member {
			return false
		}
		v.watchedFor(time.Duration(witnesses[i].Silence) * time.Second)
		return true
	})
	return v
}

// release prefers the word of the gateway at which a member checks in now, since any other's may be from before an upgrade.
// A voucher checks in only with itself, so another's word never counts for it.
func (d Duties) release(m *roster.Member, witnesses []witness, latest string) string {
	for _, w := range witnesses {
		if w.Release != "" && slices.Contains(d.Gateways(m), w.gateway) {
			return w.Release
		}
	}
	if d.v.IsVoucher(m.Key) {
		return ""
	}
	return latest
}

// watchedFor bounds Unseen by how long any use of the device would have been noticed.
func (v *Verdict) watchedFor(length time.Duration) {
	if !v.Seen.IsZero() && length+longestStep < v.Unseen {
		v.OrLater = true
	}
	v.Unseen = min(v.Unseen, length)
}
