package adminkey

import (
	"bytes"
	"slices"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// stampMark starts the hash that names a record's stamp. That goes last among the verified hashes, where
// an earlier release reads past it. Such a release drops it too, and its record is then taken on trust.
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

func (f recordFile) verified() []wire.Hash {
	if _, stamped := f.stamp(); stamped {
		return slices.Clip(f.Verified[:len(f.Verified)-1])
	}
	return slices.Clip(f.Verified)
}

func (f recordFile) stamped(stamp store.FileStamp) recordFile {
	f.Verified = append(f.verified(), wire.Hash(append([]byte(stampMark), stamp[:]...)))
	return f
}

// copied reports whether the record has been copied or restored to a path, and so may lack votes.
func (f recordFile) copied(path string) bool {
	stamp, stamped := f.stamp()
	return stamped && !stamp.Beside(path)
}

// writeAfresh stores the record with a new stamp, which makes every earlier version a copy.
func (f recordFile) writeAfresh(path string, write func(string, []byte) error) error {
	return store.Stamp(path, func(stamp store.FileStamp) error { return write(path, f.stamped(stamp).encode()) })
}

// Copied reports whether the record, as Update last read it, came from a backup or another place. It must not vote until Recover.
func (k *Key) Copied() bool { return k.copied }
