package wallet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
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
	// Ways lists all that could free it from those. Status has the first, in one sentence.
	Ways []string `json:"ways,omitempty"`
	// Answered means that Status tells of this admin's own answer.
	Answered bool `json:"answered,omitempty"`
	// Routine means that "Approve all" covers it once it has been on the screen. Nothing that removes a device is.
	Routine bool `json:"routine,omitempty"`
	// Unchecked means that its effects and warnings are still to come, and with them its Approve.
	Unchecked bool `json:"unchecked,omitempty"`
	// Vetted means that it should not be approved until the desk has asked the vouchers.
	Vetted bool `json:"-"`
	// ByCode means that it should not be approved until the desk has asked the hubs about its devices' codes.
	ByCode bool `json:"-"`
	// Seals are those that the desk must ask about first, if Approve would be the first signature against a voucher.
	Seals signer.Seals `json:"-"`
	// Removes holds the devices that it would cut off.
	Removes []wire.Key `json:"-"`
}

// describe fills in what an item would do.
func (t *Table) describe(item signer.Item, c roster.Change) Card {
	r := t.session.Saved()
	card := Card{Name: item.ID, ID: item.ID, Title: title(r, item, c), Removes: c.Remove, Needs: t.ledger.Roster().Authority().K}
	if len(c.Remove) == 1 && c.OnlyRemoves() {
		card.Name, card.Device = c.Remove[0].String(), new(DeviceOf(r, c.Remove[0]))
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
		card.Ways = append(card.Ways, o.Explain(item.Needs, "approve it", "reject it", "sign this one into the log")...)
	}
	if card.Ways = lists.Map(card.Ways, plain); card.Removed && card.WaitsFor != nil {
		card.Status = append(card.Status, "The removal is in force. Only its entry in the log waits, behind change "+card.WaitsFor[0]+".")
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
	if choice.status == youApproved && !t.whose.AtAgent && len(item.CutsOff(t.ledger)) == 0 {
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
	if !t.whose.AtAgent { // which takes one approval for each unlock
		card.Routine = card.Approve != nil && !item.Rejected && len(card.Warnings)+len(c.Remove) == 0
	}
	card.Vetted = card.Approve != nil && (touchesVouchers(c) || t.session.RivalsASavedEntry(item))
	card.ByCode = item.AddsByCode() && !item.NeedsOnlyVotes()
	return card
}
