package tunnel

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/wire"
)

// field reads one of the 32-bit words that begin every WireGuard message: its
// kind, then one or two session indexes.
func field(packet []byte, i int) uint32 { return binary.LittleEndian.Uint32(packet[4*i:]) }

func kindOf(packet []byte) uint32 { return field(packet, 0) }

// A bind stands between WireGuard and the Mux. It turns daemons' handshake
// messages into notes, and lets everything else through.
type bind struct {
	conn.Bind
	t *Tunnel

	responses chan delivery
	// cookies answers WireGuard's demand for proof of address, which it makes
	// under load, on behalf of peers that the Mux has authenticated already.
	cookies device.CookieGenerator
	phones  atomic.Pointer[[]phone]
}

type delivery struct {
	packet []byte
	from   conn.Endpoint
}

// A phone is recognised by the MAC on the handshake messages addressed to it.
type phone struct {
	*peer
	macs *device.CookieChecker
}

// A daemonEndpoint is WireGuard's endpoint for a peer that runs qmesh. One that
// is only the source of a response wraps none.
type daemonEndpoint struct {
	conn.Endpoint
	peer *peer
}

func (e daemonEndpoint) DstToString() string { return e.peer.key.Short() }

func (daemonEndpoint) ClearSrc() {}

// DstToBytes is the same for every daemon, so that one cookie serves them all.
func (daemonEndpoint) DstToBytes() []byte { return []byte("qmesh") }

// DstIP gives each daemon a rate limit of its own.
func (e daemonEndpoint) DstIP() netip.Addr { return netip.AddrFrom16([16]byte(e.peer.key[:16])) }

func newBind(t *Tunnel) *bind {
	b := &bind{Bind: t.cfg.Mux.Bind(), t: t, responses: make(chan delivery)}
	b.cookies.Init(device.NoisePublicKey(t.cfg.Key.PublicKey().Bytes()))
	b.setPhones(nil)
	return b
}

func (b *bind) setPhones(peers []*peer) {
	phones := make([]phone, len(peers))
	for i, p := range peers {
		phones[i] = phone{p, new(device.CookieChecker)}
		phones[i].macs.Init(device.NoisePublicKey(p.tunnel))
	}
	b.phones.Store(&phones)
	for _, s := range b.t.standIns {
		s.setPhones(phones)
	}
}

// ParseEndpoint implements conn.Bind, for peers that the table holds.
func (b *bind) ParseEndpoint(text string) (conn.Endpoint, error) {
	var key wire.Key
	if err := key.UnmarshalText([]byte(text)); err != nil {
		return nil, err
	}
	inner, err := b.Bind.ParseEndpoint(text)
	return daemonEndpoint{inner, b.t.peers.find(key)}, err
}

// Open implements conn.Bind.
func (b *bind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	inner, port, err := b.Bind.Open(port)
	b.t.port.Store(uint32(port))
	receivers := []conn.ReceiveFunc{b.receiveResponse}
	for _, receive := range inner {
		receivers = append(receivers, func(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
			b.t.inbound.await()
			n, err := receive(packets, sizes, from)
			b.screen(packets, sizes[:n], from)
			return n, err
		})
	}
	return receivers, port, err
}

// deliver hands WireGuard a response that came in a note.
func (b *bind) deliver(p *peer, packet []byte) {
	b.cookies.AddMacs(packet)
	select {
	case b.responses <- delivery{packet, daemonEndpoint{peer: p}}:
	case <-b.t.ctx.Done():
	}
}

func (b *bind) receiveResponse(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
	select {
	case d := <-b.responses:
		sizes[0], from[0] = copy(packets[0], d.packet), d.from
		return 1, nil
	case <-b.t.ctx.Done():
		return 0, net.ErrClosed
	}
}

// screen watches sessions come alive, and discards bare handshake messages,
// which only phones send, unless this device has phones.
func (b *bind) screen(packets [][]byte, sizes []int, from []conn.Endpoint) {
	var last uint32
	var p *peer
	strays, data := 0, 0
	for i, size := range sizes {
		if size < device.MinMessageSize {
			continue
		}
		kind, index := kindOf(packets[i]), field(packets[i], 1)
		switch {
		case kind != device.MessageTransportType && len(*b.phones.Load()) == 0:
			sizes[i] = 0
			strays++
			continue
		case kind == device.MessageInitiationType && b.t.offer(packets[i][:size], from[i]):
			sizes[i] = 0
			continue
		case kind == device.MessageResponseType:
			index = field(packets[i], 2)
		case kind != device.MessageTransportType:
			continue
		}
		if p == nil || index != last {
			if last, p = index, b.t.peers.findByIndex(index); p == nil {
				if !b.t.offer(packets[i][:size], from[i]) {
					strays++
				}
				continue
			}
			b.t.heard(p, index)
		}
		if kind == device.MessageResponseType {
			p.remote.Store(field(packets[i], 1))
		} else if size > device.MessageKeepaliveSize {
			data++
		}
	}
	b.t.inbound.enter(data)
	b.t.counts.drop(ErrNoSession, strays)
}

// Send implements conn.Bind. It asks the view again, for the packets that were
// queued inside WireGuard when their peer was barred.
func (b *bind) Send(packets [][]byte, to conn.Endpoint) error {
	if last := packets[len(packets)-1]; kindOf(last) == device.MessageTransportType && len(last) > device.MessageKeepaliveSize {
		defer b.t.outbound.leave(len(packets))
	}
	daemon, ok := to.(daemonEndpoint)
	if !ok {
		b.sendingToPhone(packets[0])
		return b.Bind.Send(packets, to)
	}
	p := daemon.peer
	switch kindOf(packets[0]) {
	case device.MessageResponseType:
		p.mu.Lock()
		p.response = bytes.Clone(packets[0])
		p.mu.Unlock()
		return nil
	case device.MessageCookieReplyType:
		var reply device.MessageCookieReply
		_, err := binary.Decode(packets[0], binary.LittleEndian, &reply)
		b.cookies.ConsumeReply(&reply)
		return err
	}
	if kindOf(packets[0]) == device.MessageTransportType {
		p.staged.set(0)
	}
	if refusal := b.t.refuses(p.key); refusal != "" {
		b.t.counts.drop(refusal, len(packets))
		return nil
	}
	if kindOf(packets[0]) == device.MessageInitiationType {
		if !b.t.overrule(p) {
			b.t.ask(p, packets[0])
		}
		return nil
	}
	b.t.sending(p, packets)
	return b.Bind.Send(packets, daemon.Endpoint)
}

func (b *bind) sendingToPhone(packet []byte) {
	kind := kindOf(packet)
	for _, phone := range *b.phones.Load() {
		switch {
		case kind == device.MessageTransportType && phone.remote.Load() == field(packet, 1):
			phone.staged.set(0)
			return
		case (kind == device.MessageInitiationType || kind == device.MessageResponseType) && phone.macs.CheckMAC1(packet):
			if kind == device.MessageResponseType {
				phone.remote.Store(field(packet, 2))
				phone.standIn.Store(nil)
			}
			b.t.peers.expect(phone.peer, &session{local: field(packet, 1), began: b.t.uptime()})
			return
		}
	}
}
