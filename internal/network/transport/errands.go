package transport

import (
	"sync"

	"qmesh/internal/network/packet"
)

// errandRoom is for some 5,000 small packets, which is one from each of a wide hub's callers.
const errandRoom = 4 << 20

// errands is a line of work that a reader leaves behind, since that work waits for the node. Senders take
// turns in it, and share its room. It has a goroutine only while anything waits.
type errands struct {
	mu      sync.Mutex
	waiting fairQueue[func()]
	running bool
}

// errand adds the work for a packet of some size to a line, or drops it if its sender has no room there. It never waits.
func (m *Mux) errand(line *errands, sender packet.ID, size int, work func()) {
	line.mu.Lock()
	defer line.mu.Unlock()
	if !line.waiting.admits(sender, errandRoom) {
		m.counts.drop(errQueueFull)
		return
	}
	line.waiting.push(sender, work, size)
	if !line.running {
		line.running = true
		m.aside(func() {
			for work := line.next(); work != nil && m.ctx.Err() == nil; work = line.next() {
				work()
			}
		})
	}
}

func (line *errands) next() (work func()) {
	line.mu.Lock()
	defer line.mu.Unlock()
	work, line.running = line.waiting.pop()
	return work
}
