package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
)

// BenchmarkHelpdesk times a delegate's commands at 9,800 members, each until its change is accepted.
// One daemon serves nine agents, and seals alone, so the figures leave the network out.
func BenchmarkHelpdesk(b *testing.B) {
	devices := chaintest.Clinics(140, 70)
	for i := 1; i < len(devices); i++ {
		devices[i].Voucher, devices[i].Tags = false, []string{"staff"}
	}
	grant := chaintest.Delegate(roster.MaxUses, time.Now().Add(time.Hour))
	for site := 3; site <= 140; site++ {
		grant.Delegate.Networks = append(grant.Delegate.Networks, fmt.Sprint("clinic-", site))
	}
	for i, d := range devices[70:] {
		grant.Edit = append(grant.Edit, roster.MemberEdit{Key: chaintest.Key(1, d.Name).Public(), Owner: new(fmt.Sprint("staff-", i/2))})
	}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: devices[:70]})
	for clinic := range slices.Chunk(devices[70:], 70) {
		org.Append(org.Add(clinic...))
	}
	org.Append(org.Change(grant))
	for i := range 100 { // so that no command loads that long entry
		org.Append(org.Change(roster.Change{Suffix: fmt.Sprint("s", i)}))
	}
	r := deskIn(b, org)
	r.prove(b)
	needed(b, adminkey.Write(filepath.Join(r.work, "helpdesk"), "helpdesk", chaintest.Helpdesk))
	for i := range org.Admins {
		agent := r.command(b.Context(), "agent --delegates --yes --key "+chaintest.AdminName(i))
		needed(b, agent.Start())
		b.Cleanup(func() { _ = agent.Wait() })
	}
	n := 0
	request := func() string {
		n++
		name := fmt.Sprint("new", n)
		made, err := roster.NewRequest(org.Scope, chaintest.Key(1, name), chaintest.Device{Name: name}.Member(1).Tunnel, name)
		needed(b, err)
		return made.String()
	}
	member := func() string { n++; return devices[len(devices)-n].Name }
	const sign = " --yes --key helpdesk"
	r.run(b, "edit --tag phone "+member()+sign)
	r.measure(b, "devices --owner", func() string { return "devices --owner staff-9" })
	r.measure(b, "delegate list", func() string { return "delegate list" })
	r.measure(b, "add", func() string { return "add --network clinic-9 --tag staff " + request() + sign })
	r.measure(b, "add --replace", func() string { return "add " + request() + " --replace " + member() + sign })
	r.measure(b, "edit", func() string { return "edit --tag phone " + member() + sign })
	r.measure(b, "remove --owner", func() string { n++; return fmt.Sprint("remove --owner staff-", n, sign) })
	b.Run("remove", func(b *testing.B) { r.timeCutOffs(b, func() { r.run(b, "remove "+member()+sign) }) })
	rows := []string{"network,tags,request"}
	r.measure(b, "add --csv of 70 more", func() string {
		for range 70 {
			rows = append(rows, "clinic-9,staff,"+request())
		}
		needed(b, os.WriteFile(filepath.Join(r.work, "all.csv"), []byte(strings.Join(rows, "\n")), 0o600))
		return "add --csv all.csv" + sign
	})
	r.measure(b, "delegate digest", func() string { return "delegate digest" })
}

// timeCutOffs also reports the time from the start of a command until the daemon has barred the device.
func (r rig) timeCutOffs(b *testing.B, remove func()) {
	daemon, err := api.Dial(r.state)
	needed(b, err)
	defer daemon.Close()
	times := make(chan time.Time, 1)
	go func() {
		defer close(times)
		_ = daemon.Watch(b.Context(), func(e view.Event) error {
			if e.Kind == view.Barred || e.Kind == api.Watching {
				times <- e.Time
			}
			return nil
		})
	}()
	<-times
	var total time.Duration
	for b.Loop() {
		began := time.Now()
		remove()
		total += (<-times).Sub(began)
	}
	b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms-to-cut-off")
}

// BenchmarkHelpdeskBehindAQueue times five agents, from a delegate's command until its removal is in force.
// The device is a voucher that nobody has proven, so each figure includes the agents' wait of settleFor.
func BenchmarkHelpdeskBehindAQueue(b *testing.B) {
	org := chaintest.Paired(140, 70, chaintest.HomeLAN)
	grant := chaintest.Delegate(roster.MaxUses, time.Now().Add(time.Hour))
	for i := 10; i < 70; i++ {
		grant.Edit = append(grant.Edit, roster.MemberEdit{Key: org.Key(fmt.Sprint("clinic-1-device-", i)), Tag: []string{"staff"}})
	}
	org.Append(org.Change(grant))
	org.Append(org.Change(roster.Change{DropVouchers: lists.Without(org.Head.Roster.Authority().Vouchers, []wire.Key{org.Key(largeGateway)})}))
	for _, length := range []int{0, 1000} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			r := deskIn(b, org)
			if length > 0 {
				needed(b, os.WriteFile(filepath.Join(r.work, "queue"), org.Queue(org.Chores(length)...).Encode(), 0o600))
				r.run(b, "import queue")
			}
			needed(b, adminkey.Write(filepath.Join(r.work, "helpdesk"), "helpdesk", chaintest.Helpdesk))
			for i := 1; i <= 5; i++ {
				r.run(b, "pending --key "+chaintest.AdminName(i))
				agent := r.command(b.Context(), "agent --delegates --yes --key "+chaintest.AdminName(i))
				needed(b, agent.Start())
				b.Cleanup(func() { _ = agent.Wait() })
			}
			n := 9
			r.timeCutOffs(b, func() {
				n++
				ask := r.command(b.Context(), fmt.Sprint("remove --yes --key helpdesk clinic-1-device-", n))
				needed(b, ask.Start())
				b.Cleanup(func() { _ = ask.Wait() })
			})
		})
	}
}
