package directory

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// Every device must know where every hub is, so that it can look for any of them. A hub must know every voucher's hubs, so that
// it can pass messages on. A record that is news is passed on over the links, and comparisons repair what that misses.

// news is a voucher whose record has changed, and who said so.
type news struct {
	key, from wire.Key
	// ofHub is set if the voucher is a hub, or was one.
	ofHub bool
}

func (d *Directory) passOn(n news) {
	if d.news == nil {
		d.newsAt = d.now + timing.News
	}
	d.news = append(slices.DeleteFunc(d.news, func(old news) bool { return old.key == n.key && (n.ofHub || !old.ofHub) }), n)
}

// flushNews tells the linked hubs everything, and the followers what concerns hubs.
func (d *Directory) flushNews() {
	linked := slices.Clone(d.links.Followers)
	if d.isHub() {
		linked = AppendNew(linked, d.links.Sources...)
	}
	if !slices.ContainsFunc(d.news, func(n news) bool { return n.ofHub }) { // then it is for none of a hub's thousands of callers
		linked = lists.Filter(linked, d.Open)
	}
	for _, to := range lists.Filter(linked, d.view.Known) {
		var list []record
		hub := d.vouches(to) && d.Open(to)
		if !hub && d.leavesToOthers(to) {
			continue
		}
		for _, n := range d.news {
			wanted := to != n.key && to != n.from && (hub || n.ofHub)
			if r := d.held(n.key); r != nil && wanted {
				list = append(list, *r)
			}
		}
		d.sendRecords(to, list, 0)
	}
	d.news = nil
}

// leavesToOthers reports whether a hub of a large mesh leaves a follower's news to the hub that is its first home.
// A follower that names none yet has just started, and is about to compare.
func (d *Directory) leavesToOthers(follower wire.Key) bool {
	if d.view.Roster.Len() <= timing.LargeMesh || d.site.Near(follower) || d.vouches(follower) {
		return false
	}
	l := d.Location(follower)
	return l == nil || slices.Index(l.Homes, d.cfg.Key) != 0
}

// A comparison lists the vouchers' records that its sender holds as news.
type comparison struct {
	Held []edition
	// All asks for those of vouchers behind NAT too.
	All bool
	_   struct{} `cbor:",toarray"`
}

type edition struct {
	ID  packet.ID
	Seq uint64
	_   struct{} `cbor:",toarray"`
}

// compare asks each source in turn, so that none can hide a hub. It backs off to once in a few hours.
func (d *Directory) compare() (next time.Duration) {
	sources := lists.Filter(d.links.Sources, d.view.Known)
	if len(sources) == 0 || !d.view.Known(d.cfg.Key) {
		return pace.Never
	}
	if d.refresh.Take(d.now, timing.PublishFirst, timing.Refresh) {
		c := &comparison{All: d.isHub() || len(d.Reachable()) == 0}
		for _, key := range slices.Concat(d.comparable(c.All), d.allPassedOver()) {
			switch r := d.get(key).record; {
			case !c.All && !d.Open(key), key == d.cfg.Key:
			case d.isNews(r):
				c.Held = append(c.Held, edition{ID: packet.IDOf(key), Seq: r.Seq})
			case d.Open(key) && !d.Listed(key): // by the invitation's word alone
				c.Held = append(c.Held, edition{ID: packet.IDOf(key)})
			}
		}
		d.tell(sources[d.compared%len(sources)], ByRoute, records{Compare: c})
		d.compared++
	}
	return d.refresh.At
}

func (d *Directory) comparable(all bool) []wire.Key {
	if all || d.alone() {
		return d.vouchers
	}
	return d.Reachable()
}

func (d *Directory) compareSoon() {
	d.refresh = timing.Backoff{At: min(d.refresh.At, d.refresh.At-d.refresh.Gap+timing.PublishFirst)}
}

// beyond returns the vouchers' records that a comparison calls for. Each caller sends several, and as a rule there is none.
func (d *Directory) beyond(c *comparison) (list []record) {
	theirs := make(map[packet.ID]uint64, len(c.Held))
	for _, e := range c.Held {
		theirs[e.ID] = e.Seq
	}
	lacked := func(key wire.Key) bool {
		r := d.recordOf(key)
		if r == nil {
			return false
		}
		seq, named := theirs[packet.IDOf(key)]
		concerned := c.All || r.Open
		return r.Seq > seq && (named || concerned && d.isNews(r))
	}
	vouchers := lists.Filter(lists.SortedSet(lists.Filter(d.askedFor(c), lacked)), d.view.Roster.Authority().IsVoucher)
	for _, key := range slices.Concat(vouchers, lists.Filter(d.allPassedOver(), lacked)) {
		if r := d.held(key); r != nil {
			list = append(list, *r)
		}
	}
	return list
}

// askedFor lists the keys that a comparison concerns: all the vouchers, or the hubs and those that its sender takes for hubs.
func (d *Directory) askedFor(c *comparison) []wire.Key {
	vouchers := d.view.Roster.Authority().Vouchers
	if c.All || d.Outdated() {
		return vouchers
	}
	keys := []wire.Key{d.cfg.Key}
	for _, e := range c.Held {
		if i, ok := slices.BinarySearchFunc(vouchers, e.ID, func(key wire.Key, id packet.ID) int { return cmp.Compare(packet.IDOf(key), id) }); ok {
			keys = append(keys, vouchers[i])
		}
	}
	return append(keys, d.Reachable()...)
}
