package independent

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/proof/builds"
	ns "qmesh/internal/proof/netnstest"
)

// A large removal names its keys by their first bits. Here those bits mean another member to some readers, or two.
func TestLargeRemovalsAmongKeysThatLookAlike(t *testing.T) {
	w := newFleetWorld(t)
	sites, pairs := w.clinics(5, easyNAT, hardNAT), twins(4)
	van, vanSite := w.roamer("van", hardNAT, "clinic1")
	guest, hotel := w.roamer("guest", easyNAT, "clinic2")
	van.light, guest.light = true, true
	hotel.filter(onlyTCP)
	sites[0].phone.seed, sites[0].laptop.seed, sites[1].phone.seed = pairs[0][0], pairs[0][1], pairs[1][0]
	sites[3].phone.seed, sites[3].gateway.seed = pairs[3][0], pairs[3][1]
	w.enrol()
	w.listHubs()
	ghosts := w.ghosts(110)
	w.ghost("twin", pairs[2][0])
	w.learnAddresses()
	w.flow(sites[1].phone, van)
	w.flow(sites[2].phone, guest)
	w.flow(van, w.records)
	w.flow(guest, w.records)
	sites[3].filter(lossy)
	w.begin(sites)
	oldDisks, desk := []func(){w.backUp(sites[2].laptop), w.backUp(guest), w.backUp(w.hubs[2])}, w.records

	// Everyone knows both twins.
	hear := []func(){w.deafen(sites[0].phone)}
	id, decide := w.lot(desk, append(slices.Clone(ghosts[:20]), sites[0].phone.Name)...)
	decide()
	w.awaitLogged(desk, id)
	w.settle(desk, sites[1].laptop)

	// The signers are dark while the thief's twin joins, so only they can tell the thief by its first bits.
	hear = append(hear, w.deafen(sites[1].phone))
	heal := w.cutOff(sites[1])
	w.ghost("newcomer", pairs[1][1])
	id, decide = w.lot(sites[1].laptop, append(slices.Clone(ghosts[20:40]), sites[1].phone.Name)...)
	heal(everything)
	decide()
	wait(35)
	w.awaitLogged(desk, id, 1, 2, 3, 4, 5)

	// The signers are dark while one of their lot is removed and its twin joins, so its first bits mean that twin to all others.
	hear = append(hear, w.deafen(sites[4].phone))
	heal = w.cutOff(sites[4])
	id, decide = w.lot(desk, "twin")
	decide()
	w.awaitLogged(desk, id)
	w.ghost("heir", pairs[2][1])
	id, decide = w.lot(sites[4].laptop, append(slices.Clone(ghosts[40:60]), "twin", sites[4].phone.Name)...)
	heal(everything)
	decide()
	wait(35)
	w.awaitLogged(desk, id, 1, 2, 3, 4, 5)

	// The readers are dark while one of the lot joins, so its first bits mean nothing to them.
	hear = append(hear, w.deafen(sites[2].phone))
	heals := []func(string){w.cutOff(sites[2]), w.cutOff(vanSite)}
	wake := w.pause(guest)
	w.ghost("stranger", nil)
	members := w.members(desk)
	stranger := members[slices.IndexFunc(members, func(m member) bool { return m.Name == "stranger" })].Key[:12] // as they will call it
	w.noteRemoved(desk, w.now(), "stranger")
	id, decide = w.lot(desk, append(slices.Clone(ghosts[60:80]), stranger, sites[2].phone.Name)...)
	restart := w.kill(w.hubs[1])
	for _, heal := range heals {
		heal(everything)
	}
	wake()
	decide()
	wait(33)
	restart()
	w.awaitLogged(desk, id, 1, 2, 3, 4, 5)

	// Old disks know none of that when the next one comes, over a lossy link and past a dead gateway.
	hear = append(hear, w.deafen(sites[3].phone))
	id, decide = w.lot(desk, append(slices.Clone(ghosts[80:]), sites[3].phone.Name)...)
	restart = w.inspect(sites[3].gateway)
	for _, restore := range oldDisks {
		restore()
	}
	decide()
	wait(33)
	restart()
	w.awaitLogged(desk, id, 1, 2, 3, 4, 5)
	w.finish(hear...)
}

// closeOnAccepting forbids a flow from the moment at which a device says that it has accepted its newest entry.
func (w *world) closeOnAccepting(id int, d *device, proposed time.Duration) {
	w.settle(w.hubs[0], d)
	position := w.status(d).Position
	ns.Eventually(w.t, d.Name+" to say so", func() error {
		for line := range strings.Lines(d.watches[len(d.watches)-1].Output()) {
			var e struct {
				Time     time.Time
				Event    string
				Position int
			}
			if json.Unmarshal([]byte(line), &e) == nil && e.Event == "accepted" && e.Position == position {
				w.note(event{Kind: excused, Flow: id, Since: proposed, At: never})
				w.note(event{Kind: forbidden, Flow: id, Since: e.Time.Sub(w.start), At: never})
				return nil
			}
		}
		return errors.New("it has not")
	})
}

// Senders that hear no news send trains of datagrams, on a LAN and over a link whose losses are repaired. Each is stopped in another way.
func TestTrainsStopAtTheNextPacket(t *testing.T) {
	w := newFleetWorld(t)
	sites := w.clinics(2, easyNAT)
	clinic, target := sites[0], sites[0].laptop
	var senders []*device
	for i := range 8 {
		s := sites[i%2]
		d := w.add(w.plug(s, fmt.Sprint("sender", i)), place{Site: s.name}, "vendors")
		d.tags = "phone"
		senders = append(senders, d)
	}
	w.enrol()
	hub := w.hubs[0]
	w.change(hub, "set", "quarantine", "1", "--tag", "phone")
	machine := w.routeMachine(clinic)
	rule := func(d *device, to string) string { return "network:vendors,device:" + d.Name + " -> " + to + " any" }
	add := []string{"rules", "add", clinic.name}
	for i, d := range senders {
		f := flow{From: d.Name, To: target.Name, Address: target.address}
		if add = append(add, rule(d, "device:"+target.Name)); i < 2 { // their trains to a gateway go on beside those that it stops
			add, f = append(add, rule(d, "192.168.1.50"), rule(d, "device:"+clinic.gateway.Name)), machine.from(d)
			w.flows = append(w.flows, flow{From: d.Name, To: clinic.gateway.Name, Address: clinic.gateway.address})
		}
		w.flows = append(w.flows, f)
	}
	for i := range w.flows {
		w.flows[i].Train, w.flows[i].Tick = 8, tick/5
	}
	w.change(hub, add...)
	w.settle(w.devices...)
	sites[1].filter(lossy)
	w.uneven = false
	w.begin(sites)
	var hear []func()
	for _, d := range senders {
		hear = append(hear, w.deafen(d))
	}
	oldDisk := w.backUp(target)

	for i, d := range senders[:2] {
		since := w.now()
		w.change(hub, "rules", "remove", clinic.name, rule(d, "192.168.1.50"))
		w.closeOnAccepting(2*i+1, clinic.gateway, since)
	}
	end := time.Now().Add(20 * time.Second).Truncate(time.Second)
	w.change(hub, "edit", "--expires", end.Format(time.RFC3339), senders[2].Name, senders[3].Name)
	for _, d := range senders[2:4] {
		w.note(event{Kind: expired, Who: d.Name, Since: end.Sub(w.start), At: end.Sub(w.start)})
	}
	for _, d := range senders[4:6] {
		id := w.decide(suspended, d, 1, hub, "remove", d.Name)
		for admin := 2; admin <= 4; admin++ {
			w.sign(admin, hub, "approve", id)
		}
		w.complete(id, 5, hub, d)
		w.awaitLogged(hub, id)
	}
	time.Sleep(time.Until(end) + time.Second)
	w.change(hub, "edit", "--untag", "phone", senders[6].Name, senders[7].Name)
	id, decide := w.lot(hub, senders[6].Name, senders[7].Name)
	decide()
	w.awaitLogged(hub, id)
	w.settle(hub, target)
	w.audit(senders[6], hub)
	oldDisk()
	w.finish(hear...)
}

func TestLoneLaptopsDoTheAdminsWork(t *testing.T) { loneLaptops(newFleetWorld(t), "") }

func TestLoneLaptopsAtHubsOfThePreviousRelease(t *testing.T) {
	loneLaptops(newFleetWorld(t), builds.Previous.Build(t, "qmesh"))
}

// Admins, a reporter, a webhook and an auditor each have a laptop that is alone, and on which no command has run. The rest run some release.
func loneLaptops(w *world, release string) {
	t, sites := w.t, w.clinics(2, easyNAT, hardNAT)
	for _, d := range w.devices {
		d.release = release
	}
	var laptops []*device
	var wifi []*site
	for i := range 10 {
		d, s := w.roamer(fmt.Sprint("lone", i), []string{easyNAT, hardNAT}[i%2], "clinic0")
		d.light = true
		laptops, wifi = append(laptops, d), append(wifi, s)
	}
	wifi[2].filter(onlyTCP)
	wifi[8].filter(onlyTCP)
	awaitPost, reporter, auditor := w.webhook(laptops[9]), laptops[8], laptops[7]
	w.enrol()
	if release == "" {
		w.listHubs()
	}
	w.learnAddresses()
	thief := sites[0].phone
	for _, d := range laptops {
		w.flow(thief, d)
	}
	w.begin(sites)
	wait(20)

	id := w.propose(w.records, []int{1, 2, 3, 4}, "edit", w.records.Name, "--tag", "seen")
	awaitPost(id)
	full := slices.DeleteFunc(slices.Clone(laptops[:9]), func(d *device) bool { return !strings.Contains(d.daemon.Output(), id) })
	if t.Logf("%d of 9 laptops follow everything", len(full)); release == "" && len(full) > 3 {
		t.Error("too few laptops are light")
	}

	// The change is saved only on a laptop that has no uplink, and that restarts before it has one.
	w.awaitFour(laptops[6])
	heal := w.cutOff(wifi[6])
	w.complete(id, 5, laptops[6])
	w.kill(laptops[6])()
	wait(10)
	heal(everything)
	w.awaitLogged(w.records, id)

	// A report and a signature are each made with no uplink, and their laptops restart before it returns.
	hear := w.deafen(thief)
	heal = w.cutOff(wifi[8])
	w.run(reporter, "report", thief.Name, "--reason", "left on a bus")
	w.kill(reporter)()
	restart := w.kill(w.hubs[1])
	heal(onlyTCP)
	awaitPost("left on a bus")
	heal = w.cutOff(wifi[0])
	id = w.sign(1, laptops[0], "remove", thief.Name)
	w.kill(laptops[0])()
	heal(everything)
	awaitPost(id)
	restart()
	w.settle(w.hubs...)

	// Each further signature comes at another light laptop, whose hub may just have gone.
	for admin := 2; admin <= 4; admin++ {
		wake := w.pause(w.hubs[admin%3])
		w.sign(admin, laptops[admin-1], "approve", id)
		wait(3)
		wake()
	}
	w.awaitFour(w.records)
	oldDisk := w.backUp(laptops[5])
	w.complete(id, 5, laptops[4], thief)
	w.awaitLogged(w.records, id)
	oldDisk()
	wait(10)
	told, err := auditor.Try(w.command(auditor, "receipts", thief.Name, "--check", "--wait", "20s")...)
	if w.note(event{Kind: ran, Who: "an auditor", Desk: auditor.Name, Since: w.now(), Text: told}); err != nil && w.liar == nil { // a liar gives none
		t.Errorf("a receipt is missing, though every device is up: %v", err)
	}
	w.audit(thief, w.hubs[0])
	w.finish(hear)
}

// newcomer is a machine that joins with its row's code, and then waits.
func (w *world) newcomer(d *device, invitation, inventory, row string) {
	text, err := os.ReadFile(inventory)
	w.must(err)
	for line := range strings.Lines(string(text)) {
		if cells := strings.Split(strings.TrimSpace(line), ","); cells[0] == row {
			w.run(d, "join", invitation, "--code", cells[len(cells)-1], "--name", d.Name)
		}
	}
	w.up(d)
	w.awaitRunning(d) // no guard stands before the first start
}

// A roll-out with codes and a leaver go through agents of both releases. The directory's sync takes over once the log has switched its format.
func TestCodesAndLeaversInAHalfUpgradedMesh(t *testing.T) {
	w := newFleetWorld(t)
	sites := w.clinics(4, easyNAT, hardNAT)
	van, _ := w.roamer("van", hardNAT, "clinic0")
	founder := builds.Sixth.Build(t, "qmesh") // whose logs are in format 5
	for _, d := range w.devices {
		d.release = founder
	}
	w.enrol()
	w.upgradeTo(builds.Previous.Build(t, "qmesh"), w.devices...)
	hub, desk, straggler := w.hubs[0], sites[0].laptop, sites[3].laptop
	ghosts := w.ghosts(24, "--tag", "phone")
	first, second := append(slices.Clone(ghosts[:10]), sites[1].phone.Name), append(slices.Clone(ghosts[10:22]), sites[3].phone.Name)
	for owner, names := range map[string][]string{"bea": first, "cat": second, "ann": ghosts[22:]} {
		w.change(hub, append([]string{"edit", "--owner", owner}, names...)...)
	}
	w.change(hub, "delegate", "add", w.keygen(helpdesk), "--tag", "phone", "--network", "clinic*", "--uses", "100", "--expires", "1d")
	w.settle(w.devices...)
	w.upgrade(hub, w.hubs[1], desk, van, sites[0].gateway, sites[1].gateway, sites[2].laptop)
	homes := []*device{1: van, sites[2].laptop, sites[0].phone, w.records, sites[1].laptop, sites[2].phone}
	agents := map[int]*ns.Process{}
	for admin := 1; admin < len(homes); admin++ {
		agents[admin] = w.agent(admin, homes[admin])
	}

	// The third row's code is stolen, and its second use comes while a hub that knows the first is back on an old disk.
	inventory := desk.Write("rollout.csv", "name,network,tags,owner\npc0,clinic1,phone,bea\npc1,clinic2,phone,ann\npc2,clinic2,phone,ann\n")
	invitation, oldHub := w.run(desk, "invite", "--csv", inventory), w.backUp(w.hubs[1])
	var pcs []*device
	for i, row := range []string{"pc0", "pc1", "pc2", "pc2"} {
		s := sites[1+min(i, 1)]
		d := w.add(w.plug(s, fmt.Sprint("pc", i)), place{Site: s.name}, "")
		if i == 3 {
			oldHub()
		}
		w.newcomer(d, invitation, inventory, row)
		if pcs = append(pcs, d); i < 2 {
			w.flow(d, w.records)
			w.flow(d, s.laptop)
		} else {
			w.devices, w.phones = w.devices[:len(w.devices)-1], append(w.phones, d)
			w.flows = append(w.flows, flow{From: d.Name, Address: w.records.address})
		}
		wait(3)
	}
	w.begin(sites)
	restart, since := w.inspect(hub), w.now()
	if !w.request(desk, "add", "--csv", inventory, "--waiting") {
		t.Fatal("the agents did not add the machines that had asked")
	}
	restart()
	for _, d := range pcs[:2] {
		w.mark(forbidden, span{0, since}, d)
		w.mark(excused, span{since, w.now() + recovery}, d)
	}
	w.settle(hub, pcs[0], pcs[1], sites[1].laptop)
	if w.sync(desk, "ann") == nil {
		t.Error("a sync ran before format 6, when its alerts could be lost")
	}
	wait(10)

	// The helpdesk removes a leaver in format 5, one of whose machines has just joined.
	hear := []func(){w.deafen(sites[1].phone), w.deafen(pcs[0])}
	oldLaptop, wake := w.backUp(sites[1].laptop), w.pause(w.hubs[1])
	first, since = append(first, pcs[0].Name), w.now()
	wait(5)
	if !w.request(desk, "remove", "--owner", "bea") {
		t.Fatal("the agents did not remove a leaver")
	}
	w.noteRemoved(desk, since, first...)
	wake()
	w.awaitGone(first...)
	oldLaptop()
	w.settle(hub, sites[1].laptop)

	// All but one laptop and the next leaver are upgraded, and the log switches.
	for _, p := range agents {
		p.Stop(os.Interrupt)
	}
	w.upgrade(slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool {
		return d.release == "" || d.deaf || d == straggler || d == sites[3].phone
	})...)
	wait(5)
	hear = append(hear, w.deafen(sites[3].phone))
	w.awaitLogged(hub, w.proposeApproved(hub, "set", "format", "6"), 1, 2, 3, 4, 5)
	w.listHubs()
	for admin := 1; admin < len(homes); admin++ {
		w.settle(hub, homes[admin])
		w.agent(admin, homes[admin])
	}
	w.must(w.sync(desk, "cat", "ann"))
	w.inspect(desk)()
	w.settle(hub, desk)
	since = w.now()
	w.must(w.sync(desk, "ann"))
	w.noteRemoved(desk, since, second...)
	w.awaitGone(second...)
	wait(35)
	w.upgrade(straggler)
	for _, m := range w.members(hub) {
		if m.Name == "pc2" {
			t.Error("a code that two keys used has admitted one")
		}
	}
	w.finish(hear...)
}

func (w *world) proposeApproved(desk *device, args ...string) string {
	id := w.propose(desk, []int{1, 2, 3, 4, 5}, args...)
	w.note(event{Kind: approved, Text: id})
	return id
}

// An admin's key is at an agent on a lone laptop, and a passkey gives the deciding answers. That agent also serves the directory.
func TestAPasskeyAndTheDirectoryOnLoneLaptops(t *testing.T) {
	const admin = 10
	w := newFleetWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	homes := make([]*device, 6)
	for i := range homes {
		homes[i], _ = w.roamer(fmt.Sprint("home", i), []string{easyNAT, hardNAT}[i%2], "hq")
	}
	home, syncer := homes[0], homes[5]
	awaitPost := w.webhook(homes[1])
	w.enrol()
	w.listHubs()
	hub, ghosts := w.hubs[0], w.ghosts(40, "--tag", "phone")
	leavers := append(slices.Clone(ghosts[20:38]), sites[1].phone.Name)
	w.change(hub, append([]string{"edit", "--owner", "bea"}, leavers...)...)
	w.change(hub, "edit", "--owner", "ann", ghosts[38], ghosts[39])
	w.change(hub, "delegate", "add", w.keygen(helpdesk), "--remove-only", "--tag", "phone", "--network", "clinic*", "--uses", "100", "--expires", "1d")
	w.settle(w.devices...)

	w.keygen(admin)
	agent := w.agent(admin, home, "--desk")
	home.Start(w.command(home, "desk", fmt.Sprint("admin", admin), "--agent", "--url", pageURL)...)
	phone := w.pair(admin, home)
	var hello struct{ Request string }
	w.must(phone.call("hello", nil, &hello))
	w.propose(hub, []int{1, 2, 3, 4, 5}, "admin", "add", hello.Request, "--replace", "admin9")
	for range 6 { // which also seats the successor, and closes the former quorum
		for admin := 1; admin <= 5; admin++ {
			_, _ = w.try(admin, hub, "approve", "--all")
		}
		wait(3)
	}
	w.allowUnnamed()
	w.settle(w.devices...)
	w.begin(sites)
	w.must(w.sync(syncer, "bea", "ann"))

	// An approval is taken back. Then its laptop goes back to a disk that holds it, and its tap is sent again.
	spared := w.propose(hub, []int{1, 2, 3}, "remove", sites[2].phone.Name)
	approval := phone.tap("approve", spared)
	oldDisk := w.backUp(home)
	phone.tap("reject", spared)
	wait(3)
	agent.Stop(os.Kill)
	oldDisk()
	w.settle(hub, home)
	w.agent(admin, home, "--desk")
	wait(3)
	if phone.send(approval) == nil {
		t.Error("a tap counted twice")
	}
	w.sign(4, hub, "approve", spared)
	wait(5)
	for admin := 1; admin <= 8; admin++ {
		w.sign(admin, hub, "reject", spared)
	}

	// The passkey decides a large removal, just after a hub has died.
	hear := []func(){w.deafen(sites[0].phone)}
	lot := append(slices.Clone(ghosts[:20]), sites[0].phone.Name)
	id, _ := w.lot(hub, lot...)
	restart, since := w.inspect(w.hubs[1]), w.now()
	phone.tap("approve", id)
	w.noteRemoved(home, since, lot...)
	w.note(event{Kind: approved, Text: id})
	w.awaitLogged(hub, id)
	restart()

	// A list with no staff removes nobody, and raises an alert. A leaver then needs all five agents that run.
	for admin := 1; admin <= 4; admin++ {
		w.agent(admin, homes[admin])
	}
	if w.sync(syncer) == nil {
		t.Error("an empty list was taken")
	}
	awaitPost(`"alert"`)
	hear = append(hear, w.deafen(sites[1].phone))
	w.settle(w.hubs...)
	w.backUp(w.hubs[2])()
	since = w.now()
	w.must(w.sync(syncer, "ann"))
	w.noteRemoved(syncer, since, leavers...)
	w.awaitGone(leavers...)
	w.audit(sites[1].phone, hub)
	w.finish(hear...)
}

// Each leaver has a device that is being given to someone else, of which the sync's laptop has not heard.
func TestTheDirectorySparesWhatALightLaptopHasMissed(t *testing.T) {
	w := newFleetWorld(t)
	sites := w.clinics(2, easyNAT, hardNAT)
	syncer, wifi := w.roamer("syncer", hardNAT, "hq")
	syncer.light = true
	w.enrol()
	w.listHubs()
	desk, ghosts, staff := w.records, w.ghosts(11, "--tag", "phone"), []string{"p0", "p1", "p2", "p3", "p4", "ann"}
	for i, owner := range staff {
		w.change(desk, append([]string{"edit", "--owner", owner}, ghosts[2*i:min(2*i+2, len(ghosts))]...)...)
	}
	w.change(desk, "delegate", "add", w.keygen(helpdesk), "--remove-only", "--tag", "phone", "--network", "clinic*", "--uses", "100", "--expires", "1d")
	w.settle(w.devices...)
	for i, home := range []*device{desk, sites[0].laptop, sites[0].phone, sites[1].laptop, sites[1].phone} {
		w.agent(5+i, home)
	}
	w.begin(sites)
	w.must(w.sync(syncer, staff...))

	for i := range 5 {
		w.kill(syncer)() // which ends the last command's hold on it
		wait(12)
		oldDisk, undo := w.backUp(syncer), func() {}
		id := w.propose(desk, []int{1, 2}, "edit", ghosts[2*i], "--owner", "ann")
		finish := func() {
			for admin := 3; admin <= 4; admin++ {
				w.sign(admin, desk, "approve", id)
			}
			w.complete(id, 5, desk)
			w.awaitLogged(desk, id, 1, 2, 3, 4)
		}
		switch wait(2); i {
		case 3: // the change has landed, but not on this disk
			finish()
			oldDisk()
			w.awaitRunning(syncer)
		case 4:
			heal := w.cutOff(wifi)
			finish()
			undo = func() { heal(everything) }
		default: // one of these is its hub
			undo = w.pause(w.hubs[i])
		}
		if i < 3 && strings.Contains(syncer.daemon.Output(), id) {
			t.Error("the laptop is not light")
		}
		w.noteRemoved(syncer, w.now(), ghosts[2*i+1])
		_ = w.sync(syncer, staff[i+1:]...) // it may refuse, or say that a leaver's device is left
		if undo(); i < 3 {
			finish()
		}
		ns.Eventually(t, "a run to succeed", func() error { return w.sync(syncer, staff[i+1:]...) })
		w.awaitGone(ghosts[2*i+1])
	}
	w.finish()
}

// A code is used again after its device was added, and another after the member that made it was removed. Hubs lose their disks meanwhile.
func TestCodesThatAreUsedTooLate(t *testing.T) {
	w := newFleetWorld(t)
	sites := w.clinics(2, easyNAT, hardNAT)
	inviter, _ := w.roamer("inviter", hardNAT, "hq")
	office, hotel := w.roamer("office", easyNAT, "hq")
	hotel.filter(onlyTCP)
	awaitPost := w.webhook(office)
	w.enrol()
	w.listHubs()
	w.settle(w.devices...)
	beforeTheCodes := w.backUp(w.hubs[0])
	inventory := inviter.Write("rollout.csv", "name,network\npc0,clinic0\npc1,clinic0\n")
	invitation := w.run(inviter, "invite", "--csv", inventory)
	beforeTheRequest := w.backUp(w.hubs[1])
	outsider := func(name, row string) {
		d := &device{Host: w.plug(sites[1], name), place: place{Site: sites[1].name}}
		w.newcomer(d, invitation, inventory, row)
		w.t.Cleanup(func() { w.note(event{Kind: ran, Who: name, Text: d.daemon.Output()}) })
	}
	pc := w.add(w.plug(sites[0], "pc0"), place{Site: sites[0].name}, "")
	w.newcomer(pc, invitation, inventory, "pc0")
	w.flow(pc, w.records)
	w.begin(sites)
	restart := w.kill(pc)
	beforeTheCodes()
	beforeTheRequest()
	w.settle(w.hubs...)

	add := []string{"add", "--csv", inventory, "--waiting"}
	id := w.sign(1, office, add...)
	for admin, desk := range []*device{inviter, w.records, sites[0].laptop} {
		wait(1)
		w.sign(admin+2, desk, add...)
	}
	since := w.now()
	w.sign(5, office, add...)
	w.note(event{Kind: approved, Text: id})
	w.awaitLogged(office, id)
	restart()
	w.mark(forbidden, span{0, since}, pc)
	w.settle(office, pc)
	w.kill(w.hubs[2])()
	w.settle(w.hubs...)
	outsider("copy", "pc0")
	awaitPost("asks the admins to remove pc0")

	beforeTheRemoval := w.backUp(w.hubs[2])
	id, hear := w.steal(inviter, w.records, 1, 2, 3, 4, 5)
	w.awaitLogged(office, id)
	beforeTheRemoval()
	outsider("late", "pc1")
	wait(10)
	if id, _ := w.try(1, office, add...); id != "" {
		t.Error("a removed member's code got a device proposed")
	}
	w.finish(hear)
}

// The sync's laptop dies while the others lose their disks. Later someone is renamed, in a list with no ids, and then another leaves.
func TestAStoppedSyncAndARename(t *testing.T) {
	const alertAfter, overdue = 40 * time.Second, "was due to report"
	w := newFleetWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	syncer, _ := w.roamer("syncer", hardNAT, "hq")
	office, hotel := w.roamer("office", easyNAT, "hq")
	hotel.filter(onlyTCP)
	awaitPost := w.webhook(office)
	w.enrol()
	w.listHubs()
	hub, leaver := w.hubs[0], sites[1].phone
	for i, owner := range []string{"ann", "bea", "cat"} {
		w.change(hub, "edit", "--owner", owner, sites[i].phone.Name)
	}
	w.change(hub, "delegate", "add", w.keygen(helpdesk), "--remove-only", "--tag", "phone", "--network", "clinic*", "--uses", "100", "--expires", "1d")
	w.settle(w.devices...)
	for i, home := range []*device{w.records, sites[0].laptop, sites[1].laptop, sites[2].laptop, sites[2].phone} {
		w.agent(5+i, home)
	}
	w.begin(sites)
	oldOffice, oldHub, oldSyncer := w.backUp(office), w.backUp(w.hubs[1]), w.backUp(syncer)

	since := w.now()
	_, err := w.try(helpdesk, syncer, "directory", "sync", "--csv", syncer.Write("staff.csv", "owner\nann\nbea\ncat\n"), "--alert-after", alertAfter.String())
	w.must(err)
	due := w.now() + alertAfter*5/4
	wait(10)
	restart := w.kill(syncer)
	oldOffice()
	oldHub()
	w.kill(w.hubs[2])()
	logs := func(text string) error {
		if !strings.Contains(office.daemon.Output(), text) {
			return fmt.Errorf("the office has not logged %q", text)
		}
		return nil
	}
	if time.Sleep(since + alertAfter - early - w.now()); logs(overdue) == nil && w.now() < since+alertAfter {
		t.Error("the alert came early")
	}
	time.Sleep(due - w.now())
	ns.Eventually(t, "the alert", func() error { return logs(overdue) })
	wait(15) // a webhook gives a delegate half a minute more
	awaitPost(overdue)
	restart()
	oldSyncer()
	w.settle(hub, syncer)
	w.must(w.sync(syncer, "ann", "bea", "cat"))
	ns.Eventually(t, "the alert to end", func() error { return logs("has ended its alert") })

	// The judge fails a removal that nobody ordered, and the silence of the renamed owner's phone.
	for _, staff := range [][]string{{"zoe", "bea", "cat"}, {}, {"zoe", "bea", "cat"}} {
		if w.sync(syncer, staff...) == nil {
			t.Errorf("the list %q needed no person", staff)
		}
	}
	awaitPost(sites[0].phone.Name)
	hear := w.deafen(leaver)
	w.inspect(syncer)()
	w.settle(hub, syncer)
	since = w.now()
	// Only a mark shows that Bea has left, since Zoe may be her. The run still asks about the rename.
	_, _ = w.try(helpdesk, syncer, "directory", "sync", "--csv", syncer.Write("staff.csv", "owner,active\nzoe,yes\nbea,no\ncat,yes\n"))
	w.noteRemoved(syncer, since, leaver.Name)
	w.awaitGone(leaver.Name)
	w.settle(hub, office)
	w.checkAccess(office, leaver)
	w.finish(hear)
}

// checkAccess compares `qmesh access` with who has been heard at the records server. One of those has just been removed.
func (w *world) checkAccess(desk, gone *device) {
	allowed := func(d *device, args ...string) map[string]bool {
		var answer struct {
			Devices []struct{ Name, Access string }
		}
		w.must(json.Unmarshal([]byte(w.run(d, append([]string{"access", w.records.Name + port, "--json"}, args...)...)), &answer))
		names := map[string]bool{}
		for _, d := range answer.Devices {
			names[d.Name] = d.Access == "allowed"
		}
		return names
	}
	now, ever := allowed(desk), allowed(w.hubs[0], "--at", w.start.Format(time.DateOnly)+"..now")
	for _, f := range w.flows {
		if f.To == w.records.Name && (!ever[f.From] || now[f.From] == (f.From == gone.Name)) {
			w.t.Errorf("%v: access says %t of the past, and %t of now", f, ever[f.From], now[f.From])
		}
	}
}
