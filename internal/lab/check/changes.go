package check

import (
	"slices"
	"strings"

	"qmesh/internal/lab/record"
)

// A change is the removal or addition of one device, as the admins' commands show it.
type change struct {
	device  *device
	removal bool
	// ids are what the commands that proposed it printed.
	ids []string
	// possible holds every command that may have approved it, in the order in which
	// they began, and certain each admin's first that did.
	possible, certain []*record.Event
}

// plainCommands change no more than which non-vouchers are members.
var plainCommands = []string{"add", "remove", "approve", "reject", "pending", "agent", "thaw"}

func (w *world) readChanges() {
	commands := slices.DeleteFunc(slices.Clone(w.events[record.Ran]), func(e *record.Event) bool { return e.Command.Admin == "" })
	slices.SortStableFunc(commands, func(a, b *record.Event) int { return int(a.Command.Began - b.Command.Began) })
	for _, e := range commands {
		c := e.Command
		verb, named := c.Args[0], w.named(c.Devices)
		proposes := verb == "add" || verb == "remove"
		if !slices.Contains(plainCommands, verb) || slices.Contains(c.Args, "--voucher") || proposes && !w.plain(c, named) {
			w.plainUntil = min(w.plainUntil, c.Began)
		}
		if proposes {
			w.propose(e, named)
		}
		for _, change := range w.changes {
			change.consider(e)
		}
	}
	for _, c := range w.changes {
		d := c.device
		if at := c.quorumAt(w.Quorum); c.removal {
			d.leaving = at
			w.barByLog(c)
		} else {
			d.admitted = min(d.admitted, at)
		}
	}
}

// barByLog counts a device that leapt over a removal by a checkpoint, and so had
// no key to announce, as having barred it from then.
func (w *world) barByLog(c *change) {
	entry := w.listed(c)
	if entry == nil {
		return
	}
	for _, d := range w.devices {
		times := d.barred[c.device.Name]
		for _, since := range append([]record.Time{0}, d.diskLost...) {
			e := d.first(record.Accepted, since, func(e *record.Event) bool { return e.Position >= entry.Position })
			if e != nil && !slices.ContainsFunc(times, func(t record.Time) bool { return since <= t && t <= e.At }) {
				times = append(times, e.At)
			}
		}
		slices.Sort(times)
		d.barred[c.device.Name] = times
	}
}

// plain reports whether a command names non-vouchers and, if it adds them, the networks that the scenario gave them.
func (w *world) plain(c *record.Command, named []*device) bool {
	var networks []string
	for i, arg := range c.Args[1:] {
		if c.Args[i] == "--network" {
			networks = append(networks, arg)
		}
	}
	return len(named) > 0 && !slices.ContainsFunc(named, func(d *device) bool {
		return d.Voucher || c.Args[0] == "add" && !slices.Equal(networks, d.Networks)
	})
}

func (w *world) propose(e *record.Event, named []*device) {
	removal := e.Command.Args[0] == "remove"
	for _, d := range named {
		c := w.change(d, removal)
		if c == nil {
			c = &change{device: d, removal: removal}
			w.changes = append(w.changes, c)
		}
		if words := strings.Fields(e.Command.Stdout); len(words) == 1 {
			c.ids = append(c.ids, words[0])
		}
	}
}

func (w *world) change(d *device, removal bool) *change {
	for _, c := range w.changes {
		if c.device == d && c.removal == removal {
			return c
		}
	}
	return nil
}

// is reports whether a word is the change's id, in a longer or shorter form.
func (c *change) is(word string) bool {
	return slices.ContainsFunc(c.ids, func(id string) bool { return strings.HasPrefix(id, word) || strings.HasPrefix(word, id) })
}

func (c *change) consider(e *record.Event) {
	command := e.Command
	var named bool
	switch command.Args[0] {
	case "add", "remove":
		named = (command.Args[0] == "remove") == c.removal && slices.Contains(command.Devices, c.device.Name)
	case "approve":
		named = slices.ContainsFunc(command.Args[1:], c.is)
	default:
		return
	}
	if !named && !slices.Contains(command.Args, "--all") {
		return
	}
	c.possible = append(c.possible, e)
	shown := slices.ContainsFunc(c.ids, func(id string) bool { return strings.Contains(command.Stdout+command.Stderr, id) })
	again := slices.ContainsFunc(c.certain, func(o *record.Event) bool { return o.Command.Admin == command.Admin })
	if command.Exit == 0 && (named || shown) && !again {
		c.certain = append(c.certain, e)
	}
}

// quorumAt returns the earliest time at which k admins can have approved the change.
func (c *change) quorumAt(k int) record.Time {
	admins := map[string]bool{}
	for _, e := range c.possible {
		if admins[e.Command.Admin] = true; len(admins) >= k {
			return e.Command.Began
		}
	}
	return forever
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

// listed returns the entry of the final log that holds the change, or nil.
func (w *world) listed(c *change) *record.Event {
	for _, e := range w.events[record.Listed] {
		if slices.ContainsFunc(e.Names, c.is) {
			return e
		}
	}
	return nil
}

// firstBarred returns the first announcement by an honest device that it had barred d, or nil.
func (w *world) firstBarred(d *device) *record.Event {
	for _, e := range w.events[record.Barred] {
		if by := w.byName[e.Device]; e.Peer == d.Name && by != nil && by.honest(e.At) {
			return e
		}
	}
	return nil
}
