package roster

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A pair ends with its gateway's last route. Had a concurrent change given it another route first, it would have lasted.
// So from SubnetFormat on the roster notes each such end for as long as it keeps that change's precedent, and that route resumes the pair.

// An endedPair lost its last route to the change that made a revision.
type endedPair struct {
	_                struct{} `cbor:",toarray"`
	Gateway, Standby wire.Key
	Revision         uint64
}

// resumable returns the pairs that concurrent changes have ended.
func (m *merge) resumable() []endedPair {
	return lists.Filter(m.settings.EndedPairs, func(ended endedPair) bool {
		return slices.ContainsFunc(m.rivals, func(p rival) bool { return p.revision == ended.Revision && len(p.Edit) > 0 })
	})
}

// watchPairs returns a function to call once a change's edits are done.
func (d *draft) watchPairs(c *Change) func() {
	before := d.pairs
	return func() {
		if d.Format() < SubnetFormat || len(c.Edit) == 0 {
			return
		}
		withdrawn := map[wire.Key]bool{}
		for _, e := range c.Edit {
			withdrawn[e.Key] = withdrawn[e.Key] || len(e.DropRoutes) > 0
		}
		all := lists.Filter(d.settings.EndedPairs, func(ended endedPair) bool {
			return !withdrawn[ended.Standby] && ended.Revision+MaxPrecedents > d.settings.Revision && !d.settle(ended)
		})
		for _, e := range c.Edit {
			was, paired := before[e.Key]
			if _, lasts := d.pairs[e.Key]; paired && !lasts && c.Seen > 0 && !withdrawn[was.standby.Key] {
				all = append(all, endedPair{Gateway: e.Key, Standby: was.standby.Key, Revision: d.settings.Revision})
			}
		}
		d.settings.EndedPairs = all
	}
}

// settle reports whether an end is no longer open to question, and resumes the pair if the change in hand has given it a route unawares.
func (d *draft) settle(ended endedPair) bool {
	gateway, stays := d.Member(ended.Gateway)
	standby, alsoStays := d.Member(ended.Standby)
	_, taken := d.pairs[ended.Gateway]
	switch {
	case !stays, !alsoStays, taken, standby.IsStandby(), len(standby.Routes)+len(d.Phones(standby.Key)) > 0:
		return true
	case len(gateway.Routes) > 0 && slices.Contains(d.resumable, ended):
		resumed := *standby
		resumed.StandsBy = gateway.Key
		d.put(standby, &resumed)
	}
	return len(gateway.Routes) > 0
}
