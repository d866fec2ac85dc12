package tunneltest

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun/tuntest"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A Stock is a phone that runs unmodified wireguard-go. It is its own conn.Bind.
type Stock struct {
	conn.Bind
	*device.Device
	Gateway *Node
	Member  *roster.Member
	TUN     *tuntest.ChannelTUN
	inbox   chan delivered
	closed  chan struct{}
	Got     atomic.Int64

	mu   sync.Mutex
	Addr netip.AddrPort
	// Sent and Heard hold every message by its kind.
	Sent, Heard map[wg.Kind][][]byte
}

type delivered struct {
	message []byte
	from    conn.Endpoint
}

type stockBind struct{ *Stock }

var GatewayEndpoint = &conn.StdNetEndpoint{AddrPort: netip.MustParseAddrPort("192.0.2.1:1")}

// NewStock starts a gateway, and a phone that knows it by its own key or else by former.
func NewStock(t *testing.T, former ...*ecdh.PrivateKey) *Stock {
	return NewStockWith(t, tunnel.Config{FormerKeys: former})
}

func NewStockWith(t *testing.T, cfg tunnel.Config) *Stock {
	w := NewWorld(t, "gateway")
	w.Change(w.Org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic"}, Via: "gateway"}))
	s := &Stock{
		Gateway: w.UpWith("gateway", cfg), TUN: tuntest.NewChannelTUN(), inbox: make(chan delivered, 1<<12),
		Addr: netip.MustParseAddrPort("192.0.2.2:1"), Sent: map[wg.Kind][][]byte{}, Heard: map[wg.Kind][][]byte{},
	}
	s.Member, _ = w.Org.Head.Roster.ByName("phone")
	s.Gateway.Phone.Store(s)
	synctest.Wait()
	s.Device = device.NewDevice(s.TUN.TUN(), stockBind{s}, device.NewLogger(device.LogLevelSilent, ""))
	t.Cleanup(s.Device.Close)
	known := append(cfg.FormerKeys, chaintest.TunnelKey(1, "gateway"))[0].PublicKey().Bytes()
	Must(0, s.IpcSet(fmt.Sprintf("private_key=%x\npublic_key=%x\nendpoint=192.0.2.1:1\nallowed_ip=0.0.0.0/0\n", chaintest.TunnelKey(1, "phone").Bytes(), known)))
	Must(0, s.Up())
	go func() {
		for {
			select {
			case arrived := <-s.TUN.Inbound:
				s.mu.Lock()
				want := Datagram(s.Gateway.Member.Addr, s.Member.Addr)
				s.mu.Unlock()
				if bytes.Equal(arrived, want) {
					s.Got.Add(1)
				}
			case <-w.closed:
				return
			}
		}
	}()
	return s
}

func (stockBind) BatchSize() int                              { return 1 }
func (stockBind) ParseEndpoint(string) (conn.Endpoint, error) { return GatewayEndpoint, nil }

func (b stockBind) Open(uint16) ([]conn.ReceiveFunc, uint16, error) {
	closed := make(chan struct{})
	b.closed = closed
	return []conn.ReceiveFunc{func(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
		select {
		case d := <-b.inbox:
			sizes[0], from[0] = copy(packets[0], d.message), d.from
			return 1, nil
		case <-closed:
			return 0, net.ErrClosed
		}
	}}, 1, nil
}

func (b stockBind) Close() error {
	if b.closed != nil {
		close(b.closed)
		b.closed = nil
	}
	return nil
}

func (b stockBind) Send(messages [][]byte, to conn.Endpoint) error {
	if to != GatewayEndpoint {
		return nil
	}
	for _, message := range messages {
		b.mu.Lock()
		message, from := bytes.Clone(message), b.Addr
		b.Sent[wg.KindOf(message)] = append(b.Sent[wg.KindOf(message)], message)
		b.mu.Unlock()
		time.AfterFunc(time.Millisecond, func() {
			b.mu.Lock()
			gateway := b.Gateway
			b.mu.Unlock()
			gateway.Take(message, packet.Remote{Addr: from})
		})
	}
	return nil
}

// Roam gives the phone another address.
func (s *Stock) Roam() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Addr = netip.AddrPortFrom(s.Addr.Addr().Next(), 1)
}

// Deliver gives the phone a message from anywhere.
func (s *Stock) Deliver(message []byte, from conn.Endpoint) { s.inbox <- delivered{message, from} }

// MoveTo has the phone's messages reach another run of its gateway.
func (s *Stock) MoveTo(gateway *Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Gateway = gateway
}

func (s *Stock) hear(message []byte, at netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if message = bytes.Clone(message); at == s.Addr {
		s.Heard[wg.KindOf(message)] = append(s.Heard[wg.KindOf(message)], message)
		s.inbox <- delivered{message, GatewayEndpoint}
	}
}

func (s *Stock) Messages(log map[wg.Kind][][]byte, kind wg.Kind) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return log[kind]
}

func (s *Stock) Initiations() (phones, gateways int) {
	return len(s.Messages(s.Sent, wg.Initiation)), len(s.Messages(s.Heard, wg.Initiation))
}

// SendUp sends the gateway one packet, and reports whether it arrived after a wait.
func (s *Stock) SendUp(wait time.Duration) bool {
	before := s.Gateway.GotFrom(s.Member.Addr)
	s.TUN.Outbound <- Datagram(s.Member.Addr, s.Gateway.Member.Addr)
	time.Sleep(wait)
	return s.Gateway.GotFrom(s.Member.Addr) == before+1
}

// SendDown is SendUp from the gateway.
func (s *Stock) SendDown(wait time.Duration) bool {
	before := s.Got.Load()
	s.Gateway.SendAs(s.Gateway.Member.Addr, s.Member.Addr)
	time.Sleep(wait)
	return s.Got.Load() == before+1
}
