package signer_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAPromptForThousandsIsASummaryByClinic(t *testing.T) {
	w := newWorld(t, 3, 0)
	var c roster.Change
	for i := range 2001 {
		network := []string{"clinic-1", "clinic-5"}[i%2]
		if i == 2000 {
			network = "clinic-l"
		}
		c.Add = append(c.Add, chaintest.Device{Name: fmt.Sprint("d", i), Networks: []string{network}}.Member(0))
	}
	c.Add[0].Tags, c.Add[1].Routes = []string{"imaging"}, []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	c.Reason = "roll-out"
	item := w.item(w.propose(1, w.mesh, c))
	want := []string{
		"add 2001 devices, which 'qmesh pending " + item.ID + "' lists",
		"to clinic-1: 1000, 1 of them tagged imaging", "to clinic-5: 999", "to clinic-l: 1",
		"add d1 (key " + c.Add[1].Key.Short() + ") to clinic-5, routing 192.168.7.0/24", "reason: roll-out",
	}
	if got := item.Brief(); !slices.Equal(got, want) {
		t.Errorf("got %.2000s", strings.Join(got, "\n"))
	}
	effects, _ := signer.Preview(w.mesh.Roster(), c)
	created := slices.DeleteFunc(effects, func(line string) bool { return !strings.HasPrefix(line, "NEW NETWORK") })
	if !slices.Equal(created, []string{"NEW NETWORK: this creates clinic-5, for 1000 devices", "NEW NETWORK: this creates clinic-l, for d2000"}) {
		t.Errorf("got %q", created)
	}
}
