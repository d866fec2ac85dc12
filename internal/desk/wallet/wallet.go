// Package wallet is the admin's tool as it runs in a browser. It keeps the key locked, verifies
// the log for itself, and signs through package signer. It does no I/O: the page stores the key
// and its vote record, and talks to the desk.
package wallet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/chain"
	"qmesh/internal/reports"
	"qmesh/internal/roster"
	"qmesh/internal/signer"
	"qmesh/internal/wire"
)

// A Wallet is one page's use of one key. Call Load first.
type Wallet struct {
	Key Locked

	ledger *chain.Ledger
	// shown holds what the page was given to show. Nothing else can be signed.
	shown map[wire.Hash]signer.Item
}

// Load verifies a device's snapshot. It skips the signatures that an earlier call returned as verified.
func (w *Wallet) Load(snapshot []byte, verified []wire.Hash) ([]wire.Hash, error) {
	b, err := chain.DecodeBundle(snapshot)
	if err != nil {
		return nil, err
	}
	if b.Log != w.Key.Log {
		return nil, fmt.Errorf("%w: this desk serves log %s, and your key was made for %s", wire.ErrForeign, b.Log.Short(), w.Key.Log.Short())
	}
	l, verified, err := signer.Verify(b, verified)
	if err == nil {
		w.ledger = l
	}
	return verified, err
}

func (w *Wallet) begin(key wire.Signer, record []byte) (*signer.Session, error) {
	r, err := w.Key.decodeRecord(record)
	if err != nil {
		return nil, err
	} else if w.ledger == nil {
		return nil, errors.New("the log has not been read yet")
	}
	return signer.Admin{Key: key, Record: r, Rand: rand.Reader, Now: time.Now()}.Begin(w.ledger), nil
}

// An Item is a signer's, with what the page needs to offer it.
type Item struct {
	signer.Item
	Hash wire.Hash `json:"hash"`
	// Removes lists the devices that it cuts off.
	Removes []Device `json:"removes"`
	// Wanted means that it lacks this admin's signature.
	Wanted bool `json:"wanted"`
	// Effects say how access would differ, and Conflicts what it would undo or be undone by.
	Effects   []string `json:"effects"`
	Conflicts []string `json:"conflicts"`
}

// A Device is a member, as an admin would recognise it.
type Device struct {
	Name     string   `json:"name"`
	Key      wire.Key `json:"key"`
	Networks []string `json:"networks"`
	Tags     []string `json:"tags"`
}

func device(r *roster.Roster, key wire.Key) Device {
	d := Device{Name: signer.DeviceName(r, key), Key: key}
	if m, ok := r.Member(key); ok {
		d.Networks, d.Tags = m.Networks, m.Tags
	}
	return d
}

// A View is what waits, removals first.
type View struct {
	// Admin is false until the key has been enrolled, and after it is retired.
	Admin bool     `json:"admin"`
	Notes []string `json:"notes"`
	Items []Item   `json:"items"`
}

// Look returns what waits for this key.
func (w *Wallet) Look(record []byte) (View, error) {
	s, err := w.begin(shut(w.Key.Public), record)
	if err != nil {
		return View{}, err
	}
	sit := s.Survey()
	v := View{Admin: s.IsAdmin() == nil, Notes: sit.Notes}
	conflicts := signer.Conflicts(w.ledger, sit.Waiting, sit.Waiting)
	for _, item := range sit.Waiting {
		offered := w.offer(s, item)
		for _, c := range conflicts[item.Hash()] {
			offered.Conflicts = append(offered.Conflicts, c.Text)
		}
		v.Items = append(v.Items, offered)
	}
	slices.SortStableFunc(v.Items, func(a, b Item) int { return min(len(b.Removes), 1) - min(len(a.Removes), 1) })
	return v, nil
}

func (w *Wallet) offer(s *signer.Session, item signer.Item) Item {
	if w.shown == nil {
		w.shown = map[wire.Hash]signer.Item{}
	}
	w.shown[item.Hash()] = item
	c, open := item.Change(), item.Stage != signer.Saved && item.UndoneBy == ""
	offered := Item{Item: item, Hash: item.Hash(), Wanted: open && !item.Rejected && (!item.Approved || s.Owes(item))}
	for _, key := range c.Remove {
		offered.Removes = append(offered.Removes, device(s.Saved(), key))
	}
	if open {
		offered.Effects, _ = signer.Preview(s.Saved(), c)
		offered.Effects = append(offered.Effects, s.Suspensions([]signer.Item{item})...)
	}
	return offered
}

// maxFound is how many devices a search returns.
const maxFound = 30

// Found is the first of the devices that match a search, by name.
type Found struct {
	Devices []Device `json:"devices"`
	Total   int      `json:"total"`
}

// Find returns the members that have each word of a query in their name, key, a network or a tag.
func (w *Wallet) Find(query string) (found Found) {
	words := strings.Fields(strings.ToLower(query))
	if w.ledger == nil || len(words) == 0 {
		return found
	}
	r := w.ledger.Roster()
	for m := range r.Members() {
		text := strings.Join(slices.Concat([]string{m.Name}, m.Networks, m.Tags), " ")
		lacks := func(word string) bool {
			return !strings.Contains(text, word) && (len(word) < len(m.Key.Short()) || !strings.HasPrefix(m.Key.String(), word))
		}
		if !slices.ContainsFunc(words, lacks) && !w.ledger.Barred(m.Key) {
			found.Devices = append(found.Devices, device(r, m.Key))
		}
	}
	slices.SortFunc(found.Devices, func(a, b Device) int { return strings.Compare(a.Name, b.Name) })
	found.Total, found.Devices = len(found.Devices), found.Devices[:min(len(found.Devices), maxFound)]
	return found
}

// Removal returns the item that removes a device: the one that waits, or else a new one.
func (w *Wallet) Removal(record []byte, key wire.Key, reason string) (Item, error) {
	s, err := w.begin(shut(w.Key.Public), record)
	if err != nil {
		return Item{}, err
	}
	if err := roster.CheckReason(reason); err != nil {
		return Item{}, err
	}
	item, err := s.Prepare(signer.Proposal{Change: roster.Change{Remove: []wire.Key{key}, Reason: reason}})
	if err != nil {
		return Item{}, err
	}
	return w.offer(s, item), nil
}

// A Decision names items that the page has shown.
type Decision struct {
	Approve []wire.Hash `json:"approve"`
	Reject  []wire.Hash `json:"reject"`
	// Dismiss names reports that were false alarms.
	Dismiss []wire.Hash `json:"dismiss"`
}

// Signed is the result of signing. Bundle may leave the browser only once Record is durable.
type Signed struct {
	Record     []byte   `json:"record"`
	Bundle     []byte   `json:"bundle"`
	Dismissals [][]byte `json:"dismissals"`
	// Held says why something approved could not be signed yet.
	Held string `json:"held"`
}

// Sign unlocks the key for one decision. The caller holds the record's lock.
func (w *Wallet) Sign(lock Lock, record []byte, d Decision) (Signed, error) {
	key, err := w.Key.unlock(lock)
	if err != nil {
		return Signed{}, err
	}
	s, err := w.begin(key, record)
	if err != nil {
		return Signed{}, err
	}
	var items []signer.Item
	for _, id := range slices.Concat(d.Approve, d.Reject) {
		item, ok := w.shown[id]
		if !ok {
			return Signed{}, fmt.Errorf("change %s was never shown", id.Short())
		}
		items = append(items, item)
	}
	for _, item := range items[len(d.Approve):] {
		if err := item.Rejectable(); err != nil {
			return Signed{}, err
		}
		s.Reject(item)
	}
	if err := s.Approve(items[:len(d.Approve)]...); err != nil {
		return Signed{}, err
	}
	result, err := s.Sign(signer.Options{})
	if err != nil {
		return Signed{}, err
	}
	signed := Signed{Record: w.Key.encodeRecord(s.Record)}
	if !result.Bundle.Empty() {
		signed.Bundle = result.Bundle.Encode()
	}
	for _, report := range d.Dismiss {
		dismissal, err := reports.Dismiss(w.ledger.Scope(), key, report)
		if err != nil {
			return Signed{}, err
		}
		signed.Dismissals = append(signed.Dismissals, wire.Encode(dismissal))
	}
	if result.Held != nil {
		signed.Held = result.Held.Error()
	}
	return signed, nil
}
