package audit

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/core/visits"
	"qmesh/internal/device/api"
	"qmesh/internal/device/incident"
)

// A VisitQuery selects from a journal. Any field may be zero.
type VisitQuery struct {
	Device, Owner string
	Period        *Period
}

// Visits is what one machine's journal says of the connections that peers opened to it or through it.
type Visits struct {
	// Visits is oldest first.
	Visits []Visit `json:"visits"`
	// Gaps holds those that touch the period.
	Gaps []incident.Gap `json:"gaps"`
	// OwnerUnknown names the removed devices with visits in the period whose owners the membership has forgotten.
	OwnerUnknown []string `json:"owner_unknown"`
}

// A Visit is one line, with its peer.
type Visit struct {
	incident.Visit
	Device string   `json:"device"`
	Key    wire.Key `json:"key"`
	// Owner is the one that the log records now, or recorded at the device's removal.
	Owner   string `json:"owner,omitempty"`
	Removed bool   `json:"removed,omitempty"`
}

// OwnVisits reads a device's journal.
func OwnVisits(ctx context.Context, d Device, q VisitQuery) (Visits, error) {
	present, err := Present(ctx, d)
	if err != nil {
		return Visits{}, err
	}
	data, err := d.Export(ctx, api.Visits)
	if err != nil {
		return Visits{}, err
	}
	journal, err := wire.DecodeVouched[visits.Journal](data)
	if err != nil {
		return Visits{}, err
	}
	return selectVisits(present.View, journal, q)
}

func selectVisits(v *view.View, journal visits.Journal, q VisitQuery) (Visits, error) {
	r, found := v.Roster, Visits{Visits: []Visit{}, Gaps: []incident.Gap{}, OwnerUnknown: []string{}}
	named := lists.Map(policy.Candidates(r, q.Device), func(c policy.Candidate) wire.Key { return c.Key })
	for _, peer := range journal.Peers {
		if peer.Key.Matches(q.Device) { // which the roster may have forgotten
			named = append(named, peer.Key)
		}
	}
	if q.Device != "" && len(named) == 0 {
		return found, fmt.Errorf("%w: no device is called %.80q; see 'qmesh devices'", roster.ErrNotMember, q.Device)
	}
	for _, peer := range journal.Peers {
		lines := lists.Filter(peer.Lines, func(l visits.Line) bool { return q.touches(l.First, l.Last) && isOwnCall(r, l) })
		if len(lines) == 0 || q.Device != "" && !slices.Contains(named, peer.Key) {
			continue
		}
		name := r.Label(peer.Key)
		place, known := r.Place(peer.Key)
		if replaced := place.Successor != (wire.Key{}); !known || replaced { // a place then holds nothing else
			found.OwnerUnknown = append(found.OwnerUnknown, name)
		}
		if q.Owner != "" && !strings.EqualFold(place.Owner, strings.Join(strings.Fields(q.Owner), " ")) {
			continue
		}
		for _, l := range lines {
			visit := Visit{Visit: incident.NewVisit(r, name, l), Device: name, Key: peer.Key, Removed: v.IsBarred(peer.Key)}
			if l.Path.Behind == (visits.Address{}) {
				visit.Owner = place.Owner
			}
			found.Visits = append(found.Visits, visit)
		}
	}
	lists.Sort(found.Visits, func(a, b Visit) int {
		if order := a.First.Compare(b.First); order != 0 {
			return order
		}
		return cmp.Or(strings.Compare(a.From, b.From), strings.Compare(a.To, b.To), strings.Compare(a.Service, b.Service))
	})
	slices.Sort(found.OwnerUnknown)
	for _, g := range journal.Gaps {
		if q.touches(g.From, g.Until) {
			gap := incident.NewGap(g)
			if g.Cause == visits.Stopped && visits.MayBeJoined(journal.Gaps, g) {
				gap.Cause = incident.StoppedAtTimes
			}
			found.Gaps = append(found.Gaps, gap)
		}
	}
	return found, nil
}

// touches takes Unix milliseconds.
func (q VisitQuery) touches(first, last int64) bool {
	return q.Period == nil || last >= q.Period.From.UnixMilli() && first < max(q.Period.Until.UnixMilli(), q.Period.From.UnixMilli()+1)
}

// isOwnCall reports whether the peer, or a machine on its LAN, opened a line's flows. What a gateway carries for a phone is under the phone too.
func isOwnCall(r *roster.Roster, l visits.Line) bool {
	forPhone := slices.ContainsFunc(r.Pools(), func(p roster.Pool) bool { return p.Range.Contains(netip.AddrFrom4(l.Path.Behind)) })
	return !l.Path.Called && !forPhone
}

// VisitColumns heads the cells of VisitRow.
var VisitColumns = []string{"FIRST", "LAST", "FROM", "KEY", "OWNER", "TO", "SERVICE", "OUTCOME", "SENT", "RECEIVED"}

// VisitRow puts a visit in words, which still need escaping.
func VisitRow(v *Visit) []string {
	from := v.From
	if v.Removed {
		from += " (removed)"
	}
	return []string{
		v.First.Format(time.RFC3339), v.Last.Format(time.RFC3339), from, v.Key.Short(), v.Owner, v.To, v.Service, v.Outcome,
		strconv.FormatUint(v.Sent, 10), strconv.FormatUint(v.Received, 10),
	}
}

// VisitNotes says what the list may lack.
func VisitNotes(v Visits) (notes []string) {
	for _, g := range v.Gaps {
		when := "before " + g.Until.Format(time.RFC3339)
		if !g.From.IsZero() {
			when = "from " + g.From.Format(time.RFC3339) + " to " + g.Until.Format(time.RFC3339)
		}
		notes = append(notes, fmt.Sprintf("gap %s (%s): %s", when, g.Cause, g.Why()))
	}
	if len(v.OwnerUnknown) > 0 {
		notes = append(notes, "the owners of these removed devices are known only to 'qmesh access --at': "+lists.Few(v.OwnerUnknown, 8))
	}
	return notes
}
