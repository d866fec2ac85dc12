package footing

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/overlay/peers"
)

func (j *Judge) findFooting(busy bool) Footing {
	far := j.place.Far
	unproven := lists.Filter(far, func(p *peers.Peer) bool { return !p.Best && !j.peers.Lately(p) })
	switch {
	case j.findStranded(busy):
		return Stranded
	case len(unproven) == 0 && !j.place.Lacking:
		return Served
	case !slices.ContainsFunc(far, j.peers.Lately):
		return Offline
	case j.onlyReplaces(unproven):
		return Served
	}
	return Short
}

// onlyReplaces reports whether a device that was served has turned to its next hubs, and those still have time to answer.
// If it looked for others meanwhile, each death of a hub would have all its callers call hubs that they will never use.
func (j *Judge) onlyReplaces(next []*peers.Peer) bool {
	late := func(p *peers.Peer) bool { return j.peers.Owes(p, 1) }
	return j.verdict.Footing == Served && !j.place.Lacking && !slices.ContainsFunc(next, late)
}

func (j *Judge) setFooting(f Footing) {
	was, at := j.verdict.Footing, j.place
	if j.verdict.Footing = f; f != Stranded || was == Stranded {
		return
	}
	if j.verdict.StrandedAt = j.ev.Now; was != Served || at.Border {
		return
	}
	for _, key := range at.Lower { // its rank may have changed
		j.peers.Prompt(j.peers.Get(key))
	}
	if reserve := j.reserve(); reserve != nil {
		j.peers.Prompt(reserve)
	}
}

// findStranded reports whether all the sources that count owe answers, or none has been heard since they did.
func (j *Judge) findStranded(busy bool) bool {
	counted, patience := j.place.Far, peers.LateAfter
	if !j.place.Border {
		if j.reserveAnswers() {
			return false
		}
		if counted = j.place.Sources; !busy {
			patience = peers.SilentAfter - 1
		}
	}
	late := slices.ContainsFunc(j.place.Sources, func(p *peers.Peer) bool { return j.peers.Owes(p, patience) })
	switch {
	case len(counted) == 0:
		return false
	case late && lists.Every(counted, func(p *peers.Peer) bool { return j.peers.Owes(p, 1) }):
		return true
	}
	proven := func(p *peers.Peer) bool { return j.peers.HeardSince(p, j.verdict.StrandedAt) }
	return j.verdict.Footing == Stranded && !slices.ContainsFunc(counted, proven)
}

// reserve returns the gateway that this device keeps in reserve, or nil.
func (j *Judge) reserve() *peers.Peer {
	if j.place.Tier == 0 {
		return nil
	}
	return j.place.Gateway
}

// reserveAnswers reports whether that has been heard since each of the sources began to owe an answer.
func (j *Judge) reserveAnswers() bool {
	reserve := j.reserve()
	return reserve != nil && lists.Every(j.place.Sources, func(p *peers.Peer) bool { return p.OwedSince() < reserve.Heard() })
}
