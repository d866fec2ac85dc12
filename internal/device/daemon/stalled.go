package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/view"
)

// A delegate's request is stored nowhere, and only agents look at it. So a device at which a removal was asked for or approved
// reports it if it stalls. The report then stays before the admins, in every tool, until one of them answers it.

const (
	// The device at which a removal was asked for reports it after askerPatience. An agent's waits longer, in case that one has gone.
	askerPatience, approverPatience = 15 * time.Second, 30 * time.Second
	stallRetry                      = 2 * time.Second
	// peoplesReports is the part of a device's quota that is left to its users. The other stalled removals take their turns.
	peoplesReports = 2
)

var errTakesItsTurn = errors.New("earlier reports are still open")

// A stall is one device in a delegate's request.
type stall struct {
	device wire.Key
	// asked starts the report's reason, and names the request.
	asked, reason string
	due           time.Time
}

type stalls struct {
	mu      sync.Mutex
	watched []stall
	running bool
}

// watchRemoval sees to it that the admins hear of each device which a request is to cut off, unless the agents do that in time.
func (d *Daemon) watchRemoval(r delegation.Request) {
	if r.Change == nil || r.Change.Warrant == nil || len(r.Change.Remove) == 0 {
		return
	}
	patience := askerPatience
	if len(r.Tally.Approvals) > 0 {
		patience = approverPatience + rand.N(approverPatience)
	}
	asked := fmt.Sprintf("%s asked for this in request %s, and too few agents approved", r.Change.Warrant.Name, r.Tally.Change.Short())
	s := d.attention.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.watched, func(w stall) bool { return w.asked == asked }) {
		return
	}
	if !s.running {
		s.running = true
		go d.reportStalls()
	}
	for _, key := range r.Change.Remove {
		s.watched = append(s.watched, stall{key, asked, r.Change.Reason, time.Now().Add(patience)})
	}
}

// reportStalls runs for as long as any removal is watched.
func (d *Daemon) reportStalls() {
	for settled := []stall(nil); ; {
		select {
		case <-d.done:
			return
		case <-time.After(stallRetry):
		}
		due, more := d.attention.stalls.due(d.View(), settled)
		if settled = nil; !more {
			return
		}
		for i, w := range due {
			if err := d.reportStall(w, len(due)-i-1); err == nil {
				settled = append(settled, w)
			} else if errors.Is(err, errTakesItsTurn) {
				break
			}
		}
	}
}

// due stops watching the removals that are reported or in force. It returns those that are overdue, and whether any is left.
func (s *stalls) due(v *view.View, reported []stall) (overdue []stall, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watched = lists.Filter(lists.Without(s.watched, reported), func(w stall) bool { return v.Roster.Has(w.device) && !v.IsBarred(w.device) })
	s.running = len(s.watched) > 0
	return lists.Filter(s.watched, func(w stall) bool { return time.Now().After(w.due) }), s.running
}

// reportStall files a report, unless some device has filed one for the same request.
func (d *Daemon) reportStall(w stall, behind int) error {
	return d.withReports(context.Background(), func(b *reports.Book, now clock.Time) error {
		earlier, _ := b.About(w.device)
		if slices.ContainsFunc(earlier, func(r reports.Report) bool { return strings.HasPrefix(r.Claim.Reason, w.asked) }) {
			return nil
		}
		claim := reports.Claim{Device: w.device, Reason: w.words(behind), Time: now.Wall.UnixMilli()}
		_, err := b.FileIf(d.id.Key(), claim, func(open []wire.Hash) error {
			if len(open) >= reports.Quota-peoplesReports {
				return errTakesItsTurn
			}
			return nil
		})
		return err
	})
}

// words returns the report's reason, which is one short line of plain text.
func (w stall) words(behind int) string {
	text := w.asked
	if behind > 0 {
		text += fmt.Sprintf(" (%d more will follow)", behind)
	}
	if words := strings.FieldsFunc(w.reason, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }); len(words) > 0 {
		text += ": " + strings.Join(words, " ")
	}
	return strings.ToValidUTF8(text[:min(len(text), reports.MaxReason)], "")
}
