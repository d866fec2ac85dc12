package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/reply"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/visits"
)

// A voucher keeps the statements that it has gathered about its last keptInquiries removals, a file for each, since laptops are never all up at once.
const statementsPrefix, keptInquiries = "visits-of-", 8

// gatherVisits asks every daemon what a removed key reached. For one that is silent, or has lost its journal, it takes an earlier answer.
func (d *Daemon) gatherVisits(ctx context.Context, removed wire.Key) ([]visits.Statement, error) {
	v, answers := d.View(), inquiry{}
	var daemons []wire.Key
	for m := range v.Roster.Members() {
		if !m.Phone() && !v.IsBarred(m.Key) {
			daemons = append(daemons, m.Key)
		}
	}
	q := query{Visits: &removed}
	opener, _ := reply.NewOpener(rand.Reader) // which never fails
	if v.Roster.Format() >= roster.ReplyKeyFormat {
		q.ReplyTo = opener.Key()
	}
	d.canvass.Ask(ctx, wire.Encode(q), daemons, func(device wire.Key, answer []byte) bool {
		if q.ReplyTo != nil {
			answer, _ = opener.Open(answer) // nothing is no statement
		}
		s, err := wire.Decode[visits.Statement](answer)
		good := err == nil && s.Device == device && visits.Verify(d.scope(), removed, s) == nil
		if good {
			answers[device] = s
		}
		return good
	})

	statements, err := d.statements.add(removed, answers)
	if unsaved := d.statements.saver.Flush(savingPatience); unsaved != nil {
		d.cfg.Logger.Warn(statementsUnsaved, "cause", unsaved)
	}
	return statements, err
}

const statementsUnsaved = "after a restart, a record would lack the journals of the devices that are off by then"

// An inquiry holds each device's fullest statement about one removed key.
type inquiry map[wire.Key]visits.Statement

func (in inquiry) addEarlier(statements []visits.Statement) {
	for _, earlier := range statements {
		if s, answered := in[earlier.Device]; !answered || visits.Bytes(s.Lines) < visits.Bytes(earlier.Lines) {
			in[earlier.Device] = earlier
		}
	}
}

func (in inquiry) sorted() (statements []visits.Statement) {
	for _, device := range lists.SortedKeys(in) {
		statements = append(statements, in[device])
	}
	return statements
}

// statementFiles only ever adds to what a file holds.
type statementFiles struct {
	dir   string
	scope wire.Scope
	saver *store.Saver

	mu      sync.Mutex
	unsaved map[wire.Key]*inquiry // each is replaced, and never changed
}

func newStatementFiles(dir string, scope wire.Scope) *statementFiles {
	f := &statementFiles{dir: dir, scope: scope, unsaved: map[wire.Key]*inquiry{}}
	f.saver = store.NewSaver(f.save)
	return f
}

func (f *statementFiles) name(removed wire.Key) string {
	return filepath.Join(f.dir, statementsPrefix+removed.String())
}

// add starts to save some answers, and returns them with the earlier ones.
func (f *statementFiles) add(removed wire.Key, answers inquiry) ([]visits.Statement, error) {
	f.mu.Lock()
	if waiting := f.unsaved[removed]; waiting != nil {
		answers.addEarlier(waiting.sorted())
	}
	f.unsaved[removed] = &answers
	f.mu.Unlock()
	defer f.saver.Save()
	return f.withStored(removed, answers)
}

func (f *statementFiles) withStored(removed wire.Key, answers inquiry) ([]visits.Statement, error) {
	data, err := store.ReadFile(f.name(removed))
	if err != nil {
		return nil, fmt.Errorf("reading the statements that were gathered earlier: %w; try again, or move that file aside to go without them", err)
	}
	all := maps.Clone(answers)
	stored, err := wire.DecodeVouched[[]visits.Statement](data)
	if err == nil && visits.Verify(f.scope, removed, stored...) == nil {
		all.addEarlier(stored)
	}
	return all.sorted(), nil
}

func (f *statementFiles) save() (failures error) {
	f.mu.Lock()
	due := maps.Clone(f.unsaved)
	f.mu.Unlock()
	for removed, answers := range due {
		statements, err := f.withStored(removed, *answers)
		if err == nil {
			err = store.WriteFile(f.name(removed), wire.Encode(statements))
		}
		failures = errors.Join(failures, err)
		f.mu.Lock()
		if err == nil && f.unsaved[removed] == answers {
			delete(f.unsaved, removed)
		}
		f.mu.Unlock()
	}
	return errors.Join(failures, dropOldStatements(f.dir))
}

func dropOldStatements(dir string) error {
	entries, err := os.ReadDir(dir)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, gone := entry.Info(); gone == nil && strings.HasPrefix(entry.Name(), statementsPrefix) {
			files = append(files, info)
		}
	}
	lists.Sort(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range files[min(len(files), keptInquiries):] {
		err = errors.Join(err, os.Remove(filepath.Join(dir, old.Name())))
	}
	return err
}
