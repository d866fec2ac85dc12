package path

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

// A hail waits for a beacon from any of some addresses.
type hail struct {
	addrs []netip.AddrPort
	reply chan beacon
}

func (h *hail) offer(b beacon, from netip.AddrPort) {
	if slices.Contains(h.addrs, from) {
		select {
		case h.reply <- b:
		default:
		}
	}
}

// Hail finds which device of this log is at a UDP address, given as HOST:PORT, and
// opens a route to it. It returns once that key has answered a challenge.
func (m *Mux) Hail(ctx context.Context, addr string) (wire.Key, error) {
	key, err := m.hail(ctx, addr)
	if err != nil {
		return wire.Key{}, fmt.Errorf("hailing %s: %w", addr, err)
	}
	return key, nil
}

func (m *Mux) hail(ctx context.Context, addr string) (wire.Key, error) {
	a, err := parseAdvert(addr)
	if err != nil {
		return wire.Key{}, err
	}
	ips, literal := m.literal(a.host)
	if !literal {
		if ips, err = m.config.Network.Resolve(ctx, a.host); err != nil {
			return wire.Key{}, err
		}
	}
	h := &hail{reply: make(chan beacon, 1)}
	m.lock()
	for _, ip := range ips {
		if to := netip.AddrPortFrom(ip.Unmap(), a.port); m.worthTrying(to) && !a.tcpOnly {
			h.addrs = append(h.addrs, to)
		}
	}
	m.lan.hails[h] = struct{}{}
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.lan.hails, h)
	}()
	if len(h.addrs) == 0 {
		return wire.Key{}, fmt.Errorf("%w: not a UDP address that this device can send to", errNoRoute)
	}

	retry := time.NewTicker(2 * firstGap)
	defer retry.Stop()
	var key wire.Key
	var found <-chan struct{}
	for m.call(h); ; {
		select {
		case <-ctx.Done():
			return wire.Key{}, fmt.Errorf("no answer: %w", ctx.Err())
		case <-m.ctx.Done():
			return wire.Key{}, m.ctx.Err()
		case <-retry.C:
			m.call(h)
		case <-found:
			return key, nil
		case b := <-h.reply:
			if b.Log != m.lan.log {
				return wire.Key{}, fmt.Errorf("%w: the device there belongs to another organisation", wire.ErrForeign)
			}
			key, found = b.Key, m.greet(b.Key, addr)
		}
	}
}

func (m *Mux) call(h *hail) {
	m.lock()
	defer m.mu.Unlock()
	for _, to := range h.addrs {
		m.writeWhole(route{addr: to}, m.beacon(askAddress, 0))
	}
}

// greet seeks key at addr, and returns a channel that closes when it answers.
func (m *Mux) greet(key wire.Key, addr string) <-chan struct{} {
	m.lock()
	defer m.mu.Unlock()
	p := m.peer(key)
	if p == nil {
		return nil
	}
	if !slices.Contains(p.hints, addr) {
		p.hints = append(p.hints[max(0, len(p.hints)-maxAdvertised+1):], addr)
	}
	p.invited = true
	m.self.hinted = appendNew(m.self.hinted, p)
	m.demand(p, need{at: m.now, pressing: true})
	m.seek(p, 0)
	m.learned(p)
	if p.search.done == nil {
		p.search.done = make(chan struct{})
	}
	return p.search.done
}
