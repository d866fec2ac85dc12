package roster

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"

	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
)

// indexes is what each device works out from the members. No entry commits to it.
type indexes struct {
	names, addrs, tunnels, phones lookup

	routers  []*Member         // the members with routes, sorted by key
	pairs    map[wire.Key]pair // by gateway
	homes    [buckets]multiset[string]
	expiries multiset[Expiry]
}

// A lookup leads from a value, such as a name, to the few members that may have it, in four bytes for each member.
// A copy shares each bucket until either side changes it.
type lookup [buckets][]hint

// A hint is some bits of a value's hash, and then the first trie.Bits of a member's place.
type hint uint32

const (
	bucketBits = 6
	buckets    = 1 << bucketBits
	placeMask  = 1<<trie.Bits - 1
)

// seed differs in each process, so that nobody can choose values that collide.
var seed = maphash.MakeSeed()

// A clue is a bucket's number, a hint's bits of a hash and more of them, and a hint's bits of a place.
type clue uint64

func clueTo(key wire.Key, value []byte) clue {
	return clue(maphash.Bytes(seed, value)&^placeMask | memberSchema.Place(key[:])>>(64-trie.Bits))
}

func (c clue) bucket() int { return int(c >> (64 - bucketBits)) }
func (c clue) hint() hint  { return hint(c>>(32-bucketBits))&^placeMask | hint(c)&placeMask }

func (h hint) place() uint64 { return uint64(h) << (64 - trie.Bits) }
func (h hint) leadsTo(key []byte) bool {
	return (memberSchema.Place(key)^h.place())>>(64-trie.Bits) == 0
}

func (l *lookup) hints(value []byte) []hint {
	c := clueTo(wire.Key{}, value)
	all := l[c.bucket()]
	first, _ := slices.BinarySearch(all, c.hint())
	end := first
	for end < len(all) && all[end]&^placeMask == c.hint() {
		end++
	}
	return all[first:end]
}

// change adds a clue or takes it away. The lookup began as a copy of base, and copies a bucket only the first time.
func (l *lookup) change(base *lookup, c clue, by int) {
	bucket, shared := &l[c.bucket()], base[c.bucket()]
	if len(*bucket) == 0 || len(shared) > 0 && &(*bucket)[0] == &shared[0] {
		*bucket = append(make([]hint, 0, len(*bucket)+1), *bucket...)
	}
	if i, _ := slices.BinarySearch(*bucket, c.hint()); by > 0 {
		*bucket = slices.Insert(*bucket, i, c.hint())
	} else {
		*bucket = slices.Delete(*bucket, i, i+1)
	}
}

// fill builds a lookup at once. It returns the hints of the values that may be there twice.
func (l *lookup) fill(lists ...[]clue) (doubts []hint) {
	// A first pass leaves only short runs to sort.
	total := 0
	for _, list := range lists {
		total += len(list)
	}
	shift := 64 - bucketBits
	for 1<<(64-shift) < total/4 {
		shift--
	}
	ends := make([]int32, 1<<(64-shift)+1)
	for _, list := range lists {
		for _, c := range list {
			ends[c>>shift+1]++
		}
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	for i := range l {
		runs := 1 << (64 - bucketBits - shift)
		l[i] = make([]hint, 0, ends[(i+1)*runs]-ends[i*runs])
	}
	clues := make([]clue, total)
	for _, list := range lists {
		for _, c := range list {
			clues[ends[c>>shift]] = c
			ends[c>>shift]++
		}
	}
	settle(clues)
	for i, c := range clues {
		if l[c.bucket()] = append(l[c.bucket()], c.hint()); i > 0 && (c^clues[i-1])&^placeMask == 0 {
			doubts = append(doubts, c.hint())
		}
	}
	for _, bucket := range l {
		settle(bucket)
	}
	return doubts
}

// settle sorts a list in which each value is near its place already.
func settle[T cmp.Ordered](list []T) {
	for i := range list {
		for j := i; j > 0 && list[j] < list[j-1]; j-- {
			list[j], list[j-1] = list[j-1], list[j]
		}
	}
}

// A multiset counts values. It is sorted, and never changed in place.
type multiset[T cmp.Ordered] []counted[T]

type counted[T any] struct {
	value T
	count int
}

func (t multiset[T]) plus(value T, n int) multiset[T] {
	i, found := slices.BinarySearchFunc(t, value, func(c counted[T], v T) int { return cmp.Compare(c.value, v) })
	rest := t[i:]
	if found {
		n, rest = n+t[i].count, rest[1:]
	}
	return slices.Concat(t[:i], multiset[T]{{value, n}}[:min(n, 1)], rest)
}

// plusAll uses up counts.
func (t multiset[T]) plusAll(counts map[T]int) (sum multiset[T]) {
	if len(counts) == 0 {
		return t
	}
	for _, c := range t {
		counts[c.value] += c.count
	}
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		if counts[value] > 0 {
			sum = append(sum, counted[T]{value, counts[value]})
		}
	}
	return sum
}

func (x *indexes) countHome(network string, n int) {
	bucket := &x.homes[maphash.String(seed, network)%buckets]
	*bucket = bucket.plus(network, n)
}

// Homes yields, in no fixed order, each network that is some members' first, with how many those are.
func (r *Roster) Homes() iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		for _, bucket := range &r.homes {
			for _, home := range bucket {
				if !yield(home.value, home.count) {
					return
				}
			}
		}
	}
}

// index enters a member in the indexes, or with -1 takes it out.
func (d *draft) index(m *Member, by int) {
	if by > 0 || !d.leavesHints {
		d.names.change(&d.parent.names, clueTo(m.Key, []byte(m.Name)), by)
		d.addrs.change(&d.parent.addrs, clueTo(m.Key, m.Addr.AsSlice()), by)
		d.tunnels.change(&d.parent.tunnels, clueTo(m.Key, m.Tunnel[:]), by)
	}
	if m.Phone() {
		d.phones.change(&d.parent.phones, clueTo(m.Key, m.Via[:]), by)
	}
	if d.moves[m.Networks[0]] += by; m.Expires != 0 {
		d.ends[m.Expires] += by
	}
	if len(m.Routes) == 0 {
		return
	}
	if i, listed := slices.BinarySearchFunc(d.routers, m.Key, func(m *Member, k wire.Key) int { return m.Key.Compare(k) }); listed {
		d.routers = slices.Concat(d.routers[:i], d.routers[i+1:])
	} else {
		d.routers = slices.Concat(d.routers[:i], []*Member{m}, d.routers[i:])
	}
}

// A census is what the indexes need of some members.
type census struct {
	names, addrs, tunnels, phones []clue

	gateways []wire.Key // the routers and standbys
	homes    map[string]int
	expiries map[Expiry]int
	err      error
}

func takeCensus(records iter.Seq[trie.Cursor], about int) census {
	room := func() []clue { return make([]clue, 0, about+about/16) }
	c := census{names: room(), addrs: room(), tunnels: room(), homes: map[string]int{}, expiries: map[Expiry]int{}}
	decoder, m := newMemberDecoder(), new(Member)
	for at := range records {
		var name []byte
		if name, c.err = decoder.decodeNameless(at.Record, m); c.err != nil {
			break
		}
		addr := m.Addr.As4()
		c.names, c.addrs = append(c.names, clueTo(m.Key, name)), append(c.addrs, clueTo(m.Key, addr[:]))
		if c.tunnels = append(c.tunnels, clueTo(m.Key, m.Tunnel[:])); m.Phone() {
			c.phones = append(c.phones, clueTo(m.Key, m.Via[:]))
		}
		if c.homes[m.Networks[0]]++; m.Expires != 0 {
			c.expiries[m.Expires]++
		}
		if len(m.Routes) > 0 || m.IsStandby() {
			c.gateways = append(c.gateways, m.Key)
		}
	}
	return c
}

var errImpossible = fmt.Errorf("%w: no change could have made this roster", wire.ErrMalformed)

// buildIndexes reads every member of a roster that came in parts. It checks that each is well formed,
// and that no two share a name, an address or a tunnel key.
func (r *Roster) buildIndexes() error {
	var c [4]census
	var work sync.WaitGroup
	for i := range c {
		work.Go(func() { c[i] = takeCensus(r.sets[memberSet].Under(uint64(i)<<62, 2), r.Len()/len(c)) })
	}
	work.Wait()
	if err := cmp.Or(c[0].err, c[1].err, c[2].err, c[3].err); err != nil {
		return err
	}
	r.indexes, r.recent = indexes{pairs: map[wire.Key]pair{}}, new(recent)
	var doubts [3][]hint
	work.Go(func() { doubts[0] = r.names.fill(c[0].names, c[1].names, c[2].names, c[3].names) })
	work.Go(func() { doubts[1] = r.addrs.fill(c[0].addrs, c[1].addrs, c[2].addrs, c[3].addrs) })
	work.Go(func() { doubts[2] = r.tunnels.fill(c[0].tunnels, c[1].tunnels, c[2].tunnels, c[3].tunnels) })
	r.phones.fill(c[0].phones, c[1].phones, c[2].phones, c[3].phones)
	r.gather(c[:])
	work.Wait()
	if slices.ContainsFunc(slices.Concat(doubts[:]...), r.hasTwin) {
		return errImpossible
	}
	return nil
}

// gather fills the indexes other than the lookups.
func (r *Roster) gather(all []census) {
	homes, expiries := map[string]int{}, map[Expiry]int{}
	for _, c := range all {
		for home, n := range c.homes {
			homes[home] += n
		}
		for e, n := range c.expiries {
			expiries[e] += n
		}
		for _, key := range c.gateways {
			m, _ := r.Member(key)
			if len(m.Routes) > 0 {
				r.routers = append(r.routers, m)
			}
			if m.IsStandby() {
				r.pairs[m.StandsBy] = r.pairOf(m)
			}
		}
	}
	slices.SortFunc(r.routers, func(a, b *Member) int { return a.Key.Compare(b.Key) })
	for home, n := range homes {
		r.countHome(home, n)
	}
	countEnds(expiries, r.sets[networkSet].All(), +1)
	r.expiries = r.expiries.plusAll(expiries)
}

// hasTwin reports whether a member that a hint leads to shares its name, address or tunnel key with an earlier one.
func (r *Roster) hasTwin(h hint) bool {
	for c := range r.sets[memberSet].Under(h.place(), trie.Bits) {
		m := trie.Keep(c, decodeMember)
		named, _ := r.ByName(m.Name)
		addressed, _ := r.ByAddr(m.Addr)
		if keyed, _ := r.ByTunnel(m.Tunnel); named != m || addressed != m || keyed != m {
			return true
		}
	}
	return false
}
