package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/keypack"
	"qmesh/internal/core/roster"
)

// From format 6 on, a message that removes many members goes packed: it names them by the first bits of their keys.
// That only ever saves bytes. A reader whose membership differs says so on its link, and is then sent everything whole.
// A packed datagram that it cannot read is as good as lost, and the repair is not packed.

const (
	packedFormat = 6
	// maxBrief is the largest packed order that goes in datagrams. It holds about 500 keys.
	maxBrief = 2400
	// wholeFor is how long a peer that could not read a packed message is sent none.
	wholeFor = 2 * listLinger
)

type packing struct {
	// readsFrom is the least length of a log that is known to be in packedFormat, or 0. Whoever holds that much reads packed messages.
	readsFrom uint64
	// gone holds the lists of the entries that were lately accepted. Their keys are still members at the devices that lack those entries.
	gone []keyList
}

// dictionary finds keys among some members, and in some sorted lists.
func dictionary(members *roster.Roster, gone []keyList) keypack.Dictionary {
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
	if r.readsFrom == 0 && r.ledger.Roster().Format() >= packedFormat {
		r.readsFrom = r.length()
	}
	r.gone = slices.DeleteFunc(r.gone, func(list keyList) bool { return list.until <= r.now.Boot })
	wasMember := func(key wire.Key) bool { gone, _ := r.ledger.Roster().Removed(key); return gone.Name != "" }
	for _, n := range accepted[max(0, len(accepted)-maxOutcomes):] {
		if len(n.Removes) >= keypack.LeastList {
			r.gone = append(r.gone, keyList{keys: lists.Filter(n.Removes, wasMember), until: r.now.Boot + listLinger})
		}
	}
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
		r.askForWhole(from, kind)
		return errUnknownList
	}
	return r.dispatch(from, kind, slices.Concat(m.Before, wire.Encode(keys), m.After))
}

// formFor returns the shortest form that a link's peer reads, if its log has some length. l may be nil.
func (r *Replica) formFor(l *link, length uint64, m *outgoing) []byte {
	if reads := r.readsFrom != 0 && length >= r.readsFrom; !reads || l == nil || r.now.Boot < l.wholeUntil {
		return m.whole
	}
	if cut := m.without(l.list, r.lists[l.list].keys); cut != nil {
		return cut
	}
	l.list = cmp.Or(m.brings, l.list)
	if m.untried {
		m.packed, m.untried = packed(m.whole, r.dictionary()), false
	}
	if m.packed == nil {
		return m.whole
	}
	return m.packed
}

// briefOf returns an urgent message packed for datagrams, or nil if that would not help. A long list that has had time to spread is only named.
func briefOf(b chain.Bundle, members *roster.Roster, held keyLists) []byte {
	tooMany := func(o chain.Order) bool { return len(o.Keys) > maxBrief/2 }
	spread := func(o chain.Order) bool { return isLong(o) && held[listID(o.Keys)].spread }
	if members.Format() < packedFormat || !removesMany(&b) || anyOrder(b, tooMany) || anyOrder(b, spread) {
		return nil
	}
	if brief := packed(Frame(KindUrgent, b.EncodeUrgent()), dictionary(members, nil)); len(brief) <= maxBrief {
		return brief
	}
	return nil
}

// receivePacked takes a message of some kind in that form.
func (r *Replica) receivePacked(from wire.Key, kind Kind, payload []byte) error {
	whole, err := keypack.Unpack(payload, r.dictionary(), MaxMessage)
	if errors.Is(err, keypack.ErrUnknownKey) {
		r.askForWhole(from, kind)
		return fmt.Errorf("%w: %w", chain.ErrMissing, err)
	} else if err != nil {
		return err
	}
	return r.dispatch(from, kind, whole)
}

// askForWhole starts afresh each exchange that an unread message may have ended.
func (r *Replica) askForWhole(from wire.Key, kind Kind) {
	l := r.link(from)
	if l == nil { // a datagram, whose order the feed should hold too
		if l = r.link(r.feed); l == nil || kind != KindUrgent {
			return
		}
	}
	if kind == KindAnswer {
		l.answered(r.now.Boot, false)
		l.requeue(r.now.Boot)
	}
	if r.drawn == l {
		r.drawn = nil
	}
	l.offer, l.drawnUntil, l.unsure = offer{}, 0, true
	r.stir(l)
	r.send(l.peer, Frame(KindUnread, nil))
	r.summarise(l, true)
}

func (r *Replica) receiveUnread(from wire.Key) {
	if l := r.link(from); l != nil {
		l.wholeUntil = r.now.Boot + wholeFor
	}
}
