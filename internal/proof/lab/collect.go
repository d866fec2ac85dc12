package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/proof/lab/machines"
	"qmesh/internal/proof/lab/record"
)

// RecordFile holds a machine's record. Machine 0 collects those of all in recordsDir, and their summaries in evidenceDir.
const (
	RecordFile  = "record.jsonl.gz"
	recordsDir  = "records"
	evidenceDir = "machines"
)

// collectPatience is how long machine 0 waits for the others' last records, from the last step.
const collectPatience = 40 * time.Second

// end saves the record and the summary twice: as they are after the last step, and with the last samples.
// So neither a daemon that hangs nor the judging can lose them.
func (s shared) end(ctx context.Context) (*record.Record, error) {
	s.options.Progress("the steps are over")
	if s.options.JudgeLater && s.options.Index == 0 {
		var collecting sync.WaitGroup
		defer collecting.Wait()
		collecting.Go(func() {
			s.fromEach(ctx, s.collectRecord)
			s.options.Progress("the records are collected in %s", s.path(recordsDir))
		})
	}
	var firstErr error
	var saving sync.WaitGroup
	saving.Go(func() {
		var first *record.Record
		if first, firstErr = s.written(); firstErr == nil {
			unfinished := fmt.Sprintf("the record of machine %d lacks the last samples", s.options.Index)
			first.Events = append(first.Events, record.Event{At: record.Now(), Kind: record.Failed, Text: unfinished})
			firstErr = s.save(first, machines.FirstRecord)
		}
	})
	s.quieten(ctx)
	s.group.Enter(machines.Ended)
	s.options.Progress("the daemons have had time to agree")
	r, err := s.conclude(ctx)
	if saving.Wait(); err != nil {
		return nil, errors.Join(err, firstErr)
	}
	return r, s.save(r, machines.Record)
}

// save also offers the record to machine 0.
func (s shared) save(r *record.Record, as machines.File) error {
	own := *r
	if own.Machine != 0 { // machine 0 has the same list
		own.Devices = nil
	}
	var file bytes.Buffer
	err := errors.Join(own.Write(&file), store.WriteFile(s.path(RecordFile), file.Bytes()), summarise(s.options, r, nil))
	s.offerEvidence()
	s.group.Offer(as, file.Bytes())
	s.options.Progress("saved the %s: %d events, %d kB", as, len(r.Events), file.Len()/1000)
	return err
}

// offerEvidence offers the summary, and the profiles of the daemons that have several cores, which are too large for that.
func (s shared) offerEvidence() {
	patterns := []string{s.path(SummaryDir, "*")}
	for _, n := range s.where(func(n *node) bool { return n.profiled && n.Cores > 1 }) {
		patterns = append(patterns, n.profiles()+".*")
	}
	files := map[string][]byte{}
	for _, pattern := range patterns {
		names, _ := filepath.Glob(pattern) // the pattern is sound
		for _, name := range names {
			files[filepath.Base(name)], _ = os.ReadFile(name) // no verdict depends on it
		}
	}
	s.group.Offer(machines.Evidence, wire.Encode(files))
}

// stopDaemons does so once no machine needs them, since all wait for the slowest to judge.
func (s shared) stopDaemons(ctx context.Context) {
	if s.group.Await(ctx, machines.Ended, endPatience) != nil {
		return
	}
	_ = each(s.nodes, func(n *node) error { // none fails
		return n.locked(func() error {
			n.kill()
			return nil
		})
	})
}

// fromEach fetches from all the machines at once, and only reports what fails.
func (s shared) fromEach(ctx context.Context, collect func(ctx context.Context, machine int) error) {
	var fetching sync.WaitGroup
	for machine := range s.options.Machines {
		fetching.Go(func() {
			if err := collect(ctx, machine); err != nil {
				s.options.Progress("%v", err)
			}
		})
	}
	fetching.Wait()
}

// collectRecord takes the first record too, in case the last never comes.
func (s shared) collectRecord(ctx context.Context, machine int) error {
	deadline := time.Now().Add(collectPatience)
	for _, f := range []machines.File{machines.FirstRecord, machines.Record} {
		data, err := s.group.Fetch(ctx, machine, f, time.Until(deadline))
		if err != nil {
			return err
		}
		if err := s.keepRecord(machine, data); err != nil {
			return err
		}
	}
	return nil
}

func (s shared) keepRecord(machine int, data []byte) error {
	return errors.Join(os.MkdirAll(s.path(recordsDir), 0o700), store.WriteFile(s.path(recordsDir, fmt.Sprint(machine, ".jsonl.gz")), data))
}

func (s shared) collectEvidence(ctx context.Context, machine int) error {
	data, err := s.group.Fetch(ctx, machine, machines.Evidence, endPatience)
	if err != nil {
		return err
	}
	dir := s.path(evidenceDir, fmt.Sprint(machine))
	files, err := wire.Decode[map[string][]byte](data)
	err = errors.Join(err, os.MkdirAll(dir, 0o700))
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, filepath.Base(name)), content, 0o600))
	}
	return err
}
