package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/slapd"
)

// BenchmarkDirectorySync times whole runs with as many devices as staff. One daemon serves five agents, and slapd is on loopback.
func BenchmarkDirectorySync(b *testing.B) {
	for _, size := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { timeSyncs(b, size) })
	}
}

func timeSyncs(b *testing.B, size int) {
	const sites = 140
	devices := chaintest.Clinics(sites, size/sites+1)
	grant := chaintest.Delegate(roster.MaxUses, time.Now().Add(time.Hour))
	for site := 3; site <= sites; site++ {
		grant.Delegate.Networks = append(grant.Delegate.Networks, fmt.Sprint("clinic-", site))
	}
	var names []string
	var ldif strings.Builder
	for i := 1; i < len(devices); i++ {
		devices[i].Voucher, devices[i].Tags = false, []string{"staff"}
	}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: devices[:1]})
	for batch := range slices.Chunk(devices[1:size+1], 2000) {
		c := org.Add(batch...)
		for i := range c.Add {
			name := fmt.Sprint("staff-", len(names))
			c.Add[i].Owner, names = name, append(names, name)
			ldif.WriteString(slapd.Person(name, "mail: "+name+"@example.org", fmt.Sprint("employeeNumber: ", len(names))))
		}
		org.Append(c)
	}
	org.Append(org.Change(grant))
	for i := range 100 { // so that no command loads those long entries
		org.Append(org.Change(roster.Change{Suffix: fmt.Sprint("s", i)}))
	}
	r, server := deskIn(b, org), slapd.New(b, slapd.Unlimited, ldif.String())
	r.prove(b)
	needed(b, adminkey.Write(filepath.Join(r.work, "helpdesk"), "helpdesk", chaintest.Helpdesk))
	needed(b, os.WriteFile(filepath.Join(r.work, "password"), []byte(slapd.Password), 0o600))
	for i := range 5 {
		agent := r.command(b.Context(), "agent --delegates --yes --key "+chaintest.AdminName(i))
		needed(b, agent.Start())
		b.Cleanup(func() { _ = agent.Wait() })
	}
	const sync = "directory sync --yes --key helpdesk "
	ldap := fmt.Sprintf("%s--ldap %s --ca %s --base %s --bind %s --password-file password", sync, server.Start("ldaps"), server.CA, slapd.Base, slapd.Reader)
	step := 0
	leave := func(n int) {
		for range n {
			step = (step + 7919) % (len(names) - 1)
			server.Delete(names[step])
			names = slices.Delete(names, step, step+1)
		}
	}
	sources := []struct {
		name string
		line func() string
	}{{"csv", func() string {
		needed(b, os.WriteFile(filepath.Join(r.work, "staff.csv"), []byte("owner\n"+strings.Join(names, "\n")+"\n"), 0o600))
		return sync + "--csv staff.csv"
	}}, {"ldap", func() string { return ldap }}}
	for _, source := range sources {
		r.run(b, source.line())
		for _, leavers := range []int{0, 1, 150} {
			r.measure(b, fmt.Sprint(source.name, " with ", leavers, " leavers"), func() string { leave(leavers); return source.line() })
		}
	}
}
