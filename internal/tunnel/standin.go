package tunnel

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"
)

// queuedStandIn bounds the packets that wait for a stand-in, in each direction.
const queuedStandIn = 1024

// A standIn answers this gateway's phones under the WireGuard key of a gateway that it replaced, which
// is the only key that their apps know. It is a second WireGuard device on the same port and behind
// the same gate. Its only peers are those phones, so the old key opens no tunnel to a daemon.
type standIn struct {
	t    *Tunnel
	wg   *device.Device
	macs device.CookieChecker
	// phones are its peers.
	phones     atomic.Pointer[[]phone]
	encrypted  chan delivery
	cleartext  chan []byte
	events     chan tun.Event
	bindClosed chan struct{}
}

func (t *Tunnel) openStandIns() (err error) {
	for _, key := range t.cfg.FormerKeys {
		err = errors.Join(err, t.openStandIn(key))
	}
	return err
}

func (t *Tunnel) openStandIn(key *ecdh.PrivateKey) error {
	s := &standIn{t: t, encrypted: make(chan delivery, queuedStandIn), cleartext: make(chan []byte, queuedStandIn), events: make(chan tun.Event)}
	s.phones.Store(new([]phone))
	s.macs.Init(device.NoisePublicKey(key.PublicKey().Bytes()))
	s.wg = device.NewDevice(standInGate{s}, standInBind{t.bind.Bind, s}, device.NewLogger(device.LogLevelSilent, ""))
	t.standIns = append(t.standIns, s)
	if err := s.wg.IpcSet(fmt.Sprintf("private_key=%x\n", key.Bytes())); err != nil {
		return fmt.Errorf("set a former gateway's WireGuard key: %w", err)
	}
	return s.wg.Up()
}

// setPhones runs on the control goroutine.
func (s *standIn) setPhones(phones []phone) {
	for _, old := range *s.phones.Swap(&phones) {
		if !slices.ContainsFunc(phones, func(p phone) bool { return p.peer == old.peer }) {
			s.wg.RemovePeer(device.NoisePublicKey(old.tunnel))
		}
	}
	for _, p := range phones {
		if s.wg.LookupPeer(device.NoisePublicKey(p.tunnel)) == nil {
			_ = s.wg.IpcSet(fmt.Sprintf("public_key=%x\nallowed_ip=%s\n", p.tunnel[:], p.claims[0])) // the main device took the same
		}
	}
}

// viaStandIn returns the stand-in that carries a peer's packets, or nil. The peer may be nil.
func (p *peer) viaStandIn() *standIn {
	if p == nil {
		return nil
	}
	return p.standIn.Load()
}

// offer hands the stand-ins a message that the main device has no session for, and reports whether any
// may want it. An initiation shows which key it is for, and WireGuard drops others' messages by their index.
func (t *Tunnel) offer(packet []byte, from conn.Endpoint) (taken bool) {
	for _, s := range t.standIns {
		if kindOf(packet) != device.MessageInitiationType || len(packet) == device.MessageInitiationSize && s.macs.CheckMAC1(packet) {
			taken = true
			enqueue(t, s.encrypted, delivery{bytes.Clone(packet), from})
		}
	}
	return taken
}

func enqueue[T any](t *Tunnel, queue chan<- T, item T) {
	select {
	case queue <- item:
	default:
		t.counts.drop(ErrQueueFull, 1)
	}
}

// A standInGate is a stand-in's tun.Device.
type standInGate struct{ *standIn }

func (standInGate) File() *os.File             { return nil }
func (g standInGate) MTU() (int, error)        { return g.t.cfg.MTU, nil }
func (standInGate) Name() (string, error)      { return "qmesh", nil }
func (g standInGate) Events() <-chan tun.Event { return g.events }
func (standInGate) BatchSize() int             { return 1 }

func (g standInGate) Close() error {
	close(g.events)
	return nil
}

// Read takes the packets that the gate has passed.
func (g standInGate) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	select {
	case packet := <-g.cleartext:
		sizes[0] = copy(bufs[0][offset:], packet)
		return 1, nil
	case <-g.events:
		return 0, os.ErrClosed
	}
}

func (g standInGate) Write(bufs [][]byte, offset int) (int, error) {
	g.t.inbound.enter(len(bufs))
	return g.t.gate.Write(bufs, offset)
}

// A standInBind sends through the Mux, and receives what is offered.
type standInBind struct {
	conn.Bind
	*standIn
}

func (standInBind) BatchSize() int { return 1 }

func (b standInBind) Open(uint16) ([]conn.ReceiveFunc, uint16, error) {
	closed := make(chan struct{})
	b.bindClosed = closed
	return []conn.ReceiveFunc{func(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
		select {
		case d := <-b.encrypted:
			sizes[0], from[0] = copy(packets[0], d.packet), d.from
			return 1, nil
		case <-closed:
			return 0, net.ErrClosed
		}
	}}, 0, nil
}

// Close leaves the Mux's bind open. WireGuard also calls it before Open.
func (b standInBind) Close() error {
	if b.bindClosed != nil {
		close(b.bindClosed)
		b.bindClosed = nil
	}
	return nil
}

// Send notes which phones shake hands here, so that the gate sends their packets this way.
func (b standInBind) Send(packets [][]byte, to conn.Endpoint) error {
	err := b.Bind.Send(packets, to)
	if kindOf(packets[0]) != device.MessageResponseType {
		return err
	}
	for _, p := range *b.phones.Load() {
		if p.macs.CheckMAC1(packets[0]) {
			p.standIn.Store(b.standIn)
			b.t.gate.release(p.peer)
		}
	}
	return err
}
