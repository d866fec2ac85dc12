package path

import (
	"slices"
	"time"

	"qmesh/internal/wire"
)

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
	// turn rotates restocking over the members that might know.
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
	var asked []*peer
	if wide || len(holders) == 0 {
		p.lookups++
		if asked = slices.Concat(pick(holders, 2, 1, p.lookups), pick(others, 1, 0, p.lookups)); len(asked) == 0 {
			asked = pick(others, 0, 1, p.lookups)
		}
	} else {
		asked = pick(holders, 1, 1, 0)[:1]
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
			m.earn(-1)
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
	if len(found) == 0 { // silence would cost the asker a check of its route
		tell(m, from, channelRecords, records{}, m.own())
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
	if message.Publish && p.record != nil && from.peer != nil {
		if slices.ContainsFunc(message.List, func(r record) bool { return r.Sig == p.record.Sig }) {
			p.publisher = &from.route
		}
		m.showRecord(p, from.route)
	}
	return nil
}

// showRecord sends p the record that is held for it. If two daemons share p's key, r
// need not be the route in use.
func (m *Mux) showRecord(p *peer, r route) {
	packet := seal(p.pair, m.key, channelRecords, wire.Encode(records{List: []record{*p.record}}))
	m.write(m.postOn(p, r, packet, m.own()))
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
