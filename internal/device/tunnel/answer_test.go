package tunnel

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/wg"
)

func TestOnlyANewInitiationByTheMembersOwnKeyIsAnswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b", "c")
		a, b, c := w.up("a"), w.up("b"), w.up("c")
		w.setLoss(everything)
		first := wg.NextStamp(wg.Stamp{})
		second := wg.NextStamp(first)
		var last *session
		for _, try := range []struct {
			what     string
			by       *node
			inner    wg.Stamp
			outer    int64
			answered bool
		}{
			{"another member's", c, first, 5, false},
			{"its own", a, first, 5, true},
			{"the same in a later note", a, first, 6, false},
			{"an earlier note, unchallenged", a, second, 4, false},
			{"its next", a, second, 7, true},
		} {
			_, message := try.by.identities[0].Initiate(b.member.Tunnel, 1, try.inner, false)
			b.receiveNote(a.member.Key, wire.Encode(note{Version: noteVersion, Kind: initiation, Packet: message, Stamp: try.outer}))
			synctest.Wait()
			now := b.peers.find(a.member.Key).unproven.Load()
			if (now != last) != try.answered {
				t.Errorf("%s: want answered %t", try.what, try.answered)
			}
			last = now
		}
	})
}

// After a fast clock is corrected, WireGuard's stamp stays ahead of the note's until the daemon restarts.
func TestATunnelReturnsAfterAClockIsCorrectedAndTheDaemonRestarts(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		if !passes(a, b) {
			t.Fatal("no tunnel")
		}
		p := b.peers.find(a.member.Key)
		b.act(p, func(time.Duration) { p.answered.inner[5]++ })
		a.Close()
		if took := stream(w.up("a"), b); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASessionEndsOnTimeThoughItsTimerIsLate(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		if !passes(a, b) {
			t.Fatal("no tunnel")
		}
		s, keepalive := b.peers.find(a.member.Key).current.Load(), [][]byte{make([]byte, wg.HeaderSize, wg.Overhead)}
		a.peers.find(b.member.Key).current.Load().Seal(keepalive, 0)
		open := func(late time.Duration) wire.Refusal {
			return b.newDelivery().openOne(s, make([]byte, wg.Overhead), keepalive[0], s.ends()+late)
		}
		if before, after := open(-1), open(0); before != "" || after != ErrNoSession {
			t.Errorf("just before its end it gave %q, and then %q", before, after)
		}
	})
}
