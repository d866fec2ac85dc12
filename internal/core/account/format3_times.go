package account

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// In format 3 only a vote has a time, and the entry that logs a removal may have been signed again long after its order was complete.
// So a device notes the votes that made the order, and dates the signatures by those.

// A Signing holds the first vote that a device saw of each admin who signed an order.
type Signing struct {
	Version int      `cbor:"1,keyasint"`
	Ballots []Ballot `cbor:"2,keyasint,omitempty"`
}

// A Ballot is a vote, with the header that shows which keys it is against.
type Ballot struct {
	Header chain.Header `cbor:"1,keyasint"`
	Vote   chain.Vote   `cbor:"2,keyasint"`
}

const signingPrefix = "account/signing/"

// madeBy reports whether a ballot signs what its admin's signature in the orders does, and so was not withdrawn before that.
func (d Decision) madeBy(b Ballot) bool {
	same := func(s chain.Signature) bool { return s.Admin == b.Vote.Admin && slices.Equal(s.Heard, b.Vote.Heard) }
	return slices.ContainsFunc(d.Orders, func(o chain.Order) bool {
		return slices.ContainsFunc(chain.Standing(o.Sigs), same) && chain.RemovalID(o.Keys) == b.Header.Removes
	})
}

func (d Decision) verifySigning(scope wire.Scope) error {
	if d.Signing == nil {
		return nil
	}
	for _, b := range d.Signing.Ballots {
		if !d.madeBy(b) || b.Vote.Entry != b.Header.Hash() || !scope.Verify(b.Vote.Claim(scope, b.Vote.Entry)) {
			return fmt.Errorf("%w: a vote in the decision", wire.ErrForged)
		}
	}
	return nil
}

// after reports whether a vote is dated after the cut-off, if that is known.
func (d Decision) after(v chain.Vote) bool { return d.Time != 0 && v.Time().After(Instant(d.Time)) }

// signedAt returns when an admin signed, or the zero time. It goes by the entry's votes only if no Signing was noted.
func (d Decision) signedAt(admin wire.Key, votes []chain.Vote) (at time.Time) {
	for _, s := range append(chain.SignaturesIn(d.Certificate), d.loose...) {
		if s.Admin == admin && s.Under != nil {
			return s.When()
		}
	}
	votes = lists.Filter(votes, func(v chain.Vote) bool { return d.Signing == nil && !d.after(v) })
	if d.Signing != nil {
		for _, b := range d.Signing.Ballots {
			votes = append(votes, b.Vote)
		}
	}
	for _, v := range votes {
		if v.Admin == admin {
			at = Instant(v.Time().UnixMilli())
		}
	}
	return at
}

// take keeps each admin's earliest ballot.
func (s *Signing) take(b Ballot) {
	switch i := slices.IndexFunc(s.Ballots, func(held Ballot) bool { return held.Vote.Admin == b.Vote.Admin }); {
	case b.Vote.Time().IsZero():
	case i < 0:
		s.Ballots = append(s.Ballots, b)
	case b.Vote.Time().Before(s.Ballots[i].Vote.Time()):
		s.Ballots[i] = b
	}
}

// firstHand returns, by key, the ballots that may date a signature: all that are held on a key that some news bars, and otherwise those that it brings.
// A vote that the device missed dates nothing, since it may have missed an earlier one of that admin's too.
func firstHand(l *chain.Ledger, news chain.News, now time.Time) map[wire.Key][]Ballot {
	barredNow, secondHand, nodes := lists.Set(news.Barred), lists.Set(cameSaved(l, news, now)), lists.Set(news.Accepted)
	fresh := freshVotes(news)
	for entry := range fresh {
		if n := l.Node(entry); n != nil {
			nodes[n] = true
		}
	}
	if len(barredNow) > 0 {
		maps.Copy(nodes, lists.Set(l.Nodes()))
	}
	ballots := map[wire.Key][]Ballot{}
	for _, n := range slices.SortedFunc(maps.Keys(nodes), func(a, b *chain.Node) int { return a.Hash.Compare(b.Hash) }) {
		if n.Header.Removes != chain.RemovalID(n.Removes) { // its votes sign no order of format 3
			continue
		}
		for _, key := range lists.Filter(n.Removes, func(key wire.Key) bool { return !secondHand[n] && l.Barred(key) }) {
			votes := fresh[n.Hash]
			if barredNow[key] {
				votes = lists.Filter(n.Votes, func(v chain.Vote) bool { return !missed(v, now) || !hasVoted(fresh[n.Hash], v.Admin) })
			}
			for _, v := range votes {
				ballots[key] = append(ballots[key], Ballot{n.Header, v})
			}
		}
	}
	return ballots
}

// noteSignings begins one for each decision that is new. An order may outrun its last vote, which then counts unless it is dated after the cut-off.
func noteSignings(disk store.Reader, l *chain.Ledger, news chain.News, now time.Time, begun map[wire.Key]Decision, notes *store.Batch) error {
	ballots := firstHand(l, news, now)
	note := func(key wire.Key, d Decision, ballots []Ballot) {
		for _, b := range lists.Filter(ballots, d.madeBy) {
			d.Signing.take(b)
		}
		notes.Put(signingPrefix+key.String(), wire.Encode(d.Signing))
	}
	for key, d := range begun {
		d.Signing = cmp.Or(d.Signing, &Signing{Version: version})
		note(key, d, ballots[key])
		delete(ballots, key)
	}
	for key, later := range ballots {
		d, err := readNote(disk, key)
		if err != nil {
			return err
		}
		if later = lists.Filter(later, func(b Ballot) bool { return !d.after(b.Vote) && !missed(b.Vote, Instant(d.Time)) }); d.Signing != nil && len(later) > 0 {
			note(key, d, later)
		}
	}
	return nil
}

func hasVoted(votes []chain.Vote, admin wire.Key) bool {
	return slices.ContainsFunc(votes, func(v chain.Vote) bool { return v.Admin == admin })
}
