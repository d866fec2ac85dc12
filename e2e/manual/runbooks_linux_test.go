package manual

import (
	"cmp"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
)

const (
	gatewayA, gatewayB, gatewayC = "clinic-a-gateway", "clinic-b-gateway", "clinic-c-gateway"
	laptopA, archiveA            = "clinic-a-laptop", "clinic-a-archive"
)

func (d *deployment) gettingStarted(headings ...string) (out string) {
	d.t.Helper()
	for _, heading := range headings {
		out += d.follow(rig.ManualBlocks(d.t, "docs/guides/getting-started.md", heading)...)
	}
	return out
}

// The machines of a deployment share a directory, so this checks that none needs a key that another made.
func TestGettingStartedKeepsEachKeyOnItsMachine(t *testing.T) {
	page, err := os.ReadFile("../../docs/guides/getting-started.md")
	if err != nil {
		t.Fatal(err)
	}
	home, machine := map[string]string{}, ""
	for _, m := range regexp.MustCompile(`(?m)^# on ([a-z0-9-]+)|keygen (\S+)|--key (\S+)`).FindAllStringSubmatch(string(page), -1) {
		switch machine = cmp.Or(m[1], machine); {
		case m[2] != "":
			home[m[2]] = machine
		case m[3] != "" && (home[m[3]] != machine || machine == gatewayA):
			t.Errorf("%s is made on %s, and used on %s", m[3], home[m[3]], machine)
		}
	}
	if len(home) < 3 {
		t.Errorf("found only the keys %v", home)
	}
}

func TestGettingStartedOnThreeMachines(t *testing.T) {
	d := newDeployment(t)
	d.gettingStarted("Make the admins' keys", "Start the log", "Add two devices")
	d.awaitStatus(laptopA, "has a lease", rig.LeaseValid)
	d.awaitStatus(archiveA, "has a lease", rig.LeaseValid)
	out := d.gettingStarted("Use it")
	rig.WantText(t, out, "valid for 47h59m", "clinic-a-laptop can reach clinic-a-archive:22")
	d.awaitReach(laptopA, archiveA)
	d.awaitReach(archiveA, gatewayA)
	out = d.follow(onMachine(gatewayA, rig.ManualBlocks(t, "docs/guides/monitoring.md", "Metrics")[0]+rig.ManualBlocks(t, "docs/guides/history.md", "")[0]+"cat qmesh.prom audit.csv\n"))
	rig.WantText(t, out, "qmesh_members 3", "verified 2 entries", "admin1 admin2")
}

func onMachine(machine, script string) string { return "# on " + machine + "\n" + script }

// threeClinics follows all of Getting started, and returns one runbook's blocks.
func threeClinics(t *testing.T, runbook string) (*deployment, []string) {
	d := newDeployment(t)
	d.gettingStarted("Make the admins' keys", "Start the log", "Add two devices", "Add more clinics")
	d.awaitAll("has three vouchers", func(s api.Status) bool { return s.Thresholds.V == 3 })
	d.awaitReach(laptopA, archiveA)
	return d, rig.ManualBlocks(t, "docs/guides/runbooks.md", runbook)
}

// awaitAll waits for every machine, but those named, to hold a lease and a status.
func (d *deployment) awaitAll(what string, want func(api.Status) bool, but ...string) {
	d.t.Helper()
	for machine := range d.machines {
		if !slices.Contains(but, machine) {
			d.awaitStatus(machine, what, func(s api.Status) bool { return s.Lease == api.LeaseValid && want(s) })
		}
	}
}

// changeLands shows that some admins can still extend the log.
func (d *deployment) changeLands(proposer, approver string, but ...string) {
	d.t.Helper()
	before := d.status(gatewayA).Position
	d.on(gatewayA, "qmesh approve $(qmesh edit clinic-a-archive --tag checked --key "+proposer+".key) --key "+approver+".key")
	d.awaitAll("accepts a new change", func(s api.Status) bool { return s.Position > before }, but...)
}

func TestRunbookStolenLaptop(t *testing.T) {
	d, blocks := threeClinics(t, "A stolen phone or laptop")
	d.uplink(gatewayC, "down")
	rig.WantText(t, d.follow(blocks[0]), "cut off at 3 of 4 devices", "silent sites  clinic-c", "their leases  end by")
	if d.reaches(laptopA, archiveA) || d.reaches(laptopA, gatewayA) || d.status(gatewayC).Members != 5 {
		t.Error("the laptop is not cut off, or the silent site has heard")
	}
	d.follow(blocks[1])
	if barred := d.status(gatewayC).Barred; !slices.Equal(barred, []string{laptopA}) {
		t.Errorf("the silent site bars %v", barred)
	}
	d.awaitReach(archiveA, gatewayA)
}

func TestRunbookRollOut(t *testing.T) {
	d, blocks := threeClinics(t, "A full roll-out")
	d.follow(blocks...)
	d.on(gatewayA, "test -s codes/clinic-d-phone.png -a -s clinic-d.gateway")
	d.awaitStatus(gatewayA, "sees the new clinic", func(s api.Status) bool {
		site := rig.SiteOf(s, "clinic-d")
		return site.Health == "ok" && site.Devices == 3 && *site.Up == 2
	})
	d.awaitReach("clinic-d-laptop", "clinic-d-gateway")
}

func TestRunbookFalseAlarm(t *testing.T) {
	d, blocks := threeClinics(t, "A false alarm")
	d.gettingStarted("Let one admin suspend a phone")
	d.follow(onMachine(gatewayA, "qmesh approve $(qmesh edit clinic-a-laptop --tag phone --key admin1.key) --key admin2.key\n"))
	rig.WantText(t, d.follow(blocks...), "In quarantine meanwhile: clinic-a-laptop", "Dismissed report")
	d.awaitAll("forgets it", func(s api.Status) bool { return len(s.Quarantined)+len(s.Reported)+len(s.Removing) == 0 })
	d.awaitReach(laptopA, archiveA)
}

func TestRunbookDeadGateway(t *testing.T) {
	d, blocks := threeClinics(t, "A dead gateway")
	d.follow(blocks[0])
	d.systemctl(gatewayC, "stop")
	d.uplink(gatewayC, "down")
	d.follow(blocks[1])
	spare := d.status("clinic-c-spare").Key
	d.awaitStatus(gatewayA, "sees the spare", func(s api.Status) bool {
		site := rig.SiteOf(s, "clinic-c")
		return site.Key == spare && site.Health == "ok"
	})
	d.changeLands("admin1", "admin2", gatewayC)
}

func TestRunbookDarkClinic(t *testing.T) {
	d, blocks := threeClinics(t, "A dark clinic")
	d.on(gatewayA, "qmesh approve $(qmesh set lease 36s --key admin1.key) --key admin2.key")
	d.awaitAll("has a short lease", func(s api.Status) bool { return s.LeaseLength == 36 })
	d.uplink(gatewayC, "down")
	d.awaitStatus(gatewayA, "misses it", func(s api.Status) bool { return rig.SiteOf(s, "clinic-c").Health == "dark" })
	rig.WantText(t, d.follow(blocks...), "clinic-c: dark", "dark: not answering")
	d.awaitStatus(gatewayC, "blames itself", func(s api.Status) bool { return rig.HasWarning(s, "cannot hear most other sites") })
}

func TestRunbookLocum(t *testing.T) {
	d, blocks := threeClinics(t, "A locum")
	const locum = "clinic-a-locum"
	d.follow(blocks[0])
	d.awaitReach(locum, archiveA)
	// The block's own listing may come before the seal, which no person types fast enough for.
	rig.WantText(t, d.on(gatewayA, "sudo qmesh devices --network clinic-a"), "until "+time.Now().AddDate(0, 0, 14).Format("2006-01-"))
	d.follow(blocks[1:]...)
	if d.reaches(locum, archiveA) {
		t.Error("the locum still has a tunnel")
	}
}

func TestRunbookAudit(t *testing.T) {
	d, blocks := threeClinics(t, "An audit")
	d.follow(rig.ManualBlocks(t, "docs/guides/runbooks.md", "A stolen phone or laptop")[0], blocks[0])
	if out, id := d.follow(blocks[1]), d.status(gatewayB).Log.String(); strings.Count(out, id) < 2 {
		t.Errorf("the log's id is not printed twice:\n%s", out)
	}
	rig.WantText(t, d.on(gatewayA, "cat audit.csv theft.txt"), "stolen from a car", "admin1 admin2")
}

func TestRunbookStolenGateway(t *testing.T) {
	d, blocks := threeClinics(t, "A stolen gateway")
	d.follow(blocks...)
	d.awaitAll("has the replacement", func(s api.Status) bool {
		return s.Members == 5 && len(s.Sites) == 3 && slices.ContainsFunc(s.Sites, func(site api.Site) bool { return site.Voucher == "clinic-c-gateway-2" })
	}, gatewayC)
	d.changeLands("admin1", "admin2", gatewayC)
}

func TestRunbookStolenAdminLaptop(t *testing.T) {
	d, blocks := threeClinics(t, "A stolen admin laptop")
	d.follow(blocks...)
	d.awaitAll("has the new admin", func(s api.Status) bool {
		return slices.Equal(slices.Sorted(slices.Values(s.Admins)), []string{"admin1", "admin2", "admin3b"})
	}, laptopA)
	if _, err := d.try(gatewayA, "qmesh remove clinic-a-archive --key admin3.key"); err == nil || d.reaches(laptopA, archiveA) {
		t.Error("the stolen key still signs, or the laptop still has a tunnel")
	}
	if out, err := d.try(gatewayA, "qmesh admin close --key admin1.key"); err == nil || !strings.Contains(out, "only today's admins can remove a device") {
		t.Errorf("the stolen key still counts towards removals: %s", out)
	}
}

func TestRunbookLostAdminKeys(t *testing.T) {
	d, blocks := threeClinics(t, "Lost admin keys")
	d.on(laptopA, "rm admin2.key*")
	d.follow(blocks...)
	d.awaitAll("is back to two of three", func(s api.Status) bool { return s.Thresholds.K == 2 && slices.Contains(s.Admins, "admin4") })
	d.changeLands("admin4", "admin1")
}

func TestRunbookWeekWithoutUplink(t *testing.T) {
	d, blocks := threeClinics(t, "A week without uplink")
	d.on(gatewayA, "qmesh approve $(qmesh set lease 20s --key admin1.key) --key admin2.key")
	d.awaitAll("has a short lease", func(s api.Status) bool { return s.LeaseLength == 20 && s.LeaseLeft <= 20 })
	d.uplink(gatewayC, "down")
	d.awaitStatus(gatewayC, "lapses", func(s api.Status) bool { return s.Lease == api.LeaseLapsed })
	rig.WantText(t, d.follow(blocks...), "valid for")
	d.uplink(gatewayC, "up")
	d.changeLands("admin1", "admin2")
}

// freeze has admin3 sign with two copies of one key, on either side of a cut.
func (d *deployment) freeze() {
	d.uplink(gatewayC, "down")
	d.on(gatewayC, "mkdir copy; cp admin3.key* copy; qmesh recover --key copy/admin3.key; qmesh edit clinic-a-laptop --tag one --key copy/admin3.key; rm -r copy")
	d.on(gatewayA, "qmesh edit clinic-a-laptop --tag other --key admin3.key")
	d.uplink(gatewayC, "up")
	d.awaitAll("freezes", func(s api.Status) bool { return s.Frozen })
}

func TestRunbookFreeze(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ block, admins int }{"pardon": {1, 3}, "thaw": {2, 2}} {
		t.Run(name, func(t *testing.T) {
			d, blocks := threeClinics(t, "A freeze")
			d.freeze()
			rig.WantText(t, d.follow(blocks[0], blocks[c.block]), "admin3 signed twice")
			d.awaitAll("thaws", func(s api.Status) bool { return !s.Frozen && len(s.Admins) == c.admins })
			d.changeLands("admin1", "admin2")
		})
	}
}

func TestRunbookRestoredBackup(t *testing.T) {
	d, blocks := threeClinics(t, "A restored backup or a damaged disk")
	head := d.status(gatewayB).Head
	d.on(gatewayA, "rm admin1.key.votes")
	d.follow(blocks[:2]...)
	d.awaitAll("is at the head", func(s api.Status) bool { return s.Head == head })
	d.follow(blocks[2])
	d.changeLands("admin1", "admin2")
	d.awaitReach(laptopA, gatewayA)
}

// There is only one release, so this upgrade is the restart that the package does.
func TestRunbookUpgrade(t *testing.T) {
	d, blocks := threeClinics(t, "An upgrade")
	d.follow(strings.ReplaceAll(blocks[0], "apt install ./qmesh_amd64.deb", "systemctl restart qmesh"))
	d.changeLands("admin1", "admin2")
	d.awaitReach(laptopA, archiveA)
}
