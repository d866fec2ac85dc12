package session_test

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"net/netip"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

func TestStockWireGuardRekeysWithNoLoss(t *testing.T) {
	for name, former := range map[string][]*ecdh.PrivateKey{"under the gateway's key": nil, "under a former key": {chaintest.TunnelKey(1, "old")}} {
		SimulateCase(t, name, func(t *testing.T) {
			s := NewStock(t, former...)
			// One way only, so that each end must send keepalives, or else the other would start again.
			run := func(send func(time.Duration) bool, phones, gateways int) {
				t.Helper()
				for i := range 300 {
					if !send(time.Second) {
						t.Fatalf("the packet at %d s was lost", i)
					}
				}
				if p, g := s.Initiations(); p != phones || g != gateways {
					t.Fatalf("%d initiations by the phone and %d by the gateway, want %d and %d", p, g, phones, gateways)
				}
			}
			run(s.SendUp, 3, 0)
			time.Sleep(10 * time.Minute)
			run(s.SendDown, 3, 3)
			run(s.SendUp, 3, 5) // the gateway began the session, so it renews it on what arrives
			if s.Gateway.Sessions().Newest(s.Member.Key).AES {
				t.Error("the phone is said to have agreed to AES")
			}
		})
	}
}

func TestAPhoneThatAnswersOneCallTwiceIsCalledAgain(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		key := chaintest.TunnelKey(1, "old")
		s := NewStock(t, key)
		s.SendUp(10 * time.Minute)
		if !s.SendDown(time.Second) {
			t.Fatal("the gateway cannot call the phone")
		}
		var jar wg.Jar
		jar.Init(wire.TunnelKey(key.PublicKey().Bytes()))
		_, calls := s.Initiations()
		for differs := range 2 { // a mere copy of its answer draws no call
			answer := bytes.Clone(s.Messages(s.Sent, wg.Response)[0])
			answer[4] ^= byte(differs)
			s.Gateway.Take(jar.Sign(answer), packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.66:1")})
			time.Sleep(time.Second)
			if _, now := s.Initiations(); now != calls+differs {
				t.Errorf("%d more calls, want %d", now-calls, differs)
			}
		}
		if !s.SendUp(time.Second) || !s.SendDown(time.Second) {
			t.Error("the phone is lost")
		}
	})
}

func TestARestartedGatewayFindsAnIdlePhoneThatItHadCalled(t *testing.T) {
	restartBesideAnIdlePhone(t, func(*Stock) {})
}

func TestARestartedGatewayFindsAnIdlePhoneThatHasRoamedSince(t *testing.T) {
	restartBesideAnIdlePhone(t, func(s *Stock) {
		s.Roam()
		s.SendUp(time.Second)
	})
}

func restartBesideAnIdlePhone(t *testing.T, meanwhile func(*Stock)) {
	Simulate(t, func(t *testing.T) {
		cfg := tunnel.Config{FormerKeys: []*ecdh.PrivateKey{chaintest.TunnelKey(1, "old")}, Dir: t.TempDir()}
		s := NewStockWith(t, cfg)
		s.SendUp(10 * time.Minute)
		if !s.SendDown(time.Second) {
			t.Fatal("the gateway cannot call the phone")
		}
		meanwhile(s)
		synctest.Wait()
		s.Gateway.Close()
		s.MoveTo(s.Gateway.World.UpWith("gateway", cfg))
		if s.Gateway.Phone.Store(s); !s.SendDown(time.Second) {
			t.Error("it waits for the phone")
		}
	})
}

// replaceGateway leaves an idle phone on a session of a gateway that another has replaced. The replacement has only the old one's key.
func replaceGateway(t *testing.T, gatewayCalls bool) *Stock {
	former := chaintest.TunnelKey(1, "old")
	s := NewStock(t, former)
	if s.SendUp(time.Second); gatewayCalls {
		time.Sleep(10 * time.Minute)
	}
	if !s.SendDown(time.Second) {
		t.Fatal("the gateway cannot reach the phone")
	}
	Must(0, s.IpcSet(fmt.Sprintf("public_key=%x\npersistent_keepalive_interval=25\n", former.PublicKey().Bytes())))
	time.Sleep(time.Second)
	s.Gateway.Close()
	replacement := s.Gateway.World.Up("gateway", former)
	replacement.Phone.Store(s)
	s.MoveTo(replacement)
	synctest.Wait()
	return s
}

func TestAReplacementFindsAnIdlePhoneAtItsNextKeepalive(t *testing.T) {
	for _, gatewayCalls := range []bool{true, false} {
		Simulate(t, func(t *testing.T) {
			s := replaceGateway(t, gatewayCalls)
			if time.Sleep(25 * time.Second); !s.SendDown(time.Second) || !s.SendUp(time.Second) {
				t.Errorf("the phone is not back; the old gateway made the last handshake: %t", gatewayCalls)
			}
		})
	}
}

func TestOnlyALostPhonesOwnIndexDrawsAnInitiation(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := replaceGateway(t, true)
		sent, stranger := s.Messages(s.Sent, wg.Transport), packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.66:1")}
		last := sent[len(sent)-1]
		for bit := range 24 {
			madeUp := bytes.Clone(last)
			madeUp[5+bit/8] ^= 1 << (bit % 8)
			s.Gateway.Take(madeUp, stranger)
		}
		if time.Sleep(time.Second); s.Gateway.Sessions().HasPeers() {
			t.Error("a made-up index started a handshake")
		}
		s.Gateway.Take(last, stranger)
		if time.Sleep(30 * time.Second); !s.SendDown(time.Second) {
			t.Error("a replay kept the phone from being found")
		}
		s.Gateway.Take(sent[0], stranger)
		s.Gateway.Take(last, stranger)
		if synctest.Wait(); !s.SendDown(time.Second) {
			t.Error("a replay moved a phone that had been found")
		}
	})
}

func TestStockWireGuardRoamsButReplaysDoNot(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.SendUp(time.Second)
		s.Roam()
		if s.SendDown(time.Second) || !s.SendUp(time.Second) || !s.SendDown(time.Second) {
			t.Fatal("the gateway did not follow the phone's next packet")
		}
		replays := append(s.Messages(s.Sent, wg.Initiation), s.Messages(s.Sent, wg.Transport)...)
		for _, message := range replays {
			damaged := bytes.Clone(message)
			damaged[9]++
			for _, message := range [][]byte{message, damaged} {
				s.Gateway.Take(message, packet.Remote{Addr: netip.MustParseAddrPort("192.0.2.66:1")})
			}
		}
		drops := func(reason wire.Refusal) int { return int(s.Gateway.Stats().Drops[string(reason)]) }
		if !s.SendDown(time.Second) || s.Gateway.GotFrom(s.Member.Addr) != 2 || drops(wire.ErrReplayed) != len(replays) || drops(wire.ErrForged) != len(replays) {
			t.Errorf("after %d replays and forgeries: %+v", len(replays), s.Gateway.Stats())
		}
	})
}

func TestASessionExpires(t *testing.T) {
	for age, accepted := range map[time.Duration]bool{wg.RejectAfterTime - time.Second: true, wg.RejectAfterTime + time.Second: false} {
		Simulate(t, func(t *testing.T) {
			s := NewStock(t)
			s.SendUp(time.Second)
			receiver := s.Gateway.Receiver.Swap(nil)
			s.SendUp(time.Second)
			late := s.Messages(s.Sent, wg.Transport)
			s.RemoveAllPeers()
			time.Sleep(age - 2*time.Second)
			s.Gateway.Receiver.Store(receiver)
			s.Gateway.Take(late[len(late)-1], packet.Remote{Addr: s.Addr})
			if got := s.Gateway.GotFrom(s.Member.Addr) == 2; got != accepted {
				t.Errorf("a packet on a session of %v was accepted: %v", age, got)
			}
			time.Sleep(time.Minute)
			if n := s.Gateway.Sessions().Usage().Indices; n != 0 {
				t.Errorf("%d sessions' keys are still held", n)
			}
		})
	}
}

func TestALoadedGatewayAsksForACookie(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.Gateway.Sessions().LoadUntil(time.Hour)
		if s.SendUp(time.Second) || len(s.Messages(s.Heard, wg.CookieReply)) != 1 || s.Gateway.Sessions().HasPeers() {
			t.Fatal("an initiation with no cookie was read")
		}
		time.Sleep(wg.RekeyTimeout)
		if !s.SendUp(time.Second) {
			t.Fatal("the phone's cookie was not accepted")
		}
		proved, before := s.Messages(s.Sent, wg.Initiation)[1], s.Gateway.Stats().Drops[string(wire.ErrRateLimited)]
		for range 100 {
			s.Gateway.Take(proved, packet.Remote{Addr: s.Addr})
		}
		synctest.Wait()
		if limited := s.Gateway.Stats().Drops[string(wire.ErrRateLimited)] - before; limited < 90 {
			t.Errorf("only %d of 100 initiations from one address were turned away", limited)
		}
	})
}

func TestAFloodLoadsAGateway(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.SendUp(time.Second)
		replayed := s.Messages(s.Sent, wg.Initiation)[0]
		s.Gateway.Sessions().WhileLocked(s.Member.Key, func() { // which holds up every worker
			for range session.QueuedControl {
				s.Gateway.Take(replayed, packet.Remote{Addr: s.Addr})
			}
		})
		if !s.SendUp(time.Second) || len(s.Messages(s.Heard, wg.CookieReply)) < session.QueuedControl/2 {
			t.Errorf("%d cookies were sent", len(s.Messages(s.Heard, wg.CookieReply)))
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
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.SendUp(10 * time.Minute)
		var jar wg.Jar
		jar.Init(s.Member.Tunnel)
		junk := jar.Sign(append([]byte{byte(wg.Initiation)}, make([]byte, device.MessageInitiationSize-1)...))
		for began := time.Now(); s.Got.Load() == 0; s.SendDown(500 * time.Millisecond) {
			stall := stallingEndpoint{GatewayEndpoint, make(chan struct{})}
			for range runtime.NumCPU() + device.QueueHandshakeSize/4 {
				s.Deliver(junk, stall)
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
		if _, ours := s.Initiations(); ours != 2 {
			t.Errorf("%d initiations, want one that drew a cookie and one that held it", ours)
		}
	})
}

func TestOnlyAPhoneShakesHandsBare(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.Gateway.World.Change(s.Gateway.World.Org.Add(chaintest.Device{Name: "laptop", Networks: []string{"clinic"}}), s.Gateway)
		for _, name := range []string{"laptop", "stranger"} {
			var jar wg.Jar
			jar.Init(s.Gateway.Member.Tunnel)
			_, message := wg.NewIdentity(chaintest.TunnelKey(1, name)).Initiate(s.Gateway.Member.Tunnel, 1, wg.NextStamp(wg.Stamp{}), false)
			s.Gateway.Take(jar.Sign(message), packet.Remote{Addr: s.Addr})
		}
		s.Gateway.Quietly(Bar(&Node{Member: s.Member}))
		if s.SendUp(time.Second) || len(s.Messages(s.Heard, wg.Response)) != 0 {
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
		Simulate(t, func(t *testing.T) {
			s := NewStock(t)
			s.SendUp(time.Second)
			if data = bytes.Clone(data); plausible && len(data) >= 2*wg.Overhead {
				var jar wg.Jar
				jar.Init(s.Gateway.Member.Tunnel)
				copy(data[4:], s.Messages(s.Heard, wg.Response)[0][4:8])
				copy(data[8:], data[4:8])
				jar.Sign(data)
			}
			(*s.Gateway.Receiver.Load())(packet.Run{Data: data, Segment: max(int(segment), 1)})()
			if s.Gateway.GotFrom(s.Member.Addr) != 1 || !s.SendDown(time.Second) || !s.SendUp(time.Second) {
				t.Error("it was accepted, or disturbed the session")
			}
		})
	})
}

func TestAGatewayWhoseClockIsPutBackStillCallsItsPhonesAfterARestart(t *testing.T) {
	restartBesideAnIdlePhone(t, func(s *Stock) {
		s.Gateway.Sessions().Stamps().Pass(time.Now().Add(24 * time.Hour))
		time.Sleep(10 * time.Minute)
		s.SendDown(time.Second)
	})
}

func TestAReplacementCallsAPhoneWhoseLastGatewayHadAFastClock(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		former := chaintest.TunnelKey(1, "old")
		s := NewStock(t, former)
		s.Gateway.Sessions().Stamps().Pass(time.Now().Add(24 * time.Hour))
		s.SendUp(time.Second)
		if time.Sleep(10 * time.Minute); !s.SendDown(time.Second) {
			t.Fatal("the gateway cannot reach the phone")
		}
		Must(0, s.IpcSet(fmt.Sprintf("public_key=%x\npersistent_keepalive_interval=25\n", former.PublicKey().Bytes())))
		time.Sleep(time.Second)
		s.Gateway.Close()

		w := s.Gateway.World
		swap := w.Org.Add(chaintest.Device{Name: "heir"})
		swap.Remove, swap.Replaces = []wire.Key{s.Gateway.Member.Key}, s.Gateway.Member.Key
		w.Change(swap)
		heir := w.Up("heir", former)
		heir.Phone.Store(s)
		s.MoveTo(heir)
		if time.Sleep(25 * time.Second); !s.SendDown(time.Second) {
			t.Error("the phone ignores the replacement's call")
		}
	})
}

func TestACallForAPairReplacesOneThatHasGoneUnanswered(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		s.SendUp(time.Second)
		sessions := s.Gateway.Sessions()
		phone := sessions.PhonesHeard()[0]
		Must(0, s.IpcSet("replace_peers=true\n"))
		for range 2 {
			sessions.CallPhone(phone)
			time.Sleep(time.Second)
		}
		if _, calls := s.Initiations(); calls != 2 {
			t.Errorf("the gateway has made %d calls", calls)
		}
	})
}
