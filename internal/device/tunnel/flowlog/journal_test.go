package flowlog

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/core/visits"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/ippacket"
)

type wallClock struct {
	clock.System
	behind time.Duration
}

func (c wallClock) Now() clock.Time { return clock.Time{Wall: time.Now().Add(-c.behind)} }

// A clinic is one device's gate and journal, among a gateway with a subnet and a phone, and a laptop.
type clinic struct {
	*Journal
	testing.TB
	gateway, laptop, phone *roster.Member
	cfg                    Config
	stop                   func()
	saves, warnings        atomic.Int64
}

var scanner = netip.MustParseAddr("192.168.1.50")

func newClinic(t testing.TB, self string) *clinic {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: []string{"clinic"}, Voucher: true},
		{Name: "laptop", Networks: []string{"clinic"}}, {Name: "phone", Networks: []string{"clinic"}, Via: "gateway"},
	}})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}}))
	member := func(name string) *roster.Member { m, _ := org.Head.Roster.ByName(name); return m }
	c := &clinic{TB: t, gateway: member("gateway"), laptop: member("laptop"), phone: member("phone")}
	v := &view.View{Self: member(self).Key, Roster: org.Head.Roster, LeaseEnd: time.Hour}
	c.cfg = Config{Filter: &filter.Filter{Gate: policy.NewGate(), View: func() *view.View { return v }, Clock: wallClock{}}, Dir: t.TempDir()}
	c.cfg.Warn = func(_ string, warnings []string) {
		c.saves.Add(1)
		c.warnings.Store(int64(len(warnings)))
	}
	c.start()
	t.Cleanup(func() { c.stop() })
	return c
}

func (c *clinic) start() {
	ctx, cancel := context.WithCancel(context.Background())
	journal, flush := OpenJournal(ctx, c.cfg)
	c.Journal, c.stop = journal, func() { cancel(); flush() }
}

func (c *clinic) file() string { return filepath.Join(c.cfg.Dir, visitsFile) }

func (c *clinic) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

// restartWith stops, and starts again on a file that holds data.
func (c *clinic) restartWith(data []byte) {
	c.stop()
	c.must(os.WriteFile(c.file(), data, 0o600))
	c.start()
}

func (c *clinic) saved() []byte {
	synctest.Wait()
	data, err := os.ReadFile(c.file())
	c.must(err)
	return data
}

func segment(from, to netip.Addr, sport, dport uint16, flags header.TCPFlags) []byte {
	buf, body := ippacket.New(tcpip.AddrFrom4(from.As4()), tcpip.AddrFrom4(to.As4()), policy.TCP, header.TCPMinimumSize)
	header.TCP(body).Encode(&header.TCPFields{SrcPort: sport, DstPort: dport, DataOffset: header.TCPMinimumSize, Flags: flags})
	return buf[ippacket.Headroom:]
}

// carry judges and counts a batch from a peer's tunnel, or from this device if that is nil.
func (c *clinic) carry(peer *roster.Member, packets ...[]byte) {
	batch := c.Begin(c.cfg.Pass())
	pass := &batch.Pass
	origin := func(from *roster.Member, _ netip.Prefix) bool {
		return from == peer || from != nil && peer != nil && from.Key == peer.Key
	}
	for _, packet := range packets {
		if verdict := pass.Check(packet, origin); verdict.Refusal == "" {
			batch.Passed(&verdict, 1, len(packet))
		} else {
			batch.Refused(peer.Key, &verdict, len(packet))
		}
	}
	batch.End()
}

// call has the laptop call a port of the scanner.
func (c *clinic) call(port uint16, answer header.TCPFlags) {
	c.carry(c.laptop, segment(c.laptop.Addr, scanner, 40000, port, header.TCPFlagSyn))
	c.carry(nil, segment(scanner, c.laptop.Addr, port, 40000, answer|header.TCPFlagAck))
}

func (c *clinic) want(peer *roster.Member, want ...string) {
	var got []string
	for _, l := range c.About(peer.Key).Lines {
		got = append(got, fmt.Sprint(l.Path.Outcome, l.Path.Called, l.Path.Behind[3], l.Path.Host[3], l.Path.Low, l.Sent, l.Received))
	}
	if c.Helper(); !slices.Equal(got, want) {
		c.Errorf("%s has %q, want %q", peer.Name, got, want)
	}
}

func (c *clinic) wantGaps(want ...visits.Cause) {
	if c.Helper(); !slices.EqualFunc(c.gaps, want, func(g visits.Gap, cause visits.Cause) bool { return g.Cause == cause }) {
		c.Errorf("the gaps are %v, want %v", c.gaps, want)
	}
}

const scannerVisit = "carried false 0 50 104 40 40"

func TestAGatewayNamesTheRoutedMachineAndThePhone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		c.call(104, header.TCPFlagSyn)
		c.call(23, header.TCPFlagRst)
		c.carry(c.laptop, segment(c.laptop.Addr, netip.MustParseAddr("10.0.0.9"), 1, 22, header.TCPFlagSyn), []byte("no packet"))
		c.carry(c.phone, segment(c.phone.Addr, c.laptop.Addr, 1, 443, header.TCPFlagSyn))
		c.carry(c.laptop, segment(c.laptop.Addr, c.phone.Addr, 443, 1, header.TCPFlagSyn|header.TCPFlagAck))
		c.want(c.laptop, "carried false 0 50 104 40 40", "unanswered false 0 50 23 40 40", "refused false 0 9 22 40 0", "carried true 0 0 443 40 40")
		c.want(c.phone, "carried false 0 0 443 40 40")
	})
}

func TestAPhoneAnswersOnlyForWhatItsGatewayCarries(t *testing.T) {
	c := newClinic(t, "laptop")
	c.carry(c.gateway, segment(c.phone.Addr, c.laptop.Addr, 1, 443, header.TCPFlagSyn))
	c.want(c.phone, "unanswered false 0 0 443 40 0")
	c.want(c.gateway, fmt.Sprintf("unanswered false %d 0 443 40 0", c.phone.Addr.As4()[3]))

	c = newClinic(t, "gateway")
	c.carry(c.laptop, segment(c.phone.Addr, scanner, 1, 104, header.TCPFlagSyn))
	c.want(c.phone)
	c.want(c.laptop, fmt.Sprintf("refused false %d 50 104 40 0", c.phone.Addr.As4()[3]))
}

func TestARestartKeepsTheVisitsAndACrashLeavesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newClinic(t, "gateway"), time.Now().UnixMilli()
		time.Sleep(time.Hour)
		c.call(104, header.TCPFlagSyn)
		time.Sleep(writeEvery)
		c.call(104, header.TCPFlagSyn)
		beforeCrash, written := c.saved(), time.Now().UnixMilli()
		time.Sleep(time.Second)
		c.call(22, header.TCPFlagSyn)
		c.stop()
		c.start()
		c.want(c.laptop, "carried false 0 50 104 80 80", "carried false 0 50 22 40 40")
		c.wantGaps(visits.NoJournal, visits.Stopped)
		if heard, since := c.Earlier(c.laptop.Key); heard != written+1000 || since != began {
			t.Errorf("heard at %d, whole since %d", heard, since)
		}

		c.restartWith(c.saved()) // a crash before any packet
		c.wantGaps(visits.NoJournal, visits.Stopped, visits.Unsaved)

		time.Sleep(time.Minute)
		c.restartWith(beforeCrash)
		c.wantGaps(visits.NoJournal, visits.Unsaved)
		if _, since := c.Earlier(c.laptop.Key); c.gaps[1].From > written || since != time.Now().UnixMilli() {
			t.Errorf("the lost visit at %d is not in %v", written+1000, c.gaps)
		}

		c.stop()
		c.cfg.Restored = true
		c.start()
		c.wantGaps(visits.NoJournal, visits.Unsaved, visits.Unrecorded)
	})
}

func TestARunOfAnEarlierReleaseLeavesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		c.stop()
		c.must(os.Chtimes(c.file(), time.Now(), time.Now()))
		c.must(os.WriteFile(filepath.Join(c.cfg.Dir, openingsFile), nil, 0o600))
		c.start()
		c.wantGaps(visits.NoJournal, visits.Unrecorded)
	})
}

func TestNoDamageLosesAVisitUnsaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		time.Sleep(time.Hour)
		c.call(104, header.TCPFlagSyn)
		at := time.Now().UnixMilli()
		time.Sleep(time.Hour)
		c.stop()
		data := c.saved()
		for i := 0; i < len(data); i += int(recordSize) / 2 {
			flipped := slices.Clone(data)
			flipped[i] ^= 1
			for _, damaged := range [][]byte{flipped, data[:i]} {
				c.restartWith(damaged)
				c.stop()
				c.start()
				s := c.About(c.laptop.Key)
				said := slices.ContainsFunc(s.Gaps, func(g visits.Gap) bool { return g.Cause != visits.Stopped && g.From <= at && at <= g.Until })
				if visits.Bytes(s.Lines) != 80 && !said || s.Gaps[len(s.Gaps)-1].Cause != visits.Stopped {
					t.Fatalf("with damage at %d of %d bytes: %+v", i, len(damaged), s)
				}
			}
		}
	})
}

func TestVisitsWaitInMemoryWhileTheDiskRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		synctest.Wait()
		c.must(os.Rename(c.cfg.Dir, c.cfg.Dir+".away"))
		c.call(104, header.TCPFlagSyn)
		time.Sleep(time.Minute + time.Second)
		if c.want(c.laptop, scannerVisit); c.warnings.Load() != 1 || c.saves.Load() > 2+int64(time.Minute/writeEvery) {
			t.Errorf("%d warnings, after %d tries in a minute", c.warnings.Load(), c.saves.Load())
		}
		c.must(os.Rename(c.cfg.Dir+".away", c.cfg.Dir))
		time.Sleep(writeEvery)
		saves := c.saves.Load()
		time.Sleep(24 * time.Hour)
		if c.warnings.Load() != 0 || c.saves.Load() != saves {
			t.Errorf("once the disk is mended: %d warnings, and %d tries while idle", c.warnings.Load(), c.saves.Load()-saves)
		}
		c.restartWith(c.saved())
		c.want(c.laptop, scannerVisit)
	})
}

func TestAGapCoversALostVisitThoughTheClockWasSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		c.call(104, header.TCPFlagSyn)
		beforeCrash := c.saved()
		time.Sleep(time.Second)
		c.call(22, header.TCPFlagSyn)
		c.stop()
		c.cfg.Clock = wallClock{behind: 24 * time.Hour}
		c.restartWith(beforeCrash)
		if g := c.gaps[1]; g.Cause != visits.Unsaved || g.From > c.now() || g.Until < time.Now().UnixMilli() {
			t.Errorf("%v does not cover the visit by both clocks", g)
		}
	})
}

func TestTheFileIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClinic(t, "gateway")
		const writes, ports = 400, 100
		for range writes {
			for port := range uint16(ports) {
				c.call(1+port, header.TCPFlagSyn)
			}
			time.Sleep(writeEvery)
		}
		c.stop()
		c.start()
		if size, moved := int64(len(c.saved())), visits.Bytes(c.About(c.laptop.Key).Lines); size > (spareRecords+1200)*recordSize || moved != writes*ports*80 {
			t.Errorf("a file of %d bytes accounts for %d", size, moved)
		}
	})
}

// BenchmarkBatch gives what the gate costs for each packet, with and without the journal.
func BenchmarkBatch(b *testing.B) {
	for _, shape := range []struct{ packets, flows int }{{1, 1}, {32, 1}, {32, 3}, {32, 32}} {
		c := newClinic(b, "gateway")
		var batch [][]byte
		for i := range shape.packets {
			batch = append(batch, segment(c.laptop.Addr, c.gateway.Addr, 1, uint16(1+i%shape.flows), header.TCPFlagAck))
		}
		b.Run(fmt.Sprintf("%+v/gate", shape), func(b *testing.B) {
			for i := 0; i < b.N; i += len(batch) {
				pass := c.cfg.Pass()
				for _, packet := range batch {
					pass.Check(packet, func(*roster.Member, netip.Prefix) bool { return true })
				}
			}
		})
		b.Run(fmt.Sprintf("%+v/journal", shape), func(b *testing.B) {
			for i := 0; i < b.N; i += len(batch) {
				c.carry(c.laptop, batch...)
			}
		})
	}
}

// BenchmarkOpenFullJournal reads the journal of a server that 9,800 devices have used for a long time.
func BenchmarkOpenFullJournal(b *testing.B) {
	c, table := newClinic(b, "gateway"), visits.Table{}
	c.stop()
	for i := range int64(9800 * 17) {
		table.Add(table.Of(wire.Key(wire.Digest("test", i%9800))), visits.Line{First: i * 1000, Last: i * 1000})
	}
	c.must((&journalFile{name: c.file()}).rewrite(recordsOf(table), 1))
	for b.Loop() {
		c.start()
		c.stop()
	}
}
