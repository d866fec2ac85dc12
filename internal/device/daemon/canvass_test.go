package daemon

import (
	"crypto/rand"
	"testing"

	"qmesh/internal/base/reply"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/visits"
)

func TestADeviceTellsOnlyOfARemovedKeysVisits(t *testing.T) {
	m := &testMesh{TB: t, org: chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: chaintest.Clinics(1, 3)})}
	m.org.Append(m.org.Remove("clinic-1-device-1"))
	d := m.up("clinic-1-gateway")
	for name, want := range map[string]bool{"clinic-1-device-1": true, "clinic-1-device-2": false} {
		if answer := d.answerQuery(wire.Encode(query{Visits: new(m.org.Key(name))})); (answer != nil) != want {
			t.Errorf("about %s it answers %x", name, answer)
		}
	}
	opener, _ := reply.NewOpener(rand.Reader)
	sealed := d.answerQuery(wire.Encode(query{Visits: new(m.org.Key("clinic-1-device-1")), ReplyTo: opener.Key()}))
	opened, _ := opener.Open(sealed)
	if s, err := wire.Decode[visits.Statement](opened); err != nil || s.Device != m.org.Key("clinic-1-gateway") {
		t.Errorf("its statement is not sealed to the asker: %v", err)
	}
}
