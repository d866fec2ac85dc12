package directory

import (
	"errors"
	"math/rand/v2"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

var self, other = wire.KeyFromSeed([32]byte{1}), wire.KeyFromSeed([32]byte{2})

func alone() *Directory {
	cfg := Config{Key: self.Public(), Rand: rand.New(rand.NewPCG(1, 1)), Verify: func(c wire.Claim) bool { return wire.Scope{}.Verify(c) }}
	return New(cfg, nil, 0, &view.View{Self: cfg.Key, Roster: roster.Empty()})
}

// hear has the other device send a record of a key.
func (d *Directory) hear(of, signer wire.PrivateKey, seq uint64) error {
	l := Location{Key: of.Public(), Seq: seq, Run: 2}
	sig, _ := signer.Sign(d.signed(l))
	return d.ReceiveRecords(other.Public(), wire.Encode(records{List: []record{{l, sig}}}))
}

func TestOnlyItsOwnNewerRecordMovesADevice(t *testing.T) {
	d := alone()
	if err := errors.Join(d.hear(other, other, 5), d.hear(other, other, 4)); err != nil {
		t.Fatal(err)
	}
	if err := d.hear(other, self, 6); !errors.Is(err, wire.ErrForged) || d.Location(other.Public()).Seq != 5 {
		t.Errorf("it holds %+v: %v", d.Location(other.Public()), err)
	}
}

// With the highest number, a forgery would leave the device unable to publish ever again.
func TestAForgedRecordOfThisDeviceDoesNotOutrankIt(t *testing.T) {
	d := alone()
	if err := d.hear(self, other, 1<<64-1); !errors.Is(err, wire.ErrForged) || d.own.outranked {
		t.Errorf("it is outranked: %v", err)
	}
	if err := d.hear(self, self, 9); err != nil || !d.own.outranked {
		t.Errorf("its own earlier record does not outrank it: %v", err)
	}
}

func TestAHubThatLosesItsSeatIsRememberedThroughARestart(t *testing.T) {
	var c roster.Change
	for name, key := range map[string]wire.Key{"self": self.Public(), "other": other.Public()} {
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{"net"}})
	}
	c.AddVouchers = []wire.Key{other.Public()}
	before, _ := roster.Empty().Apply(c)
	after, _ := before.Apply(roster.Change{AddVouchers: []wire.Key{self.Public()}, DropVouchers: c.AddVouchers})

	d := alone()
	d.At(0, &view.View{Self: self.Public(), Roster: before})
	d.cfg.Verify = func(wire.Claim) bool { return true }
	err := d.take(other.Public(), &record{Location: Location{Key: other.Public(), Seq: 1, Open: true}}, false)
	if err != nil || d.FormerHubs() != nil {
		t.Fatalf("a hub is a former one: %v", err)
	}
	d.At(0, &view.View{Self: self.Public(), Roster: after})
	d.Review()
	d.cfg.Saved = d.Unsaved()
	if former := New(d.cfg, nil, 0, d.view).FormerHubs(); len(former) != 1 {
		t.Errorf("its former hubs are %v", former)
	}
}
