package lease

import (
	"maps"
	"math"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// longAgo precedes every clock reading, and leaves room for arithmetic.
const longAgo = time.Duration(math.MinInt64 / 4)

// A latest map holds the last moment that each voucher has vouched for.
type latest map[wire.Key]time.Duration

func (t latest) at(voucher wire.Key) time.Duration {
	if at, ok := t[voucher]; ok {
		return at
	}
	return longAgo
}

func (t latest) raise(voucher wire.Key, at time.Duration) { t[voucher] = max(t.at(voucher), at) }

// nth returns the latest moment that n vouchers have all vouched for.
func (t latest) nth(n int) time.Duration {
	if n < 1 || n > len(t) {
		return longAgo
	}
	return slices.Sorted(maps.Values(t))[len(t)-n]
}

// keep forgets the keys that no longer count.
func (t latest) keep(counts func(wire.Key) bool) {
	maps.DeleteFunc(t, func(k wire.Key, _ time.Duration) bool { return !counts(k) })
}

// A word is an answer or a grant, for a nonce made at a known time.
type word struct {
	voucher  wire.Key
	made     time.Duration
	age      time.Duration
	frontier Frontier
}

// A backlog keeps words until the device holds what they name. For each voucher
// it keeps the first, so that a growing log cannot keep a slow device from
// counting any, and the last, in case the first names what nobody can supply.
type backlog map[wire.Key][2]word

func (b backlog) add(w word) {
	pair, ok := b[w.voucher]
	if !ok {
		pair[0] = w
	}
	if !ok || w.made >= pair[1].made {
		pair[1] = w
	}
	b[w.voucher] = pair
}

// release removes and returns the words that count now.
func (b backlog) release(f *Facts) (words []word) {
	for _, voucher := range slices.SortedFunc(maps.Keys(b), wire.Key.Compare) {
		switch pair := b[voucher]; {
		case !f.counts(voucher):
			delete(b, voucher)
		case f.holds(pair[1].frontier):
			words = append(words, pair[1])
			delete(b, voucher)
		case f.holds(pair[0].frontier):
			words = append(words, pair[0])
			b[voucher] = [2]word{pair[1], pair[1]}
		}
	}
	return words
}
