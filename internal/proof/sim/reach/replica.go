package reach

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay"
	"qmesh/internal/network/packet"
)

// syncTime is how long a disk takes to say that a write is safe. It loses none.
const syncTime = 5 * ms

// epoch is what every wall clock reads when a run begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A core is the device's replica, which holds the log and keeps up seals and leases.
type core struct {
	replica *replica.Replica
	view    *view.View
	// replicaAt is when it wants a Tick, and syncAt when the writes up to written will be safe.
	replicaAt, syncAt time.Duration
	written           uint64
	// deaf is set once the device has kept a message from it, as a liar.
	deaf bool
}

// A signer makes cheap signatures, and charges the processor for real ones.
type signer struct{ *Seat }

func (s signer) Public() wire.Key { return s.Key }

func (s signer) Sign(message []byte) (wire.Sig, error) {
	s.Spend(signCost)
	return chaintest.CheapSigner(s.Key).Sign(message)
}

// verify believes everything, since no device forges.
func (s signer) verify(claims []wire.Claim) bool {
	s.Spend(time.Duration(len(claims)) * verifyCost)
	return true
}

func (d *stack) openReplica() {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], d.Rand.Uint64())
	d.replica = must(replica.Open(replica.Config{
		Scope: wire.Scope{Log: d.world.org.Scope.Log, Scheme: signer{d.Seat}.verify}, Self: signer{d.Seat}, Exchange: d.exchange,
		Shared: d.world.rosters, Disk: &d.disk, Rand: rand.NewChaCha8(seed), Machine: clock.Machine{BootID: fmt.Sprint(d.starts), Battery: true},
	}, d.clock()))
}

func (d *stack) clock() clock.Time { return clock.Time{Boot: d.now(), Wall: epoch.Add(d.now())} }

func (d *stack) tendReplica() {
	if d.syncAt <= d.now() {
		d.syncAt = replica.Never
		d.replica.Synced(d.clock(), d.written)
		d.serveReplica()
	}
	if d.replicaAt <= d.now() {
		d.replica.Tick(d.clock())
		d.serveReplica()
	}
}

// hear gives the replica a message. A liar takes in nothing that removes anyone.
func (d *stack) hear(from wire.Key, body []byte) {
	purpose := purposeOfMessage(body)
	if d.Lying && purpose.tells() {
		d.deaf = true
		return
	}
	if refusal := d.replica.Receive(d.clock(), from, body); refusal != nil && d.watched {
		d.Trace("refuses %s from %s: %v", purpose, d.Label(from), refusal)
	}
	d.serveReplica()
}

// record writes to the disk, and reports whether there is a new view.
func (d *stack) record(e *replica.Effects) bool {
	d.replicaAt = e.Wake
	if len(e.Writes) > 0 {
		d.disk.Write(e.Writes)
		d.written = e.Seq
	}
	if e.SyncAt != replica.Never {
		d.syncAt = min(d.syncAt, max(e.SyncAt, d.now())+syncTime)
	}
	if e.View != nil {
		d.view = e.View
	}
	return e.View != nil
}

// serveReplica does as the daemon does after each call.
func (d *stack) serveReplica() {
	e, was := d.replica.Drain(), d.view
	if d.record(&e) {
		d.review(was)
	}
	for _, u := range e.Urgent {
		d.overlay.Spread(d.now(), overlay.Order(u))
	}
	for _, s := range e.Sends {
		switch l := d.upTo(s.To); {
		case d.Lying && !keepsUpALie(s.Body):
		case s.Direct:
			d.routes.Send(d.now(), s.To, packet.Replica, s.Body)
		case l != nil:
			d.write(l, purposeOfMessage(s.Body), s.Body)
		}
	}
}

// keepsUpALie reports whether a liar sends a message. It tells of no removal, and asks for none.
func keepsUpALie(body []byte) bool {
	kind, _, _ := replica.Unframe(body)
	return kind != replica.KindPull && !purposeOfMessage(body).tells()
}

func (d *stack) review(was *view.View) {
	for o := range (d.world.issued &^ d.held).All {
		if d.view.IsBarred(d.world.stolen[o]) {
			d.Learn(o)
		}
	}
	if d.view.Roster != was.Roster || d.view.Attended != was.Attended {
		d.resurvey()
	}
	if d.watched && (d.view.Position != was.Position || d.view.Leased(d.clock()) != was.Leased(d.clock())) {
		d.Trace("is at position %d, leased: %v", d.view.Position, d.Leased())
	}
	d.routes.ViewChanged(d.now())
}

func (d *stack) Take(o Order, file chain.Bundle) {
	if _, err := d.replica.Import(d.clock(), file.Encode()); !d.replica.Ledger().Barred(d.world.stolen[o]) {
		panic(fmt.Sprintf("%s refused order %d: %v", d, o, err))
	}
	d.serveReplica()
	d.settle()
}

func (d *stack) Leased() bool     { return d.view.Leased(d.clock()) }
func (d *stack) Position() uint64 { return d.view.Position }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
