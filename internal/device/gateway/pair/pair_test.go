package pair

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/onlink"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
)

var shared, scanner = netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.50")

// A world is a pair and a far member in virtual time, with a model of VRRP.
type world struct {
	t                 *testing.T
	now               time.Duration
	first, spare, far *node
	// noVRRP is true while the LAN drops it.
	noVRRP bool
	// pending is true while a question on the LAN has no verdict yet.
	pending bool
	// moves counts the times that a machine has taken the address.
	moves int
}

type node struct {
	Phones
	view   view.View
	filter *filter.Filter
	seat   *Seat
	finder *Finder
	keys   []*ecdh.PrivateKey
	// cut is true while it is off the network.
	cut, holds bool
	// elsewhere is true while it is on another LAN, and deaf while it has only an uplink.
	elsewhere, deaf            bool
	received                   uint64
	phones                     []envelope.Phone
	priority, takeovers, calls int
	// unopposed counts the ticks for which it has heard no better holder.
	unopposed int
	last      envelope.LeadReply
	// dir is its state directory, if it has one.
	dir string
	// second is true while it is on the pair's second LAN.
	second, advertised, noForwarding, noUplink bool
	// offFirst is true while it has no link to the first LAN.
	offFirst bool
	// arp is its ARP table, and off a machine that does not answer it.
	arp      Landmarks
	answered map[netip.Addr]time.Duration
	off      netip.Addr
}

func (w *world) Now() clock.Time                { return clock.Time{Boot: w.now} }
func (*world) Machine() clock.Machine           { return clock.Machine{} }
func (n *node) GatewayKeys() []*ecdh.PrivateKey { return n.keys }
func (n *node) AddGatewayKeys(keys []*ecdh.PrivateKey) {
	n.keys = append(n.keys, without(keys, n.keys)...)
}
func (n *node) PhonesHeard() []envelope.Phone { return n.phones }
func (n *node) CallPhone(envelope.Phone)      { n.calls++ }
func (*node) ForgetPhones()                   {}

func (n *node) Heard(on Assigned, within time.Duration) Landmarks {
	return n.arp.in(on.Prefix).where(func(host netip.Addr) bool { return n.filter.Clock.Now().Boot-n.answered[host] <= within })
}

// Ask has the same address answer on every first LAN, from another machine. The second LAN goes where the machine goes.
func (n *node) Ask(_ Assigned, hosts []netip.Addr) {
	for _, host := range hosts {
		if host != n.off {
			n.arp[host], n.answered[host] = fmt.Sprint(n.elsewhere && firstLAN.Contains(host)), n.filter.Clock.Now().Boot
		}
	}
}

func (*node) Await() {}

func (n *node) orders(isolated, deaf bool) Orders {
	o, _ := n.seat.Orders(isolated, deaf)
	return o
}

func (n *node) onLAN() bool { return !n.cut && !n.elsewhere && !n.deaf }

func (*world) Heard(wire.Key, onlink.Answer) {}

func (w *world) Test(guesses []onlink.Guess) map[onlink.Guess]onlink.Verdict {
	verdicts := map[onlink.Guess]onlink.Verdict{}
	for _, g := range guesses {
		if verdicts[g] = onlink.Unproved; w.first.onLAN() && w.spare.onLAN() {
			verdicts[g] = onlink.Proved
		} else if w.pending {
			verdicts[g] = onlink.Pending
		}
	}
	return verdicts
}

func (w *world) nodes() []*node { return []*node{w.first, w.spare, w.far} }

// unproved returns a world whose standby is on another LAN.
func unproved(t *testing.T) *world {
	w := &world{t: t, now: time.Minute, first: &node{}, spare: &node{elsewhere: true}, far: &node{}}
	c := roster.Change{Format: 4}
	for i, n := range w.nodes() {
		key, _ := ecdh.X25519().GenerateKey(rand.Reader)
		n.keys, n.view = []*ecdh.PrivateKey{key}, view.View{Self: wire.Key{byte(i + 1)}, LeaseEnd: time.Hour}
		c.Add = append(c.Add, roster.Member{Key: n.view.Self, Tunnel: wire.TunnelKey(key.PublicKey().Bytes()), Name: string(rune('a' + i)), Networks: []string{"clinic"}})
	}
	c.Add[0].Routes = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	c.Edit = []roster.MemberEdit{{Key: c.Add[1].Key, AddRoutes: c.Add[0].Routes, Standby: &roster.Pairing{Gateway: c.Add[0].Key, Shared: []netip.Addr{shared}}}}
	r, problems := roster.Empty().Apply(c)
	if problems != nil {
		t.Fatal(problems)
	}
	for _, n := range w.nodes() {
		n.view.Roster, n.arp, n.answered = r, Landmarks{scanner: "false", guest: "false"}, map[netip.Addr]time.Duration{}
		w.boot(n)
	}
	w.run(5 * time.Second)
	return w
}

func newWorld(t *testing.T) *world {
	w := unproved(t)
	w.spare.elsewhere = false
	w.run(time.Minute)
	w.leads(w.first, 1)
	return w
}

func (w *world) boot(n *node) {
	send := func(to wire.Key, m envelope.Message) {
		m, err := envelope.Decode(m.Encode())
		if err != nil {
			w.t.Fatal(err)
		}
		peer := w.nodes()[to[0]-1]
		if n.cut || peer.cut || peer.view.IsBarred(n.view.Self) {
			return
		}
		switch m := m.(type) {
		case envelope.LeadQuery:
			peer.seat.Query(n.view.Self, m)
		case envelope.LeadReply:
			if m.Claim.Leads {
				peer.last = m
			}
			peer.seat.Reply(n.view.Self, m)
			peer.finder.Reply(n.view.Self, m)
		}
	}
	assigned := func() []Assigned {
		all := []Assigned{{Prefix: netip.MustParsePrefix("192.0.2.3/24")}}
		if n.offFirst {
			all = nil
		}
		if n.second {
			all = append(all, Assigned{Prefix: netip.MustParsePrefix("198.51.100.3/24"), Index: 2})
		}
		if n.holds {
			all = append(all, Assigned{Prefix: single(shared)})
		}
		return all
	}
	n.filter = &filter.Filter{Gate: policy.NewGate(), View: func() *view.View { return &n.view }, Clock: w}
	n.finder, n.seat = NewFinder(n.filter, send), NewSeat(Config{
		Filter: n.filter, Send: send, Phones: n, Received: func() uint64 { return n.received },
		Dir: n.dir, ARP: n, Forwards: func() bool { return !n.noForwarding }, Advertised: n.advertised, Strayed: func() {}, Stamps: wg.NewStamps(0, func() {}),
		AnswerFrom: func(netip.Addr, int, netip.AddrPort) {},
		TookLead:   func() { n.takeovers++ }, ReachesAfar: func(wire.Key) bool { return !n.noUplink },
		LeadsTo:     func(int, netip.Prefix) bool { return false },
		Assignments: assigned, IsHome: func(int, netip.Prefix) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
	n.seat.arming.asker = w
}

// run has the far member send to the scanner all the while.
func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; w.now += tickEvery {
		w.contend(w.first, w.spare)
		w.contend(w.spare, w.first)
		w.far.finder.Sending(w.first.view.Self, w.now)
		w.far.finder.tick()
		pass := w.far.filter.Pass()
		if carrier, ok := pass.Carrier(scanner); ok && !w.nodes()[carrier.Key[0]-1].cut {
			w.nodes()[carrier.Key[0]-1].received++
		}
	}
}

func (w *world) contend(n, rival *node) {
	n.seat.tick()
	n.priority = n.orders(false, n.deaf).Priority
	hears := !w.noVRRP && n.onLAN() && rival.onLAN()
	if n.unopposed++; n.priority == abstain || hears && rival.holds && rival.priority >= n.priority {
		n.unopposed = 0
	}
	const masterDown = 8
	if n.holds = n.unopposed >= masterDown; n.unopposed == masterDown {
		w.moves++
	}
}

// leads checks who has the address, that every device which can know sends the scanner's packets there, and how often the address has moved.
func (w *world) leads(leader *node, moves int) {
	w.t.Helper()
	for i, n := range w.nodes() {
		if n.cut || w.far.view.IsBarred(n.view.Self) {
			continue
		}
		pass := n.filter.Pass()
		if carrier, _ := pass.Carrier(scanner); carrier.Key != leader.view.Self || n.holds != (n == leader) {
			w.t.Errorf("device %d takes %s for the leader, and that it has the address is %v", i, carrier.Name, n.holds)
		}
	}
	if w.moves != moves {
		w.t.Errorf("the address has been taken %d times, want %d", w.moves, moves)
	}
}

func TestTheLeadMovesWithinThreeSecondsAndNeverBack(t *testing.T) {
	for _, noVRRP := range []bool{false, true} {
		for _, outage := range []time.Duration{0, 2 * time.Second, time.Minute} {
			w := newWorld(t)
			w.noVRRP = noVRRP
			for i, n := range []*node{w.first, w.spare} {
				other := w.nodes()[1-i]
				n.cut = true
				w.run(3 * time.Second)
				w.leads(other, 2+i)
				if n.orders(false, false).Announce || !other.orders(false, false).Announce {
					t.Error("the successor is not the only one that announces the address")
				}
				w.run(outage)
				n.cut = false
				w.run(20 * time.Second)
				w.leads(other, 2+i)
			}
		}
	}
}

func TestTheLeadLeavesALapsedMemberOnlyForALeasedOne(t *testing.T) {
	w := newWorld(t)
	w.first.view.LeaseEnd, w.spare.view.LeaseEnd = 0, 0
	w.run(10 * time.Second)
	w.leads(w.first, 1)
	w.spare.view.LeaseEnd = time.Hour
	w.run(3 * time.Second)
	w.leads(w.spare, 2)
	w.first.view.LeaseEnd = time.Hour
	w.run(10 * time.Second)
	w.leads(w.spare, 2)
}

func TestARemovedLeaderLosesTheAddressUntold(t *testing.T) {
	w := newWorld(t)
	w.far.view.Barred = map[wire.Key]struct{}{w.first.view.Self: {}}
	w.spare.view.Barred = w.far.view.Barred
	w.run(2 * time.Second)
	if w.leads(w.spare, 2); w.first.holds {
		t.Error("it keeps the address")
	}
	if got := w.first.orders(true, false).Priority; got >= unfit {
		t.Errorf("with no links it has priority %d, and could beat a later standby", got)
	}
}

func TestWithNoLeaderPacketsReturnToTheGateway(t *testing.T) {
	w := newWorld(t)
	w.first.cut = true
	w.run(3 * time.Second)
	w.first.cut, w.spare.cut = false, true
	w.first.seat.cfg.Assignments = func() []Assigned { return nil }
	w.run(5 * time.Second)
	pass := w.far.filter.Pass()
	if carrier, _ := pass.Carrier(scanner); carrier.Key != w.first.view.Self {
		t.Error("they still go to the dead standby")
	}
}

func TestAnExpiredLeaderGivesTheAddressUp(t *testing.T) {
	w := newWorld(t)
	r, _ := w.far.view.Roster.Apply(roster.Change{Edit: []roster.MemberEdit{{Key: w.first.view.Self, Expires: 1}}})
	for _, n := range w.nodes() {
		n.view.Roster, n.view.Ended = r, []roster.Expiry{1}
	}
	w.run(2 * time.Second)
	w.leads(w.spare, 2)
}

func TestAStandbyNeedsTheKeysAndAProof(t *testing.T) {
	w := unproved(t)
	if !slices.ContainsFunc(w.spare.keys, func(key *ecdh.PrivateKey) bool { return key.Equal(w.first.keys[0]) }) || len(w.first.keys) != 1 {
		t.Error("keys must pass from the gateway to the standby, and not back")
	}
	w.first.cut = true
	if w.run(10 * time.Second); w.spare.holds {
		t.Error("a standby that may be on another LAN has taken over")
	}
}

// refuses checks that a member carries nothing.
func (w *world) refuses(n *node) {
	w.t.Helper()
	far, _ := n.view.Member(w.far.view.Self)
	if n.seat.candidacy.standby { // its gate leaves the subnet to the gateway, and must also refuse if it takes itself for the leader
		if pass := n.filter.Pass(); pass.Carries(far.Addr.As4(), scanner.As4()) != policy.ErrTransit {
			w.t.Error("a standby on another LAN does not stand aside")
		}
		n.filter.Gate.SetLeader(w.first.view.Self, n.view.Self)
	}
	if pass := n.filter.Pass(); n.holds || pass.Carries(far.Addr.As4(), scanner.As4()) != policy.ErrAstray {
		w.t.Error("a machine on another LAN carries the subnet")
	}
	if leader := n.seat.Report().Leader; leader != "" {
		w.t.Errorf("its status says that %s leads", leader)
	}
}

func TestAPromotionProvesNoLAN(t *testing.T) {
	w := unproved(t)
	r, _ := w.far.view.Roster.Apply(roster.Change{Remove: []wire.Key{w.first.view.Self}})
	w.spare.view.Roster, w.far.view.Roster = r, r
	w.run(10 * time.Second)
	w.refuses(w.spare)
	w.boot(w.spare)
	w.run(10 * time.Second)
	w.refuses(w.spare)
}

func TestAGatewayThatReturnsElsewhereCarriesNothing(t *testing.T) {
	w := newWorld(t)
	w.first.cut = true
	w.run(time.Minute)
	w.first.cut, w.first.holds, w.first.unopposed, w.first.elsewhere = false, false, 0, true
	w.boot(w.first)
	for range 100 {
		w.pending = w.now-w.first.seat.born < 2*time.Second
		if w.run(tickEvery); w.first.seat.Vouches() || !w.spare.seat.Vouches() {
			t.Fatal("the leader is not the only one that proves its LAN")
		}
	}
	if w.spare.seat.Report().Ready {
		t.Error("the pair is called ready")
	}
	w.spare.cut = true
	w.run(10 * time.Second)
	w.refuses(w.first)
}

func TestAnIdleMemberThatWasCutOffDoesNotTakeTheLead(t *testing.T) {
	for _, noVRRP := range []bool{false, true} {
		w := newWorld(t)
		w.noVRRP, w.spare.cut = noVRRP, true
		if w.run(10 * time.Second); !w.spare.seat.Unsure() || w.first.seat.Unsure() {
			t.Error("only the one in use may reset a connection that it does not know")
		}
		w.spare.cut = false
		w.run(10 * time.Second)
		w.leads(w.first, 2)
	}
}

func TestALeaderThatLosesOnlyItsLANYields(t *testing.T) {
	w := newWorld(t)
	w.spare.deaf = true
	w.run(10 * time.Second)
	w.leads(w.first, 1)
	w.first.deaf, w.spare.deaf = true, false
	w.run(3 * time.Second)
	w.leads(w.spare, 2)
}

func TestOnlyThePartnerIsHandedAnything(t *testing.T) {
	w := newWorld(t)
	query := envelope.LeadQuery{Wants: envelope.Wants{Keys: true}}
	if w.first.seat.Query(w.far.view.Self, query); w.far.last.Handover.Keys != nil {
		t.Error("another member is sent the keys")
	}
	w.first.seat.Query(w.spare.view.Self, query)
	if sealed := w.spare.last.Handover.Keys; sealed == nil || bytes.Contains(sealed, []byte(store.FormatKeys(w.first.keys...))) {
		t.Errorf("the standby is sent %q", sealed)
	}
}

func TestAReplayedClaimMovesNothing(t *testing.T) {
	w := newWorld(t)
	old := w.far.last
	w.first.cut = true
	w.run(3 * time.Second)
	w.now += 2 * silentAfter
	w.far.finder.Reply(w.first.view.Self, old)
	w.leads(w.spare, 2)
}

func TestTheLargestHandoversFit(t *testing.T) {
	w := unproved(t)
	phone := envelope.Phone{Addr: scanner, At: netip.AddrPortFrom(scanner, 65535)}
	neighbours := Landmarks{}
	for host := scanner; len(neighbours) < envelope.MaxHandedNeighbours; host = host.Next() {
		neighbours[host] = "02:00:00:00:00:01"
	}
	for _, h := range []envelope.Handover{
		{Site: envelope.Site{Neighbours: neighbours}},
		{Keys: sealKeys(slices.Repeat(w.first.keys, store.MaxFormerKeys+1), w.first.seat.members)},
		{Phones: slices.Repeat([]envelope.Phone{phone}, envelope.MaxHandedPhones)},
		{Notes: slices.Repeat([]policy.Opening{{Silent: math.MaxUint32}}, envelope.MaxHandedNotes)},
	} {
		h.Site.ReachesHub, h.Site.LANs, h.Site.Takeovers = true, math.MaxUint16, math.MaxUint8
		h.Site.Forwarded, h.Site.OnlyPhones = true, true
		h.Batch, h.Port, h.Ready, h.Offers = math.MaxUint64, 65535, true, make([]tag, store.MaxFormerKeys+1)
		body := envelope.LeadReply{Nonce: newNonce(), Sent: math.MaxInt64, Claim: envelope.Claim{Leads: true, Fit: true, For: math.MaxInt64}, Handover: h}.Encode()
		if _, err := envelope.Decode(body); err != nil || len(body) > envelope.MaxBytes {
			t.Errorf("%d bytes: %v", len(body), err)
		}
	}
}
