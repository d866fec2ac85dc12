package wallet

import (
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

// A Deed is what an admin did to a card, in the page's words.
type Deed string

const (
	didApprove  Deed = youApproved
	didReject   Deed = "You rejected it."
	didTakeBack Deed = "You took your approval back."
	didVote     Deed = "You signed it into the log."
)

// An Answer is what a page remembers of a tap, so that it can ask what came of it.
type Answer struct {
	Deed Deed      `json:"deed"`
	Item wire.Hash `json:"item"`
	// Removes holds the first few devices that the item removes, and Suspended those of them that were suspended.
	Removes   []wire.Key `json:"removes,omitempty"`
	Suspended []wire.Key `json:"suspended,omitempty"`
	// Dismissed means that it closed a report.
	Dismissed bool `json:"dismissed,omitempty"`
	// Since is the last position of the log that is known not to hold the item.
	Since uint64 `json:"since"`
	// Lost is set, in place of Deed and Item, for a tap whose request or reply went missing.
	Lost *Tap `json:"lost,omitempty"`
}

// tried puts each deed in words that hold whether or not its tap arrived.
var tried = map[Deed]string{
	didApprove: "You tapped to approve it.", didReject: "You tapped to reject it.",
	didTakeBack: "You tapped to take your approval back.", didVote: "You tapped to sign it into the log.",
}

// Whole fills in what a page cannot know of a Lost tap.
func (a Answer) Whole() Answer {
	if a.Lost == nil {
		return a
	}
	if a.Deed, a.Item, a.Dismissed = a.Lost.deed(), a.Lost.Item, len(a.Lost.Dismiss) > 0; a.Item == (wire.Hash{}) {
		a.Removes = []wire.Key{a.Lost.Device}
		a.Item = signer.ID(&roster.Change{Remove: a.Removes})
	}
	return a
}

// maxRemoves bounds Answer.Removes.
const maxRemoves = 3

func (a Answer) opposes() bool { return a.Deed == didReject || a.Deed == didTakeBack }

// answers describes some taps, by the ledger as it was before them.
func answers(l *chain.Ledger, waiting []signer.Item, taps []Tap) (all []Answer) {
	for _, tap := range lists.Filter(taps, func(t Tap) bool { return !t.unattended() }) {
		a := Answer{Deed: tap.deed(), Item: tap.Item, Dismissed: len(tap.Dismiss) > 0, Since: l.Head().Header.Position}
		if tap.Item == (wire.Hash{}) {
			a.Removes = []wire.Key{tap.Device}
			a.Item = signer.ID(&roster.Change{Remove: a.Removes})
		} else if item, ok := withHash(waiting, tap.Item); ok {
			a.Removes = item.Clears()[:min(len(item.Clears()), maxRemoves)]
		}
		a.Suspended = lists.Filter(a.Removes, func(key wire.Key) bool { return len(l.Suspenders(key)) > 0 })
		all = append(all, a)
	}
	return all
}

func (t Tap) deed() Deed {
	switch {
	case t.Label == takeBack:
		return didTakeBack
	case t.Rejects:
		return didReject
	case t.Votes:
		return didVote
	}
	return didApprove
}

func withHash(items []signer.Item, id wire.Hash) (signer.Item, bool) {
	if i := slices.IndexFunc(items, func(item signer.Item) bool { return item.Hash() == id }); i >= 0 {
		return items[i], true
	}
	return signer.Item{}, false
}

// A Fate is what has come of an Answer. It has no Text while a card says that.
type Fate struct {
	Text string `json:"text,omitempty"`
	// Tone is good if things went as the admin asked, bad if their answer failed to stop a change, and otherwise warn.
	Tone  string   `json:"tone,omitempty"`
	Lines []string `json:"lines,omitempty"`
	// Final means that it can never change. Vague means that the desk may have known more before.
	Final bool `json:"final,omitempty"`
	Vague bool `json:"vague,omitempty"`
}

// A Trace is what the log says of an Answer's item, from its Since on.
type Trace struct {
	Logged   bool
	Deciders []string
	// Amended holds the change's lines, if some of it was not done as written.
	Amended []string
	// Gap means that the desk lacks some of those entries.
	Gap bool
}

// askedAgain leaves out what the admin did, which could be taken for their answer to the new card.
const askedAgain = "That answer does not settle the request that waits for you now, which has its own card."

// Fate tells what has come of an answer. Alone means that the desk is cut off, so that the answer may not have left it.
func (t *Table) Fate(a Answer, trace Trace, alone bool) Fate {
	fate := t.fate(a, trace, alone)
	deed := string(a.Deed)
	if a.Lost != nil {
		deed = tried[a.Deed]
	}
	if fate.Text != "" && fate.Text != askedAgain {
		fate.Text = deed + " " + fate.Text
	}
	return fate
}

func (t *Table) fate(a Answer, trace Trace, alone bool) Fate {
	item, waits := withHash(t.sit.Waiting, a.Item)
	card, shown := t.cardOf(a)
	switch {
	case len(a.Removes) == 1 && t.ledger.Barred(a.Removes[0]) && a.removesOnlyThose():
		return t.removed(a, trace, shown)
	case trace.Logged:
		return t.logged(a, trace)
	case waits && decided(item) && a.opposes() && slices.Contains(item.Signed, t.admin):
		return Fate{Text: "But that came too late: enough admins had approved it, so it will take effect.", Tone: "bad"}
	case shown && a.Lost != nil && card.offers(*a.Lost):
		return Fate{Text: "That does NOT count yet, and may not have arrived. Tap again.", Tone: "bad"}
	case shown && (!card.asks() || a.Deed == didVote):
		return Fate{}
	case shown:
		return Fate{Text: askedAgain, Tone: "warn"}
	case trace.Gap && len(a.Removes) == 0:
		return Fate{Text: "It no longer waits. Your desk has missed the part of the log that says why, so ask your IT lead.", Tone: "warn", Final: true}
	case !a.opposes():
		return t.dropped(a)
	case alone:
		return Fate{Text: "Your answer may not have left your desk. Until it has, the other clinics go by what they heard before, and a suspended device stays suspended.", Tone: "warn"}
	}
	return t.stopped(a)
}

// asks reports whether a card wants a decision that the admin has not given.
func (c Card) asks() bool { return c.Approve != nil && !c.Approve.Votes && !c.Answered && !c.Removed }

// offers reports whether a card still has the button for a tap.
func (c Card) offers(tap Tap) bool {
	button := c.Approve
	if tap.Rejects {
		button = c.Reject
	}
	return button != nil && button.deed() == tap.deed()
}

func (a Answer) removesOnlyThose() bool {
	return a.Item == signer.ID(&roster.Change{Remove: a.Removes})
}

func (t *Table) cardOf(a Answer) (Card, bool) {
	names := []string{a.Item.Short()}
	if len(a.Removes) == 1 && a.removesOnlyThose() {
		names = append(names, a.Removes[0].String())
	}
	if i := slices.IndexFunc(t.Cards, func(c Card) bool { return slices.Contains(names, c.Name) || c.ID == names[0] }); i >= 0 {
		return t.Cards[i], true
	}
	return Card{}, false
}

// removed is the fate of an answer about one device that is now cut off.
func (t *Table) removed(a Answer, trace Trace, shown bool) Fate {
	told := account.Now(t.ledger, a.Removes[0])
	switch {
	case a.opposes() && slices.Contains(slices.Concat(told.Names(), trace.Deciders), t.admin):
		return Fate{Text: "But that came too late: " + told.Device + " is removed for good.", Tone: "bad", Final: true}
	case a.opposes():
		return Fate{Text: "But " + told.Device + " is removed for good.", Tone: "bad", Final: true}
	case shown:
		return Fate{Final: true}
	}
	return Fate{Text: told.Device + " is removed for good.", Tone: "good", Final: true}
}

func (t *Table) logged(a Answer, trace Trace) Fate {
	fate := Fate{Text: "It is in force.", Tone: "good", Final: true}
	switch {
	case trace.Amended != nil:
		fate.Text, fate.Tone, fate.Lines = "It is in the log, but was not all done as written:", "warn", lists.Map(trace.Amended, plain)
	case a.opposes() && slices.Contains(trace.Deciders, t.admin):
		fate.Text, fate.Tone = "But that came too late: the change was approved, and is in force.", "bad"
	case a.opposes():
		fate.Text, fate.Tone = "But enough other admins approved it, and it is in force.", "bad"
	}
	return fate
}

// dropped is the fate of an approval whose change neither waits nor is logged.
func (t *Table) dropped(a Answer) Fate {
	item, _ := withHash(t.sit.Abandoned, a.Item)
	switch {
	case len(item.Against) >= t.ledger.Roster().Authority().K:
		return Fate{Text: fmt.Sprintf("But it was thrown out, and is NOT in force. Rejected by %s.", strings.Join(item.Against, ", ")), Tone: "warn"}
	case slices.Contains(item.Against, t.admin):
		return Fate{Text: "Then you took that back, and it is NOT in force.", Tone: "warn"}
	}
	return Fate{Text: "But it did NOT reach the log, and no longer waits. The admins rejected it, or another change took its place.", Tone: "warn", Vague: true}
}

// stopped is the fate of a rejection whose card has gone, with what holds now of each device.
func (t *Table) stopped(a Answer) Fate {
	said, tone := []string{"It no longer waits, and is not in force."}, "good"
	if a.Dismissed {
		said = []string{"That report is closed as a false alarm, for every admin."}
	}
	for _, key := range a.Removes {
		switch told := account.Now(t.ledger, key); {
		case t.ledger.Barred(key):
			said, tone = append(said, "But "+told.Device+" is removed for good."), "bad"
		case told.StillSigned() != "":
			said = append(said, "But "+told.StillSigned()+".")
		case slices.Contains(a.Suspended, key):
			said = append(said, told.Device+" works again. Any clinic that is cut off hears so when it is back.")
		}
	}
	return Fate{Text: strings.Join(said, " "), Tone: tone}
}
