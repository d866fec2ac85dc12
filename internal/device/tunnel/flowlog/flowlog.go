// Package flowlog keeps on disk which end opened each TCP connection, so that a restarted gate lets the connection go on.
package flowlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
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
	// lastOpenings is how long flush waits for the disk.
	lastOpenings = time.Second
	retryAfter   = 5 * time.Second
)

func encodeOpenings(records []policy.Opening) (data []byte) {
	for _, o := range records {
		start := len(data)
		data, _ = binary.Append(data, binary.BigEndian, o) // its size is fixed
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
	}
	return data
}

// decodeOpenings leaves out what is damaged.
func decodeOpenings(data []byte) (records []policy.Opening, intact bool) {
	size := binary.Size(policy.Opening{})
	for record := range slices.Chunk(data, size+crc32.Size) {
		var o policy.Opening
		if len(record) == size+crc32.Size && binary.BigEndian.Uint32(record[size:]) == crc32.ChecksumIEEE(record[:size]) {
			_, _ = binary.Decode(record, binary.BigEndian, &o) // it is long enough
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

// Config is what Open needs.
type Config struct {
	*filter.Filter
	Dir string
	// Userspace is true if the network stack ends with the daemon.
	Userspace bool
	Warn      func(source string, warnings []string)
}

// Open has the gate take up the connections of the last run, and saves new ones until ctx ends. flush waits for that end, and then briefly for the disk.
func Open(ctx context.Context, cfg Config) (flush func()) {
	file, changed, done := openings{name: filepath.Join(cfg.Dir, openingsFile)}, make(chan struct{}, 1), make(chan struct{})
	data, err := os.ReadFile(file.name)
	records, intact := decodeOpenings(data)
	if file.room = max(spareOpenings-len(records), 0); !intact || err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.room = -1
	}
	cfg.Gate.Resume(records, cfg.Userspace, cfg.Clock.Now().Boot, func() { wait.Signal(changed) })
	go func() {
		defer close(done)
		for stopped := false; !stopped; {
			select {
			case <-changed:
			case <-ctx.Done():
				stopped = true
			}
			if err := file.save(cfg.Gate.Notes(file.room < 0, cfg.Clock.Now().Boot)); err != nil {
				cfg.Warn("connections", []string{fmt.Sprintf("a restart would reset some connections, since who opened them cannot be saved: %v", err)})
				_ = wait.For(ctx, retryAfter) // the loop sees its end
				wait.Signal(changed)
			} else {
				cfg.Warn("connections", nil)
			}
		}
	}()
	return func() {
		<-ctx.Done()
		select {
		case <-done:
		case <-time.After(lastOpenings):
		}
	}
}

func (o *openings) save(records []policy.Opening, whole bool) (err error) {
	if whole {
		o.room, err = spareOpenings+len(records), store.WriteFile(o.name, encodeOpenings(records))
	} else if len(records) > 0 {
		o.room, err = o.room-len(records), appendFile(o.name, encodeOpenings(records))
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
