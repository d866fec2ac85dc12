// Package deciding weighs two forms of the message that completes a removal. See journal/inside-one-device.md.
//
//	go test ./experiments/deciding -bench . -benchtime 2000x
package deciding

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// A device holds the early signatures that have reached it, verified.
type device struct {
	scope   wire.Scope
	mandate *chain.Mandate
	early   map[wire.Hash][]chain.Signature
}

func (d *device) hear(b *testing.B, o chain.Order) {
	if err := o.Verify(d.scope); err != nil {
		b.Fatal(err)
	}
	d.early[chain.RemovalID(o.Keys)] = o.Sigs
}

// take reports whether a message closes the gate. A short one is joined to the early signatures.
func (d *device) take(message []byte, short bool) bool {
	bundle, _, _ := chain.ReadOrders(message)
	if o := &bundle.Orders[0]; short {
		o.Sigs = slices.Concat(d.early[chain.RemovalID(o.Keys)], o.Sigs)
	}
	keys, _, _ := d.mandate.Format3().Bars(d.scope, bundle.Orders, func(wire.Key) bool { return false })
	return len(keys) > 0
}

// BenchmarkDeciding sends the full order alone, or the deciding signature and then, to a device that needs it, the full order.
func BenchmarkDeciding(b *testing.B) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 9, Devices: chaintest.Clinics(1, 2)})
	for _, form := range []string{"full", "short"} {
		for _, held := range []int{4, 0} {
			b.Run(fmt.Sprintf("%s/holding-%d", form, held), func(b *testing.B) {
				d := device{chain.RememberOrders(org.Scope), org.Head.Mandate(), map[wire.Hash][]chain.Signature{}}
				var bytes, messages int
				for i := 0; b.Loop(); i++ {
					b.StopTimer()
					o := org.Order([]wire.Key{wire.Key(wire.Digest("test/1", i))}, org.Admins[:5]...)
					d.hear(b, chain.Order{Keys: o.Keys, Sigs: o.Sigs[:held]})
					full := wire.Encode(chain.Bundle{Log: org.Scope.Log, Orders: []chain.Order{o}})
					short := wire.Encode(chain.Bundle{Orders: []chain.Order{{Keys: o.Keys, Sigs: o.Sigs[4:]}}})
					b.StartTimer()
					if bytes, messages = 0, 0; form == "short" {
						if bytes, messages = len(short), 1; d.take(short, true) {
							continue
						}
					}
					if bytes, messages = bytes+len(full), messages+1; !d.take(full, false) {
						b.Fatal("the gate stayed open")
					}
				}
				b.ReportMetric(float64(bytes), "bytes")
				b.ReportMetric(float64(messages), "messages")
			})
		}
	}
}
