package roster

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"reflect"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
)

// In formats 1 to 3 a roster has a fixed list of parts. The removed keys come first, then the settings, then the members.
const (
	shardBits    = 6
	shards       = 1 << shardBits
	SettingsPart = shards
	Parts        = 2*shards + 1
)

// A Manifest holds the hash of each of those parts.
type Manifest [Parts]wire.Hash

// Root returns the commitment that an entry makes to a roster with this manifest.
func (m *Manifest) Root() (root wire.Hash) {
	h := sha256.New()
	h.Write([]byte("qmesh/roster/1\x00"))
	for i := range m {
		h.Write(m[i][:])
	}
	h.Sum(root[:0])
	return root
}

// Manifest returns the hash of each part, or nil from TreeFormat on. The caller must not change it.
func (r *Roster) Manifest() *Manifest { return r.manifest }

// Part encodes one of the Manifest's parts.
func (r *Roster) Part(i int) []byte {
	switch {
	case i < SettingsPart:
		return wire.Encode(r.removedIn(i))
	case i == SettingsPart:
		s := r.settings
		s.Networks, s.Removals = r.Networks(), Removals{}
		return wire.Encode(s)
	}
	records := slices.Collect(r.membersIn(i))
	return slices.Concat(slices.Insert(records, 0, wire.ArrayHead(len(records)))...)
}

func removedPart(record []byte) int { return int(record[len(fingerprint{})] % shards) }
func memberPart(record []byte) int  { return SettingsPart + 1 + int(keyOf(record)[0]%shards) }

func (r *Roster) removedIn(part int) (all []Removed) {
	for c := range r.sets[removedSet].All() {
		if removedPart(c.Record) == part {
			gone, _, _ := readRemoved(c.Record)
			all = append(all, gone)
		}
	}
	lists.Sort(all, func(a, b Removed) int { return a.Key.Compare(b.Key) })
	return all
}

func (r *Roster) membersIn(part int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r.sets[memberSet].Under(uint64(part-SettingsPart-1)<<(64-shardBits), shardBits)(func(c trie.Cursor) bool { return yield(c.Record) })
	}
}

const partLabel, memberLabel = "part/1", "member/1"

func (r *Roster) hashPart(i int) wire.Hash {
	if i <= SettingsPart {
		return wire.DigestEncoded(partLabel, r.Part(i))
	}
	return hashMembers(r.membersIn(i))
}

func hashMembers(records iter.Seq[[]byte]) (sum wire.Hash) {
	h := sha256.New()
	h.Write([]byte("qmesh/" + partLabel + "\x00"))
	for record := range records {
		sum = wire.DigestEncoded(memberLabel, record)
		h.Write(sum[:])
	}
	h.Sum(sum[:0])
	return sum
}

func (d *draft) updateManifest() {
	d.dirty[SettingsPart] = !d.SameNetworks(d.parent) || !reflect.DeepEqual(&d.settings, &d.parent.settings) // at once, where they share a slice
	d.manifest = new(*d.manifest)
	for i, dirty := range d.dirty {
		if dirty {
			d.manifest[i] = d.hashPart(i)
		}
	}
	d.root = d.manifest.Root()
}

// A manifestAssembly holds the parts of a roster in format 1, 2 or 3.
type manifestAssembly struct {
	base       *Roster
	want, held Manifest
	// records and settings hold what has come. The other parts are the base's.
	records  map[int][][]byte
	settings *settings
}

func (a *manifestAssembly) missing() (n int) {
	for i := range Parts {
		if a.held[i] != a.want[i] {
			n++
		}
	}
	return n
}

func (a *manifestAssembly) add(p Part) (err error) {
	var records [][]byte
	var hash wire.Hash
	if p.Index > SettingsPart {
		records, err = splitMembers(p)
		hash = hashMembers(slices.Values(records))
	} else if hash = wire.DigestEncoded(partLabel, p.Data); hash == a.want[p.Index] {
		records, err = a.decode(p)
	}
	if err != nil {
		return fmt.Errorf("roster part %d: %w", p.Index, err)
	}
	if hash != a.want[p.Index] {
		return fmt.Errorf("%w: roster part %d does not match its hash", wire.ErrForged, p.Index)
	}
	a.held[p.Index], a.records[p.Index] = hash, records
	return nil
}

// decode reads a part whose hash a quorum has signed, whatever its size: what was applied must be read back.
func (a *manifestAssembly) decode(p Part) (records [][]byte, err error) {
	if p.Index == SettingsPart {
		s, err := wire.DecodeVouched[settings](p.Data)
		for _, n := range s.Networks {
			records = append(records, n.record())
		}
		s.Networks, a.settings = nil, &s
		return records, err
	}
	all, err := wire.DecodeVouched[[]Removed](p.Data)
	for _, gone := range all {
		records = append(records, gone.record(0))
	}
	return records, err
}

func splitMembers(p Part) ([][]byte, error) {
	r := wire.NewReader(p.Data)
	records := make([][]byte, r.Array(leastMember))
	for i := range records {
		records[i] = r.Item()
		r.Require(len(records[i]) >= leastMember)
	}
	return records, r.Close()
}

func (a *manifestAssembly) roster() *Roster {
	r := &Roster{settings: a.base.settings, sets: a.base.sets, manifest: new(a.want), root: a.want.Root()}
	if a.settings != nil {
		r.settings, r.sets[networkSet] = *a.settings, trie.New(networkSchema, a.records[SettingsPart]...)
	}
	r.sets[removedSet] = trie.New(removedSchema, a.merged(removedSet, 0, removedPart)...)
	r.sets[memberSet] = trie.New(memberSchema, a.merged(memberSet, SettingsPart+1, memberPart)...)
	r.settings.Removals = Removals{}
	for gone := range r.AllRemoved() {
		r.settings.Removals.count(gone, +1)
	}
	return r
}

// merged returns the records of one set, from the parts that have come and else from the base.
func (a *manifestAssembly) merged(set, first int, partOf func([]byte) int) [][]byte {
	var all [shards][][]byte
	for c := range a.base.sets[set].All() {
		i := partOf(c.Record) - first
		all[i] = append(all[i], c.Record)
	}
	for i := range all {
		if records, came := a.records[first+i]; came {
			all[i] = records
		}
	}
	return slices.Concat(all[:]...)
}
