package roster

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A phone verifies no log, so it trusts a removed machine's key for as long as its settings name that.

// StalePhones returns a gateway's phones whose settings may name a removed device's key. An edit of a phone's Via says that they no longer do.
func (r *Roster) StalePhones(gateway wire.Key) []*Member {
	return lists.Filter(r.Phones(gateway), r.dialsRemoved)
}

func (r *Roster) dialsRemoved(phone *Member) bool {
	return slices.ContainsFunc(phone.Dials, func(key wire.TunnelKey) bool { return r.isRemoved(PhoneKey(key)) })
}

// PhonesTrusting returns those to which whoever has a device may pose as their gateway. The log need not hold its removal yet.
func (r *Roster) PhonesTrusting(device wire.Key) []*Member {
	place, _ := r.Place(device)
	holder, _ := r.Place(r.Holder(device))
	if place.Promoted == (wire.Key{}) && holder.StandsBy != (wire.Key{}) { // a standby has its gateway's key
		device = holder.StandsBy
	}
	carrier := r.Carrier(device)
	return lists.Filter(r.Phones(carrier), func(phone *Member) bool { return carrier == device || len(phone.Dials) == 0 || r.dialsRemoved(phone) })
}
