package path_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/lab/wan"
	"qmesh/internal/path"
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
	m.settle(a, b, path.Direct)
	time.Sleep(25 * time.Second)
	return m, a, b
}

func (m *mesh) once(from, to *device) {
	m.t.Helper()
	body := m.message(100)
	from.Send(to.key, path.Replica, body)
	m.until("one message arrives", func() bool { return to.got(body, from) })
}

func TestAMessageAfterASilenceNeedsNoSearch(t *testing.T) {
	m, a, b := hubs(t)
	lookups := a.Stats().Lookups + b.Stats().Lookups
	m.once(a, b)
	m.once(b, a)
	// A search would have punched a new hole.
	if route := a.Route(b.key); route.Kind != path.Relayed || a.Stats().Lookups+b.Stats().Lookups > lookups {
		t.Errorf("the route is %+v, after %d lookups", route, a.Stats().Lookups+b.Stats().Lookups-lookups)
	}
	m.settle(a, b, path.Direct)
}

func TestAMessageAfterASilenceOutlivesItsRelay(t *testing.T) {
	m, a, b := hubs(t)
	m.devices[1].Close()
	m.once(a, b)
}

func TestARelayThatWithholdsOnlyMessagesIsReplaced(t *testing.T) {
	m := newMesh(t, []wan.Site{public, public, hard, hard}, spec{voucher: true}, spec{site: 1, voucher: true}, spec{site: 2}, spec{site: 3})
	a, b := m.devices[2], m.devices[3]
	for _, voucher := range m.devices[:2] {
		m.link(a, voucher)
		m.link(b, voucher)
	}
	m.settle(a, b, path.Relayed)
	liar := m.devices[slices.IndexFunc(m.devices, func(d *device) bool { return d.key == a.Route(b.key).Relay })]
	const size = 800 // which no probe is
	liar.tap.dropIf(func(packet []byte) bool { return len(packet) > size && len(packet) < size+100 })
	m.deliverSized(a, b, size)
}

func TestAReplayAfterASilenceRedirectsNothing(t *testing.T) {
	m, _, a, b := trio(t, public, public)
	m.settle(a, b, path.Direct)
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
