package roster

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"reflect"
	"slices"
	"strings"

	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
)

// TreeFormat is the first format whose entries commit to the root of a trie.Forest. Earlier ones commit to a Manifest.
const TreeFormat = 4

// The sets of that forest, in the order in which a device fetches them. Earlier formats leave the settings' set empty.
const (
	removedSet = iota
	settingSet
	networkSet
	memberSet
)

func emptyForest() trie.Forest {
	return trie.Forest{trie.New(removedSchema), trie.New(settingSchema), trie.New(networkSchema), trie.New(memberSchema)}
}

// Each field of the settings is a record, and so is each Place, so that an entry writes only those that it changes.
//
//	record: 8 bytes, the value
//
// Read from the last bit to the first, the 8 bytes are twice a field's key, or twice a Place's serial number and one.
var settingSchema = &trie.Schema{KeySize: 8, LeafSize: 1 << 10}

func settingKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, bits.Reverse64(number))
}

func (p *Place) settingKey() []byte { return settingKey(2*p.serial + 1) }

// A settingField is one that has a record of its own.
type settingField struct {
	index    int
	number   uint64
	optional bool
}

// From pieceFormat on, a long field is cut into records of pieceSize, so that each fits a message however many gateways are removed.
// Their numbers are pieceStep apart.
const pieceFormat, pieceSize, pieceStep = 5, 1 << 20, 1 << 10

// file replaces the field's records. An empty value leaves none.
func (f settingField) file(set *trie.Set, value []byte, format uint64) {
	for number := f.number; ; number += pieceStep {
		key, size := settingKey(number), len(value)
		if format >= pieceFormat {
			size = min(size, pieceSize)
		}
		switch _, held := set.Get(key); {
		case size > 0:
			set.Put(slices.Concat(key, value[:size]))
			value = value[size:]
		case held:
			set.Delete(key)
		default:
			return
		}
	}
}

var settingFields = func() (all []settingField) {
	for field := range reflect.TypeFor[settings]().Fields() {
		if field.Name != "Places" {
			all = append(all, settingField{field.Index[0], 2 * uint64(cborKey(field)), strings.Contains(field.Tag.Get("cbor"), ",omit")})
		}
	}
	return all
}()

// commit ends the draft, and works out its root.
func (d *draft) commit() {
	for _, n := range d.edited {
		d.sets[networkSet].Put(n.record())
	}
	d.edited = nil
	if d.Format() >= TreeFormat {
		d.fileSettings()
		d.filePlaces()
	}
	if d.replaying {
		d.sets.FinalizeAtOnce()
	}
	for _, set := range d.sets {
		set.Finalize()
	}
	for home, by := range d.moves {
		if by != 0 {
			d.countHome(home, by)
		}
	}
	countEnds(d.ends, d.sets[networkSet].Beyond(d.parent.sets[networkSet]), +1)
	countEnds(d.ends, d.parent.sets[networkSet].Beyond(d.sets[networkSet]), -1)
	d.expiries = d.expiries.plusAll(d.ends)
	if d.recent = new(recent); d.Format() >= TreeFormat {
		d.manifest, d.root = nil, d.sets.Root()
	} else {
		d.updateManifest()
	}
}

func (d *draft) fileSettings() {
	is, was, set := reflect.ValueOf(&d.settings).Elem(), reflect.ValueOf(&d.parent.settings).Elem(), &d.sets[settingSet]
	for _, field := range settingFields {
		value := is.Field(field.index)
		switch {
		case d.parent.Format() == d.Format() && reflect.DeepEqual(value.Addr().Interface(), was.Field(field.index).Addr().Interface()): // at once, where they share a slice
		case field.optional && omitted(value):
			field.file(set, nil, d.Format())
		case value.Addr().Interface() == &d.settings.Precedents:
			field.file(set, d.encodePrecedents(field), d.Format())
		default:
			field.file(set, wire.Encode(value.Addr().Interface()), d.Format())
		}
	}
}

// encodePrecedents copies the encoding of those that the parent has filed. Nearly every entry adds one to hundreds.
func (d *draft) encodePrecedents(field settingField) []byte {
	was, is, key := d.parent.settings.Precedents, d.settings.Precedents, settingKey(field.number)
	c, filed := d.parent.sets[settingSet].Get(key)
	if !filed || len(c.Record)-len(key) >= pieceSize {
		return wire.Encode(is)
	}
	record := c.Record
	r := wire.NewReader(record[len(key):])
	r.Array(1)
	encoded := wire.AppendArray(make([]byte, 0, 2*len(record)), len(is))
	for _, p := range was {
		if item := r.Item(); len(is) > 0 && is[0] == p {
			encoded, is = append(encoded, item...), is[1:]
		}
	}
	for _, p := range is {
		encoded = append(encoded, wire.Encode(p)...)
	}
	return encoded
}

// filePlaces relies on a new or changed Place being the last, with serial number 0.
func (d *draft) filePlaces() {
	was, is, set := d.parent.settings.Places, slices.Clone(d.settings.Places), &d.sets[settingSet]
	kept := 0
	for _, p := range was {
		if kept < len(is) && is[kept] == p && p.serial > 0 {
			kept++
		} else {
			set.Delete(p.settingKey())
		}
	}
	if kept == len(is) {
		return
	}
	for i := kept; i < len(is); i++ {
		p := *is[i]
		if p.serial = 1; i > 0 {
			p.serial += is[i-1].serial
		}
		is[i] = &p
		set.Put(append(p.settingKey(), wire.Encode(p)...))
	}
	d.settings.Places = is
}

// readSettings is the inverse of fileSettings and filePlaces.
func readSettings(set trie.Set) (s settings, err error) {
	number := func(c trie.Cursor) uint64 { return bits.Reverse64(binary.BigEndian.Uint64(c.Record)) }
	fields := map[uint64][]byte{}
	var places []*Place
	for _, c := range slices.SortedFunc(set.All(), func(a, b trie.Cursor) int { return cmp.Compare(number(a), number(b)) }) {
		value := c.Record[settingSchema.KeySize:]
		if number(c)%2 == 0 {
			key := number(c) % pieceStep / 2
			fields[key] = append(fields[key], value...)
			continue
		}
		p, err := wire.DecodeVouched[Place](value)
		if err != nil {
			return s, err
		}
		p.serial, places = number(c)/2, append(places, &p)
	}
	encoded := wire.MapHead(len(fields))
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		encoded = append(append(encoded, wire.Encode(key)...), fields[key]...)
	}
	s, err = wire.DecodeVouched[settings](encoded)
	s.Places, s.Networks = places, nil
	return s, err
}
