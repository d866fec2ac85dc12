package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/core/roster"
)

// save hands a device an entry with its votes, and leaves the sealing to the vouchers.
func (d *device) save(n *chain.Node) {
	d.m.Helper()
	d.take(records(d.m.org.Vote(n.Entry, d.m.org.Quorum(n)...)))
	d.m.org.Accept(n)
}

func (d *device) propose(changes ...roster.Change) {
	d.m.Helper()
	d.save(chaintest.Child(d.m.org.Head, changes...))
}

// corrupt makes vouchers lie. They still gossip.
func (m *mesh) corrupt(vouchers ...*device) {
	liars := map[*device]*liar.Liar{}
	for _, d := range vouchers {
		liars[d] = liar.New(m.org.Scope, m.org.Signer(d.name))
	}
	m.tamper = func(from, to *device, body []byte) []byte {
		if liars[to] == nil {
			return body
		}
		replies, handled := liars[to].Reply(from.key, body)
		for _, reply := range replies {
			from.at(m.now+2*hop, func() { _ = from.hear(to.key, reply) }) // refusals are counted
		}
		if handled {
			return nil
		}
		return body
	}
}

func (d *device) warns(text string) bool {
	return slices.ContainsFunc(d.VoucherWarnings(d.time()), func(w string) bool { return strings.Contains(w, text) })
}

func TestVouchersSealDespiteDeadAndLyingOnes(t *testing.T) {
	m := newMesh(t, 10, 2)
	gateways, laptops := m.clinics(10, 2)
	m.corrupt(gateways[8:]...)
	gateways[7].crash()
	laptops[0].propose(m.org.Add(newcomer("tablet")))
	m.await("the entry is accepted", 50*hop, every((*device).atHead, laptops[:7]...))
}

func TestSealingWaitsForAQuorumAndSaysSo(t *testing.T) {
	m := newMesh(t, 4, 2)
	gateways, laptops := m.clinics(4, 2)
	gateways[2].crash()
	gateways[3].crash()
	laptops[0].propose(m.org.Add(newcomer("tablet")))
	if m.run(time.Minute, laptops[0].atHead) || !gateways[0].warns("3 of the 4 vouchers") {
		t.Fatalf("at head: %v, warnings: %q", laptops[0].atHead(), gateways[0].VoucherWarnings(gateways[0].time()))
	}
	gateways[2].boot() // with no link, so it must fetch the entry from a voter
	m.await("the entry is accepted", 3*time.Second, every((*device).atHead, gateways[:3]...))
}

// The entries are saved together, so each set must stop at the one that replaces it.
func TestEachVoucherSetHandsOverToTheNext(t *testing.T) {
	m := newMesh(t, 3, 3)
	gateways, laptops := m.clinics(3, 3)
	keys := func(devices ...*device) (keys []wire.Key) {
		for _, d := range devices {
			keys = append(keys, d.key)
		}
		return keys
	}
	first, second := []*device{laptops[0], laptops[2]}, []*device{laptops[1], laptops[3], laptops[4], laptops[5]}
	laptops[0].propose(m.org.Change(roster.Change{AddVouchers: keys(first...), DropVouchers: keys(gateways...)}))
	laptops[0].propose(m.org.Add(newcomer("tablet")))
	laptops[0].propose(m.org.Change(roster.Change{AddVouchers: keys(second...), DropVouchers: keys(first...)}))
	laptops[0].propose(m.org.Add(newcomer("scanner")))
	m.await("all four are accepted", 2*time.Second, every((*device).atHead, m.devices...))
	m.run(3*m.org.Head.Roster.Authority().Lease/2, nil)
	for _, d := range m.devices {
		if len(d.saw("lapsed")) > 0 {
			t.Errorf("%s lapsed", d.name)
		}
	}
	for pair, err := range gateways[0].disk.Scan("seal/") {
		t.Errorf("a retired voucher keeps its votes under %q (%v)", pair.Key, err)
	}
}

func TestANewSetSealsItsOwnReseat(t *testing.T) {
	m := newMesh(t, 3, 2)
	gateways, laptops := m.clinics(3, 2)
	var dead []wire.Key
	for _, g := range gateways {
		g.crash()
		dead = append(dead, g.key)
	}
	m.link(laptops[0], laptops[1:]...)
	change := m.org.Change(roster.Change{AddVouchers: []wire.Key{laptops[1].key, laptops[2].key}, DropVouchers: dead})
	head := m.org.Head
	motion := head.Extend(chain.Header{Slot: chain.Slot{Term: 1}, Reseat: true}, chain.Body{Changes: []roster.Change{change}})
	laptops[0].save(motion)
	laptops[0].save(motion.Confirmation())
	laptops[0].propose(m.org.Add(newcomer("tablet")))
	m.await("the reseat and its child are accepted", 2*time.Second, every((*device).atHead, laptops...))
}

func FuzzVoucherMessage(f *testing.F) {
	m := newMesh(f, 4, 2)
	m.tamper = func(_, _ *device, body []byte) []byte {
		if kind, payload, _ := replica.Unframe(body); kind == replica.KindVoucher {
			f.Add(payload)
		}
		return body
	}
	gateways, laptops := m.clinics(2, 2)
	m.link(m.start(gateway(3)), gateways...)
	laptops[0].propose(m.removal(laptop(4, 1)))
	m.run(time.Second, nil)
	laptops[0].receipts(m.org.Key(laptop(4, 1)))
	m.run(time.Second, nil)
	m.tamper = nil
	target, head := gateways[0], m.org.Head.Hash
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = target.hear(m.org.Key(gateway(4)), replica.Frame(replica.KindVoucher, payload)) // any refusal will do
		_, _ = target.try(chain.Bundle{Leases: payload})
		if m.run(time.Second, nil); target.view.Head != head || len(target.view.Secrets) != 1 {
			t.Fatalf("at %d with %d secrets", target.view.Position, len(target.view.Secrets))
		}
	})
}
