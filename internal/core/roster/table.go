package roster

import (
	"iter"
	"slices"
)

// shards is how many ways each table is split. It is part of the format: the
// commitment and the parts of a checkpoint follow it.
const shards = 64

// A table is a persistent sorted set: a copy shares every shard that neither
// side changes afterwards.
type table[V any] [shards][]V

// An index says how a table's values are found by keys of type K.
type index[K, V any] struct {
	shard   func(K) uint8
	compare func(V, K) int
}

func (x index[K, V]) get(t *table[V], key K) (v V, ok bool) {
	s := t[x.shard(key)%shards]
	i, ok := slices.BinarySearchFunc(s, key, x.compare)
	if ok {
		v = s[i]
	}
	return v, ok
}

// from returns the values in key's shard that are not below key.
func (x index[K, V]) from(t *table[V], key K) []V {
	s := t[x.shard(key)%shards]
	i, _ := slices.BinarySearchFunc(s, key, x.compare)
	return s[i:]
}

func (x index[K, V]) has(t *table[V], key K) bool {
	_, ok := x.get(t, key)
	return ok
}

// set replaces what key finds with one value, or with none.
func (x index[K, V]) set(t *table[V], key K, v ...V) {
	s := &t[x.shard(key)%shards]
	i, found := slices.BinarySearchFunc(*s, key, x.compare)
	rest := (*s)[i:]
	if found {
		rest = rest[1:]
	}
	*s = slices.Concat((*s)[:i], v, rest)
}

// setIn is set for a table that began as a copy of base. It copies a shard only the first time, and then changes it in place.
func (x index[K, V]) setIn(t, base *table[V], key K, v ...V) {
	shard := x.shard(key) % shards
	s := &t[shard]
	if shared := len(*s) == 0 || len(base[shard]) > 0 && &(*s)[0] == &base[shard][0]; shared {
		x.set(t, key, v...)
		return
	}
	i, found := slices.BinarySearchFunc(*s, key, x.compare)
	end := i
	if found {
		end++
	}
	*s = slices.Replace(*s, i, end, v...)
}

// fill builds a table at once. It reports whether the keys were distinct.
func (x index[K, V]) fill(t *table[V], values iter.Seq[V], key func(V) K) bool {
	var sizes [shards]int
	for v := range values {
		sizes[x.shard(key(v))%shards]++
	}
	for i := range t {
		t[i] = make([]V, 0, sizes[i])
	}
	for v := range values {
		s := &t[x.shard(key(v))%shards]
		*s = append(*s, v)
	}
	for _, s := range t {
		slices.SortFunc(s, func(a, b V) int { return x.compare(a, key(b)) })
		for i := 1; i < len(s); i++ {
			if x.compare(s[i-1], key(s[i])) == 0 {
				return false
			}
		}
	}
	return true
}

func (t *table[V]) all() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t {
			for _, v := range t[i] {
				if !yield(v) {
					return
				}
			}
		}
	}
}

func (t *table[V]) len() (n int) {
	for i := range t {
		n += len(t[i])
	}
	return n
}
