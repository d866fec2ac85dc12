package roster

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"sort"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Limits on the list of hubs. An endpoint has room for tcp://, the longest DNS name and a port.
const (
	MaxHubs         = 1_000
	MaxHubEndpoints = 8
	MaxHubWeight    = 1_000_000
	maxEndpoint     = 265
)

// A Hub is a member that the admins have listed for other devices to call. The listing gives it no power,
// and a stale endpoint costs only time. Format 6 has it.
type Hub struct {
	Key wire.Key `cbor:"1,keyasint"`
	// Endpoints says where it was when it was listed, as HOST:PORT or tcp://HOST:PORT. The log does not parse them.
	Endpoints []string `cbor:"2,keyasint"`
	// Weight is its capacity beside that of the other hubs.
	Weight uint32 `cbor:"3,keyasint"`
}

// Equal reports whether two listings say the same.
func (h Hub) Equal(o Hub) bool { return compareHubs(&h, &o) == 0 }

// compareHubs puts first the listing that asks less of a hub.
func compareHubs(a, b *Hub) int {
	return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Weight, b.Weight), slices.Compare(a.Endpoints, b.Endpoints))
}

var oneWord = regexp.MustCompile(`^[[:graph:]]+$`)

func (h Hub) check() error {
	switch {
	case h.Weight < 1 || h.Weight > MaxHubWeight:
		return fmt.Errorf("%w: a hub's weight is between 1 and %d", ErrInvalid, MaxHubWeight)
	case len(h.Endpoints) < 1 || len(h.Endpoints) > MaxHubEndpoints:
		return fmt.Errorf("%w: a hub has between 1 and %d endpoints", ErrInvalid, MaxHubEndpoints)
	case !lists.Every(h.Endpoints, func(e string) bool { return len(e) <= maxEndpoint && oneWord.MatchString(e) }):
		return fmt.Errorf("%w: an endpoint has at most %d ASCII characters, and no space", ErrInvalid, maxEndpoint)
	}
	return nil
}

// Hubs returns the listed hubs, sorted by key. Each is a member. The caller must not change them.
func (r *Roster) Hubs() []Hub { return r.settings.Hubs }

// Hub returns a member's listing.
func (r *Roster) Hub(key wire.Key) (Hub, bool) {
	i, listed := findHub(r.settings.Hubs, key)
	if !listed {
		return Hub{}, false
	}
	return r.settings.Hubs[i], true
}

func findHub(sorted []Hub, key wire.Key) (int, bool) {
	return sort.Find(len(sorted), func(i int) int { return key.Compare(sorted[i].Key) })
}

// HubKeys returns the keys of some hubs.
func HubKeys(hubs []Hub) []wire.Key { return lists.Map(hubs, func(h Hub) wire.Key { return h.Key }) }

// listings returns those of AddHubs that are well formed, sorted, and one for each key.
func (c *Change) listings() []Hub {
	hubs := lists.Filter(c.AddHubs[:min(len(c.AddHubs), MaxHubs)], func(h Hub) bool { return h.check() == nil })
	lists.Sort(hubs, func(a, b Hub) int { return compareHubs(&a, &b) })
	return slices.CompactFunc(hubs, func(a, b Hub) bool { return a.Key == b.Key })
}

// hubItems measures a precedent's hubs, in items of about a key's size.
func (c *Change) hubItems() int {
	n := len(c.DropHubs)
	for _, h := range c.AddHubs {
		n++
		for _, e := range h.Endpoints {
			n += len(e) / len(wire.Key{})
		}
	}
	return n
}

// hubs treats each listing as a setting. The strictest value is a drop, and then the lowest weight.
func (m *merge) hubs(c *Change) {
	var kept, lost []Hub
	dropped := new(Hub)
	for _, own := range c.listings() {
		present, _ := m.Hub(own.Key)
		value, _ := strictest(m.about(own.Key, hubTopic), &own, &present, compareHubs, func(p *Change) *Hub {
			if i, listed := findHub(p.AddHubs, own.Key); listed {
				return &p.AddHubs[i]
			} else if slices.Contains(p.DropHubs, own.Key) {
				return dropped
			}
			return nil
		})
		if value != nil && value != dropped {
			kept = append(kept, *value)
		}
		if value == nil || !value.Equal(own) {
			lost = append(lost, own)
		}
	}
	if c.AddHubs = kept; len(lost) > 0 {
		m.note("hubs", Change{AddHubs: lost}, m.overruled())
	}
}

// checkHubs reports the listings that a change cannot make, whatever the roster.
func (d *draft) checkHubs(c *Change) {
	if len(c.AddHubs) > MaxHubs {
		d.report("hubs", errManyHubs)
		return
	}
	if len(lists.Set(HubKeys(c.AddHubs))) < len(c.AddHubs) {
		d.report("hubs", fmt.Errorf("%w: a hub is listed twice", ErrInvalid))
	}
	for _, h := range c.AddHubs {
		d.report("hub "+h.Key.Short(), h.check())
	}
}

var errManyHubs = fmt.Errorf("%w: more than %d hubs", ErrLimit, MaxHubs)

func (d *draft) changeHubs(c *Change) {
	if len(c.DropHubs) > 0 {
		d.dropHubs(c.DropHubs...)
	}
	if len(c.AddHubs) == 0 {
		return
	}
	d.settings.Hubs = slices.Clone(d.settings.Hubs)
	for _, h := range c.listings() {
		d.note("hub "+d.Label(h.Key), Change{AddHubs: []Hub{h}}, d.listHub(h))
	}
}

// listHub does not ask for a voucher, so that a change of vouchers may land before or after it.
func (d *draft) listHub(h Hub) error {
	if m, ok := d.Member(h.Key); !ok || m.Phone() {
		return fmt.Errorf("%w: a hub must be a member that runs qmesh", ErrNotMember)
	}
	switch i, listed := findHub(d.settings.Hubs, h.Key); {
	case listed:
		d.settings.Hubs[i] = h
	case len(d.settings.Hubs) >= MaxHubs:
		return errManyHubs
	default:
		d.settings.Hubs = slices.Insert(d.settings.Hubs, i, h)
	}
	return nil
}

func (d *draft) dropHubs(keys ...wire.Key) {
	dropped := lists.Set(keys)
	d.settings.Hubs = lists.Filter(d.settings.Hubs, func(h Hub) bool { return !dropped[h.Key] })
}
