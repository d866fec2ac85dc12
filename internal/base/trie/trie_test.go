package trie

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
)

var schema = &Schema{Skip: 1, KeySize: 9, Rotate: 2, LeafSize: 60}

// record has a key that shares its whole place with two others.
func record(key, size int) []byte {
	hash := wire.Digest("key", key/3)
	return slices.Concat([]byte{7}, hash[:8], []byte{byte(key)}, bytes.Repeat([]byte{byte(size)}, size))
}

func records(all func(func(Cursor) bool)) (list []string) {
	for c := range all {
		list = append(list, string(c.Record))
	}
	return list
}

func text(record []byte) *string { return new(string(record)) }

// change makes some edits to a set and to its model, and finalizes the set.
func change(t *rapid.T, s Set, model map[int][]byte) Set {
	for _, key := range rapid.SliceOfN(rapid.IntRange(0, 90), 0, 60).Draw(t, "keys") {
		if size := rapid.SampledFrom([]int{-1, -1, 0, 5, 20, 200}).Draw(t, "size"); size < 0 {
			s.Delete(schema.key(record(key, 0)))
			delete(model, key)
		} else {
			model[key] = record(key, size)
			s.Put(model[key])
		}
	}
	s.Finalize()
	return s
}

func forest(s Set) Forest { return Forest{New(schema), New(schema, record(1, 1)), New(schema), s} }

func TestChangesMatchARebuildAndSpareTheOldSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, model := New(schema), map[int][]byte{}
		stored := maps.Collect(forest(s).Since(nil))
		for range 5 {
			old, was, before, kept := s, records(s.All()), maps.Clone(model), map[string]*string{}
			for c := range old.All() {
				kept[string(c.Record)] = Keep(c, text)
			}
			s = change(t, s, model)
			rebuilt := New(schema, slices.Collect(maps.Values(model))...)
			if !s.Equal(rebuilt) || s.Len() != len(model) || !slices.Equal(was, records(old.All())) {
				t.Fatal("the set differs from a rebuilt one, or the old one has changed")
			}
			for key, want := range model {
				c, ok := s.Get(schema.key(want))
				if !ok || *Keep(c, text) != string(want) {
					t.Fatalf("key %d has %x", key, c.Record)
				}
				if untouched := before[key] != nil && &before[key][0] == &want[0]; untouched && Kept[string](c) != kept[string(want)] {
					t.Fatalf("key %d was decoded twice", key)
				}
				if !slices.Contains(slices.Concat(was, records(s.Beyond(old))), string(want)) {
					t.Fatalf("key %d is new, and not beyond the old set", key)
				}
			}
			is := records(s.All())
			if lost := slices.DeleteFunc(slices.Clone(was), func(r string) bool { return slices.Contains(is, r) }); !slices.Equal(lost, records(old.Lacked(s))) {
				t.Fatalf("it lost %x, and names %x", lost, records(old.Lacked(s)))
			}
			maps.Insert(stored, forest(s).Since(new(forest(old))))
			maps.DeleteFunc(stored, func(_ int, data []byte) bool { return data == nil })
			if !maps.EqualFunc(stored, maps.Collect(forest(rebuilt).Since(nil)), bytes.Equal) {
				t.Fatal("the differences do not add up to the forest")
			}
		}
	})
}

func TestAFetchEndsWhateverTheBudgetAndThoughTheTargetMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := map[int][]byte{}
		for key := 100; key < 200; key++ {
			model[key] = record(key, 200)
		}
		held := change(t, New(schema, slices.Collect(maps.Values(model))...), model)
		target, budget := change(t, held, model), rapid.IntRange(-1, 3000).Draw(t, "budget")
		if rapid.Bool().Draw(t, "from nothing") {
			held = New(schema)
		}
		a := Assemble(forest(target).Root(), forest(held))
		for round := 0; ; round++ {
			lacks, nodes := slices.Collect(a.Lacks()), map[int][]byte{}
			if got, whole := a.Forest(); whole && slices.Equal(records(got[3].All()), records(target.All())) && got[3].Size() == target.Size() {
				return
			} else if whole || round > 2000 {
				t.Fatalf("after %d rounds it is wrong, or lacks %v", round, lacks)
			}
			if round < 6 && rapid.Bool().Draw(t, "moves") {
				target = change(t, target, model)
			}
			forest(target).Supply(lacks, budget, func(index int, data []byte) { nodes[index] = data })
			var err error
			if a, err = a.Toward(forest(target).Root()).Add(nodes); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestNoFalseNodeIsTaken(t *testing.T) {
	f := forest(New(schema, record(3, 50), record(6, 50), record(9, 50)))
	for index, data := range f.Since(nil) {
		nodes := maps.Collect(f.Since(nil))
		nodes[index] = append(slices.Clone(data[:len(data)-1]), ^data[len(data)-1])
		if _, err := Assemble(f.Root(), Forest{New(schema), New(schema), New(schema), New(schema)}).Add(nodes); !errors.Is(err, wire.ErrForged) {
			t.Errorf("node %d: %v", index, err)
		}
	}
}

func TestALeafThatIsSignedButMalformedIsRefused(t *testing.T) {
	one := appendRecord(nil, record(0, 0))
	for name, leaf := range map[string][]byte{
		"no bytes": {}, "no records": {leafTag}, "cut short": append([]byte{leafTag}, one[:5]...), "no key": {leafTag, 1, 1},
		"a key twice": slices.Concat([]byte{leafTag}, one, one), "a short branch": {branchTag, 1},
	} {
		top := forest(Set{schema, &node{hash: hashOf(leaf)}}).top()
		if _, err := Assemble(top.hash, forest(New(schema))).Add(map[int][]byte{0: top.encode(), 4: leaf}); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestReadersAtOnceGetOnePointer(t *testing.T) {
	c, _ := New(schema, record(0, 0)).Get(schema.key(record(0, 0)))
	var got [8]*string
	var work, decoding sync.WaitGroup
	decoding.Add(len(got))
	for i := range got {
		work.Go(func() {
			got[i] = Keep(c, func(record []byte) *string { decoding.Done(); decoding.Wait(); return text(record) })
		})
	}
	if work.Wait(); len(slices.Compact(got[:])) != 1 {
		t.Error(got)
	}
}
