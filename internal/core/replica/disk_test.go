package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func TestAFullDiskBarsAndPromisesNothing(t *testing.T) {
	m := newMesh(t, 10, 3)
	gateways, laptops := m.clinics(1, 3)
	d := laptops[0]
	d.full = true
	m.removeByVotes(laptop(9, 1), gateways[0], gateways[0])
	m.run(time.Minute, nil)
	if !d.view.IsBarred(m.org.Key(laptop(9, 1))) || len(d.saw(view.Barred)) != 1 {
		t.Error("the key is not barred")
	}
	if promised := len(d.saw(view.Saved)) + len(d.saw(view.Accepted)); promised > 0 || d.Stats().Durable > 0 {
		t.Errorf("with a full disk it reported %v", d.events)
	}
	d.full = false
	d.at(m.now, d.sync)
	m.run(hop, nil)
	if len(d.saw(view.Saved)) != 2 || len(d.saw(view.Accepted)) != 1 || d.Stats().Durable != 1 {
		t.Errorf("with room again it reported %v", d.events)
	}
}

// checkPromises fails unless a device holds all that its events have promised.
func (d *device) checkPromises() {
	d.m.Helper()
	for _, e := range slices.Concat(d.saw(view.Saved), d.saw(view.Accepted)) {
		l := d.Ledger()
		held := l.Accepted(chain.Ref{Position: e.Position, Hash: e.Hash})
		if n := l.Node(e.Hash); e.Kind == view.Saved {
			held = held || n != nil && n.Saved || d.view.IsBarred(e.Key)
		}
		if !held {
			d.m.Errorf("%s has lost what it reported: %+v", d.name, e)
		}
	}
}

func TestPowerCutAtEveryStep(t *testing.T) {
	for cut, over := 0, false; !over; cut++ {
		m := newMesh(t, 4, 2)
		o := m.org
		d := m.start(laptop(1, 1))
		o.Fill(40, 2)
		g := m.start(gateway(1))
		m.link(d, g)
		removal := chaintest.Child(o.Head, o.Remove(laptop(4, 1)))
		votes := o.Vote(removal.Entry, o.Quorum(removal)...)
		for i, b := range []chain.Bundle{m.order(laptop(3, 1)), records(votes), records(o.Accept(removal)), records(o.Append(o.Add(newcomer("new"))))} {
			g.at(m.now+time.Duration(i+1)*5*hop, func() { g.take(b) })
		}
		steps := 0
		over = !m.run(50*hop, func() bool { steps++; return steps > cut })
		d.crash()
		d.boot()
		d.checkPromises()
		m.link(d, g)
		m.await(fmt.Sprint("it recovers from a cut at step ", cut), time.Second, func() bool { return d.atHead() && len(d.view.Barred) == 1 })
		if over && len(d.saw(view.Saved)) < 3 {
			t.Errorf("the run promised too little to show anything: %v", d.events)
		}
	}
}

func TestEachDamagedRecordIsNamedOrHarmless(t *testing.T) {
	m := newMesh(t, 4, 2)
	m.org.Fill(5, 1)
	d := m.start(laptop(1, 1))
	d.take(m.order(laptop(4, 1)))
	m.run(time.Second, nil)
	good, named := d.disk, 0
	for p, err := range good.Scan("") {
		if err != nil {
			t.Fatal(err)
		}
		d.disk = good.Backup()
		d.disk.Write(store.Batch{p.Key: p.Value[:len(p.Value)/2]})
		r, err := d.open()
		if errors.Is(err, wire.ErrDamaged) {
			named++
		} else if err != nil {
			t.Errorf("half of record %q gave %v", p.Key, err)
		} else if v := r.Drain().View; v.Head != d.view.Head || !v.IsBarred(m.org.Key(laptop(4, 1))) {
			t.Errorf("with half of record %q it started at position %d, barring %d keys", p.Key, v.Position, len(v.Barred))
		}
	}
	if named < 5 {
		t.Errorf("only %d kinds of damage were named", named)
	}
}

func TestAnUnreadableEntryIsNeverSkipped(t *testing.T) {
	for _, later := range []int{0, 100} {
		t.Run(fmt.Sprint(later, " entries later"), func(t *testing.T) {
			m := newMesh(t, 10, 2)
			o := m.org
			d, g := m.start(laptop(1, 1)), m.start(gateway(1))
			m.link(d, g)
			o.Fill(later, 0)
			n := chaintest.Child(o.Head, o.Add(newcomer("new")))
			n.Header.Format = roster.MaxFormat + 1
			n.Hash = n.Header.Hash()
			b := records(o.Accept(n))
			if later > 0 {
				b = o.Checkpoint()
			}
			if _, err := d.try(b); !errors.Is(err, wire.ErrNeedsUpgrade) {
				t.Errorf("the entry gave %v", err)
			}
			if problems := d.saw(view.Problem); len(problems) != 1 || problems[0].Reason != wire.ErrNeedsUpgrade || d.view.Position != 0 {
				t.Errorf("it is at position %d and reported %v", d.view.Position, problems)
			}
			g.take(m.order(laptop(9, 1)))
			m.await("it still obeys an order", 2*hop, func() bool { return len(d.view.Barred) == 1 })

			newer := replica.Frame(replica.KindDigest, nil)
			newer[0]++
			if err := d.hear(g.key, newer); !errors.Is(err, wire.ErrNeedsUpgrade) {
				t.Errorf("a message of a later version gave %v", err)
			}
		})
	}
}

func TestALaptopSyncsAnAddOnceAndALoneVoteSoon(t *testing.T) {
	m := newMesh(t, 10, 3)
	gateways, laptops := m.clinics(1, 3)
	desk, d := laptops[0], laptops[1]
	m.patient = true
	clear(d.syncs)
	n := chaintest.Child(m.org.Head, m.org.Add(newcomer("new")))
	for _, admin := range m.org.Quorum(n) {
		desk.take(records(m.org.Vote(n.Entry, admin)))
		m.run(100*hop, nil)
	}
	if len(desk.saw(view.Saved)) != 1 || len(gateways[0].saw(view.Saved)) != 1 || len(d.saw(view.Saved)) != 0 {
		t.Fatal("the desk and the gateway must sync at once, and the laptop report nothing that it has not synced")
	}
	gateways[0].take(chain.Bundle{Seals: []chain.Certificate{*m.org.Accept(n).Seal}})
	m.await("the laptop accepts it", 3*hop, func() bool { return len(d.saw(view.Accepted)) == 1 })
	if len(d.syncs) != 1 {
		t.Errorf("it synced %d times", len(d.syncs))
	}

	n = chaintest.Child(m.org.Head, m.org.Add(newcomer("newer")))
	desk.take(records(m.org.Vote(n.Entry, m.org.Admins[0])))
	m.run(time.Second+10*hop, nil)
	d.crash()
	if d.boot(); len(d.Ledger().Nodes()) != 1 {
		t.Error("a candidate was not on disk after a second")
	}
}

func TestALaptopSyncsABurstOfOrdersEveryFewSeconds(t *testing.T) {
	m := newMesh(t, 40, 6)
	gateways, laptops := m.clinics(2, 2)
	d := laptops[1]
	m.patient = true
	clear(d.syncs)
	for i := range 100 {
		gateways[0].take(m.order(laptop(10+i/5, 1+i%5)))
		m.run(100*hop, nil)
		if len(d.saw(view.Barred)) != i+1 || len(d.saw(view.Saved)) < i+1-31 || i < 8 && len(d.saw(view.Saved)) != i+1 {
			t.Fatalf("of %d orders it has obeyed %d and saved %d", i+1, len(d.saw(view.Barred)), len(d.saw(view.Saved)))
		}
	}
	m.await("the last is saved", 3*time.Second+hop, func() bool { return len(d.saw(view.Saved)) == 100 })
	if len(d.syncs) > 15 {
		t.Errorf("100 orders in 10 s took %d syncs", len(d.syncs))
	}
}
