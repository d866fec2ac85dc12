package desk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"github.com/fxamacker/cbor/v2"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// A vault of version 1 has no checksum.
const vaultVersion = 2

// A vault is the one true copy of a key's vote record, whichever browsers hold the key.
type vault struct {
	Version int      `cbor:"1,keyasint" json:"-"`
	Admin   wire.Key `cbor:"2,keyasint" json:"-"`
	// Revision rises with each signing.
	Revision uint64 `cbor:"3,keyasint" json:"revision"`
	Record   []byte `cbor:"4,keyasint" json:"record"`
	// Key is the locked key, and Token the hash of the token that its passkey or its spare link gives. A key
	// under a passphrase is also sealed with that link's secret, or anyone could guess at the passphrase here.
	Key   json.RawMessage `cbor:"5,keyasint,omitempty" json:"key,omitempty"`
	Token wire.Hash       `cbor:"6,keyasint,omitzero" json:"-"`
	// Checksum covers all of the above.
	Checksum wire.Hash `cbor:"7,keyasint,omitzero" json:"-"`
}

func (v vault) sum() wire.Hash {
	v.Checksum = wire.Hash{}
	return wire.Digest("vault/2", v)
}

func (v vault) encode() []byte {
	v.Version = vaultVersion
	v.Checksum = v.sum()
	return wire.Encode(v)
}

var errDamagedVault = fmt.Errorf("%w: this desk's vote record; run 'qmesh recover --desk' on its machine", wire.ErrDamaged)

func decodeVault(data []byte) (vault, error) {
	v, err := wire.Decode[vault](data)
	var head struct {
		Version int `cbor:"1,keyasint"`
	}
	switch {
	case err == nil && v.Version == 1 && v.Checksum == (wire.Hash{}):
		return v, nil
	case err == nil && v.Checksum == v.sum(), err != nil && cbor.Unmarshal(data, &head) == nil && head.Version > vaultVersion:
		return wire.DecodeStored[vault]("this desk's vote record", data, vaultVersion)
	}
	return vault{}, errDamagedVault
}

// vault returns an empty one if there is none for the key.
func (d pairingDir) vault(admin wire.Key) (vault, error) { return d.vaultIn(vaultFile, admin) }

func (d pairingDir) vaultIn(name string, admin wire.Key) (vault, error) {
	data, err := os.ReadFile(d.file(name))
	if errors.Is(err, fs.ErrNotExist) {
		return vault{}, nil
	} else if err != nil {
		return vault{}, err
	}
	v, err := decodeVault(data)
	if v.Admin != admin {
		return vault{}, err
	}
	return v, err
}

// soundVault looks inside the record too, which a browser would take in place of its own.
func (d pairingDir) soundVault(name string, admin wire.Key, log wire.Hash) (vault, error) {
	v, err := d.vaultIn(name, admin)
	if len(v.Record) > 0 && errors.Is(wallet.CheckRecord(admin, log, v.Record), wallet.ErrNoRecord) {
		return vault{}, errDamagedVault
	}
	return v, err
}

func (d *Desk) openVault(w http.ResponseWriter, _ *http.Request, admin wire.Key) error {
	v, err := d.pairingDir.soundVault(vaultFile, admin, d.log)
	return answer(w, v, err)
}

// A deposit is the record after a signing, and what was signed. A browser sends it until it is answered.
type deposit struct {
	vault
	PasskeyToken string   `json:"passkey_token"`
	Bundle       []byte   `json:"bundle"`
	Dismissals   [][]byte `json:"dismissals"`
	Testimony    []byte   `json:"testimony"`
}

var (
	errOvertaken  = errors.New("you signed in another browser meanwhile")
	errRefused    = errors.New("the log has moved on")
	errUnrecorded = errors.New("your desk could not save your answer")
	errUnstamped  = errors.New("it was written, and not stamped")
)

// keep lets no signature go further until its record is on the disk. So those that were made from an
// old record, which could be a second vote for one position, go nowhere.
func (d *Desk) keep(w http.ResponseWriter, r *http.Request, admin wire.Key) error {
	var in deposit
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxSigned)).Decode(&in); err != nil {
		return err
	}
	if len(in.Bundle)+len(in.Dismissals)+len(in.Testimony) == 0 {
		return d.advance(admin, in)
	}
	// What the vault has taken cannot be called back, so it takes nothing while the daemon is away.
	ctx := context.WithoutCancel(r.Context())
	if err := d.serves(ctx, admin); err != nil {
		return err
	}
	if err := d.checkVotes(ctx, admin, in.Bundle); err != nil {
		if v, _ := d.pairingDir.vault(admin); v.overtook(in) { // the other browser's vote is what it clashes with
			return errOvertaken
		}
		return err
	}
	if err := store.Patiently(func() error { return d.advance(admin, in) }); errors.Is(err, errOvertaken) {
		return err
	} else if err != nil {
		return d.unrecorded(ctx, in.Bundle, err)
	}
	d.pairingDir.noteMarked(admin, in.Bundle)
	if err := d.deliver(ctx, in); refused(err) {
		return fmt.Errorf("%w (%w)", errRefused, err)
	} else if err != nil {
		return err
	}
	return d.sound(ctx)
}

// unrecorded passes on the removal orders of a deposit that the disk did not take, since a removal needs no disk.
func (d *Desk) unrecorded(ctx context.Context, bundle []byte, cause error) error {
	failure := fmt.Errorf("%w (%w)", errUnrecorded, cause)
	signed, _ := chain.DecodeBundle(bundle) // dismissals come with none
	orders, ok := signer.Unrecorded(signed)
	mayBeKept := errors.Is(cause, errUnstamped) || errors.Is(cause, store.ErrHung) // and then redelivered
	switch {
	case !ok && mayBeKept:
		return fmt.Errorf("%w. It may still count, as its card will show. Tell your IT lead", failure)
	case !ok:
		return fmt.Errorf("nothing was sent, because %w. Tell your IT lead", failure)
	}
	if _, err := d.cfg.Device.Import(ctx, orders.Encode()); refused(unlessLate(err)) {
		return fmt.Errorf("%w (%w)", errRefused, err)
	} else if unlessLate(err) != nil && !errors.Is(err, api.ErrUnsaved) {
		return err
	}
	if err := d.sound(ctx); err != nil {
		return err
	}
	if mayBeKept {
		return fmt.Errorf("your answers on removals were sent, though %w. The rest may still count, as the cards will show. Tell your IT lead", failure)
	}
	return fmt.Errorf("only your answers on removals were sent, because %w. Tell your IT lead", failure)
}

// refused reports whether the daemon would give the same error again.
func refused(err error) bool {
	reason := wire.Reason(err)
	return reason != "" && reason != api.ErrUnsaved
}

// overtook reports whether a deposit was made from an older record than the vault's. A repeat of the last deposit was not.
func (v vault) overtook(in deposit) bool {
	repeat := in.Revision == v.Revision && bytes.Equal(in.Record, v.Record)
	return in.Revision <= v.Revision && !repeat
}

func (d *Desk) advance(admin wire.Key, in deposit) error {
	d.keeping.Lock()
	defer d.keeping.Unlock()
	v, err := d.pairingDir.vault(admin)
	switch {
	case err != nil:
		return err
	case v.overtook(in):
		return errOvertaken
	case in.Revision == v.Revision:
		return d.stampKept(v)
	case in.PasskeyToken != "":
		v.Key, v.Token = in.Key, hashOf(in.PasskeyToken)
	}
	if err := d.pairingDir.keepACopy(v); err != nil {
		return err
	}
	v.Admin, v.Revision, v.Record = admin, in.Revision, in.Record
	if err := store.WriteFile(d.pairingDir.file(vaultFile), v.encode()); err != nil {
		return err
	}
	err = d.stampKept(v)
	_ = store.WriteFile(d.pairingDir.file(spareVaultFile), v.encode()) // an older one would still serve
	return err
}

func (d *Desk) stampKept(v vault) error {
	if err := d.pairingDir.stamp(v); err != nil {
		return fmt.Errorf("%w: %w", errUnstamped, err)
	}
	return nil
}

// unlessLate passes over a refusal of what the device has already, or no longer needs.
func unlessLate(err error) error {
	if errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder) {
		return nil
	}
	return err
}

func (d *Desk) deliver(ctx context.Context, in deposit) (err error) {
	if len(in.Bundle) > 0 {
		_, err = d.cfg.Device.Import(ctx, in.Bundle)
	}
	for i := 0; unlessLate(err) == nil && i < len(in.Dismissals); i++ {
		var dismissal reports.Dismissal
		if dismissal, err = wire.Decode[reports.Dismissal](in.Dismissals[i]); err == nil {
			err = d.cfg.Device.Dismiss(ctx, dismissal)
		}
	}
	if unlessLate(err) != nil {
		return err
	}
	return d.deliverTestimony(ctx, in.Testimony)
}
