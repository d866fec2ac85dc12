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

type lookup struct {
	Wants []want
	// At is a reading of the asker's own clock, which the answer echoes.
	At time.Duration
	_  struct{} `cbor:",toarray"`
}

type records struct {
	List []record `cbor:"1,keyasint,omitempty"`
	// Publish asks the receiver to keep the sender's record. The reply gives its Seq
	// as Held, or lists the record that beat it.
	Publish bool   `cbor:"2,keyasint,omitzero"`
	Held    uint64 `cbor:"3,keyasint,omitzero"`
	// Echo is the At of the lookup that this answers.
	Echo time.Duration `cbor:"4,keyasint,omitzero"`
}

const (
	// anchors is how many vouchers hold each device's record.
	anchors = 3
	// maxWants and maxRecords keep a lookup and its answers to about a datagram each.
	maxWants, maxRecords = 24, 8
	twinsFor             = 10 * time.Minute
)

// directory is the state of lookups and of what they reveal.
type directory struct {
	// pending holds the lookups that wait for flushAt, so that a burst goes in few packets.
	pending map[*peer][]want
	flushAt time.Duration
	// turn rotates restocking and news over the links.
	turn int
	// restock paces the fetching of vouchers' records ahead of need.
	restock backoff
	// mixed is set once a voucher has turned out to be behind NAT.
	mixed bool
	// outsideSince is when this device came to have a link beyond its LAN, and scouting is set once that has lasted.
	outsideSince time.Duration
	scouting     bool
	// news holds the vouchers whose records have changed, and whom each came from, until newsAt.
	news   map[*peer]*peer
	newsAt time.Duration
	twins  map[wire.Key]time.Duration
}

// lookUp asks for p's record: at the likeliest holder, or widely.
func (m *Mux) lookUp(p *peer, wide bool) {
	if !m.view.Known(m.key) {
		return // nobody would answer
	}
	var holders, others []*peer
	voucher := m.view.IsVoucher(p.key)
	for _, q := range slices.Concat(m.links, m.self.holds, m.self.hinted) {
		switch {
		case q == p || !m.view.Known(q.key):
		case voucher && m.view.IsVoucher(q.key): // every voucher holds every voucher's record
			holders = appendNew(holders, q)
		default:
			others = appendNew(others, q)
		}
	}
	// A voucher's anchors only have its newest record sooner, and may be as hard to find as it is.
	if !voucher || p.record != nil && wide {
		keys := m.view.Roster.Anchors(p.key)
		for _, key := range keys[:min(len(keys), anchors)] {
			if anchor := m.peer(key); anchor != nil && (!voucher || anchor.record != nil) {
				holders = appendNew(holders, anchor)
			}
		}
	}
	if wide {
		p.lookups++
	}
	var asked []*peer
	switch {
	case len(holders) == 0:
		asked = pick(others, 1, 1, p.lookups)
	case !wide:
		asked = pick(holders, 1, 1, 0)[:1]
	case p.lookups%4 == 0 || !voucher && !p.need().relayed:
		asked = slices.Concat(pick(holders, 2, 1, p.lookups), pick(others, 1, 0, p.lookups))
	default: // one turn for all, so that a voucher's lookups of its fellows share packets
		asked = pick(holders, 1, 1, int(m.now/time.Second))[:1]
	}
	for _, q := range asked {
		m.ask(q, p.key, m.onBehalf(p))
	}
	// Asking again before a slow holder could have answered would make every holder slower.
	if s := p.search; s != nil && !voucher && p.record == nil && len(holders) > 0 {
		s.next = max(s.next, m.now+3*asked[0].lag.get(m.now))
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
	m.directory.pending[holder] = appendNew(m.directory.pending[holder], w)
	m.demand(holder, n)
}

func (m *Mux) flushLookups() {
	d := &m.directory
	if len(d.pending) == 0 || !m.due(d.flushAt) {
		return
	}
	pending := d.pending // sending may queue more
	d.pending, d.flushAt = map[*peer][]want{}, m.now+2*grain
	for holder, wants := range pending {
		if !m.due(holder.lag.next(m.now)) {
			d.pending[holder] = append(wants, d.pending[holder]...)
			continue
		}
		holder.lag.asked = m.now
		for some := range slices.Chunk(wants, maxWants) {
			m.stats.Lookups++
			m.earn(holder, -1)
			tell(m, holder, channelLookup, lookup{Wants: some, At: m.now}, holder.need())
		}
	}
}

func (m *Mux) receiveLookup(from *peer, body []byte) error {
	if !m.view.Known(from.key) {
		return wire.ErrStranger
	}
	asked, err := wire.Decode[lookup](body)
	if err != nil {
		return err
	}
	if len(asked.Wants) > maxWants {
		return wire.ErrOversized
	}
	var found []record
	for _, w := range asked.Wants {
		r := m.self.record
		if p := m.find(w.Key); p != nil {
			r = p.record
		}
		if r != nil && r.Key == w.Key && r.Seq > w.Have && m.view.Known(w.Key) {
			found = append(found, *r)
		}
	}
	if len(found) == 0 { // silence would cost the asker a check of its route
		tell(m, from, channelRecords, records{Echo: asked.At}, m.own())
	}
	m.sendRecords(from, found, asked.At)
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
	if message.Echo != 0 {
		p.lag.answered(message.Echo, m.now)
		defer m.flushLookups()
	}
	for _, r := range message.List {
		if err := m.takeRecord(p, &r); err != nil {
			return err
		}
	}
	if message.Held != 0 {
		m.acknowledged(p, message.Held)
	}
	if message.Publish && p.record != nil && from.peer != nil {
		if slices.ContainsFunc(message.List, func(r record) bool { return r.Sig == p.record.Sig }) {
			p.publisher = &from.route
			m.tellOn(p, from.route, records{Held: p.record.Seq})
		} else {
			m.tellOn(p, from.route, records{List: []record{*p.record}})
		}
	}
	return nil
}

// tellOn replies on a given route. If two daemons share p's key, that need not be the one in use.
func (m *Mux) tellOn(p *peer, r route, message records) {
	m.write(m.postOn(p, r, seal(p.pair, m.key, channelRecords, wire.Encode(message)), m.own()))
}

func (m *Mux) takeRecord(from *peer, r *record) error {
	if r.Key == m.key {
		return m.takeOwnRecord(r)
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
	m.setRecord(p, r)
	if old != nil && old.Run != r.Run {
		m.superseded(p, old)
	}
	if voucher || p == from {
		m.saving.dirty = true
	}
	if voucher && m.self.voucher {
		m.passOn(p, from)
	}
	m.learned(p)
	return nil
}
