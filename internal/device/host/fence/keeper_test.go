package fence

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/netplan"
)

// The gateway is removed while the device is off, in a log that forgets its subnet.
func TestARestartRemembersSubnetsInFormat1(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 1, Devices: chaintest.Clinics(2, 3)})
	gateway, self := org.Key("clinic-1-gateway"), org.Key("clinic-1-device-1")
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}}}}))
	before := &Keeper{Dir: t.TempDir(), Phones: func(*roster.Roster) map[wire.Key]Endpoint { return nil }, Stamps: func() int64 { return 0 }}
	if err := before.save(policy.NewLayout(org.Head.Roster, self)); err != nil {
		t.Fatal(err)
	}
	org.Append(org.Change(roster.Change{Remove: []wire.Key{gateway}}))
	saved, err := Read(before.Dir)
	box := netip.MustParseAddr("192.168.7.9")
	_, remembered := saved.Memory.Layout(org.Head.Roster, self).Vacancy(box)
	_, logged := policy.NewLayout(org.Head.Roster, self).Vacancy(box)
	if err != nil || !remembered || logged {
		t.Errorf("closed by the saved file: %v; by the log alone: %v; %v", remembered, logged, err)
	}
}

func TestAFenceThatIsSavedEndsTheOneThatAFullDiskLeft(t *testing.T) {
	dir := t.TempDir()
	old, _ := json.Marshal(State{Version: fenceVersion, Fence: netplan.Fence{Since: policy.Since{Position: 9}}})
	if err := os.WriteFile(filepath.Join(dir, spareFile), fmt.Appendf(nil, "%s %s\n", lineSum(old), old), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := (State{Version: fenceVersion, Fence: netplan.Fence{Lifted: true}}).save(dir); err != nil {
		t.Fatal(err)
	}
	if saved, err := Read(dir); err != nil || !saved.Fence.Lifted {
		t.Errorf("it reads %+v, %v", saved.Fence, err)
	}
}
