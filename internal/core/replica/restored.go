package replica

import (
	"qmesh/internal/base/store"
	"qmesh/internal/core/view"
)

// restoredKey marks a disk that may have forgotten removals or votes, until something has shown that the device has caught up.
const restoredKey = "restored"

// MarkRestored returns what to write, before Open, to a disk that is a copy or was lost.
func MarkRestored() store.Batch { return store.Batch{LeaseKey: nil, restoredKey: {1}} }

// keptVotes is the mark of a disk that may lack news, but has every vote that left the device.
const keptVotes = "kept votes"

// MarkOutrun is MarkRestored for a disk that only refused some writes. It weakens no mark that is there.
func MarkOutrun(disk store.Reader) store.Batch {
	b := MarkRestored()
	if mark, err := disk.Get(restoredKey); err == nil && (mark == nil || string(mark) == keptVotes) {
		b[restoredKey] = []byte(keptVotes)
	}
	return b
}

// A restoration follows a device whose disk bore that mark when it was opened.
type restoration struct {
	began, keptVotes, leased, dropped bool
}

func (r *Replica) readRestoration() error {
	mark, err := r.Get(restoredKey)
	r.restoration.began, r.restoration.keptVotes = mark != nil, string(mark) == keptVotes
	return err
}

// holdBack keeps every tunnel of a restored device shut until it has a lease. If it
// were only lapsed, it would serve a member or a voucher whose removal it has forgotten.
func (r *Replica) holdBack(v *view.View) {
	if !r.restoration.began || r.restoration.leased {
		return
	}
	v.Restored = v.LeaseEnd == 0
	r.restoration.leased = !v.Restored
	r.dropMark()
}

// dropMark waits for a lease, and in a sealer for its recovery too, since others may lease it before that.
func (r *Replica) dropMark() {
	if r.restoration.dropped || r.cfg.KeepMark {
		return
	}
	if r.restoration.leased && !r.v.unprovenSealer() {
		r.restoration.dropped = true
		r.del(restoredKey)
	}
}

func (v *vouching) unprovenSealer() bool {
	return v.mayLackVotes() && v.r.ledger.Roster().Authority().IsSealer(v.r.self)
}
