package directory

import (
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
)

// A hub that was cut off while it lost its seat does not know the new vouchers, so they must call it. The log may hold no address for it,
// and after a reseat every voucher may be new. So comparisons carry the records of the hubs that a reseat passed over, up as well as down.

func (d *Directory) noteHub(key wire.Key) {
	if e := d.get(key); e.open && (d.view.IsVoucher(key) || d.passedOver(key)) {
		e.wasHub = true
	}
}

func (d *Directory) wasHub(key wire.Key) bool {
	e := d.get(key)
	served := e.wasHub && e.open || d.Listed(key)
	return served && d.view.Known(key) && !d.view.IsVoucher(key)
}

// FormerHubs is Surroundings.FormerHubs.
func (d *Directory) FormerHubs() []wire.Key {
	keys := slices.Collect(maps.Keys(d.open))
	if all := d.view.Roster.Hubs(); len(d.listed) < len(all) {
		keys = append(keys, roster.HubKeys(all)...)
	}
	return lists.SortedSet(lists.Filter(keys, func(key wire.Key) bool { return key != d.cfg.Key && d.wasHub(key) }))
}

// Unrecorded is Surroundings.Unrecorded.
func (d *Directory) Unrecorded() []wire.Key {
	return lists.Filter(d.hinted, func(key wire.Key) bool { return d.wasHub(key) && d.Location(key) == nil && !d.Listed(key) })
}

func (d *Directory) passedOver(key wire.Key) bool {
	_, was := d.view.PassedOver[key]
	return was && d.view.Known(key) && !d.view.IsVoucher(key)
}

func (d *Directory) allPassedOver() []wire.Key {
	return lists.Filter(slices.SortedFunc(maps.Keys(d.view.PassedOver), wire.Key.Compare), d.passedOver)
}

// notePassedOver follows a new record of such a key, which the overlay, the disk and this device's sources should all have.
func (d *Directory) notePassedOver(key wire.Key) {
	d.noteHub(key)
	d.Out.Changed, d.unsaved = true, true
	d.compareSoon()
}

// fetchPassedOver asks the sender of a comparison for those of its records that this device lacks.
func (d *Directory) fetchPassedOver(from wire.Key, c *comparison) {
	for _, key := range d.allPassedOver() {
		w := want{Key: key}
		if r := d.held(key); r != nil {
			w.Have = r.Seq
		}
		if slices.ContainsFunc(c.Held, func(e edition) bool { return e.ID == packet.IDOf(key) && e.Seq > w.Have }) {
			d.ask(from, w)
		}
	}
}
