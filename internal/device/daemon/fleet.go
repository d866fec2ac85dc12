package daemon

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/fleet"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// fleetWatch has a lock of its own, so that a busy replica does not make a site seem dark.
type fleetWatch struct {
	mu     sync.Mutex
	node   *fleet.Node
	around fleet.Surroundings
	// expected is the encoding of the expectations that are on disk.
	expected []byte
	inbox    chan *message
	// rememberAt is when the node's memory is next stored, and stored is set while the database holds one.
	rememberAt time.Duration
	stored     bool
}

// fleetBacklog is how many datagrams may wait. Their senders retry.
const fleetBacklog = 256

func (d *Daemon) newFleetWatch() *fleetWatch {
	cfg := fleet.Config{Release: d.cfg.Version, Scope: wire.Scope{Log: d.id.Invitation.Log}, Self: d.id.Key()}
	_, _ = rand.Read(cfg.Secret[:]) // it never fails
	return &fleetWatch{node: fleet.New(cfg, d.cfg.Clock.Now().Boot), inbox: make(chan *message, fleetBacklog)}
}

func (f *fleetWatch) survey(sources, nearby, hubs []wire.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.around = fleet.Surroundings{Sources: sources, Nearby: nearby, Hubs: hubs}
}

// enqueue runs on the port's reader.
func (f *fleetWatch) enqueue(from wire.Key, body []byte) {
	select {
	case f.inbox <- &message{from, slices.Clone(body)}:
	default:
	}
}

// watchFleet runs the node until the device stops.
func (d *Daemon) watchFleet() {
	f, timer := d.fleet, time.NewTimer(0)
	defer timer.Stop()
	d.recallSites()
	d.recallAlarms()
	go d.noteErrands()
	for {
		var effects fleet.Effects
		select {
		case <-d.done:
			return
		case m := <-f.inbox:
			f.mu.Lock()
			effects = f.node.Receive(d.cfg.Clock.Now().Boot, d.View(), m.from, m.body)
			f.mu.Unlock()
		case <-timer.C:
			var again time.Duration
			peers, unheard := d.mesh.Peers(), d.mesh.Unheard()
			f.mu.Lock()
			f.around.Peers, f.around.Lost = peers, len(peers) == 0 || unheard > 0
			f.around.Departures, f.around.Address = d.mux.Departures(), d.mux.LANAddress()
			effects, again = f.node.Tick(d.cfg.Clock.Now().Boot, d.View(), f.around)
			d.rememberSites()
			f.mu.Unlock()
			timer.Reset(again)
		}
		for _, s := range effects.Sends {
			d.mux.Send(s.To, packet.Gossip, s.Body)
		}
		if len(effects.Events) > 0 {
			d.reportAll(effects.Events)
			d.rememberAlarms()
		}
	}
}

// noteErrands has the vouchers told of the sites for which this device fetches leases.
func (d *Daemon) noteErrands() {
	d.step(func(r *replica.Replica, _ clock.Time) {
		var all []fleet.Errand
		for device, began := range r.Errands() {
			all = append(all, fleet.Errand{For: device, Began: began})
		}
		d.fleet.mu.Lock()
		defer d.fleet.mu.Unlock()
		d.fleet.node.Carry(all)
	})
}

// sparesAway is fleet.Node.Away.
func (d *Daemon) sparesAway(v *view.View, keys []wire.Key) []wire.Key {
	d.fleet.mu.Lock()
	away, effects := d.fleet.node.Away(d.cfg.Clock.Now().Boot, v, keys)
	d.fleet.mu.Unlock()
	for _, s := range effects.Sends {
		d.mux.Send(s.To, packet.Gossip, s.Body)
	}
	return away
}

const silentSitesKey, silentSitesVersion = "fleet/silent", 1

type silentSites struct {
	Version int `cbor:"1,keyasint"`
	// Time is in Unix milliseconds.
	Time  int64        `cbor:"2,keyasint"`
	Sites fleet.Memory `cbor:"3,keyasint"`
}

func (d *Daemon) recallSites() {
	d.recallExpectations()
	data, _ := d.db.Get(silentSitesKey) // without it, a silent site's leases are bounded from now
	last, err := wire.DecodeStored[silentSites](silentSitesKey, data, silentSitesVersion)
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	if d.fleet.stored = data != nil; err == nil {
		now := d.cfg.Clock.Now()
		d.fleet.node.Recall(now.Boot, d.View(), last.Sites, now.Wall.Sub(time.UnixMilli(last.Time)))
	}
}

// rememberSites writes nothing while every site is in touch. It needs the fleet's lock.
func (d *Daemon) rememberSites() {
	f, now := d.fleet, d.cfg.Clock.Now()
	if now.Boot < f.rememberAt {
		return
	}
	d.rememberExpectations()
	sites, again := f.node.Remember()
	if len(sites) > 0 {
		d.db.Keep(store.Batch{silentSitesKey: wire.Encode(silentSites{silentSitesVersion, now.Wall.UnixMilli(), sites})})
	} else if f.stored {
		d.db.Keep(store.Batch{silentSitesKey: nil})
	}
	f.rememberAt, f.stored = now.Boot+again, len(sites) > 0
}

const expectationsKey, expectationsVersion = "fleet/expected", 1

type expectations struct {
	Version int                `cbor:"1,keyasint"`
	Of      fleet.Expectations `cbor:"2,keyasint"`
}

func (d *Daemon) recallExpectations() {
	data, _ := d.db.Get(expectationsKey) // there may be none
	last, err := wire.DecodeStored[expectations](expectationsKey, data, expectationsVersion)
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	d.fleet.expected = wire.Encode(expectations{expectationsVersion, last.Of})
	if err == nil {
		d.fleet.node.Expect(d.cfg.Clock.Now().Boot, d.View(), last.Of)
	}
}

// rememberExpectations writes only a change. It needs the fleet's lock.
func (d *Daemon) rememberExpectations() {
	if data := wire.Encode(expectations{expectationsVersion, d.fleet.node.Expectations()}); !bytes.Equal(data, d.fleet.expected) {
		d.fleet.expected = data
		d.db.Keep(store.Batch{expectationsKey: data})
	}
}

const alarmsKey, alarmsVersion = "fleet/alarms", 1

type siteAlarms struct {
	Version int      `cbor:"1,keyasint"`
	Sites   []string `cbor:"2,keyasint"`
}

// recallAlarms has the node end those that are open in the log, and those that are at a webhook, which may have missed a run.
func (d *Daemon) recallAlarms() {
	data, _ := d.db.Get(alarmsKey)
	last, _ := wire.DecodeStored[siteAlarms](alarmsKey, data, alarmsVersion) // there may be none
	for _, n := range d.attention.notifiers {
		last.Sites = append(last.Sites, n.DarkSites()...)
	}
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	d.fleet.node.Inherit(last.Sites...)
}

func (d *Daemon) rememberAlarms() {
	d.fleet.mu.Lock()
	defer d.fleet.mu.Unlock()
	d.db.Keep(store.Batch{alarmsKey: wire.Encode(siteAlarms{alarmsVersion, d.fleet.node.Alarms()})})
}

func (d *Daemon) reportAll(events []view.Event) {
	d.step(func(_ *replica.Replica, now clock.Time) {
		for _, e := range events {
			e.Time = now.Wall
			d.report(e)
		}
	})
}
