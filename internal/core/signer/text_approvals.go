package signer

import (
	"encoding/binary"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
)

// The lines that carry a removal from format 4 on. They leave out its reason.
const (
	// ApprovalPrefix starts one signature against one device, which fits a text message.
	ApprovalPrefix = "qmesh-order4"
	// ApprovalsPrefix starts any signatures against one list of devices.
	ApprovalsPrefix = "qmesh-order5"
	// AdminsPrefix starts an authority, for a reader who has missed the entry that installed it.
	AdminsPrefix = "qmesh-order-admins1"
)

// Bounds on the work that one text gives its reader.
const maxTextSignatures, maxTextAuthorities, maxGuesses = 1000, 64, 8

// An approvalsLine is an order with packed signatures.
type approvalsLine struct {
	Keys []wire.Key `cbor:"1,keyasint"`
	Sigs []packed   `cbor:"2,keyasint"`
	// Heard is empty, or holds that of each signature.
	Heard []chain.Heard `cbor:"3,keyasint,omitempty"`
	// Removes is the place in Keys, from 1, of a key against which the sender holds a certificate.
	Removes uint `cbor:"4,keyasint,omitzero"`
}

// A packed signature is followed by the first byte of its admin's key, its time, and a varint:
// one more than the position of its authority, or 0 if it names none.
type packed []byte

const (
	hintAt     = len(wire.Sig{})
	timeAt     = hintAt + 1
	positionAt = timeAt + 4
)

func pack(s chain.Signature) packed {
	var position uint64
	if s.Under != nil {
		position = s.Under.Position + 1
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint32(append(s.Sig[:], s.Admin[0]), s.Time), position)
}

// guesses returns the signatures that a packed one may be, under some authorities.
func (p packed) guesses(known []*removal.Authority) (all []chain.Signature) {
	position, _ := binary.Uvarint(p[positionAt:])
	for _, a := range known {
		s := chain.Signature{Sig: wire.Sig(p)}
		if position > 0 {
			s.Under, s.Time = a, binary.BigEndian.Uint32(p[timeAt:])
		}
		for _, s.Admin = range a.Admins {
			repeats := position == 0 && chain.Order{Sigs: all}.SignedBy(s.Admin)
			if names := position == 0 || position == a.Position+1; names && s.Admin[0] == p[hintAt] && !repeats {
				all = append(all, s)
			}
		}
	}
	return all[:min(len(all), maxGuesses)]
}

// approvalLines returns the lines for some signatures against a key.
func approvalLines(l *chain.Ledger, key wire.Key, orders []chain.Order) (lines []string) {
	sigs, ever := chain.SignaturesIn(orders), l.JudgesEver()
	// Every site knows the first admins. Once the former ones are closed, one signature must fit one message.
	told := []*removal.Authority{nil, ever.Open[len(ever.Open)-1]}
	if len(sigs) == 1 && len(l.Judges().Open) == 1 {
		told = append(told, ever.Open...)
	}
	for _, s := range sigs {
		if !slices.ContainsFunc(told, s.Under.Equal) {
			told, lines = append(told, s.Under), append(lines, wire.Token(AdminsPrefix, s.Under))
		}
	}
	whole := len(sigs) > 1 && l.Barred(key)
	for _, o := range orders {
		line := lineOf(o)
		if whole {
			line.Removes = uint(slices.Index(o.Keys, key) + 1)
		}
		lines = append(lines, line.token())
	}
	return lines
}

func lineOf(o chain.Order) approvalsLine {
	line := approvalsLine{Keys: o.Keys}
	for _, s := range o.Sigs {
		line.Sigs, line.Heard = append(line.Sigs, pack(s)), append(line.Heard, s.Heard)
	}
	if o.Plain() {
		line.Heard = nil
	}
	return line
}

func (line approvalsLine) token() string {
	if len(line.Keys)+len(line.Sigs)+len(line.Heard) == 2 && line.Removes == 0 {
		return wire.Token(ApprovalPrefix, slices.Concat(line.Keys[0][:], line.Sigs[0]))
	}
	return wire.Token(ApprovalsPrefix, line)
}

// An approvalText is those of a text's lines that are of format 4, decoded and not verified.
type approvalText struct {
	lines       []approvalsLine
	authorities []*removal.Authority
	signatures  int
}

func (t *approvalText) addAdmins(text string) error {
	a, err := wire.ParseToken[removal.Authority](AdminsPrefix, text)
	if err != nil || slices.ContainsFunc(t.authorities, a.Equal) {
		return err
	}
	if t.authorities = append(t.authorities, &a); len(t.authorities) > maxTextAuthorities {
		return fmt.Errorf("%w: more than %d lists of admins; import fewer orders at a time", wire.ErrOversized, maxTextAuthorities)
	}
	return a.Check()
}

func (t *approvalText) addOne(text string) error {
	data, err := wire.ParseToken[[]byte](ApprovalPrefix, text)
	if err != nil {
		return err
	}
	var key wire.Key
	rest := data[copy(key[:], data):]
	return t.add(approvalsLine{Keys: []wire.Key{key}, Sigs: []packed{rest}})
}

func (t *approvalText) addSeveral(text string) error {
	line, err := wire.ParseToken[approvalsLine](ApprovalsPrefix, text)
	if err != nil {
		return err
	}
	return t.add(line)
}

func (t *approvalText) add(line approvalsLine) error {
	whole := len(line.Sigs) > 0 && lists.Every(line.Sigs, func(p packed) bool { return len(p) > positionAt })
	heard := len(line.Heard) == 0 || len(line.Heard) == len(line.Sigs)
	if !whole || !heard || max(line.Removes, 1) > uint(len(line.Keys)) {
		return fmt.Errorf("%w: the line is not an order", wire.ErrMalformed)
	}
	if t.lines, t.signatures = append(t.lines, line), t.signatures+len(line.Sigs); t.signatures > maxTextSignatures {
		return fmt.Errorf("%w: more than %d signatures; import fewer orders at a time", wire.ErrOversized, maxTextSignatures)
	}
	return nil
}

// verify returns the line's order with those of its signatures that are good under some authorities, and says why any is left out.
func (line approvalsLine) verify(l *chain.Ledger, known []*removal.Authority) (o chain.Order, leftOut error) {
	o.Keys = line.Keys
	good := removal.Verifier(l.Scope(), line.Keys)
	for i, p := range line.Sigs {
		guesses := p.guesses(known)
		for j := 0; j < len(guesses) && line.Heard != nil; j++ {
			guesses[j].Heard = line.Heard[i]
		}
		switch found := slices.IndexFunc(guesses, good); {
		case found < 0:
			leftOut = p.refusal(l, known)
		case !o.SignedBy(guesses[found].Admin):
			o.Sigs = append(o.Sigs, guesses[found])
		}
	}
	return o, leftOut
}

func (p packed) refusal(l *chain.Ledger, known []*removal.Authority) error {
	position, _ := binary.Uvarint(p[positionAt:])
	told := slices.ContainsFunc(known, func(a *removal.Authority) bool { return a.Position+1 == position })
	if position > l.Head().Header.Position+1 && !told {
		return fmt.Errorf("%w: this device has missed a change of the admins; import this line together with the %s line that 'qmesh order DEVICE' prints",
			chain.ErrMissing, AdminsPrefix)
	}
	return errNoAdminSigned
}

// read adds to a reading the certificates that the text completes at a ledger, and then each signature that counts there by itself.
func (t *approvalText) read(l *chain.Ledger, r *Reading) {
	if len(t.lines) == 0 {
		return
	}
	held, known := l.Orders(), slices.Concat(l.Authorities(), t.authorities)
	for _, s := range chain.SignaturesIn(held) {
		if s.Under != nil && !slices.ContainsFunc(known, s.Under.Equal) {
			known = append(known, s.Under)
		}
	}
	orders := make([]chain.Order, len(t.lines))
	for i, line := range t.lines {
		var err error
		if orders[i], err = line.verify(l, known); err != nil {
			r.LeftOut = append(r.LeftOut, err)
		}
	}
	made := chain.Bundle{Log: l.Scope().Log}
	removed := func(key wire.Key) bool {
		return slices.ContainsFunc(made.Removals, func(c chain.RemovalCertificate) bool { return c.Removes(key) })
	}
	for i, line := range t.lines {
		if key := line.Keys[max(line.Removes, 1)-1]; len(orders[i].Sigs) > 0 && !removed(key) {
			made.Removals = append(made.Removals, certify(l, key, slices.Concat(orders, held), line.Removes > 0)...)
		}
	}
	if !made.Empty() {
		r.Bundles = append(r.Bundles, made)
	}
	for _, o := range lists.Filter(orders, func(o chain.Order) bool { return len(o.Sigs) > 0 }) {
		if r.Keys = append(r.Keys, o.Keys...); !lists.Every(o.Keys, removed) {
			r.addLoose(l, o)
		}
	}
}

// certify returns the certificate against a key in some orders, if any. Unless their sender holds one, it is one that the device could make itself.
func certify(l *chain.Ledger, key wire.Key, orders []chain.Order, sentWhole bool) []chain.RemovalCertificate {
	orders = lists.Filter(orders, func(o chain.Order) bool { return chain.RemovalCertificate{o}.Removes(key) })
	bases := l.Judges().Open
	if !sentWhole {
		orders, bases = l.Unwithdrawn(orders), bases[:1]
	}
	if c := removal.Certify(orders, l.Judges(), bases...); c != nil {
		return []chain.RemovalCertificate{c}
	}
	return nil
}

// addLoose takes the signatures in an order that can wait at a ledger for others.
func (r *Reading) addLoose(l *chain.Ledger, o chain.Order) {
	present := l.Judges().Present()
	for _, s := range o.Sigs {
		switch {
		case present.Has(s.Admin):
		case s.Under != nil && s.Under.Position > present.Position:
			r.LeftOut = append(r.LeftOut, fmt.Errorf("%w: this device does not know admin %s yet, whose signature counts only in one import with a quorum of the admins whom it does know",
				chain.ErrMissing, s.Admin.Short()))
		default:
			r.LeftOut = append(r.LeftOut, errFormerAdmin)
		}
	}
	if o.Sigs = lists.Filter(o.Sigs, func(s chain.Signature) bool { return present.Has(s.Admin) }); len(o.Sigs) > 0 {
		r.Bundles = append(r.Bundles, chain.Bundle{Log: l.Scope().Log, Orders: []chain.Order{o}})
	}
}
