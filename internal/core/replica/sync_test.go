package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

// The meshes here run few of their vouchers, so that only the test seals.

func TestAnOrderBarsBeforeAnythingElseHappens(t *testing.T) {
	m := newMesh(t, 10, 3)
	gateways, laptops := m.clinics(1, 3)
	d, stolen := laptops[0], m.org.Key(laptop(9, 1))
	body := replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(9, 1))))
	if err := d.Receive(d.time(), gateways[0].key, body); err != nil {
		t.Fatal(err)
	}
	e := d.Drain()
	if e.View == nil || !e.View.IsBarred(stolen) || len(e.Urgent) != 1 || len(e.Writes) == 0 {
		t.Errorf("want a view that bars the key, one urgent message and a write; got %+v", e)
	}
	if len(e.Sends) > 0 || len(e.Events) != 1 || e.Events[0].Kind != view.Barred || e.Events[0].Device != laptop(9, 1) {
		t.Errorf("want no other message, and only the barred event; got %d and %+v", len(e.Sends), e.Events)
	}
	if err := d.Receive(d.time(), laptops[1].key, e.Urgent[0].Body); !errors.Is(err, wire.ErrReplayed) {
		t.Errorf("a copy gave %v", err)
	}
}

func TestADeskLearnsAtOnceThatItsSignatureDecided(t *testing.T) {
	m := newMesh(t, 10, 2)
	gateways, laptops := m.clinics(2, 2)
	desk, stolen := laptops[0], []wire.Key{m.org.Key(laptop(9, 1))}
	m.tamper = func(*device, *device, []byte) []byte { return nil }
	gateways[0].take(chain.Bundle{Orders: []chain.Order{m.org.Order(stolen, m.org.Admins[:4]...)}})
	m.tamper = nil
	desk.take(chain.Bundle{Orders: []chain.Order{m.org.Order(stolen, m.org.Admins[4])}})
	m.await("the desk bars the key", 2*hop, func() bool { return desk.view.IsBarred(stolen[0]) })
}

// behindALiar returns a desk whose gateway passes nothing on, and which has missed an entry.
func behindALiar(t *testing.T) (m *mesh, desk, honest *device) {
	m = newMesh(t, 10, 2)
	gateways, laptops := m.clinics(10, 2)
	m.tamper = func(from, _ *device, body []byte) []byte {
		if from == gateways[0] {
			return nil
		}
		return body
	}
	m.link(laptops[0], laptops[1])
	m.run(10*hop, nil)
	gateways[1].take(records(m.org.Append(m.org.Add(newcomer("new")))))
	if m.run(10*hop, nil); laptops[0].atHead() {
		t.Fatal("the desk is not behind")
	}
	return m, laptops[0], gateways[1]
}

func TestSignaturesMeetPastAWithholdingGateway(t *testing.T) {
	m, desk, honest := behindALiar(t)
	stolen := []wire.Key{m.org.Key(laptop(9, 1))}
	honest.take(chain.Bundle{Orders: []chain.Order{m.org.Order(stolen, m.org.Admins[:4]...)}})
	m.run(10*hop, nil)
	desk.take(chain.Bundle{Orders: []chain.Order{m.org.Order(stolen, m.org.Admins[4])}})
	m.await("the key is barred", 2*hop, func() bool { return honest.view.IsBarred(stolen[0]) })
}

func TestALodgedSignatureBringsItsEntry(t *testing.T) {
	m := newMesh(t, 10, 2)
	gateways, laptops := m.clinics(10, 2)
	m.run(10*hop, nil)
	m.tamper = func(from, _ *device, body []byte) []byte {
		if from == gateways[0] {
			return nil
		}
		return body
	}
	name := laptop(9, 1)
	n := chaintest.Child(m.org.Head, m.org.Remove(name))
	laptops[0].take(m.org.VoteAndOrder(n, m.org.Admins[0]))
	other := gateways[1].Ledger()
	m.await("the signature arrives", 4*hop, func() bool { return len(other.OrdersFor(m.org.Key(name))) > 0 })
	if other.Node(n.Hash) == nil {
		t.Error("it came without its entry")
	}
}

func TestADeskThatIsBehindIsToldSoWhenItAnnounces(t *testing.T) {
	m, desk, _ := behindALiar(t)
	desk.take(chain.Bundle{Orders: []chain.Order{m.org.Order([]wire.Key{m.org.Key(laptop(9, 1))}, m.org.Admins[0])}})
	m.await("it catches up", 200*hop, desk.atHead)
}

// removeByVotes has five admins vote one at a time at a device, and then seals the entry.
func (m *mesh) removeByVotes(name string, desk, sealer *device) {
	n := chaintest.Child(m.org.Head, m.org.Remove(name))
	for _, admin := range m.org.Quorum(n) {
		desk.take(records(m.org.Vote(n.Entry, admin)))
		m.run(time.Second, nil)
	}
	sealer.take(chain.Bundle{Seals: []chain.Certificate{*m.org.Accept(n).Seal}})
}

func TestARemovalCostsEachDeviceOneCopyOfTheSeal(t *testing.T) {
	m := newMesh(t, 140, 8)
	gateways, laptops := m.clinics(3, 8)
	for _, d := range laptops {
		clear(d.received)
	}
	m.removeByVotes(laptop(9, 1), laptops[0], gateways[2])
	m.await("all accept the removal", 10*hop, every((*device).atHead, m.devices...))
	m.run(time.Second, nil)
	total := 0
	for _, d := range laptops {
		total += d.logBytes()
	}
	// The seal alone is 74 signatures of 64 bytes.
	if mean := total / len(laptops); mean < 74*64 || mean > 9700 {
		t.Errorf("a device received %d bytes on average", mean)
	}
	t.Logf("%d bytes for each device", total/len(laptops))
}

func TestIdleLinksCarryOneSmallDigest(t *testing.T) {
	m := newMesh(t, 10, 2)
	a, b := m.start(laptop(1, 1)), m.start(laptop(2, 1))
	a.take(m.order(laptop(9, 1)))
	m.link(a, b)
	m.run(time.Minute, nil)
	clear(a.received)
	clear(b.received)
	m.run(100*replica.DigestEvery, nil)
	delete(a.received, replica.KindVoucher)
	delete(b.received, replica.KindVoucher)
	if got := a.received[replica.KindDigest] + b.received[replica.KindDigest]; got != 16*14 || len(a.received)+len(b.received) != 2 {
		t.Errorf("in 100 periods one end received %v and the other %v", a.received, b.received)
	}
}

func TestEndsThatCannotAgreeFallQuiet(t *testing.T) {
	m := newMesh(t, 10, 2)
	a, b := m.start(laptop(1, 1)), m.start(laptop(2, 1))
	n := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	a.take(records(m.org.Vote(n.Entry, m.org.Admins[0])))
	pulls := 0
	m.tamper = func(_, _ *device, body []byte) []byte {
		if kindOf(body) == replica.KindPull {
			pulls++
		}
		if kindOf(body) == replica.KindAnswer {
			body = slices.Clone(body)
			body[len(body)/2] ^= 1
		}
		return body
	}
	m.link(a, b)
	m.run(time.Hour, nil)
	if len(b.Ledger().Nodes()) > 0 || pulls < 2 || pulls > 30 {
		t.Errorf("%d pulls in an hour brought %d entries", pulls, len(b.Ledger().Nodes()))
	}
}

func TestRepairGoesRoundAWithholdingGateway(t *testing.T) {
	m := newMesh(t, 10, 12)
	gateways, laptops := m.clinics(2, 12)
	m.link(laptops[0], gateways[1]) // the site's one link off site
	m.tamper = func(from, _ *device, body []byte) []byte {
		if from == gateways[0] || kindOf(body) == replica.KindUrgent && from == gateways[1] && m.now%time.Hour < 2*time.Second {
			return nil
		}
		return body
	}
	m.run(100*hop, nil)
	stolen := m.org.Key(laptop(9, 1))
	gateways[1].take(m.order(laptop(9, 1)))
	gateways[1].take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.await("a lost order is repaired", replica.DigestEvery+20*hop, every(func(d *device) bool { return d.view.IsBarred(stolen) }, laptops...))
	m.await("so is the entry", 2*time.Second, every((*device).atHead, laptops...))
}

func TestADeviceWithNoVoucherFollowsItsNeighbours(t *testing.T) {
	m := newMesh(t, 10, 8)
	gateways, laptops := m.clinics(1, 8)
	gateways[0].crash()
	m.run(10*hop, nil)
	laptops[0].take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.await("the entry is pushed along the ring", 10*hop, every((*device).atHead, laptops...))
}

func TestALargeEntryIsPulledFromOnePeer(t *testing.T) {
	m := newMesh(t, 10, 2)
	gateways, _ := m.clinics(4, 2)
	var bulk []chaintest.Device
	for i := range 1000 {
		bulk = append(bulk, newcomer(laptop(99, i)))
	}
	rec := m.org.Append(m.org.Add(bulk...))
	gateways[0].take(records(rec))
	m.await("all accept it", time.Second, every((*device).atHead, m.devices...))
	m.run(time.Second, nil)
	for _, d := range m.devices {
		if got := d.received[replica.KindAnswer] + d.received[replica.KindPush]; got > len(rec.Entry.Body)*3/2 {
			t.Errorf("%s received %d bytes for an entry of %d", d.name, got, len(rec.Entry.Body))
		}
	}
}

func TestWhatWaitsSpreadsAfterAPartition(t *testing.T) {
	m := newMesh(t, 10, 2)
	a, b := m.start(laptop(1, 1)), m.start(laptop(2, 1))
	o := m.org
	n := chaintest.Child(o.Head, o.Add(newcomer("new")))
	rival := chaintest.Child(o.Head, o.Add(newcomer("rival")))
	stolen := []wire.Key{o.Key(laptop(9, 1))}
	a.take(chain.Bundle{Records: []chain.Record{o.Vote(n.Entry, o.Admins[:3]...)}, Orders: []chain.Order{o.Order(stolen, o.Admins[1:4]...)}})
	b.take(chain.Bundle{Records: []chain.Record{o.Vote(n.Entry, o.Admins[3:5]...)}, Orders: []chain.Order{o.Order(stolen, o.Admins[7:]...)}})
	b.take(records(o.Vote(rival.Entry, o.Admins[0])))
	m.link(a, b)
	m.await("the votes and signatures add up, and the double vote freezes both", 20*hop, every(func(d *device) bool {
		return d.view.IsBarred(stolen[0]) && d.view.Frozen && d.Ledger().Node(n.Hash).Saved && len(d.saw(view.Frozen)) == 1
	}, a, b))
}

func TestAWaitingDeviceGetsTheLogWhenAdmitted(t *testing.T) {
	m := newMesh(t, 10, 2)
	m.org.Fill(50, 2)
	g, waiting := m.start(gateway(1)), m.empty("new")
	m.link(waiting, g)
	m.run(time.Minute, nil)
	if len(waiting.received) > 0 {
		t.Fatalf("a stranger was sent %v", waiting.received)
	}
	g.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.await("it has the log", 4*hop, waiting.atHead)
}

// messagesTo records what one device sends another.
func (m *mesh) messagesTo(to *device) *[][]byte {
	var bodies [][]byte
	m.tamper = func(_, d *device, body []byte) []byte {
		if d == to {
			bodies = append(bodies, body)
		}
		return body
	}
	return &bodies
}

func TestStrangersAndBarredKeysGetNothing(t *testing.T) {
	m := newMesh(t, 10, 3)
	behind, thief := m.start(laptop(1, 1)), m.start(laptop(1, 2))
	m.org.Fill(3, 0)
	g, stranger := m.start(gateway(1)), m.empty("stranger")
	// Real messages, for the others to send as their own.
	sent := m.messagesTo(g)
	m.link(behind, g)
	m.run(time.Minute, nil)
	clear(thief.received) // it was a member until now
	behind.take(m.order(thief.name))
	m.run(time.Second, nil)
	samples := slices.Clone(*sent)

	m.link(g, thief, stranger)
	for _, body := range samples {
		if err := g.hear(thief.key, body); !errors.Is(err, wire.ErrBarred) && !errors.Is(err, wire.ErrReplayed) {
			t.Errorf("kind %d from a barred key gave %v", kindOf(body), err)
		}
		if err := g.hear(stranger.key, body); kindOf(body) == replica.KindPull && !errors.Is(err, wire.ErrStranger) {
			t.Errorf("a stranger's pull gave %v", err)
		}
	}
	if err := g.hear(stranger.key, replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(9, 1))))); !errors.Is(err, wire.ErrStranger) {
		t.Errorf("a stranger's order gave %v", err)
	}
	g.take(records(m.org.Append(m.org.Add(newcomer("new")))))
	m.run(time.Minute, nil)
	delete(stranger.received, replica.KindPull) // which invites an offer
	if len(thief.received)+len(stranger.received) > 0 {
		t.Errorf("the barred key was sent %v, and the stranger %v", thief.received, stranger.received)
	}
}

func TestAFloodIsLimitedAndHoldsUpNobodyElse(t *testing.T) {
	m := newMesh(t, 10, 3)
	gateways, laptops := m.clinics(1, 3)
	g, forged := gateways[0], m.order(laptop(9, 1))
	forged.Removals[0][0].Sigs[0].Sig[40] ^= 1
	for range 10_000 {
		_ = g.hear(laptops[0].key, replica.Frame(replica.KindUrgent, wire.Encode(forged))) // counted
	}
	if g.refusals[wire.ErrForged] > 2000 || g.refusals[wire.ErrRateLimited] < 8000 {
		t.Errorf("a flood of forgeries gave %v", g.refusals)
	}
	if err := g.hear(laptops[1].key, replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(9, 1))))); err != nil {
		t.Errorf("another member's order gave %v", err)
	}
	m.run(time.Second, nil)
	if err := g.hear(laptops[0].key, replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(8, 1))))); err != nil {
		t.Errorf("a second after it stopped, its good order gave %v", err)
	}
}

func TestABurstOfRemovalsIsNotLimited(t *testing.T) {
	m := newMesh(t, 140, 9)
	gateways, _ := m.clinics(2, 3)
	for i := range 1000 {
		gateways[0].take(m.order(laptop(10+i/8, 1+i%8)))
	}
	m.await("all bar 1,000 keys", 10*hop, every(func(d *device) bool { return len(d.view.Barred) == 1000 }, m.devices...))
	m.run(time.Second, nil)
	for _, d := range m.devices {
		if n := d.refusals[wire.ErrRateLimited]; n > 0 {
			t.Errorf("%s limited %d messages", d.name, n)
		}
	}
}

func TestABurstOfVotesReachesASiteInFewPushes(t *testing.T) {
	m := newMesh(t, 10, 3)
	gateways, laptops := m.clinics(2, 3)
	far, pushes := laptops[3], 0
	m.tamper = func(_, to *device, body []byte) []byte {
		if to == far && kindOf(body) != replica.KindVoucher {
			pushes++
		}
		return body
	}
	n := m.org.Head
	for i := range 200 {
		n = chaintest.Child(n, m.org.Add(newcomer(laptop(99, i))))
		laptops[0].take(records(m.org.Vote(n.Entry, m.org.Admins[0])))
		m.run(10*hop, nil)
		if gateways[1].Ledger().Node(n.Hash) == nil {
			t.Fatalf("vote %d was held back from a voucher", i)
		}
	}
	m.await("the last arrives", time.Second, func() bool { return far.Ledger().Node(n.Hash) != nil })
	if pushes > 30 {
		t.Errorf("200 votes in 2 s came in %d messages", pushes)
	}
	t.Logf("%d messages", pushes)
}

func TestABurstOfSealsReachesADeskAtOnceAndOthersTogether(t *testing.T) {
	m := newMesh(t, 10, 4)
	gateways, laptops := m.clinics(2, 4)
	desk, other := laptops[0], laptops[2]
	m.patient = true
	clear(other.syncs)
	for i := range 100 {
		n := chaintest.Child(m.org.Head, m.org.Add(newcomer(laptop(99, i))))
		desk.take(records(m.org.Vote(n.Entry, m.org.Quorum(n)...)))
		m.run(25*hop, nil)
		gateways[0].take(chain.Bundle{Seals: []chain.Certificate{*m.org.Accept(n).Seal}})
		m.await("the desk has the seal", 2*hop, desk.atHead)
		m.run(25*hop, nil)
	}
	m.await("the last arrives", time.Second+5*hop, other.atHead)
	if len(other.syncs) > 25 {
		t.Errorf("100 entries in 5 s took %d syncs", len(other.syncs))
	}
}

func TestAWakingDeviceComparesAtOnce(t *testing.T) {
	m := newMesh(t, 10, 2)
	gateways, laptops := m.clinics(1, 2)
	m.tamper = func(*device, *device, []byte) []byte { return nil }
	gateways[0].take(m.order(laptop(9, 1)))
	m.run(10*hop, nil)
	m.tamper, laptops[0].slept = nil, time.Hour
	laptops[0].at(m.now, func() { laptops[0].Tick(laptops[0].time()) })
	m.await("it learns of the removal", 3*hop, func() bool { return len(laptops[0].view.Barred) == 1 })
}
