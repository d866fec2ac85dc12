package lan

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/timing"
)

var nobody = &view.View{Roster: roster.Empty()}

func addr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 1)
}

func key(i int) wire.Key { return wire.Key{1, byte(i >> 8), byte(i)} }

func siteOf(self, neighbours int) *Site {
	s := New(key(self), wire.Hash{}, rand.New(rand.NewPCG(uint64(self), 0)))
	s.Prefixes = []netip.Prefix{netip.PrefixFrom(addr(self).Addr(), 16)}
	for i := range neighbours {
		s.Saw(0, nobody, key(1000+i), addr(1000+i))
	}
	return s
}

func TestNeighboursAlwaysKnowWhetherADeviceIsABorder(t *testing.T) {
	for _, size := range []int{1, 4, 69, 500} {
		s, neighbour := siteOf(1, size), siteOf(2, 0)
		for now := time.Duration(0); now < 4*time.Hour; now += time.Second {
			border := now/time.Hour%2 == 1
			s.SetBorder(now, border)
			for s.Deadline() < now+time.Second {
				if beacon, ok := s.Announce(s.Deadline()); ok {
					b, _ := wire.Decode[Beacon](beacon.Body)
					neighbour.Hear(now, nobody, b, addr(1))
				}
			}
			if listed := len(neighbour.Borders(now, nobody)) > 0; listed != border {
				t.Fatalf("with %d neighbours, after %v it is listed: %v", size, now, listed)
			}
		}
	}
}

func TestALANSendsABeaconEveryFewSecondsWhateverItsSize(t *testing.T) {
	for _, size := range []int{10, 70, 500} {
		s, sent := siteOf(1, size-1), 0
		for s.Deadline() < 24*time.Hour {
			if _, ok := s.Announce(s.Deadline()); ok {
				sent++
			}
		}
		if gap := 24 * time.Hour / time.Duration(sent*size); gap < 3*time.Second || gap > 5*time.Second {
			t.Errorf("%d devices send one every %v", size, gap)
		}
	}
}

func TestOnlyBeaconsFromTheLANMakeNeighboursAndStrangersAreBounded(t *testing.T) {
	s := siteOf(1, 0)
	s.Hear(0, nobody, Beacon{Log: s.log, Key: key(2)}, netip.MustParseAddrPort("192.0.2.1:1"))
	s.Hear(0, nobody, Beacon{Log: s.log + 1, Key: key(3)}, addr(3))
	if got := s.Nearby(nobody); len(got) > 0 {
		t.Errorf("these are nearby: %v", got)
	}
	if got := len(siteOf(1, 2*maxStrangers).Nearby(nobody)); got != maxStrangers {
		t.Errorf("%d strangers are nearby", got)
	}
}

func TestDevicesThatHaveForgottenEachOtherMeetWithinACheck(t *testing.T) {
	for s, last := siteOf(1, 0), time.Duration(0); last < time.Hour; last = s.Deadline() {
		if _, ok := s.Announce(last); !ok || s.Deadline()-last > timing.IdleCheck {
			t.Fatalf("after %v a lone device is silent until %v", last, s.Deadline())
		}
	}
}

func TestNeighboursAreDividedOnlyAmongSeveralLANs(t *testing.T) {
	s := siteOf(1, 2)
	s.Prefixes = append(s.Prefixes, netip.MustParsePrefix("192.168.1.1/24"), netip.MustParsePrefix("2001:db8::1/64"))
	s.Saw(0, nobody, key(1000), netip.MustParseAddrPort("[2001:db8::2]:1"))
	if lans := s.LANs(nobody); lans != nil {
		t.Errorf("one LAN with both families is %v", lans)
	}
	s.Saw(0, nobody, key(7), netip.MustParseAddrPort("192.168.1.7:1"))
	s.Saw(0, nobody, key(1001), netip.MustParseAddrPort("192.168.1.8:1"))
	if lans, want := s.LANs(nobody), [][]wire.Key{{key(1000), key(1001)}, {key(7), key(1001)}}; !reflect.DeepEqual(lans, want) {
		t.Errorf("two LANs are %v", lans)
	}
}
