package tunnel

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
)

func tcpSegment(source, target netip.Addr, flags header.TCPFlags) []byte {
	buf, body := newPacket(tcpip.AddrFrom4(source.As4()), tcpip.AddrFrom4(target.As4()), policy.TCP, header.TCPMinimumSize)
	sealTCP(body, 0, header.TCPFields{SrcPort: 7, DstPort: 7, Flags: flags, AckNum: 1})
	return buf[headroom:]
}

func TestAPhonesResetWaitsForItsNextSession(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStock(t)
		phone, gateway := s.member.Addr, s.gateway.member.Addr
		s.tun.Outbound <- tcpSegment(phone, gateway, header.TCPFlagSyn)
		time.Sleep(time.Second)
		s.gateway.host.out <- tcpSegment(gateway, phone, header.TCPFlagSyn|header.TCPFlagAck)
		time.Sleep(time.Second)
		s.tun.Outbound <- tcpSegment(phone, gateway, header.TCPFlagAck)
		time.Sleep(10 * time.Minute)
		s.mu.Lock()
		s.addr = netip.MustParseAddrPort("192.0.2.3:1") // so that it cannot be called
		s.mu.Unlock()
		s.gateway.w.change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &[]roster.Rule{{Proto: policy.UDP}}}}}, s.gateway)
		time.Sleep(10 * time.Minute)
		before := len(s.messages(s.heard, wg.Transport))
		if !s.up(time.Second) {
			t.Fatal("the phone has not come back")
		}
		if !slices.ContainsFunc(s.messages(s.heard, wg.Transport)[before:], func(message []byte) bool { return len(message) > wg.Overhead }) {
			t.Error("it was sent no packet")
		}
	})
}

func TestAKilledUserspaceDaemonsResetOutlastsAnyLoss(t *testing.T) {
	for _, outage := range []time.Duration{35 * time.Second, time.Hour} {
		simulateCase(t, outage.String(), func(t *testing.T) {
			w := newWorld(t, "laptop", "server")
			laptop, dir := w.up("laptop"), t.TempDir()
			member, _ := w.org.Head.Roster.ByName("server")
			ends := [2][4]byte{laptop.member.Addr.As4(), member.Addr.As4()}
			note := policy.Opening{Key: [12]byte(slices.Concat(ends[0][:], ends[1][:], []byte{0, 7, 0, 7})), Holders: ends}
			if err := appendFile(filepath.Join(dir, openingsFile), encodeOpenings([]policy.Opening{note})); err != nil {
				t.Fatal(err)
			}
			server := w.upUserspace("server", Config{Dir: dir})
			time.Sleep(500 * time.Millisecond)
			w.setLoss(func(_, _ *node, _ []byte) bool { return true })
			time.Sleep(outage)
			before := laptop.got(server)
			w.setLoss(nil)
			time.Sleep(outage/2 + 5*time.Second)
			if before == 0 || laptop.got(server) == before {
				t.Errorf("the laptop got %d prompts before the outage, and %d after", before, laptop.got(server)-before)
			}
			time.Sleep(2 * repeatResetsFor)
			if server.owed.count(laptop.member.Key) != 0 {
				t.Error("it never ends")
			}
		})
	}
}
