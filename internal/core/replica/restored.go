package replica

import (
	"qmesh/internal/base/store"
	"qmesh/internal/core/view"
)

// restoredKey marks a disk that may have forgotten removals, until the device's next lease shows that it has caught up.
const restoredKey = "restored"

// MarkRestored returns what to write, before Open, to a disk that is a copy or was lost.
func MarkRestored() store.Batch { return store.Batch{LeaseKey: nil, restoredKey: {1}} }

// A restoration follows a device whose disk bore that mark when it was opened.
type restoration struct{ began, caughtUp bool }

func (r *Replica) readRestoration() error {
	mark, err := r.Get(restoredKey)
	r.restoration.began = mark != nil
	return err
}

// holdBack keeps every tunnel of a restored device shut until it has a lease. If it
// were only lapsed, it would serve a member or a voucher whose removal it has forgotten.
func (r *Replica) holdBack(v *view.View) {
	if !r.restoration.began || r.restoration.caughtUp {
		return
	}
	if v.Restored = v.LeaseEnd == 0; !v.Restored {
		r.restoration.caughtUp = true
		r.del(restoredKey)
	}
}
