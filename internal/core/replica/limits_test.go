package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
)

// slowReplica reopens a device on a processor on which each look at the meter costs step.
func slowReplica(d *device, step time.Duration) (r *replica.Replica, spent *time.Duration) {
	spent = new(time.Duration)
	r, err := replica.Open(replica.Config{
		Scope: d.m.org.Scope, Self: d.m.org.Signer(d.name), Disk: d.disk, Rand: rand.NewChaCha8([32]byte{}),
		Spent: func() time.Duration { *spent += step; return *spent },
	}, d.time())
	if err != nil {
		d.m.Fatal(err)
	}
	return r, spent
}

func TestAPeerPaysForTheTimeThatItWastesAndStillBringsOrders(t *testing.T) {
	m := newMesh(t, 3, 3)
	m.org.Fill(5, 0)
	d, peer := m.start(gateway(1)), m.org.Key(laptop(1, 1))
	r, spent := slowReplica(d, 10*time.Millisecond)
	old := replica.Frame(replica.KindPush, wire.Encode(struct {
		Length  uint64       `cbor:"1,keyasint"`
		Objects chain.Bundle `cbor:"2,keyasint"`
	}{Objects: chain.Bundle{Records: slices.Repeat([]chain.Record{{Entry: chain.Entry{Header: m.org.Records[2].Entry.Header}}}, 100)}}))

	if err := r.Receive(d.time(), peer, old); !errors.Is(err, wire.ErrOversized) || *spent > 600*time.Millisecond {
		t.Errorf("one message took %v, and gave %v", *spent, err)
	}
	var err error
	for range 20 {
		err = r.Receive(d.time(), peer, old)
	}
	if !errors.Is(err, wire.ErrRateLimited) || *spent > 3*time.Second {
		t.Errorf("twenty more took %v in all, and the last gave %v", *spent, err)
	}
	if err := r.Receive(d.time(), peer, replica.Frame(replica.KindUrgent, wire.Encode(m.order(laptop(2, 1))))); err != nil {
		t.Errorf("its order gave %v", err)
	}
}

func TestAPeerWhosePullsAreDroppedIsStillPushedTheNews(t *testing.T) {
	m := newMesh(t, 3, 3)
	g, a, b := m.start(gateway(1)), m.start(laptop(1, 1)), m.start(laptop(1, 2))
	m.link(a, g, b)
	m.link(b, m.start(gateway(2)))
	m.run(time.Second, nil)
	// Each follows a gateway, and b's hears nothing.
	for range 10_000 {
		_ = a.hear(m.org.Key(b.name), []byte("junk"))
	}
	clear(b.received)
	m.org.Fill(1, 0)
	a.take(records(m.org.Records[len(m.org.Records)-1]))
	if m.run(time.Second, nil); b.received[replica.KindPush] == 0 {
		t.Errorf("it received %v", b.received)
	}
}

// behindAndLimited returns a laptop that its gateway limits, and a function that takes the gateway further ahead than it pushes.
func behindAndLimited(t *testing.T) (m *mesh, d *device, advance func()) {
	m = newMesh(t, 3, 3)
	g, d := m.start(gateway(1)), m.start(laptop(1, 1))
	m.link(g, d)
	m.run(replica.DigestEvery, nil)
	for range 10_000 {
		_ = g.hear(d.key, []byte("junk"))
	}
	return m, d, func() {
		before := len(m.org.Records)
		m.org.Fill(30, 0)
		g.take(records(m.org.Records[before:]...))
	}
}

func TestAPullThatIsDroppedIsMadeAgainOnceItsSenderHasPaid(t *testing.T) {
	m, d, advance := behindAndLimited(t)
	advance()
	m.await("the laptop catches up", 2*time.Second, d.atHead)
	if d.links[0].refusals[wire.ErrRateLimited] == 0 {
		t.Error("nothing was dropped")
	}
}

// Its replays of the gateway's own pull draw answers that are no use to it.
func TestAMemberThatFloodsKeepsUpWithTheLog(t *testing.T) {
	for seed := range uint64(10) {
		m, d, advance := behindAndLimited(t)
		advance()
		pull := replica.Frame(replica.KindPull, wire.Encode(map[int]any{1: d.links[0].Ledger().Want(), 3: 1 << 10}))
		random := rand.New(rand.NewPCG(seed, 0))
		for at := range 5000 {
			junk := [][]byte{pull, []byte("junk")}[random.IntN(2)]
			d.at(m.now+time.Duration(at)*4*time.Millisecond, func() { d.send(d.links[0], junk) })
		}
		m.await("the laptop catches up", 20*time.Second, d.atHead)
	}
}
