package daemon

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
)

// A testInbox notes the names of the events that it has run.
type testInbox struct {
	*inbox
	ran []string
}

func (in *testInbox) event(c class, name string) event {
	return event{class: c, run: func(bool) { in.ran = append(in.ran, name) }}
}

func (in *testInbox) drain() string {
	go in.serve()
	synctest.Wait()
	_ = in.Close()
	return strings.Join(in.ran, "")
}

func withInbox(t *testing.T, test func(*testing.T, *testInbox)) {
	synctest.Test(t, func(t *testing.T) { test(t, &testInbox{inbox: newInbox()}) })
}

func TestRemovalsGoFirstThenHubsAndPeersTakeTurns(t *testing.T) {
	withInbox(t, func(t *testing.T, in *testInbox) {
		for range 3 {
			in.direct(wire.Key{1}, true, in.event(rest, "a"))
		}
		in.direct(wire.Key{2}, true, in.event(rest, "b"))
		in.direct(wire.Key{3}, true, in.event(upstream, "H"))
		in.fromLink(wire.Key{4}, in.event(rest, "c")) // a link keeps its order
		in.fromLink(wire.Key{4}, in.event(removals, "S"))
		if got := in.drain(); got != "cSHabaa" {
			t.Errorf("it ran %s", got)
		}
	})
}

func TestAFloodStarvesNoClassAndNoOtherMember(t *testing.T) {
	withInbox(t, func(t *testing.T, in *testInbox) {
		for i := range 4 * classBacklog {
			in.direct(wire.Key{byte(i % 8)}, true, in.event(removals, "."))
			in.direct(wire.Key{9, byte(i), byte(i >> 8)}, false, in.event(rest, "."))
		}
		in.direct(wire.Key{10}, true, in.event(removals, "S"))
		in.direct(wire.Key{11}, true, in.event(upstream, "H"))
		in.direct(wire.Key{12}, true, in.event(rest, "f"))
		got := in.drain()
		if s, h := strings.Index(got, "S"), strings.Index(got, "H"); s != 8 || h < 0 || h > mostPassed+1 {
			t.Errorf("the signature had turn %d, and the hub turn %d", s, h)
		}
		if len(got) != 2*classBacklog+3 {
			t.Errorf("it held %d events", len(got))
		}
	})
}

func TestOnlyFollowersStaleDatagramsAreShed(t *testing.T) {
	withInbox(t, func(t *testing.T, in *testInbox) {
		in.direct(wire.Key{1}, true, in.event(removals, "S"))
		in.direct(wire.Key{1}, true, in.event(upstream, "H"))
		in.direct(wire.Key{1}, true, in.event(rest, "x"))
		in.fromLink(wire.Key{1}, in.event(rest, "l"))
		time.Sleep(staleAfter + time.Second)
		in.direct(wire.Key{1}, true, in.event(rest, "n"))
		if got := in.drain(); got != "SHln" {
			t.Errorf("it ran %s", got)
		}
	})
}

func TestALinkIsNotReadWhileItsBacklogIsFull(t *testing.T) {
	withInbox(t, func(t *testing.T, in *testInbox) {
		read := 0
		go func() {
			for range 2 * linkEvents {
				read++
				in.fromLink(wire.Key{1}, in.event(rest, "."))
				in.awaitRoom(wire.Key{1})
			}
		}()
		if synctest.Wait(); read != linkEvents {
			t.Errorf("%d messages were read", read)
		}
		if got := in.drain(); len(got) != 2*linkEvents {
			t.Errorf("it ran %d", len(got))
		}
	})
}

func TestSignaturesMeetAheadOfEverythingThatWaits(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d, stolen := m.up("clinic-1-gateway"), m.org.Key("clinic-1-device-2")
	release := d.occupy()
	defer release()
	const followers = 200
	var ran, ranFirst atomic.Int32
	for i := range followers {
		d.inbox.fromLink(wire.Key{byte(i)}, event{class: rest, run: func(bool) {
			d.step(func(*replica.Replica, clock.Time) {
				if !d.View().IsBarred(stolen) {
					ranFirst.Add(1)
				}
				ran.Add(1)
			})
		}})
	}
	for admin := range slices.Values(m.org.Admins[:m.org.Head.Roster.Authority().K]) {
		signature := chain.Bundle{Log: m.org.Scope.Log, Orders: []chain.Order{m.org.Order([]wire.Key{stolen}, admin)}}
		neighbours{d.Daemon}.Receive(m.org.Key("clinic-1-device-1"), replica.Frame(replica.KindPush, wire.Encode(struct {
			Length  uint64       `cbor:"1,keyasint"`
			Objects chain.Bundle `cbor:"2,keyasint"`
		}{d.View().Position + 1, signature})))
	}
	release()
	m.await("the followers have been served", func() bool { return ran.Load() == followers })
	if n := ranFirst.Load(); n > 1 {
		t.Errorf("%d of them went first", n)
	}
}
