package replica_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
)

// giveUpOn tells a device of its sources, and that another peer has fallen silent. The link to that one stands.
func (d *device) giveUpOn(silent *device, around lease.Surroundings, sources ...*device) {
	for _, source := range sources {
		around.Sources = append(around.Sources, source.key)
	}
	around.Silent = []wire.Key{silent.key}
	around.Nearby = slices.SortedFunc(slices.Values(around.Nearby), wire.Key.Compare)
	d.Survey(d.time(), around)
	d.drain()
}

func TestASiteStopsFollowingAGatewayThatIsSilent(t *testing.T) {
	s := newTieredSite(t)
	s.hub.take(records(s.org.Append(s.org.Add(newcomer("first")))))
	s.await("the gateway passes an entry on", 10*hop, s.lower.atHead)

	s.gateway.Replica = nil
	nearby := []wire.Key{s.border.key, s.upper.key, s.lower.key}
	s.border.giveUpOn(s.gateway, lease.Surroundings{Nearby: nearby}, s.hub)
	s.upper.giveUpOn(s.gateway, lease.Surroundings{Nearby: nearby, Inner: true}, s.border)
	s.run(100*time.Millisecond, nil)
	s.hub.take(records(s.org.Append(s.org.Add(newcomer("second")))))
	s.await("the border passes the next on", 10*hop, every((*device).atHead, s.border, s.upper, s.lower))
}

func TestALinkToAHubDoesNotTakeThePlaceOfTheTierAbove(t *testing.T) {
	s := newTieredSite(t)
	visited := s.start(gateway(3))
	s.link(s.lower, visited)
	s.run(time.Second, nil)
	s.hub.take(records(s.org.Append(s.org.Add(newcomer("first")))))
	s.await("the hub that it visits lacks an entry, and its site pushes that", 10*hop, s.lower.atHead)

	s.await("it passes that on", time.Minute, visited.atHead)
	visited.take(records(s.org.Append(s.org.Add(newcomer("second")))))
	s.await("only that hub has the next, and pushes it", 10*hop, s.lower.atHead)
}

func TestAVisitorFollowsTheGatewayOnItsLAN(t *testing.T) {
	m := newMeshIn(t, chain.CertificateFormat, 4, 8)
	home, here, visitor := m.start(gateway(1)), m.start(gateway(2)), m.start(laptop(1, 1))
	visitor.Survey(visitor.time(), lease.Surroundings{Sources: []wire.Key{here.key, home.key}, Nearby: []wire.Key{here.key}})
	m.link(visitor, home, here)
	m.link(m.start(gateway(3)), here) // or it would follow the visitor
	m.run(time.Second, nil)
	record := m.org.Append(m.org.Add(newcomer("new")))
	if err := here.hear(m.org.Key(gateway(3)), pushOf(m, record)); err != nil {
		t.Fatal(err)
	}
	m.await("it is pushed the entry", 2*hop, visitor.atHead)
}

// pushOf returns the message with which a voucher passes on an entry.
func pushOf(m *mesh, record chain.Record) []byte {
	b := records(record)
	b.Log = m.org.Scope.Log
	return replica.Frame(replica.KindPush, wire.Encode(struct {
		Length  uint64       `cbor:"1,keyasint"`
		Objects chain.Bundle `cbor:"2,keyasint"`
	}{record.Entry.Header.Position + 1, b}))
}

func TestABorderSoonFetchesARemovalsEntryThatItsGatewayWithholds(t *testing.T) {
	s := newTieredSite(t)
	s.border.Survey(s.border.time(), lease.Surroundings{Sources: []wire.Key{s.gateway.key, s.hub.key}, Hubs: []wire.Key{s.hub.key}, Nearby: []wire.Key{s.gateway.key}})
	s.tamper = func(from, _ *device, body []byte) []byte {
		if from == s.gateway {
			return nil
		}
		return body
	}
	for i := range 4 { // each meets the digests at another moment
		stolen := laptop(3, i+1)
		s.hub.take(s.order(stolen))
		s.run(500*time.Millisecond, nil)
		if err := s.hub.hear(s.gateway.key, pushOf(s.mesh, s.org.Append(s.removal(stolen, s.hub.key)))); err != nil {
			t.Fatal(err)
		}
		s.await("the border has it", 2*time.Second, s.border.atHead)
		s.run(20*time.Second, nil)
	}
}

func TestALoneDeviceFetchesAnEntryFromItsLeadsWithoutALink(t *testing.T) {
	m := newMeshIn(t, chain.CertificateFormat, 4, 8)
	liar, lone := m.start(gateway(1)), m.start(laptop(3, 1))
	m.org.Append(m.org.Add(newcomer("new")))
	hub, pulls := m.start(gateway(2)), 0
	m.tamper = func(from, to *device, body []byte) []byte {
		if from == lone && kindOf(body) == replica.KindPull {
			pulls++
		}
		return body
	}
	length := m.org.Head.Header.Position + 1
	lone.Survey(lone.time(), lease.Surroundings{Leads: []lease.Lead{{Hub: liar.key, Length: length + 1}, {Hub: hub.key, Length: length}}})
	lone.drain()
	m.await("the liar costs one turn", time.Second+5*hop, lone.atHead)
	if m.run(time.Minute, nil); pulls > 12 {
		t.Errorf("the liar's claim cost %d pulls in a minute", pulls)
	}
}
