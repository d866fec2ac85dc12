package receipt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
)

const roamer = "clinic-2-device-1"

// A purge is a mesh of two clinics that bars lists of keys.
type purge struct {
	*mesh
	removals [][]wire.Key
	// seen holds the keys from which the roamer has accepted a packet, and offered the bytes of its offers.
	seen    []wire.Key
	offered int
}

func newPurge(t *testing.T, format uint64) *purge {
	p := &purge{mesh: newMesh(t, chaintest.Clinics(2, 3), twoClinics...)}
	p.Org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Format: format, Devices: chaintest.Clinics(2, 3)})
	for _, c := range p.services {
		c.scope = p.Scope
	}
	p.tamper = func(l *packet) bool {
		if l.from == p.Key(roamer) && l.Offer != nil {
			p.offered += len(wire.Encode(l.Message))
		}
		return true
	}
	return p
}

func (p *purge) removedWith(key wire.Key) []wire.Key {
	if i := slices.IndexFunc(p.removals, func(keys []wire.Key) bool { return lists.Has(keys, key) }); i >= 0 {
		return p.removals[i]
	}
	return nil
}

func (p *purge) remove(count int) (keys []wire.Key) {
	for i := range count {
		keys = append(keys, wire.Key(wire.Digest("test", fmt.Sprint(len(p.removals), " ", i))))
	}
	keys = lists.SortedSet(keys)
	p.removals = append(p.removals, keys)
	return keys
}

// hear has every device bar some keys in one update.
func (p *purge) hear(keys []wire.Key) {
	for device, c := range p.services {
		times := func(key wire.Key) Times {
			t := Times{Barred: 1_800_000_009_000, Started: 1_800_000_000_000}
			if device == p.Key(roamer) && slices.Contains(p.seen, key) {
				t.Last = 1_800_000_005_000
			}
			return t
		}
		barred := func(key wire.Key) bool { return p.removedWith(key) != nil }
		c.Update(Facts{Roster: p.Head.Roster, Barred: barred, RemovedWith: p.removedWith, Times: times}, keys)
		c.Synced(p.now)
	}
}

// leave lets the devices make their offers, and turns the roamer off.
func (p *purge) leave() {
	p.inquireAbout(wire.Key{}, 2*time.Second)
	delete(p.services, p.Key(roamer))
}

// proof returns the roamer's receipt for a key, if the asker gets one.
func (p *purge) proof(key wire.Key) (Signed, bool) {
	r := p.inquireAbout(key, 2*time.Second)
	if len(p.refused) > 0 {
		p.t.Fatal(p.refused)
	}
	i := slices.IndexFunc(r.Receipts, func(s Signed) bool { return s.Key == p.Key(roamer) })
	if i < 0 {
		return Signed{}, false
	}
	return r.Receipts[i], true
}

func TestOneReceiptProvesEveryKeyOfALargeRemoval(t *testing.T) {
	for _, count := range []int{1, 300, 5000} {
		before, p := newPurge(t, listFormat-1), newPurge(t, listFormat)
		before.hear(before.remove(count))
		before.leave()
		keys := p.remove(count)
		p.hear(keys)
		p.leave()
		if t.Logf("%d keys: %d bytes, and %d in format %d", count, p.offered, before.offered, listFormat-1); p.offered > 200 {
			t.Errorf("%d keys cost %d bytes", count, p.offered)
		}
		for _, key := range []wire.Key{keys[0], keys[count/2], keys[count-1]} {
			if _, ok := p.proof(key); !ok {
				t.Errorf("nothing proves one of %d keys", count)
			}
		}
	}
}

func TestATheftsReceiptIsOfferedBehindALargeRemoval(t *testing.T) {
	for _, format := range []uint64{listFormat - 1, listFormat} {
		p := newPurge(t, format)
		p.hear(p.remove(2000))
		theft := p.remove(1)
		p.hear(theft)
		p.leave()
		if s, ok := p.proof(theft[0]); !ok || s.List != (Listing{}) {
			t.Errorf("in format %d it gives %+v", format, s)
		}
	}
}

func TestATheftsReceiptIsOfferedThoughItComesWithALargeRemoval(t *testing.T) {
	p := newPurge(t, listFormat)
	many, theft := p.remove(2000), p.remove(1)
	p.hear(slices.Concat(many, theft))
	p.leave()
	if _, ok := p.proof(theft[0]); !ok {
		t.Error("nothing proves it")
	}
}

// The previous release refuses a whole message for a receipt that it cannot read.
func TestNoListIsSignedWhileThePreviousReleaseReadsTheLog(t *testing.T) {
	p := newPurge(t, listFormat-1)
	keys := p.remove(300)
	p.hear(keys)
	p.leave()
	if s, ok := p.proof(keys[0]); !ok || s.List != (Listing{}) {
		t.Errorf("it gives %+v", s)
	}
}

func TestAListsReceiptHidesNoPacket(t *testing.T) {
	for _, talkers := range []int{1, maxSeen, maxSeen + 1} {
		p := newPurge(t, listFormat)
		keys := p.remove(300)
		p.seen = keys[300-talkers:]
		p.hear(keys)
		p.leave()
		if s, ok := p.proof(keys[299]); !ok || s.Times.Last == 0 {
			t.Errorf("with %d that it heard from, it gives %+v", talkers, s)
		}
		if s, ok := p.proof(keys[0]); !ok || s.Times.Last != 0 {
			t.Errorf("with %d that it heard from, another key has %+v", talkers, s)
		}
	}
}

func TestAListsReceiptStandsForNoOtherKey(t *testing.T) {
	p := newPurge(t, listFormat)
	keys := p.remove(300)
	p.seen = keys[:1]
	p.hear(keys)
	p.leave()
	s, _ := p.proof(keys[1])
	if s, err := wire.Decode[Signed](wire.Encode(s)); err != nil || len(Verify(p.Scope, keys[1], []Signed{s})) != 1 {
		t.Fatalf("it does not verify: %v", err)
	}
	leftOut, hidden, other := s, s, newList(append(slices.Clone(keys[1:]), wire.Key{0xff, 0xff, 0xff}))
	leftOut.List.Path = newList(keys).path(keys[0])
	hidden.List = Listing{Root: s.List.Root, Path: leftOut.List.Path}
	moved := s
	moved.List.Root, moved.List.Path = other.root, other.path(other.keys[299])
	for name, forged := range map[string]struct {
		key wire.Key
		Signed
	}{
		"a key on no list": {wire.Key{1}, s}, "a key that it left out": {keys[0], leftOut},
		"that key, with the exception hidden": {keys[0], hidden}, "a key on another list": {other.keys[299], moved},
	} {
		if len(Verify(p.Scope, forged.key, []Signed{forged.Signed})) > 0 {
			t.Errorf("it stands for %s", name)
		}
	}
}

func TestAFullBatchOfListsReceiptsFitsADirectMessage(t *testing.T) {
	const maxDirect = 32 << 10
	s := Signed{Times: Times{Barred: 1 << 41, Started: 1 << 41}, List: Listing{Root: wire.Hash{1}, Seen: string(make([]byte, maxSeen*hintSize)), Path: string(make([]byte, 600))}}
	receipts := slices.Repeat([]Signed{s}, maxList)
	if size := len(wire.Encode(Message{Batch: &Batch{Receipts: Pack(receipts)}})); size > maxDirect-100 || !slices.Equal(Unpack(Pack(receipts)), receipts) {
		t.Errorf("it takes %d bytes, or loses a path", size)
	}
}
