package proxy

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

// MaxFlows bounds the UDP flows of one port, or of all the subnets behind a gateway. A new one
// displaces the quietest flow of the host that has the most, so no host can push out another's.
const MaxFlows = 1024

type flowKey struct{ from, to netip.AddrPort }

type flow struct {
	key flowKey
	// far is closed to end the flow.
	far   net.Conn
	table *flowTable
	// used is the table's count of datagrams at this flow's last.
	used atomic.Uint64
}

func (f *flow) touch() { f.used.Store(f.table.datagrams.Add(1)) }

type flowTable struct {
	datagrams atomic.Uint64

	mu     sync.Mutex
	flows  map[flowKey]*flow
	byHost map[netip.Addr]int
}

func addrPort(a net.Addr) netip.AddrPort {
	udp, _ := a.(*net.UDPAddr) // nil, for a socket that has just closed, gives the zero address
	return udp.AddrPort()
}

func (t *flowTable) find(key flowKey) *flow {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.flows[key]
}

func (t *flowTable) add(key flowKey, far net.Conn) *flow {
	f := &flow{key: key, far: far, table: t}
	f.touch()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.flows == nil {
		t.flows, t.byHost = map[flowKey]*flow{}, map[netip.Addr]int{}
	}
	if old := t.flows[key]; old != nil {
		t.end(old)
	} else if len(t.flows) >= MaxFlows {
		t.end(t.quietest())
	}
	t.flows[key] = f
	t.byHost[key.from.Addr()]++
	return f
}

func (t *flowTable) quietest() (quietest *flow) {
	most := 0
	for key, f := range t.flows {
		if held := t.byHost[key.from.Addr()]; held > most || held == most && f.used.Load() < quietest.used.Load() {
			quietest, most = f, held
		}
	}
	return quietest
}

func (t *flowTable) remove(f *flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.flows[f.key] == f {
		t.end(f)
	}
}

func (t *flowTable) end(f *flow) {
	f.far.Close()
	delete(t.flows, f.key)
	host := f.key.from.Addr()
	t.byHost[host]--
	if t.byHost[host] == 0 {
		delete(t.byHost, host)
	}
}
