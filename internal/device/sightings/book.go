// Package sightings says when each device was last seen, and which release it runs. Each gateway
// keeps a Book of the devices around it, and a voucher gathers the books when somebody asks. The package is pure.
package sightings

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"
	"unicode/utf8"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

const (
	// MaxRelease bounds a release's name.
	MaxRelease = 48
	// pageRows keeps a page within a datagram.
	pageRows = 250
	// longestStep is the most that one Advance counts. A gateway that took longer was not looking.
	longestStep = 2 * time.Minute
	// Cover is how far ahead a saved book allows for further sightings of the devices that are around.
	Cover = time.Hour
	// CheckInEvery is how often a running daemon calls its gateway.
	CheckInEvery = 24 * time.Hour
)

// An ID is a member's address as a number. The log never gives an address twice.
type ID uint32

// IDOf returns a member's ID.
func IDOf(m *roster.Member) ID {
	a := m.Addr.As4()
	return ID(a[0])<<24 | ID(a[1])<<16 | ID(a[2])<<8 | ID(a[3])
}

func (id ID) addr() netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(id))))
}

// A Row is what one gateway knows of one device.
type Row struct {
	_  struct{} `cbor:",toarray"`
	ID ID
	// Seen is in Unix seconds by the vouchers' date, or 0 for never.
	Seen int64
	// Silence is how many seconds the gateway has looked without a break since then, or else since it began to expect the device.
	// A break starts it again, since the device may have been used meanwhile. A Page leaves out
	// its last CheckInEvery, unless the device was last on the gateway's LAN, where any use shows.
	Silence uint32
	Release string
	// LostUntil, unless it is 0, is the date up to which a crash or a restore may have lost later sightings.
	LostUntil int64
}

// A Book is one gateway's rows. A crash must not make a device look unseen, so the saved book says of each device that
// is around that it may be seen again within Cover. A sighting which the saved book does not cover makes a save Due.
type Book struct {
	rows map[ID]*Row
	// sorted holds the rows' IDs in order, or is nil if they have changed.
	sorted []ID
	// near holds the devices that were last on this LAN, and the gateway's phones. The others only check in.
	near map[ID]bool
	// counted is the reading of the running time up to which silences have been counted.
	counted time.Duration
	// date is that of the last Advance. covered has each row's LostUntil in the saved book.
	date    int64
	covered map[ID]int64
	due     bool
}

const version = 1

type stored struct {
	Version int   `cbor:"1,keyasint"`
	Rows    []Row `cbor:"2,keyasint,omitempty"`
	// Sum is a digest of Rows.
	Sum  wire.Hash `cbor:"3,keyasint"`
	Near []ID      `cbor:"4,keyasint,omitempty"`
}

// Open resumes what Encode returned. If that is missing or damaged the book starts empty, and so calls no device unseen.
func Open(saved []byte, running time.Duration) *Book {
	b := &Book{rows: map[ID]*Row{}, near: map[ID]bool{}, counted: running}
	if s, err := wire.DecodeStored[stored]("sightings", saved, version); err == nil && s.Sum == wire.Digest("sightings/1", s.Rows) {
		for i := range s.Rows {
			s.Rows[i].Silence = 0
			b.rows[s.Rows[i].ID] = &s.Rows[i]
		}
		maps.Copy(b.near, lists.Set(s.Near))
	}
	return b
}

// Restored notes that the saved book was a copy, which may lack any sighting up to now.
func (b *Book) Restored() {
	for _, row := range b.rows {
		row.LostUntil, b.due = math.MaxInt64, true
	}
}

// Due reports whether the saved book is missing, or would call a device unseen that this one does not.
func (b *Book) Due() bool { return b.due }

// Unsaved notes that the disk did not take the book.
func (b *Book) Unsaved() { b.due = true }

// Checkpoint is Encode for a gateway that goes on looking.
func (b *Book) Checkpoint() []byte {
	rows, cover := b.after(0, len(b.rows)), int64(Cover.Seconds())
	b.covered, b.due = map[ID]int64{}, false
	for i := range rows {
		if row := &rows[i]; row.Seen > b.date-cover {
			row.LostUntil = max(row.LostUntil, b.date+cover)
			b.covered[row.ID] = b.date + cover
		}
	}
	return b.encode(rows)
}

// Encode returns the book for the disk as the gateway stops, or nil if it is empty.
func (b *Book) Encode() []byte { return b.encode(b.after(0, len(b.rows))) }

func (b *Book) encode(rows []Row) []byte {
	if len(rows) == 0 {
		return nil
	}
	return wire.Encode(stored{version, rows, wire.Digest("sightings/1", rows), slices.Sorted(maps.Keys(b.near))})
}

// Advance lengthens every silence, up to a reading of clock.Time.Boot and the date at that moment.
func (b *Book) Advance(running time.Duration, date time.Time) {
	if b.date == 0 { // the last run has lost nothing that happens from now on
		for _, row := range b.rows {
			row.LostUntil = min(row.LostUntil, date.Unix())
		}
	}
	b.date = date.Unix()
	if elapsed := (running - b.counted).Truncate(time.Second); elapsed > 0 {
		b.counted += elapsed
		for _, row := range b.rows {
			row.Silence += uint32(elapsed.Seconds())
		}
		if elapsed > longestStep {
			b.Interrupt()
		}
	}
}

// Interrupt starts every silence again, since the gateway could see nothing for a while.
func (b *Book) Interrupt() {
	for _, row := range b.rows {
		row.Silence = 0
	}
}

// CutOff starts again the silence of each device that is not near, since its check-in cannot arrive.
func (b *Book) CutOff() {
	for id, row := range b.rows {
		if !b.near[id] {
			row.Silence = 0
		}
	}
}

// Place notes whether a member is on this gateway's LAN.
func (b *Book) Place(m *roster.Member, near bool) {
	if id := IDOf(m); near {
		b.near[id] = true
	} else if b.near[id] {
		delete(b.near, id)
		b.due = true
	}
}

func (b *Book) row(id ID) *Row {
	if b.rows[id] == nil {
		b.rows[id], b.sorted = &Row{ID: id}, nil
	}
	return b.rows[id]
}

// Saw notes that a member is running. release is empty if it has not said. One that is not text could not be read back, so it is left out.
func (b *Book) Saw(m *roster.Member, date time.Time, release string) {
	if !utf8.ValidString(release) {
		release = ""
	}
	row := b.row(IDOf(m))
	row.Seen, row.Silence, row.Release = date.Unix(), 0, cmp.Or(release, row.Release)
	row.LostUntil, b.due = 0, b.due || row.Seen > b.covered[row.ID]
}

// Follow starts to count the silence of each member that this gateway answers for, and forgets the removed.
func (b *Book) Follow(d Duties, self wire.Key) {
	ours := map[ID]bool{}
	for m := range d.mayFallTo(self) {
		if slices.Contains(d.Gateways(m), self) {
			ours[IDOf(m)] = true
			b.row(IDOf(m))
			if m.Phone() {
				b.Place(m, true)
			}
		}
	}
	removed := func(id ID) bool {
		if ours[id] {
			return false
		}
		_, member := d.v.Roster.ByAddr(id.addr())
		return !member
	}
	b.sorted = nil
	maps.DeleteFunc(b.rows, func(id ID, _ *Row) bool { return removed(id) })
	maps.DeleteFunc(b.near, func(id ID, _ bool) bool { return removed(id) })
	for id, row := range b.rows {
		if !ours[id] { // it has had no reason to call here, should it become this gateway's
			row.Silence = 0
		}
	}
}

// after returns the first n rows after an ID.
func (b *Book) after(id ID, n int) []Row {
	if b.sorted == nil {
		b.sorted = slices.Sorted(maps.Keys(b.rows))
	}
	from, held := slices.BinarySearch(b.sorted, id)
	if held {
		from++
	}
	return lists.Map(b.sorted[from:min(from+n, len(b.sorted))], func(next ID) Row { return *b.rows[next] })
}

// told is after, without the time in which a device's use need not have shown yet.
func (b *Book) told(after ID, n int) []Row {
	rows := b.after(after, n)
	for i, row := range rows {
		if !b.near[row.ID] {
			rows[i].Silence -= min(row.Silence, uint32(CheckInEvery.Seconds()))
		}
	}
	return rows
}

// A Request asks for the rows after an ID.
type Request struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
	After ID
}

// A Page is a gateway's signed answer to a Request.
type Page struct {
	_    struct{} `cbor:",toarray"`
	Rows []Row
	More bool
	Sig  wire.Sig
}

func (p Page) message(scope wire.Scope, q Request) []byte {
	type answer struct {
		_       struct{} `cbor:",toarray"`
		Request Request
		Page    Page
	}
	p.Sig = wire.Sig{}
	return wire.Message(scope, "sightings/1", answer{Request: q, Page: p})
}

// Page answers a request.
func (b *Book) Page(scope wire.Scope, gateway wire.Signer, q Request) (p Page, err error) {
	rows := b.told(q.After, pageRows+1)
	p.Rows, p.More = rows[:min(len(rows), pageRows)], len(rows) > pageRows
	p.Sig, err = gateway.Sign(p.message(scope, q))
	return p, err
}

// Answers reports whether the page is a gateway's answer to a request.
func (p Page) Answers(scope wire.Scope, gateway wire.Key, q Request) bool {
	sized := len(p.Rows) == pageRows || len(p.Rows) < pageRows && !p.More
	long := slices.ContainsFunc(p.Rows, func(r Row) bool { return len(r.Release) > MaxRelease })
	return sized && !long && scope.Verify(wire.Claim{Key: gateway, Message: p.message(scope, q), Sig: p.Sig})
}
