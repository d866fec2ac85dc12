package teardown_test

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/teardown"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

func TestAPhonesResetWaitsForItsNextSession(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		s := NewStock(t)
		phone, gateway := s.Member.Addr, s.Gateway.Member.Addr
		s.TUN.Outbound <- TCPSegment(phone, gateway, header.TCPFlagSyn)
		time.Sleep(time.Second)
		s.Gateway.Host.Out <- TCPSegment(gateway, phone, header.TCPFlagSyn|header.TCPFlagAck)
		time.Sleep(time.Second)
		s.TUN.Outbound <- TCPSegment(phone, gateway, header.TCPFlagAck)
		time.Sleep(10 * time.Minute)
		s.Roam() // so that it cannot be called
		s.Gateway.World.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &[]roster.Rule{{Proto: policy.UDP}}}}}, s.Gateway)
		time.Sleep(10 * time.Minute)
		before := len(s.Messages(s.Heard, wg.Transport))
		if !s.SendUp(time.Second) {
			t.Fatal("the phone has not come back")
		}
		if !slices.ContainsFunc(s.Messages(s.Heard, wg.Transport)[before:], func(message []byte) bool { return len(message) > wg.Overhead }) {
			t.Error("it was sent no packet")
		}
	})
}

func TestAKilledUserspaceDaemonsResetOutlastsAnyLoss(t *testing.T) {
	for _, outage := range []time.Duration{35 * time.Second, time.Hour} {
		SimulateCase(t, outage.String(), func(t *testing.T) {
			w := NewWorld(t, "laptop", "server")
			laptop, dir := w.Up("laptop"), t.TempDir()
			member, _ := w.Org.Head.Roster.ByName("server")
			ends := [2][4]byte{laptop.Member.Addr.As4(), member.Addr.As4()}
			record := policy.Opening{Key: [12]byte(slices.Concat(ends[0][:], ends[1][:], []byte{0, 7, 0, 7})), Holders: ends}
			data := Must(binary.Append(nil, binary.BigEndian, record))
			if err := os.WriteFile(filepath.Join(dir, "connections"), binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600); err != nil {
				t.Fatal(err)
			}
			server := w.UpUserspace("server", tunnel.Config{Dir: dir})
			time.Sleep(500 * time.Millisecond)
			w.SetLoss(func(_, _ *Node, _ []byte) bool { return true })
			time.Sleep(outage)
			before := laptop.Got(server)
			w.SetLoss(nil)
			time.Sleep(outage/2 + 5*time.Second)
			if before == 0 || laptop.Got(server) == before {
				t.Errorf("the laptop got %d prompts before the outage, and %d after", before, laptop.Got(server)-before)
			}
			time.Sleep(2 * teardown.RepeatResetsFor)
			before = laptop.Got(server)
			if time.Sleep(10 * teardown.RepeatResetsFor); laptop.Got(server) != before {
				t.Error("it never ends")
			}
		})
	}
}
