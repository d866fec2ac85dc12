package account

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Any admin signs a removal's entry once its order is complete, and those votes add up to an order too. A device that is
// behind gets that one, with the entry or just ahead of it. It does not tell who decided the removal, so it is not noted.
// A peer that knows who did sends their order ahead of it.

// Deciding returns the orders that this device noted as having decided some removals, where others have signed those given.
func Deciding(disk store.Reader, l *chain.Ledger, given []chain.Order) (orders []chain.Order, _ error) {
	for _, o := range given {
		i := slices.IndexFunc(o.Keys, l.Barred)
		if i < 0 {
			continue
		}
		d, err := readNote(disk, o.Keys[i])
		if err != nil {
			return nil, err
		}
		signedIt := func(s chain.Signature) bool {
			return slices.ContainsFunc(o.Sigs, func(t chain.Signature) bool { return t.Admin == s.Admin })
		}
		same := lists.Every(d.Orders, func(first chain.Order) bool { return lists.Every(first.Sigs, signedIt) })
		// A signature on a device that is still a member may have been withdrawn since.
		spent := lists.Every(d.Orders, func(first chain.Order) bool { return lists.Every(first.Keys, l.Barred) })
		if !same && spent {
			orders = append(orders, lists.Filter(d.Orders, func(first chain.Order) bool { return !slices.ContainsFunc(orders, first.Equal) })...)
		}
	}
	return orders, nil
}

// cameSaved returns those of savedRemovals that were signed out of the sight of a device which heard of them at some time.
func cameSaved(l *chain.Ledger, news chain.News, heard time.Time) []*chain.Node {
	fresh := freshVotes(news)
	return lists.Filter(savedRemovals(l, news), func(n *chain.Node) bool { return isFresh(news, n) || missedAny(fresh[n.Hash], heard) })
}

// savedRemovals returns the entries that some news has saved, and whose removals other admins than their voters can have decided.
func savedRemovals(l *chain.Ledger, news chain.News) []*chain.Node {
	return lists.Filter(news.Saved, func(n *chain.Node) bool {
		a := l.Roster().Authority()
		return len(n.Removes) > 0 && a.K < len(a.Admins)
	})
}

// inTouch is the longest that a signature takes to reach a connected device.
const inTouch = 30 * time.Second

// missed reports whether a device that still lacked a vote at some time had been out of touch with its admin.
func missed(v chain.Vote, lacked time.Time) bool {
	return !v.Time().IsZero() && lacked.Sub(v.Time()) > inTouch
}

func missedAny(votes []chain.Vote, lacked time.Time) bool {
	return slices.ContainsFunc(votes, func(v chain.Vote) bool { return missed(v, lacked) })
}

// freshVotes returns the votes that some news brings, by entry.
func freshVotes(news chain.News) map[wire.Hash][]chain.Vote {
	brought, fresh := slices.Clone(news.Fresh.Votes), map[wire.Hash][]chain.Vote{}
	for _, r := range news.Fresh.Records {
		brought = append(brought, r.Votes...)
	}
	for _, v := range brought {
		fresh[v.Entry] = append(fresh[v.Entry], v)
	}
	return fresh
}

func removedBy(nodes []*chain.Node) map[wire.Key]bool {
	keys := map[wire.Key]bool{}
	for _, n := range nodes {
		maps.Copy(keys, lists.Set(n.Removes))
	}
	return keys
}

// madeOf reports whether the orders may have been made of some votes: each signer had voted by the time that they came.
func (d Decision) madeOf(votes []chain.Vote) bool {
	voted := func(s chain.Signature) bool {
		return slices.ContainsFunc(votes, func(v chain.Vote) bool { return v.Admin == s.Admin && !v.Time().After(Instant(d.Time)) })
	}
	return lists.Every(d.Orders, func(o chain.Order) bool { return lists.Every(o.Sigs, voted) })
}

// A comparison lists the keys whose decisions a saved entry's votes have been held against, so that
// a checkpoint casts no doubt on them. It is kept until that entry is accepted, or a checkpoint comes.
type comparison struct {
	Version int        `cbor:"1,keyasint"`
	Keys    []wire.Key `cbor:"2,keyasint"`
}

const comparedPrefix = "account/compared/"

func noteComparisons(news chain.News, notes *store.Batch) {
	for _, n := range news.Saved {
		if len(n.Removes) > 0 {
			notes.Put(comparedPrefix+n.Hash.String(), wire.Encode(comparison{version, n.Removes}))
		}
	}
	for _, n := range news.Accepted {
		if len(n.Removes) > 0 {
			notes.Delete(comparedPrefix + n.Hash.String())
		}
	}
}

// takeComparisons returns their keys, and deletes those that the log has caught up with.
func takeComparisons(disk store.Reader, l *chain.Ledger, notes *store.Batch) (map[wire.Key]bool, error) {
	keys := map[wire.Key]bool{}
	for pair, err := range disk.Scan(comparedPrefix) {
		if err != nil {
			return nil, err
		}
		c, err := wire.DecodeStored[comparison](pair.Key, pair.Value, version)
		if err != nil {
			return nil, err
		}
		maps.Copy(keys, lists.Set(c.Keys))
		if lists.Every(c.Keys, func(key wire.Key) bool { _, logged := l.Roster().Removed(key); return logged }) {
			notes.Delete(pair.Key)
		}
	}
	return keys, nil
}

// catchUp bounds how long ahead of a checkpoint the orders in the entries that it skips can have come.
const catchUp = time.Hour

// dropSecondHand takes such orders out of the decisions that were noted before some news.
func dropSecondHand(disk store.Reader, l *chain.Ledger, news chain.News, now time.Time, notes *store.Batch) error {
	drop := func(name string, d Decision) {
		if len(d.Orders) > 0 {
			d.Orders = nil
			notes.Put(name, d.stored())
		}
	}
	fresh := freshVotes(news)
	for _, n := range savedRemovals(l, news) {
		unseen := isFresh(news, n)
		for _, key := range n.Removes {
			d, err := readNote(disk, key)
			if err != nil {
				return err
			}
			behind := unseen || missedAny(fresh[n.Hash], Instant(d.Time))
			if behind && d.madeOf(n.Votes) {
				drop(decisionPrefix+key.String(), d)
			}
		}
	}
	if noteComparisons(news, notes); !news.Jumped {
		return nil
	}
	compared, err := takeComparisons(disk, l, notes)
	if err != nil {
		return err
	}
	since, err := lastAccepted(disk) // what it noted before then, it saw at first hand
	if err != nil {
		return err
	}
	since = max(since, now.Add(-catchUp).UnixMilli())
	for pair, err := range disk.Scan(decisionPrefix) {
		if err != nil {
			return err
		}
		d, err := wire.DecodeStored[Decision](pair.Key, pair.Value, version)
		if err != nil {
			return err
		}
		var key wire.Key
		recent := d.Time > since && key.UnmarshalText([]byte(pair.Key[len(decisionPrefix):])) == nil
		if _, logged := l.Roster().Removed(key); recent && logged && !compared[key] {
			drop(pair.Key, d)
		}
	}
	return nil
}
