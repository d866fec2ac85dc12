package flowlog

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/visits"
)

// writeEvery is the least time between two writes of the journal, and so about what a crash of the daemon loses.
const writeEvery = 10 * time.Second

// A Journal keeps each peer's visits through restarts. No packet and no removal waits for its disk,
// and once all is saved it does nothing. Where it may have lost something, it has a gap.
type Journal struct {
	cfg     Config
	changed chan struct{}
	// gaps and heardBefore are as they were at the start, and need no lock.
	gaps        []visits.Gap
	heardBefore map[wire.Key]int64

	// recent holds what packets have added since the last collect. They take no other lock than hot.
	hot    sync.Mutex
	recent visits.Table

	// mu is never held while waiting for the disk.
	mu           sync.Mutex
	all, unsaved visits.Table
}

// OpenJournal reads the journal, and keeps it until ctx ends. flush waits for that end, and then briefly for the disk. With no Dir it stays in memory.
func OpenJournal(ctx context.Context, cfg Config) (_ *Journal, flush func()) {
	j := newJournal(cfg)
	if cfg.Dir == "" {
		j.gaps = []visits.Gap{{Cause: visits.NoJournal, Until: j.now()}}
		return j, func() {}
	}
	file, gap := j.load()
	done := make(chan struct{})
	go func() {
		defer close(done)
		j.keep(ctx, file, gap)
	}()
	return j, func() { awaitBriefly(ctx, done) }
}

func newJournal(cfg Config) *Journal {
	return &Journal{cfg: cfg, changed: make(chan struct{}, 1), recent: visits.Table{}, all: visits.Table{}, unsaved: visits.Table{}, heardBefore: map[wire.Key]int64{}}
}

// load reads the file, and returns it with the gap that ends now.
func (j *Journal) load() (*journalFile, visits.Gap) {
	file := &journalFile{name: filepath.Join(j.cfg.Dir, visitsFile)}
	gap := file.read(j.replay)
	if ranWithout := j.cfg.Restored || olderThanConnections(j.cfg.Dir); ranWithout && gap.Cause == visits.Stopped {
		gap.Cause = visits.Unrecorded
	}
	if gap.Until = j.now(); gap.Until < gap.From { // the clock was set back, and either reading may be the true one
		gap.From, gap.Until = 0, gap.From+writeEvery.Milliseconds()
	}
	j.gaps = visits.AddGap(j.gaps, gap)
	return file, gap
}

// olderThanConnections reports whether a daemon has carried connections since the journal was closed, as a release that keeps none does.
func olderThanConnections(dir string) bool {
	journal, err := os.Stat(filepath.Join(dir, visitsFile))
	connections, otherErr := os.Stat(filepath.Join(dir, openingsFile))
	return err == nil && otherErr == nil && connections.ModTime().Sub(journal.ModTime()) > lastWrite
}

func (j *Journal) now() int64 { return j.cfg.Clock.Now().Wall.UnixMilli() }

func (j *Journal) replay(r *record) {
	if r.Kind == gapRecord {
		j.gaps = visits.AddGap(j.gaps, r.gap())
		return
	}
	h := j.all.Of(r.Peer)
	j.all.Add(h, r.Line)
	h.Heard = max(h.Heard, r.Time)
	j.heardBefore[r.Peer] = h.Heard
}

// keep writes after each change, with a rest in between. If the disk refuses, the lines wait in memory and it tries again.
func (j *Journal) keep(ctx context.Context, file *journalFile, gap visits.Gap) {
	opening := []record{recordOfGap(gap)}
	var rested time.Time
	for stopping := false; ; stopping = ctx.Err() != nil {
		var warnings []string
		if err := j.save(file, opening, stopping); err != nil {
			warnings = append(warnings, fmt.Sprintf("a restart would leave a gap in the journal of visits, since it cannot be saved: %v", err))
			wait.Signal(j.changed)
		} else {
			opening = nil
		}
		if j.cfg.Warn("visits", warnings); stopping {
			return
		}
		select {
		case <-j.changed:
			_ = wait.Until(ctx, rested) // the loop sees its end
			rested = time.Now().Add(writeEvery)
		case <-ctx.Done():
		}
	}
}

func (j *Journal) save(file *journalFile, opening []record, stopping bool) error {
	now, afresh := j.now(), file.wantsRewrite() && !stopping
	j.mu.Lock()
	j.collect()
	news := j.unsaved
	j.unsaved = visits.Table{}
	var whole []record
	if afresh {
		whole = j.snapshot()
	}
	j.mu.Unlock()

	if afresh && file.rewrite(whole, now) == nil { // or else there may still be room to add to it
		return nil
	}
	err := file.extend(append(recordsOf(news), opening...), now, stopping)
	if err != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		pour(j.unsaved, news)
		j.unsaved = news
	}
	return err
}

// snapshot needs mu.
func (j *Journal) snapshot() []record {
	for _, h := range j.all {
		j.all.Trim(h)
	}
	records := recordsOf(j.all)
	for _, g := range j.gaps {
		records = append(records, recordOfGap(g))
	}
	return records
}

// collect takes over what the packets have added. It needs mu.
func (j *Journal) collect() {
	j.hot.Lock()
	recent := j.recent
	j.recent = visits.Table{}
	j.hot.Unlock()
	pour(recent, j.all)
	pour(recent, j.unsaved)
}

func pour(from, into visits.Table) {
	for peer, source := range from {
		h := into.Of(peer)
		h.Heard = max(h.Heard, source.Heard)
		for _, line := range source.Lines() {
			into.Add(h, line)
		}
	}
}

// About returns all that the journal holds on a peer, unsigned.
func (j *Journal) About(peer wire.Key) visits.Statement {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.collect()
	lines := j.all[peer].Lines()
	lists.Sort(lines, visits.Line.Compare)
	return visits.Statement{Time: j.now(), Lines: lines, Gaps: slices.Clone(j.gaps)}
}

// Earlier says when a run before this one last accepted a packet from a peer, or 0, and since when
// the journal has missed nothing. Both are in Unix milliseconds. It takes no lock, so a removal may ask.
func (j *Journal) Earlier(peer wire.Key) (heard, wholeSince int64) {
	for _, g := range j.gaps {
		if g.Cause != visits.Stopped {
			wholeSince = max(wholeSince, g.From, g.Until)
		}
	}
	return j.heardBefore[peer], wholeSince
}
