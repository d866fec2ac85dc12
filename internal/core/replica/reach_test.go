package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/roster"
)

// quarantinedSite has six phones, of which each admin may suspend two.
func quarantinedSite(t *testing.T, signatures int) (s *tieredSite, phones []wire.Key) {
	s = newTieredSite(t, func(o *chaintest.Org) roster.Change {
		var added []chaintest.Device
		for i := range 6 {
			added = append(added, chaintest.Device{Name: fmt.Sprint("phone-", i), Networks: []string{"clinic-1"}, Tags: []string{"phone"}})
			phones = append(phones, o.Key(added[i].Name))
		}
		return o.Add(added...)
	}, func(o *chaintest.Org) roster.Change {
		return o.Change(roster.Change{Quarantine: &roster.Quarantine{Signatures: signatures, Most: 2, Tags: []string{"phone"}}})
	})
	return s, phones
}

func TestALightDeviceSuspendsJustWhatAFullOneDoes(t *testing.T) {
	for seed := range uint64(12) {
		s, phones := quarantinedSite(t, 1+int(seed%2))
		crowd, _ := s.crowd()
		draw := rand.New(rand.NewPCG(seed, 0))
		for step := range 8 {
			keys := []wire.Key{phones[draw.IntN(len(phones))]}
			if draw.IntN(3) == 0 {
				keys = slices.SortedFunc(slices.Values(append(keys, crowd[:200]...)), wire.Key.Compare)
			}
			_, _ = s.hub.try(chain.Bundle{Orders: []chain.Order{s.org.Order(keys, s.org.Admins[draw.IntN(3)])}}) // it may be a repeat
			s.run(5*time.Second, nil)
			if got, want := s.lower.Ledger().Suspended(), s.hub.Ledger().Suspended(); !slices.Equal(got, want) || !s.lower.Light() {
				t.Fatalf("seed %d, step %d: it suspends %d devices and the hub %d, or it is not light", seed, step, len(got), len(want))
			}
		}
	}
}

func TestAStartingDeviceHearsOfASuspensionBeforeItOpensItsTunnels(t *testing.T) {
	s, phones := quarantinedSite(t, 1)
	s.link(s.hub, s.start(gateway(3)), s.start(gateway(4)))
	s.upper.crash()
	s.hub.take(chain.Bundle{Orders: []chain.Order{s.org.Order(phones[:1], s.org.Admins[0])}})
	s.run(time.Minute, nil)
	s.upper.boot()
	s.upper.Survey(s.upper.time(), lease.Surroundings{Sources: []wire.Key{s.gateway.key, s.hub.key, s.border.key}})
	s.upper.drain()
	s.await("it opens its tunnels", 2*time.Second, func() bool { return !s.upper.view.Syncing })
	if !s.upper.view.IsSuspended(phones[0]) {
		t.Error("it serves the suspended phone")
	}
}

func TestALongListCrossesASitesUplinkOnce(t *testing.T) {
	s := newTieredSite(t)
	other := s.start(gateway(3))
	s.place(s.gateway, 0, false, other)
	s.link(other, s.hub)
	s.run(time.Second, nil)
	keys, barred := s.crowd()
	copies := 0
	s.tamper = func(from, to *device, body []byte) []byte {
		if (from == s.hub || from == other) && (to == s.gateway || to == s.border) {
			copies += len(body) / (len(keys) * len(wire.Key{}))
		}
		return body
	}
	s.hub.take(s.org.Removal(keys, s.org.Admins[:5]...))
	s.await("all bar the keys", time.Second, every(barred, s.devices...))
	if s.run(time.Minute, nil); copies != 1 {
		t.Errorf("the list crossed %d times", copies)
	}
}

func TestABorderFetchesALongListThatItsGatewayWithholds(t *testing.T) {
	for _, mute := range []bool{false, true} {
		s := newTieredSite(t)
		s.tamper = func(from, to *device, body []byte) []byte {
			if from == s.gateway && (mute || to != s.hub) {
				return nil
			}
			return body
		}
		keys, barred := s.crowd()
		s.hub.take(s.org.Removal(keys, s.org.Admins[:5]...))
		canAsk := slices.DeleteFunc(slices.Clone(s.devices), func(d *device) bool { return mute && d == s.gateway })
		s.await("all bar the keys", 11*time.Second, every(barred, canAsk...))
	}
}

func TestABorderWaitsWhileItsGatewayDrawsALongListButNotForEver(t *testing.T) {
	for bytesPerSecond, want := range map[int]int{2400: 0, 1200: 1} {
		s := newTieredSite(t)
		s.thin(s.gateway, bytesPerSecond, s.hub)
		s.place(s.gateway, 0, false, s.hub)
		s.link(s.gateway, s.border, s.upper)
		s.run(time.Minute, nil)
		keys, barred := s.crowd()
		slow, copies := s.tamper, 0
		s.tamper = func(from, to *device, body []byte) []byte {
			if from == s.hub && to == s.border {
				copies += len(body) / (len(keys) * len(wire.Key{}))
			}
			return slow(from, to, body)
		}
		s.hub.take(s.org.Removal(keys, s.org.Admins[:5]...))
		if s.await("all bar the keys", 21*time.Second, every(barred, s.devices...)); copies != want {
			t.Errorf("at %d bytes a second the border drew %d copies, want %d", bytesPerSecond, copies, want)
		}
	}
}

func TestALongListThatNoHubOffersIsNotLeftToTheGateway(t *testing.T) {
	s := newTieredSite(t)
	partner := s.start(laptop(2, 1))
	s.link(partner, s.border)
	s.run(time.Second, nil)
	keys, barred := s.crowd()
	partner.take(s.org.Removal(keys, s.org.Admins[:5]...))
	s.await("it bars the keys", time.Second, every(barred, s.border))
}

func TestALongListIsFetchedFromAMemberWithNoLink(t *testing.T) {
	m := newMesh(t, 3, 4)
	holder, d := m.start(laptop(1, 1)), m.start(laptop(2, 1))
	keys, barred := m.crowd()
	holder.take(m.org.Removal(keys, m.org.Admins[:5]...))
	_ = d.hear(holder.key, holder.urgent[0].Body) // it lacks the list
	m.await("it bars the keys", 10*hop, every(barred, d))
}

func TestABarFromACheckpointReachesTheLANBeforeTheRestOfIt(t *testing.T) {
	m := newMesh(t, 4, 4)
	g, upper, lower := m.start(gateway(1)), m.start(laptop(1, 1)), m.start(laptop(1, 2))
	m.link(upper, g, lower)
	m.run(time.Second, nil)
	m.org.Append(m.org.Remove(laptop(1, 3)))
	m.inventory()
	m.org.Fill(40, 0)
	hub := m.start(gateway(2))
	barred := func(d *device) bool { return d.view.IsBarred(m.org.Key(laptop(1, 3))) }
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == hub && (to != g || barred(g)) {
			return nil
		}
		return body
	}
	m.link(g, hub)
	if m.await("the site bars the key", time.Second, every(barred, g, upper, lower)); g.atHead() {
		t.Error("the whole checkpoint came")
	}
}

func TestASuspensionSaysWhomItSuspendsAndARemovalDoesNot(t *testing.T) {
	s, phones := quarantinedSite(t, 1)
	s.hub.urgent = nil
	s.hub.take(chain.Bundle{Orders: []chain.Order{s.org.Order(phones[:1], s.org.Admins[0])}})
	s.hub.take(s.org.Removal(phones[1:2], s.org.Admins[1:6]...))
	if u := s.hub.urgent; len(u) != 2 || !slices.Equal(u[0].Suspends, phones[:1]) || u[1].Suspends != nil {
		t.Errorf("the hub spread %+v", u)
	}
}
