//go:build darwin || windows

package netmon

import (
	"slices"
	"sync"
	"time"
)

// longestSilence is how long it is believed that nothing has changed. These systems do not say when an announcement is lost.
const longestSilence = 5 * time.Second

// A Monitor passes on the system's announcements of links, addresses and routes.
// Its zero value is ready, and listens for as long as it has any subscriber.
type Monitor struct {
	// joining guards stop, which waits for calls of heard.
	joining sync.Mutex
	stop    func()

	mu          sync.Mutex
	subscribers []*subscriber
	losses      map[int]uint32
}

type subscriber struct {
	concerns func(link int) bool
	changed  func()
}

// Subscribe calls changed after an announcement about a link that concerns the caller. If concerns is nil, all do. Neither function may block.
func (m *Monitor) Subscribe(concerns func(link int) bool, changed func()) (cancel func(), err error) {
	m.joining.Lock()
	defer m.joining.Unlock()
	if m.stop == nil {
		if m.stop, err = listen(m.heard); err != nil {
			return nil, err
		}
	}
	s := &subscriber{concerns, changed}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.subscribers = append(m.subscribers, s)
	return sync.OnceFunc(func() { m.leave(s) }), nil
}

func (m *Monitor) leave(s *subscriber) {
	m.joining.Lock()
	defer m.joining.Unlock()
	m.mu.Lock()
	m.subscribers = slices.DeleteFunc(m.subscribers, func(other *subscriber) bool { return other == s })
	m.mu.Unlock()
	if len(m.subscribers) == 0 {
		m.stop()
		m.stop = nil
	}
}

// Losses counts the times that a link has been heard to lose its carrier or an IPv4 address. It shows a move that is over before anyone looks.
func (m *Monitor) Losses(link int) uint32 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.losses[link]
}

func (m *Monitor) heard(link int, lost bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.losses == nil {
		m.losses = map[int]uint32{}
	}
	if lost {
		m.losses[link]++
	}
	for _, s := range m.subscribers {
		if s.concerns == nil || s.concerns(link) {
			s.changed()
		}
	}
}
