package desk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A vault that comes back from a backup may lack votes. No new one leaves the desk until it has caught up.

// stampedFile is apart from the vault, so that it shows up a vault that is restored by itself.
const stampedFile, stampedVersion = "desk-stamped", 1

// The spare is a copy of the vault, which alone knows a passkey's token and its key. Recover reads it.
const spareVaultFile, damagedVaultFile = vaultFile + ".spare", vaultFile + ".damaged"

// stamped names the vault's stamp, and the revision that the vault had then.
type stamped struct {
	Version  int             `cbor:"1,keyasint"`
	Stamp    store.FileStamp `cbor:"2,keyasint"`
	Revision uint64          `cbor:"3,keyasint"`
}

func (d pairingDir) stamped() (stamped, error) {
	data, err := os.ReadFile(d.file(stampedFile))
	if err != nil {
		return stamped{}, err
	}
	return wire.DecodeStored[stamped]("this desk's stamp", data, stampedVersion)
}

// origin says whether a vault is a copy, and whether its stamp is as new as it is. One that was never stamped is taken on trust.
func (d pairingDir) origin(v vault) (copied, current bool) {
	s, err := d.stamped()
	if errors.Is(err, fs.ErrNotExist) {
		return false, false
	}
	copied = err != nil || v.Revision < s.Revision || !s.Stamp.Beside(d.file(vaultFile))
	return copied, v.Revision == s.Revision
}

// stamp makes every earlier state of the vault a copy, unless this is one.
func (d pairingDir) stamp(v vault) error {
	switch copied, current := d.origin(v); {
	case copied:
		return nil
	case !current:
		return d.stampAfresh(v)
	}
	s, err := d.stamped()
	if err != nil {
		return err
	}
	return s.Stamp.Finish(d.file(vaultFile))
}

// stampAfresh makes a vault the original.
func (d pairingDir) stampAfresh(v vault) error {
	return store.Stamp(d.file(vaultFile), func(stamp store.FileStamp) error {
		return store.WriteFile(d.file(stampedFile), wire.Encode(stamped{stampedVersion, stamp, v.Revision}))
	})
}

// keepACopy precedes a write to a vault, whose higher revision must not hide that it is a copy.
func (d pairingDir) keepACopy(v vault) error {
	if copied, _ := d.origin(v); copied {
		return store.DropStamps(d.file(vaultFile))
	}
	return nil
}

// Recover takes the vault in a state directory for the original, whether or not its desk runs. Call it as the directory's owner.
func Recover(dir string) error {
	d := pairingDir(dir)
	p, err := d.paired()
	if err = errors.Join(err, d.adopt()); err != nil {
		return err
	}
	v, err := d.soundVault(vaultFile, p.Request.Desk.Admin, p.Request.Log)
	spare, _ := d.soundVault(spareVaultFile, p.Request.Desk.Admin, p.Request.Log)
	if lacking := err == nil && v.Revision < spare.Revision; lacking || errors.Is(err, wire.ErrDamaged) {
		v, err = spare, d.replaceVault(spare)
	}
	if err != nil {
		return err
	}
	if err := store.WriteFile(d.file(recoveredFile), nil); err != nil {
		return err
	}
	return d.stampAfresh(v)
}

// recoveredFile exists from a Recover until the record shows it, which only a browser can change.
const recoveredFile = "desk-recovered"

// unmarked reports whether the browser has yet to mark its record.
func (d pairingDir) unmarked() bool {
	_, err := os.Stat(d.file(recoveredFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// noteMarked follows a deposit that the vault has taken.
func (d pairingDir) noteMarked(admin wire.Key, bundle []byte) {
	b, _ := chain.DecodeBundle(bundle) // dismissals come with none
	marked := func(v chain.Vote) bool { return v.Admin == admin && v.Recovered() }
	if slices.ContainsFunc(b.Records, func(r chain.Record) bool { return slices.ContainsFunc(r.Votes, marked) }) {
		_ = os.Remove(d.file(recoveredFile)) // if it stays, the record is only marked again
	}
}

// replaceVault keeps the old one aside. If the spare is empty or old, the browser that signed last has the record.
func (d pairingDir) replaceVault(spare vault) error {
	if err := os.Rename(d.file(vaultFile), d.file(damagedVaultFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if spare.Revision == 0 {
		return nil
	}
	return store.WriteFile(d.file(vaultFile), spare.encode())
}

// catchUpEvery spaces the attempts to catch up, each of which holds up a call for a few seconds if a device is off.
const catchUpEvery = 20 * time.Second

// A recovery is the last attempt to catch up, and why it failed.
type recovery struct {
	mu    sync.Mutex
	ended time.Time
	err   error
}

// caughtUp says why an admin's vault may lack a vote that the daemon lacks too.
func (d *Desk) caughtUp(ctx context.Context, admin wire.Key) error {
	r := &d.recovery
	r.mu.Lock()
	defer r.mu.Unlock()
	if !d.copied(admin) {
		return nil
	}
	if r.err != nil && time.Since(r.ended) < catchUpEvery {
		return r.err
	}
	err := d.cfg.Device.GatherVotes(context.WithoutCancel(ctx))
	if err == nil {
		err = d.withVault(admin, d.pairingDir.stampAfresh)
	}
	r.ended, r.err = time.Now(), err
	return err
}

// copied reports whether an admin's vault is a copy, and stamps an original that has no stamp.
func (d *Desk) copied(admin wire.Key) (copied bool) {
	if v, err := d.pairingDir.vault(admin); err == nil {
		if copied, current := d.pairingDir.origin(v); current && !copied {
			return false // with no lock, which a write to a hung disk may hold
		}
	}
	_ = d.withVault(admin, func(v vault) error { // a vault that cannot be read or stamped takes no deposit either
		copied, _ = d.pairingDir.origin(v)
		return d.pairingDir.stamp(v)
	})
	return copied
}

func (d *Desk) withVault(admin wire.Key, use func(vault) error) error {
	d.keeping.Lock()
	defer d.keeping.Unlock()
	v, err := d.pairingDir.vault(admin)
	if err != nil {
		return err
	}
	return use(v)
}

var errRestored = errors.New("your desk was restored from a backup")

func restoredWarning(why error) string {
	return fmt.Sprintf("Your desk was restored from a backup, and may not know all that you have signed (%v). "+
		"Your answers on removals count, and your other approvals may too, as their cards will show. "+
		"But you cannot sign a change into the log. Ask your IT lead to run 'qmesh recover --desk'.", why)
}

// checkVotes refuses a new vote while the vault may be old, and one that was made before it caught up
// if that would convict its admin. A page that was drawn before the restore can cast either.
func (d *Desk) checkVotes(ctx context.Context, admin wire.Key, bundle []byte) error {
	b, err := chain.DecodeBundle(bundle)
	if err != nil {
		return nil //nolint:nilerr // the daemon takes no vote from it either, and names the fault
	}
	l, err := d.ledger(ctx)
	if err != nil {
		return err
	}
	newVote := func(r chain.Record) bool {
		n := l.Node(r.Entry.Header.Hash())
		return slices.ContainsFunc(r.Votes, func(v chain.Vote) bool { return v.Admin == admin && (n == nil || n.Lacks(v)) })
	}
	if !slices.ContainsFunc(b.Records, newVote) {
		return nil
	}
	if why := d.caughtUp(ctx, admin); why != nil {
		return fmt.Errorf("%w, and has not caught up", errRestored)
	}
	if l, err = d.ledger(ctx); err != nil {
		return err
	}
	if news, _ := l.Add(b); slices.Contains(news.Convicted, admin) { // any refusal is the daemon's to make
		return fmt.Errorf("%w, and you had signed something else in that place", errRestored)
	}
	return nil
}
