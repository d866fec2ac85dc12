package session_test

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

func TestOnlyANewInitiationByTheMembersOwnKeyIsAnswered(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b", "c")
		a, b, c := w.Up("a"), w.Up("b"), w.Up("c")
		w.SetLoss(Everything)
		first := wg.NextStamp(wg.Stamp{})
		second := wg.NextStamp(first)
		var last *session.Session
		for _, try := range []struct {
			what     string
			by       *Node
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
			_, message := wg.NewIdentity(chaintest.TunnelKey(1, try.by.Member.Name)).Initiate(b.Member.Tunnel, 1, try.inner, false)
			b.TakeEnvelope(a.Member.Key, envelope.Initiation{Handshake: envelope.Handshake{Packet: message, Stamp: try.outer}}.Encode())
			synctest.Wait()
			now := b.Sessions().Unproven(a.Member.Key)
			if (now != last) != try.answered {
				t.Errorf("%s: want answered %t", try.what, try.answered)
			}
			last = now
		}
	})
}

// After a fast clock is corrected, WireGuard's stamp stays ahead of the note's until the daemon restarts.
func TestATunnelReturnsAfterAClockIsCorrectedAndTheDaemonRestarts(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		if !Passes(a, b) {
			t.Fatal("no tunnel")
		}
		b.Sessions().AdvanceStamp(a.Member.Key)
		a.Close()
		if took := Stream(w.Up("a"), b); took > 5*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestASessionEndsOnTimeThoughItsTimerIsLate(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		if !Passes(a, b) {
			t.Fatal("no tunnel")
		}
		s, keepalive := b.Sessions().Newest(a.Member.Key), [][]byte{make([]byte, wg.HeaderSize, wg.Overhead)}
		a.Sessions().Newest(b.Member.Key).Seal(keepalive, 0)
		open := func(late time.Duration) wire.Refusal {
			_, refusal := b.Sessions().Decrypt(s, make([]byte, wg.Overhead), keepalive[0], new(packet.Run), s.Ends()+late)
			return refusal
		}
		if before, after := open(-1), open(0); before != "" || after != session.ErrNoSession {
			t.Errorf("just before its end it gave %q, and then %q", before, after)
		}
	})
}
