package independent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestLightDevicesLoseTheirSources(t *testing.T) {
	w := newFeatureWorld(t)
	w.lease = time.Minute // shorter than the gateway's absence
	sites := w.clinics(2, easyNAT)
	large, desk := sites[0], sites[1].laptop
	var laptops, phones []*device
	for i := range 18 {
		d := w.add(w.plug(large, fmt.Sprint("laptop", i)), place{Site: large.name}, large.name)
		d.light = true
		laptops = append(laptops, d)
	}
	for i := range 3 {
		d := w.add(w.plug(large, fmt.Sprint("phone", i)), place{Site: large.name}, large.name)
		d.light, d.tags = true, "phone"
		phones = append(phones, d)
	}
	large.laptop.light, large.phone.light = true, true
	w.enrol()
	w.change(w.hubs[0], "set", "quarantine", "1", "--tag", "phone")
	w.learnAddresses()
	for i, d := range laptops {
		w.flow(phones[i%3], d)
		w.flow(phones[(i+1)%3], d)
		w.flow(large.phone, d)
	}
	wait(15)
	w.begin(sites)
	wait(20)

	// A device that logs a waiting change follows everything, and feeds the others.
	id := w.propose(desk, []int{1, 2, 3, 4}, "edit", desk.Name, "--tag", "seen")
	wait(5)
	feeds := slices.DeleteFunc(slices.Clone(laptops), func(d *device) bool { return !strings.Contains(d.daemon.Output(), id) })
	if t.Logf("%d of %d laptops follow everything", len(feeds), len(laptops)); len(feeds) > len(laptops)-4 {
		t.Fatal("too few laptops are light")
	}
	w.complete(id, 5, desk)
	w.awaitLogged(desk, id)

	lights := slices.DeleteFunc(slices.Clone(laptops), func(d *device) bool { return slices.Contains(feeds, d) })
	oldDisk := w.backUp(lights[2])

	// The gateway dies between the fourth signature and the fifth, and a suspension follows.
	hear := []func(){w.deafen(phones[0])}
	id = w.decide(suspended, phones[0], 1, desk, "remove", phones[0].Name)
	for admin := 2; admin <= 4; admin++ {
		w.sign(admin, desk, "approve", id)
	}
	restartGateway := w.kill(large.gateway)
	w.complete(id, 5, desk, phones[0])
	alarm := w.decide(suspended, phones[1], 6, desk, "remove", phones[1].Name)
	wait(35)

	// Every feed dies too, just before a release and another suspension.
	hear = append(hear, w.deafen(phones[2]))
	restartFeeds, wake := w.kill(feeds...), w.pause(lights[3])
	w.decide(released, phones[1], 6, desk, "reject", alarm)
	id = w.decide(suspended, phones[2], 7, desk, "remove", phones[2].Name)
	wait(33)
	wake()
	oldDisk()
	wait(7)
	restartFeeds()
	restartGateway()
	wait(15)

	// The gateway hangs, and four admins finish that removal at a laptop that has been light all along.
	light, wake := lights[0], w.pause(large.gateway)
	for _, admin := range []int{8, 9, 1} {
		w.sign(admin, light, "approve", id)
	}
	w.complete(id, 2, light, phones[2])
	w.awaitLogged(desk, id, 7, 8, 9, 1, 2)
	wake()
	wait(10)
	w.audit(phones[0], w.hubs[0])

	// With no uplink, gateway or feed, one signature comes by text to a light laptop.
	hear = append(hear, w.deafen(large.phone))
	heal, restart := w.cutOff(large), w.kill(append(feeds, large.gateway)...)
	w.sign(3, desk, "remove", large.phone.Name)
	text, since := w.run(desk, "order", large.phone.Name), w.now()
	w.run(lights[1], "import", lights[1].Write("text", text))
	w.note(event{Kind: suspended, Who: large.phone.Name, Desk: lights[1].Name, Since: since})
	wait(33)
	restart()
	heal(everything)
	w.finish(hear...)
}

// Daemons are killed while they write, and come back on their own disk, an old one, a torn one or none.
func TestKillsAndOldDisks(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(4, easyNAT, hardNAT)
	w.enrol()
	ghosts := w.ghosts(60)
	w.begin(sites)
	random, desk := rand.New(rand.NewPCG(*seed, 0)), sites[0].laptop
	victims := []*device{desk, desk, w.hubs[1], w.records, sites[1].gateway, sites[1].laptop, sites[2].gateway, sites[2].laptop, sites[3].laptop}
	for _, d := range victims {
		w.backUp(d)
	}
	swaps := []string{
		"rm -rf state; cp -a backup state", "rm state/state.db", "cp backup/state.db state/state.db", "cp backup/state.db state/state.db; rm state/barred",
	}
	var hear []func()
	for round := range 48 {
		args, victim := append([]string{"edit", "--owner", fmt.Sprint("owner ", round)}, ghosts...), victims[random.IntN(len(victims))]
		var thieves []*device
		if round%12 == 3 {
			s := sites[round/12]
			args, victim, thieves = []string{"remove", s.phone.Name}, s.laptop, []*device{s.phone}
			hear = append(hear, w.deafen(s.phone))
		}
		id := w.propose(desk, []int{1, 2, 3, 4}, args...)
		pid, stopped := victim.daemon.PID, make(chan error)
		if victim == desk {
			close(stopped)
		} else { // the kill finds the daemon wherever this stops it
			time.AfterFunc(time.Duration(random.IntN(300))*time.Millisecond, func() { stopped <- syscall.Kill(pid, syscall.SIGSTOP) })
		}
		w.complete(id, 5, desk, thieves...)
		w.must(<-stopped)
		w.inspect(victim)()
		w.awaitLogged(desk, id)
		w.settle(desk, victim)
		if round%3 == 0 {
			start := w.crash(restored, victim)
			victim.Shell(swaps[random.IntN(len(swaps))])
			start()
			w.settle(w.hubs[0], victim)
		}
	}
	for _, s := range sites {
		w.audit(s.phone, w.hubs[0])
	}
	w.finish(hear...)
}

func TestTimedRulesFromAPolicyFile(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	// The first vendor never hears that its rule has changed. The second is on the LAN of a site that goes dark.
	deafVendor := w.add(w.plug(sites[2], "vendor0"), place{Site: sites[2].name}, "vendors")
	vendor := w.add(w.plug(sites[1], "vendor1"), place{Site: sites[1].name}, "vendors")
	w.enrol()
	desk := w.hubs[0]
	policy := func(first, second string) []string {
		text := fmt.Sprintf("network hq\n network:*,except:vendors -> device:records any\nnetwork clinic0\n any -> any any\n%s\n"+
			"network clinic1\n any -> any any\n%s\ndeny network:vendors -> network:hq any\n", first, second)
		return []string{"policy", "apply", desk.Write("mesh.policy", text), "--overwrite"}
	}
	w.change(desk, policy("network:vendors,device:vendor0 -> any any", "")...)
	w.settle(w.devices...)
	for i, d := range []*device{deafVendor, vendor} {
		w.flow(d, sites[i].laptop)
		w.flow(d, sites[i].gateway)
		w.flow(d, sites[i].phone)
		w.flows = append(w.flows, flow{From: d.Name, Address: w.records.address})
	}
	w.begin(sites)
	beforeTheChange, hear := w.backUp(sites[0].laptop), w.deafen(deafVendor)

	opens := time.Now().Add(30 * time.Second).Truncate(time.Second)
	closes := opens.Add(50 * time.Second)
	from, until := opens.Sub(w.start), closes.Sub(w.start)
	times := fmt.Sprint(" any from ", opens.UTC().Format(time.RFC3339), " until ", closes.UTC().Format(time.RFC3339))
	id := w.propose(desk, []int{1, 2, 3, 4}, policy(
		"network:vendors,device:vendor0 -> device:clinic0-laptop"+times+"\nnetwork:vendors,device:vendor0 -> device:clinic0-gateway"+times,
		"network:vendors,device:vendor1 -> any"+times)...)
	since := w.now()
	w.complete(id, 5, desk)
	w.awaitLogged(desk, id)
	w.settle(desk, sites[0].laptop, sites[0].gateway, sites[0].phone)
	w.mark(excused, span{since, from}, deafVendor)
	w.mark(forbidden, span{w.now(), from - early}, deafVendor)
	w.mark(forbidden, span{w.now(), never}, deafVendor, sites[0].phone.Name)
	w.mark(excused, span{0, from}, vendor)
	w.mark(forbidden, span{0, from - early}, vendor)
	for _, d := range []*device{deafVendor, vendor} {
		w.mark(excused, span{until - early, until}, d)
		w.mark(forbidden, span{until, never}, d)
	}
	w.settle(desk, sites[1].laptop, sites[1].gateway, sites[1].phone, vendor)

	heal := w.cutOff(sites[1])
	w.inspect(sites[1].laptop)()
	beforeTheChange()
	time.Sleep(time.Until(opens) + 10*time.Second)
	whileOpen, restartHub := w.backUp(sites[0].gateway), w.kill(w.hubs[1])
	time.Sleep(time.Until(closes) - 2*time.Second)
	wake, restart := w.pause(sites[0].laptop), w.inspect(sites[1].gateway)
	wait(5)
	wake()
	restart()
	whileOpen()
	wait(5)
	beforeTheChange()
	w.kill(vendor, sites[1].laptop)()
	wait(10)
	heal(everything)
	restartHub()
	w.finish(hear)
}

// A thief at headquarters reaches laptops and a routed machine, whose devices stop, crash and lose their disks.
func TestTheRecordOfWhatAThiefReached(t *testing.T) {
	w := newFeatureWorld(t)
	sites := w.clinics(3, easyNAT, hardNAT)
	thief := w.add(w.plug(sites[2], "thief"), place{Site: sites[2].name}, "hq")
	w.enrol()
	w.flows = append(w.flows, w.routeMachine(sites[0]).from(thief))
	for _, s := range sites[1:] {
		w.change(w.hubs[0], "rules", "add", s.name, "any -> any any", "network:hq -> any any")
		w.flow(thief, s.laptop)
		w.flow(thief, s.gateway)
		w.flow(thief, s.phone)
	}
	w.flow(thief, w.records)
	w.flows = append(w.flows, flow{From: thief.Name, Address: sites[0].laptop.address})
	w.settle(w.devices...)
	w.begin(sites)
	stop := func(d *device) {
		since := w.now()
		d.daemon.Stop(syscall.SIGTERM)
		w.up(d)
		w.note(event{Kind: killed, Who: d.Name, Since: since})
	}

	oldDisk := w.backUp(sites[1].phone)
	wait(15)
	stop(w.records)
	w.inspect(sites[1].laptop)()
	w.inspect(sites[0].gateway)()
	wait(15)
	oldDisk()
	wait(15)
	heal := w.cutOff(sites[2]) // where the thief goes on
	id, hear := w.steal(thief, sites[0].laptop, 1, 2, 3, 4, 5)
	w.inspect(sites[1].gateway)()
	stop(w.records)
	w.awaitLogged(w.hubs[0], id)
	wait(15)
	w.inspect(sites[2].laptop)()
	wait(10)
	heal(everything)
	wait(35)
	w.audit(thief, w.hubs[0])
	for _, e := range w.record().all(missed) {
		if unharmed := e.Who == sites[2].gateway.Name || e.Who == w.records.Name; unharmed && e.Text != "no-journal" && e.Text != "stopped" {
			t.Errorf("a device that never crashed has a gap: %+v", e)
		}
	}
	w.finish(hear)
}
