package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

func everything(*node, *node, []byte) bool { return true }

func leaseUntil(end time.Duration) func(*view.View) {
	return func(v *view.View) { v.LeaseEnd = end }
}

// Each case sends one packet into a partition. Something happens over the next 3 s,
// which is less than a sweep, and then the partition ends.
func TestWhatAHeldPacketOutlives(t *testing.T) {
	subnet, box := netip.MustParsePrefix("192.168.7.0/24"), netip.MustParseAddr("192.168.7.9")
	renew := func(name string, after time.Duration) func(map[string]*node) {
		return func(n map[string]*node) {
			time.Sleep(after)
			n[name].publish(leaseUntil(time.Hour))
		}
	}
	sleep := func(length time.Duration) func(map[string]*node) {
		return func(nodes map[string]*node) {
			nodes["a"].w.slept.Store(int64(length))
			for _, n := range nodes {
				n.publish(func(v *view.View) { v.Slept = length })
			}
		}
	}
	for name, c := range map[string]struct {
		from, to string
		// short's lease ends after 2 s.
		short     string
		routed    bool
		meanwhile func(map[string]*node)
		arrives   bool
	}{
		"nothing":                        {from: "a", to: "b", meanwhile: func(map[string]*node) {}, arrives: true},
		"the sender's lapse":             {from: "a", to: "b", short: "a", meanwhile: renew("a", 3*time.Second)},
		"the receiver's lapse":           {from: "a", to: "b", short: "b", meanwhile: renew("b", 3*time.Second)},
		"the receiver's timely renewal":  {from: "a", to: "b", short: "b", meanwhile: renew("b", time.Second), arrives: true},
		"a lapse, bound for a voucher":   {from: "a", to: "gateway", short: "a", meanwhile: renew("a", 3*time.Second), arrives: true},
		"a lapse, coming from a voucher": {from: "gateway", to: "a", short: "a", meanwhile: renew("a", 3*time.Second), arrives: true},
		"a lapse, bound for its subnet":  {from: "a", to: "gateway", routed: true, short: "a", meanwhile: renew("a", 3*time.Second)},
		"a lease that is cut short": {from: "a", to: "b", meanwhile: func(n map[string]*node) {
			n["a"].publish(leaseUntil(time.Millisecond))
			renew("a", time.Second)(n)
		}},
		"a short sleep":   {from: "a", to: "b", meanwhile: sleep(2 * time.Second)},
		"a night's sleep": {from: "a", to: "gateway", meanwhile: sleep(8 * time.Hour)},
		"a bar":           {from: "a", to: "b", meanwhile: func(n map[string]*node) { n["a"].quietly(bar(n["b"])) }},
	} {
		simulateCase(t, name, func(t *testing.T) {
			w := newWorld(t, "gateway", "a", "b")
			w.change(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key("gateway"), AddRoutes: []netip.Prefix{subnet}}}})
			nodes := map[string]*node{"gateway": w.up("gateway"), "a": w.up("a"), "b": w.up("b")}
			if c.short != "" {
				nodes[c.short].publish(leaseUntil(2 * time.Second))
			}
			from, to := nodes[c.from], nodes[c.to]
			target := to.member.Addr
			if c.routed {
				target = box
			}
			w.setLoss(everything)
			from.sendAs(from.member.Addr, target)
			time.Sleep(time.Millisecond)
			c.meanwhile(nodes)
			w.setLoss(nil)
			time.Sleep(2 * sweepEvery)
			if arrived := to.got(from) > 0; arrived != c.arrives {
				t.Errorf("the packet arrived: %v", arrived)
			}
			if name != "a bar" && stream(from, to) > 200*time.Millisecond {
				t.Error("new packets do not pass")
			}
		})
	}
}

// A damaged first packet leaves the responder with a session that it may not use yet.
func TestWaitingPacketsDoNotOutliveARule(t *testing.T) {
	for _, partition := range []time.Duration{3 * time.Second, 40 * time.Second} {
		simulateCase(t, partition.String(), func(t *testing.T) {
			w := newWorld(t, "a", "b")
			a, b := w.up("a"), w.up("b")
			w.setLoss(func(_, _ *node, body []byte) bool {
				if wg.KindOf(body) == wg.Transport {
					body[len(body)-1]++
				}
				return false
			})
			a.send(b)
			time.Sleep(200 * time.Millisecond)
			w.setLoss(everything)
			b.send(a)
			time.Sleep(time.Millisecond)
			if len(b.peers.holding()) != 1 {
				t.Fatal("the packet is not waiting")
			}
			rules := []roster.Rule{must(policy.ParseRule(w.org.Head.Roster, "device:a -> device:b any"))}
			w.change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &rules}}}, b)
			time.Sleep(partition)
			w.setLoss(nil)
			if partition > wg.RekeyTimeout {
				time.Sleep(2 * time.Second) // for a new handshake
			}
			if stream(a, b) > 2*time.Second || a.got(b) != 0 {
				t.Errorf("after %v, %d forbidden packets crossed and %d allowed ones", partition, a.got(b), b.got(a))
			}
		})
	}
}
