package path

import (
	"slices"
	"time"

	"qmesh/internal/wire"
)

// newsEvery gathers changed records, so that when every voucher starts at once each
// passes on a few full packets, and only the newest of each record.
const newsEvery = 300 * time.Millisecond

// passOn has a voucher tell its fellows of another's new record.
func (m *Mux) passOn(p, from *peer) {
	d := &m.directory
	if d.news == nil {
		d.news, d.newsAt = map[*peer]*peer{}, m.now+newsEvery
		m.wake(d.newsAt)
	}
	d.news[p] = from
}

// flushNews tells a few links, and a reachable voucher also tells all that hang from it.
// Whoever that misses asks when it has need.
func (m *Mux) flushNews() {
	d := &m.directory
	if d.news == nil || !m.due(d.newsAt) {
		return
	}
	var fellows, hanging []*peer
	for _, p := range m.links {
		switch {
		case !m.view.IsVoucher(p.key):
		case m.self.open && !p.open:
			hanging = append(hanging, p)
		default:
			fellows = append(fellows, p)
		}
	}
	d.turn++
	for _, fellow := range append(pick(fellows, 3, 0, d.turn), hanging...) {
		var list []record
		for p, from := range d.news {
			if fellow != p && fellow != from {
				list = append(list, *p.record)
			}
		}
		m.sendRecords(fellow, list, 0)
	}
	d.news = nil
}

// sendRecords packs records into messages that need no splitting.
func (m *Mux) sendRecords(to *peer, list []record, echo time.Duration) {
	for len(list) > 0 {
		n, size := 1, len(wire.Encode(list[0]))
		for ; n < min(len(list), maxRecords); n++ {
			if size += len(wire.Encode(list[n])); size > safeSize-2*sealOverhead {
				break
			}
		}
		tell(m, to, channelRecords, records{List: list[:n], Echo: echo}, m.own())
		list = list[n:]
	}
}

// stocked is how many vouchers' records a device that is no voucher keeps at hand.
const stocked = 8

// scoutingAfter outlasts the links off site that a device makes before it has met its neighbours.
const scoutingAfter = 10 * time.Second

// scouting reports whether this device chooses among vouchers for a lasting link off site,
// and so needs to know which of them are reachable.
func (m *Mux) scouting() bool {
	d := &m.directory
	switch {
	case !d.mixed || !slices.ContainsFunc(m.links, func(p *peer) bool { return m.view.IsVoucher(p.key) && m.outside(p.route) }):
		d.outsideSince, d.scouting = 0, false
	case d.outsideSince == 0:
		d.outsideSince = m.now
	case !d.scouting && m.now-d.outsideSince >= scoutingAfter:
		d.scouting, d.restock = true, backoff{}
	}
	return d.scouting
}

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
	if !m.self.voucher && !m.scouting() {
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
