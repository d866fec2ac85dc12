package desk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// A state is all that the page shows. The page keeps nothing from one to the next.
type state struct {
	// Signer is the greeting's, for a page that has slept through an upgrade.
	Signer string `json:"signer"`
	// Agent is the greeting's too, and changes when the agent's key takes the place of the browser's.
	Agent    bool     `json:"agent,omitempty"`
	Warnings []string `json:"warnings"`
	// Asides go under the cards, folded.
	Asides []string `json:"asides,omitempty"`
	// Alone is set while the desk is cut off, and says so.
	Alone string `json:"alone,omitempty"`
	Cards []card `json:"cards"`
	Found found  `json:"found"`
	// Owed casts the votes that decided changes wait for. An open page taps it by itself, once for each Read.
	Owed *wallet.Tap `json:"owed,omitempty"`
	// Waits means that some change has yet to be logged, whichever cards the page asked for.
	Waits bool `json:"waits,omitempty"`
	// Position is that of the head, and Restored means that the device may have lost a newer one.
	Position uint64 `json:"position"`
	Restored bool   `json:"restored,omitempty"`
	// Fates says what has come of each answer that the page has named.
	Fates []fate `json:"fates,omitempty"`

	table *wallet.Table
}

type card struct {
	wallet.Card
	// CutOff is nil until a removal's receipts have been counted.
	CutOff *cutOff `json:"cut_off,omitempty"`
	// Uncounted says why they never will be.
	Uncounted string `json:"uncounted,omitempty"`
}

// A memo saves reading the membership, and laying out the cards, again while nothing has changed.
type memo struct {
	mu       sync.Mutex
	snapshot wire.Hash
	ledger   *chain.Ledger
	inputs   wire.Hash
	table    *wallet.Table
	removed  []loggedRemoval
	// owners holds those of the devices on the cards, since the log forgets the owner of a device that it removes.
	owners map[wire.Key]string
	// checking is held by whoever checks a table's cards in the background.
	checking sync.Mutex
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
		l, err := follow(d.memo.ledger, b)
		if err != nil {
			return nil, err
		}
		d.memo.snapshot, d.memo.ledger = sum, l
	}
	return d.memo.ledger.Clone(), nil
}

// state answers for the ledger that seatOf has just read. With "remove" it shows only that device's card, and
// otherwise what waits, with the card of "id" or "device" first, and the members that match "find".
func (d *Desk) state(w http.ResponseWriter, r *http.Request) error {
	seat, err := d.seatOf(r)
	if err != nil {
		return err
	}
	status, err := d.cfg.Device.Status(r.Context())
	if err != nil {
		return err
	}
	s, l, err := d.lay(r, seat)
	if err != nil {
		return err
	}
	s.Alone = d.isolation(status, l)
	if err := d.cfg.Site.Trouble(); err != nil {
		s.Warnings = append(s.Warnings, "Tell your IT lead: "+err.Error()+".")
	}
	for i := range s.Cards {
		d.annotate(&s.Cards[i], l, s.Alone != "")
	}
	s.Position, s.Restored = l.Head().Header.Position, status.Restored
	if s.Agent = seat.atAgent; !s.Agent {
		d.mindRestores(r, &s, seat.key())
	} else if r.FormValue("remove") == "" && s.table.OwesAProposal() { // an agent does the rest by itself
		s.Cards = append(s.Cards, card{Card: wallet.Rotation()})
	}
	s.Signer, s.Found = d.signerTag(), find(l, r.FormValue("find"))
	s.Fates = d.fates(r.Context(), r.Form["answer"], s.table, l.Head().Header.Position, s.Alone != "")
	data, err := json.Marshal(s)
	return unlessHeld(w, r, data, err)
}

// recentEntries is how far back a desk looks in the log.
const recentEntries = 64

// annotate adds to a card what only the desk can know.
func (d *Desk) annotate(c *card, l *chain.Ledger, alone bool) {
	if c.Vetted {
		d.vet(c, l)
	}
	if c.ByCode && c.Approve != nil {
		d.vetCodes(c, l)
	}
	if slices.Contains(c.Removes, d.device) && !l.Barred(d.device) {
		c.Warnings = append(slices.Clip(c.Warnings), "This removes your desk's own machine. This page then stops working until your IT lead has given you a new desk.")
	}
	if alone && (c.Answered || c.Removed && c.ID != "") {
		c.Status = append(slices.Clip(c.Status), "Your answer may not have left your desk, or reached every clinic. Until it has, the other clinics go by what they heard before.")
	}
	switch {
	case !c.Removed || c.Device == nil:
	case l.Barred(d.device):
		c.Uncounted = "Your desk has been removed, so it cannot count the devices that have cut it off."
	default:
		c.CutOff = d.receipts(c.Device.Key)
	}
}

// redeliver hands over what the vault took just before the daemon or the desk stopped. The cards count it already.
func (d *Desk) redeliver(ctx context.Context, t *wallet.Table) error {
	if t.Undelivered.Empty() {
		return nil
	}
	err := d.deliver(ctx, deposit{Bundle: t.Undelivered.Encode()})
	if refused(err) {
		t.Notes = append(t.Notes, fmt.Sprintf("Part of what you signed is shown here and does not count, because your desk refuses it: %s. Tell your IT lead.", wallet.Plainly(err)))
		return nil
	}
	return err
}

// Reports returns a daemon's reports as a table takes them.
func Reports(open []api.Report) []wallet.Report {
	return lists.Map(open, func(r api.Report) wallet.Report {
		return wallet.Report{Hash: r.Hash, Device: r.Key, Grounds: r.Grounds()}
	})
}

func (d *Desk) lay(r *http.Request, seat seat) (s state, l *chain.Ledger, err error) {
	open, err := d.cfg.Device.Reports(r.Context())
	if err != nil {
		return s, nil, err
	}
	admin, err := d.whose(seat)
	if err != nil {
		return s, nil, err
	}
	spared, err := d.cfg.Device.Spared(r.Context(), admin.Key)
	if err != nil {
		return s, nil, err
	}
	reports, m := Reports(open), &d.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	if inputs := wire.Digest("table/1", [][]byte{m.snapshot[:], admin.Record, wire.Encode(reports), wire.Encode(spared)}); inputs != m.inputs {
		table, err := wallet.LayRemovals(m.ledger, admin, reports, spared...)
		if err == nil {
			m.table, err = table, d.redeliver(r.Context(), table)
		}
		if err == nil {
			m.removed, err = d.recentlyRemoved(r.Context())
		}
		var checked <-chan struct{}
		if err == nil {
			checked, err = m.startChecks(m.table)
		}
		if m.inputs = inputs; err != nil {
			m.inputs = wire.Hash{}
			return s, nil, err
		}
		m.keepOwners()
		m.awaitChecks(r.Context(), checked)
	}
	for _, c := range m.choose(r) {
		if c.Device != nil && c.Device.Owner == "" {
			c.Device = new(*c.Device)
			c.Device.Owner = m.owners[c.Device.Key]
		}
		s.Cards = append(s.Cards, card{Card: c})
	}
	s.Waits = slices.ContainsFunc(m.table.Cards, func(c wallet.Card) bool { return c.ID != "" })
	if m.table.Owes && !admin.AtAgent {
		s.Owed = &wallet.Tap{Votes: true, Read: m.snapshot}
	}
	s.table = m.table
	s.Warnings, s.Asides = slices.Clone(m.table.Notes), m.table.Asides
	if r.FormValue("remove") != "" && s.Cards == nil {
		s.Warnings = append(s.Warnings, "This link names no device that your desk knows. Go back, and search for the device by name.")
	}
	return s, m.ledger.Clone(), nil
}

func (m *memo) keepOwners() {
	owners := map[wire.Key]string{}
	for _, r := range m.removed {
		owners[r.Key] = m.owners[r.Key]
	}
	for _, c := range m.table.Cards {
		if d := c.Device; d != nil {
			owners[d.Key] = cmp.Or(d.Owner, m.owners[d.Key])
		}
	}
	m.owners = owners
}

// choose picks and orders the cards that a page asks for.
func (m *memo) choose(r *http.Request) []wallet.Card {
	cards := slices.Clone(m.table.Cards)
	find := func(key wire.Key) int {
		return slices.IndexFunc(cards, func(c wallet.Card) bool { return c.Name == key.String() })
	}
	for _, told := range m.removed {
		if find(told.Key) < 0 && m.ledger.Barred(told.Key) { // the log may be newer than the ledger
			cards = append(cards, m.table.Logged(told.Removal))
		}
	}
	var key wire.Key
	if named := r.FormValue("remove"); named != "" {
		if key.UnmarshalText([]byte(named)) != nil || find(key) < 0 && !m.ledger.Roster().Has(key) && !m.ledger.Barred(key) {
			return nil
		}
		reason := r.FormValue("reason")
		if i := find(key); i >= 0 && (reason == "" || cards[i].ID != "" || cards[i].Removed) { // a proposal has its reason
			if reason != "" && !cards[i].Removed && !slices.Contains(cards[i].Reasons, reason) {
				cards[i].Status = append(slices.Clip(cards[i].Status), "This removal was proposed already, so the reason that you typed is not logged.")
			}
			return cards[i : i+1]
		}
		return []wallet.Card{m.table.Removal(key, reason)}
	}
	if key.UnmarshalText([]byte(r.FormValue("device"))) == nil && m.ledger.Barred(key) && find(key) < 0 {
		cards = append(cards, m.table.Removal(key, ""))
	}
	place := func(c wallet.Card) int {
		named := c.Name == r.FormValue("device") || c.ID != "" && c.ID == r.FormValue("id")
		news := c.Removed && (c.ID != "" || m.justLogged(c))
		return slices.Index([]bool{named, c.Urgent, news, !c.Removed, true}, true)
	}
	const past = 4
	for i := range cards {
		cards[i].Past = place(cards[i]) == past
	}
	lists.SortStable(cards, func(a, b wallet.Card) int { return place(a) - place(b) })
	return cards
}

type loggedRemoval struct {
	account.Removal
	logged time.Time
}

// justLogged reports whether a card is of the newest removal, for as long as its admins may be watching it spread.
func (m *memo) justLogged(c wallet.Card) bool {
	const watched = 10 * time.Minute
	return len(m.removed) > 0 && c.Name == m.removed[0].Key.String() && time.Since(m.removed[0].logged) < watched
}

// recentlyRemoved returns the last few devices that the log has removed in the past days, newest first.
func (d *Desk) recentlyRemoved(ctx context.Context) (removals []loggedRemoval, err error) {
	const most, lately = 5, 72 * time.Hour
	logged, err := d.cfg.Device.Log(ctx, api.LogQuery{Last: true, Limit: recentEntries})
	for _, entry := range slices.Backward(logged) {
		for _, c := range entry.Changes {
			for _, r := range c.Removals {
				removals = append(removals, loggedRemoval{r, entry.Time})
			}
		}
	}
	removals = slices.DeleteFunc(removals, func(r loggedRemoval) bool { return time.Since(r.logged) >= lately })
	return removals[:min(len(removals), most)], err
}
