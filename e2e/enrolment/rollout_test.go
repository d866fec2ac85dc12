package enrolment

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/proof/builds"
)

var (
	devices = flag.Int("devices", 1000, "how many devices BenchmarkRollOut enrols")
	running = flag.Int("running", 1000, "how many of those run their daemons, in this process; the rest are switched off once they have asked")
)

// A coop is four hubs on loopback, with nine admins and a quorum of five. Every step is the program's own command.
type coop struct {
	tb           testing.TB
	program, dir string
	hubs         []string
}

const quorum = 5

func (c *coop) try(state string, args ...string) (out, notes string, err error) {
	cmd := exec.Command(c.program, append([]string{"--state", state}, args...)...)
	var stdout, stderr bytes.Buffer
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.dir, &stdout, &stderr
	if err = cmd.Run(); err != nil {
		err = fmt.Errorf("%s at %s: %w: %.2000s", args[0], state, err, &stderr)
	}
	return strings.TrimSpace(stdout.String()), stderr.String(), err
}

func (c *coop) must(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}

func (c *coop) run(state string, args ...string) string {
	c.tb.Helper()
	out, _, err := c.try(state, args...)
	c.must(err)
	return out
}

func signedBy(admin int, args ...string) []string {
	return append(args, "--yes", "--key", fmt.Sprint("admin", admin))
}

func (c *coop) await(what string, done func() bool) {
	c.tb.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.tb.Fatal("timed out waiting for ", what)
		}
	}
}

func (c *coop) awaitHubs(what string, fits func(api.Status) bool) {
	c.tb.Helper()
	for _, hub := range c.hubs {
		c.await(what, func() bool {
			s, err := api.At(filepath.Join(c.dir, hub)).Status(c.tb.Context())
			return err == nil && s.Lease == api.LeaseValid && fits(s)
		})
	}
}

func (c *coop) change(args ...string) {
	id := c.run("hub1", signedBy(1, args...)...)
	for admin := 2; admin <= quorum; admin++ {
		c.run("hub1", signedBy(admin, "approve", id)...)
	}
}

func (c *coop) up(state string) {
	cmd := exec.CommandContext(c.tb.Context(), c.program, "--state", state, "up", "--userspace")
	cmd.Dir = c.dir
	c.must(cmd.Start())
	c.tb.Cleanup(func() { _ = cmd.Wait() })
}

// newCoop also admits some spare devices, which never run.
func newCoop(tb testing.TB, spares []string) *coop {
	c := &coop{tb: tb, program: builds.Program(tb, "cmd/qmesh"), dir: tb.TempDir(), hubs: []string{"hub1", "hub2", "hub3", "hub4"}}
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))
	start := []string{"init", "--name", "hub1", "--network", "hubs", "--endpoint", subnet + "1:7820"}
	for i := 1; i <= 9; i++ {
		name := fmt.Sprint("admin", i)
		c.run("hub1", "keygen", name, "--name", name, "--no-passphrase")
		start = append(start, "--admin", name+".pub")
	}
	c.run("hub1", start...)
	c.up("hub1")
	invitation, add := c.run("hub1", "invite"), []string{"add", "--network", "hubs"}
	for i, hub := range c.hubs[1:] {
		add = append(add, c.run(hub, "join", invitation, "--name", hub, "--endpoint", fmt.Sprint(subnet, i+2, ":7820")))
		c.up(hub)
	}
	for _, spare := range spares {
		add = append(add, c.run(spare, "join", invitation, "--name", spare))
	}
	c.change(add...)
	c.awaitHubs("leases", func(api.Status) bool { return true })
	c.change("voucher", "add", "hub2", "hub3", "hub4")
	c.awaitHubs("seats", func(s api.Status) bool { return s.Thresholds.V == len(c.hubs) })
	c.change("hub", "add", "--all")
	c.awaitHubs("the list of hubs", func(s api.Status) bool { return s.Position == 3 })
	return c
}

// A rollOut enrols one inventory. Nothing passes from a device to an admin but through the hubs, and keys only to check the outcome.
type rollOut struct {
	*coop
	size, running int
	invitation    string
	rows          [][]string
	keys          []wire.Key
	daemons       []*daemon.Daemon
}

func (r *rollOut) invite() {
	text := "name,network,owner\n"
	for i := range r.size {
		text += fmt.Sprintf("PC-%05d,clinic-%d,staff-%d\n", i, i/70, i)
	}
	name := filepath.Join(r.dir, "inventory.csv")
	r.must(os.WriteFile(name, []byte(text), 0o600))
	r.invitation = r.run("hub1", "invite", "--csv", name)
	file, err := os.ReadFile(name)
	r.must(err)
	r.rows, err = csv.NewReader(bytes.NewReader(file)).ReadAll()
	r.must(err)
	r.rows = r.rows[1:]
}

func (r *rollOut) join() error {
	r.keys, r.daemons = make([]wire.Key, r.size), make([]*daemon.Daemon, r.running)
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for i, row := range r.rows {
		group.Go(func() error {
			state := filepath.Join(r.dir, row[0])
			out, _, err := r.try(state, "join", r.invitation, "--name", row[0], "--code", row[3], "--json")
			var joined struct{ Key wire.Key }
			if err == nil {
				err = json.Unmarshal([]byte(out), &joined)
			}
			if r.keys[i] = joined.Key; err != nil || i >= r.running {
				return errors.Join(err, os.RemoveAll(state))
			}
			r.daemons[i], err = daemon.Start(daemon.Config{Dir: state, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Tunnel: tunnel.Config{Userspace: true}})
			if err == nil {
				r.tb.Cleanup(func() { _ = r.daemons[i].Close() })
			}
			return err
		})
	}
	return group.Wait()
}

// approve has one admin check and sign, at a hub that has heard of the proposal.
func (r *rollOut) approve(admin int) {
	hub := r.hubs[admin%len(r.hubs)]
	r.await("the proposal", func() bool { return admin == 1 || strings.Contains(r.run(hub, "pending"), "add pc-") })
	_, notes, err := r.try(hub, signedBy(admin, "add", "--csv", "inventory.csv", "--waiting")...)
	if r.must(err); admin > 1 && !strings.Contains(notes, fmt.Sprintf("adds %d devices, each as its row says", r.size)) {
		r.tb.Fatalf("admin %d did not check every row: %.2000s", admin, notes)
	}
}

func (r *rollOut) awaitLeases() {
	r.awaitHubs("the new members", func(s api.Status) bool { return s.Members >= r.size+len(r.hubs) })
	for _, d := range r.daemons {
		r.await("a lease", func() bool { return d.View().LeaseEnd > 0 })
	}
}

func (r *rollOut) check() {
	var members []api.Device
	r.must(json.Unmarshal([]byte(r.run("hub1", "devices", "--json")), &members))
	members = slices.DeleteFunc(members, func(d api.Device) bool { return !strings.HasPrefix(d.Name, "pc-") })
	if len(members) != r.size {
		r.tb.Fatalf("%d of %d are members", len(members), r.size)
	}
	for i, m := range members {
		if row := r.rows[i]; m.Name != strings.ToLower(row[0]) || m.Networks[0] != row[1] || m.Key != r.keys[i] {
			r.tb.Fatalf("%+v is not the device of %v", m, row[:3])
		}
	}
}

func TestARollOutNeedsFiveApprovalsAndNoFileBack(t *testing.T) {
	t.Parallel()
	r := &rollOut{coop: newCoop(t, nil), size: 70, running: 10}
	r.invite()
	r.must(r.join())
	for admin := 1; admin <= quorum; admin++ {
		r.approve(admin)
	}
	r.awaitLeases()
	r.check()
}

// cutOff returns the time from a removal's last signature reaching one hub until every hub has barred the device.
func (c *coop) cutOff(device string) time.Duration {
	for admin := 6; admin <= 9; admin++ {
		c.run("hub1", signedBy(admin, "remove", device)...)
	}
	ctx, cancel := context.WithTimeout(c.tb.Context(), time.Minute)
	defer cancel()
	events := make(chan view.Event, 1024)
	for _, hub := range c.hubs {
		go api.At(filepath.Join(c.dir, hub)).Watch(ctx, func(e view.Event) error { events <- e; return nil }) //nolint:errcheck // it ends with ctx
	}
	var first, last time.Time
	for watching, barred := 0, 0; barred < len(c.hubs); {
		select {
		case <-ctx.Done():
			c.tb.Fatal("no cut-off of ", device)
		case e := <-events:
			switch e.Kind {
			case api.Watching:
				if watching++; watching == len(c.hubs) {
					c.run("hub1", signedBy(5, "remove", device)...)
				}
			case "received":
				first = e.Time
			case "barred":
				if barred++; e.Time.After(last) {
					last = e.Time
				}
			}
		}
	}
	return last.Sub(first)
}

// BenchmarkRollOut times each step, and a theft's cut-off at the hubs: in calm, while devices ask, and while admins gather their requests.
//
//	go test ./e2e/enrolment -run - -bench RollOut -benchtime 1x -timeout 1h [-devices 10000 -running 100]
func BenchmarkRollOut(b *testing.B) {
	var spares []string
	for i := range 9 {
		spares = append(spares, fmt.Sprint("stolen-", i))
	}
	r := &rollOut{coop: newCoop(b, spares), size: *devices, running: min(*running, *devices)}
	timed := func(unit string, step func()) {
		began := time.Now()
		step()
		b.ReportMetric(time.Since(began).Seconds(), unit)
	}
	thefts := func(unit string) {
		worst := max(r.cutOff(spares[0]), r.cutOff(spares[1]), r.cutOff(spares[2]))
		b.ReportMetric(worst.Seconds()*1000, unit)
		spares = spares[3:]
	}
	thefts("ms-cutoff-calm")
	timed("s-invite", r.invite)

	var load errgroup.Group
	load.Go(func() (err error) {
		timed("s-join-all", func() { err = r.join() })
		return err
	})
	thefts("ms-cutoff-joining")
	r.must(load.Wait())

	looking, stop := context.WithCancel(b.Context())
	load.Go(func() error {
		for looking.Err() == nil { // with no --yes it gathers, and signs nothing
			_, _, _ = r.try("hub2", "add", "--csv", "inventory.csv", "--waiting", "--key", "admin1")
		}
		return nil
	})
	thefts("ms-cutoff-gathering")
	stop()
	r.must(load.Wait())

	timed("s-propose", func() { r.approve(1) })
	timed("s-four-approvals", func() {
		for admin := 2; admin <= quorum; admin++ {
			r.approve(admin)
		}
	})
	timed("s-last-lease", r.awaitLeases)
	r.check()
	b.ReportMetric(0, "ns/op")
}
