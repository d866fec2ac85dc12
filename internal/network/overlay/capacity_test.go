package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

// roaming starts some hubs and some devices that are each alone, in a log with further members that never start.
func roaming(t *testing.T, hubs, roamers, absent int, prepare func(*device, *Surroundings)) *world {
	w := newWorld(t, slices.Repeat([]int{1}, hubs)...)
	var c roster.Change
	for i := range roamers + absent {
		name := fmt.Sprint("roamer", i)
		key := wire.Key(wire.Digest("test/1", name))
		if i < roamers {
			w.sites = append(w.sites, nil)
			w.add(hubs+i, name)
		}
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{"site0"}})
	}
	w.roster, _ = w.roster.Apply(c)
	for _, d := range w.devices {
		around := w.around(d, firstN(hubs))
		d.start(w.roster, around)
		prepare(d, &around)
		d.do(func(now time.Duration) { d.Survey(now, around) })
	}
	w.pass(2 * settling)
	return w
}

func TestCallersFollowTheHubsUplinks(t *testing.T) {
	t.Parallel()
	w := roaming(t, 12, 300, 0, func(d *device, around *Surroundings) {
		around.Uplinks = map[wire.Key]directory.Kbits{d.w.devices[0].key: 1000, d.w.devices[1].key: 100_000}
	})
	thin, wide, usual := len(w.devices[0].told.Followers), len(w.devices[1].told.Followers), len(w.devices[2].told.Followers)
	if thin > usual/5 || wide < 2*usual {
		t.Errorf("a thin hub has %d callers, a wide one %d, and one that gives no rate %d", thin, wide, usual)
	}
	d := w.devices[20]
	named := w.devices[5].key
	withPanel, _ := w.roster.Apply(roster.Change{Format: roster.LatestFormat}, roster.Change{Panel: &[]wire.Key{named}})
	if hubs := d.told.ForReplica(d.ev.Around, withPanel).Duty.Hubs; hubs[0] != named || hubs[1] != w.devices[1].key || hubs[11] != w.devices[0].key {
		t.Error("duties do not go to the named hub, then to the wide one, and last to the thin one")
	}
}

func TestAFullHubSendsCallersElsewhereAndCutsNobodyOff(t *testing.T) {
	t.Parallel()
	const hubs, room = 8, 20
	for _, full := range []int{1, hubs} {
		w := roaming(t, hubs, 200, 0, func(d *device, _ *Surroundings) {
			if d.site < full {
				d.callers.Most = room
			}
		})
		if callers := len(w.devices[0].told.Followers); full == 1 && callers > room+hubs {
			t.Errorf("the full hub has %d callers", callers)
		}
		if slices.ContainsFunc(w.devices, func(d *device) bool { return len(d.links) == 0 }) {
			t.Errorf("with %d hubs full, a device has no link", full)
		}
		w.wantBarred(w.devices[hubs].sign(), time.Second)
	}
}

func TestTheRoamersOfALargeMeshShareTheirLooksAtASilentHub(t *testing.T) {
	t.Parallel()
	const roamers, members = 100, 24_000
	w := roaming(t, 30, roamers, members-roamers, func(*device, *Surroundings) {})
	dead := w.devices[0]
	dead.off = true
	w.pass(time.Minute)
	const rounds = 2
	looks := w.count(rounds*members*timing.MemberLook, func(from, to *device, _ Send) bool { return to == dead && !from.place.Voucher })
	if looks < roamers || looks > (rounds+1)*roamers {
		t.Errorf("%d roamers looked %d times in %d rounds", roamers, looks, rounds)
	}
}
