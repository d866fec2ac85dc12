package tunnels

import (
	"strings"
	"testing"

	"qmesh/e2e/rig"
	ns "qmesh/internal/proof/netnstest"
)

func TestOneRuleLetsEveryClinicIn(t *testing.T) {
	t.Parallel()
	ns.Need(t, "dig")
	m := ns.NewMesh(t, 1)
	m.Change("set", "range", "10.70.0.0/24", "--network", "hq")
	records, first := m.Join("records", "hq"), m.Join("first", "clinic")
	for _, d := range []*ns.Device{records, first} {
		d.Echo(":443")
		d.Echo(":22")
	}
	rig.MustNotEcho(t, first.Host, "tcp", records.Addr+":443")
	const rule = "network:* -> device:records tcp/443"
	prompted(t, m, "every network that is added later", "rules", "add", "hq", rule)

	m.Change("set", "range", "10.71.0.0/24", "--network", "clinic-b")
	later := m.Join("later", "clinic-b")
	for server, d := range map[string]*ns.Device{"@10.52.0.1": first, "@10.71.0.1": later} {
		rig.MustEcho(t, d.Host, "tcp", records.Addr+":443", 1000)
		rig.Resolves(t, d.Host, records.Addr, server, "records.hq.qmesh.internal")
		rig.MustNotEcho(t, d.Host, "tcp", records.Addr+":22")
	}
	rig.MustNotEcho(t, later.Host, "tcp", first.Addr+":443")
	rig.MustNotEcho(t, records.Host, "tcp", first.Addr+":443")
	if shown := later.Qmesh("rules", "show", "hq"); !strings.Contains(shown, rule) {
		t.Errorf("the rules are shown as:\n%s", shown)
	}
	m.Change("rules", "clear", "hq")
	rig.MustNotEcho(t, later.Host, "tcp", records.Addr+":443")
}
