package wallet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A Card is one thing on the page, in a volunteer's words.
type Card struct {
	// Name stays the same from a device's report to its removal. ID is that of the change, if there is one yet.
	Name  string `json:"name"`
	ID    string `json:"id,omitempty"`
	Title string `json:"title"`
	// Device is set if the card is about removing just that.
	Device *Device `json:"device,omitempty"`
	// Urgent means a removal that has yet to bite, and Removed one that has.
	Urgent  bool `json:"urgent,omitempty"`
	Removed bool `json:"removed,omitempty"`
	// Past means a removal that is in the log, and no longer news.
	Past bool `json:"past,omitempty"`
	// Lines say what is signed, and Reasons are people's own words for why.
	Lines    []string `json:"lines,omitempty"`
	Reasons  []string `json:"reasons,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
	Effects  []string `json:"effects,omitempty"`
	// Signed of Needs admins count now, and Status says where that leaves it.
	Signed int      `json:"signed"`
	Needs  int      `json:"needs"`
	Status []string `json:"status,omitempty"`
	// Approve and Reject are nil if they are not on offer.
	Approve *Tap `json:"approve,omitempty"`
	Reject  *Tap `json:"reject,omitempty"`
	// WaitsFor holds the ids of the undecided changes that hold this one up. Their cards offer both answers.
	WaitsFor []string `json:"waits_for,omitempty"`
	// Answered means that Status tells of this admin's own answer.
	Answered bool `json:"answered,omitempty"`
	// Routine means that "Approve all" covers it once it has been on the screen. Nothing that removes a device is.
	Routine bool `json:"routine,omitempty"`
	// Unchecked means that its effects and warnings are still to come, and with them its Approve.
	Unchecked bool `json:"unchecked,omitempty"`
	// Vetted means that it should not be approved until the desk has asked the vouchers.
	Vetted bool `json:"-"`
	// Seals are those that the desk must ask about first, if Approve would be the first signature against a voucher.
	Seals signer.Seals `json:"-"`
	// Removes holds the devices that it would cut off.
	Removes []wire.Key `json:"-"`
}

// A Report is a member's request to remove a device. Grounds is the reason that its removal would log.
type Report struct {
	Hash    wire.Hash
	Device  wire.Key
	Grounds string
}

// A Table lays out the cards for one admin and one ledger.
type Table struct {
	session *signer.Session
	ledger  *chain.Ledger
	sit     signer.Situation
	admin   string
	// key, record and spared are what the session began with.
	key    wire.Key
	record []byte
	spared []wire.Key
	// inTheWay holds the ids of the changes that hold up an approved one.
	inTheWay map[string]bool
	reports  map[wire.Key][]Report
	// Notes concern the whole log. Asides do too, but bear on nothing that waits.
	Notes, Asides []string
	// Cards holds what waits: removals, with the newest report first, and then the rest.
	Cards []Card
	// Owes means that a decided change waits for a vote of this admin's.
	Owes bool
	// Undelivered holds signatures of the admin's that the cards count and the ledger lacks.
	Undelivered chain.Bundle
}

// LayRemovals is Lay, but leaves every card that does more than cut a device off Unchecked, so that a long queue hides no theft. See Checks.
// It needs no secret. Reports are oldest first. Spared holds the devices on which the admin has dismissed one, which a restored record may not know.
func LayRemovals(l *chain.Ledger, admin wire.Key, record []byte, reports []Report, spared ...wire.Key) (*Table, error) {
	s, err := begin(l, shut(admin), record)
	if err != nil {
		return nil, err
	}
	s.Dismissed(spared)
	t := &Table{session: s, ledger: l, key: admin, record: record, spared: spared, admin: signer.AdminName(l.Roster().Authority(), admin), reports: map[wire.Key][]Report{}}
	newest := map[wire.Key]int{}
	for i, r := range reports {
		t.reports[r.Device], newest[r.Device] = append(t.reports[r.Device], r), i+1
	}
	sit := s.Survey()
	t.sit = sit
	named, thefts := map[string]bool{}, t.reviewUrgent()
	t.inTheWay = map[string]bool{}
	for _, item := range sit.Waiting {
		for _, o := range item.WaitsFor {
			t.inTheWay[o.ID] = true
		}
	}
	for _, item := range sit.Waiting {
		var f *findings
		if item.Urgent(l) && new(item.Change()).OnlyRemoves() {
			f = thefts.of(item, nil)
		}
		card := t.card(item, f)
		t.Owes = t.Owes || (item.Settled() || item.Seating) && t.owes(item)
		if named[card.Name] {
			card.Name = item.ID
		}
		t.Cards, named[card.Name] = append(t.Cards, card), true
	}
	for _, r := range reports {
		if !named[r.Device.String()] && !l.Barred(r.Device) {
			t.Cards, named[r.Device.String()] = append(t.Cards, t.Removal(r.Device, r.Grounds)), true
		}
	}
	place := func(c Card) int {
		switch {
		case !c.Urgent:
			return 1
		case c.Device == nil || newest[c.Device.Key] == 0: // an admin proposed it
			return -len(reports) - 1
		}
		return -newest[c.Device.Key]
	}
	slices.SortStableFunc(t.Cards, func(a, b Card) int { return place(a) - place(b) })
	t.sortNotes(sit)
	t.Undelivered = s.Undelivered()
	return t, nil
}

// sortNotes fills in Notes and Asides. The signatures on a rejected removal are a warning only to those who can take them back.
func (t *Table) sortNotes(sit signer.Situation) {
	t.Asides = slices.Concat(sit.Asides, lists.Among(sit.Notes, lists.Map(sit.Abandoned, t.session.StillCounts)))
	t.Notes = lists.Without(sit.Notes, t.Asides)
	var signed []string
	for _, item := range sit.Abandoned {
		for _, key := range item.CutsOff(t.ledger) {
			onACard := slices.ContainsFunc(t.Cards, func(c Card) bool { return slices.Contains(c.Removes, key) })
			if told := account.Now(t.ledger, key); !onACard && slices.Contains(told.Names(), t.admin) {
				signed = append(signed, told.Device)
			}
		}
	}
	if slices.Sort(signed); len(signed) > 0 {
		t.Notes = append(t.Notes, fmt.Sprintf("Your approval still counts against %s, though the removal was rejected. To take it back, search for the device below.",
			strings.Join(slices.Compact(signed), ", ")))
	}
}

func (t *Table) owes(item signer.Item) bool { return t.session.Owes(item) || t.session.CanPress(item) }

// describe fills in what an item would do.
func (t *Table) describe(item signer.Item, c roster.Change) Card {
	r := t.session.Saved()
	card := Card{Name: item.ID, ID: item.ID, Title: title(r, item, c), Removes: c.Remove, Needs: t.ledger.Roster().Authority().K}
	if len(c.Remove) == 1 && c.OnlyRemoves() {
		card.Name, card.Device = c.Remove[0].String(), new(device(r, c.Remove[0]))
	}
	cutOff := len(item.CutsOff(t.ledger)) == 0
	card.Removed, card.Urgent = cutOff && c.OnlyRemoves(), !cutOff // a replacement's grant is still to be decided
	lines, reasons := partReasons(item)
	if card.Reasons = reasons; card.Device == nil {
		for _, line := range lines {
			card.Lines = append(card.Lines, plain(line))
		}
	}
	for _, report := range t.reportsOn(c) {
		if !slices.Contains(card.Reasons, report.Grounds) {
			card.Reasons = append(card.Reasons, report.Grounds)
		}
	}
	if card.Removed && card.Device != nil {
		card.Title = card.Device.Name + " is removed"
	}
	return card
}

func (t *Table) reportsOn(c roster.Change) (reports []Report) {
	for _, key := range c.Remove {
		reports = append(reports, t.reports[key]...)
	}
	return reports
}

func (t *Table) dismissing(c roster.Change) (hashes []wire.Hash) {
	for _, report := range t.reportsOn(c) {
		hashes = append(hashes, report.Hash)
	}
	return hashes
}

func (t *Table) foretell(card *Card, c roster.Change, more ...string) {
	r := t.ledger.Roster()
	for _, admin := range r.Authority().Admins {
		if desk, ok := r.Desk(admin.Key); ok && admin.Name != t.admin && slices.Contains(c.Remove, desk.Device) {
			card.Warnings = append(card.Warnings, "This removes the desk of "+admin.Name+", who then cannot approve anything.")
		}
	}
	effects, _ := signer.Preview(t.session.Saved(), c)
	for _, line := range slices.Concat(effects, t.session.PassedEnds(c), more) {
		if warning, ok := strings.CutPrefix(line, "WARNING: "); ok {
			card.Warnings = append(card.Warnings, plain(warning))
		} else if card.Device == nil || !strings.HasPrefix(line, card.Device.Name+" is ") { // the card shows where it is
			card.Effects = append(card.Effects, plain(line))
		}
	}
}

// Removal returns the card of a device that no waiting change removes: one that offers to, or says that it is done.
func (t *Table) Removal(key wire.Key, reason string) Card {
	c := roster.Change{Remove: []wire.Key{key}, Reason: reason}
	item := t.session.Sketch(c)
	card := t.describe(item, c)
	if card.ID = ""; card.Removed {
		return card
	}
	t.foretell(&card, c, t.session.Suspensions([]signer.Item{item})...)
	told := account.Now(t.ledger, key) // a change of several devices may have signatures on this one
	signers, dismiss := told.Names(), t.dismissing(c)
	card.Signed, card.Status = len(signers), []string{"No admin has approved it yet."}
	if len(signers) > 0 {
		card.Status = []string{signedBy(signers, card.Needs)}
	}
	if len(told.SuspendedBy) > 0 {
		card.Status = append(card.Status, suspendedBy(told.SuspendedBy, []string{told.Device}))
	}
	if dismiss != nil {
		card.Reject = &Tap{Label: "It is a false alarm", Rejects: true, Device: key, Dismiss: dismiss}
	}
	signed := slices.Contains(signers, t.admin)
	if signed {
		card.Reject = &Tap{Label: takeBack, Rejects: true, Device: key, Dismiss: dismiss}
	}
	if card.Answered = signed && t.session.Asking(key); card.Answered {
		card.Status = append(card.Status, youApproved)
	} else if signed {
		card.Status = append(card.Status, "Your approval is from before, and the other admins are no longer asked to join it. Approve again to ask them.")
	}
	if signed {
		card.mindReports()
	}
	switch err := roster.CheckReason(reason); {
	case card.Answered:
	case err != nil:
		card.Warnings = append(card.Warnings, fmt.Sprintf("Change your reason above: %v.", err))
	default:
		card.Approve = &Tap{Label: "Approve the removal", Device: key, Reason: reason, Read: read(item), Shown: card.Reasons}
		card.Seals = t.session.FirstAgainst(item)
		card.Vetted = !card.Seals.Empty()
	}
	return card
}

// mindReports says what a rejection does beyond what its label says.
func (c *Card) mindReports() {
	if c.Reject != nil && len(c.Reject.Dismiss) > 0 {
		c.Status = append(c.Status, "Saying no also closes the report as a false alarm, for every admin.")
	}
}

// Logged returns the card of a removal that the log holds.
func (t *Table) Logged(told account.Removal) Card {
	card := t.Removal(told.Key, told.Reason)
	card.Status = verdict(told, true, card.Needs)
	return card
}

// verdict says who removed a device. A bare rejection may be of an earlier proposal, and no longer matters here.
func verdict(told account.Removal, logged bool, needs int) []string {
	told.Rejected = nil
	names := strings.Join(told.Names(), ", ")
	status := []string{"Decided by " + names + "."}
	switch {
	case told.SignersUnknown:
		status = []string{"Your desk heard of it only from the log, which does not say who decided it."}
	case !logged && len(told.Signers) > needs: // some signed after it was decided
		status = []string{"Signed by " + names + "."}
	}
	for _, note := range told.Notes() {
		status = append(status, capital(note)+".")
	}
	return status
}

// opposition says which other admins are against an item that has yet to take effect.
func (t *Table) opposition(item signer.Item, reported bool) (status []string) {
	var withdrew []string
	if item.Order != nil {
		withdrew = lists.Without(item.Order.Withdrew, []string{t.admin})
	}
	rejected := lists.Without(item.Against, append([]string{t.admin}, withdrew...))
	say := func(admins []string, now, before string) {
		if reported { // rejecting closes a device's reports, so these came afterwards
			now = "Before this report, " + before
		}
		if len(admins) > 0 {
			status = append(status, fmt.Sprintf(now, strings.Join(admins, ", ")))
		}
	}
	say(withdrew, "Signed and withdrawn by %s.", "%s approved removing it, and took that back.")
	say(rejected, "Rejected by %s.", "%s rejected removing it.")
	return status
}

// closer names the devices in an item whose removal has more signatures than the card counts, so that a tap may be the last.
func (t *Table) closer(c roster.Change, counted int) (status []string) {
	const most = 5
	for _, key := range c.Remove {
		if r, _ := t.ledger.Removal(key); len(r.Signers) <= counted || t.ledger.Barred(key) {
			continue
		}
		if len(status) == most {
			return append(status, "More of its devices have signatures of their own.")
		}
		told := account.Now(t.ledger, key)
		status = append(status, fmt.Sprintf("The removal of %s by itself: %s", told.Device, signedBy(told.Names(), t.ledger.Roster().Authority().K)))
	}
	return status
}

// waiting lays out an item. Without findings, it leaves out the effects and warnings.
func (t *Table) waiting(item signer.Item, f *findings) Card {
	c, found := item.Change(), cmp.Or(f, &findings{})
	conflicts, exception := found.conflicts, found.exception
	card := t.describe(item, c)
	signers := item.Signed
	if card.Needs = item.Needs; card.Urgent && c.OnlyRemoves() { // an order decides no grant
		signers, card.Needs = item.Order.Signed, item.Order.Needs
	}
	if card.Signed = len(signers); item.Seating {
		card.Signed = len(item.Voted)
	}
	dismiss := t.dismissing(roster.Change{Remove: item.Clears()})
	if !card.Removed {
		card.Status = slices.Concat(progress(item, card, signers), t.closer(c, card.Signed), t.opposition(item, len(dismiss) > 0))
	} else if card.Device != nil {
		card.Status = verdict(account.Now(t.ledger, card.Device.Key), false, card.Needs)
	}
	if item.Rejected { // the exception then tells of the rejection, which is older than any open report
		again := exception.Open && !t.session.StillOpposes(item)
		if item.Rejected = len(dismiss) == 0 && !again; again {
			card.Status = append(card.Status, "It was proposed again after you said no, or an approval crossed with your answer.")
		}
		exception.Why = ""
	}
	if item.Stage == signer.Saved {
		return card
	}
	for _, o := range item.WaitsFor {
		card.WaitsFor = append(card.WaitsFor, o.ID)
		card.Status = append(card.Status, o.Explain(item.Needs, "approve it", "reject it", "sign this one into the log")...)
	}
	if !card.Removed && f != nil {
		t.foretell(&card, c, append(f.together, t.session.Suspensions([]signer.Item{item})...)...)
	}
	for _, conflict := range conflicts {
		card.Warnings = append(card.Warnings, "This clashes with another change: "+plain(conflict.Text))
	}
	if warning := gravity(item, c); warning != "" {
		card.Warnings = slices.Insert(card.Warnings, 0, warning)
	}
	said := func(warning string) bool { return strings.Contains(warning, plain(exception.Why)) }
	if exception.Why != "" && !slices.ContainsFunc(card.Warnings, said) {
		card.Warnings = append(card.Warnings, fmt.Sprintf("Look closely at this one: %s.", plain(exception.Why)))
	}
	choice := choose(item, card, slices.Contains(signers, t.admin), slices.Contains(item.Voted, t.admin), t.owes(item))
	if card.Answered = choice.status != ""; card.Answered {
		card.Status = append(card.Status, choice.status)
	}
	if choice.status == youApproved && len(item.CutsOff(t.ledger)) == 0 {
		card.Status = append(card.Status, "Leave this page open until it takes effect, or come back: it may need your key once more.")
	}
	if choice.approve != "" {
		card.Approve = &Tap{Label: choice.approve, Item: item.Hash(), Read: read(item), Shown: card.Reasons, Votes: item.NeedsOnlyVotes() && !card.Removed}
	}
	if choice.reject != "" && !decided(item) {
		card.Reject = &Tap{Label: choice.reject, Rejects: true, Item: item.Hash(), Dismiss: dismiss}
	}
	offerWord(&card, item, t.sit.Doubts)
	card.mindReports()
	card.Routine = card.Approve != nil && !item.Rejected && len(card.Warnings)+len(c.Remove) == 0
	card.Vetted = card.Approve != nil && (touchesVouchers(c) || t.session.ClosesUnasked(c) || t.session.RivalsASavedEntry(item))
	return card
}

const (
	youApproved = "You approved it."
	takeBack    = "Take my approval back"
	signIn      = "Sign it into the log"
)

// A choice is where an admin stands, and the labels of what they can do next.
type choice struct{ status, approve, reject string }

// choose goes by whether the admin's signature counts in the ledger, and only then by what they meant.
func choose(item signer.Item, card Card, counts, voted, owes bool) choice {
	c, approve := item.Change(), "Approve"
	if c.OnlyRemoves() {
		approve = "Approve the removal"
	}
	switch {
	case item.NeedsOnlyVotes():
		return chooseVote(item, counts && !card.Removed, owes)
	case item.Seating: // a vote for it is no approval, so there is none to take back
		return chooseSeating(item, voted, owes)
	case card.Removed && (counts || !owes && item.Approved):
		return choice{}
	case card.Removed:
		return choice{approve: signIn}
	case counts && item.Rejected:
		return choice{"Your approval still counts.", "", takeBack}
	case counts && owes:
		return choice{youApproved, "Sign again", takeBack}
	case counts:
		return choice{youApproved, "", takeBack}
	case item.Rejected:
		return choice{"You rejected it.", approve, ""}
	case item.Approved && card.Signed >= card.Needs && !owes:
		return choice{}
	case item.Approved && item.Reseat: // which is signed in two rounds
		return choice{"You approved it, and it needs your signature once more.", "Sign again", takeBack}
	case item.Approved && !c.Seat: // a seating is approved without asking
		return choice{"Your approval does not count at present.", "Sign again", takeBack}
	}
	return choice{"", approve, "Reject"}
}

// chooseVote is for what a quorum has decided. It offers a vote only if one would move that on.
func chooseVote(item signer.Item, approved, owes bool) (c choice) {
	switch {
	case item.Outvoted():
		c.status = "You rejected it, and enough other admins have approved it."
	case approved:
		c.status = youApproved
	}
	if owes {
		c.approve = signIn
	}
	return c
}

// chooseSeating is for the entry that finishes a change of admins. One who has not voted for it may still ask to put it off.
func chooseSeating(item signer.Item, voted, owes bool) (c choice) {
	switch {
	case item.Rejected:
		return choice{"You rejected it.", signIn, ""}
	case voted:
		c.status = "You signed it into the log."
	default:
		c.reject = "Reject"
	}
	if owes || !voted {
		c.approve = signIn
	}
	return c
}

func progress(item signer.Item, card Card, signers []string) (status []string) {
	say := func(format string, args ...any) { status = append(status, fmt.Sprintf(format, args...)) }
	switch {
	case item.Stage == signer.Saved:
		say("Enough admins have approved it. It takes effect once most of the clinics' gateways can reach each other.")
	case item.Seating:
		say("The admins have decided this already. %d of the %d that it needs have signed it into the log.", len(item.Voted), card.Needs)
	case len(signers) >= card.Needs && !item.Reseat:
		say("Approved by %s.", strings.Join(signers, ", "))
	case len(signers) == 0:
		say("No approval of it counts at present. It needs %d.", card.Needs)
	default:
		say("%s", signedBy(signers, card.Needs))
	}
	if item.Holdup != "" {
		say("%s", item.Holdup)
	} else if held := len(signers) >= card.Needs && item.Stage != signer.Saved; held || item.Reseat {
		status = append(status, lists.Filter(item.Notes, func(note string) bool {
			return !strings.Contains(note, "'qmesh ") && !strings.HasPrefix(note, "Rejected by")
		})...)
	}
	if len(item.Suspended) > 0 {
		say("%s", suspendedBy(item.SuspendedBy, item.Suspended))
	}
	return status
}

func signedBy(admins []string, needs int) string {
	if len(admins) > needs {
		return "Signed by " + strings.Join(admins, ", ") + "."
	}
	return fmt.Sprintf("Signed by %d of the %d admins that it needs: %s.", len(admins), needs, strings.Join(admins, ", "))
}

func suspendedBy(admins, devices []string) string {
	return fmt.Sprintf("Suspended by the approval of %s, until the admins decide or that is taken back: %s.", strings.Join(admins, ", "), strings.Join(devices, ", "))
}
