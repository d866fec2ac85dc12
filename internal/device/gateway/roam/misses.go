package roam

import (
	"maps"
	"net/netip"
	"sync"
	"time"
)

// An index of release 66a9f5b0 is compared with every phone's, and anyone can send one. So a search that finds no phone
// is paid for in time, by the phone. One that finds its phone is free.
const (
	// missCost keeps such searches to under 1% of a core, once they have used up missCredit.
	missCost, missCredit = 100 * time.Microsecond, 20 * time.Second
	// One address may cause a part in missShares of them.
	missShares = 4
)

// misses limits the searches that find no phone. Its zero value is ready.
type misses struct {
	mu sync.Mutex
	// paidAt is when those so far will have been paid for, and quietUntil when each address may cause its next.
	paidAt     time.Duration
	quietUntil map[netip.Addr]time.Duration
}

func (m *misses) allow(now time.Duration, from netip.Addr) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.paidAt-now < missCredit && m.quietUntil[from] <= now
}

func (m *misses) charge(now time.Duration, from netip.Addr, phones int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.quietUntil == nil {
		m.quietUntil = map[netip.Addr]time.Duration{}
	}
	maps.DeleteFunc(m.quietUntil, func(_ netip.Addr, until time.Duration) bool { return until <= now })
	cost := time.Duration(phones) * missCost
	m.paidAt, m.quietUntil[from] = max(m.paidAt, now)+cost, now+missShares*cost
}
