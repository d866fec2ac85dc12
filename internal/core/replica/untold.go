package replica

import "qmesh/internal/base/lists"

// untoldKey marks a disk that may hold something which a command has brought, and which only liars have been told.
// Checks say nothing of proposals, signatures and reports, so a lone device with that mark keeps links to all its hubs.
const untoldKey = "untold"

func (r *Replica) readUntold() error {
	mark, err := r.Get(untoldKey)
	r.untold = mark != nil
	return err
}

// markUntold follows an import that brought something new.
func (r *Replica) markUntold() {
	if !r.untold {
		r.untold = true
		r.putAtLeisure(untoldKey, []byte{1})
	}
}

// reviewUntold drops the mark once nothing waits, or so many peers hold all that does that one of them is honest.
func (r *Replica) reviewUntold() {
	if !r.untold {
		return
	}
	held := r.holdings()
	told := lists.Filter(r.links, func(l *link) bool { return l.member && l.heard == held.digest })
	if len(held.items) == 0 || len(told) >= max(r.ledger.Roster().Authority().M(), 2) {
		r.untold = false
		r.next.Writes.Delete(untoldKey) // it needs no sync of its own
	}
}

// mustTellHubs is false on a LAN, where a device has several links anyway.
// No digest shows who holds a report, so the device's own counts until it is closed.
func (r *Replica) mustTellHubs() bool {
	alone := r.v.around != nil && len(r.v.around.Nearby) == 0
	return alone && (r.untold || r.v.book != nil && r.v.book.AwaitsAnswer())
}
