package device

import (
	"sync/atomic"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/replica/liar"
	"qmesh/internal/core/seal"
	"qmesh/internal/device/daemon"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// What a device records of its own messages, beyond the checker's events.
const (
	// Tricked is one use of a trick, named in Text, on Peer.
	Tricked record.Kind = "tricked"
	// Echoed and Committed are a traced voucher's seal votes, with their target's Position and Hash.
	Echoed    record.Kind = "echoed"
	Committed record.Kind = "committed"
	// Granted is a traced voucher's lease grant to Peer, with the Position that it names.
	Granted record.Kind = "granted"
)

// SaidWait is the trick of a stalling device on a request for a lease, where scenario.Stall is that on a pull.
const SaidWait scenario.Verb = "wait"

// A trickster plays the tricks of a Conduct, and traces.
type trickster struct {
	recorder *recorder
	tape     liar.Tape
	forged   atomic.Int64
}

func (t *trickster) note(d *daemon.Daemon, trick scenario.Verb, peer wire.Key) {
	t.recorder.add(record.Event{At: record.Now(), Kind: Tricked, Peer: d.View().Roster.Label(peer), Text: string(trick)})
}

// incoming returns what the replica is to see. d is nil while it starts.
func (t *trickster) incoming(d *daemon.Daemon, c *Conduct, from wire.Key, body []byte) []byte {
	if c.Stale {
		if liar.Is(body, replica.KindPush, replica.KindAnswer, replica.KindUrgent) {
			return nil
		}
		body = liar.FromScratch(body)
	}
	if d == nil {
		return body
	}
	if c.Replay {
		for _, old := range t.tape.Replay(from, body) {
			t.note(d, scenario.Replay, from)
			d.Inject(from, old, true)
		}
	}
	if c.Stall {
		if wait := liar.Stall(body); wait != nil {
			t.note(d, SaidWait, from)
			d.Inject(from, wait, true)
			return nil
		}
		if liar.Is(body, replica.KindPull) {
			t.note(d, scenario.Stall, from)
			return nil
		}
	}
	return body
}

// outgoing returns what to send instead.
func (t *trickster) outgoing(d *daemon.Daemon, c *Conduct, to wire.Key, body []byte) []byte {
	if c.Replay {
		t.tape.Record(to, body)
	}
	if !c.Forge && !c.Stale && !c.Stall {
		return body
	}
	if body = liar.Boastful(body); !liar.Is(body, replica.KindAnswer) {
		return body
	}
	if d == nil {
		return nil
	}
	trick := scenario.Stale
	if c.Forge {
		var ok bool
		if body, ok = liar.Forge(body, int(t.forged.Load())); !ok {
			return nil
		}
		trick = scenario.Forge
		t.forged.Add(1)
	}
	// A fresh claim after each answer gets it asked again.
	t.note(d, trick, to)
	d.Inject(to, body, false)
	return liar.Boast()
}

// trace records the votes and grants that leave a voucher.
func (t *trickster) trace(d *daemon.Daemon, self, to wire.Key, body []byte) {
	e := record.Event{At: record.Now()}
	if d != nil {
		e.Peer = d.View().Roster.Label(to)
	}
	switch m := liar.Open(body); {
	case m.Lease != nil && m.Lease.Reply != nil && m.Lease.Reply.Grant.Voucher == self:
		e.Kind, e.Position = Granted, m.Lease.Reply.Grant.Frontier.Position
		t.recorder.add(e)
	case m.Seal != nil:
		for kind, vote := range map[record.Kind]*seal.Vote{Echoed: m.Seal.Echo, Committed: m.Seal.Commit} {
			if vote != nil {
				e.Kind, e.Position, e.Hash = kind, vote.Ballot.Target.Position, vote.Ballot.Target.Hash.String()
				t.recorder.add(e)
			}
		}
	}
}
