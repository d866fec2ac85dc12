package check

import (
	"slices"

	"qmesh/internal/proof/lab/record"
)

// resume: a daemon starts again with every entry that it had announced as accepted.
func resume(w *world, v *Verdict) {
	for _, d := range w.own {
		starts := 0
		for _, e := range d.events {
			if e.Kind == record.Unstarted && !d.torn.hold(e.At) {
				v.breach("%s would not start at %s: %s", d.Name, w.when(e.At), e.Text)
			}
			if e.Kind == record.Inspected && d.honest(e.At) {
				w.keptOnDisk(d, e, v)
			}
			if e.Kind != record.Started {
				continue
			}
			if starts++; starts > 1 {
				v.Cases++
			}
			if had := w.acceptedBefore(d, e.At); e.Sample.Position < had {
				v.breach("%s had accepted position %d, and resumed from %d at %s", d.Name, had, e.Sample.Position, w.when(e.At))
			}
			w.keptTheRest(d, e, v)
		}
	}
}

// keptOnDisk holds a device's announcements to what the lab found in a copy of its database.
func (w *world) keptOnDisk(d *device, found *record.Event, v *Verdict) {
	if found.Text != "" {
		if !d.torn.hold(found.At) {
			v.breach("the database of %s can't be read at the end: %s", d.Name, found.Text)
		}
		return
	}
	if had := w.acceptedBefore(d, found.At); found.Sample.Position < had {
		v.breach("%s had announced position %d, and its disk holds %d", d.Name, had, found.Sample.Position)
	}
	for _, member := range found.Sample.Present {
		if e := d.first(record.Saved, d.diskSince(found.At), func(e *record.Event) bool { return e.Peer == member }); e != nil && e.At < found.At {
			v.breach("%s had announced the order against %s as saved, and its disk lists that device", d.Name, member)
		}
	}
}

// keptTheRest checks that a restart kept the saved entries that the log came to hold, and a freeze.
func (w *world) keptTheRest(d *device, started *record.Event, v *Verdict) {
	var frozen *record.Event
	for _, e := range d.events {
		if e.At <= d.diskSince(started.At) || e.At >= started.At {
			continue
		}
		switch {
		case e.Kind == record.Saved && e.Position > max(started.Sample.Position, started.Sample.Saved) && w.entry(e.Hash) != nil:
			v.breach("%s had saved position %d, and resumed without it at %s", d.Name, e.Position, w.when(started.At))
		case e.Kind == record.Frozen && frozen == nil:
			frozen = e
		case e.Kind == record.Thawed:
			frozen = nil
		}
	}
	if frozen == nil || started.Sample.Frozen || started.Sample.Position > w.acceptedBefore(d, started.At) {
		return // in the last case, a thaw may have reached the disk unannounced
	}
	if syncing := (period{frozen.At, frozen.At.Add(syncLimit)}); !slices.Concat(d.absent(), d.diskFull).touch(syncing) {
		v.breach("%s froze at %s, and resumed unfrozen at %s", d.Name, w.when(frozen.At), w.when(started.At))
	}
}
