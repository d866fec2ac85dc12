package delegation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
)

// A carrier is one of some devices whose links lose what is on them when they break.
type carrier struct {
	*device
	desk
	alerts *Alerts
	key    wire.Key
	links  []wire.Key
	inbox  []carried
	mesh   map[wire.Key]*carrier
}

type carried struct {
	from wire.Key
	Alert
}

func (c *carrier) Links() []wire.Key { return c.links }
func (c *carrier) Alerted(Word)      {}

func (c *carrier) SendAlert(to wire.Key, a Alert) {
	if slices.Contains(c.links, to) {
		c.mesh[to].inbox = append(c.mesh[to].inbox, carried{c.key, a})
	}
}

func (c *carrier) link(other *carrier, up bool) {
	if c == other || slices.Contains(c.links, other.key) == up {
		return
	}
	for _, ends := range [][2]*carrier{{c, other}, {other, c}} {
		if near, far := ends[0], ends[1].key; up {
			near.links = append(near.links, far)
			near.alerts.LinkUp(far)
		} else {
			near.links = lists.Without(near.links, []wire.Key{far})
			near.inbox = lists.Filter(near.inbox, func(m carried) bool { return m.from != far })
		}
	}
}

func (c *carrier) latest() Word { return append(c.alerts.Latest(), Word{})[0] }

// Links break and devices restart while a delegate raises and ends alerts. Once all are linked, each says what the latest that survives says.
func TestRandomAlertsReachEveryDevice(t *testing.T) {
	d := newDevice()
	for seed := range uint64(300) {
		random, mesh := rand.New(rand.NewPCG(seed, 0)), map[wire.Key]*carrier{}
		var all []*carrier
		for i := range byte(6) {
			c := &carrier{device: d, desk: desk{date: noon}, key: wire.Key{i + 1}, mesh: mesh}
			c.alerts, mesh[c.key], all = NewAlerts(c), c, append(all, c)
		}
		var now time.Duration
		receive := func(c *carrier, m carried) {
			if err := c.alerts.Receive(m.from, m.Alert); err != nil {
				t.Fatal(err)
			}
		}
		step := func(c *carrier) {
			for ; len(c.inbox) > 0; c.inbox = c.inbox[1:] {
				receive(c, c.inbox[0])
			}
			now += alertEvery / 5
			c.alerts.Step(now)
		}
		for serial := range int64(60) {
			switch c, other := all[random.IntN(len(all))], all[random.IntN(len(all))]; random.IntN(8) {
			case 0:
				a, _ := SignAlert(d.org.Scope, chaintest.Helpdesk, serial+1, noon.Add(time.Duration(random.IntN(2))*time.Hour), []string{"", "refused", fmt.Sprint("failed at ", serial)}[random.IntN(3)])
				receive(all[0], carried{all[0].key, a})
			case 1:
				for _, peer := range all {
					c.link(peer, false)
				}
				if c.alerts = NewAlerts(c); random.IntN(2) == 0 { // or else its disk is lost
					c.alerts.Resume()
				}
			case 2, 3, 4:
				c.link(other, random.IntN(2) > 0)
			default:
				for _, i := range random.Perm(len(all))[1:] {
					step(all[i])
				}
			}
		}
		for i, c := range all {
			c.link(all[max(i-1, 0)], true)
		}
		for i := range 20 * len(all) {
			step(all[i%len(all)])
		}
		want := slices.MaxFunc(all, func(a, b *carrier) int { return int(a.latest().Serial - b.latest().Serial) }).latest()
		for i, c := range all {
			if got := c.latest(); got != want {
				t.Fatalf("seed %d: device %d says %v, want %v", seed, i, got, want)
			}
		}
	}
}
