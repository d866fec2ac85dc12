package incident

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
)

// Reach is what the devices' journals say of the removed key.
type Reach struct {
	// Asked is false if the gatherer was not a voucher, so that no other device would have told it.
	Asked    bool      `json:"asked"`
	Journals []Journal `json:"journals"`
	// Silent names the devices whose journals are not in the record.
	Silent []string `json:"silent"`
	// Retired names the devices that the log removes before this one, and that gave neither journal nor receipt.
	Retired []string `json:"retired,omitempty"`
}

// A Journal is one device's signed statement.
type Journal struct {
	Device string    `json:"device"`
	Time   time.Time `json:"time"`
	Visits []Visit   `json:"visits"`
	Gaps   []Gap     `json:"gaps"`

	key   wire.Key
	bytes uint64
}

// A Visit is a visits.Line, with names.
type Visit struct {
	First   time.Time `json:"first"`
	Last    time.Time `json:"last"`
	Outcome string    `json:"outcome"`
	// From opened the flows, and To was called. One of them is the removed device, or lay behind it.
	From    string `json:"from"`
	To      string `json:"to"`
	Service string `json:"service"`
	// Packets and Sent count what the removed device sent, and Received the bytes that it got.
	Packets  uint64 `json:"packets"`
	Sent     uint64 `json:"sent"`
	Received uint64 `json:"received"`
}

// A Gap is a time for which a journal cannot vouch. From is absent if that reaches back for ever.
type Gap struct {
	Cause string    `json:"cause"`
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until"`
}

func newReach(e Evidence, l *chain.Ledger, a *Account, trace Trace) *Reach {
	r, stated := l.Roster(), map[wire.Key]visits.Statement{}
	for _, s := range e.Visits {
		stated[s.Device] = s
	}
	reach := &Reach{Asked: r.Authority().IsVoucher(e.Gatherer), Journals: []Journal{}, Silent: append([]string{}, a.Left...)}
	for m := range r.Members() {
		switch s, ok := stated[m.Key]; {
		case m.Phone(), l.Barred(m.Key), trace.Joined[m.Key]:
		case ok:
			reach.Journals = append(reach.Journals, newJournal(r, m.Name, a.Device, s))
		default:
			reach.Silent = append(reach.Silent, m.Name)
		}
	}
	if e.Version >= 6 {
		reach.addRemoved(r, a, trace, stated)
	}
	slices.Sort(reach.Silent)
	lists.Sort(reach.Journals, func(a, b Journal) int { return cmp.Or(cmp.Compare(a.Device, b.Device), a.key.Compare(b.key)) })
	return reach
}

// addRemoved accounts for each device that is a member no longer.
func (r *Reach) addRemoved(members *roster.Roster, a *Account, trace Trace, stated map[wire.Key]visits.Statement) {
	for key := range trace.Left {
		if s, ok := stated[key]; ok {
			r.Journals = append(r.Journals, newJournal(members, members.Label(key)+sinceRemoved, a.Device, s))
			i := slices.Index(r.Silent, members.Label(key))
			r.Silent = slices.Delete(r.Silent, i, i+1)
		}
	}
	for gone := range members.AllRemoved() {
		if earlier := gone.Key != a.Key && !trace.Left[gone.Key] && !trace.Joined[gone.Key]; earlier && gone.Name != "" {
			r.Retired = append(r.Retired, gone.Name)
		}
	}
	slices.Sort(r.Retired)
}

func newJournal(r *roster.Roster, device, removed string, s visits.Statement) Journal {
	j := Journal{Device: device, Time: account.Instant(s.Time), Visits: []Visit{}, Gaps: []Gap{}, key: s.Device, bytes: visits.Bytes(s.Lines)}
	for _, l := range s.Lines {
		j.Visits = append(j.Visits, NewVisit(r, removed, l))
	}
	for _, g := range s.Gaps {
		j.Gaps = append(j.Gaps, NewGap(g))
	}
	return j
}

// NewVisit names the ends of a line about some peer.
func NewVisit(r *roster.Roster, peer string, l visits.Line) Visit {
	v := Visit{
		First: account.Instant(l.First), Last: account.Instant(l.Last), Outcome: l.Path.Outcome.String(), Service: service(l.Path),
		From: behind(l.Path.Behind, peer), To: behind(l.Path.Host, holder(r, l.Path.Member)), Packets: l.Packets, Sent: l.Sent, Received: l.Received,
	}
	if l.Path.Called {
		v.From, v.To = v.To, v.From
	}
	return v
}

// NewGap gives a gap its dates.
func NewGap(g visits.Gap) Gap {
	return Gap{g.Cause.String(), account.Instant(g.From), account.Instant(g.Until)}
}

// StoppedAtTimes is the cause of a gap that joins several stops, between which the daemon ran.
const StoppedAtTimes = "stopped-at-times"

// Why says what the device did during a gap.
func (g Gap) Why() string {
	if g.Cause == StoppedAtTimes {
		return "its daemon was stopped for some or all of that time"
	}
	return cmp.Or(gapWords[g.Cause], "its daemon was stopped")
}

// holder names the member at a mesh address. The log gives each address out once, and forgets whose it was at a removal.
func holder(r *roster.Roster, address visits.Address) string {
	switch m, ok := r.ByAddr(netip.AddrFrom4(address)); {
	case ok:
		return m.Name
	case address == visits.Several:
		return "several devices"
	case address == visits.Address{}:
		return ""
	}
	return netip.AddrFrom4(address).String()
}

func behind(host visits.Address, gateway string) string {
	machine := netip.AddrFrom4(host).String()
	if host == visits.Several {
		machine = "several machines"
	}
	switch {
	case gateway == "":
		return machine
	case host == visits.Address{}:
		return gateway
	}
	return machine + " via " + gateway
}

func service(p visits.Path) string {
	proto := cmp.Or(map[uint8]string{0: "several", 1: "icmp", 6: "tcp", 17: "udp"}[p.Proto], fmt.Sprint("proto-", p.Proto))
	switch {
	case p.High == 0:
		return proto
	case p.Low == p.High:
		return fmt.Sprintf("%s/%d", proto, p.Low)
	}
	return fmt.Sprintf("%s/some of %d-%d", proto, p.Low, p.High)
}

// covers reports whether r has each journal that an earlier record has, with no byte less. Either may be nil.
func (r *Reach) covers(earlier *Reach) bool {
	if r == nil || earlier == nil {
		return earlier == nil
	}
	held := map[wire.Key]uint64{}
	for _, j := range r.Journals {
		held[j.key] = j.bytes
	}
	return lists.Every(earlier.Journals, func(old Journal) bool {
		bytes, ok := held[old.key]
		return ok && bytes >= old.bytes
	})
}

// Every record that exists is checked against the words below, so to change one, add a version.

// sinceRemoved tells a device from its replacement, which may have its name.
const sinceRemoved = " (since removed)"

// Summary says in a sentence how many journals the record holds.
func (r *Reach) Summary() string {
	if !r.Asked {
		return "The record holds no device's journal of visits, since devices show those only to a voucher. To include the journals, make the record at a voucher."
	}
	saw := lists.Filter(r.Journals, func(j Journal) bool { return len(j.Visits) > 0 })
	return fmt.Sprintf("The record holds the journals of %d of %d devices, and the removed device is in %d.", len(r.Journals), len(r.Journals)+len(r.Silent), len(saw))
}

func (r *Reach) list(line func(format string, args ...any)) {
	line("\nWhat it reached\n\n%s", r.Summary())
	if !r.Asked {
		return
	}
	r.listVisits(line)
	r.listGaps(line)
	if len(r.Silent) > 0 {
		line("\nWhat it reached at these is not known. Each was off, was out of reach, had not heard of the removal, has been removed too, or runs a release that keeps no journal:\n\n%s", strings.Join(r.Silent, "\n"))
	}
	if len(r.Retired) > 0 {
		line("\nThe log removes these before it, and their journals were not gathered. What it reached at any that was a member in its time is not known:\n\n%s", strings.Join(r.Retired, "\n"))
	}
}

func (r *Reach) listVisits(line func(format string, args ...any)) {
	type row struct {
		witness string
		Visit
	}
	var rows []row
	for _, j := range r.Journals {
		for _, v := range j.Visits {
			rows = append(rows, row{j.Device, v})
		}
	}
	if lists.SortStable(rows, func(a, b row) int { return b.Last.Compare(a.Last) }); len(rows) > 0 {
		line("The newest line comes first. The owner's use is here as well as a thief's, and a flow that crossed two devices is in both journals.\n")
		line("FIRST\tLAST\tSEEN BY\tFROM\tTO\tSERVICE\tOUTCOME\tITS PACKETS\tBYTES IT SENT\tBYTES IT GOT")
	}
	for _, v := range rows {
		line("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d", when(v.First), when(v.Last), v.witness, v.From, v.To, v.Service, v.Outcome, v.Packets, v.Sent, v.Received)
	}
}

var gapWords = map[string]string{
	"no-journal": "its journal had not begun",
	"unsaved":    "it crashed, or could not write to its disk",
	"damaged":    "its journal was damaged",
	"unrecorded": "it was restored from a backup, or ran a release that keeps no journal",
}

func (r *Reach) listGaps(line func(format string, args ...any)) {
	line("\nGaps in the journals\n")
	line("Visits in these times may be missing. So may those of a run that wrote nothing, as on a disk that was read-only from its start.")
	line("Such a run looks like a time when the daemon was stopped, and qmesh receipts verify --json lists those.\n")
	line("DEVICE\tFROM\tUNTIL\tBECAUSE")
	for _, j := range r.Journals {
		for _, g := range j.Gaps {
			from := when(g.From)
			if g.From.IsZero() {
				from = "the beginning"
			}
			if words, listed := gapWords[g.Cause]; listed {
				line("%s\t%s\t%s\t%s", j.Device, from, when(g.Until), words)
			}
		}
	}
}
