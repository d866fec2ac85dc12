package roster_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

func TestATicketTravelsWithAnAdditionAndAltersNoRoster(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1)})
	plain := org.Add(chaintest.Device{Name: "laptop", Networks: []string{"clinic-1"}})
	want, _ := org.Head.Roster.Apply(plain)
	likeIPv4 := roster.Ticket{10: 0xff, 11: 0xff, 12: 10, 15: 1}
	for _, ticket := range []roster.Ticket{{}, {1, 2, 3}, likeIPv4} {
		coded := plain
		coded.Add = []roster.Member{plain.Add[0].Under(ticket)}
		read, err := wire.Decode[roster.Change](wire.Encode(coded))
		if err != nil || read.NeedsFormat() != plain.NeedsFormat() {
			t.Fatalf("%v, in format %d", err, read.NeedsFormat())
		}
		if got, recorded := read.Add[0].Ticket(); !recorded || got != ticket {
			t.Errorf("%x is read as %x", ticket, got)
		}
		after, problems := org.Head.Roster.Apply(read)
		m, _ := after.ByName("laptop")
		same, _ := want.ByName("laptop")
		if _, recorded := m.Ticket(); len(problems) > 0 || recorded || m.Addr != same.Addr {
			t.Errorf("the member has the address %s, with the problems %v", m.Addr, problems)
		}
	}
}
