package netmon

import (
	"math"
	"slices"
	"sync"
	"time"

	mdl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR |
		unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1)
	// longestSilence has no end here, since the kernel says when an announcement is lost.
	longestSilence time.Duration = math.MaxInt64
)

// A Monitor passes on the kernel's announcements of links, addresses, routes and rules.
// Its zero value is ready, and holds one socket for as long as it has any subscriber.
type Monitor struct {
	mu          sync.Mutex
	listener    *Listener
	subscribers []*subscriber
}

type subscriber struct {
	concerns func(mdl.Message) bool
	changed  func()
}

// Subscribe calls changed after an announcement that concerns the caller, and after any were lost. Neither function may block.
// If concerns is nil, all do. While that is so for every subscriber none is read, and thousands of routes cost no more than one.
func (m *Monitor) Subscribe(concerns func(mdl.Message) bool, changed func()) (cancel func(), err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listener == nil {
		if m.listener, err = Listen(unix.NETLINK_ROUTE, groups, m.heard); err != nil {
			return nil, err
		}
	}
	s := &subscriber{concerns, changed}
	m.set(append(m.subscribers, s))
	return sync.OnceFunc(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.set(slices.DeleteFunc(m.subscribers, func(other *subscriber) bool { return other == s }))
	}), nil
}

func (m *Monitor) set(subscribers []*subscriber) {
	if m.subscribers = subscribers; len(subscribers) == 0 {
		m.listener.Close()
		m.listener = nil
		return
	}
	m.listener.skim(!slices.ContainsFunc(subscribers, func(s *subscriber) bool { return s.concerns != nil }))
}

func (m *Monitor) heard(messages []mdl.Message) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.subscribers {
		if messages == nil || s.concerns == nil || slices.ContainsFunc(messages, s.concerns) {
			s.changed()
		}
	}
}
