package access_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

const lease = 6 * time.Hour

var (
	dawn     = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	networks = []string{"clinic-a", "clinic-b", "hq"}
)

// An era is what connected devices held from some time on.
type era struct {
	from              time.Time
	roster            *roster.Roster
	barred, suspended map[wire.Key]struct{}
}

// A world plays a history, with a voucher's real ledger and notes, and keeps the truth beside it.
type world struct {
	*rand.Rand
	t      *testing.T
	org    *chaintest.Org
	ledger *chain.Ledger
	notes  store.Memory
	now    time.Time
	eras   []era
	// busy holds the times from the first signature on a change until it was accepted.
	busy    [][2]time.Time
	added   int
	waiting []roster.Change
	gates   map[wire.Key]*policy.Gate
	port    uint16
	// The skews are added to the clocks of whoever proposes, and of the second admin to vote.
	proposerSkew, voterSkew time.Duration
}

func oneOf[T any](w *world, all ...T) T { return all[w.IntN(len(all))] }

func newWorld(t *testing.T, seed, format uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, format)), t: t, now: dawn, gates: map[wire.Key]*policy.Gate{}}
	w.org = chaintest.New(chaintest.Spec{Seed: seed, Admins: 3, Format: format, Lease: lease, Cheap: true, Devices: []chaintest.Device{
		{Name: "voucher", Networks: []string{"hq"}, Voucher: true},
		{Name: "records", Networks: []string{"hq"}, Tags: []string{"records"}},
		{Name: "gateway-a", Networks: []string{"clinic-a"}}, {Name: "standby-a", Networks: []string{"clinic-a"}},
		{Name: "gateway-b", Networks: []string{"clinic-b"}},
		{Name: "phone", Networks: []string{"clinic-a"}, Tags: []string{"staff"}, Via: "gateway-a"},
		{Name: "laptop", Networks: []string{"clinic-b"}, Tags: []string{"staff"}},
	}})
	var err error
	w.ledger, err = chain.Open(chain.Config{Scope: w.org.Scope, Disk: &store.Memory{}, Self: w.org.Key("voucher")})
	w.need(err)
	w.take(w.org.History())
	return w
}

func (w *world) need(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) pass(most time.Duration) {
	w.now = w.now.Add(time.Second + time.Duration(w.Int64N(most.Milliseconds()))*time.Millisecond)
}

// take hands the voucher some news, which is then in force.
func (w *world) take(b chain.Bundle) {
	w.t.Helper()
	news, err := w.ledger.Add(b)
	w.need(err)
	notes, err := account.Note(&w.notes, w.ledger, news, w.now)
	w.need(err)
	w.notes.Write(notes)
	set := func(keys []wire.Key) map[wire.Key]struct{} {
		all := map[wire.Key]struct{}{}
		for _, key := range keys {
			all[key] = struct{}{}
		}
		return all
	}
	w.eras = append(w.eras, era{w.now, w.ledger.Roster(), set(w.ledger.Unlogged()), set(w.ledger.Suspended())})
}

func (w *world) proposed(c roster.Change) roster.Change {
	if c = w.org.Change(c); w.org.Head.Roster.Format() >= 2 {
		c.Made = w.now.Add(w.proposerSkew).UnixMilli()
	}
	return c
}

// log has two admins vote on a change, and the vouchers seal it, each after a while.
func (w *world) log(c roster.Change) {
	began, n := w.now, chaintest.Child(w.org.Head, c)
	w.org.Accept(n)
	record := &w.org.Records[n.Header.Position]
	for i, admin := range w.org.Quorum(n) {
		var marks []wire.Hash
		if w.pass(20 * time.Minute); n.Header.Format >= 2 {
			marks = append(marks, chain.TimeMark(w.now.Add(time.Duration(i)*w.voterSkew).Unix()))
		}
		var err error
		record.Votes[i], err = chain.SignVote(w.org.Scope, admin, n.Header, marks)
		w.need(err)
	}
	if len(n.Removes) > 0 { // the votes are an order too
		w.take(chain.Bundle{Log: w.org.Scope.Log, Records: []chain.Record{{Entry: record.Entry, Votes: record.Votes}}})
	}
	w.pass(oneOf(w, time.Second, time.Hour))
	w.take(chain.Bundle{Log: w.org.Scope.Log, Records: []chain.Record{*record}})
	w.busy = append(w.busy, [2]time.Time{began, w.now})
}

// order has some admins sign against a device, outside the log.
func (w *world) order(key wire.Key, admins ...wire.Signer) {
	for _, admin := range admins {
		w.pass(10 * time.Minute)
		head, order := w.org.Head, w.org.Order([]wire.Key{key}, admin)
		if head.Header.Format >= chain.CertificateFormat {
			under := removal.Installed(head.AdminsEntry().Position, head.Mandate().Authority)
			var err error
			order, err = chain.Statement{Keys: []wire.Key{key}, Under: under, Time: removal.ApprovalTime(w.now.Unix())}.Sign(w.org.Scope, admin)
			w.need(err)
		}
		w.take(chain.Bundle{Log: w.org.Scope.Log, Orders: []chain.Order{order}})
		w.busy = append(w.busy, [2]time.Time{w.now.Add(-time.Second), w.now})
	}
}

func (w *world) someone() *roster.Member {
	return oneOf(w, slices.DeleteFunc(slices.Collect(w.org.Head.Roster.Members()), func(m *roster.Member) bool { return m.Name == "voucher" })...)
}

func (w *world) soon() time.Time { return w.now.Add(time.Duration(w.IntN(12*60)) * time.Minute) }

func (w *world) rules() *[]roster.Rule {
	rules := []roster.Rule{}
	for range w.IntN(5) {
		text := oneOf(w, "any", "tag:staff", "network:*", "network:*,tag:staff", "network:clinic-*", "network:*,except:clinic-b", "network:clinic-a",
			"192.168.1.0/24", "network:clinic-a,192.168.1.50", "network:*,192.168.1.0/25", "device:"+w.someone().Name) +
			" -> " + oneOf(w, "any", "any", "tag:records", "192.168.1.0/24", "192.168.1.50") + " " + oneOf(w, "any", "tcp/443", "tcp/22,400-500", "tcp/22", "udp")
		text += oneOf(w, "", "", " from "+w.soon().Format(time.RFC3339)) + oneOf(w, "", "", " until "+w.soon().Add(12*time.Hour).Format(time.RFC3339))
		rule, err := policy.ParseRule(w.org.Head.Roster, text)
		alone := roster.Change{Networks: []roster.NetworkEdit{{Name: "hq", Rules: &[]roster.Rule{rule}}}}
		if err == nil && alone.NeedsFormat() <= w.org.Head.Roster.Format() {
			rules = append(rules, rule)
		}
	}
	return &rules
}

func (w *world) edit() roster.MemberEdit {
	m, lan := w.someone().Key, []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	gateway := w.org.Key(oneOf(w, "gateway-a", "gateway-b"))
	return oneOf(w,
		roster.MemberEdit{Key: m, Tag: []string{oneOf(w, "staff", "records")}}, roster.MemberEdit{Key: m, Untag: []string{"staff"}},
		roster.MemberEdit{Key: m, Join: []string{oneOf(w, networks...)}}, roster.MemberEdit{Key: m, Leave: []string{oneOf(w, networks...)}},
		roster.MemberEdit{Key: m, Expires: roster.Expiry(w.soon().Unix())}, roster.MemberEdit{Key: m, Expires: roster.Never},
		roster.MemberEdit{Key: m, Owner: new(oneOf(w, "ann", "bob"))},
		roster.MemberEdit{Key: gateway, AddRoutes: lan}, roster.MemberEdit{Key: gateway, AddRoutes: lan}, roster.MemberEdit{Key: gateway, DropRoutes: lan},
		roster.MemberEdit{Key: w.org.Key("standby-a"), AddRoutes: lan, Standby: &roster.Pairing{Gateway: w.org.Key("gateway-a"), Shared: []netip.Addr{lan[0].Addr().Next()}}},
	)
}

// furnish gives both clinics the same numbers and one a standby, and lets everything reach everything.
func (w *world) furnish() {
	lan := netip.MustParsePrefix("192.168.1.0/24")
	var rules []roster.Rule
	for _, network := range networks {
		for _, sides := range [][2]netip.Prefix{{}, {lan, {}}, {{}, lan}} {
			rules = append(rules, roster.Rule{From: roster.Selector{Network: network, Subnet: sides[0]}, To: roster.Selector{Subnet: sides[1]}})
		}
	}
	var c roster.Change
	for _, network := range networks {
		c.Networks = append(c.Networks, roster.NetworkEdit{Name: network, Rules: &rules})
	}
	for _, gateway := range []string{"gateway-a", "gateway-b"} {
		c.Edit = append(c.Edit, roster.MemberEdit{Key: w.org.Key(gateway), AddRoutes: []netip.Prefix{lan}})
	}
	if w.log(w.proposed(c)); w.org.Spec.Format < 4 {
		return
	}
	// The gateway's access then ends, and a while later the standby's.
	pairing := &roster.Pairing{Gateway: w.org.Key("gateway-a"), Shared: []netip.Addr{lan.Addr().Next()}}
	for _, edit := range []roster.MemberEdit{
		{Key: w.org.Key("standby-a"), AddRoutes: []netip.Prefix{lan}, Standby: pairing},
		{Key: w.org.Key("gateway-a"), Expires: roster.Expiry(w.now.Add(lease).Unix())},
		{Key: w.org.Key("standby-a"), Expires: roster.Expiry(w.now.Add(3 * lease).Unix())},
	} {
		w.pass(lease)
		w.log(w.proposed(roster.Change{Seen: w.org.Head.Roster.Revision(), Edit: []roster.MemberEdit{edit}}))
	}
}

func (w *world) step() {
	w.pass(3 * time.Hour)
	var c roster.Change
	switch kind, r := w.IntN(20), w.org.Head.Roster; {
	case kind < 5:
		c.Networks = []roster.NetworkEdit{{Name: oneOf(w, networks...), Rules: w.rules()}}
	case kind < 12:
		c.Edit = []roster.MemberEdit{w.edit()}
	case kind < 14 || r.Len() < 4:
		w.added++
		d := chaintest.Device{Name: fmt.Sprint("new-", w.added), Networks: []string{oneOf(w, networks...)}, Tags: []string{"staff"}, Via: oneOf(w, "", "", "gateway-a", "gateway-b")}
		m := d.Member(w.org.Spec.Seed)
		if m.Name = oneOf(w, m.Name, "records"); r.Format() >= 3 && w.IntN(3) == 0 {
			m.Expires = roster.Expiry(w.soon().Unix())
		}
		c.Add = []roster.Member{m}
	case kind < 15:
		c = oneOf(w, roster.Change{Format: min(r.Format()+1, roster.LatestFormat)}, roster.Change{Quarantine: &roster.Quarantine{Signatures: 1, Tags: []string{"staff"}, Most: 3}})
	case kind < 16:
		if key := w.someone().Key; !w.ledger.Barred(key) && len(w.ledger.Accusers(key)) == 0 {
			w.order(key, w.org.Admins[2])
		}
		return
	case kind < 18:
		if key := w.someone().Key; !w.ledger.Barred(key) && len(w.ledger.Accusers(key)) == 0 {
			// Either the proposer's change logs the order, or one that some tool makes for it later.
			w.waiting = append(w.waiting, oneOf(w, w.proposed(roster.Change{Remove: []wire.Key{key}}), roster.Change{Remove: []wire.Key{key}}))
			w.order(key, w.org.Admins[:2]...)
		}
		return
	case len(w.waiting) > 0:
		if c, w.waiting = w.waiting[0], w.waiting[1:]; c.Made == 0 {
			c = w.org.Change(c)
		}
		w.log(c)
		return
	default:
		return
	}
	if c = w.proposed(c); c.NeedsFormat() <= max(w.org.Head.Roster.Format(), c.Format) {
		w.log(c)
	}
}

func (w *world) eraAt(at time.Time) era {
	return w.eras[sort.Search(len(w.eras), func(i int) bool { return w.eras[i].from.After(at) })-1]
}

func (e era) view(self wire.Key, date time.Time) *view.View {
	return &view.View{Self: self, Roster: e.roster, Barred: e.barred, Suspended: e.suspended, LeaseEnd: time.Hour, Origin: date.UnixMilli()}
}

// evidence returns the history as a file gives it, or as the voucher does.
func (w *world) evidence(withNotes bool) access.Evidence {
	b, err := chain.DecodeBundle(w.ledger.Export(true).Encode())
	w.need(err)
	e := access.Evidence{Now: w.now}
	e.History, err = chain.OpenHistory(b, w.org.Scope.Scheme)
	if w.need(err); withNotes {
		e.Notes = &w.notes
	}
	return e
}

// A caller is a member, or one machine behind it.
type caller struct {
	key  wire.Key
	host netip.Addr
}

func (c caller) is(d access.Device) bool {
	return d.Key == c.key && (d.Hosts.Contains(c.host) || !d.Hosts.IsValid() && !c.host.IsValid())
}

func ends(m *roster.Member) []policy.End {
	all := []policy.End{policy.Own(m)}
	if len(m.Routes) > 0 {
		for _, host := range []string{"192.168.1.50/32", "192.168.1.200/32"} {
			all = append(all, policy.End{Member: m, Hosts: netip.MustParsePrefix(host)})
		}
	}
	return all
}

// passing returns the callers whose SYN gets through the real gates to a target.
func (w *world) passing(e era, date time.Time, target policy.End, port uint16) []caller {
	if target.Member == nil {
		return nil
	}
	passed := map[caller]bool{}
	for m := range e.roster.Members() {
		for _, from := range ends(m) {
			for _, address := range []netip.Addr{target.Hosts.Addr(), policy.UniqueAddress(e.roster, target)} {
				if c := (caller{key: m.Key}); m.Key != target.Member.Key && w.sends(e, date, from, target, address, port) {
					if from.Routed() {
						c.host = from.Hosts.Addr()
					}
					passed[c] = true
				}
			}
		}
	}
	return slices.Collect(maps.Keys(passed))
}

// sends takes a SYN from gate to gate, as their verdicts direct, and reports whether it arrives at the target.
func (w *world) sends(e era, date time.Time, from, target policy.End, address netip.Addr, port uint16) bool {
	w.port++
	syn := slices.Concat([]byte{0x45, 0, 0, 40, 0, 0, 0, 0, 64, policy.TCP, 0, 0}, from.Hosts.Addr().AsSlice(), address.AsSlice(), make([]byte, 20))
	binary.BigEndian.PutUint32(syn[20:], uint32(w.port)<<16|uint32(port))
	syn[32], syn[33] = 5<<4, 2
	at, came := from.Member, wire.Key{}
	if from.Member.Phone() {
		came = from.Member.Key
		if at, _ = e.roster.Member(from.Member.Via); at == nil {
			return false
		}
	}
	if standby, paired := e.roster.Standby(at.Key); paired && (from.Routed() || from.Member.Phone()) && policy.Standing(e.view(at.Key, date), clock.Time{}, at) != "" {
		at = standby
	}
	for range 2 {
		if w.gates[at.Key] == nil {
			w.gates[at.Key] = policy.NewGate()
		}
		pass := w.gates[at.Key].Begin(e.view(at.Key, date), clock.Time{})
		verdict := pass.Check(syn, func(m *roster.Member, _ netip.Prefix) bool {
			return m == nil && came == wire.Key{} || m != nil && m.Key == came
		})
		if verdict.Refusal != "" {
			return false
		}
		if verdict.Translate(syn); verdict.To == nil || verdict.To.Phone() {
			return netip.AddrFrom4([4]byte(syn[16:])) == target.Hosts.Addr() && (!target.Routed() || e.roster.Principal(at).Key == target.Member.Key)
		}
		at, came = verdict.To, at.Key
	}
	return false
}
