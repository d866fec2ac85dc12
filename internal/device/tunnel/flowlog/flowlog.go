// Package flowlog keeps two files about flows. One says which end opened each TCP connection, so that a restarted gate
// lets the connection go on. The other is the Journal of each peer's visits, for the record of its removal.
package flowlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/filter"
)

// The gate's records are added to a file as they are made, each with a checksum. No packet waits for that,
// and it is not synced. The worst that a lost record costs is a reset.
const (
	openingsFile = "connections"
	// spareOpenings is how far the file may grow past twice its last whole size.
	spareOpenings = 4096
	// lastWrite is how long flush waits for the disk.
	lastWrite  = time.Second
	retryAfter = 5 * time.Second
)

// decodeOpenings leaves out what is damaged.
func decodeOpenings(data []byte) (records []policy.Opening, intact bool) {
	size := binary.Size(policy.Opening{})
	for record := range slices.Chunk(data, size+crc32.Size) {
		if o, ok := decodeRecord[policy.Opening](record); ok {
			records = append(records, o)
		}
	}
	return records, len(data) == len(records)*(size+crc32.Size)
}

type openings struct {
	name string
	// room is how many records may be added before the file is written afresh. It is negative if it must be.
	room int
}

// Config is what Open and OpenJournal need.
type Config struct {
	*filter.Filter
	Dir string
	// Userspace is true if the network stack ends with the daemon.
	Userspace bool
	// Restored is true if the directory is a copy, and so may be out of date.
	Restored bool
	Warn     func(source string, warnings []string)
}

// Open has the gate take up the connections of the last run, and saves new ones until ctx ends. flush waits for that end, and then briefly for the disk.
func Open(ctx context.Context, cfg Config) (flush func()) {
	file, changed, done := openings{name: filepath.Join(cfg.Dir, openingsFile)}, make(chan struct{}, 1), make(chan struct{})
	data, err := store.ReadFile(file.name)
	records, intact := decodeOpenings(data)
	if file.room = max(spareOpenings-len(records), 0); !intact || err != nil {
		file.room = -1
	}
	dates := newCalendar(cfg.Clock.Machine())
	cfg.Gate.Resume(dates.convert(records, cfg.Clock.Now()), cfg.Userspace, cfg.Clock.Now().Boot, func() { wait.Signal(changed) })
	go func() {
		defer close(done)
		for stopped := false; !stopped; {
			select {
			case <-changed:
			case <-ctx.Done():
				stopped = true
			}
			now := cfg.Clock.Now()
			notes, whole := cfg.Gate.Notes(file.room < 0, now.Boot)
			if err := file.save(dates.convert(notes, now), whole); err != nil {
				cfg.Warn("connections", []string{fmt.Sprintf("a restart would reset some connections, since who opened them cannot be saved: %v", err)})
				_ = wait.For(ctx, retryAfter) // the loop sees its end
				wait.Signal(changed)
			} else {
				cfg.Warn("connections", nil)
			}
		}
	}()
	return func() { awaitBriefly(ctx, done) }
}

func awaitBriefly(ctx context.Context, done <-chan struct{}) {
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(lastWrite):
	}
}

func (o *openings) save(records []policy.Opening, whole bool) (err error) {
	if whole {
		o.room, err = spareOpenings+len(records), store.WriteFile(o.name, encodeRecords(records))
	} else if len(records) > 0 {
		o.room, err = o.room-len(records), appendFile(o.name, encodeRecords(records))
	}
	if err != nil {
		o.room = -1
	}
	return err
}

func appendFile(name string, data []byte) error {
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}
