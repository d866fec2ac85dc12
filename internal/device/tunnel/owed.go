package tunnel

import (
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
)

// A reset is owed to an end that has no gate that would tell it, and may never send. Nothing acknowledges one,
// so it is sent again and again, each pause being half of the time since it first went.

const (
	shortestRepeat = time.Second
	// repeatResetsFor is as long as a gate remembers a silent connection.
	repeatResetsFor = 24 * time.Hour
	// Anyone may make up segments that belong to no flow. These bound what is kept for one neighbour on their account.
	repeatForStrays, maxOwedForStrays = 30 * time.Second, 512
)

// A debt is some resets for the ends that one neighbour leads to. It waits for its first session for however long.
type debt struct {
	to      wire.Key
	resets  []policy.Reset
	packets func(policy.Reset) [][]byte
	lasts   time.Duration
}

// debts holds what wakes each, by neighbour.
type debts struct {
	mu    sync.Mutex
	wakes map[wire.Key][]chan struct{}
}

func (d *debts) add(to wire.Key) (woken <-chan struct{}, remove func()) {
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

func (d *debts) count(to wire.Key) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.wakes[to])
}

// wake follows a new session.
func (d *debts) wake(to wire.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.wakes[to] {
		signal(c)
	}
}

// wakeAll follows a new roster or lease.
func (d *debts) wakeAll() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, wakes := range d.wakes {
		for _, c := range wakes {
			signal(c)
		}
	}
}

func (t *Tunnel) owe(d debt) {
	woken, remove := t.owed.add(d.to)
	go func() {
		defer remove()
		t.repay(d, woken)
	}()
}

func (t *Tunnel) repay(d debt, woken <-chan struct{}) {
	since, sent := t.uptime(), false
	for news := true; t.ctx.Err() == nil; {
		m, _ := t.cfg.View().Member(d.to)
		refusal := t.refuses(d.to)
		if d.resets = slices.DeleteFunc(d.resets, t.policy.Moot); m == nil || final(refusal) || len(d.resets) == 0 {
			return
		}
		p, now, awaited := t.ensure(m), t.uptime(), woken
		switch {
		case refusal != "":
		case p.usable(now):
			for _, c := range d.resets {
				t.sendReset(p, d.packets(c)...)
			}
			if awaited = nil; !sent {
				since, sent = now, true
			}
		case news || !p.phone: // a phone that sleeps is not called again and again
			t.want(p, now)
		}
		if sent && now-since >= d.lasts {
			return
		}
		select {
		case <-t.ctx.Done():
		case <-awaited:
			news = true
		case <-time.After(max((now-since)/2, shortestRepeat)):
			news = false
		}
	}
}
