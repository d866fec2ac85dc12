package account

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A removal's certificate says who decided it and when. It is stored once, however many keys it removes.

const certificatePrefix = "account/certificate/"

type storedCertificate struct {
	Version     int                      `cbor:"1,keyasint"`
	Certificate chain.RemovalCertificate `cbor:"2,keyasint"`
}

// noteCertificates stores those in some news that name their deciders. It returns the id for each key, which is zero if its certificate does not.
func noteCertificates(news chain.News, notes *store.Batch) map[wire.Key]wire.Hash {
	ids := map[wire.Key]wire.Hash{}
	for _, c := range news.Fresh.Removals {
		var id wire.Hash
		if c.Deciding() {
			id = c.ID()
			notes.Put(certificatePrefix+id.String(), wire.Encode(storedCertificate{version, c}))
		}
		for _, key := range c.Keys() {
			if ids[key] == (wire.Hash{}) {
				ids[key] = id
			}
		}
	}
	return ids
}

// Decisions returns a ReadDecision that reads each certificate once. It is not safe for concurrent use.
func Decisions(disk store.Reader) func(wire.Key) (Decision, error) {
	known := map[wire.Hash]chain.RemovalCertificate{{}: nil}
	return func(key wire.Key) (Decision, error) {
		d, err := readNote(disk, key)
		if _, ok := known[d.CertificateID]; !ok {
			var stored storedCertificate
			stored, err = read[storedCertificate](disk, certificatePrefix+d.CertificateID.String())
			known[d.CertificateID] = stored.Certificate
		}
		d.Certificate = known[d.CertificateID]
		return d, err
	}
}

// A certificate against over longList keys stands for them all, which spares a read for each.
const longList = 128

// Certificates returns what to send a device that lacks an entry whose votes make an order: the certificates
// that decided its removals, and then the votes' own, unless those add neither a key nor a signer.
func Certificates(disk store.Reader, voted chain.Order) (all []chain.RemovalCertificate, _ error) {
	read, sent, needless := Decisions(disk), map[wire.Hash]bool{}, true
	for _, key := range voted.Keys {
		covers := func(c chain.RemovalCertificate) bool { return c.Removes(key) && len(c[0].Keys) > longList }
		if slices.ContainsFunc(all, covers) {
			continue
		}
		d, err := read(key)
		if err != nil {
			return nil, err
		}
		if !sent[d.CertificateID] {
			deciders := chain.Order{Sigs: chain.SignaturesIn(d.Certificate)}
			needless = needless && lists.Every(voted.Sigs, func(s chain.Signature) bool { return deciders.SignedBy(s.Admin) })
			sent[d.CertificateID], all = true, append(all, d.Certificate)
		}
	}
	if !needless {
		all = append(all, voted.AsCertificate())
	}
	return slices.DeleteFunc(all, func(c chain.RemovalCertificate) bool { return c == nil }), nil
}

// certifiers returns some admins together with the certificate's signers who have retired, and the quorum that those signed under.
func (d Decision) certifiers(past chain.Succession, given *chain.Mandate) *chain.Mandate {
	signed := chain.Order{Sigs: chain.SignaturesIn(d.Certificate)}
	a := &roster.Authority{Admins: slices.Clone(given.Authority.Admins), K: d.Certificate.Under().K}
	for _, earlier := range past {
		if lists.Every(signed.Sigs, func(s chain.Signature) bool { return a.IsAdmin(s.Admin) }) {
			break
		}
		for _, admin := range earlier.Authority.Admins {
			if i, serves := a.AdminIndex(admin.Key); !serves && signed.SignedBy(admin.Key) {
				a.Admins = slices.Insert(a.Admins, i, admin)
			}
		}
	}
	return &chain.Mandate{Authority: a}
}

// withCertificate adds the one that a ledger holds against a key, if that names its deciders and d does not.
func (d Decision) withCertificate(l *chain.Ledger, key wire.Key) Decision {
	if held := l.Certificates(key); len(d.Certificate)+len(d.Orders) == 0 && len(held) > 0 && held[0].Deciding() {
		d.Certificate = held[0]
	}
	return d
}
