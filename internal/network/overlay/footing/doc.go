// Package footing judges how well a device's sources serve it, whether it is in
// the main part of the mesh, and which hubs its followers should look for.
package footing

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// A Footing is how well a device's own sources serve it.
//
//	Served --too few hubs answer--> Short --none does--> Offline
//	  | ^                            | ^                   |
//	  | +---------enough do----------+ +-----one does------+
//	  |
//	  +--every source owes an answer, from any footing--> Stranded --one is heard--> one of the above
type Footing uint8

// The footings.
const (
	Served Footing = iota
	Short
	Offline
	Stranded
)

// An Alarm is what a device's neighbours ask of it.
//
//	         +--a border, while another on its LAN lacks hubs--------------------> Warned
//	Calm <---+
//	         +--any other device, while its site is lost or has under M hubs----> Enlisted
type Alarm uint8

// The alarms.
const (
	Calm Alarm = iota
	// Warned: its own hubs may be lying that all is well.
	Warned
	// Enlisted: its site needs any way out that it may have.
	Enlisted
)

// A Verdict is how a device stands.
type Verdict struct {
	Footing Footing
	Alarm   Alarm
	// Lost is set while too few hubs are in reach to be sure that this is the main part of the mesh.
	Lost bool
	// StrandedAt is when it was last stranded, or pace.Never.
	StrandedAt time.Duration
	// Silent holds the hubs that its followers should look for. It has held some since SilentSince.
	Silent      datagram.HubSet
	SilentSince time.Duration
}

// A Judge keeps the Verdict up to date, and has the followers told when it changes.
type Judge struct {
	ev     *event.Context
	peers  *peers.Table
	hubs   *hubs.List
	place  *place.Place
	review *place.Review
	names  *Names

	verdict Verdict
	// touchedAt is when the device was last sure to be in touch with the main part. Since an outage, it is in doubt until sureAt.
	touchedAt, sureAt time.Duration
	// The followers have yet to hear of a change in what its checks say if unannounced is set.
	unannounced, announcedLost bool
	announcedAt                time.Duration
}

// NewJudge returns that of a device that has just started.
func NewJudge(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, review *place.Review, names *Names) *Judge {
	return &Judge{
		ev: ev, peers: table, hubs: list, place: at, review: review, names: names,
		verdict: Verdict{StrandedAt: pace.Never}, touchedAt: ev.Now, announcedAt: event.LongAgo,
	}
}

// Verdict is the last that Update reached.
func (j *Judge) Verdict() Verdict { return j.verdict }

// Update works out the Verdict. A busy device has less patience with its sources.
func (j *Judge) Update(busy bool) {
	j.noteTouch()
	j.setFooting(j.findFooting(busy))
	if lost := j.findLost(); lost != j.verdict.Lost {
		j.verdict.Lost, j.unannounced = lost, true
		j.review.Rechoose()
	}
	j.setSilent(j.names.findSilent())
	alarm := j.findAlarm()
	if (alarm == Enlisted) != (j.verdict.Alarm == Enlisted) {
		j.review.Rechoose()
	}
	j.verdict.Alarm = alarm
	j.tellFollowers()
}

// InTouch reports whether the device hears from the main part of the mesh.
func (j *Judge) InTouch() bool { return !j.verdict.Lost || j.hasSoundHub() }

func (j *Judge) hasSoundHub() bool { return slices.ContainsFunc(j.place.Far, j.peers.Sound) }

// Unheard returns for how long it has not, or 0.
func (j *Judge) Unheard(now time.Duration) time.Duration {
	if j.InTouch() {
		return 0
	}
	return now - j.touchedAt
}

// noteTouch ends an outage on a hub's word, or once it has seemed over for a Pass. A device that chooses
// its sources afresh, as after a move, lacks none for a moment, and tells its neighbours that it is not lost.
func (j *Judge) noteTouch() {
	switch {
	case !j.InTouch():
		j.sureAt = j.ev.Now + timing.Pass
	case j.ev.Now >= j.sureAt, j.hasSoundHub():
		j.touchedAt = j.ev.Now
	}
}

// FindingOut reports whether this device is no voucher, has only just started or moved, and has yet to hear from those that it goes by.
func (j *Judge) FindingOut() bool {
	switch {
	case j.ev.Now-j.ev.MovedAt > 2*timing.Pass, j.ev.View.IsVoucher(j.ev.View.Self):
		return false
	case j.place.Border:
		return !slices.ContainsFunc(j.place.Far, j.peers.Lately)
	}
	return !slices.ContainsFunc(j.place.LowerSources(j.ev), j.peers.Lately)
}

// findLost reports whether the hubs in reach are no quorum: more than half, even if the liars among them answer on both
// sides of a cut. So at most one part of a partition is not lost. A device that is no border goes by its neighbours.
func (j *Judge) findLost() bool {
	switch {
	case !j.ev.Member(), len(j.hubs.Others()) == 0:
		return false
	case !j.place.Border:
		return j.neighboursAreLost()
	case j.place.Hubless():
		return true
	}
	all, missing := j.hubs.Len(), peers.Count(j.hubs.Others(), j.outOfReach)
	return 2*(all-missing) <= all+min(j.ev.View.Roster.Authority().M()-1, (all-1)/3)
}

func (j *Judge) neighboursAreLost() bool {
	lost := func(p *peers.Peer) bool { return p.Said.Lost }
	if !slices.ContainsFunc(j.place.Sources, lost) {
		return false
	}
	lower := j.place.LowerSources(j.ev)
	return len(lower) > 0 && lists.Every(lower, lost)
}

// outOfReach reports whether a hub is. Only a hub asks them all, so any other device goes by its sources' word on those beyond its LAN.
func (j *Judge) outOfReach(hub *peers.Peer) bool {
	switch {
	case j.hubs.HasSelf():
		return hub.Silent()
	case hub.Silent() && j.ev.Near(hub.Key):
		return true
	}
	return j.names.Named(hub) && !j.peers.Lately(hub)
}

func (j *Judge) findAlarm() Alarm {
	switch {
	case j.place.Border && j.names.neighbourLacks():
		return Warned
	case j.place.Border:
		return Calm
	case j.verdict.Lost, j.leavesTooFew(j.verdict.Silent):
		return Enlisted
	}
	return Calm
}

// leavesTooFew reports whether some hubs are silent, and the rest may all be lying.
func (j *Judge) leavesTooFew(silent datagram.HubSet) bool {
	unnamed := func(hub *peers.Peer) bool { return !j.hubs.In(silent, hub) }
	return len(silent) > 0 && peers.Count(j.hubs.Others(), unnamed) < j.ev.View.Roster.Authority().M()
}

// setSilent has a change announced. That a hub is back can wait for another hub's next check.
func (j *Judge) setSilent(set datagram.HubSet) {
	v, news := &j.verdict, set
	if j.hubs.HasSelf() {
		news = v.Silent.Union(set)
	}
	if !bytes.Equal(news, v.Silent) {
		j.Announce()
	}
	if len(v.Silent) == 0 {
		v.SilentSince = j.ev.Now
	}
	v.Silent = set
}

// SilentFor returns the hubs that a check names to a peer. A device that is no border
// only repeats what its sources say, which would come back to them as a second witness.
func (j *Judge) SilentFor(p *peers.Peer) datagram.HubSet {
	var told bool
	switch {
	case len(j.verdict.Silent) == 0:
	case !j.place.Border:
		told = j.peers.FollowsOnLAN(p)
	case j.hubs.HasSelf(), j.ev.Near(p.Key):
		told = j.peers.Neighbour(p)
	}
	if !told {
		return nil
	}
	return j.verdict.Silent
}

// Announce has the next Update check the followers, as what this device's checks say has changed.
func (j *Judge) Announce() { j.unannounced = true }

// tellFollowers does so at most once a second.
func (j *Judge) tellFollowers() {
	if !j.unannounced || !j.ev.Due(j.announcedAt+time.Second) {
		return
	}
	for _, p := range j.peers.All() {
		if j.peers.Follows(p) && !j.canWait(p) {
			j.peers.Prompt(p)
		}
	}
	j.unannounced, j.announcedAt, j.announcedLost = false, j.ev.Now, j.verdict.Lost
}

// canWait reports whether a hub leaves a caller to hear of silent hubs by its link, or at its next check.
// The lone devices of a large mesh take half a minute or more to look for one anyway.
func (j *Judge) canWait(p *peers.Peer) bool {
	if calm := !j.verdict.Lost && !j.announcedLost; !calm || !j.hubs.HasSelf() || !j.ev.InLargeMesh() {
		return false
	}
	return !p.Linked() && !j.ev.Near(p.Key) && !j.ev.View.IsVoucher(p.Key)
}
