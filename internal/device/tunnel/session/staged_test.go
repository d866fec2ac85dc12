package session_test

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// Each case sends one packet into a partition. Something happens over the next 3 s,
// which is less than a sweep, and then the partition ends.
func TestWhatAHeldPacketOutlives(t *testing.T) {
	subnet, box := netip.MustParsePrefix("192.168.7.0/24"), netip.MustParseAddr("192.168.7.9")
	renew := func(name string, after time.Duration) func(map[string]*Node) {
		return func(n map[string]*Node) {
			time.Sleep(after)
			n[name].Publish(LeaseUntil(time.Hour))
		}
	}
	sleep := func(length time.Duration) func(map[string]*Node) {
		return func(nodes map[string]*Node) {
			nodes["a"].World.Slept.Store(int64(length))
			for _, n := range nodes {
				n.Publish(func(v *view.View) { v.Slept = length })
			}
		}
	}
	for name, c := range map[string]struct {
		from, to string
		// short's lease ends after 2 s.
		short     string
		routed    bool
		meanwhile func(map[string]*Node)
		arrives   bool
	}{
		"nothing":                        {from: "a", to: "b", meanwhile: func(map[string]*Node) {}, arrives: true},
		"the sender's lapse":             {from: "a", to: "b", short: "a", meanwhile: renew("a", 3*time.Second)},
		"the receiver's lapse":           {from: "a", to: "b", short: "b", meanwhile: renew("b", 3*time.Second)},
		"the receiver's timely renewal":  {from: "a", to: "b", short: "b", meanwhile: renew("b", time.Second), arrives: true},
		"a lapse, bound for a voucher":   {from: "a", to: "gateway", short: "a", meanwhile: renew("a", 3*time.Second), arrives: true},
		"a lapse, coming from a voucher": {from: "gateway", to: "a", short: "a", meanwhile: renew("a", 3*time.Second), arrives: true},
		"a lapse, bound for its subnet":  {from: "a", to: "gateway", routed: true, short: "a", meanwhile: renew("a", 3*time.Second)},
		"a lease that is cut short": {from: "a", to: "b", meanwhile: func(n map[string]*Node) {
			n["a"].Publish(LeaseUntil(time.Millisecond))
			renew("a", time.Second)(n)
		}},
		"a short sleep":   {from: "a", to: "b", meanwhile: sleep(2 * time.Second)},
		"a night's sleep": {from: "a", to: "gateway", meanwhile: sleep(8 * time.Hour)},
		"a bar":           {from: "a", to: "b", meanwhile: func(n map[string]*Node) { n["a"].Quietly(Bar(n["b"])) }},
	} {
		SimulateCase(t, name, func(t *testing.T) {
			w := NewWorld(t, "gateway", "a", "b")
			w.Change(roster.Change{Edit: []roster.MemberEdit{{Key: w.Org.Key("gateway"), AddRoutes: []netip.Prefix{subnet}}}})
			nodes := map[string]*Node{"gateway": w.Up("gateway"), "a": w.Up("a"), "b": w.Up("b")}
			if c.short != "" {
				nodes[c.short].Publish(LeaseUntil(2 * time.Second))
			}
			from, to := nodes[c.from], nodes[c.to]
			target := to.Member.Addr
			if c.routed {
				target = box
			}
			w.SetLoss(Everything)
			from.SendAs(from.Member.Addr, target)
			time.Sleep(time.Millisecond)
			c.meanwhile(nodes)
			w.SetLoss(nil)
			time.Sleep(2 * session.SweepEvery)
			if arrived := to.Got(from) > 0; arrived != c.arrives {
				t.Errorf("the packet arrived: %v", arrived)
			}
			if name != "a bar" && Stream(from, to) > 200*time.Millisecond {
				t.Error("new packets do not pass")
			}
		})
	}
}

// A damaged first packet leaves the responder with a session that it may not use yet.
func TestWaitingPacketsDoNotOutliveARule(t *testing.T) {
	for _, partition := range []time.Duration{3 * time.Second, 40 * time.Second} {
		SimulateCase(t, partition.String(), func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			a, b := w.Up("a"), w.Up("b")
			w.SetLoss(func(_, _ *Node, body []byte) bool {
				if wg.KindOf(body) == wg.Transport {
					body[len(body)-1]++
				}
				return false
			})
			a.SendTo(b)
			time.Sleep(200 * time.Millisecond)
			w.SetLoss(Everything)
			b.SendTo(a)
			time.Sleep(time.Millisecond)
			if b.Sessions().Usage().Staged != 1 {
				t.Fatal("the packet is not waiting")
			}
			rules := []roster.Rule{Must(policy.ParseRule(w.Org.Head.Roster, "device:a -> device:b any"))}
			w.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic", Rules: &rules}}}, b)
			time.Sleep(partition)
			w.SetLoss(nil)
			if partition > wg.RekeyTimeout {
				time.Sleep(2 * time.Second) // for a new handshake
			}
			if Stream(a, b) > 2*time.Second || a.Got(b) != 0 {
				t.Errorf("after %v, %d forbidden packets crossed and %d allowed ones", partition, a.Got(b), b.Got(a))
			}
		})
	}
}
