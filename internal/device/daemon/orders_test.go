package daemon

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/network/links"
)

func clinics(t testing.TB) *testMesh {
	return &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(2, 4)})}
}

func urgent(b chain.Bundle) []byte { return replica.Frame(replica.KindUrgent, wire.Encode(b)) }

func TestAnOrderCrossesDevicesWhoseReplicasAreAllBusy(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	gateway := m.up("clinic-1-gateway")
	far := m.up("clinic-2-gateway", gateway)
	desk, laptop := m.up("clinic-2-device-1", far), m.up("clinic-1-device-1", gateway)
	devices, stolen := []*testDevice{desk, far, gateway, laptop}, m.org.Key("clinic-1-device-2")
	for _, d := range devices {
		m.await("all are leased", func() bool { return d.View().Leased(d.cfg.Clock.Now()) })
	}
	var releases []func()
	for _, d := range devices {
		releases = append(releases, d.occupy())
		defer releases[len(releases)-1]()
	}

	imported := make(chan error, 1)
	go func() { imported <- m.importAt(desk, bytes.NewReader(m.order(stolen).Encode())) }()
	for _, d := range devices {
		m.await("the gate is closed, and the bar is on disk", func() bool {
			_, noted, err := store.OpenBars(filepath.Join(d.cfg.Dir, store.BarsFile), m.org.Scope.Log)
			return err == nil && slices.Contains(noted, stolen) && d.View().IsBarred(stolen)
		})
	}

	for _, release := range releases {
		release()
	}
	m.must(<-imported)
	for _, d := range devices {
		m.await("the replica has obeyed", func() bool {
			status, err := d.Status(t.Context())
			return err == nil && status.Waiting == 1
		})
		if got := d.announced(); !slices.Equal(got, []wire.Key{stolen}) || !d.View().IsBarred(stolen) {
			t.Errorf("%s announced %v", d.id.Name, got)
		}
	}
}

func TestOnlyAnOrderThatIsHeldIsAcknowledged(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d, peer, stolen := m.up("clinic-1-gateway"), m.org.Key("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	forged, short := m.order(stolen), m.order(stolen)
	forged.Removals[0][0].Sigs[4].Sig[9] ^= 1
	short.Removals[0][0].Sigs = short.Removals[0][0].Sigs[:4]
	for name, body := range map[string][]byte{"forged": urgent(forged), "short": urgent(short), "junk": {1, 1, 7}} {
		if (neighbours{d.Daemon}).ReceiveOrder(peer, body) || d.View().IsBarred(stolen) {
			t.Errorf("a %s order was acknowledged or obeyed", name)
		}
	}
	if (neighbours{d.Daemon}).ReceiveOrder(wire.Key{1}, urgent(m.order(stolen))) {
		t.Error("a stranger's order was acknowledged")
	}
	for range 2 {
		if !(neighbours{d.Daemon}).ReceiveOrder(peer, urgent(m.order(stolen))) || !d.View().IsBarred(stolen) {
			t.Error("a complete order was not acknowledged")
		}
	}
}

func TestAnOrderIsSavedWithNoOtherEvent(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir, peer := m.install("clinic-1-device-1"), m.org.Key("clinic-1-gateway")
	d := m.start(dir)
	events, cancel := d.events.subscribe()
	defer cancel()
	neighbours{d.Daemon}.ReceiveOrder(peer, urgent(m.order(m.org.Key("clinic-1-device-2"))))
	m.await("it says that the order is saved", func() bool { return len(events) > 0 && (<-events).Kind == view.Saved })

	neighbours{d.Daemon}.ReceiveOrder(peer, urgent(m.order(m.org.Key("clinic-1-device-3"))))
	m.must(d.Close())
	l, err := LoadLedger(t.Context(), m.start(dir))
	m.must(err)
	if len(l.Unlogged()) != 2 {
		t.Errorf("%d orders outlived a shutdown just after the second", len(l.Unlogged()))
	}
}

func TestABarOutlivesADatabaseThatLostIt(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	dir, stolen := m.install("clinic-1-device-1"), m.org.Key("clinic-1-device-2")
	before, err := os.ReadFile(filepath.Join(dir, store.DatabaseFile))
	m.must(err)
	d := m.start(dir)
	m.must(m.importAt(d, bytes.NewReader(m.order(stolen).Encode())))
	m.must(d.Close())
	m.must(os.WriteFile(filepath.Join(dir, store.DatabaseFile), before, 0o600))
	if d = m.start(dir); !d.View().IsBarred(stolen) {
		t.Error("the bar was forgotten")
	}
	events, cancel := d.events.subscribe()
	defer cancel()
	m.must(m.importAt(d, bytes.NewReader(m.order(stolen).Encode())))
	m.await("it says that the order is saved", func() bool {
		if len(events) == 0 {
			return false
		}
		e := <-events
		return e.Kind == view.Saved && e.Key == stolen
	})
}

// A siege is a laptop at which a member or a stranger aims messages that are cheap to send and costly to judge.
type siege struct {
	*testMesh
	gateway, laptop, thief, stranger *testDevice
	// messages holds each kind.
	messages map[string][]byte
}

func newSiege(t testing.TB, enrolled int) *siege {
	s := &siege{testMesh: clinics(t)}
	org := s.org
	var devices []chaintest.Device
	for i := range enrolled {
		devices = append(devices, chaintest.Device{Name: fmt.Sprint("enrolled-", i), Networks: []string{fmt.Sprint("network-", i/70)}})
	}
	org.Fill(40, 0)
	org.Append(org.Add(devices...))
	large := org.Records[len(org.Records)-1]
	loser := org.Vote(chaintest.Child(org.Head, org.Add(chaintest.Device{Name: "late", Networks: []string{"clinic-1"}})).Entry, org.Admins[0])
	org.Fill(2, 0)

	s.gateway = s.up("clinic-1-gateway")
	s.laptop = s.up("clinic-1-device-1", s.gateway)
	s.must(s.importAt(s.laptop, bytes.NewReader(chain.Bundle{Log: org.Scope.Log, Records: []chain.Record{loser}}.Encode())))
	s.thief, s.stranger = s.up("clinic-1-device-2", s.laptop), s.up("stranger", s.laptop)

	push := func(b chain.Bundle) []byte {
		return replica.Frame(replica.KindPush, wire.Encode(struct {
			Length  uint64       `cbor:"1,keyasint"`
			Objects chain.Bundle `cbor:"2,keyasint"`
		}{Objects: b}))
	}
	header := chain.Record{Entry: chain.Entry{Header: large.Entry.Header}}
	voted := chain.Record{Entry: header.Entry, Votes: loser.Votes}
	votes := make([]chain.Vote, 20_000)
	for i := range votes {
		votes[i].Entry = wire.Digest("test/1", i)
	}
	s.messages = map[string][]byte{
		"old headers":            push(chain.Bundle{Records: append(slices.Repeat([]chain.Record{header}, 12_000), org.Records[0])}),
		"old headers with votes": push(chain.Bundle{Records: append(slices.Repeat([]chain.Record{voted}, 8_000), org.Records[0])}),
		"unknown votes":          push(chain.Bundle{Votes: votes}),
		"tiny summaries":         replica.Frame(replica.KindSummary, wire.Encode(map[int]int{1: 1})),
	}
	return s
}

// lay sends a message over and over, by link and by datagram, as fast as it arrives. Any faster would end the link.
func (s *siege) lay(ctx context.Context, from *testDevice, body []byte) {
	arrived := func() uint64 { return s.laptop.counters.read().ControlBytesIn }
	for ctx.Err() == nil {
		due, patience := arrived()+uint64(len(body)), time.Now().Add(5*time.Second)
		from.Inject(s.laptop.key(), body, false)
		if len(body) <= replica.MaxDirect {
			from.Inject(s.laptop.key(), body, true)
		}
		for waiting := true; waiting; waiting = arrived() < due && time.Now().Before(patience) && ctx.Err() == nil {
			time.Sleep(max(time.Millisecond, time.Duration(len(body))*time.Second/(64<<20)))
		}
	}
}

// cutOff removes a made-up key at the gateway, and waits until the laptop has barred it.
func (s *siege) cutOff(key wire.Key) time.Duration {
	file, began := s.order(key).Encode(), time.Now()
	imported := make(chan error, 1)
	go func() { imported <- s.importAt(s.gateway, bytes.NewReader(file)) }()
	s.await("the laptop bars the key", func() bool { return s.laptop.View().IsBarred(key) })
	took := time.Since(began)
	s.must(<-imported)
	return took
}

func TestCostlyMessagesHoldUpNeitherOrdersNorTheLog(t *testing.T) {
	t.Parallel()
	s := newSiege(t, 9800)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, body := range s.messages {
		go s.lay(ctx, s.thief, body)
	}
	go s.lay(ctx, s.stranger, s.messages["old headers with votes"])
	s.await("the laptop has taken in some of the large ones", func() bool { return s.laptop.counters.read().ControlBytesIn > 2*replica.MaxMessage })

	s.cutOff(wire.Key{1})
	s.org.Fill(1, 0)
	s.must(s.importAt(s.gateway, bytes.NewReader(s.org.History().Encode())))
	s.await("the laptop follows the log", func() bool { return s.laptop.View().Head == s.org.Head.Hash })

	// What it has cost is no reason to ignore an order that it brings.
	s.thief.spread(replica.Urgent{Body: urgent(s.order(wire.Key{2})), From: s.thief.key(), Old: true}, (*links.Mesh).Spread)
	s.await("the laptop obeys", func() bool { return s.laptop.View().IsBarred(wire.Key{2}) })
}

// BenchmarkOrderUnderSiege times an order from its import at a gateway to the gate of a laptop that is being sent costly messages,
// or that imports the whole history over and over.
func BenchmarkOrderUnderSiege(b *testing.B) {
	for _, kind := range []string{"none", "old headers", "old headers with votes", "unknown votes", "tiny summaries", "importing"} {
		b.Run(kind, func(b *testing.B) {
			s := newSiege(b, 9800)
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			if body := s.messages[kind]; body != nil {
				go s.lay(ctx, s.thief, body)
			} else if kind == "importing" {
				history := s.org.History().Encode()
				go func() {
					for ctx.Err() == nil {
						_, _ = s.laptop.Import(ctx, history) // it is all old, but must be read to know that
					}
				}()
			}
			var times []time.Duration
			for b.Loop() {
				time.Sleep(100 * time.Millisecond)
				times = append(times, s.cutOff(wire.Key(wire.Digest("test/1", len(times)))))
			}
			slices.Sort(times)
			b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(times[len(times)-1].Seconds()*1000, "worst-ms")
		})
	}
}
