package adminkey

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/signer/safety"
)

// ErrNoRecord reports a key with no vote record beside it. It is never taken
// for a key that has not voted: that is how an honest admin would sign twice.
const ErrNoRecord wire.Refusal = "no vote record"

// ErrUnrecorded means that an Update did all but save the record.
var ErrUnrecorded = errors.New("the vote record could not be saved")

// A record file is one of these lines, a recordFile, and the SHA-256 of both. Only the first three lines are still written.
var versions = []string{"qmesh vote record 6", "qmesh vote record 5", "qmesh vote record 4", "qmesh vote record 3", "qmesh vote record 2", "qmesh vote record 1"}

type recordFile struct {
	Admin wire.Key `cbor:"1,keyasint"`
	// Logs has one record for each organisation that the key has signed in.
	Logs     []safety.Record `cbor:"2,keyasint,omitempty"`
	Verified []wire.Hash     `cbor:"3,keyasint,omitempty"`
}

// RecordPath returns where the vote record of a key file is kept. A key, its
// public half and any symbolic link to either share one record.
func RecordPath(keyPath string) string {
	if real, err := filepath.EvalSymlinks(keyPath); err == nil {
		keyPath = real
	}
	return strings.TrimSuffix(keyPath, ".pub") + ".votes"
}

func (f recordFile) encode() []byte {
	// A release that lacks a log's format would take its changes for damage, and advise rebuilding the record.
	version := uint64(4)
	for _, r := range f.Logs {
		version = max(version, min(r.Format, uint64(len(versions))))
	}
	data := append(fmt.Appendf(nil, "qmesh vote record %d\n", version), wire.Encode(f)...)
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

func decodeRecord(data []byte) (recordFile, error) {
	n := len(data) - sha256.Size
	if n < 0 || sha256.Sum256(data[:n]) != [sha256.Size]byte(data[n:]) {
		return recordFile{}, fmt.Errorf("%w: its %d bytes do not match their checksum", wire.ErrDamaged, len(data))
	}
	version, body, _ := strings.Cut(string(data[:n]), "\n")
	if !slices.Contains(versions, version) {
		return recordFile{}, fmt.Errorf("%w: written by another version", wire.ErrNeedsUpgrade)
	}
	f, err := wire.DecodeVouched[recordFile]([]byte(body))
	if err != nil {
		return recordFile{}, fmt.Errorf("%w: %w", wire.ErrDamaged, err)
	}
	return f, nil
}

func (k *Key) readRecords() (recordFile, error) {
	return readInTime("the vote record of "+k.path, k.loadRecords)
}

func (k *Key) loadRecords() (recordFile, error) {
	path := RecordPath(k.path)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return recordFile{}, fmt.Errorf("%w at %s", ErrNoRecord, path)
	} else if err != nil {
		return recordFile{}, err
	}
	f, err := decodeRecord(data)
	if err == nil && f.Admin != k.public {
		err = fmt.Errorf("%w: it belongs to key %s, not %s", wire.ErrDamaged, f.Admin.Short(), k.public.Short())
	}
	if err != nil {
		return recordFile{}, fmt.Errorf("vote record %s: %w", path, err)
	}
	return f, nil
}

func (f *recordFile) of(log wire.Hash) *safety.Record {
	i := slices.IndexFunc(f.Logs, func(r safety.Record) bool { return r.Log == log })
	if i < 0 {
		i, f.Logs = len(f.Logs), append(f.Logs, safety.Record{Log: log})
	}
	return &f.Logs[i]
}

// Record returns a copy of the key's record in one log, for looking only.
func (k *Key) Record(log wire.Hash) (*safety.Record, error) {
	f, err := k.readRecords()
	if err != nil {
		return nil, err
	}
	return f.of(log), nil
}

// Update calls change with the key's record in one log, while no other process
// can. Votes made inside it may leave this process only if Update returns
// nil, which means that the record is durable.
func (k *Key) Update(log wire.Hash, change func(*safety.Record) error) error {
	return k.update(log, false, k.readRecords, change)
}

// Recover is Update for a record that may be a copy, missing or damaged. It takes a copy for the original in that log. It starts an
// empty one for the others, and keeps the damaged file under the name that it returns.
func (k *Key) Recover(log wire.Hash, change func(*safety.Record) error) (kept string, err error) {
	err = k.update(log, true, func() (recordFile, error) {
		f, err := k.readRecords()
		empty := recordFile{Admin: k.public, Verified: []wire.Hash{recoveredIn(log)}}
		if errors.Is(err, wire.ErrDamaged) {
			path := RecordPath(k.path)
			data, err := os.ReadFile(path)
			if err != nil {
				return f, err
			}
			kept = path + ".damaged-" + wire.Hash(sha256.Sum256(data)).Short()
			return empty, store.WriteFile(kept, data)
		} else if errors.Is(err, ErrNoRecord) {
			return empty, nil
		}
		return f, err
	}, change)
	return kept, err
}

func (k *Key) update(log wire.Hash, caughtUp bool, read func() (recordFile, error), change func(*safety.Record) error) error {
	if held, ok := k.unlocked.(agentKey); ok { // so that one which has fallen silent holds no lock
		if _, err := findInAgent(held.socket, held.public); err != nil {
			return err
		}
	}
	path := RecordPath(k.path)
	unlock, err := lock(k.path)
	if err != nil && !caughtUp {
		return k.updateUnlocked(log, change, err)
	} else if err != nil {
		return fmt.Errorf("lock the vote record: %w", err)
	}
	release := func() {
		store.ShareOwner(k.path, path)
		unlock()
	}
	f, err := read()
	before, copied, recovered := f.encode(), f.copied(path), f.recovered()
	recoveredElsewhere := len(recovered) > 0 && !slices.Contains(recovered, recoveredIn(log))
	switch {
	case caughtUp && copied:
		copied, recovered = false, []wire.Hash{recoveredIn(log)}
	case caughtUp && recoveredElsewhere:
		recovered = append(recovered, recoveredIn(log))
	}
	if err == nil {
		stamp, stamped := f.stamp()
		k.copied = copied || recoveredElsewhere && !caughtUp
		if f.Verified = slices.Concat(k.Verified, recovered); stamped {
			f = f.stamped(stamp)
		}
		err = change(f.of(log))
	}
	if err != nil {
		release()
		return err
	}
	after := f.encode()
	err = store.Patiently(func() error {
		defer release() // no sooner, or a write that hung could land on a later one
		switch {
		case slices.Equal(before, after) && !caughtUp:
			stamp, _ := f.stamp()
			return stamp.Finish(path)
		case copied: // which it stays
			return store.WriteFile(path, after)
		}
		return f.writeAfresh(path, store.WriteFile)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnrecorded, err)
	}
	return nil
}

// updateUnlocked is an Update that can save nothing. It is worth making, since an order needs no record.
func (k *Key) updateUnlocked(log wire.Hash, change func(*safety.Record) error, cause error) error {
	record, err := k.Record(log)
	if err == nil {
		err = change(record)
	}
	return cmp.Or(err, fmt.Errorf("%w: %w", ErrUnrecorded, cause))
}
