package chain_test

import (
	"bytes"
	"testing"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// fuzzWorld returns a log, a device's view of it part-way, and bundles of every kind.
func fuzzWorld(f *testing.F) (o *chaintest.Org, start store.Batch, seeds []chain.Bundle) {
	o = chaintest.New(chaintest.Spec{Admins: 3, Devices: chaintest.Clinics(2, 2), Cheap: true})
	o.Fill(3, 0)
	d := emptyDevice(f, o, gateway, chain.Pin{})
	_, start, _ = d.offer(o.Ledger().Answer(chain.Want{}, 1<<20))
	seeds = append(seeds, o.Ledger().Answer(d.Want(), 1<<20), chain.Bundle{Past: o.History().Past})
	left, right := chaintest.Child(o.Head, o.Remove(phone)), chaintest.Child(o.Head, addition(o, "new"))
	d.take(records(o.Vote(left.Entry, o.Admins[:2]...), o.Vote(right.Entry, o.Admins[1:]...)))
	thaw := d.draft(chain.Proposal{Term: 1, Lists: []chain.Entry{left.Entry}, Drops: left.IDs, Proofs: d.Proofs()})
	seeds = append(seeds, d.Pending(), records(o.Vote(thaw, o.Admins...)), records(o.Sealed(left)),
		chain.Bundle{Locks: []chain.Certificate{*o.Certify(chain.Echo, left)}})
	o.Fill(40, 2)
	return o, start, append(seeds, o.Ledger().Answer(d.Want(), 1<<20), o.Ledger().Answer(chain.Want{}, 1<<20))
}

// FuzzAdd takes every signature for true, so that mutations reach the code behind the checks.
func FuzzAdd(f *testing.F) {
	o, start, seeds := fuzzWorld(f)
	for _, b := range seeds {
		f.Add(wire.Encode(b), false)
		f.Add(wire.Encode(b), true)
	}
	scope := wire.Scope{Log: o.Scope.Log, Scheme: func([]wire.Claim) bool { return true }}
	f.Fuzz(func(t *testing.T, data []byte, empty bool) {
		b, err := wire.Decode[chain.Bundle](data)
		if err != nil {
			return
		}
		d := &device{t: t, disk: &store.Memory{}}
		if !empty {
			d.disk.Write(start)
		}
		d.config = chain.Config{Scope: scope, Disk: d.disk, Self: o.Key(gateway)}
		d.restart()
		if _, _, err := d.offer(b); err != nil && wire.Reason(err) == "" {
			t.Errorf("a refusal has no name: %v", err)
		}
		d.restart()
		_, _ = chain.VerifyHistory(b, scope.Scheme, nil)
	})
}

func FuzzDecodeBundle(f *testing.F) {
	_, _, seeds := fuzzWorld(f)
	for _, b := range seeds {
		f.Add(b.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if b, err := chain.DecodeBundle(data); err == nil && !bytes.Equal(b.Encode(), data) {
			t.Error("two encodings of one bundle")
		}
	})
}

func FuzzAnswer(f *testing.F) {
	o, _, _ := fuzzWorld(f)
	whole, partial := o.Ledger(), emptyDevice(f, o, laptop, chain.Pin{})
	partial.take(whole.Answer(chain.Want{}, 1<<20))
	for _, w := range []chain.Want{{}, partial.Want(), {Head: chain.Ref{Position: 3}, Parts: &roster.Manifest{}}, {Head: o.Head.Ref(), Past: chain.Span{To: 9}}} {
		f.Add(wire.Encode(w), 4096)
	}
	f.Fuzz(func(t *testing.T, data []byte, budget int) {
		w, err := wire.Decode[chain.Want](data)
		if err != nil {
			return
		}
		for _, l := range []*chain.Ledger{whole, partial.Ledger} {
			if l.Answer(w, budget); l.Err() != nil {
				t.Errorf("a request damaged the ledger: %v", l.Err())
			}
		}
	})
}

// FuzzOpen replaces one stored value.
func FuzzOpen(f *testing.F) {
	o, start, seeds := fuzzWorld(f)
	var disk store.Memory
	disk.Write(start)
	config := chain.Config{Scope: o.Scope, Disk: &disk}
	l, _ := chain.Open(config)
	_, _ = l.Add(seeds[2])
	disk.Write(l.Writes())
	disk.Sync()
	for pair, err := range disk.Scan("") {
		if err != nil {
			f.Fatal(err)
		}
		f.Add(pair.Key, pair.Value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		damaged := disk.Backup()
		damaged.Write(store.Batch{key: value})
		l, err := chain.Open(chain.Config{Scope: o.Scope, Disk: damaged})
		if err == nil {
			l.Export(true)
			_, err = l.Add(seeds[4])
		}
		if err != nil && wire.Reason(err) == "" {
			t.Errorf("damage has no name: %v", err)
		}
	})
}

func FuzzReadPieces(f *testing.F) {
	_, _, seeds := fuzzWorld(f)
	for _, b := range seeds {
		f.Add(b.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, want := chain.DecodeBundle(data)
		if err := chain.ReadPieces(bytes.NewReader(data), func(chain.Bundle, bool) error { return nil }); (err == nil) != (want == nil) {
			t.Errorf("in pieces: %v; whole: %v", err, want)
		}
	})
}
