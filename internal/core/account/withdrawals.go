package account

import (
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A withdrawal that names more than shortList keys is stored once, and not in the note of each.
const withdrawalPrefix, shortList = "account/withdrawal/", 4

type storedWithdrawal struct {
	Version    int              `cbor:"1,keyasint"`
	Withdrawal chain.Withdrawal `cbor:"2,keyasint"`
}

// longWithdrawals holds those that have been read or written so far, by id.
type longWithdrawals map[wire.Hash]chain.Withdrawal

// part stores a decision's long withdrawals, and leaves their ids in it.
func (long longWithdrawals) part(d Decision, notes *store.Batch) Decision {
	all := d.Withdrawals
	d.Withdrawals = nil
	for _, w := range all {
		if len(w.Keys) <= shortList {
			d.Withdrawals = append(d.Withdrawals, w)
			continue
		}
		id := wire.Digest("withdrawal-note/1", w.Sig)
		if _, stored := long[id]; !stored {
			long[id] = w
			notes.Put(withdrawalPrefix+id.String(), wire.Encode(storedWithdrawal{version, w}))
		}
		d.Apart = append(d.Apart, id)
	}
	return d
}

// join is the inverse of part.
func (long longWithdrawals) join(disk store.Reader, d Decision) (Decision, error) {
	for _, id := range d.Apart {
		if _, known := long[id]; !known {
			stored, err := read[storedWithdrawal](disk, withdrawalPrefix+id.String())
			if err != nil {
				return d, err
			}
			long[id] = stored.Withdrawal
		}
		if w := long[id]; len(w.Keys) > 0 { // or else a salvage has lost it
			d.Withdrawals = append(d.Withdrawals, w)
		}
	}
	d.Apart = nil
	return d, nil
}
