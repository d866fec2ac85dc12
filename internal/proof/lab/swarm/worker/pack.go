//go:build linux

package main

import (
	"crypto/sha256"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/proof/lab/wan"
)

// A pack is what the devices of one process share.
type pack struct {
	*worker
	network *wan.Pack
	scope   wire.Scope
	rosters chain.Rosters
	// verified holds the digests of the claims that some device has found true.
	verified sync.Map

	// collections is the board's count at the last collection, and room the bytes allocated by when the next is due.
	collections int64
	room        uint64
}

// packed turns on the edits that package swarm makes to the runtime for packs.
var packed = new(bool)

// runPack runs the part's devices, and posts how well it keeps up until the process is killed.
func (w *worker) runPack() {
	*packed = true
	p := &pack{worker: w}
	p.scope = wire.Scope{Log: w.Log, Scheme: p.verify}
	images := map[bool]*image{false: loadImage(w.DeviceDisk), true: loadImage(w.VoucherDisk)}
	p.workOutRosters(images[false])
	var err error
	p.network, err = wan.AttachPack(w.Network, w.Real)
	check(err)
	debug.SetGCPercent(-1)
	p.collect()
	w.follow(p.tendMemory)

	devices := make([]device, len(w.Devices))
	for i := range devices {
		d := &w.Devices[i]
		devices[i] = device{Device: d, pack: p, disk: disk{image: images[d.Voucher]}}
		w.at(d.Start, devices[i].start)
	}
	w.onceBegun(func(began time.Duration) {
		for i := range devices {
			devices[i].play(began)
		}
	})
	for {
		due := w.now() + postEvery
		time.Sleep(postEvery)
		w.own.Late.Store(max(w.own.Late.Load(), int64(w.now()-due)))
	}
}

// workOutRosters makes the membership at the start, and after each removal.
func (p *pack) workOutRosters(start *image) {
	ledger, err := chain.Open(chain.Config{Scope: p.scope, Disk: &disk{image: start}})
	check(err)
	members := ledger.Roster()
	p.rosters = chain.Rosters{members.Root(): members}
	for _, r := range p.Removals {
		bundle, err := chain.DecodeBundle(r.Bundle)
		check(err)
		body, err := bundle.Records[0].Entry.Open()
		check(err)
		members, _ = members.Apply(body.Changes...) // a ledger works out for itself any roster that it does not find
		p.rosters[members.Root()] = members
	}
}

// verify checks each signature once for the whole pack.
func (p *pack) verify(claims []wire.Claim) bool {
	for _, c := range claims {
		digest := sha256.Sum256(slices.Concat(c.Key[:], c.Sig[:], c.Message))
		if _, known := p.verified.Load(digest); known {
			continue
		}
		if !(wire.Scope{}).Verify(c) {
			return false
		}
		p.verified.Store(digest, nil)
	}
	return true
}

// tendMemory has all the packs collect their garbage at once. The clock waits for each collection, so in turn they would take far longer.
func (p *pack) tendMemory() {
	if metric("/gc/heap/allocs:bytes") > p.room {
		p.board.Collections.CompareAndSwap(p.collections, p.collections+1)
	}
	if p.board.Collections.Load() != p.collections {
		p.collect()
	}
}

func (p *pack) collect() {
	const leastGarbage = 64 << 20
	p.collections = p.board.Collections.Load()
	runtime.GC()
	live := metric("/gc/heap/live:bytes")
	garbage := min(2*live, p.Heap-min(live, p.Heap))
	p.room = metric("/gc/heap/allocs:bytes") + max(garbage, live/8, leastGarbage)
}

func metric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
