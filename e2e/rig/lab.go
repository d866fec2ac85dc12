package rig

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// Enact has the first admin propose a change at a device and as many of the
// others approve it as it needs, and waits until it is accepted there.
func Enact(l *labtest.Lab, device string, admins []string, args ...string) {
	before := l.Status(device)
	id := l.Sign(admins[0], device, args...)
	for _, admin := range admins[1:before.Thresholds.K] {
		l.Sign(admin, device, "approve", id)
	}
	l.WaitStatus("the change is accepted", 30*time.Second, func(s api.Status) bool { return s.Position > before.Position }, device)
}

func AdminRange(first, last int) (names []string) {
	for i := first; i <= last; i++ {
		names = append(names, fmt.Sprint("admin", i))
	}
	return names
}

func EventsOfKind(l *labtest.Lab, device string, kind record.Kind) []record.Event {
	return slices.DeleteFunc(l.Events(device), func(e record.Event) bool { return e.Kind != kind })
}

func WantTunnel(t *testing.T, l *labtest.Lab, from, to string) {
	t.Helper()
	if err := l.Reach(from, to, 20*time.Second); err != nil {
		t.Fatalf("%s does not reach %s: %v", from, to, err)
	}
}

func WantNoTunnel(t *testing.T, l *labtest.Lab, from, to string) {
	t.Helper()
	if l.Reach(from, to, time.Second) == nil {
		t.Fatalf("%s reaches %s", from, to)
	}
}

// RemoveAt has a quorum remove a device, all signing in one place.
func RemoveAt(l *labtest.Lab, place, device string) {
	for _, admin := range []string{"admin1", "admin2", "admin3", "admin4", "admin5"} {
		l.Sign(admin, place, "remove", device)
	}
}

func SleepFor(l *labtest.Lab, length time.Duration, on ...string) {
	l.Do(scenario.Step{Do: scenario.Suspend, On: on, By: length})
}

const AdminPatience = 40 * time.Second

// TwinOf rebuilds a lab's organisation, keys and all, as it was at genesis.
func TwinOf(t *testing.T, l *labtest.Lab, seed uint64, lease time.Duration) *chaintest.Org {
	t.Helper()
	spec := chaintest.Spec{Seed: seed, Admins: 9, Lease: lease, Extra: []roster.Change{{AddHubs: l.ListedHubs()}}}
	for _, name := range l.Select("all") {
		site, role, _ := strings.Cut(name, "-")
		spec.Devices = append(spec.Devices, chaintest.Device{Name: name, Networks: []string{site}, Voucher: role == "gateway"})
	}
	for _, admin := range AdminRange(1, 9) {
		l.AdminKey(admin) // tells the checker that the record is not all that they sign
	}
	org := chaintest.New(spec)
	if log := l.Status(spec.Devices[0].Name).Log; org.Scope.Log != log {
		t.Fatalf("the twin is log %s, not %s", org.Scope.Log.Short(), log.Short())
	}
	return org
}
