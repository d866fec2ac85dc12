package desk

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// A state is all that the page shows. The page keeps nothing from one to the next.
type state struct {
	Warnings []string     `json:"warnings"`
	Cards    []card       `json:"cards"`
	Found    wallet.Found `json:"found"`
}

type card struct {
	wallet.Card
	// CutOff is nil until a removal's receipts have been counted.
	CutOff *cutOff `json:"cut_off,omitempty"`
}

// A memo saves reading the membership, and laying out the cards, again while nothing has changed.
type memo struct {
	mu       sync.Mutex
	snapshot wire.Hash
	ledger   *chain.Ledger
	inputs   wire.Hash
	table    *wallet.Table
	removed  []account.Removal
}

// ledger returns what the device holds now, on its word. The browser verifies it before it signs.
func (d *Desk) ledger(ctx context.Context) (*chain.Ledger, error) {
	data, err := d.cfg.Device.Export(ctx, api.Signing)
	if err != nil {
		return nil, err
	}
	d.memo.mu.Lock()
	defer d.memo.mu.Unlock()
	if sum := wire.Hash(sha256.Sum256(data)); sum != d.memo.snapshot {
		b, err := chain.DecodeBundle(data)
		if err != nil {
			return nil, err
		}
		l, err := chain.Load(b, func([]wire.Claim) bool { return true })
		if err != nil {
			return nil, err
		}
		d.memo.snapshot, d.memo.ledger = sum, l
	}
	return d.memo.ledger.Clone(), nil
}

// state answers for the ledger that serves has just read. With "remove" it shows only that device's card, and
// otherwise what waits, with the card of "id" or "device" first, and the members that match "find".
func (d *Desk) state(w http.ResponseWriter, r *http.Request, admin wire.Key) error {
	status, err := d.cfg.Device.Status(r.Context())
	if err != nil {
		return err
	}
	s, l, err := d.lay(r, admin)
	if err != nil {
		return err
	}
	if d.alone(status, l) {
		s.Warnings = append(s.Warnings, "Your desk is cut off from the other clinics. It may have missed changes, and what you sign waits here until it is back. Tell your IT lead.")
	}
	if err := d.cfg.Site.Trouble(); err != nil {
		s.Warnings = append(s.Warnings, "Tell your IT lead: "+err.Error()+".")
	}
	for i := range s.Cards {
		if c := &s.Cards[i]; c.Vetted {
			d.vet(c, l)
		} else if c.Removed && c.Device != nil {
			c.CutOff = d.receipts(c.Device.Key)
		}
	}
	s.Found = wallet.Find(l, r.FormValue("find"))
	data, err := json.Marshal(s)
	return unlessHeld(w, r, data, err)
}

func (d *Desk) lay(r *http.Request, admin wire.Key) (s state, l *chain.Ledger, err error) {
	open, err := d.cfg.Device.Reports(r.Context())
	if err != nil {
		return s, nil, err
	}
	v, err := d.pairingDir.vault(admin)
	if err != nil {
		return s, nil, err
	}
	var reports []wallet.Report
	for _, report := range open {
		reports = append(reports, wallet.Report{Hash: report.Hash, Device: report.Key, Grounds: report.Grounds()})
	}
	m := &d.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	if inputs := wire.Digest("table/1", [][]byte{m.snapshot[:], v.Record, wire.Encode(reports)}); inputs != m.inputs {
		if m.table, err = wallet.Lay(m.ledger, admin, v.Record, reports); err == nil {
			m.removed, err = d.recentlyRemoved(r.Context())
		}
		if m.inputs = inputs; err != nil {
			m.inputs = wire.Hash{}
			return s, nil, err
		}
	}
	for _, c := range m.choose(r) {
		s.Cards = append(s.Cards, card{Card: c})
	}
	s.Warnings = slices.Clone(m.table.Notes)
	return s, m.ledger.Clone(), nil
}

// choose picks and orders the cards that a page asks for.
func (m *memo) choose(r *http.Request) []wallet.Card {
	cards := slices.Clone(m.table.Cards)
	find := func(key wire.Key) int {
		return slices.IndexFunc(cards, func(c wallet.Card) bool { return c.Name == key.String() })
	}
	for _, told := range m.removed {
		if find(told.Key) < 0 && m.ledger.Barred(told.Key) { // the log may be newer than the ledger
			cards = append(cards, m.table.Logged(told))
		}
	}
	var key wire.Key
	if key.UnmarshalText([]byte(r.FormValue("remove"))) == nil {
		if i := find(key); i >= 0 {
			return cards[i : i+1]
		}
		return []wallet.Card{m.table.Removal(key, r.FormValue("reason"))}
	}
	if key.UnmarshalText([]byte(r.FormValue("device"))) == nil && m.ledger.Barred(key) && find(key) < 0 {
		cards = append(cards, m.table.Removal(key, ""))
	}
	place := func(c wallet.Card) int {
		named := c.Name == r.FormValue("device") || c.ID != "" && c.ID == r.FormValue("id")
		return slices.Index([]bool{named, c.Urgent, c.Removed, true}, true)
	}
	slices.SortStableFunc(cards, func(a, b wallet.Card) int { return place(a) - place(b) })
	return cards
}

// recentlyRemoved returns the last few devices that the log has removed in the past days, newest first.
func (d *Desk) recentlyRemoved(ctx context.Context) (removals []account.Removal, err error) {
	const entries, most, lately = 64, 5, 72 * time.Hour
	logged, err := d.cfg.Device.Log(ctx, api.LogQuery{Last: true, Limit: entries})
	for _, entry := range slices.Backward(logged) {
		for _, c := range entry.Changes {
			if time.Since(entry.Time) < lately {
				removals = append(removals, c.Removals...)
			}
		}
	}
	return removals[:min(len(removals), most)], err
}
