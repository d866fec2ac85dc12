package replica_test

import (
	"strings"
	"testing"
	"time"
)

func TestADeviceSaysThatItsVoucherHasAcceptedAnotherEntry(t *testing.T) {
	m := newMesh(t, 1, 2)
	g := m.start(gateway(1))
	other := newMesh(t, 1, 2).org
	g.take(records(other.Append(other.Add(newcomer("other")))))
	m.org.Fill(2, 0)
	d := m.start(laptop(1, 1))
	m.link(d, g)
	m.await("it says so", time.Minute, func() bool { return strings.Contains(d.Stats().Problem, "FORKED: at position 1") })
	if m.run(time.Hour, nil); d.Fork() == nil {
		t.Error("it has stopped saying so")
	}
	if d.take(m.order(gateway(1))); d.Fork() != nil {
		t.Error("it still heeds a voucher that is removed")
	}
}
