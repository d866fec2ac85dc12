package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

type noLAN struct{}

func (noLAN) Near(wire.Key) bool { return false }
func (noLAN) Size() int          { return 0 }

// A mesh has listed hubs in a ring, and then a gateway and a laptop that each link to the hubs that they rank first.
type mesh struct {
	t               *testing.T
	all, hubs       []*Directory
	gateway, laptop *Directory
	now             time.Duration
	verified        map[*Directory]int
}

func endpointOf(i int) []string { return []string{fmt.Sprintf("192.0.2.%d:7100", i+1)} }

func newMesh(t *testing.T, format uint64) *mesh {
	const hubs = 20
	m, c := &mesh{t: t, verified: map[*Directory]int{}}, roster.Change{Format: format}
	var listing roster.Change
	for i := range hubs + 2 {
		key := wire.KeyFromSeed([32]byte{byte(i)}).Public()
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: fmt.Sprint("d", i), Networks: []string{fmt.Sprint("net", i)}})
		if i <= hubs {
			c.AddVouchers = append(c.AddVouchers, key)
		}
		if i < hubs && format >= rankedFormat {
			listing.AddHubs = append(listing.AddHubs, roster.Hub{Key: key, Endpoints: endpointOf(i), Weight: uint32(10 + i)})
		}
	}
	members, problems := roster.Empty().Apply(c, listing)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	for i, member := range c.Add {
		m.all = append(m.all, New(Config{
			Key: member.Key, Rand: rand.New(rand.NewPCG(uint64(i), 1)), Sign: func(b []byte) (sig wire.Sig) { return wire.Sig(slices.Repeat([]byte{b[len(b)-1]}, len(sig))) },
			Verify: func(wire.Claim) bool { m.verified[m.all[i]]++; return true },
		}, noLAN{}, 0, &view.View{Self: member.Key, Roster: members}))
	}
	m.hubs, m.gateway, m.laptop = m.all[:hubs], m.all[hubs], m.all[hubs+1]
	for i, hub := range m.hubs {
		m.link(hub, keysOf(m.hubs[(i+1)%hubs], m.hubs[(i+2)%hubs]))
		hub.Describe(Location{Open: true, Advertised: endpointOf(i)})
	}
	for _, d := range m.all[hubs:] {
		m.link(d, m.ranking(d)[:MaxHomes])
		d.Describe(Location{Homes: d.links.Sources})
	}
	m.settle()
	return m
}

func keysOf(all ...*Directory) []wire.Key {
	return lists.Map(all, func(d *Directory) wire.Key { return d.cfg.Key })
}

func (m *mesh) ranking(d *Directory) []wire.Key { return d.Rank(d.cfg.Key, keysOf(m.hubs...)) }

func (m *mesh) link(d *Directory, sources []wire.Key) {
	d.SetLinks(Links{Sources: sources, Followers: d.links.Followers})
	for _, other := range m.all {
		if other.links.Followers = lists.Without(other.links.Followers, keysOf(d)); slices.Contains(sources, other.cfg.Key) {
			other.links.Followers = append(other.links.Followers, d.cfg.Key)
		}
	}
}

func (m *mesh) settle() {
	for range 100 {
		m.now += 200 * time.Millisecond
		exchange(m.t, m.all, m.now)
	}
}

func (m *mesh) change(c roster.Change) {
	members, _ := m.laptop.view.Roster.Apply(c)
	for _, d := range m.all {
		d.At(m.now, &view.View{Self: d.cfg.Key, Roster: members})
	}
	m.settle()
}

// stranger returns a hub to which the laptop has no link.
func (m *mesh) stranger() *Directory {
	last := m.ranking(m.laptop)[len(m.hubs)-1]
	return m.hubs[slices.Index(keysOf(m.hubs...), last)]
}

func TestADeviceKnowsEveryListedHubAndVerifiesOnlyItsOwn(t *testing.T) {
	m := newMesh(t, rankedFormat)
	if known, verified := m.laptop.Reachable(), m.verified[m.laptop]; !slices.Equal(known, m.ranking(m.laptop)) || verified != MaxHomes {
		t.Errorf("it knows %d hubs, and verified %d records", len(known), verified)
	}
	for _, hub := range m.hubs {
		if holds := hub.Location(m.laptop.cfg.Key) != nil; holds != slices.Contains(m.laptop.links.Sources, hub.cfg.Key) {
			t.Errorf("a hub holds its record (%t) though it is no source, or the reverse", holds)
		}
		if !slices.Equal(hub.holders(m.laptop.cfg.Key)[:copies], m.laptop.links.Sources) {
			t.Error("a hub would look for its record elsewhere")
		}
	}
}

func TestAListedHubsRecordIsFetchedOnDemand(t *testing.T) {
	m := newMesh(t, rankedFormat)
	hub := m.stranger().cfg.Key
	asked := m.laptop.Fetch(hub)
	if m.settle(); !asked || m.laptop.Location(hub) == nil || m.laptop.Fetch(hub) {
		t.Errorf("asked: %t, and it holds %v", asked, m.laptop.Location(hub))
	}
}

func TestHubsAreToldOfAGatewayOnlyIfItLeavesItsUsualHubs(t *testing.T) {
	m := newMesh(t, rankedFormat)
	key, ranking := m.gateway.cfg.Key, m.ranking(m.gateway)
	if told := lists.Filter(m.hubs, func(d *Directory) bool { return d.Location(key) != nil }); len(told) != MaxHomes {
		t.Errorf("%d hubs hold its record", len(told))
	}
	for _, homes := range [][]wire.Key{ranking[:3], ranking[5:8], ranking[:3]} {
		m.link(m.gateway, homes)
		m.gateway.Describe(Location{Homes: homes})
		m.settle()
		if wrong := lists.Filter(m.hubs, func(d *Directory) bool { return !slices.Equal(d.Homes(key), homes) }); len(wrong) > 0 {
			t.Fatalf("%d hubs would send its packets to the wrong ones", len(wrong))
		}
	}
}

func TestAListedHubMovesWithNoChangeToTheLog(t *testing.T) {
	m := newMesh(t, rankedFormat)
	hub, moved := m.stranger(), []string{"198.51.100.1:7100"}
	hub.Describe(Location{Open: true, Advertised: moved})
	m.settle()
	late := New(m.laptop.cfg, noLAN{}, m.now, m.laptop.view) // which was off, and kept nothing
	late.SetLinks(m.laptop.links)
	told := m.laptop.Endpoints(hub.cfg.Key)
	m.all[len(m.all)-1] = late
	m.settle()
	if fetched := late.Endpoints(hub.cfg.Key); told[0] != moved[0] || fetched[0] != moved[0] {
		t.Errorf("a device that was on has it at %v, and one that was off at %v", told, fetched)
	}
}

func TestAHubThatIsNotListedStandsBy(t *testing.T) {
	m := newMesh(t, rankedFormat)
	m.gateway.Describe(Location{Open: true, Advertised: endpointOf(99), Uplink: WidestUplink})
	m.settle()
	if hubs := m.laptop.Reachable(); !slices.Equal(hubs, append(m.ranking(m.laptop), m.gateway.cfg.Key)) {
		t.Errorf("it is at %d among %d hubs", slices.Index(hubs, m.gateway.cfg.Key), len(hubs))
	}
}

func TestAHubThatIsTakenOffTheListIsForgottenOnlyIfItIsDead(t *testing.T) {
	for _, dead := range []bool{false, true} {
		m := newMesh(t, rankedFormat)
		hub := m.stranger()
		if dead {
			hub.own.record = nil // so it tells nobody
		}
		m.change(roster.Change{DropHubs: keysOf(hub)})
		for _, d := range lists.Without(m.all, []*Directory{hub}) {
			if d.Open(hub.cfg.Key) == dead {
				t.Fatalf("dead: %t, and taken for a hub: %t", dead, dead)
			}
		}
	}
}

func TestAListedHubThatLosesItsSeatIsAFormerHub(t *testing.T) {
	m := newMesh(t, rankedFormat)
	hub := keysOf(m.stranger())
	m.change(roster.Change{DropVouchers: hub})
	if d := m.laptop; !slices.Equal(d.FormerHubs(), hub) || slices.Contains(d.Reachable(), hub[0]) || len(d.Places(hub[0])) == 0 {
		t.Errorf("the former hubs are %v", d.FormerHubs())
	}
}

func TestBeforeFormat6RecordsStayWhereTheLastReleaseLooks(t *testing.T) {
	m := newMesh(t, rankedFormat-1)
	key := m.laptop.cfg.Key
	if known := m.laptop.Reachable(); len(known) != len(m.hubs) {
		t.Fatalf("it has learnt of %d hubs from their records", len(known))
	}
	for i, holder := range m.laptop.view.Roster.Anchors(key)[:copies] {
		d := m.all[slices.Index(keysOf(m.all...), holder)]
		if looksThere := i == 0 || d != m.gateway; looksThere && d.Location(key) == nil {
			t.Errorf("anchor %d lacks the record", i)
		}
	}
}

type largeLAN struct{ noLAN }

func (largeLAN) Size() int { return 3000 }

func TestALargeSiteTakesTurnsToMoveItsRecordsAtTheSwitch(t *testing.T) {
	m := newMesh(t, rankedFormat-1)
	m.link(m.laptop, keysOf(m.gateway))
	m.settle()
	holders := func() int {
		return len(lists.Filter(m.hubs, func(d *Directory) bool { return d.Location(m.laptop.cfg.Key) != nil }))
	}
	for _, hub := range m.hubs {
		delete(hub.entries, m.laptop.cfg.Key)
	}
	m.laptop.site, m.now = largeLAN{}, m.now+time.Hour
	m.change(roster.Change{Format: rankedFormat})
	early := holders()
	m.now += 5 * time.Minute
	if m.settle(); early > 0 || holders() == 0 {
		t.Errorf("%d new holders had its record at once, and %d in the end", early, holders())
	}
}

func TestARecordGetsAnotherHolderOnceAllItsHoldersAreSilent(t *testing.T) {
	m := newMesh(t, rankedFormat)
	ranking, key := m.ranking(m.laptop), m.laptop.cfg.Key
	next := m.hubs[slices.Index(keysOf(m.hubs...), ranking[copies])]
	for silent := range copies + 1 {
		m.laptop.SetLinks(Links{Sources: keysOf(m.gateway), Missing: ranking[:silent]})
		if m.settle(); (next.Location(key) != nil) != (silent == copies) {
			t.Errorf("with %d holders silent, the next has %v", silent, next.Location(key))
		}
	}
}
