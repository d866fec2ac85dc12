package lease

import (
	"time"

	"qmesh/internal/base/wire"
)

// lapsedRetry is the longest wait between tries while a device has no lease.
const lapsedRetry = 2 * time.Second

// A canvass puts one request to a short list of peers: to the best at first, and to them all
// once its patience has run out. Nothing that a peer says makes it ask sooner.
type canvass struct {
	open bool
	// began is the time of the first request, and due that of the next try.
	began, due time.Duration
	tries      int
	// asked holds when each peer was first asked, and quiet until when it is left alone.
	asked, quiet latest
	// working holds the peers that have said to wait since they were last asked.
	working map[wire.Key]bool
	// moved means that the list may have changed since the last try.
	moved bool
	// took is how long the peer that brought the first grant needed last time.
	took     time.Duration
	measured bool
}

func (c *canvass) start(now time.Duration) {
	*c = canvass{open: true, began: now, due: now, asked: latest{}, quiet: latest{}, working: map[wire.Key]bool{}, took: c.took}
}

// next returns when ask has work.
func (c *canvass) next() time.Duration {
	if c.moved {
		return 0
	}
	return c.due
}

// failing reports whether the first try has had its time.
func (c *canvass) failing(now time.Duration) bool { return c.tries > 1 || c.tries == 1 && now >= c.due }

// ask returns whom to ask now. The first try takes the first few of peers. Patience follows the
// measured delay, from least to three times that, and then tries slow down to one in limit.
func (c *canvass) ask(now time.Duration, peers []wire.Key, first int, least, limit time.Duration) []wire.Key {
	c.moved = false
	if c.tries == 0 {
		c.began, c.due = now, now
	}
	if now >= c.due {
		c.due = now + min(max(least, min(2*c.took, 3*least), (now-c.began)/2), limit)
		if len(peers) > 0 || c.tries > 0 {
			c.tries++
		}
	}
	if c.tries == 1 {
		peers = peers[:min(first, len(peers))]
	}
	peers = keep(peers, func(peer wire.Key) bool { return c.quiet.at(peer) <= now })
	for _, peer := range peers {
		c.quiet[peer] = c.due
		delete(c.working, peer)
		if c.asked.at(peer) == longAgo {
			c.asked[peer] = now
		}
	}
	return peers
}

// wait leaves alone a peer that has the request on file, for as long again as it has taken so far, unless it is hurried.
// The others are asked all the same, so a false word to wait gains nothing.
func (c *canvass) wait(now time.Duration, peer wire.Key, hurried bool) {
	if _, asked := c.quiet[peer]; asked {
		if c.working[peer] = true; !hurried {
			c.quiet.raise(peer, now+now-c.began+lapsedRetry)
		}
	}
}

// granted notes that a peer has brought a grant. Others that it sent may have been lost.
func (c *canvass) granted(now time.Duration, peer wire.Key) {
	if _, asked := c.quiet[peer]; asked {
		c.quiet[peer] = c.due
	}
	if at, asked := c.asked[peer]; asked && !c.measured {
		c.took, c.measured = now-at, true
	}
}

// meet has a peer asked at once, if it is on the list, because it may have restarted.
func (c *canvass) meet(peer wire.Key) {
	delete(c.quiet, peer)
	c.moved = true
}
