package adminkey

import (
	"bytes"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// stampMark starts the hash that names a record's stamp. That goes last among the verified hashes.
// An earlier release's record has none. Nothing tells it from its own backup, so it counts as a copy.
const stampMark = "\xff\xff\xff\xffvote stamp 1"

// stamp returns the stamp that the record names, if any.
func (f recordFile) stamp() (stamp store.FileStamp, ok bool) {
	if len(f.Verified) == 0 {
		return stamp, false
	}
	rest, ok := bytes.CutPrefix(f.Verified[len(f.Verified)-1][:], []byte(stampMark))
	copy(stamp[:], rest)
	return stamp, ok
}

// recoveredMark starts a hash that names a log. A record with any of these is a copy in all other logs.
const recoveredMark = "\xff\xff\xff\xffrecovered in"

func recoveredIn(log wire.Hash) wire.Hash { return wire.Hash(append([]byte(recoveredMark), log[:]...)) }

func marked(mark string) func(wire.Hash) bool {
	return func(h wire.Hash) bool { return bytes.HasPrefix(h[:], []byte(mark)) }
}

func (f recordFile) recovered() []wire.Hash { return lists.Filter(f.Verified, marked(recoveredMark)) }

func (f recordFile) verified() []wire.Hash {
	return slices.Clip(lists.Without(slices.DeleteFunc(slices.Clone(f.Verified), marked(stampMark)), f.recovered()))
}

func (f recordFile) stamped(stamp store.FileStamp) recordFile {
	others := slices.DeleteFunc(slices.Clone(f.Verified), marked(stampMark))
	f.Verified = append(others, wire.Hash(append([]byte(stampMark), stamp[:]...)))
	return f
}

// copied reports whether the record has been copied or restored to a path, and has been recovered in no log since.
func (f recordFile) copied(path string) bool {
	stamp, stamped := f.stamp()
	return !stamped || !stamp.Beside(path)
}

// writeAfresh stores the record with a new stamp, which makes every earlier version a copy.
func (f recordFile) writeAfresh(path string, write func(string, []byte) error) error {
	return store.Stamp(path, func(stamp store.FileStamp) error { return write(path, f.stamped(stamp).encode()) })
}

// Copied reports whether the record, as Update last read it, came from a backup or another place. It must not vote in that log until Recover.
func (k *Key) Copied() bool { return k.copied }
