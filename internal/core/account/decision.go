package account

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A Decision is what a device held when it barred a key. Its ledger drops the order once the removal
// is logged, and the withdrawals later.
type Decision struct {
	Version int `cbor:"1,keyasint"`
	// Time is in Unix milliseconds, by the device's clock. It may be 0 if the device first heard of the removal from the log.
	// Only earlier releases noted Orders, which do not tell an admin's decision from its vote to log one.
	Time        int64              `cbor:"2,keyasint,omitzero"`
	Orders      []chain.Order      `cbor:"3,keyasint,omitempty"`
	Withdrawals []chain.Withdrawal `cbor:"4,keyasint,omitempty"`
	// Signing may come with Orders. It is stored apart.
	Signing *Signing `cbor:"5,keyasint,omitempty"`
	// Certificate takes the place of Orders and Signing. It is stored apart, under its id.
	Certificate   chain.RemovalCertificate `cbor:"6,keyasint,omitzero"`
	CertificateID wire.Hash                `cbor:"7,keyasint,omitzero"`
	// Apart is set only on disk, where it names the Withdrawals that are stored by themselves.
	Apart []wire.Hash `cbor:"8,keyasint,omitempty"`

	// loose holds the signatures against a key that is not logged, for their times.
	loose []chain.Signature
}

const (
	version        = 1
	decisionPrefix = "account/decision/"
)

// Verify checks every signature in a decision that another device supplied, and that each bears on key.
func (d Decision) Verify(l *chain.Ledger, key wire.Key) (err error) {
	scope, stray := l.Scope(), fmt.Errorf("%w: a signature in the decision is on another device", wire.ErrForged)
	if c := d.Certificate; c != nil && (!c.Removes(key) || !c.Deciding() || c.Verify(scope, l.JudgesEver()) != nil) {
		return fmt.Errorf("%w: the certificate in the decision did not decide this removal", wire.ErrForged)
	}
	for _, o := range d.Orders {
		if err = errors.Join(err, o.Verify(scope)); !slices.Contains(o.Keys, key) {
			return stray
		}
	}
	for _, w := range d.Withdrawals {
		if err = errors.Join(err, w.Verify(scope)); !slices.Contains(w.Keys, key) {
			return stray
		}
	}
	return errors.Join(err, d.verifySigning(scope))
}

// signers returns the admins who signed the orders, or nil unless those remove key. It checks no signature.
func (d Decision) signers(judges *chain.Mandate, key wire.Key) (admins []wire.Key) {
	for _, s := range chain.SignaturesIn(d.Certificate) {
		admins = append(admins, s.Admin)
	}
	if admins != nil {
		return admins
	}
	verified := wire.Scope{Scheme: func([]wire.Claim) bool { return true }}
	if keys, _, _ := judges.Format3().Bars(verified, d.Orders, func(other wire.Key) bool { return other != key }); len(keys) == 0 {
		return nil
	}
	entitled := judges.Format3().Signers()
	var sigs []chain.Signature
	for _, o := range d.Orders {
		sigs = append(sigs, lists.Filter(o.Sigs, func(s chain.Signature) bool { return slices.Contains(entitled, s.Admin) })...)
	}
	for _, s := range chain.Concurring(sigs) {
		admins = append(admins, s.Admin)
	}
	return admins
}

// Judges returns the admins among whom the orders are a quorum against key: those given, or
// earlier ones if the removal has outlasted a retirement, which takes most of its signers to be among those given.
func (d Decision) Judges(past chain.Succession, given *chain.Mandate, key wire.Key) *chain.Mandate {
	if d.Certificate != nil {
		return d.certifiers(past, given)
	}
	if len(d.Orders) == 0 || d.signers(given, key) != nil {
		return given
	}
	for _, earlier := range past {
		if serving := lists.Filter(d.signers(earlier, key), given.Authority.IsAdmin); 2*len(serving) > earlier.Authority.K {
			return earlier
		}
	}
	return given
}

// ReadDecision returns the zero Decision for a key of which none was noted.
func ReadDecision(disk store.Reader, key wire.Key) (Decision, error) { return Decisions(disk)(key) }

// readNote is ReadDecision without the Certificate.
func readNote(disk store.Reader, key wire.Key) (Decision, error) {
	return longWithdrawals{}.readNote(disk, key)
}

func (long longWithdrawals) readNote(disk store.Reader, key wire.Key) (Decision, error) {
	d, err := read[Decision](disk, decisionPrefix+key.String())
	if err == nil {
		d, err = long.join(disk, d)
	}
	if err != nil || len(d.Orders) == 0 {
		return d, err
	}
	s, err := read[Signing](disk, signingPrefix+key.String())
	if s.Version != 0 {
		d.Signing = &s
	}
	return d, err
}

func (d Decision) stored() []byte {
	d.Signing, d.Certificate = nil, nil
	return wire.Encode(d)
}

func read[T any](disk store.Reader, name string) (none T, _ error) {
	data, err := disk.Get(name)
	if data == nil {
		return none, err
	}
	return wire.DecodeStored[T](name, data, version)
}

// Note returns what to write down, together with a ledger's own writes, after it has taken some news.
func Note(disk store.Reader, l *chain.Ledger, news chain.News, now time.Time) (notes store.Batch, err error) {
	keys, listed := slices.Clone(news.Barred), lists.Set(news.Barred)
	certified := noteCertificates(news, &notes)
	later := slices.SortedFunc(maps.Keys(certified), wire.Key.Compare)
	for _, w := range news.Fresh.Withdrawals { // one may come after the order that it raced
		later = append(later, w.Keys...)
	}
	for _, key := range later {
		if l.Barred(key) && !listed[key] { // a second note would overwrite the first
			keys, listed[key] = append(keys, key), true
		}
	}
	long := longWithdrawals{}
	for i, key := range keys {
		d, err := long.readNote(disk, key)
		if err != nil {
			return nil, err
		}
		id, byCertificate := certified[key]
		if barredNow := i < len(news.Barred); barredNow && (byCertificate || lists.Has(l.Unlogged(), key)) {
			d.Time = now.UnixMilli()
		}
		if len(d.Orders) == 0 {
			d.CertificateID = cmp.Or(d.CertificateID, id)
		}
		if d = d.withWords(l, key); d.Time != 0 || len(d.Orders)+len(d.Withdrawals) > 0 || byCertificate {
			notes.Put(decisionPrefix+key.String(), long.part(d, &notes).stored())
		}
	}
	return notes, errors.Join(noteEntries(disk, l, news, now, &notes), noteSuspensions(disk, l, news, now, &notes))
}

// With adds what a ledger holds on a key: its certificate, or else its orders until the log removes it, and each admin's last word that says no.
func (d Decision) With(l *chain.Ledger, key wire.Key) Decision {
	_, logged := l.Roster().Removed(key)
	if l.Head().Header.Format >= chain.CertificateFormat || l.Certificates(key) != nil {
		d = d.withCertificate(l, key)
	} else if len(d.Orders) == 0 && !logged {
		d.Orders = l.OrdersFor(key)
	}
	return d.withWords(l, key)
}

func (d Decision) withWords(l *chain.Ledger, key wire.Key) Decision {
	d.Version = version
	held := l.WithdrawalsFor(key)
	forgotten := slices.DeleteFunc(slices.Clone(d.Withdrawals), func(old chain.Withdrawal) bool {
		return slices.ContainsFunc(held, func(w chain.Withdrawal) bool { return w.Admin == old.Admin })
	})
	d.Withdrawals = slices.DeleteFunc(append(forgotten, held...), func(w chain.Withdrawal) bool { return w.Renews })
	return d
}

// Export returns all that Note has written, for Import.
func Export(disk store.Reader) ([]byte, error) {
	var pairs []store.Pair
	for pair, err := range disk.Scan("account/") {
		if err != nil {
			return nil, err
		}
		pairs = append(pairs, pair)
	}
	return wire.Encode(pairs), nil
}

// Import lets another process read a device's notes.
func Import(data []byte) (store.Reader, error) {
	pairs, err := wire.Decode[[]store.Pair](data)
	var disk store.Memory
	for _, p := range pairs {
		disk.Write(store.Batch{p.Key: p.Value})
	}
	return &disk, err
}
