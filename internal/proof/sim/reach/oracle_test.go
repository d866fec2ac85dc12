package reach

import (
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/chain"
	"qmesh/internal/proof/sim/simnet"
)

// A shouter spends whatever it takes: every second it tells its LAN and every advertised
// address which orders it holds, and is told the same in return. It shares nothing with the
// product, so it shows that the oracle asks for nothing impossible, and with a habit less that it can fail.
type shouter struct {
	*Seat
	lacks string
}

// A shout says which orders its sender holds.
type shout struct {
	held  Orders
	reply bool
}

func (shout) Purpose() Purpose { return Checks }

const shoutSize = 100

func shouters(lacks string) Options {
	return Options{Size: Small, Design: Design{
		Bound: func(c Case) time.Duration {
			if c.Kind == Scarce { // the oracle knows that kind only by its longer bound
				return 20 * time.Second
			}
			return 20*time.Second - ms
		},
		Start: func(s *Seat) Device {
			d := &shouter{s, lacks}
			s.Host.Start(d)
			s.Host.WakeAt(s.Net.Now())
			return d
		},
	}}
}

func (d *shouter) shout(reply bool) shout {
	if d.Lying {
		return shout{reply: reply}
	}
	return shout{d.Held(), reply}
}

func (d *shouter) Wake() {
	d.Host.WakeAt(d.Net.Now() + time.Second + time.Duration(d.Rand.Int64N(int64(time.Second))))
	if d.lacks != "LAN" {
		d.Host.Broadcast(d.shout(true), shoutSize)
	}
	hubs := d.world.hubs
	if d.lacks == "addresses" {
		hubs = d.Contacts[:1]
	}
	for _, hub := range hubs {
		d.Host.Send(hub.Host.Endpoint(simnet.Port), d.shout(false), shoutSize)
		for _, text := range hub.Advertise {
			if to := netip.MustParseAddrPort(strings.TrimPrefix(text, "tcp://")); d.lacks != "TCP" && d.world.net.Now() > warmUp && d.missing(hub) {
				d.Net.After(3*time.Second, d.Host.Dial(to).Close)
			}
		}
	}
}

// missing peeks, to spare the uplinks: a dial is of use only if the two differ.
func (d *shouter) missing(hub *Seat) bool { return d.Held() != hub.Held() && !hub.Lying && !d.Lying }

func (d *shouter) Opened(c *simnet.Conn) { c.Send(d.shout(true), shoutSize) }

func (d *shouter) Receive(p simnet.Packet) {
	heard := p.Body.(shout)
	for o := range heard.held.All {
		d.Learn(o)
	}
	if !heard.reply {
		d.Host.Send(p.From, d.shout(true), shoutSize)
	}
}

func (d *shouter) Take(o Order, _ chain.Bundle) { d.Learn(o) }
func (*shouter) Leased() bool                   { return true }
func (*shouter) Position() uint64               { return maxOrders }
func (*shouter) Carry(*Seat)                    {}
func (*shouter) Closed(*simnet.Conn)            {}
func (*shouter) Moved()                         {}

func TestTheOracleAsksForNothingImpossible(t *testing.T) {
	t.Parallel()
	s := Batch(0, 150, 4, shouters(""), func(r Result) {
		if r.Misses[CutOff]+r.Misses[NoCrash] != "" { // it keeps to no budget
			t.Error(r)
		}
	})
	for kind := range Hidden {
		if s.Waits[kind][0].Count == 0 {
			t.Errorf("no route was %s", kind)
		}
	}
	for _, f := range faults {
		if s.Faults[f.kind] == 0 {
			t.Errorf("no seed drew %q", f.kind)
		}
	}
}

func TestTheOracleCatchesADesignThatLacksAHabit(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for _, lacks := range []string{"LAN", "TCP", "addresses"} {
		t.Run(lacks, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(150) {
				if r := Run(seed, shouters(lacks)); strings.Contains(r.Misses[CutOff], "the bound is") {
					t.Log(r)
					return
				}
			}
			t.Error("no seed missed")
		})
	}
}

func TestTheOracleCatchesABoundThatIsTooTight(t *testing.T) {
	o := shouters("")
	o.Design.Bound = func(Case) time.Duration { return 100 * ms }
	if r := Run(1, o); !strings.Contains(r.Misses[CutOff], "the bound is 100ms") {
		t.Error(r)
	}
}

func TestMeasureCountsWhatArithmeticGives(t *testing.T) {
	t.Parallel()
	// A shouter asks each of 4 vouchers every 1.5 s on average, and is answered.
	const want = 4 * 2 * (shoutSize + 28) * 86400 / 1.5
	all := Measure(1, shouters(""), Load{For: 20 * time.Second})
	lone := all[len(all)-1]
	if lone.Class != "lone laptop" || math.Abs(lone.Mean/want-1) > 0.05 || math.Abs(lone.Purposes["checks"]-lone.Mean) > 1 {
		t.Errorf("want %.1f MB a day for a lone laptop:\n%v", want/1e6, all)
	}
}
