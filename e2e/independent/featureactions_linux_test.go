package independent

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func newFeatureWorld(t *testing.T) *world {
	w := newWorld(t, 3)
	w.uneven, w.lease = true, 10*time.Minute // so that no thief stops because its own lease has ended
	return w
}

type member struct {
	Name, Key, Address, Owner, Via string
	Networks, Tags, Routes         []string
	Voucher, Quarantined           bool
}

func (w *world) members(d *device) (members []member) {
	w.must(json.Unmarshal([]byte(w.run(d, "devices", "--json")), &members))
	return members
}

// finish is end, with a look at each remaining device's members and rules.
func (w *world) finish(undo ...func()) {
	w.end(append(undo, func() {
		gone := w.record().all(removed, deaf)
		for _, d := range w.devices {
			if !slices.ContainsFunc(gone, func(e event) bool { return e.Who == d.Name }) {
				view := fmt.Append(nil, w.members(d), w.run(d, "policy", "show"))
				w.note(event{Kind: viewed, Who: d.Name, Seq: w.status(d).Position, Text: fmt.Sprintf("%x", sha256.Sum256(view))})
			}
		}
		for _, hub := range w.hubs {
			w.run(hub, "log", "verify")
		}
	})...)
}

// inspect is kill, with a look at what the disk has kept.
func (w *world) inspect(d *device) func() {
	restart := w.kill(d)
	var names []string
	for _, m := range w.members(d) {
		names = append(names, m.Name)
	}
	w.note(event{Kind: kept, Who: d.Name, Seq: w.status(d).Position, Text: strings.Join(names, " ")})
	return restart
}

// mark says that a device's flows, to some machines or else to all, are forbidden or excused for a time.
func (w *world) mark(as kind, s span, from *device, to ...string) {
	for id, f := range w.flows {
		if f.From == from.Name && (len(to) == 0 || slices.Contains(to, f.To)) {
			w.note(event{Kind: as, Flow: id, Since: s.from, At: s.until})
		}
	}
}

// complete gives a change its fifth approval.
func (w *world) complete(id string, admin int, desk *device, thieves ...*device) {
	w.t.Helper()
	since := w.now()
	w.sign(admin, desk, "approve", id)
	w.note(event{Kind: approved, Text: id})
	for _, d := range thieves {
		w.note(event{Kind: removed, Who: d.Name, Desk: desk.Name, Since: since})
	}
}

// audit has a voucher make the record of a removal, and notes what that says.
func (w *world) audit(thief, voucher *device) {
	var account struct {
		Receipts []struct {
			Device string
			Barred time.Time
		}
		Reach struct {
			Silent   []string
			Journals []struct {
				Device string
				Gaps   []struct {
					Cause       string
					From, Until time.Time
				}
				Visits []struct {
					First, Last          time.Time
					Outcome, To, Service string
					Packets              int
				}
			}
		}
	}
	since := w.now()
	w.run(voucher, "receipts", thief.Name, "--report", thief.Name+".txt")
	told := w.run(voucher, "receipts", "verify", thief.Name+".txt", "--json")
	w.must(json.Unmarshal([]byte(told), &account))
	w.note(event{Kind: ran, Who: "an auditor", Desk: voucher.Name, Since: since, Text: told})
	w.note(event{Kind: audited, Who: voucher.Name, Whom: thief.Name, Since: since})
	at := func(t time.Time) time.Duration { return max(t.Sub(w.start), -time.Hour) }
	for _, r := range account.Receipts {
		if !r.Barred.IsZero() {
			w.note(event{Kind: receipted, Who: r.Device, Whom: thief.Name, At: at(r.Barred)})
		}
	}
	for _, name := range account.Reach.Silent {
		if slices.ContainsFunc(w.devices, func(d *device) bool { return d.Name == name && !d.deaf && !d.lying }) {
			w.t.Errorf("the record of %s lacks the journal of %s, which is up", thief.Name, name)
		}
		w.note(event{Kind: missed, Who: name, Whom: thief.Name, At: never})
	}
	for _, j := range account.Reach.Journals {
		for _, gap := range j.Gaps {
			w.note(event{Kind: missed, Who: j.Device, Whom: thief.Name, Text: gap.Cause, Since: at(gap.From), At: at(gap.Until)})
		}
		for _, v := range j.Visits {
			if v.Outcome == "carried" {
				machine, _, _ := strings.Cut(v.To, " via ")
				w.note(event{Kind: visited, Who: j.Device, Whom: thief.Name, Text: machine + " " + v.Service, Seq: v.Packets, Since: at(v.First), At: at(v.Last)})
			}
		}
	}
}

// ghosts enrols devices that never run, for changes to be about.
func (w *world) ghosts(n int, flags ...string) (names []string) {
	add, invitation := append([]string{"add", "--network", "clinic0"}, flags...), w.run(w.hubs[0], "invite")
	for i := range n {
		names = append(names, fmt.Sprint("ghost", i))
		add = append(add, w.run(w.hubs[0], "join", invitation, "--name", names[i], "--state", names[i]))
	}
	w.change(w.hubs[0], add...)
	return names
}

// routeMachine puts a machine behind a site's gateway, which the site's members and headquarters may call.
func (w *world) routeMachine(s *site) flow {
	machine := w.machine(s)
	s.gateway.Shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
	w.change(w.hubs[0], "route", "add", s.gateway.Name, "192.168.1.0/24")
	w.change(w.hubs[0], "rules", "add", s.name, "any -> any any", "any -> 192.168.1.0/24 any", "network:hq -> 192.168.1.50 any")
	return flow{Address: w.unique(s.gateway), To: machine.Name, Via: s.gateway.Name}
}

func (f flow) from(d *device) flow {
	f.From = d.Name
	return f
}
