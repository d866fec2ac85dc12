package check

import (
	"slices"
	"strings"

	"qmesh/internal/proof/lab/record"
)

// freeze: a double signature freezes every device that is connected to both
// halves of it. Nothing else freezes one, and nobody else is blamed.
func freeze(w *world, v *Verdict) {
	var guilty []string
	first := forever
	for _, e := range w.faults(record.DoubleSigned) {
		guilty, first = append(guilty, e.Fault.On...), min(first, e.At)
		w.frozeAll(e, v)
	}
	for _, e := range slices.Concat(w.events[record.KeyLent], w.events[record.VotesLent]) {
		guilty, first = append(guilty, e.Text), min(first, e.At)
	}
	for _, e := range w.judged(record.Frozen) {
		if e.At.Add(w.Skew) < first {
			v.breach("%s froze at %s, when nobody had signed twice", e.Device, w.when(e.At))
		} else if admin := blamed(e); admin != "" && !slices.Contains(guilty, admin) {
			v.breach("%s froze at %s over %s, who never signed twice", e.Device, w.when(e.At), admin)
		}
	}
	for _, e := range w.judged(record.Sampled) {
		for _, admin := range e.Sample.Convicted {
			if !slices.Contains(guilty, admin) {
				v.breach("%s blames %s, who never signed twice", e.Device, admin)
			}
		}
	}
}

// blamed returns the admin whom the announcement of a freeze names.
func blamed(frozen *record.Event) string {
	admin, _, _ := strings.Cut(frozen.Text, " ")
	return admin
}

func (w *world) frozeAll(signed *record.Event, v *Verdict) {
	for _, d := range w.own {
		if d.first(record.Frozen, signed.At.Add(-w.Skew), nil) != nil {
			v.Cases++
			continue
		}
		until := w.run.to
		if thawed := w.events[record.Thawed]; len(thawed) > 0 {
			until = thawed[0].At
		}
		if gap, ok := w.obstacles(d, w.named(signed.Fault.To)).firstGap(period{signed.At, until}, spreadLimit); ok {
			v.breach("%s was connected from %s, and never froze over %s's double signature", d.Name, w.when(gap.from), signed.Fault.On)
		}
	}
}
