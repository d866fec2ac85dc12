package roster

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

// From MergeFormat on, a precedent that the roster has no room for leaves a trace: its topics, without
// what it did to them. A change that waited through it is then in doubt only where it has the same topics.

// Limits on the traces, in precedents and in their topics.
const (
	MaxTraces      = 4096
	maxTraceTopics = 1 << 16
)

// A topic is a device, or a kind of thing that a change takes away or sets.
type topic [8]byte

func keyTopic(key wire.Key) topic { return topic(key[:]) }

func kindTopic(words ...string) topic {
	return keyTopic(sha256.Sum256([]byte(strings.Join(words, " "))))
}

var (
	routesTopic, gatewayTopic = kindTopic("routes"), kindTopic("gateway")
	expiryTopic, ownerTopic   = kindTopic("expiry"), kindTopic("owner")
	voucherTopic, adminTopic  = kindTopic("voucher"), kindTopic("admin")
	leaseTopic, suffixTopic   = kindTopic("lease"), kindTopic("suffix")
	mTopic, quorumTopic       = kindTopic("m"), kindTopic("quorum")
	quarantineTopic           = kindTopic("quarantine")
	panelTopic                = kindTopic("panel")
	delegateTopic             = kindTopic("delegate")
	hubTopic                  = kindTopic("hub")
)

func networkTopic(name string) topic { return kindTopic("network", name) }
func tagTopic(name string) topic     { return kindTopic("tag", name) }
func rulesTopic(name string) topic   { return kindTopic("rules", name) }

// traceOf returns a precedent's topics, sorted and joined.
func traceOf(p *Change) []byte {
	var all [][]byte
	add := func(has bool, topics ...topic) {
		for i := 0; has && i < len(topics); i++ {
			all = append(all, topics[i][:])
		}
	}
	for _, e := range p.Networks {
		add(true, rulesTopic(e.Name))
	}
	for _, e := range p.Edit {
		add(true, keyTopic(e.Key))
		for _, name := range e.Leave {
			add(true, networkTopic(name))
		}
		for _, name := range e.Untag {
			add(true, tagTopic(name))
		}
		add(len(e.DropRoutes) > 0, routesTopic)
		add(e.Via != wire.Key{}, gatewayTopic)
		add(e.Expires != 0, expiryTopic)
		add(e.Owner != nil, ownerTopic)
	}
	hubs := slices.Concat(p.DropHubs, HubKeys(p.AddHubs))
	for kind, keys := range map[topic][]wire.Key{voucherTopic: p.DropVouchers, adminTopic: p.DropAdmins, delegateTopic: p.Revoke, hubTopic: hubs} {
		for _, key := range keys {
			add(true, kind, keyTopic(key))
		}
	}
	add(p.Lease != 0, leaseTopic)
	add(p.Suffix != "", suffixTopic)
	add(p.M != nil, mTopic)
	add(p.Quorum != nil, quorumTopic)
	add(p.Quarantine != nil, quarantineTopic)
	add(p.Panel != nil, panelTopic)
	slices.SortFunc(all, bytes.Compare)
	return bytes.Join(slices.CompactFunc(all, bytes.Equal), nil)
}

// trace keeps the topics of precedents that are about to be dropped, oldest first.
func (d *draft) trace(dropped []*Change) {
	if len(dropped) == 0 || !d.mergesExactly() {
		return
	}
	all := d.settings.Traces
	if !d.ownsTraces {
		all, d.ownsTraces = slices.Clip(all), true
	}
	for _, p := range dropped {
		all = append(all, traceOf(p))
	}
	first, _ := latest(all, MaxTraces, maxTraceTopics, func(trace []byte) int { return len(trace) / len(topic{}) })
	d.settings.Traces = all[first:]
}

// latest returns where the longest end of a list starts that is within a count and a total size, and the size that it read.
func latest[T any](all []T, count, room int, size func(T) int) (first, read int) {
	for first = len(all); first > 0 && len(all)-first < count; first-- {
		read += size(all[first-1])
		if read > room {
			break
		}
	}
	return first, read
}

// A blindSpot is what a change cannot tell of the concurrent changes whose precedents are gone.
type blindSpot struct {
	// total means that some have left no trace.
	total bool
	// traces holds, for each topic, the traces that have it, in order.
	traces map[topic][]int
}

// blindSpotOf returns that of a change which waited through the latest n dropped precedents.
func (d *draft) blindSpotOf(n uint64) blindSpot {
	traces := d.settings.Traces
	if n == 0 || n > uint64(len(traces)) {
		return blindSpot{total: n > 0}
	}
	heirs, s := map[topic][]topic{}, d.succession()
	for key := range s.gateways {
		heirs[keyTopic(key)] = append(heirs[keyTopic(key)], keyTopic(s.devices.of(key)), keyTopic(s.gateways.of(key)))
	}
	b := blindSpot{traces: map[topic][]int{}}
	for i, trace := range traces[uint64(len(traces))-n:] {
		if d.work.spend(len(trace)) {
			return blindSpot{total: true}
		}
		for one := range slices.Chunk(trace, len(topic{})) {
			var t topic
			copy(t[:], one)
			for _, t := range append(slices.Clip(heirs[t]), t) {
				b.traces[t] = append(b.traces[t], i)
			}
		}
	}
	return b
}

// hides reports whether a dropped precedent may have had both of two topics.
func (b blindSpot) hides(one, other topic, work *budget) bool {
	return b.total || slices.ContainsFunc(b.traces[one], func(trace int) bool {
		_, both := slices.BinarySearch(b.traces[other], trace)
		return both || work.spend(1)
	})
}

// about returns the merge as it concerns one kind of thing that one key has.
func (m *merge) about(key wire.Key, kind topic) *merge { return m.narrowed(keyTopic(key), kind) }

// on returns the merge as it concerns one setting, or one network's rules.
func (m *merge) on(kind topic) *merge { return m.narrowed(kind, kind) }

func (m *merge) narrowed(one, other topic) *merge {
	narrow := *m
	narrow.forgotten = m.blind.hides(one, other, &m.work)
	return &narrow
}
