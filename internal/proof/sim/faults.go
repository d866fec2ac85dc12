package sim

import (
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/core/replica"
)

// An act is one thing that may happen in the storm.
type act struct {
	allowed bool
	weight  int
	do      func()
}

func (w *world) storm() {
	w.wait(w.upTo(time.Second) + 10*w.Latency)
	w.net.stormy = true
	honest := !w.Wild
	var deck []func()
	for _, a := range []act{
		{honest, 5, w.propose},
		{honest, 8, w.approve},
		{honest, 3, w.rally},
		{honest && w.Acts%2 == 0, 3, w.quarrel}, // in half of the runs
		{honest && w.Removals, 2, w.steal},
		{honest && w.Removals, 1, w.stealByText},
		{honest && w.Rejections, 2, w.reject},
		{honest && w.Rejections, 2, w.secondThoughts},
		{w.Words, 6, w.giveWord},
		{w.Words, 2, w.regret},
		{honest && w.Removals && w.Rejections, 3, w.allowQuarantine},
		{honest && w.Removals && w.Rejections, 2, w.accuse},
		{honest && w.Removals && (w.Rejections || w.AdminChanges), 1, w.collude},
		{honest && w.Rejections && w.Partitions, 1, w.outpost},
		{honest && w.AdminChanges, 1, w.haunt},
		{honest && w.AdminChanges && w.Removals, 2, w.farewell},
		{honest && w.AdminChanges && w.Removals, 2, w.darkRemoval},
		{w.Switch, 3, w.switchFormat},
		{honest && w.AdminChanges && (w.Switch || w.oracle.certifies()), 1, w.closeFormer},
		{honest && w.LostAdmins, 1, w.loseAdmin},
		{honest && w.Backups, 2, w.restoreAdmin},
		{w.Reseats, 1, w.disaster},
		{w.Cheats > 0, 5, w.cheat},
		{w.Cheats > 0, 1, w.splitBrain},
		{w.Wild, 10, w.saveAnything},
		{w.Partitions, 4, w.partition},
		{w.Ambushes, 2, w.hinder},
		{w.Crashes, 3, func() { w.crashOne(one(w, w.nodes, (*node).up)) }},
		{w.Crashes, 1, w.blackout},
		{w.OldDisks, 2, w.oldDisk},
		{w.Restores, 3, w.restoreVouchers},
		{w.Delegates, 8, w.request},
		{w.Delegates, 8, w.runAgents},
		{w.Delegates, 1, w.redelegate},
		{w.Delegates, 2, w.changeFacts},
		{w.Stalls, 3, w.stall},
		{w.Files, 3, w.carryFile},
		{w.Files, 3, w.replayFile},
	} {
		for i := 0; i < a.weight && a.allowed; i++ {
			deck = append(deck, a.do)
		}
	}
	if w.FalseAlarms {
		for _, act := range []func(){w.enrolSuspects, w.allowQuarantine, w.rally, w.accuse, w.accuse} {
			act()
			w.wait(time.Second + 10*w.Latency)
		}
	}
	if w.Delegates {
		w.delegate()
	}
	if w.Rise {
		w.lateQuorum()
	}
	// Later acts let the signers hand a removal over themselves, so some runs have only this one.
	if honest && w.AdminChanges && w.Removals && w.chance(0.1) {
		w.darkRemoval()
		return
	}
	for range w.Acts {
		pick(w.rng, deck...)()
		w.wait(w.span(w.Pace))
	}
	if w.Lease == shortLease { // leave a side cut off for longer than a lease
		w.partition()
		w.steal()
		w.rally()
		for range 4 {
			w.wait(w.upTo(w.Lease * 3 / 4))
			if w.Crashes {
				w.crashOne(one(w, w.nodes, (*node).up))
			} else if w.Stalls {
				w.stall()
			}
		}
	}
}

func (w *world) partition() {
	share := pick(w.rng, 0, 0.25, 0.5, 0.5)
	side, oneWay := filter(w.nodes, func(*node) bool { return w.chance(share) }), w.chance(0.15)
	w.say("partition: %v (one way: %v)", namesOf(side), oneWay)
	w.net.split(side, oneWay)
}

// hinder makes a few nodes miss the vouchers' votes, or hear of entries late.
func (w *world) hinder() {
	for _, n := range filter(w.nodes, func(*node) bool { return w.chance(0.35) }) {
		if until := w.now + w.span(8*time.Second); w.chance(0.5) {
			w.net.deaf[n.index] = until
			w.say("%s loses datagrams until %.3f", n.name, until.Seconds())
		} else {
			w.net.slow[n.index] = until
			w.say("%s's links stall until %.3f", n.name, until.Seconds())
		}
	}
}

// ambush strikes while a node is in the middle of something.
func (w *world) ambush(n *node, chance float64) {
	if !w.net.stormy || !w.Ambushes || !w.chance(chance) {
		return
	}
	w.after(w.upTo(w.Latency), func() {
		switch {
		case !w.net.stormy:
		case w.Crashes && w.chance(0.4):
			w.crashOne(n)
		case w.chance(0.3):
			w.say("%s is cut off", n.name)
			w.net.split([]*node{n}, false)
		case w.Partitions && w.chance(0.5):
			w.partition()
		default:
			w.hinder()
		}
	})
}

func (w *world) crashOne(n *node) {
	if n == nil || !n.up() {
		return
	}
	power := w.chance(0.5)
	w.say("%s crashes (power cut: %v)", n.name, power)
	w.seen["crashes"]++
	n.crash()
	w.after(w.span(2*w.Pace), func() {
		if !n.up() && !n.destroyed {
			if w.say("%s starts", n.name); power {
				n.reboot()
			}
			n.start()
		}
	})
}

func (w *world) blackout() {
	for _, n := range w.nodes {
		w.crashOne(n)
	}
}

// spareFaults returns how many more vouchers may lie or forget.
func (w *world) spareFaults() int {
	if w.Reseats {
		return 0
	}
	return w.tolerated() - len(filter(w.nodes, func(n *node) bool { return n.mayVouch && (n.forgot || !n.honest()) }))
}

// oldDisk takes a backup, or brings a node back from one, or from nothing but its key.
func (w *world) oldDisk() {
	n := one(w, w.nodes, func(n *node) bool {
		countedOn := n.mayVouch && !n.forgot && n.honest()
		return n.up() && (!countedOn || w.spareFaults() > 0)
	})
	switch {
	case n == nil:
	case n.backup == nil && w.chance(0.7):
		n.backup = n.durable.Backup()
	default:
		w.loseDisk(n)
	}
}

func (w *world) loseDisk(n *node) {
	w.crashOne(n)
	w.say("%s loses its disk (backup: %v)", n.name, n.backup != nil)
	w.seen["old disks"]++
	if n.durable = (&store.Memory{}); n.backup != nil {
		n.durable = n.backup.Backup()
	}
	if (n.index+w.Acts)%2 == 0 { // the daemon notices a restored directory, but not a snapshot of the machine
		w.seen["noticed restores"]++
		n.durable.Write(replica.MarkRestored())
		n.durable.Sync()
	}
	n.forgot, n.claims = n.mayVouch, claims{contact: n.contact}
}

// stall pauses a process, suspends a machine, fills its disk or steps its clock.
func (w *world) stall() {
	n, length := one(w, w.nodes, (*node).awake), w.span(min(w.Lease*3/2, 8*w.Pace))
	if n == nil {
		return
	}
	switch w.rng.IntN(4) {
	case 0:
		w.say("%s's disk is full for %v", n.name, length)
		n.fullUntil = w.now + length
	case 1:
		// A battery-backed clock is trusted across a power cut, so that one only jumps ahead.
		step := pick(w.rng, time.Second, w.Lease, 1000*time.Hour)
		if !n.battery && w.chance(0.5) {
			step = -step
		}
		w.say("%s's clock steps by %v", n.name, step)
		n.wall = n.wall.Add(step)
	case 2:
		w.say("%s sleeps", n.name)
		n.slept += length
		fallthrough
	default:
		w.say("%s stands still for %v", n.name, length)
		n.stalledUntil = w.now + length
		n.later(length, func() { n.r.Tick(n.clock()) })
		w.after(length, w.net.review)
	}
}

// carryFile takes an export from one device to another, whatever the network.
func (w *world) carryFile() {
	from, to := one(w, w.nodes, (*node).usable), one(w, w.nodes, (*node).up)
	if from == nil || from == to {
		return
	}
	f := w.keepExport(from)
	to.later(w.span(2*w.Pace), func() { to.open(f) })
}

// A file is an export, or what one admin's command handed over. It is kept for the rest of the run.
type file struct {
	from    string
	data    []byte
	contact time.Duration
}

func (w *world) keepExport(from *node) *file {
	w.oracle.touch(from, from.view)
	w.files = append(w.files, &file{from.name, from.export(replica.Everything), from.contact})
	return w.files[len(w.files)-1]
}

func (n *node) open(f *file) {
	n.w.say("%s imports a file from %s", n.name, f.from)
	n.contact = max(n.contact, f.contact)
	n.take(f.data)
}

// replayFile has a device import a few files of any age.
func (w *world) replayFile() {
	to := one(w, w.nodes, (*node).awake)
	for i := w.rng.IntN(4); i >= 0 && to != nil && len(w.files) > 0; i-- {
		w.seen["replayed files"]++
		to.open(pick(w.rng, w.files...))
	}
}

// disaster destroys a quorum of vouchers, or only makes the admins believe so.
func (w *world) disaster() {
	if w.plans.disaster {
		return
	}
	w.plans.disaster = true
	switch a := w.oracle.head().roster.Authority(); w.rng.IntN(5) {
	case 0:
		w.falseAlarm()
		return
	case 1:
		w.partition()
	default:
		for _, n := range some(w, w.nodes, func(n *node) bool { return a.IsSealer(n.key) })[:len(a.Sealers())-a.Q()+1] {
			w.say("%s is destroyed", n.name)
			if n.destroyed = true; n.up() {
				n.crash()
			}
		}
	}
	if a, at := w.anyAdmin(); a != nil {
		_ = a.sit(at, a.reseat)
	}
}
