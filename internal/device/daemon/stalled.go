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
	// A request's first report is filed while fewer than firstReports of the device's are open, and its others take their turns within
	// furtherReports. The rest of the quota is left to people, and to a request that was refused, which nothing else shows.
	firstReports, furtherReports = reports.Quota - 1, reports.Quota - 2
)

var errTakesItsTurn = errors.New("earlier reports are still open")

// A stall is one device in a delegate's request.
type stall struct {
	Device wire.Key `json:"device"`
	// Delegate and Request are zero if the previous release stored it.
	Delegate wire.Key  `json:"delegate,omitzero"`
	Request  wire.Hash `json:"request,omitzero"`
	// Asked starts the report's reason, and names the request.
	Asked  string    `json:"asked"`
	Reason string    `json:"reason"`
	Due    time.Time `json:"due"`
	// Owner is the device's when it was asked for.
	Owner *string `json:"owner,omitempty"`
	// Refused means that the delegate had too many requests open.
	Refused bool `json:"refused,omitempty"`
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
func (d *Daemon) watchRemoval(r delegation.Request, refused bool) {
	if r.Change == nil || r.Change.Warrant == nil || len(r.Change.Remove) == 0 {
		return
	}
	patience := askerPatience
	if len(r.Tally.Approvals) > 0 {
		patience = approverPatience + rand.N(approverPatience)
	} else if refused {
		patience = 0
	}
	d.watchStalls(lists.Map(r.Change.Remove, func(key wire.Key) stall {
		return stall{
			Device: key, Delegate: r.Change.Warrant.Key, Request: r.Tally.Change, Asked: r.Asked(), Reason: r.Change.Reason,
			Due: time.Now().Add(patience), Owner: new(d.ownerOf(key)), Refused: refused,
		}
	})...)
}

func (d *Daemon) ownerOf(key wire.Key) string {
	if m, ok := d.View().Roster.Member(key); ok {
		return m.Owner
	}
	return ""
}

// tells reports whether a report is on the stall's request. What a device says of itself does not count.
func (w stall) tells(r reports.Report) bool {
	return strings.HasPrefix(r.Claim.Reason, w.Asked) && r.Claim.Reporter != r.Claim.Device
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
		full := map[string]bool{}
		for i, w := range due {
			if full[w.Asked] {
				continue
			}
			err := d.reportStall(w, lists.Filter(due[i+1:], func(o stall) bool { return o.Asked == w.Asked }))
			if full[w.Asked] = errors.Is(err, errTakesItsTurn); err == nil {
				settled = append(settled, w)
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

// reportStall files a report, unless some device has filed one on the same request and device, or the whole request was taken back.
func (d *Daemon) reportStall(w stall, behind []stall) error {
	takenBack, err := ask(d, func(r *replica.Replica, _ clock.Time) (bool, error) { return r.TakenBack(w.Delegate, w.Request), nil })
	if takenBack || err != nil {
		return err
	}
	following := lists.Map(behind, func(o stall) string { return d.View().Roster.Label(o.Device) })
	return d.withReports(context.Background(), func(b *reports.Book, now clock.Time) error {
		if all, _ := b.About(w.Device); slices.ContainsFunc(all, w.tells) {
			return nil
		}
		room := firstReports
		if slices.ContainsFunc(b.Waiting(), w.tells) {
			room = furtherReports
		} else if w.Refused {
			room = reports.Quota
		}
		claim := reports.Claim{Device: w.Device, Reason: w.words(d.ownerOf(w.Device), following), Time: now.Wall.UnixMilli()}
		_, err := b.FileIf(d.id.Key(), claim, func(open []reports.Claim) error {
			if len(open) >= room {
				return errTakesItsTurn
			}
			return nil
		})
		return err
	})
}

// words returns the report's reason, which is one short line of plain text.
func (w stall) words(owner string, following []string) string {
	text := w.Asked
	switch {
	case w.Owner != nil && !strings.EqualFold(*w.Owner, owner):
		return text + ", but its owner has CHANGED since, so check before you approve"
	case w.Refused:
		text += ", and had too many requests open"
	case w.Owner != nil: // the previous release stored these words with Asked
		text += ", and too few agents approved"
	}
	if owner != "" { // since the report may outlast that
		text += fmt.Sprintf(" while %.30s had it", owner)
	}
	if len(following) > 0 {
		text += " (next: " + lists.Few(following, 2) + ")"
	}
	if words := strings.FieldsFunc(w.Reason, func(r rune) bool { return !unicode.IsPrint(r) || r == ' ' }); len(words) > 0 {
		text += ": " + strings.Join(words, " ")
	}
	return strings.ToValidUTF8(text[:min(len(text), reports.MaxReason)], "")
}
