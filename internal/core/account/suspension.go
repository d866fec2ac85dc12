package account

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A Suspension is one spell of quarantine, as one device saw it. It is in no log, as no quorum decided it.
type Suspension struct {
	Device string   `json:"device" cbor:"1,keyasint"`
	Key    wire.Key `json:"key" cbor:"2,keyasint"`
	// Position is that of the device's newest entry when it began.
	Position uint64 `json:"position" cbor:"3,keyasint"`
	// By names every admin whose signature suspended the device at some time in it.
	By     []string `json:"by" cbor:"4,keyasint"`
	Reason string   `json:"reason,omitempty" cbor:"5,keyasint,omitempty"`
	// From and Until are by the device's clock.
	From  Moment `json:"from" cbor:"6,keyasint"`
	Until Moment `json:"until,omitzero" cbor:"7,keyasint,omitzero"`
	// End is empty while it lasts.
	End End `json:"end,omitempty" cbor:"8,keyasint,omitempty"`
	// Withdrew and Rejected are those of the removal when the device was released.
	Withdrew []string `json:"withdrew,omitempty" cbor:"9,keyasint,omitempty"`
	Rejected []string `json:"rejected,omitempty" cbor:"10,keyasint,omitempty"`
}

// An End says how a suspension ended.
type End string

// A device is let back in, or cut off for good.
const (
	Released End = "released"
	Removed  End = "removed"
)

// A Moment is a time in Unix milliseconds, which JSON gives as any other time.
type Moment int64

// Time returns the zero time for 0.
func (m Moment) Time() time.Time { return Instant(int64(m)) }

// MarshalJSON implements json.Marshaler.
func (m Moment) MarshalJSON() ([]byte, error) { return m.Time().MarshalJSON() }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Moment) UnmarshalJSON(data []byte) error {
	var t time.Time
	err := t.UnmarshalJSON(data)
	*m = Moment(t.UnixMilli())
	return err
}

// String says in a sentence what happened.
func (s Suspension) String() string {
	text := fmt.Sprintf("%s (key %s) was suspended by %s", s.Device, s.Key.Short(), strings.Join(s.By, ", "))
	switch s.End {
	case "":
		return text + ", and still is"
	case Removed:
		return text + ", until its removal at " + s.Until.Time().Format(time.RFC3339)
	}
	return text + ", and released at " + s.Until.Time().Format(time.RFC3339)
}

// Check refuses a suspension from another device that is not of key, or has anything but names where names belong.
func (s Suspension) Check(key wire.Key) error {
	badName := func(name string) bool { return roster.CheckName(name) != nil }
	known := slices.Contains([]End{"", Released, Removed}, s.End)
	if s.Key != key || !known || slices.ContainsFunc(slices.Concat(s.By, s.Withdrew, s.Rejected), badName) {
		return fmt.Errorf("%w: a suspension of %s", wire.ErrMalformed, s.Key.Short())
	}
	return nil
}

// spells is what is stored for one key, oldest first.
type spells struct {
	Version int          `cbor:"1,keyasint"`
	List    []Suspension `cbor:"2,keyasint"`
}

const (
	suspensionPrefix = "account/suspension/"
	// MaxSuspensions is how many of one key's are kept, since one admin can cause any number.
	MaxSuspensions = 100
)

// noteSuspensions brings the stored spells into line with the ledger.
func noteSuspensions(disk store.Reader, l *chain.Ledger, news chain.News, now time.Time, notes *store.Batch) error {
	keys := slices.Concat(l.Suspended(), news.Released)
	if len(news.Barred) > 0 {
		for _, err := range disk.Scan(suspensionPrefix) { // a bar can only end a spell, and most devices have noted none
			if err != nil {
				return err
			}
			keys = append(keys, news.Barred...)
			break
		}
	}
	for _, key := range keys {
		name := suspensionPrefix + key.String()
		s, err := read[spells](disk, name)
		if err != nil {
			return err
		}
		was := wire.Encode(s)
		if s.follow(l, key, Moment(now.UnixMilli())); len(s.List) > 0 && !bytes.Equal(was, wire.Encode(s)) {
			notes.Put(name, wire.Encode(s))
		}
	}
	return nil
}

func (s *spells) follow(l *chain.Ledger, key wire.Key, now Moment) {
	suspended, open := len(l.Suspenders(key)) > 0, len(s.List) > 0 && s.List[len(s.List)-1].End == ""
	if !suspended && !open {
		return
	}
	r := Now(l, key)
	if !open {
		begun := Suspension{Device: r.Device, Key: key, Position: l.Head().Header.Position, From: now}
		s.Version, s.List = version, append(s.List[max(0, len(s.List)+1-MaxSuspensions):], begun)
	}
	switch last := &s.List[len(s.List)-1]; {
	case suspended: // the order may come ahead of the entry that gives the reason
		last.By = slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.By, r.SuspendedBy))))
		last.Reason = cmp.Or(last.Reason, r.Reason)
	case l.Barred(key):
		last.End, last.Until = Removed, now
	default:
		last.End, last.Until, last.Withdrew, last.Rejected = Released, now, r.Withdrew, r.Rejected
	}
}

// SuspensionsOf returns those that a device has noted of one key, oldest first.
func SuspensionsOf(disk store.Reader, key wire.Key) ([]Suspension, error) {
	s, err := read[spells](disk, suspensionPrefix+key.String())
	return s.List, err
}

// Suspensions returns all that a device has noted, by Position and then oldest first.
func Suspensions(disk store.Reader) (map[uint64][]Suspension, error) {
	all := map[uint64][]Suspension{}
	for pair, err := range disk.Scan(suspensionPrefix) {
		if err != nil {
			return nil, err
		}
		s, err := wire.DecodeStored[spells](pair.Key, pair.Value, version)
		if err != nil {
			return nil, err
		}
		for _, each := range s.List {
			all[each.Position] = append(all[each.Position], each)
		}
	}
	for _, list := range all {
		lists.SortStable(list, func(a, b Suspension) int { return cmp.Compare(a.From, b.From) })
	}
	return all, nil
}
