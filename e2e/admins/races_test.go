package admins

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// A coop is a lab in which admins are known by number.
type coop struct {
	*labtest.Lab
	t *testing.T
}

// startCoop starts four clinics in one network, with traffic and with three
// devices yet to join. Its fields are added to the scenario.
func startCoop(t *testing.T, fields string) coop {
	return coop{labtest.Start(t, `{seed: 1, traffic: [{kind: probes}],
		sites: [{name: clinic, count: 4, devices: 4, networks: [flat]}], `+fields+`}`), t}
}

const threeJoining = `devices: [{on: [clinic1-3, clinic2-3, clinic3-3], joining: true}]`

func (c coop) as(admin int, device string, args ...string) string {
	c.t.Helper()
	return c.Sign(fmt.Sprint("admin", admin), device, args...)
}

func (c coop) each(admins []int, device string, args ...string) {
	c.t.Helper()
	for _, admin := range admins {
		c.as(admin, device, args...)
	}
}

// change has the first admin propose, the rest approve, and the device accept.
func (c coop) change(admins []int, device string, args ...string) {
	c.t.Helper()
	before := c.Status(device).Position
	c.each(admins[1:], device, "approve", c.as(admins[0], device, args...))
	c.WaitStatus("accepted "+args[0], rig.AdminPatience, func(s api.Status) bool { return s.Position > before }, device)
}

func (c coop) refused(admin int, device, why string, args ...string) {
	c.t.Helper()
	if r := c.TrySign(fmt.Sprint("admin", admin), device, args...); r.Exit == 0 || r.Stdout != "" || !strings.Contains(r.Stderr, why) {
		c.t.Fatalf("%v: want a refusal with %q, got %+v", args, why, r)
	}
}

func (c coop) pending(device string) (sit signer.Situation) {
	c.t.Helper()
	c.must(json.Unmarshal([]byte(c.Run(device, "pending", "--json")), &sit))
	return sit
}

func (c coop) must(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatal(err)
	}
}

// sees waits until a device lists a change with so many votes, old or current.
func (c coop) sees(device, id string, votes int) (item signer.Item) {
	c.t.Helper()
	c.Wait(fmt.Sprintf("%s lists %s with %d votes", device, id, votes), rig.AdminPatience, func() bool {
		return slices.ContainsFunc(c.pending(device).Waiting, func(i signer.Item) bool {
			item = i
			return i.ID == id && len(i.Signed)+len(i.Earlier) >= votes
		})
	})
	return item
}

// backs has some admins propose and approve a joining device, at one device.
func (c coop) backs(admins []int, at, joining string) (id string) {
	c.t.Helper()
	id = c.as(admins[0], at, "add", c.Request(joining), "--network", "flat")
	c.each(admins[1:], at, "approve", id)
	return id
}

func (c coop) admitted(devices ...string) {
	c.t.Helper()
	c.WaitStatus("admitted", rig.AdminPatience, func(s api.Status) bool { return s.Member && s.Lease == api.LeaseValid }, devices...)
	for _, device := range devices {
		c.must(c.Reach(device, "clinic4-1", rig.AdminPatience))
	}
}

func (c coop) nobodyBlamed() {
	c.t.Helper()
	c.Settle()
	for _, device := range c.Select("vouchers") {
		if s := c.Status(device); s.Frozen || len(s.Convicted) > 0 {
			c.t.Fatalf("%s blames %v", device, s.Convicted)
		}
	}
}

// backUp copies an admin's vote record, and returns what puts the copy back.
func (c coop) backUp(admin int) (restore func()) {
	record := c.KeyFile(fmt.Sprint("admin", admin)) + ".votes"
	old, err := os.ReadFile(record)
	c.must(err)
	return func() { c.must(os.WriteFile(record, old, 0o600)) }
}

// forget is backUp for an admin who then tells the tool, falsely, that the copy lacks no vote.
func (c coop) forget(admin int) (restore func()) {
	putBack := c.backUp(admin)
	return func() {
		putBack()
		key, err := adminkey.Open(c.KeyFile(fmt.Sprint("admin", admin)), "", nil)
		c.must(err)
		_, err = key.Recover(c.Status("clinic1-1").Log, func(*signer.Record) error { return nil })
		c.must(err)
	}
}

func TestRivalCandidatesBothLand(t *testing.T) {
	c := startCoop(t, threeJoining)
	c.Fault(scenario.Partition, "clinic2")
	loser := c.backs([]int{6, 7, 8, 9}, "clinic2-1", "clinic2-3")
	c.backs([]int{1, 2, 3, 4, 5}, "clinic1-1", "clinic1-3")
	c.admitted("clinic1-3")
	for admin := 1; admin <= 9; admin++ {
		c.Background(fmt.Sprint("admin", admin), fmt.Sprintf("clinic%d-1", 1+admin/6), "agent", "--every", "200ms")
	}
	c.Fault(scenario.Heal)

	c.sees("clinic3-1", loser, 4)
	time.Sleep(2 * time.Second) // ten rounds for each agent whose owner has not approved
	if item := c.sees("clinic3-1", loser, 4); !slices.Equal(item.Signed, []string{"admin6", "admin7", "admin8", "admin9"}) {
		t.Fatalf("%+v", item)
	}
	c.as(1, "clinic3-1", "approve", loser)
	c.admitted("clinic2-3")
	c.Do(scenario.Step{Do: scenario.Remove, On: scenario.Selector{"clinic4-2"}, Stolen: true}) // with the agents still running
	c.nobodyBlamed()
	c.Finish(check.OneChain, check.NeverLost, check.MembersOnly)
}

func TestSplitVotesResolve(t *testing.T) {
	t.Parallel()
	for name, groups := range map[string][][]int{
		"three ways":     {{1, 2, 3}, {4, 5, 6}, {7, 8, 9}},
		"ninth key lost": {{1, 2, 3, 4}, {5, 6, 7, 8}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCoop(t, threeJoining)
			var ids, joining []string
			for i, group := range groups {
				site := fmt.Sprint("clinic", i+1)
				c.Fault(scenario.Partition, site)
				ids, joining = append(ids, c.backs(group, site+"-1", site+"-3")), append(joining, site+"-3")
			}
			c.Fault(scenario.Heal)
			for i, id := range ids {
				if item := c.sees("clinic4-1", id, len(groups[i])); i > 0 && item.Next != "qmesh approve --all" {
					t.Fatalf("%+v", item)
				}
			}

			c.Fault(scenario.Steal, "clinic4-2")
			time.Sleep(scenario.StolenFor)
			c.each([]int{1, 5, 2, 7}, "clinic4-1", "remove", "clinic4-2")
			c.must(c.Reach("clinic4-2", "clinic4-1", rig.AdminPatience))
			c.as(8, "clinic4-1", "remove", "clinic4-2")
			c.WaitStatus("barred, with the log still stuck", 30*time.Second, func(s api.Status) bool {
				return s.Position == c.Status("clinic4-1").Position && slices.Contains(s.Barred, "clinic4-2")
			}, "vouchers")
			time.Sleep(scenario.StolenFor)

			c.each([]int{3, 4, 6, 1, 8}, "clinic4-1", "approve", "--all")
			c.admitted(joining...)
			c.nobodyBlamed()
			if sit := c.pending("clinic4-1"); len(sit.Waiting) > 0 {
				t.Fatalf("%+v", sit)
			}
			c.Finish(check.OneChain, check.NeverLost, check.CutOff, check.Quorum)
		})
	}
}

// signTwice has admin5 complete a quorum on each side of a partition.
func (c coop) signTwice() {
	restore := c.forget(5)
	c.Fault(scenario.Partition, "clinic2")
	c.backs([]int{1, 2, 3, 4, 5}, "clinic1-1", "clinic1-3")
	c.admitted("clinic1-3")
	restore()
	if item := c.sees("clinic2-1", c.backs([]int{6, 7, 8, 9, 5}, "clinic2-1", "clinic2-3"), 5); item.Stage != signer.Saved {
		c.t.Fatalf("%+v", item)
	}
	c.Fault(scenario.Heal)
	c.frozenEverywhere()
}

func (c coop) frozenEverywhere() {
	c.t.Helper()
	c.WaitStatus("frozen by admin5 alone", rig.AdminPatience, func(s api.Status) bool {
		return s.Frozen && slices.Equal(s.Convicted, []string{"admin5"})
	}, "all", "!clinic2-3", "!clinic3-3")
}

func TestDoubleSignerFreezesAndThaws(t *testing.T) {
	t.Parallel()
	for _, verdict := range []string{"thaw", "pardon"} {
		t.Run(verdict, func(t *testing.T) {
			c := startCoop(t, threeJoining)
			c.signTwice()
			c.must(c.Reach("clinic2-1", "clinic1-1", rig.AdminPatience))
			c.refused(1, "clinic1-1", "frozen", "add", c.Request("clinic3-3"), "--network", "flat")

			file := filepath.Join(t.TempDir(), "frozen")
			c.Run("clinic3-1", "export", file)
			proof := c.Run("clinic3-1", "evidence", file, "--state", t.TempDir())
			if strings.Count(proof, "admin") != 1 || !strings.Contains(proof, "admin5 ") {
				t.Fatal(proof)
			}

			c.each([]int{2, 6, 7, 9}, "clinic3-1", "approve", c.as(1, "clinic3-1", verdict, "admin5"))
			c.admitted("clinic1-3", "clinic2-3")
			c.nobodyBlamed()
			if stays := slices.Contains(c.Status("clinic4-1").Admins, "admin5"); stays != (verdict == "pardon") {
				t.Fatalf("admin5 stays: %v", stays)
			}
			c.backs([]int{3, 4, 6, 8, 9}, "clinic3-1", "clinic3-3")
			c.admitted("clinic3-3")
			c.Finish(check.OneChain, check.NeverLost)
		})
	}
}

func TestFreezeSurvivesAPowerCut(t *testing.T) {
	c := startCoop(t, threeJoining[:len(threeJoining)-1]+`, {on: clinic4, own_disk: true}]`)
	c.signTwice()
	c.each([]int{2, 3, 4, 6}, "clinic2-1", "approve", c.as(1, "clinic2-1", "remove", "clinic3-2")) // admin5 is convicted
	c.WaitStatus("barred in the freeze", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Barred, "clinic3-2") }, "clinic4")
	time.Sleep(time.Second) // status shows a proof before its sync
	c.Fault(scenario.Partition, "clinic4")
	c.Fault(scenario.PowerLoss, "clinic4")
	c.Fault(scenario.Start, "clinic4")
	c.WaitStatus("still frozen", 0, func(s api.Status) bool { return s.Frozen }, "clinic4")
	c.must(c.Reach("clinic4-1", "clinic4-2", rig.AdminPatience))
	c.Fault(scenario.Heal)
	c.Finish(check.OneChain, check.Resume)
}

func TestForgedProofFreezesNothing(t *testing.T) {
	c := startCoop(t, threeJoining)
	c.backs([]int{1}, "clinic1-1", "clinic1-3")
	data, err := c.Service("clinic1-1").Export(t.Context(), api.Signing)
	c.must(err)
	held, err := chain.DecodeBundle(data)
	c.must(err)
	real := chain.Testimony{Header: held.Records[0].Entry.Header, Sig: held.Records[0].Votes[0].Sig}
	invented := real
	invented.Header.Members = wire.Hash{1}
	for _, second := range []chain.Testimony{invented, real} {
		proof := chain.Proof{Admin: held.Records[0].Votes[0].Admin, A: real, B: second}
		r := c.TryCommand(lab.Command{Device: "clinic1-1", Args: []string{"import", "-"},
			Stdin: string(chain.Bundle{Log: held.Log, Proofs: []chain.Proof{proof}}.Encode())})
		if r.Exit == 0 || !strings.Contains(r.Stderr, "forged") {
			t.Fatalf("%+v", r)
		}
	}
	c.each([]int{2, 3, 4, 5}, "clinic1-1", "approve", "--all")
	c.admitted("clinic1-3")
	c.nobodyBlamed()
	c.Finish(check.OneChain)
}

func TestRestoredKeyDoesNotSignTwice(t *testing.T) {
	c := startCoop(t, threeJoining)
	restore := c.backUp(1)
	first := c.backs([]int{1}, "clinic1-1", "clinic1-3")
	c.sees("clinic2-1", first, 1)
	restore()
	add := []string{"add", c.Request("clinic2-3"), "--network", "flat"}
	c.refused(1, "clinic2-1", "qmesh recover", add...)
	c.as(1, "clinic2-1", "recover")
	c.as(1, "clinic2-1", add...)
	c.each([]int{2, 3, 4, 5}, "clinic2-1", "approve", "--all")
	c.admitted("clinic1-3", "clinic2-3")
	c.nobodyBlamed()
	c.Finish(check.OneChain, check.NeverLost)
}

func TestDamagedVoteRecordIsNamed(t *testing.T) {
	c := startCoop(t, threeJoining)
	c.backs([]int{1}, "clinic1-1", "clinic1-3")
	record := c.KeyFile("admin1") + ".votes"
	sound, err := os.ReadFile(record)
	c.must(err)
	add := []string{"add", c.Request("clinic2-3"), "--network", "flat"}
	for _, torn := range [][]byte{nil, sound[:len(sound)/2]} {
		c.must(os.WriteFile(record, torn, 0o600))
		c.refused(1, "clinic1-1", "damaged", add...)
	}
	c.must(os.Remove(record))
	c.refused(1, "clinic1-1", "qmesh recover", add...)
	if got := c.as(1, "clinic1-1", "recover"); !strings.Contains(got, "1 vote") {
		t.Fatal(got)
	}
	c.as(1, "clinic1-1", add...)
	c.each([]int{2, 3, 4, 5}, "clinic1-1", "approve", "--all")
	c.admitted("clinic1-3", "clinic2-3")
	c.nobodyBlamed()
	c.Finish(check.OneChain, check.NeverLost)
}

// Each admin signs at a device of their own that is switched off, and only files travel.
func TestAdminsWhoAreNeverOnline(t *testing.T) {
	c := startCoop(t, threeJoining)
	desks := []string{"clinic1-1", "clinic1-2", "clinic2-1", "clinic2-2", "clinic3-1"}
	c.Fault(scenario.Stop, desks...)
	file := filepath.Join(t.TempDir(), "stick")
	for _, joining := range []string{"clinic1-3", "clinic2-3", "clinic3-3"} {
		c.backs([]int{1}, desks[0], joining)
	}
	for i := 1; i < len(desks); i++ {
		c.Run(desks[i-1], "export", file)
		c.Run(desks[i], "import", file)
		c.as(i+1, desks[i], "approve", "--all")
	}
	c.Run(desks[4], "export", file)
	if sit := c.pending(desks[4]); len(sit.Waiting) != 3 || slices.ContainsFunc(sit.Waiting, func(i signer.Item) bool { return i.Stage != signer.Saved }) {
		t.Fatalf("%+v", sit)
	}
	c.Run("clinic4-2", "import", file)
	c.admitted("clinic1-3", "clinic2-3", "clinic3-3")
	c.Finish(check.OneChain)
}

func TestOrderByTextMessage(t *testing.T) {
	c := startCoop(t, "")
	c.Fault(scenario.Partition, "clinic2")
	c.Fault(scenario.Steal, "clinic2-2")
	c.each([]int{1, 2}, "clinic2-1", "remove", "clinic2-2")
	c.each([]int{3, 4, 5}, "clinic1-1", "remove", "clinic2-2")
	for _, admin := range []string{"admin3", "admin4", "admin5"} {
		c.must(c.Reach("clinic2-2", "clinic2-1", rig.AdminPatience))
		text := c.Run("clinic1-1", "order", "clinic2-2", "--by", admin)
		if len(text) > 160 {
			t.Fatalf("%d characters do not fit one message", len(text))
		}
		c.Run("clinic2-1", "import", text)
	}
	c.WaitStatus("barred", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Barred, "clinic2-2") }, "clinic2", "!clinic2-2")
	time.Sleep(scenario.StolenFor)

	// The whole order goes back as a QR code.
	image := filepath.Join(t.TempDir(), "order.png")
	c.Run("clinic2-1", "order", "clinic2-2", "--png", image)
	c.Run("clinic1-1", "import", scanQR(t, image, c.Run("clinic2-1", "order", "clinic2-2")))
	c.WaitStatus("barred", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Barred, "clinic2-2") }, "vouchers")
	c.Fault(scenario.Heal)
	c.each([]int{5, 6, 7, 8, 9}, "clinic1-1", "approve", "--all")
	c.WaitStatus("logged", rig.AdminPatience, func(s api.Status) bool { return s.Position > 0 && len(s.Barred) == 0 }, "vouchers")
	c.Finish(check.OneChain, check.CutOff)
}
