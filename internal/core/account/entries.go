package account

import (
	"slices"
	"strconv"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

const (
	acceptedPrefix = "account/accepted/"
	skippedPrefix  = "account/skipped/"
	savedPrefix    = "account/saved/"
)

// An acceptance says when an entry took effect on this device, in Unix milliseconds by its clock.
type acceptance struct {
	Version int   `cbor:"1,keyasint"`
	Time    int64 `cbor:"2,keyasint"`
}

// A saving is the first quorum that a device saw for a change. It is kept only if another entry logs the change, a thaw does, or more admins vote.
type saving struct {
	Version int          `cbor:"1,keyasint"`
	Entry   wire.Hash    `cbor:"2,keyasint"`
	Votes   []chain.Vote `cbor:"3,keyasint"`
}

func acceptedKey(position uint64) string { return acceptedPrefix + strconv.FormatUint(position, 10) }

// decidedBy returns the entries to which some news has brought a quorum, though they may wait for their parents. Any admin signs their changes again.
func decidedBy(l *chain.Ledger, news chain.News) (nodes []*chain.Node) {
	consider := func(entry wire.Hash) {
		if n := l.Node(entry); n != nil && !n.Header.Reseat && len(n.Backers()) >= n.Needs() && l.Accepted(n.Header.Admins) {
			nodes = append(nodes, n)
		}
	}
	for _, r := range news.Fresh.Records {
		consider(r.Entry.Header.Hash())
	}
	for _, v := range news.Fresh.Votes {
		consider(v.Entry)
	}
	return slices.Compact(nodes)
}

// noteEntries notes who decided each change that is not logged yet, and when each entry was accepted.
func noteEntries(disk store.Reader, l *chain.Ledger, news chain.News, now time.Time, notes *store.Batch) error {
	accepted := map[wire.Hash]bool{}
	for _, n := range news.Accepted {
		accepted[n.Hash] = true
		notes.Put(acceptedKey(n.Header.Position), wire.Encode(acceptance{version, now.UnixMilli()}))
	}
	for _, n := range news.Skipped {
		notes.Put(skippedPrefix+n.Hash.String(), wire.Encode(acceptance{version, now.UnixMilli()}))
	}
	for _, n := range slices.Concat(lists.Without(decidedBy(l, news), news.Saved), news.Saved, news.Accepted) {
		thaw, first := len(n.Header.Convicts) > 0, !accepted[n.Hash]
		if thaw { // a device that was out of touch while it was signed may have missed the quorums of what it carries
			first = slices.Contains(news.Saved, n) && !isFresh(news, n)
		}
		for i, id := range n.IDs {
			name := savedPrefix + id.String()
			if _, noted := (*notes)[name]; noted || n.Changes[i].OnlyRemoves() { // an order decides that
				continue
			}
			switch s, err := read[saving](disk, name); {
			case err != nil:
				return err
			case s.Version == 0 && first:
				notes.Put(name, wire.Encode(saving{version, n.Hash, deciding(n)}))
			case s.Entry == n.Hash && accepted[n.Hash] && !thaw && len(deciding(n)) <= len(s.Votes):
				notes.Delete(name)
			}
		}
	}
	return nil
}

// deciding returns an entry's votes without those that were withdrawn in time.
func deciding(n *chain.Node) []chain.Vote {
	return lists.Filter(n.Votes, func(v chain.Vote) bool { return !slices.Contains(n.Withdrawn, v.Admin) })
}

// isFresh reports whether some news is the first of an entry.
func isFresh(news chain.News, n *chain.Node) bool {
	return slices.ContainsFunc(news.Fresh.Records, func(r chain.Record) bool { return r.Entry.Header.Hash() == n.Hash })
}

// Accepted returns when the entry at a position took effect on this device, or the zero time if it has no note of that.
func Accepted(disk store.Reader, position uint64) (time.Time, error) {
	a, err := read[acceptance](disk, acceptedKey(position))
	return Instant(a.Time), err
}

// Skipped reports whether a device accepted an entry on a checkpoint's word. It kept the quorum that it had seen, which may be a later one than was sealed.
func Skipped(disk store.Reader, entry wire.Hash) (bool, error) {
	a, err := read[acceptance](disk, skippedPrefix+entry.String())
	return a.Version != 0, err
}

// Carried reports whether an accepted entry may only carry a change that an earlier quorum decided, and returns that one's votes if they are known.
// A thaw carries what the freeze held up, so without a note only its retirements are known to be its voters' own.
func Carried(disk store.Reader, h *chain.Header, c *roster.Change) (carried bool, savedBy []chain.Vote, _ error) {
	s, err := read[saving](disk, savedPrefix+c.ID().String())
	if ownThaw := s.Entry == h.Hash() && len(h.Convicts) > 0; err != nil || s.Version != 0 && !ownThaw {
		return true, s.Votes, err
	}
	unseenThaw := s.Version == 0 && len(h.Convicts) > 0
	heldUp := unseenThaw && len(lists.Among(c.DropAdmins, h.Convicts)) == 0 && !c.OnlyRemoves()
	return heldUp, nil, nil
}
