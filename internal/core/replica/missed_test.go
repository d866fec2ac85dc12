package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
)

func keysOf(devices []*device) []wire.Key {
	return lists.SortedSet(lists.Map(devices, func(d *device) wire.Key { return d.key }))
}

// darkSite returns a gateway and two borders that are linked to each other, and a hub for each.
func (m *mesh) darkSite() (site, hubs []*device) {
	site = []*device{m.start(gateway(1)), m.start(laptop(1, 1)), m.start(laptop(1, 2))}
	hubs = []*device{m.start(gateway(2)), m.start(gateway(3)), m.start(gateway(4))}
	for i, d := range site {
		sources := append(keysOf(site[:min(i, 1)]), hubs[i].key)
		d.Survey(d.time(), lease.Surroundings{Sources: sources, Nearby: keysOf(site), Borders: keysOf(site[1:]), Hubs: keysOf(hubs)})
	}
	m.link(site[0], site[1:]...)
	m.link(hubs[0], hubs[1:]...)
	m.tamper = func(from, to *device, body []byte) []byte {
		if slices.Contains(site, from) != slices.Contains(site, to) {
			return nil
		}
		return body
	}
	return site, hubs
}

func TestAnOldLargeRemovalCrossesAnUplinkOnceAndPacked(t *testing.T) {
	for _, c := range []struct {
		laterEntries int
		// The hubs restart, or the removal names a member that the site has not heard of.
		restart, unheardOf bool
	}{{}, {laterEntries: 40}, {restart: true}, {laterEntries: 40, restart: true}, {unheardOf: true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 4, 601)
			site, hubs := m.darkSite()
			keys, _ := m.leavers(4, 601)
			most := len(keys) * len(wire.Key{}) * 2 / 3
			if c.unheardOf {
				hubs[0].take(records(m.org.Append(m.org.Add(newcomer("new")))))
				keys = lists.SortedSet(append(keys, m.org.Key("new")))
			}
			m.decide(hubs[0], keys)
			m.run(3*time.Minute, nil)
			for i := range c.laterEntries {
				hubs[0].take(records(m.org.Append(m.org.Add(newcomer(fmt.Sprint("later-", i))))))
			}
			m.await("the hubs are level", time.Minute, every((*device).atHead, hubs...))
			for _, hub := range hubs {
				if c.restart {
					hub.sync()
					hub.crash()
					hub.boot()
				}
			}
			for _, hub := range hubs {
				hub.Survey(hub.time(), lease.Surroundings{Hubs: keysOf(hubs)})
			}
			barred := every(func(d *device) bool { return lists.Every(keys, d.view.IsBarred) }, site...)
			crossed := map[replica.Kind]int{}
			m.tamper = func(from, to *device, body []byte) []byte {
				if slices.Contains(hubs, from) && slices.Contains(site, to) && !barred() {
					crossed[kindOf(body)] += len(body)
				}
				return body
			}
			for i, d := range site {
				m.link(d, hubs[i])
			}
			m.await("the site bars every key", 3*time.Second, barred)
			total := 0
			for _, bytes := range crossed {
				total += bytes
			}
			if total == 0 || total > most {
				t.Errorf("%d bytes crossed the uplink first: %v", total, crossed)
			}
			m.await("the site catches up", time.Minute, every((*device).atHead, site...))
		})
	}
}

// No piece of the checkpoint comes, as if the uplink were far too thin for it.
func TestOldTheftsDoNotWaitForTheCheckpointOfALargeRemoval(t *testing.T) {
	for _, thefts := range []int{1, 270} {
		m := newMesh(t, 4, 601)
		site, hubs := m.darkSite()
		keys, _ := m.leavers(4, 601)
		m.decide(hubs[0], keys)
		for i := range thefts {
			keys = append(keys, m.org.Key(laptop(2, 1+i)))
			m.decide(hubs[0], keys[len(keys)-1:])
		}
		for i := range 40 {
			hubs[0].take(records(m.org.Append(m.org.Add(newcomer(fmt.Sprint("later-", i))))))
		}
		m.run(3*time.Minute, nil)
		m.tamper = func(_, _ *device, body []byte) []byte {
			if kindOf(body).Unpacked() == replica.KindAnswer {
				return nil
			}
			return body
		}
		for i, d := range site {
			m.link(d, hubs[i])
		}
		m.await("the site bars every key", 10*time.Second, every(func(d *device) bool { return lists.Every(keys, d.view.IsBarred) }, site...))
	}
}

// replaceAdmins replaces a whole quorum.
func (m *mesh) replaceAdmins(hub *device) {
	for i, old := range slices.Clone(m.org.Admins[:5]) {
		hub.take(records(m.org.Append(m.org.Change(roster.Change{AddAdmins: []roster.Admin{m.org.Admin(fmt.Sprint("successor", i))}}))))
		hub.take(records(m.org.Append(m.org.Change(roster.Change{DropAdmins: []wire.Key{old.Public()}}))))
	}
}

// No answer comes, so nor does the checkpoint.
func TestRemovalsByUnheardOfAdminsDoNotWaitForTheCheckpoint(t *testing.T) {
	m := newMesh(t, 4, 601)
	site, hubs := m.darkSite()
	m.replaceAdmins(hubs[0])
	keys, _ := m.leavers(4, 601)
	m.decide(hubs[0], keys)
	keys = append(keys, m.org.Key(laptop(2, 1)))
	m.decide(hubs[0], keys[len(keys)-1:])
	for i := range 40 {
		hubs[0].take(records(m.org.Append(m.org.Add(newcomer(fmt.Sprint("later-", i))))))
	}
	m.run(3*time.Minute, nil)
	m.tamper = func(_, _ *device, body []byte) []byte {
		if kindOf(body).Unpacked() == replica.KindAnswer {
			return nil
		}
		return body
	}
	for i, d := range site {
		m.link(d, hubs[i])
	}
	m.await("the site bars every key", 10*time.Second, every(func(d *device) bool { return lists.Every(keys, d.view.IsBarred) }, site...))
	wantNothingWaits := func(when string) {
		for _, b := range []chain.Bundle{site[1].Ledger().Snapshot(), site[1].Ledger().Salvage(), site[1].Ledger().Export(false)} {
			if tool, err := chain.Load(b, m.org.Scope.Scheme); err != nil || tool.Undecided() {
				t.Errorf("%s, a tool cannot read the log, or sees an incomplete order: %v", when, err)
			}
		}
	}
	wantNothingWaits("before a restart")
	site[1].sync()
	site[1].crash()
	site[1].boot()
	wantNothingWaits("after one")
	if !lists.Every(keys, site[1].view.IsBarred) || len(site[1].Outdated()) > 0 {
		t.Error("a restart has lost the bars, or taken them for outdated")
	}
	m.tamper = nil
	m.link(site[1], site[0])
	m.await("the site catches up", time.Minute, every((*device).atHead, site...))
}

// An answer would take the uplink for a minute, so nothing that is sent behind one arrives.
func TestRemovalsDoNotWaitBehindALargeEnrolment(t *testing.T) {
	enrol := func(m *mesh, hub *device, name string, count int) (keys []wire.Key) {
		var devices []chaintest.Device
		for i := range count {
			devices, keys = append(devices, newcomer(fmt.Sprint(name, i))), append(keys, m.org.Key(fmt.Sprint(name, i)))
		}
		hub.take(records(m.org.Append(m.org.Add(devices...))))
		return keys
	}
	steal := func(m *mesh, hub *device, count int) (keys []wire.Key) {
		for i := range count {
			keys = append(keys, m.org.Key(laptop(2, 1+i)))
			m.decide(hub, keys[i:])
		}
		return keys
	}
	for name, missed := range map[string]func(m *mesh, hub *device) []wire.Key{
		"old thefts": func(m *mesh, hub *device) []wire.Key {
			keys := steal(m, hub, 40)
			for i := range 33 {
				enrol(m, hub, fmt.Sprint("later-", i, "-"), 1)
			}
			return keys
		},
		"a long list with new members": func(m *mesh, hub *device) []wire.Key {
			known, _ := m.leavers(4, 101)
			m.decide(hub, lists.SortedSet(append(enrol(m, hub, "new-", 50), known...)))
			return known
		},
		"a theft after a change of admins": func(m *mesh, hub *device) []wire.Key {
			m.replaceAdmins(hub)
			return steal(m, hub, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 4, 101)
			site, hubs := m.darkSite()
			keys := missed(m, hubs[0])
			enrol(m, hubs[0], "many-", 800)
			m.run(3*time.Minute, nil)
			for _, hub := range hubs {
				hub.Survey(hub.time(), lease.Surroundings{Hubs: keysOf(hubs)})
			}
			full := false
			m.tamper = func(from, to *device, body []byte) []byte {
				if slices.Contains(hubs, from) && slices.Contains(site, to) {
					if full = full || kindOf(body).Unpacked() == replica.KindAnswer && len(body) > 32<<10; full {
						return nil
					}
				}
				return body
			}
			for i, d := range site {
				m.link(d, hubs[i])
			}
			m.await("the site bars every key", 10*time.Second, every(func(d *device) bool { return lists.Every(keys, d.view.IsBarred) }, site...))
			m.tamper = nil
			m.await("the site catches up", time.Minute, every((*device).atHead, site...))
		})
	}
}

// The gateway has the new admins from a piece that barred nobody. Then a theft is signed, and the uplink fails again.
func TestAGatewayPassesOnTheStepsThatAnOrderNeeds(t *testing.T) {
	m := newMesh(t, 4, 601)
	site, hubs := m.darkSite()
	m.replaceAdmins(hubs[0])
	for i := range 40 {
		hubs[0].take(records(m.org.Append(m.org.Add(newcomer(fmt.Sprint("later-", i))))))
	}
	m.run(time.Minute, nil)
	piece := hubs[0].Ledger().Answer(site[0].Ledger().Want(), 1<<20)
	piece.Checkpoint.Parts = piece.Checkpoint.Parts[:1]
	site[0].take(piece)
	stolen := []wire.Key{m.org.Key(laptop(2, 1))}
	m.decide(hubs[0], stolen)
	if err := site[0].hear(hubs[0].key, hubs[0].urgent[len(hubs[0].urgent)-1].Body); err != nil || site[0].atHead() {
		t.Fatalf("it refuses the order, or has caught up: %v", err)
	}
	m.await("the site bars the key", time.Second, every(func(d *device) bool { return d.view.IsBarred(stolen[0]) }, site...))
}

// The gateway has the new admins' entries and their order, and then loses its uplink.
func TestABarByUnheardOfAdminsTravelsByFileAndAfterARestart(t *testing.T) {
	for _, restart := range []bool{false, true} {
		m := newMesh(t, 4, 3)
		gw, byLink, hub := m.start(gateway(1)), m.start(laptop(1, 1)), m.start(gateway(2))
		byFile, besideFile := m.start(gateway(3)), m.start(laptop(3, 1))
		sites := map[*device]int{gw: 1, byLink: 1, hub: 2, byFile: 3, besideFile: 3}
		m.tamper = func(from, to *device, body []byte) []byte {
			if sites[from] != sites[to] {
				return nil
			}
			return body
		}
		m.link(byFile, besideFile)
		m.replaceAdmins(hub)
		stolen := m.org.Key(laptop(2, 1))
		bars := func(d *device) bool { return d.view.IsBarred(stolen) }
		m.decide(hub, []wire.Key{stolen})
		gw.take(chain.Bundle{Checkpoint: hub.Ledger().StepsToAdmins(1)})
		if err := gw.hear(hub.key, hub.urgent[len(hub.urgent)-1].Body); err != nil || !bars(gw) {
			t.Fatalf("the gateway has not barred the key: %v", err)
		}
		if restart {
			gw.sync()
			gw.crash()
			gw.boot()
		}
		for _, b := range []chain.Bundle{gw.Ledger().Snapshot(), gw.Ledger().Salvage()} {
			if tool, err := chain.Load(b, m.org.Scope.Scheme); err != nil || !tool.Barred(stolen) || len(tool.Signed(stolen)) == 0 {
				t.Errorf("a tool does not see the removal: %v", err)
			}
		}
		if _, err := byFile.try(gw.Ledger().Export(false)); err != nil || !bars(byFile) {
			t.Errorf("a file does not bring the bar: %v", err)
		}
		m.await("the file's reader passes the bar on", time.Second, every(bars, besideFile))
		m.link(byLink, gw)
		m.await("the gateway passes the bar on", time.Second, every(bars, byLink))
		m.tamper = nil
		m.link(gw, hub)
		m.await("the gateway catches up", time.Minute, every((*device).atHead, gw))
		gw.sync()
		gw.crash()
		if gw.boot(); gw.Ledger().StepsAhead() != nil || gw.Ledger().Wants() {
			t.Error("the steps have outlived their use")
		}
	}
}
