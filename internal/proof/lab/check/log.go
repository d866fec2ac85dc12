package check

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"qmesh/internal/proof/lab/record"
)

// The promise's limit on spreading a removal, which also serves for a proof of
// double-signing, and how long a whole mesh may take to agree once nothing happens.
const (
	spreadLimit = 30 * time.Second
	agreeLimit  = 9 * time.Second
)

// head returns the accepted entry that an event shows, if it shows one.
func head(e *record.Event) (position uint64, hash string, ok bool) {
	switch e.Kind {
	case record.Accepted, record.Listed:
		return e.Position, e.Hash, true
	case record.Started, record.Sampled, record.Inspected:
		return e.Sample.Position, e.Sample.Head, strings.Trim(e.Sample.Head, "0") != ""
	default:
		return 0, "", false
	}
}

// oneChain: no two devices accept different entries at one position, or derive
// different members from one entry, and a running device never goes back.
func oneChain(w *world, v *Verdict) {
	chain, members := w.firstHeads(), map[string]*device{}
	for _, d := range w.devices {
		if w.compareMembers(d, members, v); !d.own {
			continue
		}
		var reached uint64
		for _, e := range d.events {
			position, hash, ok := head(e)
			if e.Kind == record.Started {
				reached = 0
			}
			if !ok || !d.honest(e.At) {
				continue
			}
			if e.Kind == record.Accepted {
				v.Cases++
			}
			if _, other, _ := head(chain[position]); other != hash {
				v.breach("at position %d, %s accepted %.12s and %s accepted %.12s", position, chain[position].Device, other, d.Name, hash)
			}
			if e.Kind == record.Accepted || e.Kind == record.Started {
				if position < reached {
					v.breach("%s went back from position %d to %d at %s", d.Name, reached, position, w.when(e.At))
				}
				reached = position
			} else if e.Kind == record.Sampled && e.Sample == d.final && position < w.acceptedBefore(d, w.run.to) {
				v.breach("%s ended at position %d, below one that it had accepted", d.Name, position)
			}
		}
	}
}

// firstHeads returns, for each position, the event of the first honest device that shows it.
func (w *world) firstHeads() map[uint64]*record.Event {
	heads := map[uint64]*record.Event{}
	for _, d := range w.devices {
		for _, e := range d.events {
			if position, _, ok := head(e); ok && d.honest(e.At) && heads[position] == nil {
				heads[position] = e
			}
		}
	}
	return heads
}

// acceptedBefore returns the highest position that d had announced by t, on the disk that it had then.
func (w *world) acceptedBefore(d *device, t record.Time) uint64 {
	var top uint64
	since := d.diskSince(t)
	for _, e := range d.events {
		if position, _, _ := head(e); e.At > since && e.At < t && (e.Kind == record.Accepted || e.Kind == record.Started) {
			top = max(top, position)
		}
	}
	return top
}

// compareMembers compares devices that hold the same entry and the same orders.
func (w *world) compareMembers(d *device, seen map[string]*device, v *Verdict) {
	if d.final == nil || d.stolen != forever {
		return
	}
	key := d.final.Head
	for _, name := range d.final.Present {
		key += " " + name
	}
	if other := seen[key]; other == nil {
		seen[key] = d
	} else if d.own && other.final.Members != d.final.Members {
		v.breach("%s and %s both end at position %d, and list different members", other.Name, d.Name, d.final.Position)
	}
}

// survivors returns the honest members that ran at the end.
func (w *world) survivors() []*device {
	return slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool {
		if d.final == nil {
			return true
		}
		gone := d.final.Removed || min(d.stolen, d.leaving) != forever
		impaired := d.deaf.hold(w.run.to) || d.diskFull.hold(w.run.to)
		neverJoined := d.Joining && d.final.Position == 0
		return gone || impaired || neverJoined
	})
}

// calm reports whether the run ended with a whole mesh that nothing had troubled for a while.
func (w *world) calm() bool {
	last := period{w.run.to.Add(-agreeLimit), w.run.to}
	busy := func(e *record.Event) bool { return e.At >= last.from && (e.Command == nil || e.Command.Admin != "") }
	return !slices.ContainsFunc(slices.Concat(w.events[record.Faulted], w.events[record.Started], w.events[record.Ran]), busy) &&
		!slices.ContainsFunc(w.cuts, func(c *cut) bool { return c.period.to >= last.from }) &&
		!slices.ContainsFunc(w.doubtful, func(ps periods) bool { return ps.touch(last) }) &&
		!slices.ContainsFunc(w.survivors(), func(d *device) bool { return d.final.Frozen })
}

// neverLost: a change that was saved is in the final log, or still held to go
// there, and a mesh that is left in peace accepts all that it has saved.
func neverLost(w *world, v *Verdict) {
	var saved uint64
	survivors, waiting := w.survivors(), map[string][]string{}
	for _, d := range survivors {
		saved = max(saved, d.final.Position, d.final.Saved)
		maps.Copy(waiting, d.final.Waiting)
	}
	calm, survivors := w.calm(), ownOf(survivors)
	for _, d := range survivors {
		if calm && d.final.Position < saved {
			v.breach("%s ended at position %d, though position %d was saved and nothing had happened for %v", d.Name, d.final.Position, saved, agreeLimit)
		}
	}
	complete := w.listedTo(w.highestAccepted())
	for _, c := range w.changes {
		if c.entry != nil {
			if w.lead {
				v.Cases++
			}
			w.tookEffect(c, survivors, v)
		} else if holder := w.saver(c, survivors, waiting); holder != nil && complete && !c.among(waiting) {
			v.breach("%v, with id %s, was saved at %s and is neither in the log nor waiting", c, c.ids[0], holder.Name)
		}
	}
	for _, d := range survivors {
		w.compareOutlook(d, v)
	}
}

// compareOutlook holds a device to what the commands in the log, up to its head, asked for.
func (w *world) compareOutlook(d *device, v *Verdict) {
	got, position := d.final.Outlook, d.final.Position
	if got == nil || position < w.Position || !w.listedTo(position) {
		return
	}
	if want := w.regimeAt(position).outlook(d); !reflect.DeepEqual(*got, want) {
		v.breach("at position %d, %s reports %+v, and the admins' commands give %+v", position, d.Name, *got, want)
	}
}

func (c *change) among(entries map[string][]string) bool {
	return slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(entries))...), c.is)
}

// saver returns a survivor that, on the disk that it ends with, saved an entry
// after a quorum had approved the change, which no other change accounts for.
func (w *world) saver(c *change, survivors []*device, waiting map[string][]string) *device {
	if w.signed(c) == nil || len(c.ids) == 0 || c.verb() == "thaw" || c.verb() == "pardon" { // a pardon is no entry's change
		return nil
	}
	vanished := func(e *record.Event) bool {
		_, waits := waiting[e.Hash]
		entry := w.entry(e.Hash)
		return e.Hash != "" && !waits && (entry == nil || len(entry.Names) == 0)
	}
	for _, d := range survivors {
		if d.first(record.Saved, max(c.approved, d.diskSince(forever)), vanished) != nil {
			return d
		}
	}
	return nil
}

func (w *world) tookEffect(c *change, survivors []*device, v *Verdict) {
	if c.device == nil || !c.removal && c.device.leaving != forever {
		return
	}
	position := c.entry.Position
	for _, d := range survivors {
		if d.final.Position >= position && slices.Contains(d.final.Present, c.device.Name) == c.removal {
			v.breach("%s accepted the change of %s at position %d, and its members don't show it", d.Name, c.device.Name, position)
		}
	}
}

// refusals: each bad input is turned away with a reason, and changes nothing.
func refusals(w *world, v *Verdict) {
	for _, e := range w.judged(record.Offered) {
		if v.Cases++; e.Offer.Changed || e.Offer.Refusal == "" {
			v.breach("%s was offered %s at %s: refusal %q, changed %t", e.Device, e.Offer.What, w.when(e.At), e.Offer.Refusal, e.Offer.Changed)
		}
	}
}

// obstacles returns when d had an excuse for not learning what all the sources held.
func (w *world) obstacles(d *device, sources []*device) periods {
	all := slices.Concat(d.absent(), d.deaf, periods{{0, d.admitted}, {min(d.stolen, d.leaving), forever}})
	if d.Joining {
		all = append(all, period{0, w.admittedAt(d)})
	}
	for _, source := range sources {
		all = slices.Concat(all, source.absent(), source.rogue, w.stranded[d.group][source.group], periods{{source.stolen, forever}})
		for _, lost := range source.diskLost {
			all = append(all, period{lost, forever})
		}
	}
	return all
}

// admittedAt returns when any device first accepted the entry that added d.
func (w *world) admittedAt(d *device) record.Time {
	if c := w.change(d, false); c != nil && c.entry != nil {
		return w.firstAccepted(c.entry.Position)
	}
	return forever
}

// entry returns the entry of the final log with a hash, or nil.
func (w *world) entry(hash string) *record.Event {
	for _, e := range w.log {
		if e.Hash == hash {
			return e
		}
	}
	return nil
}

// stable: no daemon ends by itself, and every step of the scenario works.
func stable(w *world, v *Verdict) {
	v.Cases = uint64(len(w.judged(record.Started)))
	for _, e := range w.judged(record.Crashed) {
		v.breach("%s ended by itself at %s: %s", e.Device, w.when(e.At), e.Text)
	}
	for _, e := range w.judged(record.Failed) {
		v.breach("at %s: %s", w.when(e.At), e.Text)
	}
}
