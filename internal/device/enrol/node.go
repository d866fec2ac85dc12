// Package enrol carries new devices' requests to the admins, so that nobody has to collect files.
//
//	member --Issue: tickets--> hubs <--deposit: slip-- new device
//	member <--Gather: slips--- hubs
//
// Each row of an inventory has a secret Code. The hubs are told only its Ticket, and keep the Slips that it has signed.
// They are trusted with nothing, and nothing here admits anyone. The change that adds a device records its ticket, so any hub
// can tell a second key from the log alone, whatever it has lost or never heard. The package has its own channel, file and
// goroutines, and never waits for the replica on a peer's behalf. journal/enrolment-codes.md has the reasons.
package enrol

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// channel is in the lane of handshakes, behind removals and leases. Earlier releases drop it.
const channel = packet.Enrolment

// A Port sends datagrams, as transport.Mux does.
type Port interface {
	Send(to wire.Key, channel packet.Channel, body []byte)
	Try(to wire.Key, channel packet.Channel, body []byte, wide bool)
	Handle(channel packet.Channel, f func(from wire.Key, body []byte))
}

// Config is what Start needs. A device that will never be a voucher needs only the first five.
type Config struct {
	Scope wire.Scope
	// Dir is the state directory.
	Dir  string
	Port Port
	View func() *view.View
	// Contacts are the hubs that the device's invitation names.
	Contacts []wire.Key

	// Date returns the time by the vouchers' clocks, if they have told it.
	Date func() (time.Time, bool)
	// Uplink is in bits a second, or 0.
	Uplink float64
	// Report tells the admins of a member whose code another key has used.
	Report func(ctx context.Context, member, rival wire.Key) error
	// Logged returns the additions by code in the accepted log that it has not returned before, even with an error. One goroutine calls it.
	Logged func() ([]Use, error)
}

// A Node is one device's part in enrolment: as a new device, a hub, or a member that asks the hubs.
type Node struct {
	cfg       Config
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
	calls     calls
	applicant applicant
	trouble   atomic.Pointer[error]

	// Most devices never keep a slip, so the keeper starts when it is first needed.
	opening sync.Once
	keeper  atomic.Pointer[keeper]
}

// Start runs a node until Close.
func Start(cfg Config) *Node {
	n := &Node{cfg: cfg, calls: calls{waiting: map[callID]chan *answer{}}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.applicant.Node, n.applicant.heard = n, make(chan struct{}, 1)
	cfg.Port.Handle(channel, n.receive)
	n.running.Go(func() {
		if _, err := os.Stat(n.shelfName()); err == nil && cfg.Date != nil {
			n.open()
		}
		n.applicant.run()
	})
	return n
}

// Close waits only briefly for a write, since the disk may have hung.
func (n *Node) Close() error {
	n.cancel()
	ended := make(chan struct{})
	go func() {
		n.opening.Do(func() {})
		n.running.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(time.Second):
	}
	return nil
}

func (n *Node) shelfName() string { return filepath.Join(n.cfg.Dir, shelfFile) }

func (n *Node) open() { n.opening.Do(func() { n.running.Go(n.keep) }) }

// keep reads the log and the hub's file, and then serves.
func (n *Node) keep() {
	logged, _ := n.cfg.Logged() // keepHouse tries again
	s, err := openShelf(n.shelfName(), logged...)
	for ; err != nil; s, err = openShelf(n.shelfName(), logged...) {
		if n.setTrouble(err); wait.For(n.ctx, sweepEvery) != nil {
			return
		}
	}
	k := newKeeper(n, s)
	n.keeper.Store(k)
	n.running.Go(k.screenArrivals)
	n.running.Go(k.serveDeposits)
	n.running.Go(k.serveQuestions)
	k.keepHouse()
}

func (n *Node) setTrouble(err error) { n.trouble.Store(&err) }

// Trouble returns what was wrong with this package's file when it was last used.
func (n *Node) Trouble() error {
	if err := n.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

// receive runs on the port's reader.
func (n *Node) receive(sender wire.Key, body []byte) {
	v := n.cfg.View()
	if len(body) > maxFromStranger && !v.Known(sender) {
		return
	}
	m, err := wire.DecodeUnsigned[message](body)
	switch k := n.keeper.Load(); {
	case err != nil:
	case m.Answer != nil:
		n.calls.receive(sender, m.Answer)
	case m.Receipt != nil && m.Receipt.Device == v.Self:
		n.applicant.receive(sender, m.Receipt)
	case !v.IsVoucher(v.Self):
	case k == nil:
		n.open() // the sender tries again
	default:
		k.receive(sender, m)
	}
}

// send reaches this device itself without the network.
func (n *Node) send(to wire.Key, body []byte) {
	if to == n.cfg.View().Self {
		n.receive(to, body)
	} else {
		n.cfg.Port.Send(to, channel, body)
	}
}
