package transport_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/lab/wan"
	"qmesh/internal/packet"
	"qmesh/internal/route"
)

// hubs starts two reachable vouchers, and two behind NAT that each link to one of them.
// The last two have exchanged messages, and then been silent until their NATs closed.
func hubs(t *testing.T) (m *mesh, a, b *device) {
	brief := easy
	brief.NATTimeout = 5 * time.Second
	m = newMesh(t, []wan.Site{public, public, brief, brief},
		spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2, voucher: true}, spec{site: 3, voucher: true}, spec{site: 2}, spec{site: 3})
	a, b = m.devices[2], m.devices[3]
	m.link(m.devices[0], m.devices[1])
	for i, d := range []*device{a, b} {
		m.link(d, m.devices[i])
		m.link(m.devices[4+i], m.devices[1-i]) // a door
	}
	m.settle(a, b, route.Direct)
	time.Sleep(25 * time.Second)
	return m, a, b
}

func (m *mesh) once(from, to *device) {
	m.t.Helper()
	body := m.message(100)
	from.Send(to.key, packet.Replica, body)
	m.until("one message arrives", func() bool { return to.got(body, from) })
}

func TestAMessageAfterASilenceNeedsNoSearch(t *testing.T) {
	m, a, b := hubs(t)
	before := len(a.tap.history())
	m.once(a, b)
	m.once(b, a)
	const relayedProbe = 0x15
	if slices.ContainsFunc(a.tap.history()[before:], func(d datagram) bool { return d.data[0] == relayedProbe }) {
		t.Error("it probed through a relay")
	}
	m.settle(a, b, route.Direct)
}

func TestARelayThatLastSpokeThroughAnotherIsStillAnEntrance(t *testing.T) {
	m, a, b := hubs(t)
	relay := m.devices[1]
	if m.once(relay, a); a.Route(relay.key).Kind != route.Relayed {
		t.Fatalf("the route to b's relay is %+v", a.Route(relay.key))
	}
	time.Sleep(13 * time.Second)
	before := len(a.tap.history())
	m.once(a, b)
	if r := a.Route(b.key); r.Relay != relay.key || r.Addr != m.Endpoint(relay.index) || slices.ContainsFunc(a.tap.history()[before:], func(d datagram) bool { return d.data[0] == 0x15 }) {
		t.Errorf("it had to search, and found %+v", r)
	}
}

func TestAMessageAfterASilenceOutlivesItsRelay(t *testing.T) {
	m, a, b := hubs(t)
	m.devices[1].Close()
	m.once(a, b)
}

func TestARelayThatWithholdsOnlyMessagesIsReplaced(t *testing.T) {
	m, a, b, liar := twoRelays(t)
	const size = 400 // larger than a probe, and too small to be split
	liar.tap.dropIf(func(data []byte) bool { return len(data) > size && len(data) < size+100 })
	for range 10 {
		m.deliverSized(a, b, size)
	}
	if a.Route(b.key).Relay == liar.key {
		t.Error("the liar is still the relay")
	}
}

func TestAReplayAfterASilenceRedirectsNothing(t *testing.T) {
	m, _, a, b := trio(t, public, public)
	m.settle(a, b, route.Direct)
	old, recorded := m.Endpoint(a.index), a.tap.history()
	if err := m.Move(a.index, 1); err != nil {
		t.Fatal(err)
	}
	current := m.Endpoint(a.index)
	m.until("the route follows the move", func() bool { return b.Route(a.key).Addr == current })
	time.Sleep(14 * time.Second)
	for _, d := range slices.Backward(recorded) {
		if b.tap.forge(d.data, old); b.Route(a.key).Addr != current {
			t.Fatalf("the route is %+v", b.Route(a.key))
		}
	}
}
