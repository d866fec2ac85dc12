package daemon

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/enrol"
)

// A voucher follows the log, jumps to a checkpoint, and then gets the entries in between.
func TestEachAdditionByCodeIsReadOnce(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1)})
	for position := 1; position <= 6; position++ {
		c := org.Add(chaintest.Device{Name: fmt.Sprint("pc-", position), Networks: []string{"clinic-1"}})
		c.Add[0] = c.Add[0].Under(enrol.Ticket{byte(position)})
		org.Append(c)
	}
	var reader codeReader
	for _, step := range []struct {
		held positions
		want []byte
	}{
		{positions{}, nil}, {positions{0, 2}, []byte{1}}, {positions{5, 6}, []byte{5}}, {positions{4, 7}, []byte{4, 6}},
		{positions{0, 7}, []byte{2, 3}}, {positions{0, 7}, nil},
	} {
		uses := reader.read(step.held, func(at uint64) (chain.Record, bool) { return org.Records[at], at >= step.held.from })
		got := lists.Map(uses, func(u enrol.Use) byte { return u.Ticket[0] })
		if slices.Sort(got); !slices.Equal(got, step.want) {
			t.Errorf("holding %v it read %v, want %v", step.held, got, step.want)
		}
	}
	if len(reader.gaps) > 0 {
		t.Errorf("%v are left", reader.gaps)
	}
}

func TestACancelledAdditionHasUsedNoCode(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: chaintest.Clinics(1, 1)})
	add := func(name string, ticket byte) roster.Change {
		c := org.Add(chaintest.Device{Name: name, Networks: []string{"clinic-1"}})
		c.Add[0] = c.Add[0].Under(enrol.Ticket{ticket})
		return c
	}
	mistake := add("mistake", 1)
	record := org.Append(mistake, add("pc", 2), roster.Cancel(mistake.Base, mistake.ID()))
	uses := new(codeReader).read(positions{1, 2}, func(uint64) (chain.Record, bool) { return record, true })
	if len(uses) != 1 || uses[0].Key != org.Key("pc") {
		t.Errorf("it read %v", uses)
	}
}
