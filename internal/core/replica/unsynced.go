package replica

import (
	"reflect"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A ledger calls an entry saved once it has its quorum. A person may be told so only once it is on
// the disk. Until then unsynced holds the entry's hash, with the votes that fell short of the quorum.
type unsynced map[wire.Hash][]chain.Vote

// awaitSync notes the entries that have just got their quorum.
func (r *Replica) awaitSync(news chain.News) {
	for _, n := range news.Saved {
		fresh := func(v chain.Vote) bool {
			return slices.ContainsFunc(news.Fresh.Votes, func(f chain.Vote) bool { return f.Entry == v.Entry && f.Admin == v.Admin })
		}
		short := slices.DeleteFunc(slices.Clone(n.Votes), fresh)
		if len(short) == 0 { // it came with its quorum
			short = n.Votes
		}
		if r.unsynced == nil {
			r.unsynced = unsynced{}
		}
		r.unsynced[n.Hash] = slices.Clone(short[:min(len(short), max(n.Needs()-1, 0))])
		hash := n.Hash // and not the node, whose roster a disk that never syncs would keep in memory
		r.afterSync(func() { delete(r.unsynced, hash) })
	}
}

// takesAway reports whether a device that forgot some news would let in what it now keeps out. Bars have a file of their own.
func takesAway(news chain.News) bool {
	return len(news.Suspended) > 0 || news.Jumped || !lists.Every(news.Accepted, func(n *chain.Node) bool {
		return lists.Every(n.Changes, onlyAddsOrRemoves)
	})
}

func onlySetsOwner(e roster.MemberEdit) bool {
	return reflect.DeepEqual(e, roster.MemberEdit{Key: e.Key, Owner: e.Owner})
}

func onlyAddsOrRemoves(c roster.Change) bool {
	if lists.Every(c.Edit, onlySetsOwner) { // no rule names an owner
		c.Edit = nil
	}
	return reflect.DeepEqual(c, roster.Change{
		Add: c.Add, Remove: c.Remove, Replaces: c.Replaces, Replacements: c.Replacements, Secret: c.Secret, Warrant: c.Warrant,
		Nonce: c.Nonce, Base: c.Base, Seen: c.Seen, Follows: c.Follows, Made: c.Made, Reason: c.Reason,
	})
}

// Saving reports whether some entry has its quorum and is not on the disk yet.
func (r *Replica) Saving() bool { return len(r.unsynced) > 0 }

// Withheld returns the changes that an export for signing leaves out, because their only votes are not on the disk.
func (r *Replica) Withheld() (changes []roster.Change) {
	if !r.Saving() {
		return nil
	}
	var records []chain.Record
	for _, n := range r.ledger.Nodes() {
		records = append(records, chain.Record{Entry: n.Entry})
	}
	shown := map[wire.Hash]bool{}
	for _, record := range r.unsynced.withhold(records) {
		shown[record.Entry.Header.Hash()] = true
	}
	for _, n := range r.ledger.Nodes() {
		if !shown[n.Hash] {
			changes = append(changes, n.Changes...)
		}
	}
	return changes
}

// Saved returns the highest position that has its quorum on this device's disk.
func (r *Replica) Saved() uint64 {
	saved := max(r.stats.Durable, min(r.savedAtSync, r.position()))
	for _, n := range r.ledger.Nodes() {
		if _, waits := r.unsynced[n.Hash]; n.Saved && !n.Void && !waits {
			saved = max(saved, n.Header.Position)
		}
	}
	return saved
}

// withhold takes out of some records the votes that saved an unsynced entry. If that leaves
// none, as with a quorum of one, the entry goes too, and so do those that follow it.
func (u unsynced) withhold(records []chain.Record) (shown []chain.Record) {
	gone := map[wire.Hash]bool{}
	for _, record := range records { // parents come first
		hash := record.Entry.Header.Hash()
		short, waits := u[hash]
		if waits {
			record.Votes = short
		}
		if gone[hash] = waits && len(short) == 0 || gone[record.Entry.Header.Parent]; !gone[hash] {
			shown = append(shown, record)
		}
	}
	return shown
}

// Unproven returns those of Config.Barred that were not in the database, and whose orders have yet to come again.
func (r *Replica) Unproven() []wire.Key { return slices.Clone(r.unproven) }
