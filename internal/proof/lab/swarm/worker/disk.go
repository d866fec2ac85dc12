//go:build linux

package main

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/base/store"
	"qmesh/internal/proof/lab/swarm/board"
)

// An image is the database that many packed devices start from.
type image struct {
	values store.Batch
	keys   []string // sorted
}

func loadImage(file string) *image {
	values, err := board.Load[store.Batch](file)
	check(err)
	return &image{values, slices.Sorted(maps.Keys(values))}
}

// A disk is one device's writes over an image. It loses nothing when the device is killed.
type disk struct {
	*image
	written store.Batch
}

func (d *disk) Get(key string) ([]byte, error) {
	if value, ok := d.written[key]; ok {
		return value, nil
	}
	return d.values[key], nil
}

func (d *disk) Scan(prefix string) iter.Seq2[store.Pair, error] {
	var found store.Memory
	first, _ := slices.BinarySearch(d.keys, prefix)
	for _, key := range d.keys[first:] {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		found.Write(store.Batch{key: d.values[key]})
	}
	found.Write(d.written)
	return found.Scan(prefix)
}
