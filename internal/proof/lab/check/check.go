package check

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"qmesh/internal/proof/lab/record"
)

// A Promise names one verdict.
type Promise string

// The promises.
const (
	OneChain    Promise = "one-chain"
	NeverLost   Promise = "never-lost"
	Quorum      Promise = "quorum"
	Refusals    Promise = "refusals"
	Freeze      Promise = "freeze"
	MembersOnly Promise = "members-only"
	CutOff      Promise = "cut-off"
	Quarantine  Promise = "quarantine"
	Lapse       Promise = "lapse"
	Resume      Promise = "resume"
	Tunnels     Promise = "tunnels"
	Integrity   Promise = "integrity"
	Stable      Promise = "stable"
	Limits      Promise = "limits"
)

// A judge tests one promise.
type judge struct {
	promise Promise
	// cases says what it counts.
	cases string
	// rule judges the world's own devices.
	rule func(*world, *Verdict)
}

var judges = []judge{
	{OneChain, "accepted heads lie on one chain, and none went back", oneChain},
	{NeverLost, "saved changes are in the log, and the devices agree", neverLost},
	{Quorum, "changes took effect only with a quorum of the admins in office", quorum},
	{Refusals, "bad inputs were refused and changed nothing", refusals},
	{Freeze, "devices froze after a double signature, and blamed only its signer", freeze},
	{MembersOnly, "packets or connections outside the membership got nowhere", membersOnly},
	{CutOff, "connected devices barred a removed key within 30 s", cutOff},
	{Quarantine, "suspensions were allowed, held, and ended as the admins said", quarantine},
	{Lapse, "packets or connections between non-vouchers got nowhere past the lease", lapse},
	{Resume, "restarts resumed from the last entry on disk", resume},
	{Tunnels, "flows and transfers had no outage without a fault to explain it", tunnels},
	{Integrity, "transfers arrived with the right hash", integrity},
	{Stable, "daemons ran without a crash, and every step worked", stable},
	{Limits, "cut-offs, flows and uplinks kept to the scenario's limits", func(*world, *Verdict) {}}, // report judges them, by the figures of all
}

// Known reports whether there is such a promise.
func Known(p Promise) bool {
	return slices.ContainsFunc(judges, func(j judge) bool { return j.promise == p })
}

// An Outcome is what a run says of a promise.
type Outcome string

// The outcomes.
const (
	Pass Outcome = "pass"
	Fail Outcome = "FAIL"
	// Untested means that nothing in the run put the promise to the test.
	Untested Outcome = "untested"
)

// maxEvidence bounds the breaches that a verdict spells out.
const maxEvidence = 8

// A Verdict is the result for one promise.
type Verdict struct {
	Promise Promise `json:"promise"`
	Outcome Outcome `json:"outcome"`
	// Cases counts what put the promise to the test, and Of says what those were.
	Cases    uint64   `json:"cases"`
	Of       string   `json:"of"`
	Breaches int      `json:"breaches"`
	Evidence []string `json:"evidence,omitzero"`
}

func (v *Verdict) breach(format string, args ...any) {
	if v.Breaches++; v.Breaches <= maxEvidence {
		v.Evidence = append(v.Evidence, fmt.Sprintf(format, args...))
	}
}

// A Report is all that the checker makes of a record.
type Report struct {
	Scenario string    `json:"scenario"`
	Seed     uint64    `json:"seed"`
	Devices  int       `json:"devices"`
	Machines int       `json:"machines"`
	Verdicts []Verdict `json:"verdicts"`
	// NotRun lists the faults that the lab could not produce.
	NotRun []string `json:"not_run,omitzero"`
	// Notes say where the checker saw less than usual.
	Notes []string `json:"notes,omitzero"`
	Figures

	stretches []*stretch
}

// Check judges a record, whose events are in order of time.
func Check(r *record.Record) Report {
	return checkInShares(r, min(1+len(r.Events)/eventsPerShare, runtime.NumCPU(), mostShares))
}

// A large record's devices are judged in shares, side by side. Each share takes about a hundred bytes for each event of the whole.
const eventsPerShare, mostShares = 1 << 20, 8

func checkInShares(r *record.Record, shares int) Report {
	homes := map[string]int{}
	for i, d := range r.Devices {
		homes[d.Name] = i * shares / len(r.Devices)
	}
	var lead *world
	var judging sync.WaitGroup
	found := make([]*Findings, shares)
	for i := range shares {
		judging.Go(func() {
			w := newWorld(r, i == 0, func(name string) bool { return homes[name] == i })
			if found[i] = w.findings(); i == 0 {
				lead = w
			}
		})
	}
	judging.Wait()
	for _, other := range found[1:] {
		found[0].add(other)
	}
	return lead.report(found[0])
}

// Reads reports whether events of a kind bear on any verdict or figure.
func Reads(kind record.Kind) bool {
	return rare[kind] || plentiful[kind] || kind == record.Ready || kind == record.Burst
}

// Findings are the verdicts and figures for some of the devices.
type Findings struct {
	Verdicts []Verdict
	Figures  Figures
	// Missing lists the machines whose events were not at hand.
	Missing []int
}

func (w *world) findings() *Findings {
	f := &Findings{Figures: w.figures(), Missing: w.Missing}
	for _, j := range judges {
		v := Verdict{Promise: j.promise, Of: j.cases, Outcome: Pass}
		j.rule(w, &v)
		f.Verdicts = append(f.Verdicts, v)
	}
	return f
}

// report completes the findings for all the devices.
func (w *world) report(f *Findings) Report {
	w.Missing = f.Missing
	report := Report{Scenario: w.Scenario, Seed: w.Seed, Devices: len(w.Devices), Machines: w.Machines, Notes: w.notes(), Verdicts: f.Verdicts, Figures: f.Figures}
	report.stretches = w.stretches()
	for i := range report.Removals {
		report.Removals[i].finish()
	}
	for i := range report.Verdicts {
		v := &report.Verdicts[i]
		switch v.Promise {
		case Limits:
			w.judgeLimits(&report.Figures, v)
		case Stable:
			for _, machine := range w.Missing {
				v.breach("machine %d gave no record", machine)
			}
		default:
		}
		if v.Breaches > 0 {
			v.Outcome = Fail
		} else if v.Cases == 0 {
			v.Outcome = Untested
		}
	}
	for _, e := range w.events[record.NotRun] {
		report.NotRun = append(report.NotRun, e.Text)
	}
	slices.Sort(report.NotRun)
	report.NotRun = slices.Compact(report.NotRun)
	return report
}

// Problems lists each breach, and each of the expected promises that went
// untested. Resume is let off if a fault was not run, as power loss needs root.
func (r Report) Problems(expected ...Promise) []string {
	var problems []string
	for _, v := range r.Verdicts {
		for _, evidence := range v.Evidence {
			problems = append(problems, fmt.Sprintf("%s: %s", v.Promise, evidence))
		}
		if v.Outcome == Untested && (len(r.NotRun) == 0 || v.Promise != Resume) && slices.Contains(expected, v.Promise) {
			problems = append(problems, fmt.Sprintf("%s: the run did not put it to the test", v.Promise))
		}
	}
	return problems
}
