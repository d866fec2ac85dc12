package teardown

import (
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/filter"
)

// Some ends have no gate that would reset them, and may never send. Nothing acknowledges a reset,
// so it is sent again and again, each pause being half of the time since it first went.

const (
	shortestRepeat = time.Second
	// repeatResetsFor is as long as a gate remembers a silent connection.
	repeatResetsFor = 24 * time.Hour
	// Anyone may make up segments that belong to no flow. These bound what is kept for one neighbour on their account.
	repeatUntrackedFor, maxUntracked = 30 * time.Second, 512
)

// A retransmission is some resets for the ends that one neighbour leads to. It waits for its first session for however long.
type retransmission struct {
	to      wire.Key
	resets  []policy.Reset
	packets func(policy.Reset) [][]byte
	lasts   time.Duration
}

// retransmitters holds what wakes each, by neighbour.
type retransmitters struct {
	mu    sync.Mutex
	wakes map[wire.Key][]chan struct{}
}

func (d *retransmitters) add(to wire.Key) (woken <-chan struct{}, remove func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.wakes == nil {
		d.wakes = map[wire.Key][]chan struct{}{}
	}
	wake := make(chan struct{}, 1)
	d.wakes[to] = append(d.wakes[to], wake)
	return wake, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.wakes[to] = slices.DeleteFunc(d.wakes[to], func(c chan struct{}) bool { return c == wake }); len(d.wakes[to]) == 0 {
			delete(d.wakes, to)
		}
	}
}

func (d *retransmitters) count(to wire.Key) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.wakes[to])
}

// wake follows a new session.
func (d *retransmitters) wake(to wire.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.wakes[to] {
		wait.Signal(c)
	}
}

// wakeAll follows a new roster or lease.
func (d *retransmitters) wakeAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, wakes := range d.wakes {
		for _, c := range wakes {
			wait.Signal(c)
		}
	}
}

func (r *Reaper) startRetransmitting(d retransmission) {
	woken, remove := r.retransmitters.add(d.to)
	go func() {
		defer remove()
		r.retransmit(d, woken)
	}()
}

func (r *Reaper) retransmit(d retransmission, woken <-chan struct{}) {
	since, sent := time.Now(), false
	for news := true; r.ctx.Err() == nil; {
		m, _ := r.cfg.View().Member(d.to)
		refusal := r.cfg.Refuses(d.to)
		if d.resets = slices.DeleteFunc(d.resets, r.cfg.Gate.Moot); m == nil || filter.Final(refusal) || len(d.resets) == 0 {
			return
		}
		now, awaited := time.Now(), woken
		switch {
		case refusal != "":
		case r.cfg.Sessions.Connected(d.to):
			for _, c := range d.resets {
				r.cfg.Sessions.SendUnfiltered(d.to, d.packets(c)...)
			}
			if awaited = nil; !sent {
				since, sent = now, true
			}
		case news || !m.Phone(): // a phone that sleeps is not called again and again
			r.cfg.Sessions.Connect(m)
		}
		if sent && now.Sub(since) >= d.lasts {
			return
		}
		select {
		case <-r.ctx.Done():
		case <-awaited:
			news = true
		case <-time.After(max(now.Sub(since)/2, shortestRepeat)):
			news = false
		}
	}
}
