package pair

import (
	"crypto/ecdh"
	"crypto/rand"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/envelope"
)

var (
	firstLAN, secondLAN   = netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("198.51.100.0/24")
	sharedOnSecond, guest = netip.MustParseAddr("198.51.100.2"), netip.MustParseAddr("198.51.100.50")
)

func (w *world) change(c roster.Change) {
	w.t.Helper()
	r, problems := w.far.view.Roster.Apply(c)
	if problems != nil {
		w.t.Fatal(problems)
	}
	for _, n := range w.nodes() {
		n.view.Roster = r
	}
}

func (w *world) edit(e roster.MemberEdit) { w.change(roster.Change{Edit: []roster.MemberEdit{e}}) }

// drill leaves the standby leading.
func (w *world) drill() {
	w.t.Helper()
	w.first.cut = true
	w.run(3 * time.Second)
	w.first.cut, w.first.holds, w.first.unopposed = false, false, 0
	w.run(3 * time.Second)
	w.leads(w.spare, 2)
}

// makeState lets a directory take the phones' keys.
func makeState(t *testing.T, dir string) {
	id := store.NewIdentity("b", nil)
	if err := id.Create(dir); err != nil {
		t.Fatal(err)
	}
}

// onDisk returns a world whose standby has been armed with a state directory.
func onDisk(t *testing.T, dir string) *world {
	w := unproved(t)
	w.spare.dir, w.spare.elsewhere, w.spare.keys = dir, false, w.spare.keys[:1]
	w.boot(w.spare)
	t.Cleanup(func() { w.spare.seat.arming.saver.Close() })
	w.run(10 * time.Second)
	return w
}

func (w *world) powerCut() {
	w.t.Helper()
	if err := w.spare.seat.arming.saver.Flush(time.Minute); err != nil {
		w.t.Fatal(err)
	}
	w.first.cut = true
	w.boot(w.spare)
	w.run(10 * time.Second)
}

func TestAMemberMovedWhileItsPartnerIsDownCarriesNothingUntilItIsBack(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.spare.elsewhere = true
	w.powerCut()
	w.refuses(w.spare)
	w.spare.elsewhere = false
	w.run(5 * time.Second)
	w.leads(w.spare, 2)
}

func TestAStandbyIsReadyOnlyOnceItHasSavedItsProof(t *testing.T) {
	dir := t.TempDir()
	w := onDisk(t, dir)
	for w.spare.seat.arming.saver.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	w.run(time.Second)
	if w.first.seat.Report().Ready || w.spare.seat.Report().Ready {
		t.Error("the pair is called ready")
	}
	makeState(t, dir)
	w.powerCut()
	w.leads(w.spare, 2)
}

// addLAN gives both machines the second LAN, and has them share some addresses.
func (w *world) addLAN(addresses ...netip.Addr) {
	w.first.second, w.spare.second = true, true
	w.edit(roster.MemberEdit{Key: w.first.view.Self, AddRoutes: []netip.Prefix{secondLAN}})
	w.edit(roster.MemberEdit{
		Key: w.spare.view.Self, AddRoutes: []netip.Prefix{firstLAN, secondLAN},
		Standby: &roster.Pairing{Gateway: w.first.view.Self, Shared: addresses},
	})
	w.run(5 * time.Second)
}

func TestOneLANDoesNotVouchForAnother(t *testing.T) {
	for _, addresses := range [][]netip.Addr{{shared}, {shared, sharedOnSecond}} {
		dir := t.TempDir()
		makeState(t, dir)
		w := onDisk(t, dir)
		w.addLAN(addresses...)
		w.spare.elsewhere = true
		w.powerCut()
		w.refuses(w.spare)
		w.spare.elsewhere, w.spare.off = false, guest
		w.powerCut()
		w.leads(w.spare, 2)
	}
}

func TestAnAnswerFromBeforeTheStartIsNoSignOfHome(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.spare.elsewhere, w.spare.off = true, scanner
	w.powerCut()
	w.refuses(w.spare)
}

func TestAnIdleStandbyLearnsTheLeadersLandmarks(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.first.Ask(Assigned{}, []netip.Addr{scanner.Next()})
	w.run(5 * time.Second)
	w.spare.off = scanner
	w.powerCut()
	w.leads(w.spare, 2)
}

func TestAStandbyThatWasBehindIsToldOfANewMembersConnection(t *testing.T) {
	w := newWorld(t)
	behind := w.spare.view.Roster
	w.change(roster.Change{Add: []roster.Member{{Key: wire.Key{9}, Tunnel: wire.TunnelKey{9}, Name: "laptop", Networks: []string{"clinic"}}}})
	laptop, _ := w.first.view.Member(wire.Key{9})
	w.spare.view.Roster = behind
	note := policy.Opening{Key: [12]byte(slices.Concat(laptop.Addr.AsSlice(), scanner.AsSlice(), []byte{0, 9, 0, 104}))}
	w.first.filter.Gate.Resume([]policy.Opening{note}, false, w.now, func() {})
	w.run(time.Second)
	w.spare.view.Roster, w.spare.view.Position = w.first.view.Roster, 1
	w.run(time.Second)
	if got := w.spare.seat.Report().Mirrored; got != 1 {
		t.Errorf("it knows of %d connections", got)
	}
}

// The leader hangs between a connection's call and its answer. On waking it hears its successor before it has stepped aside.
func TestALeaderThatHungTakesItsSuccessorsWordOnAConnection(t *testing.T) {
	w := newWorld(t)
	far, _ := w.far.view.Member(w.far.view.Self)
	open := policy.Opening{Key: [12]byte(slices.Concat(far.Addr.AsSlice(), scanner.AsSlice(), []byte{0, 9, 0, 104}))}
	unanswered := policy.Opening{Key: open.Key, Stage: 2}
	w.first.filter.Gate.Resume([]policy.Opening{unanswered}, false, w.now, func() {})

	w.first.cut, w.first.holds = true, false
	for end := w.now + 5*time.Second; w.now < end; w.now += tickEvery {
		w.contend(w.spare, w.first)
	}
	w.spare.filter.Gate.Resume([]policy.Opening{open}, false, w.now, func() {})
	w.first.cut = false
	w.run(5 * time.Minute)

	w.leads(w.spare, 2)
	if notes := w.first.filter.Gate.PartnerNotes(true, w.now); len(notes) != 1 || notes[0].Stage != open.Stage {
		t.Errorf("it would take over with these connections: %+v", notes)
	}
}

func TestANewLeaderIsPromptedOnceToResetWhatHasEnded(t *testing.T) {
	w := newWorld(t)
	w.drill()
	if w.spare.takeovers != 1 {
		t.Errorf("it was prompted %d times", w.spare.takeovers)
	}
}

func TestALeaderCallsItsPhonesBackAfterItsPartnersBlip(t *testing.T) {
	w := newWorld(t)
	w.first.phones = []envelope.Phone{{At: netip.AddrPortFrom(scanner, 1)}}
	w.run(time.Second)
	w.spare.cut = true
	w.run(2 * time.Second)
	w.first.phones, w.spare.cut = nil, false
	w.run(10 * time.Second)
	w.leads(w.first, 2)
	if w.first.calls != 2 {
		t.Errorf("it has called %d times", w.first.calls)
	}
}

func TestANewLeaderTellsEachPhoneOnItsLANForAWhile(t *testing.T) {
	w := newWorld(t)
	far, _ := w.far.view.Member(w.far.view.Self)
	w.first.phones = []envelope.Phone{{Addr: far.Addr, At: netip.AddrPortFrom(scanner, 1)}}
	w.run(time.Second)
	w.first.cut = true
	for _, want := range [][]netip.Addr{{scanner}, nil} {
		w.run(redirectFor)
		if got := w.spare.orders(false, false).Phones[shared]; !slices.Equal(got, want) {
			t.Errorf("it tells %v, want %v", got, want)
		}
	}
}

func TestADeadLANAffectsOnlyItsOwnAddress(t *testing.T) {
	w := newWorld(t)
	w.addLAN(shared, sharedOnSecond)
	w.first.second, w.spare.second = false, false
	w.run(10 * time.Second)
	w.leads(w.first, 1)
	w.spare.second = true
	w.run(5 * time.Second)
	w.leads(w.spare, 2)
}

func TestALeaderYieldsForALANWithNoSharedAddress(t *testing.T) {
	w := newWorld(t)
	w.addLAN(shared)
	w.leads(w.first, 1)
	w.first.second = false
	w.run(3 * time.Second)
	w.leads(w.spare, 2)
	w.first.second = true
	w.run(time.Minute)
	w.leads(w.spare, 2)
}

func TestAMachineThatCannotForwardIsNotReadyAndYields(t *testing.T) {
	w := newWorld(t)
	w.first.noForwarding = true
	w.run(5 * time.Second)
	w.leads(w.spare, 2)
	if w.spare.seat.Report().Ready {
		t.Error("the pair is called ready")
	}
}

func TestALapsedStandbyIsNotReady(t *testing.T) {
	w := newWorld(t)
	for _, lease := range []time.Duration{0, time.Hour} {
		w.spare.view.LeaseEnd = lease
		w.run(2 * time.Second)
		for _, r := range []Report{w.first.seat.Report(), w.spare.seat.Report()} {
			if r.Ready != (lease > 0) || r.Ready != (r.Warnings == nil) {
				t.Errorf("with a lease of %v: %+v", lease, r)
			}
		}
	}
}

func TestAServiceThatKeepsRestartingIsNotReady(t *testing.T) {
	w := newWorld(t)
	for i := range 50 {
		w.now += tickEvery
		w.contend(w.first, w.spare)
		w.spare.seat.tick()
		if i%12 == 0 {
			w.spare.orders(false, false)
		}
	}
	if w.first.seat.Report().Ready || w.spare.seat.Report().Ready {
		t.Error("the pair is called ready")
	}
}

func TestAGatewayWithNoDateLeavesTheLeadWithAStandbyThatWillExpire(t *testing.T) {
	w := newWorld(t)
	w.drill()
	w.edit(roster.MemberEdit{Key: w.spare.view.Self, Expires: 2e9})
	w.spare.view.Origin, w.far.view.Origin, w.first.view.LeaseEnd = 1e12, 1e12, 0
	w.boot(w.first)
	w.run(20 * time.Second)
	if w.first.holds || !w.spare.holds {
		t.Error("it has taken the lead")
	}
}

func TestAGatewayThatSharesNoAddressCarriesItsOwnSubnets(t *testing.T) {
	w := newWorld(t)
	w.drill()
	w.edit(roster.MemberEdit{Key: w.first.view.Self, AddRoutes: []netip.Prefix{secondLAN}, DropRoutes: []netip.Prefix{firstLAN}})
	w.run(time.Second)
	for _, n := range []*node{w.first, w.spare} {
		pass := n.filter.Pass()
		if carrier, _ := pass.Carrier(sharedOnSecond); carrier.Key != w.first.view.Self {
			t.Errorf("%s is taken to carry them", carrier.Name)
		}
	}
}

func TestAPromotedGatewayFoundsANewPairWhereItCarries(t *testing.T) {
	w := newWorld(t)
	w.change(roster.Change{Remove: []wire.Key{w.first.view.Self}})
	w.first.cut, w.spare.second = true, true
	w.edit(roster.MemberEdit{Key: w.spare.view.Self, AddRoutes: []netip.Prefix{secondLAN}, DropRoutes: []netip.Prefix{firstLAN}})
	w.run(time.Second)
	w.edit(roster.MemberEdit{
		Key: w.far.view.Self, AddRoutes: []netip.Prefix{secondLAN},
		Standby: &roster.Pairing{Gateway: w.spare.view.Self, Shared: []netip.Addr{sharedOnSecond}},
	})
	w.run(5 * time.Second)
	far, _ := w.far.view.Member(w.far.view.Self)
	pass := w.spare.filter.Pass()
	if pass.Carries(far.Addr.As4(), sharedOnSecond.Next().As4()) == policy.ErrAstray || !w.spare.holds {
		t.Error("it has stopped carrying its subnet")
	}
}

func TestALapsedPairIsLedByItsVoucher(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.drill()
	w.first.view.LeaseEnd, w.spare.view.LeaseEnd = 0, 0
	w.run(20 * time.Second)
	w.leads(w.first, 3)
}

func TestOnlyAHubBehindAForwardedPortTakesTheLeadBack(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.drill()
	w.run(time.Minute)
	w.leads(w.spare, 2)
	w.first.advertised = true
	w.boot(w.first)
	w.run(reclaimAfter / 2)
	w.leads(w.spare, 2)
	w.run(reclaimAfter)
	w.leads(w.first, 3)
	w.run(time.Minute)
	w.leads(w.first, 3)
}

func TestAStandbyThatIsTheHubTakesTheLeadUnlessItsGatewayIsOneToo(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.change(vouch(w.spare))
	w.spare.advertised = true
	w.boot(w.spare)
	w.run(time.Minute)
	w.leads(w.spare, 2)
	w.first.advertised = true
	w.boot(w.first)
	w.run(5 * time.Minute)
	w.leads(w.first, 3)
}

func TestAHubWithNoLeaseLeadsSoThatVouchersCanReachIt(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.change(vouch(w.spare))
	w.drill()
	w.first.advertised, w.first.view.LeaseEnd = true, 0
	w.boot(w.first)
	if w.run(2 * reclaimAfter); !w.first.holds {
		t.Error("it does not try")
	}
	w.run(10 * time.Minute)
	w.leads(w.spare, 4)
	w.spare.view.LeaseEnd = 0
	if w.run(10 * time.Minute); !w.first.holds || w.moves != 5 {
		t.Errorf("once both have lapsed, that it leads is %v, after %d moves", w.first.holds, w.moves)
	}
}

func TestAHubTakesTheLeadBackOnlyWithItsUplink(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.change(vouch(w.far))
	w.drill()
	w.first.advertised, w.first.noUplink = true, true
	w.boot(w.first)
	w.run(time.Minute)
	w.leads(w.spare, 2)
	w.first.noUplink = false
	w.run(reclaimAfter)
	w.leads(w.first, 3)
}

func TestAStandbyDatesItsCallsAfterAFastGateways(t *testing.T) {
	w := newWorld(t)
	w.first.seat.cfg.Stamps.Pass(time.Now().Add(time.Hour))
	called := w.first.seat.cfg.Stamps.Next()
	w.run(time.Second)
	if !w.spare.seat.cfg.Stamps.Next().After(called) {
		t.Error("a phone would take its call for a replay")
	}
}

func TestLandmarksAreBoundedAndNoneIsVirtual(t *testing.T) {
	router := Landmarks{shared: "02:00:00:00:00:01"}
	lan := netip.MustParsePrefix("192.0.0.0/4")
	known := router.with(lan, Landmarks{scanner: "00:00:5e:00:01:01"})
	if len(known) != 1 {
		t.Errorf("they are %v", known)
	}
	for host := secondLAN.Addr(); secondLAN.Contains(host); host = host.Next() {
		known = known.with(lan, Landmarks{shared: router[shared], host: host.String()})
	}
	if len(known) != maxLandmarks || !known.among(router) {
		t.Errorf("after many visitors they are %v", known)
	}
}

func vouch(n *node) roster.Change { return roster.Change{AddVouchers: []wire.Key{n.view.Self}} }

func TestAHubKeepsTheLeadWithoutALANThatHasNoSharedAddress(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.first))
	w.addLAN(shared)
	w.first.advertised, w.first.second = true, false
	w.boot(w.first)
	if w.run(time.Minute); !w.first.seat.candidacy.own.Leads {
		t.Error("the hub stands aside")
	}
}

func TestAMemberWhoseSharedLANIsQuietGoesByItsOtherLAN(t *testing.T) {
	w := newWorld(t)
	w.addLAN(shared)
	a := w.first.seat.arming
	a.landmarks = Landmarks{secondLAN.Addr().Next(): "false"}
	for i := range a.links {
		a.links[i].known = secondLAN.Contains(a.links[i].Addr())
	}
	if !a.recognise(w.first.seat.lan, 0) {
		t.Error("it takes itself for moved")
	}
}

func TestALeaderDoesNotYieldToAPartnerWithMoreLANsAndNoUplink(t *testing.T) {
	w := newWorld(t)
	w.change(vouch(w.far))
	w.addLAN(shared)
	w.spare.noUplink = true
	w.run(5 * time.Second)
	w.first.second = false
	w.run(time.Minute)
	w.leads(w.first, 1)
}

func TestANewStandbyIsAstrayBeforeItsSeatHasLookedAtTheLog(t *testing.T) {
	w := unproved(t)
	for _, n := range w.nodes() {
		if astray := NewSeat(n.seat.cfg).Astray(); astray != (n == w.spare) {
			t.Errorf("%s is astray: %t", n.view.Roster.Label(n.view.Self), astray)
		}
	}
}

func (w *world) addPhonesLAN() {
	w.change(roster.Change{Format: roster.MergeFormat})
	w.first.second, w.spare.second = true, true
	w.edit(roster.MemberEdit{
		Key: w.spare.view.Self, AddRoutes: []netip.Prefix{firstLAN},
		Standby: &roster.Pairing{Gateway: w.first.view.Self, Shared: []netip.Addr{sharedOnSecond, shared}},
	})
	w.edit(roster.MemberEdit{Key: w.first.view.Self, Owner: new("nurse")})
	w.run(5 * time.Second)
}

func TestAMemberWhoseRoutedLANIsSilentCarriesItsPhonesAndNoSubnet(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.addPhonesLAN()
	w.spare.off = scanner
	w.powerCut()
	if !w.spare.holds || w.spare.seat.Mute() || !w.spare.seat.Astray() || w.spare.seat.Vouches() {
		t.Errorf("with the scanner off, it has the address: %v, and its subnets are closed: %v", w.spare.holds, w.spare.seat.Astray())
	}
	w.spare.off, w.spare.elsewhere = netip.Addr{}, true
	if w.run(5 * time.Second); w.spare.holds {
		t.Error("it keeps the address among strangers")
	}
	w.spare.elsewhere = false
	if w.run(5 * time.Second); !w.spare.holds || w.spare.seat.Astray() {
		t.Error("it does not carry its subnet once the scanner answers")
	}
}

func TestAPairSharesAnAddressOnAnUnroutedLANAndProvesOnlyTheRoutedOne(t *testing.T) {
	w := newWorld(t)
	w.addPhonesLAN()
	if o := w.spare.orders(false, false); len(o.Berths) != 2 || !w.spare.seat.Report().Ready {
		t.Errorf("the standby would take %v, and warns %q", o.Berths, w.spare.seat.Report().Warnings)
	}
	w.first.offFirst, w.spare.offFirst = true, true
	w.run(10 * time.Second)
	if o := w.first.orders(false, false); len(o.Berths) != 1 || o.Priority == abstain {
		t.Errorf("with the routed LAN dead, the gateway's orders are %+v", o)
	}
	w.first.offFirst, w.spare.offFirst, w.spare.elsewhere = false, false, true
	w.now += time.Minute
	if w.run(5 * time.Second); !w.spare.seat.Astray() {
		t.Error("a standby that was moved is at home")
	}
}

func TestAGatewayGetsThePhonesKeyThatOnlyItsStandbyHas(t *testing.T) {
	w := newWorld(t)
	restored, _ := ecdh.X25519().GenerateKey(rand.Reader)
	w.spare.keys = append(w.spare.keys, restored, w.far.keys[0])
	w.boot(w.first)
	w.run(5 * time.Second)
	has := func(key *ecdh.PrivateKey) bool {
		return slices.ContainsFunc(w.first.keys, func(held *ecdh.PrivateKey) bool { return held.Equal(key) })
	}
	if !has(restored) || has(w.spare.keys[0]) {
		t.Errorf("it has the phones' key: %v, and the standby's own: %v", has(restored), has(w.spare.keys[0]))
	}
	if has(w.far.keys[0]) {
		t.Error("it has the key of another member, for which the standby once stood by")
	}
}

func TestAStandbyWithNoWayToASubnetBehindTheRouterIsNotReady(t *testing.T) {
	w := newWorld(t)
	w.edit(roster.MemberEdit{Key: w.first.view.Self, AddRoutes: []netip.Prefix{secondLAN}})
	w.first.seat.cfg.LeadsTo = func(int, netip.Prefix) bool { return true }
	w.run(5 * time.Second)
	if w.first.seat.Report().Ready || w.spare.seat.Report().Ready {
		t.Error("it is called ready")
	}
	w.first.cut = true
	w.run(5 * time.Second)
	w.first.cut, w.first.holds, w.first.unopposed = false, false, 0
	w.run(time.Minute)
	w.leads(w.first, 3)
}

func TestANewConnectionIsMirroredAheadOfAPortScan(t *testing.T) {
	w := newWorld(t)
	far, _ := w.far.view.Member(w.far.view.Self)
	var notes []policy.Opening
	for port := range 2000 {
		notes = append(notes, policy.Opening{Key: [12]byte(slices.Concat(far.Addr.AsSlice(), scanner.AsSlice(), []byte{0, 9, byte(port >> 8), byte(port)})), Stage: 2})
	}
	notes[len(notes)-1].Stage = 0
	w.first.filter.Gate.Resume(notes, false, w.now, func() {})
	w.first.seat.cfg.Send = func(_ wire.Key, reply envelope.Message) { // it dies after one more message
		w.first.seat.cfg.Send = func(wire.Key, envelope.Message) {}
		w.spare.seat.Reply(w.first.view.Self, reply.(envelope.LeadReply))
	}
	w.now += askEvery
	w.spare.seat.tick()
	if got := w.spare.seat.Report().Mirrored; got != 1 {
		t.Errorf("it knows of %d connections", got)
	}
}

func TestAStandbyThatIsAHubTakesNoLANFromItsGateway(t *testing.T) {
	w := newWorld(t)
	w.addLAN(shared)
	w.spare.advertised, w.spare.second = true, false
	w.boot(w.spare)
	w.change(vouch(w.spare))
	w.run(time.Minute)
	w.leads(w.first, 1)
	if w.first.seat.Report().Ready || w.spare.seat.Report().Ready {
		t.Error("it is called ready")
	}
}

func TestALeaderThatKnowsOnlyItsPhonesDisprovesNoPartner(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.addPhonesLAN()
	w.spare.off, w.spare.elsewhere = scanner, true
	w.powerCut()
	w.first.cut, w.first.holds, w.first.unopposed = false, false, 0
	w.boot(w.first)
	w.run(time.Minute)
	if !w.first.holds || w.first.seat.Astray() {
		t.Error("the sound gateway carries nothing")
	}
}
