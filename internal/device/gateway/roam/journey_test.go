package roam_test

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun/tuntest"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/gateway/roam"
	"qmesh/internal/device/tunnel"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/network/packet"
)

var endpoints = map[string]netip.AddrPort{
	"gateway": netip.MustParseAddrPort("192.168.1.2:1"), "hub1": netip.MustParseAddrPort("192.0.2.1:1"), "hub2": netip.MustParseAddrPort("192.0.2.2:1"),
}

// A journey is wireguard-go, set up as on Android, with two hubs and a gateway that has replaced the one in its code.
type journey struct {
	*World
	phone *roster.Member
	app   *device.Device
	tun   *tuntest.ChannelTUN
	inbox chan packet.Run
	// got counts the phone's packets, and uplinkBytes what crosses the clinic's uplink.
	got, uplinkBytes atomic.Int64
	away, uplinkDown atomic.Bool
	port             atomic.Uint32
	nodes            sync.Map // by endpoint
}

func newJourney(t *testing.T, delay time.Duration) *journey {
	j := &journey{World: NewWorld(t, "hub1", "hub2", "gateway"), inbox: make(chan packet.Run, 1<<12)}
	j.Delay = delay
	j.Change(roster.Change{AddVouchers: []wire.Key{j.Org.Key("hub2")}})
	j.Change(j.Org.Add(chaintest.Device{Name: "phone", Networks: []string{"clinic"}, Via: "gateway"}))
	j.phone, _ = j.Org.Head.Roster.ByName("phone")
	j.SetLoss(func(_, _ *Node, body []byte) bool { return !j.crossUplink(body) })
	for name := range endpoints {
		j.start(name)
	}
	j.switchOn()
	t.Cleanup(func() { j.app.Close() })
	return j
}

func (j *journey) crossUplink(body []byte) bool {
	j.uplinkBytes.Add(int64(28 + len(body)))
	return !j.uplinkDown.Load()
}

type port struct {
	*Node
	j *journey
}

func (j *journey) start(name string) {
	cfg := tunnel.Config{FormerKeys: []*ecdh.PrivateKey{chaintest.TunnelKey(1, "old "+name)}}
	n := j.Prepare(name, &cfg)
	cfg.Stack, cfg.Mux = n.Host, port{n, j}
	j.nodes.Store(endpoints[name], n.Opened(tunnel.Open(cfg)))
}

func (j *journey) node(at netip.AddrPort) *Node {
	n, _ := j.nodes.Load(at)
	return n.(*Node)
}

// seenFrom returns the phone's address as a device sees it, or none, and how long a message takes between them.
func (j *journey) seenFrom(device netip.AddrPort, message []byte) (at netip.AddrPort, delay time.Duration) {
	host := ""
	switch lan, away := device == endpoints["gateway"], j.away.Load(); {
	case lan && !away:
		host, delay = "192.168.1.60", 2*time.Millisecond
	case !lan && away:
		host, delay = "198.51.100.1", time.Duration(device.Addr().As4()[3])*30*time.Millisecond
	case !lan && j.crossUplink(message):
		host, delay = "203.0.113.1", j.Delay
	default:
		return at, 0
	}
	return netip.AddrPortFrom(netip.MustParseAddr(host), uint16(j.port.Load())), delay
}

func (p port) SendTunnel(to packet.Remote, tos packet.TOS, messages ...[]byte) {
	if !to.Addr.IsValid() {
		p.Node.SendTunnel(to, tos, messages...)
		return
	}
	for _, message := range messages {
		run := packet.Run{Data: bytes.Clone(message), From: packet.Remote{Addr: endpoints[p.Member.Name]}}
		if at, delay := p.j.seenFrom(run.From.Addr, message); at == to.Addr {
			time.AfterFunc(delay, func() { p.j.inbox <- run })
		}
	}
}

type bind struct {
	conn.Bind
	*journey
	closed chan struct{}
}

func (*bind) BatchSize() int { return 1 }

func (*bind) ParseEndpoint(text string) (conn.Endpoint, error) {
	return &conn.StdNetEndpoint{AddrPort: netip.MustParseAddrPort(text)}, nil
}

func (b *bind) Open(uint16) ([]conn.ReceiveFunc, uint16, error) {
	closed := make(chan struct{})
	b.closed = closed
	return []conn.ReceiveFunc{func(packets [][]byte, sizes []int, from []conn.Endpoint) (int, error) {
		select {
		case run := <-b.inbox:
			sizes[0], from[0] = copy(packets[0], run.Data), &conn.StdNetEndpoint{AddrPort: run.From.Addr}
			return 1, nil
		case <-closed:
			return 0, net.ErrClosed
		}
	}}, 1, nil
}

func (b *bind) Close() error {
	if b.closed != nil {
		close(b.closed)
		b.closed = nil
	}
	return nil
}

func (b *bind) Send(messages [][]byte, endpoint conn.Endpoint) error {
	to := endpoint.(*conn.StdNetEndpoint).AddrPort
	for _, message := range messages {
		if at, delay := b.seenFrom(to, message); at.IsValid() {
			message = bytes.Clone(message)
			time.AfterFunc(delay, func() { b.node(to).Take(message, packet.Remote{Addr: at}) })
		}
	}
	return nil
}

func (j *journey) switchOn() {
	public := func(name string) wire.TunnelKey {
		return wire.TunnelKey(chaintest.TunnelKey(1, name).PublicKey().Bytes())
	}
	peer := func(key wire.TunnelKey) string { return fmt.Sprintf("public_key=%x\n", key[:]) }
	rendezvous := func(key wire.TunnelKey, name string) string {
		return peer(key) + fmt.Sprintf("endpoint=%s\npersistent_keepalive_interval=%v\n", endpoints[name], roam.Keepalive.Seconds())
	}
	j.port.Add(1)
	tun := tuntest.NewChannelTUN()
	app := device.NewDevice(tun.TUN(), &bind{journey: j}, device.NewLogger(device.LogLevelSilent, ""))
	app.DisableSomeRoamingForBrokenMobileSemantics()
	time.Sleep(time.Millisecond) // for it to come up
	Must(0, app.IpcSet(fmt.Sprintf("private_key=%x\n", chaintest.TunnelKey(1, "phone").Bytes())+peer(public("old gateway"))+"allowed_ip=0.0.0.0/0\n"+
		rendezvous(roam.Inside.Key(public("old gateway")), "gateway")+rendezvous(roam.Outside.Key(public("hub1")), "hub1")+rendezvous(roam.Outside.Key(public("hub2")), "hub2")))
	j.app, j.tun = app, tun
	go func() {
		for {
			select {
			case <-tun.Inbound:
				j.got.Add(1)
			case <-app.Wait():
				return
			}
		}
	}()
}

// pause has the phone ask the gateway, which only answers. It returns how long the first answer took.
func (j *journey) pause() time.Duration {
	gateway, began := j.node(endpoints["gateway"]), time.Now()
	asked, answered := gateway.GotFrom(j.phone.Addr), j.got.Load()
	for j.got.Load() == answered && time.Since(began) < 10*time.Minute {
		j.tun.Outbound <- Datagram(j.phone.Addr, gateway.Member.Addr)
		if time.Sleep(250 * time.Millisecond); gateway.GotFrom(j.phone.Addr) > asked {
			asked = gateway.GotFrom(j.phone.Addr)
			gateway.SendAs(gateway.Member.Addr, j.phone.Addr)
		}
	}
	defer time.Sleep(3 * time.Second) // for what is on its way
	return time.Since(began)
}

func TestAPhoneFindsItsGatewayAfterAnyEvent(t *testing.T) {
	worst := map[string]time.Duration{}
	for seed := range uint64(4) {
		SimulateCase(t, fmt.Sprint(seed), func(t *testing.T) {
			j, random := newJourney(t, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond}[seed%2]), rand.New(rand.NewPCG(seed, 0))
			rest := func() { time.Sleep(2*roam.Keepalive + time.Duration(random.Int64N(int64(3*time.Minute)))) }
			after := func(event string, seconds float64) {
				pause := j.pause()
				if worst[event] = max(worst[event], pause); pause.Seconds() > seconds {
					t.Errorf("after %s, with away %v, it took %v", event, j.away.Load(), pause)
				}
			}
			for range 12 {
				rest()
				switch hub := fmt.Sprint("hub", 1+random.IntN(2)); random.IntN(6) {
				case 0:
					j.away.Store(!j.away.Load())
					after("a move", 18)
				case 1:
					j.node(endpoints[hub]).Receiver.Store(nil)
					j.node(endpoints[hub]).Close()
					after("a hub's death", 38)
					j.start(hub)
				case 2:
					j.app.Close()
					j.switchOn()
					after("a switch off and on", 3)
				case 3:
					j.node(endpoints["gateway"]).Close()
					j.start("gateway")
					after("the gateway's restart", 18)
				case 4:
					j.uplinkDown.Store(true)
					was := j.away.Swap(false)
					after("a return with no uplink", 18)
					rest()
					j.uplinkDown.Store(false)
					j.away.Store(was)
					after("a move", 18)
				default:
					after("a rest", 2)
				}
			}
			j.away.Store(false)
			rest()
			j.uplinkDown.Store(true)
			after("the uplink's failure", 1)
		})
	}
	t.Log(worst)
}

func TestAnIdlePhoneAtTheClinicCostsLittle(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		j := newJourney(t, 20*time.Millisecond)
		time.Sleep(time.Hour)
		daily := 24 * j.uplinkBytes.Load()
		if t.Logf("%d bytes a day", daily); daily > 1_400_000 {
			t.Error("that is too many")
		}
	})
}
