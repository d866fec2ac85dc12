package proxy

import (
	"net"
	"sync"
)

// spare is how many more of one caller's connections may wait, and how many places a listener then has left for other callers.
const spare = 512

// callers holds each address to MaxConnections at once. Loopback is exempt, since every program on this machine calls from there.
type callers struct {
	mu     sync.Mutex
	byHost map[string]*caller
}

type caller struct {
	carried chan struct{}
	// held counts those that wait too.
	held int
}

// serve runs handle in a connection's turn, or resets the connection if too many of its caller's wait.
func (s *callers) serve(c net.Conn, handle func()) {
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String()) // all that have none are one caller
	if net.ParseIP(host).IsLoopback() {
		handle()
		return
	}
	from, room := s.count(host, 1)
	defer s.count(host, -1)
	if !room {
		abort(c)
		return
	}
	from.carried <- struct{}{}
	defer func() { <-from.carried }()
	handle()
}

func (s *callers) count(host string, by int) (_ *caller, room bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byHost == nil {
		s.byHost = map[string]*caller{}
	}
	if s.byHost[host] == nil {
		s.byHost[host] = &caller{carried: make(chan struct{}, MaxConnections)}
	}
	from := s.byHost[host]
	from.held += by
	if from.held == 0 {
		delete(s.byHost, host)
	}
	return from, from.held <= MaxConnections+spare
}
