package admins

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/cli"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

var firstFive = []int{1, 2, 3, 4, 5}

// scanQR checks that an image holds some text, where a scanner is installed.
func scanQR(t *testing.T, image, want string) string {
	t.Helper()
	if _, err := exec.LookPath("zbarimg"); err != nil {
		t.Log("zbarimg is not installed, so the QR code was not scanned")
		return want
	}
	out, err := exec.CommandContext(t.Context(), "zbarimg", "--quiet", "-Sdisable", "-Sqrcode.enable", "--raw", "--nodbus", image).Output()
	if got := string(bytes.TrimSpace(out)); err != nil || got != want {
		t.Fatalf("scanned %q, want %q: %v", got, want, err)
	}
	return want
}

// newAdmin makes a key, and returns its public file.
func (c coop) newAdmin(admin int) string {
	name := fmt.Sprint("admin", admin)
	c.Run("clinic1-1", "keygen", c.KeyFile(name), "--name", name, "--no-passphrase")
	return c.KeyFile(name) + ".pub"
}

func (c coop) load(device string) *chain.Ledger {
	data, err := c.Service(device).Export(c.t.Context(), api.Signing)
	c.must(err)
	bundle, err := chain.DecodeBundle(data)
	c.must(err)
	l, err := chain.Load(bundle, nil)
	c.must(err)
	return l
}

func TestEveryAdminIsReplaced(t *testing.T) {
	c := startCoop(t, threeJoining)
	c.Fault(scenario.Stop, "clinic3-1")
	genesis := c.load("clinic1-1")
	admins := []int{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for old := 1; old <= 9; old++ {
		c.replace(admins[4:], "clinic1-1", old, old+10)
		admins = append(admins[1:], old+10)
	}

	// The retired keys can do nothing, whether through the tool or past it.
	c.refused(1, "clinic1-1", "not-an-admin", "remove", "clinic4-1")
	victim := []wire.Key{c.DeviceKey("clinic4-1").Public()}
	order, now := chain.Order{Keys: victim}, c.load("clinic1-1")
	forgeries := []chain.Bundle{{}, {}, {}, {}}
	for i, l := range []*chain.Ledger{genesis, now} {
		forgeries[i].Records = []chain.Record{{Entry: chaintest.Child(l.Head(), roster.Change{Remove: victim}).Entry}}
	}
	for old := 1; old <= 9; old++ {
		key := c.AdminKey(fmt.Sprint("admin", old))
		order.Sigs = append(order.Sigs, chaintest.Sign(now.Scope(), genesis.Head(), key, victim).Sigs...)
		for _, b := range forgeries[:2] {
			vote, err := chain.SignVote(now.Scope(), key, b.Records[0].Entry.Header, nil)
			c.must(err)
			b.Records[0].Votes = append(b.Records[0].Votes, vote)
		}
	}
	forgeries[2].Orders, forgeries[3].Removals = []chain.Order{order}, []chain.RemovalCertificate{{order}}
	for _, b := range forgeries {
		b.Log = now.Scope().Log
		if r := c.TryCommand(lab.Command{Device: "clinic1-1", Args: []string{"import", "-"}, Stdin: string(b.Encode())}); r.Exit == 0 {
			t.Errorf("took what retired admins signed: %+v", r.Stdout)
		}
	}
	if s := c.Status("clinic1-1"); len(s.Barred)+s.Waiting > 0 || s.Frozen {
		t.Fatalf("%+v", s)
	}

	// A laptop that was off all along follows the handovers.
	c.backs(admins, "clinic1-1", "clinic1-3")
	c.Fault(scenario.Start, "clinic3-1")
	c.admitted("clinic1-3")
	c.Settle()
	c.must(c.Reach("clinic3-1", "clinic1-3", rig.AdminPatience))
	if got := c.Status("clinic3-1").Admins; slices.Contains(got, "admin9") || !slices.Contains(got, "admin19") {
		t.Fatal(got)
	}
	c.Finish(check.OneChain)
}

func TestAnotherGenesisIsRefused(t *testing.T) {
	c := startCoop(t, "history: {entries: 3}")
	other, file := t.TempDir(), filepath.Join(t.TempDir(), "export")
	c.Run("clinic1-1", "init", "--state", other, "--admin", c.KeyFile("admin1")+".pub", "--name", "clinic1-gateway",
		"--network", "flat", "--endpoint", "127.0.0.1:9")
	c.Run("clinic1-1", "export", "--state", other, file)
	if r := c.Try("clinic1-1", "import", file); r.Exit == 0 || !strings.Contains(r.Stderr, "another organisation") {
		t.Fatalf("%+v", r)
	}
	c.change(firstFive, "clinic1-1", "remove", "clinic2-1") // it still follows its own log
	c.Settle()
	c.Finish(check.OneChain)
}

func TestLockoutsAreRefusedAndFiveReplaceFour(t *testing.T) {
	c := startCoop(t, "")
	const at = "clinic1-1"
	c.change(firstFive, at, "set", "m", "3")
	for _, args := range []string{
		"admin remove admin1 admin2 admin3 admin4 admin5",
		"set quorum 4",
		"set quorum 10",
		"set m 5",
		"voucher remove clinic1-gateway clinic2-gateway",
		"remove clinic1-gateway clinic2-gateway",
	} {
		c.refused(1, at, "lockout", strings.Fields(args)...)
	}
	c.Fault(scenario.Stop, "clinic4-gateway")
	c.refused(1, at, "clinic4-gateway", "voucher", "remove", "clinic3-gateway")
	c.refused(1, at, "--stolen", "approve", strings.TrimSpace(c.Run(at, "report", "clinic3-gateway")))
	c.Fault(scenario.Start, "clinic4-gateway")
	if sit := c.pending(at); len(sit.Waiting) > 0 {
		t.Fatalf("%+v", sit)
	}

	c.change(firstFive, at, "admin", "remove", "admin6", "admin7", "admin8", "admin9")
	c.change(firstFive, at, "admin", "add", c.newAdmin(10), c.newAdmin(11), c.newAdmin(12), c.newAdmin(13))
	c.change([]int{10, 11, 12, 13, 1}, at, "set", "lease", "3m")
	c.WaitStatus("nine admins again", rig.AdminPatience, func(s api.Status) bool {
		return len(s.Admins) == 9 && s.Thresholds.K == 5 && s.LeaseLength == 180
	}, "all")
	c.Finish(check.OneChain)
}

func TestOneEntryWithTwoSetsOfSignatures(t *testing.T) {
	c := startCoop(t, threeJoining)
	id := c.backs([]int{5}, "clinic1-1", "clinic1-3")
	c.sees("clinic2-1", id, 1)
	c.Fault(scenario.Partition, "clinic2")
	c.each([]int{1, 2, 3, 4}, "clinic1-1", "approve", id)
	c.each([]int{9, 8, 7, 6}, "clinic2-1", "approve", id)
	c.admitted("clinic1-3")
	head := c.Status("clinic1-3").Head
	c.Fault(scenario.Heal)
	c.nobodyBlamed()
	c.WaitStatus("the same entry", rig.AdminPatience, func(s api.Status) bool { return s.Head == head && s.Waiting == 0 }, "clinic2-1")
	c.Finish(check.OneChain, check.NeverLost)
}

func TestDeadVouchersAreReseated(t *testing.T) {
	c := startCoop(t, threeJoining)
	const at = "clinic4-1"
	reseat := []string{"reseat", "clinic1-1", "clinic2-1", "clinic4-gateway"}
	c.refused(1, at, "which is a quorum", reseat...)
	c.Fault(scenario.Kill, "clinic1-gateway", "clinic2-gateway", "clinic3-gateway")
	c.backs(firstFive, at, "clinic1-3")
	before := c.Status(at).Position
	id := c.as(1, at, reseat...)
	c.each([]int{2, 3, 4, 5, 6}, at, "approve", id)
	if item := c.sees(at, id, 6); item.Needs != 7 || c.Status(at).Position != before {
		t.Fatalf("%+v", item)
	}
	c.each([]int{7, 1, 2, 3}, at, "approve", id)
	if item := c.sees(at, id, 4); item.Needs != 5 || c.Status(at).Position != before {
		t.Fatalf("%+v", item)
	}
	c.as(8, at, "approve", id)
	c.WaitStatus("reseated", rig.AdminPatience, func(s api.Status) bool { return s.Position == before+3 && s.Thresholds.V == 3 },
		"clinic4", "clinic1-1", "clinic2-1", "clinic3-1")
	c.change(firstFive, at, "remove", "clinic1-gateway", "clinic2-gateway", "clinic3-gateway")
	c.must(c.Reach("clinic3-1", "clinic1-2", rig.AdminPatience))
	c.Finish(check.OneChain, check.NeverLost)
}

func TestSmallDeploymentsReplaceTheirGateway(t *testing.T) {
	t.Parallel()
	for vouchers := 1; vouchers <= 3; vouchers++ {
		for _, dead := range []bool{false, true} {
			t.Run(fmt.Sprintf("vouchers=%d/dead=%v", vouchers, dead), func(t *testing.T) {
				c := coop{labtest.Start(t, fmt.Sprintf(`{seed: 1, admins: 1, lease: 20s, traffic: [{kind: probes}],
					sites: [{name: clinic, count: %d, devices: 4, networks: [flat]}],
					devices: [{on: clinic1-3, joining: true}]}`, vouchers)), t}
				const at, old, spare = "clinic1-1", "clinic1-gateway", "clinic1-3"
				owner := []int{1}
				if vouchers == 1 {
					c.refused(1, at, "without --voucher", "add", c.Request(spare), "--network", "flat", "--voucher")
					c.refused(1, at, "lockout", "remove", old)
				}
				c.change(owner, at, "add", c.Request(spare), "--network", "flat")
				c.WaitStatus("admitted", rig.AdminPatience, func(s api.Status) bool { return s.Member }, spare)
				c.must(c.Reach(spare, at, rig.AdminPatience))
				if dead {
					c.Fault(scenario.Kill, old)
				}
				if dead && vouchers < 3 {
					c.change(owner, at, append([]string{"reseat", spare}, c.Select("vouchers", "!"+old)...)...)
				} else {
					c.change(owner, at, "voucher", "add", spare, "--replace", old)
				}
				c.change(owner, at, "remove", old)
				time.Sleep(21 * time.Second) // so that every lease is from the new vouchers
				c.WaitStatus("leased", 0, func(s api.Status) bool { return s.Lease == api.LeaseValid && s.Thresholds.V == vouchers }, "all", "!"+old)
				c.must(c.Reach("clinic1-2", at, rig.AdminPatience))
				for _, device := range c.Select("all", "!"+old) {
					if members := c.Run(device, "devices"); !strings.Contains(members, spare) || strings.Contains(members, old) {
						t.Fatalf("%s lost a change:\n%s", device, members)
					}
				}
				if dead && vouchers == 1 { // the checker has no gateway to read the log from
					c.Finish(check.OneChain)
					return
				}
				c.Finish(check.OneChain, check.NeverLost)
			})
		}
	}
}

func TestBulkEnrolment(t *testing.T) {
	c := startCoop(t, threeJoining)
	const at = "clinic4-1"
	file, before := filepath.Join(t.TempDir(), "inventory.csv"), c.Status(at).Position
	save := func(last string) {
		c.must(os.WriteFile(file, fmt.Appendf(nil, "\ufeffDevices;;;\r\nRoom;Name;Network;Request\r\n1;;flat;%s\r\n2;;\"flat; lab\";%s\r\n3;%s;Flat;%s\r\n",
			c.Request("clinic1-3"), c.Request("clinic2-3"), last, c.Request("clinic3-3")), 0o600))
	}
	save("clinic4-2")
	c.refused(1, at, "line 5", "add", "--csv", file)
	if sit := c.pending(at); len(sit.Waiting) > 0 {
		t.Fatalf("half applied: %+v", sit)
	}
	save("")
	id := c.as(1, at, "add", "--csv", file)
	c.each([]int{2, 3, 4}, at, "approve", id)
	if item := c.sees("clinic1-gateway", id, 4); item.Stage != signer.Waiting || c.Status("clinic1-gateway").Saved > before {
		t.Fatalf("four signatures did something: %+v", item)
	}
	c.as(5, at, "approve", id)
	c.admitted("clinic1-3", "clinic2-3", "clinic3-3")
	if s := c.Status("clinic2-3"); s.Position != before+1 || !slices.Equal(s.Networks, []string{"flat", "lab"}) {
		t.Fatalf("%+v", s)
	}
	c.Finish(check.OneChain)
}

func TestPhoneQRCodeHoldsItsConfiguration(t *testing.T) {
	c := startCoop(t, "admins: 1")
	const at = "clinic1-1"
	key, image := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "code.png")
	c.change([]int{1}, at, "phone", "add", "phone", "--via", "clinic1-gateway", "--out", key)
	c.Run(at, "phone", "show", key, "--png", image)
	config := scanQR(t, image, c.Run(at, "phone", "show", key, "--text"))
	if !strings.Contains(config, "Endpoint = ") || !strings.Contains(config, "PrivateKey = ") {
		t.Fatal(config)
	}
	c.change([]int{1}, at, "remove", "phone")
	if r := c.Try(at, "phone", "show", key); r.Exit == 0 {
		t.Fatal("drew a removed phone's code")
	}
	c.Finish(check.OneChain)
}

func TestKeyInOpenSSHAgent(t *testing.T) {
	if _, err := exec.LookPath("ssh-agent"); err != nil {
		t.Skip("needs OpenSSH")
	}
	c := startCoop(t, "admins: 1")
	const at = "clinic1-1"
	dir, err := os.MkdirTemp("", "agent") // a short name, for the socket
	c.must(err)
	defer os.RemoveAll(dir)
	key, socket := filepath.Join(dir, "token"), filepath.Join(dir, "socket")
	run := func(name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Env = append(os.Environ(), "SSH_AUTH_SOCK="+socket)
		return cmd
	}
	agent := run("ssh-agent", "-D", "-a", socket)
	c.must(agent.Start())
	t.Cleanup(func() { _ = agent.Wait() }) // the test's end kills it
	c.must(run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", "token", "-f", key).Run())
	c.Wait("the agent holds the key", rig.AdminPatience, func() bool { return run("ssh-add", key).Run() == nil })
	c.must(os.Remove(key))

	c.change([]int{1}, at, "admin", "add", key+".pub")
	id := c.as(1, at, "edit", "clinic2-1", "--tag", "imaging")
	qmesh := func(args ...string) error {
		var stderr strings.Builder
		env := map[string]string{"SSH_AUTH_SOCK": socket, "QMESH_STATE": c.StateDir(at)}
		getenv := func(name string) string { return env[name] }
		if cli.Run(t.Context(), cli.Env{Stderr: &stderr, Getenv: getenv}, append(args, "--key", key+".pub", "--yes")...) != 0 {
			return errors.New(stderr.String())
		}
		return nil
	}
	if err := qmesh("approve", id); err == nil || !strings.Contains(err.Error(), "qmesh recover") {
		t.Fatal(err)
	}
	c.must(qmesh("recover"))
	c.must(qmesh("approve", id))
	c.Wait("tagged", rig.AdminPatience, func() bool { return strings.Contains(c.Run("clinic3-1", "devices", "--json"), "imaging") })
	c.Finish(check.OneChain)
}

// One quorum of 51 signs each change, with the admins, the networks and one network's rules at their limits.
func TestAtTheLimitsAdditionsFailAndRemovalsWork(t *testing.T) {
	c := startCoop(t, "admins: 100, devices: [{on: clinic3-1, off: true}]")
	const at = "clinic1-1"
	c.refused(1, at, "more than 100 admins", "admin", "add", c.newAdmin(101))

	var networks []string
	var rules []byte
	for i := range roster.MaxNetworks - 1 {
		networks = append(networks, fmt.Sprint("n", i))
	}
	for i := range roster.MaxRules {
		rules = fmt.Appendf(rules, "any -> any tcp/%d\n", i+1)
	}
	for i, part := range slices.Collect(slices.Chunk(networks, 1500)) {
		c.as(1, at, "edit", fmt.Sprint("clinic2-", i+1), "--join", strings.Join(part, ","))
	}
	file := filepath.Join(t.TempDir(), "rules")
	c.must(os.WriteFile(file, rules, 0o600))
	c.as(1, at, "rules", "set", "n0", file)
	c.refused(1, at, "more than 4000 networks", "edit", at, "--join", "another")
	c.refused(1, at, "more than 1000 rules", "rules", "add", "n0", "any -> any icmp")

	c.as(1, at, "remove", "clinic4-2")
	for admin := 2; admin <= 51; admin++ {
		c.as(admin, at, "approve", "--all")
	}
	c.Fault(scenario.Start, "clinic3-1")
	c.WaitStatus("caught up, and warned", rig.AdminPatience, func(s api.Status) bool {
		warnings := strings.Join(s.Warnings, "\n")
		return s.Position == 5 && s.Members == 15 && strings.Contains(warnings, "admins") && strings.Contains(warnings, "networks")
	}, "clinic3-1", "vouchers")
	c.Run("clinic3-1", "export", filepath.Join(t.TempDir(), "checkpoint"))
	c.Finish(check.OneChain)
}
