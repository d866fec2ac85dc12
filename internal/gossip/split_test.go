package gossip

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A country is reachable gateways, each on a network of its own, and a clinic's laptops beside the first.
type country struct {
	*lan
	gateways []*host
	// plain are the laptops that are no scouts.
	plain []*host
	// These are under the lan's lock. sent counts the packets that plain laptops send off site.
	cut  func(a, b *host) bool
	sent int
}

// newCountry starts every host. The gateways from the nth on are cut off from the start.
func newCountry(t *testing.T, gateways, n int) *country {
	const laptops = 9
	c := &country{lan: &lan{t: t}}
	var change roster.Change
	for i := range gateways + laptops {
		name, site := fmt.Sprint("d", i), 0
		h := c.add(name)
		if i < gateways {
			site, change.AddVouchers = i, append(change.AddVouchers, h.key)
		}
		h.addr = netip.MustParseAddrPort(fmt.Sprintf("198.18.%d.%d:41820", site, i+1))
		if i < gateways {
			c.hints = append(c.hints, path.Hint{Key: h.key, Addrs: []string{h.addr.String()}})
		}
		change.Add = append(change.Add, roster.Member{Key: h.key, Tunnel: wire.TunnelKey(h.key), Name: name, Networks: []string{fmt.Sprint("site", site)}})
	}
	var problems []error
	if c.roster, problems = roster.Empty().Apply(change); len(problems) > 0 {
		t.Fatal(problems)
	}
	c.gateways = c.hosts[:gateways]
	c.plain = slices.SortedFunc(slices.Values(c.hosts[gateways:]), func(a, b *host) int { return a.key.Compare(b.key) })[3:]
	c.split(n, nil)
	c.lose(func(from, to *host, _ []byte) bool {
		if slices.Contains(c.plain, from) && slices.Contains(c.gateways[1:], to) {
			c.sent++
		}
		return c.cut(from, to) || c.cut(to, from)
	})
	for _, h := range c.hosts {
		h.start()
	}
	return c
}

// split parts the gateways from the nth on from everyone else but one host.
func (c *country) split(n int, but *host) {
	c.hosts[0].note(func() {
		far := c.gateways[n:]
		c.cut = func(a, b *host) bool { return a != but && !slices.Contains(far, a) && slices.Contains(far, b) }
	})
}

// sentIn counts what the plain laptops send off site in the time to come.
func (c *country) sentIn(d time.Duration) (sent int) {
	c.hosts[0].note(func() { c.sent = 0 })
	time.Sleep(d)
	c.hosts[0].note(func() { sent = c.sent })
	return sent
}

// linksFrom counts h's links to the gateways from the nth on.
func (c *country) linksFrom(n int, h *host) int {
	return len(slices.DeleteFunc(slices.Clone(c.gateways[n:]), func(g *host) bool { return h.link(g.key) == nil }))
}

// settled is long enough for every device to have published its record and met its LAN.
const settled = 90 * time.Second

func TestALaptopThatIsLetThroughLinksAcrossASplit(t *testing.T) {
	t.Parallel()
	for _, near := range []int{7, 11} {
		synctest.Test(t, func(t *testing.T) {
			c := newCountry(t, 16, 16)
			time.Sleep(settled)
			h := c.plain[0]
			c.split(near, h)
			if time.Sleep(25 * time.Second); c.linksFrom(near, h) == 0 {
				t.Errorf("with %d sites on its side, it has no link across", near)
			}
			if time.Sleep(2 * leadFor); c.linksFrom(near, h) == 0 || c.linksFrom(1, h) > maxNamed {
				t.Errorf("later it has %d links off site, %d of them across", c.linksFrom(1, h), c.linksFrom(near, h))
			}
			c.split(16, nil)
			if time.Sleep(leadFor + 2*idleReview); c.linksFrom(1, h) > 0 {
				t.Error("it keeps a link off site long after the heal")
			}
		})
	}
}

func TestAGatewayThatLostNoLinkHearsOfASplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 24, 24)
		time.Sleep(settled)
		gateway, h := c.gateways[0], c.plain[0]
		near := slices.DeleteFunc(slices.Clone(c.gateways), func(g *host) bool { return g != gateway && gateway.link(g.key) == nil })
		far := slices.DeleteFunc(slices.Clone(c.gateways), func(g *host) bool { return slices.Contains(near, g) })
		h.note(func() {
			c.cut = func(a, b *host) bool { return a != h && !slices.Contains(far, a) && slices.Contains(far, b) }
		})
		time.Sleep(28 * time.Second)
		if !slices.ContainsFunc(far, func(g *host) bool { return h.link(g.key) != nil }) {
			t.Error("its laptop has no link across")
		}
	})
}

func TestASplitCostsALaptopOnePacketIn10sAndItsHealNoLink(t *testing.T) {
	t.Parallel()
	for phase := 0; phase < 10; phase += 3 {
		synctest.Test(t, func(t *testing.T) {
			c := newCountry(t, 12, 12)
			time.Sleep(settled)
			c.split(5, nil)
			time.Sleep(settled + time.Duration(phase)*time.Second)
			if sent, want := c.sentIn(time.Minute), 6*len(c.plain); sent < want-len(c.plain) || sent > want {
				t.Errorf("%d packets in a minute, want %d", sent, want)
			}
			c.split(12, nil)
			time.Sleep(20 * time.Second)
			if sent := c.sentIn(time.Minute); sent > 0 || slices.ContainsFunc(c.plain, func(h *host) bool { return c.linksFrom(1, h) > 0 }) {
				t.Errorf("after the heal, a laptop has a link off site, or they sent %d packets", sent)
			}
		})
	}
}

func TestAFewDeadGatewaysSendNobodyLooking(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 20, 20)
		time.Sleep(settled)
		c.split(15, nil)
		if sent := c.sentIn(10 * time.Minute); sent > 0 {
			t.Errorf("laptops sent %d packets off site", sent)
		}
	})
}

func TestGatewaysThatAreSlowToStartAreASplitOnlyAfterAMinute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 16, 7)
		h := c.plain[0]
		c.split(7, h)
		time.Sleep(startingUp - time.Second)
		h.mu.Lock()
		told := len(h.tips)
		h.mu.Unlock()
		if told > 0 {
			t.Error("it was told of a split")
		}
		if time.Sleep(10 * time.Second); c.linksFrom(7, h) == 0 {
			t.Error("it has no link across")
		}
	})
}

func notice(targets ...*host) []byte {
	var named []path.Target
	for _, h := range targets {
		named = append(named, path.Target{Key: h.key, Addr: h.addr})
	}
	return append([]byte{split}, wire.Encode(named)...)
}

func TestAFalseSplitCostsLittle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 16, 16)
		time.Sleep(settled)
		lie := func(d time.Duration, named func(elapsed time.Duration) []*host) {
			for elapsed := time.Duration(0); elapsed < d; elapsed += 100 * time.Millisecond {
				c.plain[0].receiveKnock(c.gateways[0].key, notice(named(elapsed)...))
				c.plain[0].receiveKnock(c.gateways[0].key, []byte{cross})
				time.Sleep(100 * time.Millisecond)
			}
		}
		c.split(13, nil)
		c.sentIn(0)
		lie(time.Minute, func(time.Duration) []*host { return c.gateways[13:] })
		c.hosts[0].note(func() {
			if most := maxNamed + int(time.Minute/pingEvery); c.sent == 0 || c.sent > most {
				t.Errorf("600 notices drew %d packets, want at most %d", c.sent, most)
			}
		})
		c.plain[0].note(func() { c.plain[0].ups = 0 })
		lie(leadFor, func(elapsed time.Duration) []*host { return c.gateways[1+elapsed/(30*time.Second):][:maxNamed] })
		c.plain[0].note(func() {
			if ups := c.plain[0].ups; ups != maxNamed {
				t.Errorf("naming 12 live vouchers drew %d links, want %d", ups, maxNamed)
			}
		})
	})
}

func TestWhoseWordOfASplitCounts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 8, 8)
		time.Sleep(settled)
		h, caller, named := c.plain[0], c.gateways[1], c.gateways[2]
		caller.Invite(h.key)
		if time.Sleep(settled); h.link(caller.key) == nil {
			t.Fatal("the voucher has no link to the laptop")
		}
		neighbour := c.hosts[slices.IndexFunc(c.hosts, func(o *host) bool { return !slices.Contains(c.gateways, o) && h.link(o.key) != nil })]
		for _, n := range []struct {
			name string
			from *host
			body []byte
			want bool
		}{
			{"a laptop", neighbour, notice(named), false},
			{"a voucher with no link", c.gateways[3], notice(named), false},
			{"a voucher that dialled in", caller, notice(named), false},
			{"the gateway, naming nobody", c.gateways[0], notice(), false},
			{"the gateway, naming too many", c.gateways[0], notice(c.gateways[2:]...), false},
			{"the gateway, cut short", c.gateways[0], notice(named)[:20], false},
			{"the gateway", c.gateways[0], notice(named), true},
		} {
			h.receiveKnock(n.from.key, n.body)
			if time.Sleep(time.Second); h.cfg.Mux.Answered(named.key, time.Second) != n.want {
				t.Errorf("%s: pinged is %v", n.name, !n.want)
			}
		}
	})
}

func TestAGatewayThatAloneIsCutOffSendsOnlyAFewAcross(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 12, 12)
		time.Sleep(settled)
		gateway := c.gateways[0]
		kept := slices.IndexFunc(c.gateways, func(g *host) bool { return gateway.link(g.key) != nil })
		gateway.note(func() {
			c.cut = func(a, b *host) bool { return a == gateway && b != c.gateways[kept] && slices.Contains(c.gateways, b) }
		})
		time.Sleep(settled)
		sent := slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool {
			h.mu.Lock()
			defer h.mu.Unlock()
			return h.tips[gateway.key] == nil || len(h.tips[gateway.key].leads) == 0
		})
		if len(sent) != maxSentAcross {
			t.Errorf("it sent %d across", len(sent))
		}
	})
}

func TestVouchersThatAnswerByTurnsAreNoSplit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 17, 17)
		time.Sleep(settled)
		gateway, h := c.gateways[0], c.plain[0]
		// A third of them answer each round. Its links are spared, since each loss of one would start a new run of rounds.
		unlinked := slices.DeleteFunc(slices.Clone(c.gateways[1:]), func(g *host) bool { return gateway.link(g.key) != nil })
		gateway.note(func() {
			c.cut = func(a, b *host) bool {
				i := int64(slices.Index(unlinked, b))
				return a == gateway && i >= 0 && i%3 != time.Now().Unix()/5%3
			}
		})
		gateway.warned.Store(true)
		gateway.Review()
		told := func() time.Time {
			h.mu.Lock()
			defer h.mu.Unlock()
			return h.tips[gateway.key].pinged
		}
		time.Sleep(roundEvery)
		first := told()
		if time.Sleep(3 * roundEvery); told() != first {
			t.Error("its laptops are still pinging")
		}
	})
}

func TestAnAnswerFromBeforeASplitIsNoWayAcross(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCountry(t, 8, 8)
		time.Sleep(settled)
		h, teller, named := c.plain[0], c.gateways[0], c.gateways[7]
		h.cfg.Mux.Ping(path.Target{Key: named.key, Addr: named.addr})
		time.Sleep(time.Second)
		c.split(7, nil)
		h.receiveKnock(teller.key, notice(named))
		time.Sleep(time.Second)
		teller.mu.Lock()
		defer teller.mu.Unlock()
		if len(teller.sentAcross) > 0 {
			t.Error("it took one of the few places")
		}
	})
}
