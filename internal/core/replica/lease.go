package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/view"
)

// LeaseKey is where the lease is stored. A device that starts without that record is lapsed until it renews.
const LeaseKey = "lease/record"

const (
	marksKey   = "lease/marks"
	pastKey    = "lease/past"
	carriedKey = "lease/carried"
	listsKey   = "lease/lists"
	errandsKey = "lease/errands"
	resumedKey = "lease/resumed"
	arrivalKey = "lease/arrival"
)

// carried holds the renewals that files have brought to this site. It is stored for the devices that were away.
type carried struct {
	// Until is in Unix seconds. It only saves sending grants that are of no more use.
	Until   int64         `cbor:"1,keyasint"`
	Renewal lease.Renewal `cbor:"2,keyasint"`
	// Others are those of further petitioners.
	Others []lease.Renewal `cbor:"3,keyasint,omitempty"`
}

// leaseHost is a lease.Host. Everything goes direct, because after an outage a
// link may take seconds to notice that it works again.
type leaseHost struct {
	r       *Replica
	arrival arrival
}

func (h leaseHost) Send(to wire.Key, m lease.Message) {
	if !h.r.isBarred(h.r.self) {
		h.r.sendDirect(to, VoucherMessage{Lease: &m}.Frame())
	}
}

func (h leaseHost) Fetch(from wire.Key) { h.r.pull(from) }
func (h leaseHost) Emit(e view.Event)   { h.r.emit(e) }

func (h leaseHost) Surroundings() lease.Surroundings { return h.r.v.surroundings() }

func (h leaseHost) Save(s lease.Stored) {
	h.r.next.Vital = h.r.next.Vital || s.Shorter
	h.r.put(LeaseKey, s.Record)
	h.r.put(marksKey, s.Marks)
	h.r.put(pastKey, s.Past)
	h.r.put(resumedKey, s.Resumed)
	if s.Errands != nil {
		h.r.put(errandsKey, s.Errands)
	}
	h.r.put(arrivalKey, wire.Encode(h.arrival))
}

// An arrival is when a disk that was restored or may have moved was first opened in one boot of a machine.
// Any other counts from the boot.
type arrival struct {
	BootID string        `cbor:"1,keyasint"`
	At     time.Duration `cbor:"2,keyasint"`
}

// arrived gives lease.Config.Arrived. It is saved with the lease, so a start needs no room on the disk. Until then
// the next daemon takes a later one, which only tells less of the time that has passed.
func (r *Replica) arrived(record []byte) (arrival, error) {
	stored, err := r.Get(arrivalKey)
	if a, unread := wire.Decode[arrival](stored); unread == nil && a.BootID == r.cfg.Machine.BootID {
		return a, nil
	}
	a := arrival{BootID: r.cfg.Machine.BootID}
	if r.restoration.began || lease.MayHaveMoved(record, r.cfg.Machine, r.now) {
		a.At = r.now.Boot
	}
	return a, err
}

func (v *vouching) openKeeper(facts lease.Facts) (*lease.Keeper, error) {
	r := v.r
	record, recordErr := r.Get(LeaseKey)
	marks, marksErr := r.Get(marksKey)
	past, pastErr := r.Get(pastKey)
	resumed, resumedErr := r.Get(resumedKey)
	errands, errandsErr := r.Get(errandsKey)
	parcels, parcelsErr := r.Get(carriedKey)
	lists, listsErr := r.Get(listsKey)
	arrived, arrivalErr := r.arrived(record)
	if err := errors.Join(recordErr, marksErr, pastErr, resumedErr, errandsErr, parcelsErr, listsErr, arrivalErr); err != nil {
		return nil, fmt.Errorf("reading the lease: %w", err)
	}
	stored := lease.Stored{Record: record, Marks: marks, Past: past, Resumed: resumed, Errands: errands}
	cfg := lease.Config{
		Scope: r.cfg.Scope, Self: r.cfg.Self, Machine: r.cfg.Machine, Reread: r.cfg.Reread, Unlogged: func() []wire.Key { return r.ledger.Unlogged() },
		Restored: r.restoration.began, Arrived: arrived.At, Rand: r.cfg.Rand, Host: leaseHost{r, arrived}, Stored: stored,
	}
	keeper, err := lease.Open(cfg, facts, r.now)
	if c, unread := wire.Decode[carried](parcels); err == nil && unread == nil && r.now.Wall.Unix() < c.Until {
		named, _ := wire.Decode[[]lease.List](lists) // an earlier release stored none
		for _, renewal := range append([]lease.Renewal{c.Renewal}, c.Others...) {
			renewal.Lists = named
			keeper.Hold(&renewal)
		}
	}
	return keeper, err
}

// Lease describes this device's lease. It changes nothing.
func (r *Replica) Lease(now clock.Time) lease.Status {
	if r.v.keeper == nil {
		return lease.Status{State: lease.Lapsed}
	}
	return r.v.keeper.Status(now)
}

// Online is lease.Keeper.Online.
func (r *Replica) Online(now clock.Time) {
	r.begin(now)
	if r.v.keeper != nil {
		r.v.keeper.Online(now)
	}
	r.v.soon()
	r.finish()
}

// Heard returns the reading of clock.Time.Boot as of which a voucher last answered this device.
func (r *Replica) Heard(voucher wire.Key) (time.Duration, bool) {
	if r.v.keeper == nil {
		return 0, false
	}
	return r.v.keeper.Heard(voucher)
}

// Answering returns the members among keys that have answered a question asked
// at since or later, and asks the others. Poll it, with since the time of the first call.
func (r *Replica) Answering(now clock.Time, keys []wire.Key, since time.Duration) []wire.Key {
	r.begin(now)
	defer r.finish()
	var members []wire.Key
	for _, key := range keys {
		if r.v.member(key) {
			members = append(members, key)
		}
	}
	if r.v.keeper == nil {
		return nil
	}
	return r.v.keeper.Answering(now.Boot, members, since)
}

// Recovering is lease.Keeper.Recovering.
func (r *Replica) Recovering(now clock.Time) []wire.Key {
	if r.v.keeper == nil {
		return nil
	}
	return r.v.keeper.Recovering(now.Boot)
}

// Procuring reports whether an imported lease request is likely to be granted
// at any moment, so that an export is worth waiting with.
func (r *Replica) Procuring() bool { return r.v.keeper != nil && r.v.keeper.Procuring() }

const leaseFileVersion = 1

// A leaseFile is the part of an export that renews a site with no uplink. It
// goes out with a petition, and another device's comes back with the renewal.
type leaseFile struct {
	Version  int             `cbor:"1,keyasint"`
	Petition lease.Petition  `cbor:"2,keyasint,omitempty"`
	Renewals []lease.Renewal `cbor:"3,keyasint,omitempty"`
}

// packLists adds each list as a renewal with no grants, whose petition names the keys. Earlier
// releases take that for another site's, and would refuse the whole file if it had a new field.
func packLists(renewals []lease.Renewal) []lease.Renewal {
	packed := slices.Clone(renewals)
	for _, renewal := range renewals {
		for _, list := range renewal.Lists {
			keys := make(lease.Petition, len(list))
			for i, key := range list {
				keys[i].Device = key
			}
			packed = append(packed, lease.Renewal{Petition: keys})
		}
	}
	return packed
}

// unpackLists undoes packLists, and gives each renewal all of the lists.
func unpackLists(packed []lease.Renewal) (renewals []lease.Renewal) {
	var lists []lease.List
	for _, renewal := range packed {
		if len(renewal.Replies) > 0 {
			renewals = append(renewals, renewal)
			continue
		}
		list := make(lease.List, len(renewal.Petition))
		for i, ticket := range renewal.Petition {
			list[i] = ticket.Device
		}
		lists = append(lists, list)
	}
	for i := range renewals {
		renewals[i].Lists = lists
	}
	return renewals
}

func (v *vouching) exportFile(now clock.Time) []byte {
	if v.keeper == nil {
		return nil
	}
	file := leaseFile{Version: leaseFileVersion, Petition: v.keeper.Petition(now), Renewals: packLists(v.keeper.Renewals(now))}
	if len(file.Petition)+len(file.Renewals) == 0 {
		return nil
	}
	return wire.Encode(file)
}

// importFile returns a note for each thing that it did.
func (v *vouching) importFile(now clock.Time, data []byte) (notes []string, err error) {
	file, err := wire.Decode[leaseFile](data)
	if err != nil {
		return nil, err
	}
	if file.Version != leaseFileVersion {
		return nil, fmt.Errorf("%w: leases in format %d, and this build reads %d", wire.ErrNeedsUpgrade, file.Version, leaseFileVersion)
	}
	if err := v.refresh(); err != nil {
		return nil, err
	}
	notes, refusal := v.deliver(now, unpackLists(file.Renewals))
	asking, err := v.procure(now, file.Petition)
	if refusal != nil && len(asking) > 0 && v.keeper.Petition(now) == nil { // the file came for its request
		notes, refusal = append(notes, fmt.Sprintf("left out the file's old grants for this site (%s)", wire.Reason(refusal))), nil
	}
	return append(notes, asking...), errors.Join(refusal, err)
}

// deliver passes on the renewals that are this site's.
func (v *vouching) deliver(now clock.Time, renewals []lease.Renewal) (notes []string, err error) {
	for _, renewal := range renewals {
		devices, refusal := v.keeper.Deliver(now, &renewal)
		err = errors.Join(err, refusal)
		if devices > 0 {
			v.storeHeld(now)
			notes = append(notes, fmt.Sprintf("passed on lease grants for %d of this site's devices", devices))
		}
	}
	return notes, err
}

func (v *vouching) storeHeld(now clock.Time) {
	held := v.keeper.Held()
	var lists []lease.List
	for _, renewal := range held {
		lists = append(lists, renewal.Lists...)
	}
	until := now.Wall.Add(v.r.ledger.Roster().Authority().Lease)
	v.r.put(carriedKey, wire.Encode(carried{Until: until.Unix(), Renewal: held[0], Others: held[1:]}))
	v.r.put(listsKey, wire.Encode(lists))
}

// procure asks for grants, if the petition is another member's.
func (v *vouching) procure(now clock.Time, p lease.Petition) (notes []string, err error) {
	if len(p) == 0 || p[0].Device == v.r.self || !v.member(p[0].Device) {
		return nil, nil
	}
	if err := v.keeper.Procure(now, p); err != nil {
		return nil, err
	}
	return []string{fmt.Sprintf("asking vouchers to renew the leases of %s and %d more at its site: if it has no uplink, carry an export of this device back to it",
		v.r.ledger.Roster().Label(p[0].Device), len(p)-1)}, nil
}
