// Package wallet is the admin's tool as a phone has it. The desk lays out the cards, and the browser,
// which alone can unlock the key, verifies the log for itself and signs what a card said. It does no I/O.
package wallet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A Wallet is one page's use of one key. Call Load first.
type Wallet struct {
	Key Locked
	// Answering holds the vouchers that have just answered the desk. It is nil if they were not asked.
	Answering []wire.Key

	ledger *chain.Ledger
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

// An Admin is whom a table is laid for.
type Admin struct {
	Key    wire.Key
	Record []byte
	// AtAgent means that an agent holds the key, and casts its votes.
	AtAgent bool
}

func begin(l *chain.Ledger, key wire.Signer, record []byte) (*signer.Session, error) {
	return Admin{Key: key.Public(), Record: record}.begin(l, key)
}

func (a Admin) begin(l *chain.Ledger, key wire.Signer) (*signer.Session, error) {
	if l == nil {
		return nil, errors.New("the log has not been read yet")
	}
	r, err := decodeRecord(a.Key, l.Scope().Log, a.Record)
	if err != nil {
		return nil, err
	}
	return signer.Admin{Key: key, Record: r, Rand: rand.Reader, Now: time.Now(), Sparing: a.AtAgent}.Begin(l), nil
}

// A Tap is what one button does.
type Tap struct {
	Label   string `json:"label"`
	Rejects bool   `json:"rejects,omitempty"`
	// Votes means that a quorum has decided Item. The tap then helps to give that a place, and approves nothing.
	// With no Item, it casts the votes that the admin's agent would.
	Votes bool `json:"votes,omitempty"`
	// Item is a change that waits. Without one, the tap is about removing Device.
	Item   wire.Hash `json:"item,omitzero"`
	Device wire.Key  `json:"device,omitzero"`
	Reason string    `json:"reason,omitempty"`
	// Read is the digest of the words that an approval is of, and Shown holds the reasons that stood beside them.
	Read  wire.Hash `json:"read,omitzero"`
	Shown []string  `json:"shown,omitempty"`
	// Dismiss names the reports that a rejection closes, which would otherwise ask again.
	Dismiss []wire.Hash `json:"dismiss,omitempty"`
	// NeverSaved is the admin's word that nobody completed some rejected changes. A tap that the page makes by itself gives none.
	NeverSaved []wire.Hash `json:"never_saved,omitempty"`
	Restore
}

// unattended reports whether the page made the tap by itself.
func (t Tap) unattended() bool { return t.Votes && t.Item == (wire.Hash{}) }

// read covers whether the item was approved, since approving again is a request to pass what is ahead of it.
func read(item signer.Item) wire.Hash {
	lines, _ := partReasons(item)
	return wire.Digest("read/1", append([]string{fmt.Sprint(item.Approved)}, lines...))
}

// partReasons parts what an item does from its proposer's words for why.
func partReasons(item signer.Item) (lines, reasons []string) {
	for _, line := range item.Details {
		if reason, ok := strings.CutPrefix(line, "reason: "); ok {
			reasons = append(reasons, reason)
		} else {
			lines = append(lines, line)
		}
	}
	return lines, reasons
}

// saw reports whether the tap's card showed all that an item says. A reason can come later than its order, and a report may have shown it.
func (t Tap) saw(item signer.Item) bool {
	_, reasons := partReasons(item)
	return read(item) == t.Read && len(lists.Without(reasons, t.Shown)) == 0
}

// ErrChanged refuses a tap on a card that the log has overtaken.
var ErrChanged = errors.New("it changed while you were reading, so look at it again")

// find returns the item that a tap means, as the browser's own ledger has it.
func (t Tap) find(s *signer.Session, waiting []signer.Item) (signer.Item, error) {
	if t.Item != (wire.Hash{}) {
		if item, ok := withHash(waiting, t.Item); ok {
			return item, nil
		}
		return signer.Item{}, ErrChanged
	}
	if err := roster.CheckReason(t.Reason); err != nil {
		return signer.Item{}, err
	}
	item, err := s.Prepare(signer.Proposal{Change: roster.Change{Remove: []wire.Key{t.Device}, Reason: t.Reason}})
	item.Explain(t.Reason)
	return item, err
}

// Signed is the result of signing. Nothing else in it may reach a daemon until Record is durable.
type Signed struct {
	Record     []byte   `json:"record"`
	Bundle     []byte   `json:"bundle"`
	Dismissals [][]byte `json:"dismissals"`
	// Testimony is the answer to restored vouchers, if any asked.
	Testimony []byte `json:"testimony,omitempty"`
	// Held says why something approved could not be signed yet.
	Held string `json:"held"`
	// AskVouchers means that a vote was held for want of Wallet.Answering. Discard all this, and sign again with that.
	AskVouchers bool `json:"ask_vouchers,omitempty"`
	// Answers has one for each tap that the admin made.
	Answers []Answer `json:"answers,omitempty"`
}

// decide records what some taps ask for, or refuses them all.
func decide(s *signer.Session, taps []Tap) ([]Answer, error) {
	waiting := s.Survey().Waiting
	given := answers(s.Ledger, waiting, taps)
	var approved []signer.Item
	for _, tap := range taps {
		if tap.unattended() {
			continue
		}
		if tap.Rejects && tap.Item == (wire.Hash{}) {
			if s.Ledger.Barred(tap.Device) {
				return nil, ErrChanged
			}
			if item, signed := s.FalseAlarm(tap.Device); signed {
				s.Reject(item)
			} else {
				s.Spare(tap.Device)
			}
			continue
		}
		tap.giveWord(s)
		item, err := tap.find(s, waiting)
		switch {
		case err != nil:
			return nil, err
		case tap.Rejects && decided(item), !tap.Rejects && !tap.saw(item):
			return nil, ErrChanged
		case tap.Rejects:
			s.Reject(item)
		case tap.Votes:
			s.Press(item)
		case !item.Approved && s.Misapplied(item) != nil:
			return nil, s.Misapplied(item)
		default:
			approved = append(approved, item)
		}
	}
	return given, s.Approve(approved...)
}

// decided reports whether it is too late to reject an item.
func decided(item signer.Item) bool {
	switch {
	case item.Stage == signer.Saved || item.NeedsOnlyVotes():
		return true
	case item.Order != nil && item.Clears() != nil:
		return item.Order.Complete
	}
	return len(item.Signed) >= item.Needs && !item.Reseat
}

// Sign unlocks the key for one decision.
func (w *Wallet) Sign(lock Lock, record []byte, taps []Tap) (Signed, error) {
	key, err := w.Key.unlock(lock)
	if err != nil {
		return Signed{}, err
	}
	return w.signWith(key, record, taps)
}

var errRival = errors.New("it would compete with a change that is already saved, and only the clinics' gateways can choose between two. Tell your IT lead")

// checkRival is a session's CheckVouchers. It sets needed if the outcome hangs on who answers.
func (w *Wallet) checkRival(l *chain.Ledger, needed *bool) error {
	err := signer.QuorumAnswers(l, func(keys []wire.Key) ([]wire.Key, error) {
		*needed = true
		return lists.Among(keys, w.Answering), nil
	})
	if err != nil {
		return fmt.Errorf("%w: %w", errRival, err)
	}
	return nil
}

func (w *Wallet) signWith(key wire.Signer, record []byte, taps []Tap) (Signed, error) {
	s, err := begin(w.ledger, key, record)
	if err != nil {
		return Signed{}, err
	}
	var needsVouchers bool
	s.CheckVouchers = func(bool) error { return w.checkRival(s.Ledger, &needsVouchers) }
	restore := restoreOf(taps)
	testimony, err := restore.begin(s, key)
	if err != nil {
		return Signed{}, err
	}
	given, err := decide(s, taps)
	if err != nil {
		return Signed{}, err
	}
	unattended := slices.ContainsFunc(taps, Tap.unattended) && !restore.Rotates
	result, err := s.Sign(signer.Options{MayBeOld: restore.MayBeOld, Unattended: unattended})
	if err != nil {
		return Signed{}, err
	}
	signed := Signed{Record: w.Key.encodeRecord(s.Record), Answers: given, Testimony: testimony}
	signed.AskVouchers = needsVouchers && w.Answering == nil
	refused := errors.Is(result.Held, errRival) && !signed.AskVouchers
	if refused && unattended && result.Bundle.Empty() && testimony == nil { // so that the page tries again
		return Signed{}, result.Held
	}
	if !result.Bundle.Empty() {
		signed.Bundle = result.Bundle.Encode()
	}
	for _, tap := range taps {
		for _, report := range tap.Dismiss {
			dismissal, err := reports.Dismiss(w.ledger.Scope(), key, report)
			if err != nil {
				return Signed{}, err
			}
			signed.Dismissals = append(signed.Dismissals, wire.Encode(dismissal))
		}
	}
	if result.Held != nil {
		signed.Held = Plainly(result.Held)
	}
	return signed, nil
}
