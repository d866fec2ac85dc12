package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/proof/lab/record"
)

// setting says what a removal had to contend with.
func (r Removal) setting() string {
	if r.Bulk > 0 {
		return fmt.Sprintf("%s, with %d keys", cmp.Or(r.Troubles, "calm"), r.Bulk)
	}
	return cmp.Or(r.Troubles, "calm")
}

// phases returns the three to which a removal belongs.
func (r Removal) phases() (bar, spare, entry phase) {
	switch {
	case r.Bulk > 0:
		return bulkyBar, bulkySpare, bulkyEntry
	case r.Troubles != "":
		return faultyBar, faultySpare, faultyEntry
	}
	return calmBar, calmSpare, calmEntry
}

// settling is how long after a fault a removal does not count as calm, and how long before one.
const settling, looming = 3 * time.Second, time.Second

// troubles says which of the scenario's faults were in force around a removal's start, or nothing.
func (w *world) troubles(start record.Time) string {
	around := period{start.Add(-settling), start.Add(looming)}
	var absent, facts []string
	for _, d := range w.struck {
		if slices.ContainsFunc(slices.Concat(d.absent(), d.deaf, d.upsets), func(p period) bool { return p.from > w.run.from && periods{p}.touch(around) }) {
			absent = append(absent, d.Name)
		}
	}
	if slices.Sort(absent); len(absent) > 0 {
		facts = append(facts, fmt.Sprintf("%d struck (%s)", len(absent), strings.Join(absent[max(0, len(absent)-4):], " ")))
	}
	if slices.ContainsFunc(w.cutsOf[planned], func(c *cut) bool { return periods{c.period}.touch(around) }) {
		facts = append(facts, "a cut")
	}
	return strings.Join(facts, " and ")
}

// manyKeys is how many a change must remove to count as bulk.
const manyKeys = 100

// bulks holds the size of each such removal, by when it was put in force.
type bulks map[record.Time]int

func (w *world) bulks() bulks {
	all := bulks{}
	for _, c := range w.changes {
		if command := w.decider(c); command != nil && c.entry != nil {
			for _, id := range c.ids {
				if keys := len(c.entry.Removes[id]); keys >= manyKeys {
					all[w.handed(command)] = keys
				}
			}
		}
	}
	return all
}

// ahead returns the largest that began with a removal, or just before it.
func (b bulks) ahead(start record.Time) (most int) {
	for at, keys := range b {
		if start.Add(-settling) <= at && at <= start {
			most = max(most, keys)
		}
	}
	return most
}

// returns times each device that was stopped or cut off when a removal began, from when it was connected again.
func (w *world) returns(phases Phases) {
	began := map[*device]record.Time{}
	for _, c := range w.changes {
		if command := w.decider(c); command != nil {
			began[c.device] = w.handed(command)
		}
	}
	for _, wait := range w.delays.cutOffs {
		if start, known := began[wait.other]; known && wait.from > start.Add(looming) {
			if phases.at(returnBar, wait.at).note(wait.length(), 0, Shares{}); w.hadSpareCores(wait.at, wait.period) {
				phases.at(returnSpare, wait.at).note(wait.length(), 0, Shares{})
			}
		}
	}
}
