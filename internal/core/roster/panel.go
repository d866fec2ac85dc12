package roster

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// MaxPanel is how many hubs the admins may name for the panel.
const MaxPanel = 12

// Panel returns the vouchers that the admins have named to collect votes, grant leases and gather health reports, sorted.
// It only says whom to ask first, and gives them no power.
func (r *Roster) Panel() []wire.Key { return lists.Filter(r.settings.Panel, r.Authority().IsVoucher) }

func (d *draft) changePanel(keys *[]wire.Key) error {
	if keys == nil {
		return nil
	}
	if len(*keys) > MaxPanel {
		return fmt.Errorf("%w: a panel has at most %d hubs", ErrLimit, MaxPanel)
	}
	for _, key := range *keys {
		if !d.authority.IsVoucher(key) {
			return fmt.Errorf("%w: %s is not a voucher", ErrInvalid, d.Label(key))
		}
	}
	d.settings.Panel = slices.Compact(slices.SortedFunc(slices.Values(*keys), wire.Key.Compare))
	return nil
}

// comparePanels puts first the panel that can lose more hubs.
func comparePanels(a, b *[]wire.Key) int {
	x, y := lists.SortedSet(*a), lists.SortedSet(*b)
	return cmp.Or(cmp.Compare(len(y), len(x)), slices.CompareFunc(x, y, wire.Key.Compare))
}

// seatable returns a rival's panel, or nil if it names a device that is no voucher.
func (d *draft) seatable(panel *[]wire.Key) *[]wire.Key {
	if panel == nil || !lists.Every(*panel, d.authority.IsVoucher) {
		return nil
	}
	return panel
}
