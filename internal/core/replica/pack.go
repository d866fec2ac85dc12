package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/keypack"
	"qmesh/internal/core/roster"
)

// A message that removes many members goes packed: it names them by the first bits of their keys.
// That only ever saves bytes. A reader whose membership differs says on its link which keys it could not tell, and is then sent those whole.
// A packed datagram that it cannot read is as good as lost, and the repair is not packed.

const (
	// maxBrief is the largest packed order that goes in datagrams. It holds about 500 keys, and briefKeys with a long reason.
	maxBrief, briefKeys = 2400, 400
)

type packing struct {
	// gone holds the lists of the entries that were lately accepted or asked for. Their keys are still members at the devices that lack those entries.
	gone   []goneList
	missed chain.MissedRemovals
}

// A goneList holds the members that one entry removed, in order.
type goneList struct {
	position uint64
	keys     []wire.Key
	until    time.Duration
}

// dictionary finds keys among some members, and in some sorted lists.
func dictionary(members *roster.Roster, gone []goneList) keypack.Dictionary {
	return func(p keypack.Prefix) (wire.Key, bool) {
		found := members.AppendKeysLike(make([]wire.Key, 0, 2), p.Least(), keypack.Bits)
		for _, list := range gone {
			i, _ := slices.BinarySearchFunc(list.keys, p.Least(), wire.Key.Compare)
			for ; i < len(list.keys) && keypack.PrefixOf(list.keys[i]) == p; i++ {
				found = append(found, list.keys[i])
			}
		}
		if found = slices.Compact(found); len(found) != 1 {
			return wire.Key{}, false
		}
		return found[0], true
	}
}

func (r *Replica) dictionary() keypack.Dictionary { return dictionary(r.ledger.Roster(), r.gone) }

// reviewPacking follows the entries that have just been accepted, if any.
func (r *Replica) reviewPacking(accepted []*chain.Node) {
	r.gone = slices.DeleteFunc(r.gone, func(list goneList) bool { return list.until <= r.now.Boot })
	for _, n := range accepted[max(0, len(accepted)-maxOutcomes):] {
		if len(n.Removes) >= keypack.LeastList {
			r.keepGone(n.Header.Position, n.Removes)
		}
	}
}

// keepGone keeps the keys that an entry removed in the dictionary for listLinger.
func (r *Replica) keepGone(position uint64, keys []wire.Key) {
	until := r.now.Boot + listLinger
	if i := slices.IndexFunc(r.gone, func(list goneList) bool { return list.position == position }); i >= 0 {
		r.gone[i].until = until
		return
	}
	r.gone = append(r.gone, goneList{position, lists.Filter(keys, r.ledger.Roster().MayHaveBeenMember), until})
}

// packed returns a message in that form, or nil if it has nothing to pack.
func packed(body []byte, find keypack.Dictionary) []byte {
	kind, payload, err := Unframe(body)
	if err != nil {
		return nil
	}
	if payload = keypack.Pack(payload, find); payload == nil {
		return nil
	}
	return Frame(kind|packedKind, payload)
}

// removesMany reports whether a bundle may be worth packing. What comes with a checkpoint names members that its reader lacks.
func removesMany(b *chain.Bundle) bool {
	many := func(o chain.Order) bool { return len(o.Keys) >= keypack.LeastList }
	removes := func(rec chain.Record) bool { return rec.Entry.Header.Removes != wire.Hash{} }
	return b.Checkpoint == nil && len(b.Past) == 0 && (anyOrder(*b, many) || slices.ContainsFunc(b.Records, removes))
}

// An outgoing message is packed when the first link needs that.
type outgoing struct {
	whole, packed []byte
	// untried is set while packing it may be worth a try.
	untried bool
	// brings names a long list of one of its orders.
	brings wire.Hash
	// cut holds it without each long list, or nil if it has no such list.
	cut map[wire.Hash][]byte
}

func newOutgoing(kind Kind, payload []byte, objects *chain.Bundle) *outgoing {
	m := &outgoing{whole: Frame(kind, payload), untried: removesMany(objects)}
	if long := lists.Filter(slices.Concat(objects.Orders, slices.Concat(objects.Removals...)), isLong); len(long) > 0 {
		m.brings = listID(long[0].Keys)
	} else if m.untried {
		m.cut = map[wire.Hash][]byte{}
	}
	return m
}

// A cutMessage lacks a long list that its reader holds. So a removal's entry does not bring again what its order has brought.
type cutMessage struct {
	_             struct{} `cbor:",toarray"`
	Before, After []byte
	List          wire.Hash
}

// without returns the message with a list cut out, or nil.
func (m *outgoing) without(id wire.Hash, keys []wire.Key) []byte {
	if _, tried := m.cut[id]; !tried && m.cut != nil && keys != nil {
		kind, payload, _ := Unframe(m.whole) // one that is too long has no payload
		m.cut[id] = nil
		if before, after, found := bytes.Cut(payload, wire.Encode(keys)); found && len(before)+len(after) <= maxPush {
			m.cut[id] = Frame(kind|cutKind, wire.Encode(cutMessage{Before: before, After: after, List: id}))
		}
	}
	return m.cut[id]
}

func (r *Replica) receiveCut(from wire.Key, kind Kind, payload []byte) error {
	m, err := wire.Decode[cutMessage](payload)
	if err != nil {
		return err
	}
	keys := r.lists[m.List].keys
	if keys == nil {
		r.askForWhole(from, kind, nil)
		return errUnknownList
	}
	return r.dispatch(from, kind, slices.Concat(m.Before, wire.Encode(keys), m.After))
}

// formFor returns the shortest form that a link's peer reads. l may be nil.
func (r *Replica) formFor(l *link, m *outgoing) []byte {
	if l == nil || l.unread.all(r.now.Boot) {
		return m.whole
	}
	if cut := m.without(l.list, r.lists[l.list].keys); cut != nil {
		return cut
	}
	l.list = cmp.Or(m.brings, l.list)
	if m.untried {
		m.packed, m.untried = packed(m.whole, r.dictionary()), false
	}
	form := m.packed
	if form != nil && l.unread.some(r.now.Boot) {
		r.bill(l.peer, time.Duration(len(m.whole))*costOfByte)
		form = packed(m.whole, l.unread.leaveOut(r.dictionary()))
	}
	if form == nil {
		return m.whole
	}
	return form
}

// briefOf returns an urgent message packed for datagrams, or nil if that would not help.
// It does not count on the list having come with an earlier signature, since light devices and those that were away lack that.
func briefOf(b chain.Bundle, find keypack.Dictionary) []byte {
	tooMany := func(o chain.Order) bool { return len(o.Keys) > maxBrief/2 }
	if !removesMany(&b) || anyOrder(b, tooMany) {
		return nil
	}
	if brief := packed(Frame(KindUrgent, b.EncodeUrgent()), find); len(brief) <= maxBrief {
		return brief
	}
	return nil
}

// receivePacked takes a message of some kind in that form.
func (r *Replica) receivePacked(from wire.Key, kind Kind, payload []byte) error {
	whole, unknown, err := unpack(payload, r.dictionary())
	if errors.Is(err, keypack.ErrUnknownKey) {
		r.askForWhole(from, kind, unknown)
		return fmt.Errorf("%w: %w", chain.ErrMissing, err)
	} else if err != nil {
		return err
	}
	return r.dispatch(from, kind, whole)
}

// askForWhole starts afresh each exchange that an unread message may have ended. It asks for some keys whole, or with none for all.
func (r *Replica) askForWhole(from wire.Key, kind Kind, unknown []keypack.Prefix) {
	l := r.link(from)
	if l == nil { // a datagram, whose order the feed should hold too
		if kind == KindUrgent && r.hint == (wire.Key{}) { // but the feed may be withholding it
			r.hint, r.hintAt = from, r.now.Boot+turn
		}
		if l = r.link(r.feed); l == nil || kind != KindUrgent {
			return
		}
	}
	if kind == KindAnswer {
		l.answered(r.now.Boot, false)
		l.requeue(r.now.Boot)
	}
	r.send(l.peer, Frame(KindUnread, wire.Encode(unknown)))
	if r.drawn == l && kind == KindUrgent { // it keeps its turn for the uplink, or a pull would take that
		r.draw(l)
		r.askForOrders(l)
		return
	}
	if r.drawn == l {
		r.drawn = nil
	}
	l.offer, l.drawnUntil, l.unsure = offer{}, 0, true
	r.stir(l)
	r.summarise(l, true)
}
