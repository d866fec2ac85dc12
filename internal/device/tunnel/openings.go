package tunnel

import (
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
)

// The gate's notes of who opened each TCP connection are added to a file as they are made, each with a checksum. No packet waits for that,
// and it is not synced. The worst that a lost note costs is a reset.
const (
	openingsFile = "connections"
	// spareOpenings is how far the file may grow past twice its last whole size.
	spareOpenings = 4096
	// lastOpenings is how long Close waits for the disk.
	lastOpenings = time.Second
)

func encodeOpenings(notes []policy.Opening) (data []byte) {
	for _, o := range notes {
		start := len(data)
		data, _ = binary.Append(data, binary.BigEndian, o) // its size is fixed
		data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
	}
	return data
}

// decodeOpenings leaves out what is damaged.
func decodeOpenings(data []byte) (notes []policy.Opening, intact bool) {
	size := binary.Size(policy.Opening{})
	for record := range slices.Chunk(data, size+crc32.Size) {
		var o policy.Opening
		if len(record) == size+crc32.Size && binary.BigEndian.Uint32(record[size:]) == crc32.ChecksumIEEE(record[:size]) {
			_, _ = binary.Decode(record, binary.BigEndian, &o) // it is long enough
			notes = append(notes, o)
		}
	}
	return notes, len(data) == len(notes)*(size+crc32.Size)
}

type openings struct {
	name string
	// room is how many notes may be added before the file is written afresh. It is negative if it must be.
	room int
}

// keepOpenings has the gate take up the connections of the last run, and saves its own until the tunnel is closed.
func (t *Tunnel) keepOpenings() {
	if t.cfg.Dir == "" {
		return
	}
	file, noted, done := openings{name: filepath.Join(t.cfg.Dir, openingsFile)}, make(chan struct{}, 1), make(chan struct{})
	data, err := os.ReadFile(file.name)
	notes, intact := decodeOpenings(data)
	if file.room = max(spareOpenings-len(notes), 0); !intact || err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.room = -1
	}
	t.policy.Resume(notes, t.user != nil, t.cfg.Clock.Now().Boot, func() { signal(noted) })
	go func() {
		defer close(done)
		for stopped := false; !stopped; {
			select {
			case <-noted:
			case <-t.ctx.Done():
				stopped = true
			}
			if err := file.save(t.policy.Notes(file.room < 0, t.cfg.Clock.Now().Boot)); err != nil {
				t.warn("connections", []string{fmt.Sprintf("a restart would reset some connections, since who opened them cannot be saved: %v", err)})
				_ = wait.For(t.ctx, retryHost) // the loop sees its end
				signal(noted)
			} else {
				t.warn("connections", nil)
			}
		}
	}()
	t.running.Go(func() {
		<-t.ctx.Done()
		select {
		case <-done:
		case <-time.After(lastOpenings):
		}
	})
}

func (o *openings) save(notes []policy.Opening, whole bool) (err error) {
	if whole {
		o.room, err = spareOpenings+len(notes), store.WriteFile(o.name, encodeOpenings(notes))
	} else if len(notes) > 0 {
		o.room, err = o.room-len(notes), appendFile(o.name, encodeOpenings(notes))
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
