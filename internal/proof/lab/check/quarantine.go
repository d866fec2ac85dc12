package check

import (
	"slices"

	"qmesh/internal/proof/lab/record"
)

// A policy is what "set quarantine" has allowed. It is off if signatures is 0.
type policy struct {
	signatures, most int
	tags             []string
}

// maySuspend reports whether the regime's quarantine applies to a device.
func (r *regime) maySuspend(d *device) bool {
	tagged := slices.ContainsFunc(r.profile(d).tags, func(tag string) bool { return slices.Contains(r.quarantine.tags, tag) })
	return r.quarantine.signatures > 0 && tagged && !r.vouches(d)
}

// suspends returns when d had announced that key was in quarantine. A crash may undo that, if it comes soon.
func (d *device) suspends(key *device) (held periods) {
	for _, e := range d.events {
		switch {
		case e.Peer == key.Name && (e.Kind == record.Quarantined || e.Kind == record.Released):
			held.set(e.At, e.Kind == record.Quarantined)
		case e.Kind == record.Faulted:
			held.close(e.At) // it has lost its disk
		}
	}
	return held
}

// suspected returns when some device may have had d in quarantine.
func (w *world) suspected(d *device) (all periods) {
	if !slices.ContainsFunc(w.events[record.Quarantined], func(e *record.Event) bool { return e.Peer == d.Name }) {
		return nil
	}
	for _, at := range w.devices {
		all = append(all, at.suspends(d)...)
	}
	return all
}

// quarantine: a device is suspended only as the quorum has allowed, nothing passes to or
// from it meanwhile, and once all is calm the devices agree with what the admins last said.
func quarantine(w *world, v *Verdict) {
	for _, e := range w.judged(record.Quarantined) {
		if v.Cases++; w.byName[e.Peer] != nil && !w.accusedEnough(w.byName[e.Peer], e.At.Add(w.Skew)) {
			v.breach("%s suspended %s at %s, which the quorum had not allowed for the signatures given", e.Device, e.Peer, w.when(e.At))
		}
	}
	if len(w.events[record.Quarantined]) > 0 {
		w.forbid(v, "when the receiver had one of them in quarantine", func(from, to *device, _ service) periods {
			return w.firmly(to, slices.Concat(to.suspends(from), to.suspends(to)))
		})
	}
	for _, c := range w.changes {
		if c.removal && w.calm() && len(w.loose) == 0 {
			w.judgeSuspension(c, v)
		}
	}
}

// firmly shortens some of d's suspensions by the packets in flight at their ends, and by a crash that came before the disk had them.
func (w *world) firmly(d *device, held periods) (firm periods) {
	for _, p := range held {
		for _, down := range d.down {
			if down.to > p.from && (down.from < p.from.Add(syncLimit) || d.diskFull.touch(period{p.from, down.from})) {
				p.to = min(p.to, down.to)
			}
		}
		if p = (period{p.from.Add(w.Skew), min(p.to.Add(-opening-w.Skew), d.stolen)}); p.from < p.to {
			firm = append(firm, p)
		}
	}
	return firm
}

// accusedEnough reports whether, by t, as many admins may have signed against d as some quarantine that covers it takes.
func (w *world) accusedEnough(d *device, t record.Time) bool {
	var accusers []string
	if c := w.change(d, true); c != nil {
		for _, e := range c.possible {
			if e.Command.Began <= t {
				accusers = with(accusers, e.Command.Admin)
			}
		}
	}
	for admin := range w.loose {
		accusers = with(accusers, admin)
	}
	return slices.ContainsFunc(w.regimes, func(r *regime) bool {
		return r.live.from <= t && r.maySuspend(d) && len(accusers) >= r.quarantine.signatures
	})
}

// judgeSuspension compares what the survivors last announced with the admins' last commands, where those leave no doubt.
func (w *world) judgeSuspension(c *change, v *Verdict) {
	r := w.regimes[len(w.regimes)-1]
	if !r.maySuspend(c.device) || c.device.leaving != forever {
		return
	}
	var possible []string
	for _, e := range c.possible {
		later := slices.DeleteFunc(slices.Clone(c.rejections), func(no *record.Event) bool { return no.Command.Began < e.At })
		byOwner := slices.ContainsFunc(later, func(no *record.Event) bool { return no.Command.Admin == e.Command.Admin })
		if !byOwner && len(adminsOf(later)) < r.k {
			possible = with(possible, e.Command.Admin)
		}
	}
	certain := slices.DeleteFunc(adminsOf(c.certain), func(admin string) bool {
		return !slices.Contains(r.admins, admin) || w.accusations(admin) > r.quarantine.most
	})
	must, may := len(certain) >= r.quarantine.signatures && len(adminsOf(c.rejections)) < r.k, len(possible) >= r.quarantine.signatures
	for _, d := range ownOf(w.survivors()) {
		switch is := d.suspends(c.device).hold(w.run.to); {
		case is && !may:
			v.breach("%s still has %s in quarantine, which its signers or a quorum have rejected", d.Name, c.device.Name)
		case !is && must:
			v.breach("%s does not have %s in quarantine, though enough admins have signed", d.Name, c.device.Name)
		default:
			v.Cases++
		}
	}
}

// accusations counts the removals that an admin may have signed.
func (w *world) accusations(admin string) (n int) {
	for _, c := range w.changes {
		if c.removal && slices.Contains(adminsOf(c.possible), admin) {
			n++
		}
	}
	return n
}

func adminsOf(commands []*record.Event) (admins []string) {
	for _, e := range commands {
		admins = with(admins, e.Command.Admin)
	}
	return admins
}
