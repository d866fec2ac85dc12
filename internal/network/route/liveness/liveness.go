// Package liveness says how long a peer may take to answer, and how often it may be asked.
package liveness

import (
	"time"

	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

// Timeouts knows that for each peer.
type Timeouts struct {
	ev    *event.Context
	ways  *ways.Map
	crowd *Crowd

	// farRTT is that of peers beyond the LAN.
	farRTT timing.RTT
}

// NewTimeouts returns those of a device that has timed nothing.
func NewTimeouts(ev *event.Context, m *ways.Map, crowd *Crowd) *Timeouts {
	return &Timeouts{ev: ev, ways: m, crowd: crowd}
}

// AnsweredFromAfar follows an answer straight from a peer beyond the LAN.
func (t *Timeouts) AnsweredFromAfar(p *peers.Peer) {
	t.farRTT += (p.RTT - t.farRTT) / 4
}

// FarRTT is the usual round trip to such peers.
func (t *Timeouts) FarRTT() timing.RTT { return t.farRTT }

// Of is how long a peer may take to answer. Other peers beyond the LAN stand in for one that has not yet.
func (t *Timeouts) Of(p *peers.Peer) time.Duration {
	if p.RTT != 0 || t.ev.Site.Near(p.Key) {
		return max(p.RTT.Timeout(), min(time.Duration(t.crowd.At(p))*crowdPatience, timing.MaxTimeout))
	}
	return t.farRTT.Timeout()
}

// Patience is how long a flow waits for an answer before it tries other ways too. Unlike a timeout, it gives nothing up.
func (t *Timeouts) Patience(p *peers.Peer) time.Duration { return t.Of(p) * 5 / 8 }

// Doubts reports whether a hub has left a probe of its path unanswered, or has no address of this device's families and is not being heard.
func (t *Timeouts) Doubts(hub *peers.Peer) bool {
	if heard := hub.Path.Direct() && t.ev.Within(timing.Idle, hub.Heard); !heard && !t.ways.SharesFamily(hub.Key) {
		return true
	}
	owes := hub.AskedAt > hub.Heard && t.ev.Within(timing.Idle, hub.ChallengedAt)
	return owes && t.ev.Now-hub.AskedAt > t.Patience(hub)
}
