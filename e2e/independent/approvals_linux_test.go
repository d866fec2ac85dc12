package independent

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

var seed = flag.Uint64("seed", 1, "of the stories that choose at random")

type waiting struct {
	ID, Stage string
	Decided   bool
	Signed    []string
	Against   []string `json:"rejected_by"`
}

func (w *world) pending(desk *device) []waiting {
	var queue struct{ Changes []waiting }
	w.must(json.Unmarshal([]byte(w.run(desk, "pending", "--json")), &queue))
	return queue.Changes
}

// cast runs an admin's command once, and notes a ballot if the tool took it.
func (w *world) cast(admin int, desk *device, args ...string) {
	since := w.now()
	id, err := w.try(admin, desk, args...)
	as, target := backed, ""
	switch args[0] {
	case "remove":
		target = args[1]
	case "reject":
		as, id = opposed, args[1]
	case "approve":
		id = args[1]
	}
	if err == nil {
		w.note(event{Kind: as, Who: fmt.Sprint("admin", admin), Desk: desk.Name, Since: since, Text: id, Whom: target})
	}
}

// Nine admins at four desks propose, approve and reject at random, first in a calm and then while sites and desks fail.
func TestApprovalsAtRandom(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	w.enrol()
	ghosts := w.ghosts(100)
	w.begin(sites)
	random, desks := rand.New(rand.NewPCG(*seed, 0)), []*device{sites[0].laptop, sites[1].laptop, sites[2].gateway, w.records}
	proposals := 0
	act := func(times int) {
		for range times {
			admin := 1 + random.IntN(9)
			desk := desks[admin%len(desks)]
			switch queue, dice := w.pending(desk), random.IntN(10); {
			case len(queue) == 0 || dice == 0 && len(queue) < 4:
				proposals++
				if ghost := ghosts[proposals]; random.IntN(3) == 0 {
					w.cast(admin, desk, "remove", ghost)
				} else {
					w.cast(admin, desk, "edit", ghost, "--tag", "edited")
				}
			case dice < 4:
				w.cast(admin, desk, "reject", queue[random.IntN(len(queue))].ID)
			default:
				w.cast(admin, desk, "approve", queue[random.IntN(len(queue))].ID)
			}
			time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		}
	}
	act(100)
	var hear []func()
	for round := range 6 {
		oldDisk := w.backUp(w.hubs[random.IntN(3)])
		heal, restart := w.cutOff(sites[random.IntN(3)]), w.inspect(w.hubs[random.IntN(3)])
		act(20)
		if round%2 == 1 {
			_, h := w.steal(sites[round/2].phone, w.records, 1, 3, 5, 7, 9)
			hear = append(hear, h)
		}
		w.inspect(desks[random.IntN(len(desks))])()
		restart()
		act(10)
		oldDisk()
		heal(everything)
		act(25)
	}

	// As the manual says: vote for what is approved, and reject whatever is in its way.
	wait(30)
	for round := 0; len(w.pending(w.hubs[0])) > 0; round++ {
		if round == 4 {
			t.Error("the queue does not clear:", w.run(w.hubs[0], "pending"))
			break
		}
		for admin := 1; admin <= 9; admin++ {
			desk := desks[admin%len(desks)]
			for _, change := range w.pending(desk) {
				if change.Decided || len(change.Signed) >= 5 {
					_, _ = w.try(admin, desk, "approve", change.ID)
				} else {
					w.cast(admin, desk, "reject", change.ID)
				}
			}
			wait(1)
		}
	}
	t.Logf("%d proposals, %d approvals and %d rejections", proposals, len(w.record().all(backed)), len(w.record().all(opposed)))
	w.finish(hear...)
}

func TestCrossedRejectedAndWithdrawnApprovals(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	w.enrol()
	w.begin(sites)
	east, west := sites[0].laptop, sites[1].laptop
	// Each of these would open a flow that is forbidden for the whole story.
	opening := func(i int) []string {
		return []string{"rules", "add", sites[(i+1)%3].name, "any -> any any", "network:" + sites[i].name + " -> any any"}
	}

	// Four approvals are kept by a sleeper, a dark site and old disks. One is withdrawn, and a fifth admin approves.
	withdrawn := w.propose(east, []int{1, 2, 3, 4}, opening(0)...)
	wait(2)
	oldHub, oldWest := w.backUp(w.hubs[1]), w.backUp(west)
	wake, heal := w.pause(w.hubs[2]), w.cutOff(sites[2])
	w.sign(2, east, "reject", withdrawn)
	w.inspect(east)()
	w.sign(5, east, "approve", withdrawn)
	oldHub()
	oldWest()
	wake()
	heal(everything)
	wait(15)
	for _, admin := range []int{1, 3, 4, 5} {
		w.sign(admin, east, "approve", "--all")
	}
	for _, admin := range []int{6, 7, 8, 9} {
		w.sign(admin, west, "reject", withdrawn)
	}
	w.settle(w.devices...)
	// As the manual says, its voters reject it too while every device is on, so that they can vote for later changes.
	for _, admin := range []int{1, 2, 3, 4, 5} {
		w.sign(admin, east, "reject", withdrawn)
	}

	// Four against four across a partition. One side is approved, and the other is rejected.
	heal = w.cutOff(sites[0])
	wanted := w.propose(east, []int{1, 2, 3, 4}, "edit", east.Name, "--tag", "wanted")
	unwanted := w.propose(west, []int{5, 6, 7, 8}, opening(1)...)
	w.inspect(east)()
	w.inspect(w.hubs[0])()
	heal(everything)
	w.complete(wanted, 9, west)
	stolen, hear := w.steal(sites[1].phone, west, 5, 6, 7, 8, 9) // waits for no queue
	for _, admin := range []int{1, 2, 3, 4, 9} {
		w.sign(admin, east, "reject", unwanted)
	}
	w.awaitLogged(east, wanted, 1, 2, 3, 4, 9)
	w.awaitLogged(east, stolen, 1, 2, 3, 4, 9)
	w.settle(w.hubs[0], east, west, sites[2].laptop)

	// A change is saved at a dark site, whose desk crashes. The others pass a change of their own meanwhile.
	heal = w.cutOff(sites[2])
	saved := w.propose(sites[2].laptop, []int{1, 2, 3, 4}, "edit", west.Name, "--tag", "saved")
	w.complete(saved, 5, sites[2].laptop)
	restart := w.inspect(sites[2].laptop)
	later := w.propose(west, []int{6, 7, 8, 9}, "edit", west.Name, "--tag", "later")
	w.complete(later, 5, west)
	wait(5)
	restart()
	heal(everything)
	wait(15)
	w.awaitLogged(west, saved, 5, 6, 7, 8, 9)
	w.awaitLogged(west, later, 5, 6, 7, 8, 9)
	w.finish(hear)
}

func (w *world) upgrade(devices ...*device) { w.upgradeTo("", devices...) }

func (w *world) upgradeTo(release string, devices ...*device) {
	for _, d := range devices {
		start := w.kill(d)
		d.release = release
		start()
		w.settle(d)
	}
}

func TestAHalfUpgradedMeshSwitches(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(5, easyNAT, hardNAT)
	previous := builds.Sixth.Build(t, "qmesh")
	for _, d := range w.devices {
		d.release = previous
	}
	w.enrol()
	w.begin(sites)
	desk, dark, straggler := sites[0].laptop, sites[2], sites[4].laptop
	oldDisk := w.backUp(sites[3].laptop)

	// Half is upgraded. Each release completes a removal that the other began.
	w.upgrade(w.hubs[0], w.hubs[1], sites[0].gateway, desk, dark.gateway, sites[3].laptop)
	hear := []func(){w.deafen(sites[0].phone), w.deafen(sites[1].phone)}
	for i, desks := range [][]*device{{desk, sites[1].laptop}, {sites[1].laptop, desk}} {
		admins := [][]int{{1, 2, 3, 4, 5}, {6, 7, 8, 9, 1}}[i]
		id := w.propose(desks[0], admins[:4], "remove", sites[i].phone.Name)
		wait(4)
		w.complete(id, admins[4], desks[1], sites[i].phone)
		w.awaitLogged(desk, id)
		w.awaitLogged(sites[1].laptop, id)
	}

	// An edit and a removal wait, from the old tool. One site goes dark, and one laptop is never upgraded in time.
	edit := w.propose(sites[1].laptop, []int{6, 7, 8}, "edit", desk.Name, "--tag", "waited")
	removal := w.propose(sites[1].laptop, []int{6, 7, 8}, "remove", sites[4].phone.Name)
	w.upgrade(w.hubs[2], w.records, sites[1].gateway, sites[1].laptop, dark.laptop, dark.phone, sites[3].gateway, sites[3].phone, sites[4].gateway)
	wait(10)
	hear = append(hear, w.deafen(dark.phone), w.deafen(sites[3].phone), w.deafen(sites[4].phone))
	heal := w.cutOff(dark)
	id := w.propose(desk, []int{1, 2, 3, 4}, "set", "format", "6")
	restart := w.inspect(w.hubs[1])
	w.complete(id, 5, desk)
	restart()
	w.awaitLogged(desk, id, 1, 2, 3, 4, 5)

	// The dark site removes its phone in format 5, while the rest complete what waited, and remove another in format 6.
	unseen := w.remove(dark.phone, dark.laptop, 1, 2, 3, 4, 5)
	w.inspect(dark.laptop)()
	for _, admin := range []int{6, 7, 8, 9} {
		w.sign(admin, desk, "approve", edit, removal)
	}
	w.complete(edit, 1, desk)
	w.complete(removal, 1, desk, sites[4].phone)
	for _, id := range []string{edit, removal} {
		w.awaitLogged(desk, id, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	}
	w.awaitLogged(desk, w.remove(sites[3].phone, desk, 5, 6, 7, 8, 9), 5, 6, 7, 8, 9)
	wait(35)
	oldDisk()
	heal(everything)
	w.upgrade(straggler)
	wait(20)
	w.awaitLogged(desk, unseen, 1, 2, 3, 4, 5)
	w.audit(sites[3].phone, w.hubs[0])
	w.finish(hear...)
}

// helpdesk is the number of the delegate's key.
const helpdesk = 20

// request runs a helpdesk's command, and knows its change by its reason. One that is refused must never land.
func (w *world) request(desk *device, args ...string) bool {
	ticket := fmt.Sprint("ticket ", w.now())
	_, err := w.try(helpdesk, desk, append(args, "--reason", ticket)...)
	if err == nil {
		w.note(event{Kind: approved, Text: ticket})
	} else if strings.Contains(err.Error(), "agents") || strings.Contains(err.Error(), "not accepted yet") {
		w.note(event{Kind: unsure, Text: ticket})
	}
	return err == nil
}

func TestAHelpdeskAndItsAgents(t *testing.T) {
	const uses = 30
	w := newFeatureWorld(t)
	sites := w.clinics(4, easyNAT, hardNAT)
	w.enrol()
	hub, desk := w.hubs[0], sites[3].laptop
	ghosts := w.ghosts(8, "--tag", "phone")
	w.change(hub, "edit", sites[0].phone.Name, sites[1].phone.Name, "--owner", "Staff 0412")
	w.change(hub, "edit", sites[2].phone.Name, "--owner", "Staff 0413")
	w.change(hub, "edit", sites[3].phone.Name, "--owner", "Staff 041")
	delegate := []string{"delegate", "add", w.keygen(helpdesk), "--tag", "phone", "--network", "clinic*", "--uses", fmt.Sprint(uses), "--expires", "1d"}
	w.change(hub, delegate...)
	w.settle(w.devices...)
	homes := []*device{1: hub, w.hubs[1], w.hubs[2], w.records, sites[0].gateway, sites[1].gateway, sites[2].gateway, sites[0].laptop, sites[2].laptop}
	agents := map[int]*ns.Process{}
	start := func(admin int) {
		w.settle(homes[admin])
		agents[admin] = homes[admin].Start(w.command(homes[admin], "agent", "--delegates", "--yes", "--key", w.key(admin))...)
	}
	// Each admin signs where that admin's agent runs.
	byAdmins := func(admins []int, args ...string) string {
		id := w.sign(admins[0], homes[admins[0]], args...)
		for _, admin := range admins[1:] {
			w.sign(admin, homes[admin], "approve", id)
		}
		return id
	}
	for admin := 1; admin <= 9; admin++ {
		start(admin)
	}
	w.begin(sites)

	for _, args := range [][]string{
		{"remove", sites[0].laptop.Name}, {"remove", sites[0].gateway.Name}, {"edit", sites[0].laptop.Name, "--join", sites[1].name, "--tag", "phone"},
		{"edit", sites[0].phone.Name, "--join", "hq"}, {"rules", "add", sites[1].name, "network:* -> any any"},
	} {
		if w.request(desk, args...) {
			t.Errorf("the helpdesk could %q", args)
		}
	}

	// A leaver has a phone at a dark site, and another elsewhere. Two agents are dark, and others crash in mid-request.
	random, edits := rand.New(rand.NewPCG(*seed, 0)), 0
	edit := func() bool {
		edits++
		return w.request(desk, "edit", ghosts[edits%len(ghosts)], "--owner", fmt.Sprint("temp ", edits))
	}
	hear := []func(){w.deafen(sites[0].phone), w.deafen(sites[1].phone)}
	heal := w.cutOff(sites[0])
	since := w.now()
	if !w.request(desk, "remove", "--owner", "staff  0412") {
		t.Fatal("seven agents did not remove a leaver")
	}
	for _, s := range sites[:2] {
		w.note(event{Kind: removed, Who: s.phone.Name, Desk: desk.Name, Since: since})
	}
	for i := range uses + 2 {
		admin := []int{2, 3, 6, 7, 9}[random.IntN(5)]
		agent := agents[admin]
		time.AfterFunc(time.Duration(random.IntN(400))*time.Millisecond, func() { agent.Stop(os.Kill) })
		if ok := edit(); ok != (i < uses-2) {
			t.Errorf("with %d of %d uses spent, a request's success was %v", i+2, uses, ok)
		}
		agent.Stop(os.Kill)
		if i%5 == 0 {
			w.inspect(homes[admin])()
		}
		start(admin)
		if i == 12 {
			heal(everything)
		}
	}

	// The admins remove a leaver themselves, and their agents add no approval to the first four.
	hear = append(hear, w.deafen(sites[2].phone))
	id := byAdmins([]int{1, 2, 3, 4}, "remove", "--owner", "Staff 0413")
	wait(10)
	w.complete(id, 6, homes[6], sites[2].phone)
	w.awaitLogged(hub, id)

	// A renewed delegation stops at the first signature against it.
	id = byAdmins([]int{1, 2, 3, 4}, delegate...)
	w.complete(id, 6, homes[6])
	w.awaitLogged(desk, id)
	if !edit() {
		t.Error("a renewed delegation does not work")
	}
	w.sign(9, homes[9], "delegate", "remove", fmt.Sprint("admin", helpdesk))
	wait(3)
	if _, err := w.try(helpdesk, desk, "remove", sites[3].phone.Name); err == nil {
		t.Error("a revoked helpdesk removed a phone")
	}
	w.audit(sites[0].phone, hub)
	w.finish(hear...)
}
