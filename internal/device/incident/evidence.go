package incident

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/visits"
)

// version covers the evidence and, to the byte, the words that Account.Text makes of it.
// Version 1 has none of the fields after Sig. Up to version 2, an entry's voters stand for signers who are not known.
// Up to version 3, the entry's votes date the signatures, and a retired admin's dismissal and the other removals that are not logged go unsaid.
// Up to version 4, it has no journals.
// Up to version 5, it names no delegate, and leaves out the journals and receipts of devices that have been removed.
// Up to version 6, it names no owner.
// Up to version 7, a last packet from before a gap in its device's journal is given as exact. A record with none such is still of that version.
const version = 8

// Evidence is all that one device holds about a removal.
type Evidence struct {
	Version int      `cbor:"1,keyasint"`
	Device  wire.Key `cbor:"2,keyasint"`
	// Log is an encoded chain.Bundle that proves the membership, and holds the entries since the removal.
	Log      []byte           `cbor:"3,keyasint"`
	Reports  []reports.Report `cbor:"4,keyasint,omitempty"`
	Receipts []receipt.Signed `cbor:"5,keyasint,omitempty"`
	// Time is when it was gathered, and LeasesEnd that of api.Receipts or 0, in Unix milliseconds by the gatherer's clock.
	Time      int64 `cbor:"6,keyasint"`
	LeasesEnd int64 `cbor:"7,keyasint,omitzero"`
	// Gatherer signs all the other fields, so that nobody else can leave a part out.
	Gatherer wire.Key `cbor:"8,keyasint"`
	Sig      wire.Sig `cbor:"9,keyasint"`

	Decision    account.Decision     `cbor:"10,keyasint,omitzero"`
	Suspensions []account.Suspension `cbor:"11,keyasint,omitempty"`
	Dismissals  []reports.Dismissal  `cbor:"12,keyasint,omitempty"`
	Visits      []visits.Statement   `cbor:"13,keyasint,omitempty"`
}

func (e Evidence) message(scope wire.Scope) []byte {
	e.Sig = wire.Sig{}
	return wire.Message(scope, "incident/1", wire.Digest("incident/1", e))
}

// Seal signs and encodes the evidence.
func (e Evidence) Seal(scope wire.Scope, gatherer wire.Signer) (_ []byte, err error) {
	e.Version = version
	if !slices.ContainsFunc(e.Receipts, func(s receipt.Signed) bool { return s.Times.LastIsABound() }) {
		e.Version = version - 1 // which the seventh release reads
	}
	e.Gatherer, e.Receipts = gatherer.Public(), receipt.Pack(e.Receipts)
	e.Sig, err = gatherer.Sign(e.message(scope))
	return wire.Encode(e), err
}

// Examine checks every signature in sealed evidence, and says what it proves. Log may be zero, for any log.
func Examine(sealed []byte, log wire.Hash) (*Account, error) {
	e, err := wire.DecodeStored[Evidence]("an incident", sealed, 1)
	for v := 2; v <= version && errors.Is(err, wire.ErrNeedsUpgrade); v++ {
		e, err = wire.DecodeStored[Evidence]("an incident", sealed, v)
	}
	if err != nil {
		return nil, err
	}
	b, err := chain.DecodeBundle(e.Log)
	if err != nil {
		return nil, err
	}
	if log != (wire.Hash{}) && b.Log != log {
		return nil, fmt.Errorf("%w: the record is of log %s, not %s", wire.ErrForeign, b.Log.Short(), log.Short())
	}
	l, err := chain.Load(b, nil)
	if err != nil {
		return nil, err
	}
	if err := e.verify(l); err != nil {
		return nil, err
	}
	return newAccount(e, l)
}

func (e Evidence) verify(l *chain.Ledger) error {
	scope, r := l.Scope(), l.Roster()
	_, member := r.Member(e.Gatherer)
	switch {
	case !member || l.Barred(e.Gatherer) || !scope.Verify(wire.Claim{Key: e.Gatherer, Message: e.message(scope), Sig: e.Sig}):
		return fmt.Errorf("%w: no member signed this record", wire.ErrForged)
	case len(receipt.Verify(scope, e.Device, receipt.Unpack(e.Receipts))) < len(e.Receipts):
		return fmt.Errorf("%w: a receipt in the record", wire.ErrForged)
	}
	for _, report := range e.Reports {
		if err := report.Verify(scope); err != nil {
			return err
		}
		_, member := r.Member(report.Claim.Reporter)
		_, was := r.Removed(report.Claim.Reporter)
		if report.Claim.Device != e.Device || !member && !was {
			return fmt.Errorf("%w: a report in the record is on another device, or by a stranger", wire.ErrForged)
		}
	}
	for _, d := range e.Dismissals {
		if err := d.Verify(scope); err != nil {
			return err
		}
	}
	for _, s := range e.Suspensions {
		if err := s.Check(e.Device); err != nil {
			return err
		}
	}
	if err := visits.Verify(scope, e.Device, e.Visits...); err != nil {
		return err
	}
	return e.Decision.Verify(l, e.Device)
}

const blockType = "QMESH EVIDENCE"

// Write returns the file for an auditor: the account in words, and under it the evidence.
func Write(a *Account, sealed []byte) []byte {
	return append([]byte(a.Text()+"\n"), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: sealed})...)
}

// Read verifies such a file. Its words must be exactly those that the evidence gives, but for line ends.
func Read(file string, log wire.Hash) (*Account, error) {
	data := []byte(strings.ReplaceAll(file, "\r\n", "\n"))
	block, _ := pem.Decode(data)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%w: it holds no whole block of evidence", wire.ErrMalformed)
	}
	a, err := Examine(block.Bytes, log)
	if err != nil {
		return nil, err
	}
	if want := Write(a, block.Bytes); !bytes.Equal(data, want) {
		same := 0
		for same < min(len(data), len(want)) && data[same] == want[same] {
			same++
		}
		return nil, fmt.Errorf("%w: line %d does not say what the evidence does", wire.ErrForged, 1+bytes.Count(data[:same], []byte("\n")))
	}
	return a, nil
}
