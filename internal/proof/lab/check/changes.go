package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/proof/lab/record"
)

// A change is something that admins were asked to approve. Adding or removing
// one of the lab's devices is a change of its own, however many a command names.
type change struct {
	// device is nil for any other change.
	device  *device
	removal bool
	// closing means that it only closes former quorums, which an agent may approve by itself.
	closing bool
	// proposals is empty if it came from outside the record, by a key that a test held.
	proposals []*proposal
	proposed  record.Time
	ids       []string
	// possible holds every command that may have approved it, in the order in which
	// they began, and certain each admin's first that did.
	possible, certain []*record.Event
	// rejections holds the commands by which admins took their approvals back.
	rejections []*record.Event
	// effort counts each admin's commands that did.
	effort map[string]int
	// approved is the earliest that a quorum can have approved it.
	approved record.Time
	// entry is the one of the final log that holds it, if any, and undone is true if that cancels it too.
	entry  *record.Event
	undone bool
}

func (c *change) String() string {
	switch {
	case c.removal:
		return "the removal of " + c.device.Name
	case c.device != nil:
		return "the addition of " + c.device.Name
	case len(c.proposals) > 0:
		return fmt.Sprintf("`%.100s`", strings.Join(c.proposals[0].Args, " "))
	default:
		return fmt.Sprintf("change %.12s, which no command proposed", c.ids[0])
	}
}

// obscure reports whether the record doesn't show what the change does.
func (c *change) obscure() bool { return c.device == nil && len(c.proposals) == 0 }

func (c *change) verb() string {
	if len(c.proposals) == 0 {
		return ""
	}
	return c.proposals[0].word(0)
}

func (w *world) readChanges() {
	commands := slices.DeleteFunc(slices.Clone(w.events[record.Ran]), func(e *record.Event) bool { return e.Command.Admin == "" })
	slices.SortStableFunc(commands, func(a, b *record.Event) int { return cmp.Compare(a.Command.Began, b.Command.Began) })
	read := make([]*proposal, len(commands))
	for i, e := range commands {
		read[i] = readCommand(e.Command)
		w.propose(read[i])
	}
	w.matchLog()
	for _, c := range w.changes {
		for i, e := range commands {
			c.consider(e, read[i])
		}
	}
	w.readLog()
	for _, c := range w.changes {
		if c.removal {
			c.device.leaving = c.approved
			w.barByLog(c)
		} else if c.device != nil {
			c.device.admitted = min(c.device.admitted, c.approved)
		}
	}
}

func (w *world) propose(p *proposal) {
	var changes []*change
	verb := p.word(0)
	for _, d := range w.named(p.Devices) {
		admits := d.Joining && (verb == "add" || verb == "reseat" && w.change(d, false) == nil)
		if verb == "remove" || admits {
			changes = append(changes, w.changeOf(d, verb == "remove", p.Began))
		}
	}
	for _, d := range w.named(p.replace) {
		if verb == "add" && (w.change(d, true) == nil || strings.Contains(p.Stderr, "remove "+d.Name+" ")) {
			changes = append(changes, w.changeOf(d, true, p.Began))
		}
	}
	if len(p.ids) > 0 && len(changes) == 0 {
		if changes = w.withID(p.ids[0]); len(changes) == 0 {
			changes = append(changes, w.newChange(change{proposed: p.Began}))
		}
	}
	for _, c := range changes {
		c.proposals, c.ids = append(c.proposals, p), with(c.ids, p.ids...)
	}
}

func (w *world) newChange(c change) *change {
	c.effort = map[string]int{}
	w.changes = append(w.changes, &c)
	return &c
}

func (w *world) changeOf(d *device, removal bool, proposed record.Time) *change {
	if c := w.change(d, removal); c != nil {
		return c
	}
	return w.newChange(change{device: d, removal: removal, proposed: proposed})
}

func (w *world) change(d *device, removal bool) *change {
	for _, c := range w.changes {
		if c.device == d && c.removal == removal {
			return c
		}
	}
	return nil
}

func (w *world) withID(id string) []*change {
	return slices.DeleteFunc(slices.Clone(w.changes), func(c *change) bool { return !c.is(id) })
}

// sameID reports whether two words are one id, in a longer or shorter form.
func sameID(a, b string) bool { return strings.HasPrefix(a, b) || strings.HasPrefix(b, a) }

func (c *change) is(word string) bool {
	return slices.ContainsFunc(c.ids, func(id string) bool { return sameID(id, word) })
}

// matchLog finds each change in the final log, and makes one of whatever happened that no command asked for.
func (w *world) matchLog() {
	loose := w.firstLoose()
	for _, e := range w.events[record.Barred] {
		if d := w.byName[e.Peer]; d != nil && e.At > loose {
			w.changeOf(d, true, e.At.Add(-w.Skew))
		}
	}
	for _, entry := range w.log {
		for _, id := range entry.Names {
			if w.cancel(entry.Cancels[id]) {
				continue
			}
			// An order may be logged under an id of its own, and undoing an add removes the device.
			for _, d := range w.named(entry.Removes[id]) {
				c := w.changeOf(d, true, loose)
				for _, other := range w.withID(id) {
					c.proposed = min(c.proposed, other.proposed)
				}
				c.ids = with(c.ids, id)
			}
			if len(w.withID(id)) == 0 {
				w.newChange(change{ids: []string{id}, proposed: loose})
			}
			for _, c := range w.withID(id) {
				if c.closing = slices.Contains(entry.Closes, id); c.closing && len(c.proposals) == 0 {
					c.proposed = 0
				}
				c.entry = cmp.Or(c.entry, entry)
				w.markUndone(c, entry)
			}
		}
	}
}

// firstLoose returns from when any key can have signed outside the record.
func (w *world) firstLoose() record.Time {
	return slices.Min(slices.AppendSeq([]record.Time{forever}, maps.Values(w.loose)))
}

// cancel marks a change as undone, if an admin has rejected it. No command proposes a cancellation.
func (w *world) cancel(id string) bool {
	rejects := func(e *record.Event) bool {
		p := readCommand(e.Command)
		return p.word(0) == "reject" && slices.ContainsFunc(p.from(1), func(named string) bool { return sameID(named, id) })
	}
	if id == "" || !slices.ContainsFunc(w.events[record.Ran], rejects) {
		return false
	}
	for _, c := range w.withID(id) {
		c.undone = true
	}
	return true
}

func (w *world) markUndone(undoing *change, entry *record.Event) {
	for _, p := range undoing.proposals {
		for _, id := range p.from(1) {
			for _, c := range w.withID(id) {
				c.undone = c.undone || p.undo && !c.removal && slices.ContainsFunc(entry.Names, c.is)
			}
		}
	}
}

// loggedIn returns the changes that an entry was the first to hold, in its order.
func (w *world) loggedIn(entry *record.Event) []*change {
	var changes []*change
	for _, id := range entry.Names {
		for _, c := range w.withID(id) {
			if c.entry == entry && !slices.Contains(changes, c) {
				changes = append(changes, c)
			}
		}
	}
	return changes
}

// proposalIn returns the command whose version of the change an entry holds. Any removal is as good as another.
func (c *change) proposalIn(entry *record.Event) *proposal {
	for _, p := range c.proposals {
		for _, id := range p.ids {
			if slices.ContainsFunc(entry.Names, func(name string) bool { return sameID(id, name) }) {
				return p
			}
		}
	}
	if c.removal {
		return new(proposal)
	}
	return nil
}

// barByLog counts a device that leapt over a removal by a checkpoint, and so had
// no key to announce, as having barred it from then.
func (w *world) barByLog(c *change) {
	if c.entry == nil {
		return
	}
	for _, d := range w.devices {
		times := d.barred[c.device.Name]
		for _, since := range append([]record.Time{0}, d.diskLost...) {
			e := d.first(record.Accepted, since, func(e *record.Event) bool { return e.Position >= c.entry.Position })
			if e != nil && !slices.ContainsFunc(times, func(t record.Time) bool { return since <= t && t <= e.At }) {
				times = append(times, e.At)
			}
		}
		if slices.Sort(times); len(times) > 0 {
			d.barred[c.device.Name] = times
		}
	}
}

// readFinalLog keeps one listing of each position. Every machine gives one.
func (w *world) readFinalLog() {
	entries := map[uint64]*record.Event{}
	for _, e := range w.events[record.Listed] {
		entries[e.Position] = cmp.Or(entries[e.Position], e)
	}
	for _, position := range slices.Sorted(maps.Keys(entries)) {
		w.log = append(w.log, entries[position])
	}
}

// listedTo reports whether the final log has every entry of the run up to a position.
func (w *world) listedTo(position uint64) bool {
	n := position - w.Position
	return position <= w.Position || n <= uint64(len(w.log)) && w.log[n-1].Position == position
}

// handed returns when a command handed its first signature to its daemon.
func (w *world) handed(command *record.Event) record.Time {
	if d := w.byName[command.Device]; d != nil {
		if e := d.first(record.Received, command.Command.Began, nil); e != nil && e.At <= command.At {
			return e.At
		}
	}
	return command.Command.Began
}

// firstBarred returns the first announcement by an honest device that it had barred d, or nil.
func (w *world) firstBarred(d *device) *record.Event {
	for _, e := range w.events[record.Barred] {
		if e.Peer != d.Name {
			continue
		}
		if by := w.byName[e.Device]; by != nil && by.honest(e.At) {
			return e
		}
	}
	return nil
}
