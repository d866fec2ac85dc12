package roster

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
)

// A removed key never returns, so the roster keeps something of each for good: its fingerprint, the first 8 bytes of its hash.
// A fingerprint can only refuse a key. It counts against no member, and after a million removals it turns away
// one new key in nine trillion. See journal/ten-years.md.
//
//	record: fingerprint [, key, serial number as a varint, name]

// Remembered is how many of the latest removed devices format 4 keeps the key and the name of, at least. Earlier formats keep all.
const Remembered = 32_768

// A Removed is what the log keeps of a removed key.
type Removed struct {
	_   struct{} `cbor:",toarray"`
	Key wire.Key
	// Name is empty if the key was never a member, or is no longer Remembered.
	Name string
}

// Removals sums up every key that a change has removed, Remembered or not.
type Removals struct {
	Count uint64 `cbor:"1,keyasint"`
	// Sum adds up the keys' second eight bytes.
	Sum uint64 `cbor:"2,keyasint"`
	// Serial counts those since the log took format 4. The earlier ones all have serial number 0.
	Serial uint64 `cbor:"3,keyasint"`
}

// count takes in a key, or with -1 takes it out.
func (s *Removals) count(gone Removed, by int) {
	if !gone.isTunnel() {
		s.Count, s.Sum = s.Count+uint64(by), s.Sum+uint64(by)*binary.BigEndian.Uint64(gone.Key[8:])
	}
}

// tunnelPrefix starts the name under which formats 2 and 3 keep the PhoneKey of a
// removed daemon's WireGuard key, so that this never returns either. Format 4 keeps only its fingerprint.
const tunnelPrefix = "wg:"

func (gone Removed) isTunnel() bool { return strings.HasPrefix(gone.Name, tunnelPrefix) }

type fingerprint [8]byte

const wholeKey = len(fingerprint{}) + len(wire.Key{})

var removedSchema = &trie.Schema{KeySize: wholeKey, LeafSize: 4 << 10}

func fingerprintOf(key wire.Key) fingerprint {
	hash := sha256.Sum256(key[:])
	return fingerprint(hash[:])
}

func (gone Removed) record(serial uint64) []byte {
	f := fingerprintOf(gone.Key)
	return append(binary.AppendUvarint(slices.Concat(f[:], gone.Key[:]), serial), gone.Name...)
}

// readRemoved fails on a record that is only a fingerprint.
func readRemoved(record []byte) (gone Removed, serial uint64, whole bool) {
	if len(record) <= wholeKey {
		return gone, 0, false
	}
	serial, n := binary.Uvarint(record[wholeKey:])
	return Removed{Key: wire.Key(record[len(fingerprint{}):]), Name: string(record[wholeKey+max(n, 0):])}, serial, true
}

// Removed finds a removed key.
func (r *Roster) Removed(key wire.Key) (Removed, bool) {
	gone, removed, _ := r.findRemoved(key)
	return gone, removed
}

// MayHaveBeenMember reports whether a removed key was a member, or is no longer Remembered.
func (r *Roster) MayHaveBeenMember(key wire.Key) bool {
	gone, _, forgotten := r.findRemoved(key)
	return forgotten || gone.Name != ""
}

func (r *Roster) findRemoved(key wire.Key) (_ Removed, removed, forgotten bool) {
	if r.recent != nil && r.Has(key) { // which is quicker than a hash
		return Removed{}, false, false
	}
	f, alike := fingerprintOf(key), false
	for c := r.sets[removedSet].Leaf(removedSchema.Place(f[:])); c.Next(); {
		if fingerprint(c.Record) != f {
			continue
		}
		gone, _, whole := readRemoved(c.Record)
		if whole && gone.Key == key {
			return gone, true, false
		}
		alike = alike || !whole
	}
	if alike && !r.Has(key) {
		return Removed{Key: key, Name: r.recalled[key]}, true, true
	}
	return Removed{}, false, false
}

func (r *Roster) isRemoved(key wire.Key) bool {
	_, removed := r.Removed(key)
	return removed
}

// Removals sums up the removed keys.
func (r *Roster) Removals() Removals { return r.settings.Removals }

// Forgets reports whether some removed devices may no longer be Remembered.
func (r *Roster) Forgets() bool { return r.settings.Removals.Serial >= Remembered }

// Recalling returns r with names for such devices, so that their history can be told.
func (r *Roster) Recalling(names map[wire.Key]string) *Roster {
	with := *r
	with.recalled = names
	return &with
}

// AllRemoved yields every key that a change has removed, and that is still Remembered.
func (r *Roster) AllRemoved() iter.Seq[Removed] { return r.removedAs("") }

// RemovedDevice is Removed, less the WireGuard keys that went with their devices.
func (r *Roster) RemovedDevice(key wire.Key) (Removed, bool) {
	gone, ok := r.Removed(key)
	return gone, ok && !gone.isTunnel()
}

// removedAs yields those of AllRemoved whose names end in some text.
func (r *Roster) removedAs(ending string) iter.Seq[Removed] {
	return func(yield func(Removed) bool) {
		for c := range r.sets[removedSet].All() {
			if !bytes.HasSuffix(c.Record, []byte(ending)) {
				continue
			}
			if gone, _, whole := readRemoved(c.Record); whole && !gone.isTunnel() && !yield(gone) {
				return
			}
		}
	}
}

func (d *draft) bar(gone Removed) {
	set, all := &d.sets[removedSet], &d.settings.Removals
	if d.Format() >= TreeFormat && !gone.isTunnel() {
		all.Serial++
	}
	record := gone.record(all.Serial)
	if d.Format() >= TreeFormat {
		if d.forgetNear(removedSchema.Place(record)); gone.isTunnel() {
			record = record[:len(fingerprint{})]
		}
	} else if c, ok := set.Get(record[:wholeKey]); ok {
		replaced, _, _ := readRemoved(c.Record)
		all.count(replaced, -1)
	}
	all.count(gone, +1)
	set.Put(record)
	d.dirty[gone.Key[0]%shards] = true
}

// forgetNear cuts old records down to their fingerprints. It looks only near one place, whose leaf is being written anyway.
func (d *draft) forgetNear(place uint64) {
	const nearBits = 12
	if !d.Forgets() {
		return
	}
	var old [][]byte
	for c := range d.sets[removedSet].Under(place, nearBits) {
		if gone, serial, whole := readRemoved(c.Record); whole && serial+Remembered <= d.settings.Removals.Serial && !d.leftClosed(gone.Key) {
			old = append(old, slices.Clone(c.Record[:wholeKey]))
		}
	}
	for _, key := range old {
		d.sets[removedSet].Delete(key)
		d.sets[removedSet].Put(key[:len(fingerprint{})])
	}
}

// leftClosed reports whether a removed gateway's subnet waits for the admins, who release it by the gateway's name.
func (r *Roster) leftClosed(gateway wire.Key) bool {
	return slices.ContainsFunc(r.Vacancies(), func(v Vacancy) bool { return v.Gateway == gateway && !v.Released })
}
