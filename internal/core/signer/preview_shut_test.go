package signer_test

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAPromptNamesEveryOpenNetworkThatAChangeShuts(t *testing.T) {
	const clinics = 60
	r := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(clinics, 2)}).Head.Roster
	c, names := roster.Change{Seen: r.Revision()}, make([]string, clinics)
	for i := range names {
		names[i] = fmt.Sprint("clinic-", i+1)
		c.Networks = append(c.Networks, roster.NetworkEdit{Name: names[i], Allow: []roster.Rule{{From: roster.Selector{Tag: "it"}}}})
	}
	c.Networks[0].Allow = append(c.Networks[0].Allow, roster.Rule{})
	lines, _ := signer.Preview(r, c)
	for _, want := range []string{"SHUTS 59 networks", "118 members", ": " + strings.Join(names[1:], ", ") + "."} {
		if !strings.Contains(lines[0], want) {
			t.Errorf("%q lacks %q", lines[0], want)
		}
	}
}
