package daemon

import (
	"crypto/rand"

	"golang.org/x/time/rate"

	"qmesh/internal/base/reply"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/canvass"
	"qmesh/internal/device/sightings"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
)

// A query is what one voucher asks of many devices. Exactly one of the first two fields is set.
type query struct {
	// Visits asks for a visits.Statement about a removed key.
	Visits *wire.Key `cbor:"1,keyasint,omitempty"`
	// Sightings asks a gateway for a sightings.Page.
	Sightings *sightings.Request `cbor:"2,keyasint,omitempty"`
	// ReplyTo may come with Visits, and the statement is then sealed to it.
	ReplyTo *reply.Key `cbor:"3,keyasint,omitempty"`
}

// serveGossip shares one channel between canvasses, check-ins, checks on reports and the fleet's pulses.
func (d *Daemon) serveGossip(mux *transport.Mux) {
	send := func(to wire.Key, body []byte) { mux.Send(to, packet.Gossip, body) }
	d.canvass = canvass.New(canvass.Config{View: d.View, Answer: d.answerQuery, Send: send})
	d.reportChecks = &reportChecks{send: send, holds: d.holdsReport, answering: rate.NewLimiter(reportAnswers, reportAnswers)}
	d.lookout = d.newLookout()
	d.closers = append(d.closers, d.lookout)
	mux.Handle(packet.Gossip, func(from wire.Key, body []byte) {
		if !d.canvass.Receive(from, body) && !d.lookout.receiveCheckIn(from, body) && !d.reportChecks.receive(from, body) {
			d.fleet.enqueue(from, body)
		}
	})
}

func (d *Daemon) scope() wire.Scope { return wire.Scope{Log: d.id.Invitation.Log} }

// answerQuery tells nobody what a member has done until a quorum has removed it.
func (d *Daemon) answerQuery(body []byte) []byte {
	q, err := wire.Decode[query](body)
	if err == nil && q.Sightings != nil {
		return d.lookout.answer(*q.Sightings)
	}
	if err != nil || q.Visits == nil || !d.View().IsBarred(*q.Visits) {
		return nil
	}
	statement, _ := d.tunnel.Visits().About(*q.Visits).Sign(d.scope(), d.id.Key(), *q.Visits) // a key in memory always signs
	if q.ReplyTo == nil {
		return wire.Encode(statement)
	}
	sealed, _ := q.ReplyTo.Seal(wire.Encode(statement), rand.Reader) // which never fails
	return sealed
}
