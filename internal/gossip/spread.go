package gossip

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/path"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// An order travels in single datagrams, because a stream waits a round trip or
// more for a lost packet. The first byte of each says what it is.
const (
	// offer carries an order or a proof.
	offer byte = iota + 1
	// handoff is an offer that also asks a voucher to send it to all the others,
	// in case the sender's uplink is too thin to do so quickly.
	handoff
	// have names some that the sender holds, and want some that it lacks.
	have
	want
	// remind is a have that asks for a have in return.
	remind
)

const (
	// far is the round trip above which a link is a wide-area one. There a spare
	// copy costs little beside the wait for a repair, and on a LAN it is the reverse.
	far = 10 * time.Millisecond
	// handoffs is how many vouchers the first one asks for help.
	handoffs = 2
)

type rumourID [8]byte

func idOf(body []byte) rumourID {
	sum := sha256.Sum256(body)
	return rumourID(sum[:])
}

// A rumour is an order or a proof that this device is passing on.
type rumour struct {
	id       rumourID
	datagram []byte
	began    time.Time
	wave     int
	fanned   bool
	named    bool // to the near neighbours
	holders  map[wire.Key]bool
}

// A neighbour is a linked member, as spreading sees it.
type neighbour struct {
	key          wire.Key
	voucher, far bool
	// ward means that this device is the voucher which the neighbour turns to first.
	ward bool
}

type spreader struct {
	// neighbours is worked out ahead of need, to keep that work off an order's path.
	neighbours atomic.Pointer[[]neighbour]

	// send is the Mux's, on the channel for orders.
	send func(to wire.Key, datagram []byte)

	mu      sync.Mutex
	rumours map[rumourID]*rumour
	// roundAt is when the pause after the last round ends, and roundDue that a timer waits for that.
	roundAt  time.Time
	pause    time.Duration
	roundDue bool
}

// Spread passes on an order or a proof that from brought, or that began here if
// from is this device. An old one, which the vouchers have had already, goes only
// to neighbours. It never blocks.
func (m *Mesh) Spread(body []byte, from wire.Key, old bool) {
	if len(body) >= path.MaxMessage {
		for _, n := range m.members() {
			m.Send(n.key, body)
		}
		return
	}
	v := m.cfg.View()
	r := &rumour{id: idOf(body), datagram: append([]byte{offer}, body...), began: time.Now(), holders: map[wire.Key]bool{from: true}}
	neighbours := m.members()
	voucher, fromVoucher := v.IsVoucher(v.Self), from != v.Self && v.IsVoucher(from)
	// Unless it comes from a device's own voucher, the usual way has not reached here.
	flood := !fromVoucher || !voucher && slices.ContainsFunc(neighbours, func(n neighbour) bool { return n.key == from && n.far })

	var sent []wire.Key
	if voucher && !fromVoucher && !old {
		for _, n := range neighbours {
			if n.voucher && n.far && len(sent) < handoffs && !v.IsBarred(n.key) {
				m.spread.send(n.key, append([]byte{handoff}, body...))
				sent = append(sent, n.key)
			}
		}
		r.fanned = true
		m.fanOut(v, r.datagram, sent)
	}
	for _, n := range neighbours {
		if n.key != from && (!r.fanned || !n.voucher) && (n.far && voucher || n.ward || flood && !voucher) && !v.IsBarred(n.key) {
			m.spread.send(n.key, r.datagram)
		}
	}

	m.spread.mu.Lock()
	defer m.spread.mu.Unlock()
	m.spread.rumours[r.id] = r
	time.AfterFunc(waves[0], func() { m.repeat(r) })
}

// fanOut sends to every voucher once. Links repair what is lost, since repeating
// this could fill a clinic's uplink.
func (m *Mesh) fanOut(v *view.View, datagram []byte, but []wire.Key) {
	for _, key := range v.Roster.Authority().Vouchers {
		if key != v.Self && !slices.Contains(but, key) && !v.IsBarred(key) {
			m.spread.send(key, datagram)
		}
	}
}

func (m *Mesh) members() []neighbour {
	if all := m.spread.neighbours.Load(); all != nil {
		return *all
	}
	return nil
}

// survey works out the neighbours again.
func (m *Mesh) survey(nearby []wire.Key) {
	v := m.cfg.View()
	voucher := v.IsVoucher(v.Self)
	var all []neighbour
	for _, l := range m.allLinks() {
		if !v.Known(l.peer) {
			continue
		}
		n := neighbour{key: l.peer, voucher: v.IsVoucher(l.peer)}
		onLAN := slices.Contains(nearby, l.peer)
		n.far = !onLAN && l.conn.ConnectionStats().MinRTT > far
		if voucher && !n.voucher {
			n.ward = onLAN || n.far || l.firstAnchor(v) == v.Self
		}
		all = append(all, n)
	}
	m.spread.neighbours.Store(&all)
	if voucher {
		m.cfg.Mux.Warm(v.Roster.Authority().Vouchers...)
	}
}

// firstAnchor remembers its answer until the vouchers change, because ranking
// them for hundreds of links takes milliseconds. Only survey calls it.
func (l *link) firstAnchor(v *view.View) wire.Key {
	if vouchers := v.Roster.Authority().Vouchers; !slices.Equal(vouchers, l.vouchers) {
		l.vouchers, l.anchor = vouchers, append(v.Roster.Anchors(l.peer), wire.Key{})[0]
	}
	return l.anchor
}
