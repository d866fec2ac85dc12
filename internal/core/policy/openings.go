package policy

import (
	"encoding/binary"
	"time"
)

// Only its first packet says which end opened a TCP connection or a UDP session, and the rules depend on that. So a gate notes each, for the gate that follows a restart.

// An Opening says how a TCP connection or a UDP session began. It has a fixed size.
type Opening struct {
	_ struct{} `cbor:",toarray"`
	// Key holds the opener's address and the other end's, and then their ports.
	Key [12]byte
	// Holders are the members that had those addresses, and Alias is as in a flow.
	Holders [2][4]byte
	Alias   [4]byte
	// Silent is how long it had been silent, in seconds. For UDP it is how long it will surely have been after retellAfter, unless a later note comes.
	Silent uint32
	Stage  Stage
}

// A Stage is how far a TCP connection or a UDP session has got.
type Stage uint8

const (
	established Stage = iota
	// finished is by both ends, though their last segments may have to be sent again.
	finished
	unanswered
	// These two are UDP's.
	talking
	fellSilent
	// severed is established, but over, and its phone is yet to be told. The sixth release takes it for fellSilent.
	severed
)

const (
	// dnsPort's sessions are not noted, since each is one question and its answer.
	dnsPort = 53
	// retellAfter shows a partner and the next gate, which see none of its datagrams, that a UDP session goes on.
	retellAfter = 10 * time.Second
)

func (f *flow) stage() Stage {
	switch {
	case f.session:
		return talking
	case f.closed == both:
		return finished
	case !f.answered:
		return unanswered
	case f.owed && !f.allTold():
		return severed
	}
	return established
}

// noted reports whether the gate keeps a note of who opened f.
func (f *flow) noted() bool { return f.certain || f.session }

func (t tuple) encode() (key [12]byte) {
	copy(key[0:], t.src[:])
	copy(key[4:], t.dst[:])
	binary.BigEndian.PutUint16(key[8:], t.sport)
	binary.BigEndian.PutUint16(key[10:], t.dport)
	return key
}

// Talking reports whether the note is of a live UDP session. Whoever keeps such a note must add the time that passes to Silent.
func (o Opening) Talking() bool { return o.Stage == talking }

func (o Opening) tuple() tuple {
	key := tuple{[4]byte(o.Key[0:]), [4]byte(o.Key[4:]), binary.BigEndian.Uint16(o.Key[8:]), binary.BigEndian.Uint16(o.Key[10:]), TCP}
	if o.Stage == talking || o.Stage == fellSilent {
		key.proto = UDP
	}
	return key
}

// opening returns a note that is to be saved.
func (f *flow) opening(key tuple, now time.Duration) Opening {
	o := Opening{Key: key.encode(), Holders: [2][4]byte{f.opener, f.other}, Alias: f.alias, Stage: f.stage()}
	if f.session {
		last := f.carried
		if now < f.retell {
			last = f.retell
		}
		o.Silent = uint32(min(max(now+retellAfter-last, 0), otherIdle+retellAfter) / time.Second)
	} else if f.open() {
		o.Silent = uint32(max(tcpIdle-(f.expires-now), 0) / time.Second)
	}
	f.notedSilent = o.Silent > 0
	return o
}

// maxUnread bounds the notes that wait for a slow disk.
const maxUnread = 1 << 16

// A diary holds the notes that have not been taken yet. The zero value keeps none.
type diary struct {
	wake   func()
	unread []Opening
	// overrun is true if some were left out.
	overrun bool
}

func (d *diary) note(o Opening) {
	if d.wake == nil {
		return
	}
	if d.overrun = d.overrun || len(d.unread) == maxUnread; !d.overrun {
		d.unread = append(d.unread, o)
	}
	d.wake()
}

// rewrite has every note made afresh.
func (d *diary) rewrite() {
	if d.wake != nil {
		d.overrun = true
		d.wake()
	}
}

// Resume takes up the connections of an earlier gate's notes, given in order. From then on
// the gate calls wake, which must not block, whenever it has notes of its own.
// With ownStack, the connections of this device and its subnets had their ends in the last daemon, and are over.
func (g *Gate) Resume(notes []Opening, ownStack bool, now time.Duration, wake func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, o := range notes {
		f := o.flow(now)
		f.outlivedStack = ownStack
		g.table.insert(o.tuple(), f, now)
	}
	g.ownStack, g.table.diary.wake = ownStack, wake
}

func (o Opening) flow(now time.Duration) *flow {
	f := &flow{opener: o.Holders[0], other: o.Holders[1], alias: o.Alias, certain: true, resumed: true, ends: new([2]talker), expires: now + otherIdle}
	f.notedSilent = o.Silent > 0
	switch o.Stage {
	case established, severed:
		f.answered, f.owed, f.expires = true, o.Stage == severed, now+tcpIdle-time.Duration(o.Silent)*time.Second
	case finished:
		f.answered, f.closed = true, both
	case unanswered:
	case talking:
		return &flow{opener: f.opener, other: f.other, alias: f.alias, expires: f.expires + retellAfter, session: true, carried: now + retellAfter - time.Duration(o.Silent)*time.Second}
	default:
		return &flow{opener: f.opener} // it has expired
	}
	return f
}

// EndStack comes before a daemon aborts its own stack's connections. Their notes stay as they are, as if it had been killed.
func (g *Gate) EndStack() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stackEnding = true
}

// Notes returns those that have been made since it was last called. With afresh, or if
// some have been lost, it returns one for each connection instead, and whole is true.
func (g *Gate) Notes(afresh bool, now time.Duration) (notes []Opening, whole bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.table.sweep(now)
	return g.table.read(&g.table.diary, afresh, now)
}

func (t *flowTable) note(o Opening) {
	t.diary.note(o)
	t.mirror.note(o)
}

func (t *flowTable) read(d *diary, afresh bool, now time.Duration) (notes []Opening, whole bool) {
	notes, whole = d.unread, afresh || d.overrun
	if d.unread, d.overrun = nil, false; !whole {
		return notes, false
	}
	notes = nil
	for key, f := range t.flows {
		if f.noted() && now < f.expires {
			notes = append(notes, f.opening(key, now))
		}
	}
	return notes, true
}
