package daemon

import (
	"context"
	"encoding/json"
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
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/view"
	"qmesh/internal/device/notify"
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
	Device wire.Key `json:"device"`
	// Asked starts the report's reason, and names the request.
	Asked  string    `json:"asked"`
	Reason string    `json:"reason"`
	Due    time.Time `json:"due"`
	// Earlier counts the reports that earlier askings of the same request have led to.
	Earlier int `json:"earlier"`
}

const stallsKey = "stalled-removals"

type stalls struct {
	mu      sync.Mutex
	watched []stall
	running bool
	shelf   notify.Shelf
}

// resume takes up what an earlier run was watching. A record that cannot be read is as good as none.
func (s *stalls) resume(shelf notify.Shelf) {
	data, _ := shelf.Get(stallsKey)
	_ = json.Unmarshal(data, &s.watched)
	s.shelf = shelf
}

// set replaces the list, here and on the shelf. It needs mu.
func (s *stalls) set(watched []stall) {
	if len(watched) == len(s.watched) {
		return
	}
	s.watched = watched
	if data, err := json.Marshal(watched); err == nil && s.shelf != nil {
		s.shelf.Keep(store.Batch{stallsKey: data})
	}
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
	more := lists.Map(r.Change.Remove, func(key wire.Key) stall {
		return stall{Device: key, Asked: asked, Reason: r.Change.Reason, Due: time.Now().Add(patience)}
	})
	d.step(func(r *replica.Replica, now clock.Time) {
		_ = r.Reports(now, func(b *reports.Book) error { // with no book there are none
			for i, w := range more {
				all, _ := b.About(w.Device)
				more[i].Earlier = w.among(all)
			}
			return nil
		})
	})
	d.watchStalls(more...)
}

// among counts the reports that tell of a stall.
func (w stall) among(all []reports.Report) int {
	return len(lists.Filter(all, func(r reports.Report) bool {
		return r.Claim.Device == w.Device && strings.HasPrefix(r.Claim.Reason, w.Asked)
	}))
}

// watchStalls adds those that are not watched yet, and has them all reported in time.
func (d *Daemon) watchStalls(more ...stall) {
	s := d.attention.stalls
	s.mu.Lock()
	defer s.mu.Unlock()
	s.set(slices.Concat(s.watched, lists.Filter(more, func(w stall) bool {
		return !slices.ContainsFunc(s.watched, func(o stall) bool { return o.Device == w.Device && o.Asked == w.Asked })
	})))
	if !s.running && len(s.watched) > 0 {
		s.running = true
		go d.reportStalls()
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
			if err := d.reportStall(w, due[i+1:]); err == nil {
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
	s.set(lists.Filter(lists.Without(s.watched, reported), func(w stall) bool { return v.Roster.Has(w.Device) && !v.IsBarred(w.Device) }))
	s.running = len(s.watched) > 0
	return lists.Filter(s.watched, func(w stall) bool { return time.Now().After(w.Due) }), s.running
}

// reportStall files a report, unless one of the same request is open, or some device has filed one since it was asked for.
func (d *Daemon) reportStall(w stall, behind []stall) error {
	following := lists.Map(behind, func(o stall) string { return d.View().Roster.Label(o.Device) })
	return d.withReports(context.Background(), func(b *reports.Book, now clock.Time) error {
		if all, _ := b.About(w.Device); w.among(all) > w.Earlier || w.among(b.Waiting()) > 0 {
			return nil
		}
		claim := reports.Claim{Device: w.Device, Reason: w.words(following), Time: now.Wall.UnixMilli()}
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
func (w stall) words(following []string) string {
	text := w.Asked
	if len(following) > 0 {
		text += " (next: " + lists.Few(following, 2) + ")"
	}
	if words := strings.FieldsFunc(w.Reason, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }); len(words) > 0 {
		text += ": " + strings.Join(words, " ")
	}
	return strings.ToValidUTF8(text[:min(len(text), reports.MaxReason)], "")
}
