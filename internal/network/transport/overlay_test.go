package transport_test

import (
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
)

// An overlay stands in for the package of that name, with links that the test chooses.
type overlay struct {
	mux *transport.Mux
	key wire.Key

	mu    sync.Mutex
	links route.Links
	// missed counts the checks that each source has left unanswered, and heard lists those that have ever answered.
	missed map[wire.Key]int
	heard  map[wire.Key]bool
}

func newOverlay(mux *transport.Mux, key wire.Key) *overlay {
	o := &overlay{mux: mux, key: key, missed: map[wire.Key]int{}, heard: map[wire.Key]bool{}}
	mux.Handle(packet.Gossip, func(from wire.Key, body []byte) {
		switch string(body) {
		case "ask":
			mux.Send(from, packet.Gossip, []byte("answer"))
		case "answer":
			o.change(func() { o.missed[from], o.heard[from] = 0, true })
		}
	})
	return o
}

// change tells the Mux of the links as they are after f.
func (o *overlay) change(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f()
	l := o.links
	l.Silent = lists.Filter(l.Sources, func(key wire.Key) bool { return o.missed[key] > 2 })
	l.Sources = lists.Filter(l.Sources, func(key wire.Key) bool { return o.heard[key] && !slices.Contains(l.Silent, key) })
	o.mux.SetLinks(l)
}

func (o *overlay) follow(source *overlay, far bool) {
	o.change(func() { o.links.Sources, o.links.Border = append(o.links.Sources, source.key), o.links.Border || far })
	source.change(func() { source.links.Followers = append(source.links.Followers, o.key) })
}

// check asks a source once, and in every way if its last answer is late.
func (o *overlay) check(source wire.Key) {
	var late bool
	o.change(func() { late, o.missed[source] = o.missed[source] > 0, o.missed[source]+1 })
	o.mux.Try(source, packet.Gossip, []byte("ask"), late)
}

func (o *overlay) answers(source wire.Key) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.heard[source] && o.missed[source] <= 1
}
