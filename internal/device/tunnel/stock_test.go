package tunnel

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun/tuntest"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A stock is a phone that runs unmodified wireguard-go. It is its own conn.Bind.
type stock struct {
	conn.Bind
	*device.Device
	gateway *node
	member  *roster.Member
	tun     *tuntest.ChannelTUN
	inbox   chan delivered
	closed  chan struct{}
	got     atomic.Int64

	mu   sync.Mutex
	addr netip.AddrPort
	// sent and heard hold every message by its kind.
	sent, heard map[wg.Kind][][]byte
}

type delivered struct {
	message []byte
	from    conn.Endpoint
}

type stockBind struct{ *stock }

var gatewayEndpoint = &conn.StdNetEndpoint{AddrPort: netip.MustParseAddrPort("192.0.2.1:1")}

// newStock starts a gateway, and a phone that knows it by its own key or else by former.
func newStock(t *testing.T, former ...*ecdh.PrivateKey) *stock {
	return newStockWith(t, Config{FormerKeys: former})
}

func newStockWith(t *testing.T, cfg Config) *stock {
	w := newWorld(t, "gateway")
	w.change(w.org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic"}, Via: "gateway"}))
	s := &stock{
		gateway: w.upWith("gateway", cfg), tun: tuntest.NewChannelTUN(), inbox: make(chan delivered, 1<<12),
		addr: netip.MustParseAddrPort("192.0.2.2:1"), sent: map[wg.Kind][][]byte{}, heard: map[wg.Kind][][]byte{},
	}
	s.member, _ = w.org.Head.Roster.ByName("phone")
	s.gateway.phone.Store(s)
	synctest.Wait()
	s.Device = device.NewDevice(s.tun.TUN(), stockBind{s}, device.NewLogger(device.LogLevelSilent, ""))
	t.Cleanup(s.Device.Close)
	known := append(cfg.FormerKeys, chaintest.TunnelKey(1, "gateway"))[0].PublicKey().Bytes()
	must(0, s.IpcSet(fmt.Sprintf("private_key=%x\npublic_key=%x\nendpoint=192.0.2.1:1\nallowed_ip=0.0.0.0/0\n", chaintest.TunnelKey(1, "phone").Bytes(), known)))
	must(0, s.Up())
	go func() {
		for want := datagram(s.gateway.member.Addr, s.member.Addr); ; {
			select {
			case got := <-s.tun.Inbound:
				if bytes.Equal(got, want) {
					s.got.Add(1)
				}
			case <-w.closed:
				return
			}
		}
	}()
	return s
}

func (stockBind) BatchSize() int                              { return 1 }
func (stockBind) ParseEndpoint(string) (conn.Endpoint, error) { return gatewayEndpoint, nil }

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
	if to != gatewayEndpoint {
		return nil
	}
	for _, message := range messages {
		b.mu.Lock()
		message, from := bytes.Clone(message), b.addr
		b.sent[wg.KindOf(message)] = append(b.sent[wg.KindOf(message)], message)
		b.mu.Unlock()
		time.AfterFunc(time.Millisecond, func() {
			b.mu.Lock()
			gateway := b.gateway
			b.mu.Unlock()
			gateway.take(message, packet.Remote{Addr: from})
		})
	}
	return nil
}

// moveTo has the phone's messages reach another run of its gateway.
func (s *stock) moveTo(gateway *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gateway = gateway
}

func (s *stock) hear(message []byte, at netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if message = bytes.Clone(message); at == s.addr {
		s.heard[wg.KindOf(message)] = append(s.heard[wg.KindOf(message)], message)
		s.inbox <- delivered{message, gatewayEndpoint}
	}
}

func (s *stock) messages(log map[wg.Kind][][]byte, kind wg.Kind) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return log[kind]
}

func (s *stock) initiations() (phones, gateways int) {
	return len(s.messages(s.sent, wg.Initiation)), len(s.messages(s.heard, wg.Initiation))
}

// up and down send one packet, and report whether it arrived after a wait.
func (s *stock) up(wait time.Duration) bool {
	before := s.gateway.gotFrom(s.member.Addr)
	s.tun.Outbound <- datagram(s.member.Addr, s.gateway.member.Addr)
	time.Sleep(wait)
	return s.gateway.gotFrom(s.member.Addr) == before+1
}

func (s *stock) down(wait time.Duration) bool {
	before := s.got.Load()
	s.gateway.sendAs(s.gateway.member.Addr, s.member.Addr)
	time.Sleep(wait)
	return s.got.Load() == before+1
}

func TestStockWireGuardRekeysWithNoLoss(t *testing.T) {
	for name, former := range map[string][]*ecdh.PrivateKey{"under the gateway's key": nil, "under a former key": {chaintest.TunnelKey(1, "old")}} {
		simulateCase(t, name, func(t *testing.T) {
			s := newStock(t, former...)
			// One way only, so that each end must send keepalives, or else the other would start again.
			run := func(send func(time.Duration) bool, phones, gateways int) {
				t.Helper()
				for i := range 300 {
					if !send(time.Second) {
						t.Fatalf("the packet at %d s was lost", i)
					}
				}
				if p, g := s.initiations(); p != phones || g != gateways {
					t.Fatalf("%d initiations by the phone and %d by the gateway, want %d and %d", p, g, phones, gateways)
				}
			}
			run(s.up, 3, 0)
			time.Sleep(10 * time.Minute)
			run(s.down, 3, 3)
			run(s.up, 3, 5) // the gateway began the session, so it renews it on what arrives
			if s.gateway.peers.find(s.member.Key).current.Load().AES {
				t.Error("the phone is said to have agreed to AES")
			}
		})
	}
}

func TestARestartedGatewayFindsAnIdlePhoneThatItHadCalled(t *testing.T) {
	restartBesideAnIdlePhone(t, func(*stock) {})
}

func TestARestartedGatewayFindsAnIdlePhoneThatHasRoamedSince(t *testing.T) {
	restartBesideAnIdlePhone(t, func(s *stock) {
		s.mu.Lock()
		s.addr = netip.MustParseAddrPort("192.0.2.3:1")
		s.mu.Unlock()
		s.up(time.Second)
	})
}

func restartBesideAnIdlePhone(t *testing.T, meanwhile func(*stock)) {
	simulate(t, func(t *testing.T) {
		cfg := Config{FormerKeys: []*ecdh.PrivateKey{chaintest.TunnelKey(1, "old")}, Dir: t.TempDir()}
		s := newStockWith(t, cfg)
		s.gateway.running.Go(s.gateway.keepFence)
		s.up(10 * time.Minute)
		if !s.down(time.Second) {
			t.Fatal("the gateway cannot call the phone")
		}
		meanwhile(s)
		synctest.Wait()
		s.gateway.Close()
		s.moveTo(s.gateway.w.upWith("gateway", cfg))
		if s.gateway.phone.Store(s); !s.down(time.Second) {
			t.Error("it waits for the phone")
		}
	})
}

func TestStockWireGuardRoamsButReplaysDoNot(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		s.up(time.Second)
		s.mu.Lock()
		s.addr = netip.MustParseAddrPort("192.0.2.3:1")
		s.mu.Unlock()
		if s.down(time.Second) || !s.up(time.Second) || !s.down(time.Second) {
			t.Fatal("the gateway did not follow the phone's next packet")
		}
		replays := append(s.messages(s.sent, wg.Initiation), s.messages(s.sent, wg.Transport)...)
		for _, message := range replays {
			damaged := bytes.Clone(message)
			damaged[9]++
			for _, message := range [][]byte{message, damaged} {
				s.gateway.take(message, packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.66:1")})
			}
		}
		drops := func(reason wire.Refusal) int { return int(s.gateway.Stats().Drops[string(reason)]) }
		if !s.down(time.Second) || s.gateway.gotFrom(s.member.Addr) != 2 || drops(wire.ErrReplayed) != len(replays) || drops(wire.ErrForged) != len(replays) {
			t.Errorf("after %d replays and forgeries: %+v", len(replays), s.gateway.Stats())
		}
	})
}

func TestASessionExpires(t *testing.T) {
	for age, accepted := range map[time.Duration]bool{wg.RejectAfterTime - time.Second: true, wg.RejectAfterTime + time.Second: false} {
		simulate(t, func(t *testing.T) {
			s := newStock(t)
			s.up(time.Second)
			receiver := s.gateway.receiver.Swap(nil)
			s.up(time.Second)
			late := s.messages(s.sent, wg.Transport)
			s.RemoveAllPeers()
			time.Sleep(age - 2*time.Second)
			s.gateway.receiver.Store(receiver)
			s.gateway.take(late[len(late)-1], packet.Remote{Addr: s.addr})
			if got := s.gateway.gotFrom(s.member.Addr) == 2; got != accepted {
				t.Errorf("a packet on a session of %v was accepted: %v", age, got)
			}
			time.Sleep(time.Minute)
			s.gateway.peers.mu.RLock()
			defer s.gateway.peers.mu.RUnlock()
			if n := len(s.gateway.peers.byIndex); n != 0 {
				t.Errorf("%d sessions' keys are still held", n)
			}
		})
	}
}

func TestALoadedGatewayAsksForACookie(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		s.gateway.loadedUntil.set(time.Hour)
		if s.up(time.Second) || len(s.messages(s.heard, wg.CookieReply)) != 1 || s.gateway.busy() {
			t.Fatal("an initiation with no cookie was read")
		}
		time.Sleep(wg.RekeyTimeout)
		if !s.up(time.Second) {
			t.Fatal("the phone's cookie was not accepted")
		}
		proved, before := s.messages(s.sent, wg.Initiation)[1], s.gateway.Stats().Drops[string(wire.ErrRateLimited)]
		for range 100 {
			s.gateway.take(proved, packet.Remote{Addr: s.addr})
		}
		synctest.Wait()
		if limited := s.gateway.Stats().Drops[string(wire.ErrRateLimited)] - before; limited < 90 {
			t.Errorf("only %d of 100 initiations from one address were turned away", limited)
		}
	})
}

func TestAFloodLoadsAGateway(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		s.up(time.Second)
		initiation, p := s.messages(s.sent, wg.Initiation)[0], s.gateway.peers.find(s.member.Key)
		s.gateway.act(p, func(time.Duration) { // which holds up every worker
			for range queuedControl {
				s.gateway.take(initiation, packet.Remote{Addr: s.addr})
			}
		})
		if !s.up(time.Second) || len(s.messages(s.heard, wg.CookieReply)) < queuedControl/2 {
			t.Errorf("%d cookies were sent", len(s.messages(s.heard, wg.CookieReply)))
		}
	})
}

// A stallingEndpoint holds up each of wireguard-go's workers that logs it, so that its queue grows.
type stallingEndpoint struct {
	conn.Endpoint
	resume chan struct{}
}

func (e stallingEndpoint) DstToString() string {
	<-e.resume
	return "junk"
}

func (e stallingEndpoint) DstToBytes() []byte { return []byte(e.DstToString()) }

func TestALoadedPhoneGetsItsCookieBack(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		s.up(10 * time.Minute)
		var jar wg.Jar
		jar.Init(s.member.Tunnel)
		junk := jar.Sign(append([]byte{byte(wg.Initiation)}, make([]byte, device.MessageInitiationSize-1)...))
		for began := time.Now(); s.got.Load() == 0; s.down(500 * time.Millisecond) {
			stall := stallingEndpoint{gatewayEndpoint, make(chan struct{})}
			for range runtime.NumCPU() + device.QueueHandshakeSize/4 {
				s.inbox <- delivered{junk, stall}
			}
			synctest.Wait()
			loaded := s.IsUnderLoad()
			if close(stall.resume); !loaded {
				t.Fatal("wireguard-go is not under load")
			}
			synctest.Wait() // Its workers race to draw the first secret for cookies, and a late one would spoil ours. The load lasts a second.
			if time.Since(began) > 2*wg.RekeyTimeout {
				t.Fatal("no session")
			}
		}
		if _, ours := s.initiations(); ours != 2 {
			t.Errorf("%d initiations, want one that drew a cookie and one that held it", ours)
		}
	})
}

func TestOnlyAPhoneShakesHandsBare(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		s.gateway.w.change(s.gateway.w.org.Add(chaintest.Device{Name: "laptop", Networks: []string{"clinic"}}), s.gateway)
		for _, name := range []string{"laptop", "stranger"} {
			var jar wg.Jar
			jar.Init(s.gateway.member.Tunnel)
			_, message := wg.NewIdentity(chaintest.TunnelKey(1, name)).Initiate(s.gateway.member.Tunnel, 1, wg.NextStamp(wg.Stamp{}), false)
			s.gateway.take(jar.Sign(message), packet.Remote{Addr: s.addr})
		}
		s.gateway.quietly(bar(&node{member: s.member}))
		if s.up(time.Second) || len(s.messages(s.heard, wg.Response)) != 0 {
			t.Error("a daemon, a stranger or a barred phone was answered")
		}
	})
}

// FuzzReceive gives a gateway any run of messages, with a live session's index and true MACs if asked.
func FuzzReceive(f *testing.F) {
	for kind, size := range []int{0, device.MessageInitiationSize, device.MessageResponseSize, device.MessageCookieReplySize, wg.Overhead + 32} {
		f.Add(append([]byte{byte(kind)}, make([]byte, max(size, 1)-1)...), uint16(size), true)
	}
	f.Fuzz(func(t *testing.T, data []byte, segment uint16, plausible bool) {
		simulate(t, func(t *testing.T) {
			s := newStock(t)
			s.up(time.Second)
			if data = bytes.Clone(data); plausible && len(data) >= 2*wg.Overhead {
				var jar wg.Jar
				jar.Init(s.gateway.member.Tunnel)
				copy(data[4:], s.messages(s.heard, wg.Response)[0][4:8])
				copy(data[8:], data[4:8])
				jar.Sign(data)
			}
			s.gateway.receive(packet.Run{Data: data, Segment: max(int(segment), 1)})()
			if s.gateway.gotFrom(s.member.Addr) != 1 || !s.down(time.Second) || !s.up(time.Second) {
				t.Error("it was accepted, or disturbed the session")
			}
		})
	})
}
