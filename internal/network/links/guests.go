package links

import (
	"container/list"
	"errors"
	"sync"
	"time"

	"qmesh/internal/base/wire"
)

// leastTurn is how long a guest keeps its link while others wait for one. It is ample to catch up and to renew a lease.
const leastTurn = time.Minute

var errNoRoom = errors.New("this device has no memory for another link")

// guests holds the links that members other than vouchers have dialled, since nothing else bounds those. Past the most
// that there is memory for, they take turns. Orders and checks need no link. It has its own lock, so no handshake waits for the node.
type guests struct {
	// most is 0 for no bound.
	most int

	mu     sync.Mutex
	oldest list.List // of *link
	byPeer map[wire.Key]*list.Element
}

// admits reports whether a guest's handshake is worth beginning.
func (g *guests) admits(peer wire.Key) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.most == 0 || len(g.byPeer) < g.most || g.byPeer[peer] != nil {
		return true
	}
	return time.Since(g.oldest.Front().Value.(*link).since) >= leastTurn
}

// add ends the oldest link, if the new one is too many.
func (g *guests) add(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.most == 0 {
		return
	}
	if old := g.byPeer[l.peer]; old != nil {
		g.oldest.Remove(old)
	}
	if g.byPeer[l.peer] = g.oldest.PushBack(l); len(g.byPeer) > g.most {
		first := g.oldest.Remove(g.oldest.Front()).(*link)
		delete(g.byPeer, first.peer)
		go first.close("its turn is over")
	}
}

func (g *guests) remove(l *link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if e := g.byPeer[l.peer]; e != nil && e.Value == l {
		g.oldest.Remove(e)
		delete(g.byPeer, l.peer)
	}
}

func (m *Mesh) isGuest(peer wire.Key) bool {
	v := m.cfg.View()
	return v.Known(peer) && !v.IsVoucher(peer)
}
