package labtest

import (
	"context"
	"slices"
	"time"

	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// Service returns the local API of a running daemon.
func (l *Lab) Service(device string) api.Service {
	l.t.Helper()
	return must(l, api.Dial, l.StateDir(device))
}

// Status returns a device's status, from its state directory if it is not running.
func (l *Lab) Status(device string) api.Status {
	l.t.Helper()
	service := must(l, daemon.Connect, l.StateDir(device))
	defer service.Close()
	ctx, cancel := context.WithTimeout(l.t.Context(), commandPatience)
	defer cancel()
	status, err := service.Status(ctx)
	l.must(err)
	return status
}

// Events returns what a device has announced, sent and heard so far.
func (l *Lab) Events(device string) []record.Event {
	l.t.Helper()
	return must(l, l.lab.Events, device)
}

// Log returns what a daemon has logged so far.
func (l *Lab) Log(device string) string {
	l.t.Helper()
	return must(l, l.lab.Log, device)
}

// Reach tries one small, hash-checked TCP exchange through the mesh.
func (l *Lab) Reach(from, to string, patience time.Duration) error {
	return l.lab.Reach(from, to, patience)
}

// Send starts a flow.
func (l *Lab) Send(flow scenario.Flow) (stop func()) {
	l.t.Helper()
	end, err := l.lab.Send(flow)
	l.must(err)
	return func() { l.must(end()) }
}

// Probes counts the probes so far from one device to another. It counts those
// heard second, so some of them may have been sent after the first count.
func (l *Lab) Probes(from, to string) (sent, heard uint64) {
	l.t.Helper()
	count := func(device, peer string, kind record.Kind) (n uint64) {
		for _, e := range l.Events(device) {
			if e.Kind == kind && e.Peer == peer {
				n += e.Span.Count()
			}
		}
		return n
	}
	return count(from, to, record.Sent), count(to, from, record.Heard)
}

// Wait waits until something is so.
func (l *Lab) Wait(what string, patience time.Duration, so func() bool) {
	l.t.Helper()
	if err := lab.Poll(l.t.Context(), patience, so); err != nil {
		l.t.Fatalf("%s: %v", what, err)
	}
}

// WaitStatus waits until each of some devices has had a status that fits.
func (l *Lab) WaitStatus(what string, patience time.Duration, fits func(api.Status) bool, on ...string) {
	l.t.Helper()
	var last api.Status
	waiting := l.Select(scenario.Selector(on).OrAll()...)
	err := lab.Poll(l.t.Context(), patience, func() bool {
		waiting = slices.DeleteFunc(waiting, func(device string) bool {
			status := l.Status(device)
			if fits(status) {
				return true
			}
			last = status
			return false
		})
		return len(waiting) == 0
	})
	if err != nil {
		l.t.Fatalf("%s: %v for %v; one has %+v", what, err, waiting, last)
	}
}

// Settle waits up to 30 s until the running, honest members among some devices,
// or all, have accepted the highest entry that any of them has saved.
func (l *Lab) Settle(on ...string) {
	l.t.Helper()
	l.must(l.lab.Settle(l.t.Context(), 30*time.Second, l.Select(scenario.Selector(on).OrAll()...)))
}

// Finish ends the run and checks its record. The test fails on any breach, and
// if the run did not put each of the expected promises to the test.
func (l *Lab) Finish(expected ...check.Promise) check.Report {
	l.t.Helper()
	r, err := l.lab.End(l.t.Context())
	l.must(err)
	report := check.Check(r)
	l.t.Log(report)
	for _, problem := range report.Problems(expected...) {
		l.t.Error(problem)
	}
	return report
}
