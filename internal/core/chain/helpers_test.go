package chain_test

import (
	"fmt"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

const (
	gateway = "clinic-1-gateway"
	laptop  = "clinic-1-device-1"
	phone   = "clinic-2-device-1"
	tablet  = "clinic-3-device-1"
)

// newOrg has nine admins, a quorum of five, and four vouchers, of whom three seal.
func newOrg() *chaintest.Org {
	return chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(4, 3)})
}

func cheapOrg() *chaintest.Org {
	return chaintest.New(chaintest.Spec{Admins: 9, Devices: chaintest.Clinics(4, 3), Cheap: true})
}

// A device is a ledger on a disk.
type device struct {
	*chain.Ledger
	t      testing.TB
	config chain.Config
	disk   *store.Memory
}

func emptyDevice(t testing.TB, o *chaintest.Org, name string, pin chain.Pin) *device {
	d := &device{t: t, disk: &store.Memory{}}
	d.config = chain.Config{Scope: o.Scope, Disk: d.disk, Self: o.Key(name), Pin: pin}
	d.restart()
	return d
}

func newDevice(t testing.TB, o *chaintest.Org, name string) *device {
	d := emptyDevice(t, o, name, chain.Pin{})
	d.take(o.History())
	return d
}

// holdings sums up the head and all that waits.
func holdings(l *chain.Ledger) string {
	return fmt.Sprintf("%v %x %v %v", l.Want().Head, wire.Encode(l.Pending()), l.BarredKeys(), l.Unlogged())
}

// restart also checks that the ledger resumes exactly where it was.
func (d *device) restart() {
	d.t.Helper()
	l, err := chain.Open(d.config)
	if err != nil {
		d.t.Fatal(err)
	}
	if d.Ledger != nil && holdings(l) != holdings(d.Ledger) {
		d.t.Fatal("a restart changed what the ledger holds")
	}
	d.Ledger = l
}

// offer sends a bundle through its encoding.
func (d *device) offer(b chain.Bundle) (chain.News, store.Batch, error) {
	d.t.Helper()
	b, err := chain.DecodeBundle(b.Encode())
	if err != nil {
		d.t.Fatal(err)
	}
	news, err := d.Add(b)
	writes := d.Writes()
	d.disk.Write(writes)
	return news, writes, err
}

func (d *device) take(b chain.Bundle) chain.News {
	d.t.Helper()
	news, _, err := d.offer(b)
	if err != nil {
		d.t.Fatal(err)
	}
	return news
}

// refuse checks the reason, and that nothing changed.
func (d *device) refuse(b chain.Bundle, want wire.Refusal) {
	d.t.Helper()
	before := holdings(d.Ledger) + string(wire.Encode(d.Want()))
	news, writes, err := d.offer(b)
	if wire.Reason(err) != want {
		d.t.Errorf("got %v, want %s", err, want)
	}
	if len(writes) > 0 || !news.Fresh.Empty() || before != holdings(d.Ledger)+string(wire.Encode(d.Want())) {
		d.t.Errorf("a refusal (%v) changed the ledger", err)
	}
}

// catchUp asks another device until it has nothing more to give, and returns the entries verified.
func (d *device) catchUp(from *device, budget int) (verified, rounds int) {
	d.t.Helper()
	for d.Wants() || d.Head().Hash != from.Head().Hash {
		answer := from.Answer(d.Want(), budget)
		if rounds++; answer.Empty() || rounds > 1000 {
			d.t.Fatalf("no progress on %+v", d.Want())
		}
		verified += d.take(answer).Verified
	}
	return verified, rounds
}

func (d *device) draft(p chain.Proposal) chain.Entry {
	d.t.Helper()
	if p.Parent == (wire.Hash{}) {
		p.Parent = d.Head().Hash
	}
	e, err := d.Draft(p)
	if err != nil {
		d.t.Fatal(err)
	}
	return e
}

// seal accepts a saved entry that the device holds.
func (d *device) seal(o *chaintest.Org, e chain.Entry) chain.Bundle {
	d.t.Helper()
	b := chain.Bundle{Seals: []chain.Certificate{*o.Certify(chain.Commit, d.Node(e.Header.Hash()))}}
	d.take(b)
	return b
}

func records(r ...chain.Record) chain.Bundle { return chain.Bundle{Records: r} }
func orders(o ...chain.Order) chain.Bundle   { return chain.Bundle{Orders: o} }

func addition(o *chaintest.Org, name string) roster.Change {
	return o.Add(chaintest.Device{Name: name, Networks: []string{"clinic-1"}})
}

func keys(o *chaintest.Org, names ...string) (keys []wire.Key) {
	for _, name := range names {
		keys = append(keys, o.Key(name))
	}
	return keys
}

func (d *device) has(name string) bool {
	_, ok := d.Roster().ByName(name)
	return ok
}
