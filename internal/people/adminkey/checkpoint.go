package adminkey

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// A key signs nothing on an older log than it has seen, so it keeps a checkpoint of that log, in case every device loses it.
// The file is a line with the position, and then an export.
func (k *Key) checkpointPath(log wire.Hash) string { return RecordPath(k.path) + ".log-" + log.Short() }

// KeepCheckpoint stores an export of a log at some position, unless the key has one as new.
func (k *Key) KeepCheckpoint(log wire.Hash, position uint64, export func() []byte) error {
	return store.Patiently(func() error {
		path := k.checkpointPath(log)
		if held, err := positionIn(path); err != nil || position <= held {
			return err
		}
		defer store.ShareOwner(k.path, path)
		return store.WriteFile(path, append(fmt.Appendln(nil, position), export()...))
	})
}

// positionIn returns 0 for a file that is absent or damaged. One that cannot be read may be the only copy of a newer log.
func positionIn(path string) (position uint64, _ error) {
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	const longestLine = 21
	start, err := io.ReadAll(io.LimitReader(f, longestLine))
	_, _ = fmt.Fscanln(bytes.NewReader(start), &position)
	return position, err
}

// Checkpoint returns the export that KeepCheckpoint stored, or nil.
func (k *Key) Checkpoint(log wire.Hash) ([]byte, error) {
	data, err := os.ReadFile(k.checkpointPath(log))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	_, export, _ := bytes.Cut(data, []byte("\n"))
	return export, err
}
