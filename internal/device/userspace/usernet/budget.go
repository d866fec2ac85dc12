package usernet

import (
	"net/netip"
	"sync"
	"sync/atomic"
)

const (
	// leastBuffer is what a connection has each way, outside any budget.
	leastBuffer = 32 << 10
	// peerBudget bounds the rest, for one direction of one address's connections. stackBudget does so for all addresses.
	peerBudget, stackBudget = 128 << 20, 256 << 20
	// A buffer grows to at most one part in so many of what the others have left, so that the first few cannot starve the rest.
	// Almost any transfer earns tcpBuffer, and may then keep it while idle. Only a sustained one may take the larger share.
	usualShare, fillingShare = 256, 4
)

// A budget shares out the memory for one direction's buffers. See journal/userspace-tcp.md.
type budget struct {
	mu     sync.Mutex
	lent   int64
	byPeer map[netip.Addr]int64
	loans  map[*loan]struct{}
}

// A loan is what one buffer has beyond leastBuffer. Only the budget changes it, under its lock.
type loan struct {
	peer   netip.Addr
	extra  atomic.Int64
	repaid bool
	// yield, if set, shrinks the buffer to leastBuffer if it holds no more than that, and reports whether it did.
	yield func() bool
}

func (l *loan) size() int64 { return leastBuffer + l.extra.Load() }

// grow raises a loan towards a buffer of some size, and returns the size that it allows.
func (b *budget) grow(l *loan, size, share int64) int64 {
	if size <= l.size() {
		return size
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	held := l.extra.Load()
	free := held + min(peerBudget-b.byPeer[l.peer], stackBudget-b.lent)
	if extra := min(size-leastBuffer, free/share); extra > held && !l.repaid {
		b.set(l, extra)
	}
	return min(size, l.size())
}

func (b *budget) set(l *loan, extra int64) {
	if b.loans == nil {
		b.loans, b.byPeer = map[*loan]struct{}{}, map[netip.Addr]int64{}
	}
	change := extra - l.extra.Swap(extra)
	b.lent += change
	if b.byPeer[l.peer] += change; b.byPeer[l.peer] == 0 {
		delete(b.byPeer, l.peer)
	}
	if b.loans[l] = struct{}{}; extra == 0 {
		delete(b.loans, l)
	}
}

func (b *budget) repay(l *loan) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.set(l, 0)
	l.repaid = true
}

// reclaim takes back the loans of buffers that yield.
func (b *budget) reclaim() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for l := range b.loans {
		if l.yield() {
			b.set(l, 0)
		}
	}
}
