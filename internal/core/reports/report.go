// Package reports lets any member ask the admins to remove a device. A report grants and
// blocks nothing, so it is no part of the log: it is flooded over the links for as long as it is
// open. It needs no clock, since only a removal or an admin's dismissal closes it. The package is pure.
package reports

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"qmesh/internal/base/wire"
)

// MaxReason bounds a reason, in bytes.
const MaxReason = 200

// A Claim is what a reporter signs.
type Claim struct {
	Reporter wire.Key
	Device   wire.Key
	Reason   string
	// Time is in Unix milliseconds, by the reporter's clock. Nothing depends on it.
	Time int64
	// Length counts the entries in the reporter's log. It is 0 before format 4, whose devices may be unable to read it.
	Length uint64
}

// A claim is encoded as an array, which leaves out a Length of 0.
type (
	shortClaim struct {
		_                struct{} `cbor:",toarray"`
		Reporter, Device wire.Key
		Reason           string
		Time             int64
	}
	longClaim struct {
		_                struct{} `cbor:",toarray"`
		Reporter, Device wire.Key
		Reason           string
		Time             int64
		Length           uint64
	}
)

// MarshalCBOR leaves out a Length of 0.
func (c Claim) MarshalCBOR() ([]byte, error) {
	if c.Length == 0 {
		return wire.Encode(shortClaim{Reporter: c.Reporter, Device: c.Device, Reason: c.Reason, Time: c.Time}), nil
	}
	return wire.Encode(longClaim{Reporter: c.Reporter, Device: c.Device, Reason: c.Reason, Time: c.Time, Length: c.Length}), nil
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (c *Claim) UnmarshalCBOR(data []byte) error {
	if s, err := wire.Decode[shortClaim](data); err == nil {
		*c = Claim{Reporter: s.Reporter, Device: s.Device, Reason: s.Reason, Time: s.Time}
		return nil
	}
	l, err := wire.Decode[longClaim](data)
	*c = Claim{l.Reporter, l.Device, l.Reason, l.Time, l.Length}
	return err
}

// ID names a report.
func (c Claim) ID() wire.Hash { return wire.Digest("report/1", c) }

// A Report is a signed Claim.
type Report struct {
	_     struct{} `cbor:",toarray"`
	Claim Claim
	Sig   wire.Sig
}

// Sign makes a report.
func Sign(scope wire.Scope, reporter wire.Signer, c Claim) (r Report, err error) {
	c.Reporter = reporter.Public()
	if err := checkReason(c.Reason); err != nil {
		return r, err
	}
	r.Claim = c
	r.Sig, err = reporter.Sign(wire.Message(scope, "report/1", c))
	return r, err
}

// Verify checks a report's form and signature.
func (r Report) Verify(scope wire.Scope) error {
	if err := checkReason(r.Claim.Reason); err != nil {
		return err
	}
	if !scope.Verify(wire.Claim{Key: r.Claim.Reporter, Message: wire.Message(scope, "report/1", r.Claim), Sig: r.Sig}) {
		return fmt.Errorf("%w: a report in the name of %s", wire.ErrForged, r.Claim.Reporter.Short())
	}
	return nil
}

// checkReason admits only what is safe on a terminal, in a log and in a text message.
func checkReason(reason string) error {
	unsafe := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) }
	switch {
	case len(reason) > MaxReason:
		return fmt.Errorf("%w: a reason holds at most %d bytes; shorten it", wire.ErrOversized, MaxReason)
	case !utf8.ValidString(reason) || strings.ContainsFunc(reason, unsafe):
		return fmt.Errorf("%w: a reason is one line of plain text; type it again", wire.ErrMalformed)
	}
	return nil
}

// A Dismissal is one admin's word that a report was a false alarm.
type Dismissal struct {
	_      struct{} `cbor:",toarray"`
	Report wire.Hash
	Admin  wire.Key
	Sig    wire.Sig
}

// Dismiss signs a dismissal. It is no vote, so it needs no vote record.
func Dismiss(scope wire.Scope, admin wire.Signer, report wire.Hash) (Dismissal, error) {
	sig, err := admin.Sign(wire.Message(scope, "dismissal/1", report))
	return Dismissal{Report: report, Admin: admin.Public(), Sig: sig}, err
}

// Verify checks the signature, and not whether the signer is an admin.
func (d Dismissal) Verify(scope wire.Scope) error {
	if !scope.Verify(wire.Claim{Key: d.Admin, Message: wire.Message(scope, "dismissal/1", d.Report), Sig: d.Sig}) {
		return fmt.Errorf("%w: a dismissal in the name of %s", wire.ErrForged, d.Admin.Short())
	}
	return nil
}
