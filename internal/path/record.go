package path

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A location is what a device says about reaching it. It is only ever a list of
// places to send a challenge, so a stale or false one costs time and nothing else.
type location struct {
	Key wire.Key `cbor:"1,keyasint"`
	// Seq orders one key's records. A device that finds a higher one jumps above it,
	// so it needs neither a clock nor a disk.
	Seq uint64 `cbor:"2,keyasint"`
	// Run names one start of the daemon, and Over the run whose record it jumped above.
	Run  uint64 `cbor:"3,keyasint"`
	Over uint64 `cbor:"4,keyasint,omitzero"`

	Open       bool             `cbor:"5,keyasint,omitzero"`
	Advertised []string         `cbor:"6,keyasint,omitempty"`
	Addrs      []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Via lists members that can reach the device at any time.
	Via []wire.Key `cbor:"8,keyasint,omitempty"`
}

// A record is a location, signed by its device.
type record struct {
	location `cbor:"1,keyasint"`
	Sig      wire.Sig `cbor:"2,keyasint"`
}

const maxVia = 6

func (m *Mux) signed(l location) []byte {
	return wire.Message(wire.Scope{Log: m.config.Log}, "path/location/1", l)
}

func (m *Mux) verify(r *record) error {
	if len(r.Addrs) > maxAddrs || len(r.Via) > maxVia {
		return fmt.Errorf("%w: too many addresses", wire.ErrOversized)
	}
	if err := CheckAddrs(r.Advertised); err != nil {
		return err
	}
	if !(wire.Scope{}).Verify(wire.Claim{Key: r.Key, Message: m.signed(r.location), Sig: r.Sig}) {
		return wire.ErrForged
	}
	return nil
}

// A want asks for a key's record, if there is one newer than Have.
type want struct {
	Key  wire.Key
	Have uint64
	_    struct{} `cbor:",toarray"`
}

type records struct {
	List []record `cbor:"1,keyasint"`
	// Publish asks the receiver to keep the sender's record, and to reply with the one it then holds.
	Publish bool `cbor:"2,keyasint,omitzero"`
}

const (
	// anchors is how many vouchers hold each device's record.
	anchors = 3
	// maxWants and maxRecords keep a lookup and its answers to about a datagram each.
	maxWants, maxRecords = 24, 3
	twinsFor             = 10 * time.Minute
)

// directory is the state of lookups and of what they reveal.
type directory struct {
	// pending holds the lookups that wait for flushAt, so that a burst goes in few packets.
	pending map[*peer][]want
	flushAt time.Duration
	// turn rotates wide lookups over the members that might know.
	turn int
	// restock paces the fetching of vouchers' records ahead of need.
	restock backoff
	twins   map[wire.Key]time.Duration
}

// lookUp asks for p's record: at the likeliest holder, or widely.
func (m *Mux) lookUp(p *peer, wide bool) {
	if !m.view.Known(m.key) {
		return // nobody would answer
	}
	var holders, others []*peer
	keys := m.view.Roster.Anchors(p.key)
	for _, key := range keys[:min(len(keys), anchors)] {
		if anchor := m.peer(key); anchor != nil {
			holders = append(holders, anchor)
		}
	}
	for _, q := range slices.Concat(m.links, m.self.holds, m.self.hinted) {
		if q != p && !slices.Contains(holders, q) && !m.view.IsBarred(q.key) {
			others = appendNew(others, q)
		}
	}
	// Every voucher holds every voucher's record, and one at hand saves a search.
	if m.view.IsVoucher(p.key) {
		atHand := slices.DeleteFunc(slices.Clone(others), func(q *peer) bool { return !m.view.IsVoucher(q.key) })
		holders = append(atHand, slices.DeleteFunc(holders, func(q *peer) bool { return q.record == nil })...)
	}
	if best := slices.IndexFunc(holders, func(q *peer) bool { return q.reachable() && q.search == nil }); best > 0 {
		holders[0], holders[best] = holders[best], holders[0]
	}
	asked := holders[:min(len(holders), 1)]
	if wide || len(asked) == 0 {
		asked = holders[:min(len(holders), anchors)]
		for range min(len(others), 2) {
			m.directory.turn++
			asked = appendNew(slices.Clip(asked), others[m.directory.turn%len(others)])
		}
	}
	for _, q := range asked {
		m.ask(q, p.key, p.need())
	}
	m.flushLookups()
}

// ask queues a lookup at one holder.
func (m *Mux) ask(holder *peer, key wire.Key, n need) {
	w := want{Key: key}
	if p := m.find(key); p != nil && p.record != nil {
		w.Have = p.record.Seq
	}
	if m.directory.pending == nil {
		m.directory.pending = map[*peer][]want{}
	}
	m.directory.pending[holder] = append(m.directory.pending[holder], w)
	m.demand(holder, need{at: n.at})
}

func (m *Mux) flushLookups() {
	d := &m.directory
	if d.pending == nil || !m.due(d.flushAt) {
		return
	}
	pending := d.pending
	d.pending, d.flushAt = nil, m.now+2*grain
	for holder, wants := range pending {
		for some := range slices.Chunk(wants, maxWants) {
			m.stats.Lookups++
			tell(m, holder, channelLookup, some, holder.need())
		}
	}
}

func (m *Mux) receiveLookup(from *peer, body []byte) error {
	if !m.view.Known(from.key) {
		return wire.ErrStranger
	}
	wants, err := wire.Decode[[]want](body)
	if err != nil {
		return err
	}
	if len(wants) > maxWants {
		return wire.ErrOversized
	}
	var found []record
	for _, w := range wants {
		r := m.self.record
		if p := m.find(w.Key); p != nil {
			r = p.record
		}
		if r != nil && r.Key == w.Key && r.Seq > w.Have && m.view.Known(w.Key) {
			found = append(found, *r)
		}
	}
	for some := range slices.Chunk(found, maxRecords) {
		tell(m, from, channelRecords, records{List: some}, m.own())
	}
	return nil
}

func (m *Mux) receiveRecords(p *peer, body []byte, from origin) error {
	if !p.invited && !m.view.Known(p.key) {
		return wire.ErrStranger
	}
	message, err := wire.Decode[records](body)
	if err != nil {
		return err
	}
	if len(message.List) > maxRecords {
		return wire.ErrOversized
	}
	for _, r := range message.List {
		if err := m.takeRecord(p, &r); err != nil {
			return err
		}
	}
	if message.Publish && p.record != nil {
		if from.peer != nil {
			p.publisher = &from.route
		}
		tell(m, p, channelRecords, records{List: []record{*p.record}}, m.own())
	}
	return nil
}

func (m *Mux) takeRecord(from *peer, r *record) error {
	if r.Key == m.key {
		return m.takeOwnRecord(from, r)
	}
	p, voucher := m.find(r.Key), m.view.IsVoucher(r.Key)
	if p == nil && voucher {
		p = m.peer(r.Key)
	}
	if p == nil || p.record != nil && r.Seq <= p.record.Seq {
		return nil
	}
	if err := m.verify(r); err != nil {
		return err
	}
	old := p.record
	p.record, p.open = r, r.Open
	if old != nil && old.Run != r.Run {
		m.superseded(p, old)
	}
	if voucher || p == from {
		m.saving.dirty = true
	}
	if voucher && m.self.voucher {
		for _, link := range m.links {
			if link != from && link != p && m.view.IsVoucher(link.key) {
				tell(m, link, channelRecords, records{List: []record{*r}}, m.own())
			}
		}
	}
	m.learned(p)
	return nil
}

// superseded tells the run that last published p's record here that another has. After a
// restart nobody is listening. A second daemon with the same key answers back.
func (m *Mux) superseded(p *peer, old *record) {
	if p.record.Over == old.Run && old.Over == p.record.Run {
		m.noteTwin(p.key)
	}
	if p.publisher != nil && *p.publisher != (route{}) && *p.publisher != p.route && m.cipher(p) != nil {
		packet := seal(p.pair, m.key, channelRecords, wire.Encode(records{List: []record{*p.record}}))
		m.write(m.postOn(p, *p.publisher, packet, m.own()))
	}
}

func (m *Mux) noteTwin(key wire.Key) {
	if m.directory.twins == nil {
		m.directory.twins = map[wire.Key]time.Duration{}
	}
	if _, known := m.directory.twins[key]; !known {
		m.config.Logger.Warn("two daemons are running with one key: remove the device, and enrol each machine with its own", "key", key.Short())
	}
	m.directory.twins[key] = m.now
}

func (m *Mux) forgetTwins() {
	maps.DeleteFunc(m.directory.twins, func(_ wire.Key, at time.Duration) bool { return m.now-at > twinsFor })
}

// stocked is how many vouchers' records a device that is no voucher keeps at hand.
const stocked = 8

// stock fetches vouchers' records ahead of need, so that no one voucher can later hide
// the others. It backs off to a refresh every few hours.
func (m *Mux) stock() {
	var holders []*peer
	for _, p := range slices.Concat(m.links, m.self.hinted) {
		if p.reachable() && m.view.Known(p.key) {
			holders = append(holders, p)
		}
	}
	if len(holders) == 0 || !m.view.Known(m.key) {
		return
	}
	keys := m.self.anchors
	if !m.self.voucher {
		keys = keys[:min(len(keys), stocked)]
	}
	missing := slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool {
		p := m.find(key)
		return p != nil && p.record != nil
	})
	d, first := &m.directory, time.Second
	if len(missing) == 0 {
		missing, first = keys, time.Hour
		if d.restock.gap > 0 && d.restock.gap < first { // the last of them has just come
			d.restock = backoff{at: m.now + first, gap: first}
		}
	}
	if d.restock.take(m.now, first, 4*time.Hour) {
		d.turn++
		for _, key := range missing {
			m.ask(holders[d.turn%len(holders)], key, m.own())
		}
	}
}
