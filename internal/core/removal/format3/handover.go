package format3

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// A Handover lets an order against some keys stand if K of some earlier admins signed
// it. It may have been completed out of sight, while they were the quorum.
type Handover struct {
	_      struct{} `cbor:",toarray"`
	Keys   []wire.Key
	Admins []wire.Key
	K      int
}

func handsOver(all []Handover, admin, key wire.Key) bool {
	return slices.ContainsFunc(all, func(h Handover) bool { return lists.Has(h.Admins, admin) && lists.Has(h.Keys, key) })
}

// After returns the Handovers and Outgoing that follow an authority entry in a format, which names some keys and shows some signatures against them.
func (r *Rule) After(format uint64, next *roster.Authority, named []wire.Key, shown []removal.Order) (handovers, outgoing []Handover) {
	switch same := next.SameAdmins(r.Authority); {
	case format == 1 && same:
		return r.Handovers, r.Outgoing
	case format == 1:
		return r.handOver(r.Handovers, named), r.Outgoing
	case same:
		return nil, r.Outgoing
	}
	return nil, r.narrow(r.handOver(r.Outgoing, named), next, shown)
}

// handOver adds r's admins to some earlier ones, and keeps them all only for the keys that are named.
func (r *Rule) handOver(earlier []Handover, named []wire.Key) (kept []Handover) {
	outgoing := Handover{Keys: named, K: r.Authority.K}
	for _, admin := range r.Authority.Admins {
		outgoing.Admins = append(outgoing.Admins, admin.Key)
	}
	for _, h := range append(slices.Clone(earlier), outgoing) {
		h.Keys = slices.DeleteFunc(slices.Clone(h.Keys), func(key wire.Key) bool { return !lists.Has(named, key) })
		if len(h.Keys) > 0 {
			kept = append(kept, h)
		}
	}
	return kept
}

// narrow takes an admin who now retires out of the handover of each key that it is not
// shown to have signed against. It keeps only the quorums that the next admins' own does not cover.
func (r *Rule) narrow(all []Handover, next *roster.Authority, shown []removal.Order) []Handover {
	signers := map[wire.Key][]removal.Signature{}
	for _, o := range shown {
		for _, key := range o.Keys {
			signers[key] = append(signers[key], o.Sigs...)
		}
	}
	var out handovers
	for _, h := range all {
		for _, key := range h.Keys {
			admins := slices.DeleteFunc(slices.Clone(h.Admins), func(admin wire.Key) bool {
				return r.isAdmin(admin) && !next.IsAdmin(admin) && !removal.Order{Sigs: signers[key]}.SignedBy(admin)
			})
			out.add(key, Handover{Admins: admins, K: h.K}, next)
		}
	}
	return out.sorted()
}

// handovers gathers keys by the earlier quorum that may remove them.
type handovers struct {
	kept  []Handover
	place map[string]int
}

// add leaves out a quorum that cannot be met, or that the present admins' own covers.
func (hs *handovers) add(key wire.Key, quorum Handover, present *roster.Authority) {
	covered := quorum.K >= present.K && lists.Every(quorum.Admins, present.IsAdmin)
	if covered || len(quorum.Admins) < quorum.K {
		return
	}
	if hs.place == nil {
		hs.place = map[string]int{}
	}
	id := string(wire.Encode(quorum))
	if _, ok := hs.place[id]; !ok {
		hs.place[id], hs.kept = len(hs.kept), append(hs.kept, quorum)
	}
	h := &hs.kept[hs.place[id]]
	h.Keys = append(h.Keys, key)
}

func (hs *handovers) sorted() []Handover {
	for i := range hs.kept {
		hs.kept[i].Keys = lists.SortedSet(hs.kept[i].Keys)
	}
	return hs.kept
}
