package winfw

import (
	"maps"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

// plans are seen from 100.96.0.3. The clinic has 192.168.1.0/24, and so has the café.
func plans() map[string]netplan.Plan {
	f, home, clash := plantest.Fence(2, 4), plantest.LAN("10.0.0.5/24", "10.0.0.1"), plantest.LAN("192.168.1.5/24", "192.168.1.1", "192.168.1.1")
	lan, router := clash.Networks[0], clash.Routers[0]
	gateway, large := f, f
	gateway.Served = one(home.Networks[0].Prefix)
	for i := range 200 {
		large.Subnets = append(slices.Clip(large.Subnets), netplan.Subnet{Hosts: netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16, byte(i)}), 25)})
	}
	plan := func(f netplan.Fence, n netplan.Neighbourhood, s netplan.Situation) netplan.Plan {
		s.Port, s.ProofPort = 41820, 41819
		return netplan.New(f, n, s)
	}
	var plain netplan.Situation
	proved := func(via netip.Addr) netplan.Situation {
		proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Via: via}}
		return netplan.Situation{Learned: netplan.Learned{Proofs: proofs, Callers: one(netip.MustParsePrefix("192.168.9.0/24"))}}
	}
	clash.Uplinks = []netplan.Uplink{{Link: lan.Link, Router: router}}
	routed := func(hosts string, by netip.Addr) netplan.Plan {
		n := clash
		n.Routes = []netplan.Route{{Prefix: netip.MustParsePrefix(hosts), Uplink: netplan.Uplink{Link: lan.Link, Router: by}}}
		return plan(f, n, proved(router.Next()))
	}
	return map[string]netplan.Plan{
		"home":      plan(f, home, plain),
		"café":      plan(f, clash, plain),
		"clinic":    plan(f, clash, proved(router)),
		"beside":    plan(f, clash, proved(router.Next())),
		"routed":    routed("100.96.0.0/12", router.Next()),
		"wide":      routed("100.0.0.0/8", router),
		"annex":     routed("192.168.9.0/24", router),
		"familiar":  plan(f, clash, netplan.Situation{Familiar: []netplan.Network{lan}}),
		"sign-in":   plan(f, clash, netplan.Situation{SignIn: []netplan.Opening{{Host: router, Proto: policy.TCP, Port: 80}}}),
		"local dns": plan(f, clash, netplan.Situation{Settings: hostconf.Settings{DNS: one(netplan.Single(router))}}),
		"in range":  plan(f, plantest.LAN("100.96.0.200/24", "100.96.0.254"), plain),
		"off":       plan(f, plantest.LAN("100.96.0.3/24", "100.96.0.254"), plain),
		"unsure":    plan(netplan.Fence{Pools: f.Pools, Unsure: true}, home, plain),
		"gateway":   plan(gateway, home, plain),
		"large":     plan(large, home, plain),
	}
}

func dials(link int, from, to string) flow {
	return flow{layers: []Layer{Connect, Send}, local: netip.MustParseAddrPort(from), remote: netip.MustParseAddrPort(to), proto: policy.TCP, home: link, out: link}
}

func called(link int, from, to string) flow {
	p := dials(link, to, from)
	p.layers, p.in, p.out = []Layer{Receive, Accept}, link, 0
	return p
}

func routes(in, out int, from, to string) flow {
	p := dials(out, from+":1", to+":1")
	p.layers, p.in = []Layer{Forward}, in
	return p
}

func (p flow) udp() flow      { p.proto = policy.UDP; return p }
func (p flow) byDaemon() flow { p.program = laptop.Daemon; return p }
func (p flow) weakHost() flow { p.home = tunnel; return p }

// A when says whether a flow passes while the daemon runs, after it has ended, and in early boot.
type when [3]bool

var never, withDaemon, always = when{}, when{true}, when{true, true, true}

// promises are those of docs/reference/guards.md, which e2e/guards checks on Linux's kernel.
var promises = []struct {
	plan, what string
	flow       flow
	passes     when
}{
	{"home", "a member, by the tunnel", dials(tunnel, "100.96.0.3:5000", "100.96.0.2:104"), withDaemon},
	{"home", "a member's call", called(tunnel, "100.96.0.2:5000", "100.96.0.3:104"), withDaemon},
	{"home", "a member, by the default route", dials(eth0, "10.0.0.5:5000", "100.96.0.2:104"), never},
	{"home", "a subnet, by the default route", dials(eth0, "10.0.0.5:5000", "192.168.1.9:104").udp(), never},
	{"home", "the mesh's name server, by the default route", dials(eth0, "10.0.0.5:5000", "100.96.0.1:53").udp(), never},
	{"home", "the internet", dials(eth0, "10.0.0.5:5000", "192.0.2.1:443"), always},
	{"home", "the LAN's call", called(eth0, "10.0.0.9:5000", "10.0.0.5:3389"), always},
	{"home", "its own mesh address", dials(loopback, "100.96.0.3:5000", "100.96.0.3:104"), always},
	{"home", "the LAN's call to the mesh address", called(eth0, "10.0.0.9:5000", "100.96.0.3:104").weakHost(), never},
	{"home", "the mesh address on the LAN", dials(eth0, "100.96.0.3:5000", "100.96.0.2:104").weakHost(), never},
	{"home", "a caller that poses as a member", called(eth0, "100.96.0.2:5000", "10.0.0.5:104"), never},
	{"home", "a guest, to the internet", routes(wifi, eth0, "172.20.0.2", "192.0.2.1"), always},
	{"home", "a guest, to the mesh", routes(wifi, tunnel, "172.20.0.2", "192.168.1.9"), withDaemon},
	{"home", "a guest, to the mesh in the clear", routes(wifi, eth0, "172.20.0.2", "192.168.1.9"), never},
	{"café", "the clinic's address", dials(eth0, "192.168.1.5:5000", "192.168.1.9:104"), never},
	{"café", "DNS", dials(eth0, "192.168.1.5:5000", "192.168.1.1:53").udp(), never},
	{"café", "the daemon's look-up of a hub", dials(eth0, "192.168.1.5:5000", "192.168.1.1:53").udp().byDaemon(), withDaemon},
	{"café", "DHCP", dials(eth0, "192.168.1.5:68", "192.168.1.1:67").udp(), always},
	{"café", "DHCP's offer on a new link", called(wifi, "192.168.1.1:67", "255.255.255.255:68").udp(), always},
	{"café", "the LAN's call", called(eth0, "192.168.1.9:5000", "192.168.1.5:3389"), always},
	{"café", "the LAN's numbers on another link", called(wifi, "192.168.1.9:5000", "10.9.0.5:3389"), never},
	{"café", "the daemon's port", dials(eth0, "192.168.1.5:41820", "192.168.1.2:41820").udp().byDaemon(), withDaemon},
	{"café", "another program on that port", dials(eth0, "192.168.1.5:41820", "192.168.1.2:41820").udp(), never},
	{"café", "the daemon's trial of a service", dials(eth0, "192.168.1.5:5000", "192.168.1.9:104").byDaemon(), never},
	{"café", "itself, in the scanner's place", dials(loopback, "192.168.1.5:5000", "192.168.1.5:104"), never},
	{"café", "localhost", dials(loopback, "127.0.0.1:5000", "127.0.0.1:104"), always},
	{"clinic", "itself", dials(loopback, "192.168.1.5:5000", "192.168.1.5:104"), always},
	{"clinic", "the proved LAN", dials(eth0, "192.168.1.5:5000", "192.168.1.9:104"), withDaemon},
	{"clinic", "its numbers on another link", dials(wifi, "192.168.1.6:5000", "192.168.1.9:104"), never},
	{"clinic", "a member, by the proved LAN", dials(eth0, "192.168.1.5:5000", "100.96.0.2:104"), never},
	{"clinic", "a member's call through the gateway", called(eth0, "100.96.0.4:5000", "192.168.1.5:104"), withDaemon},
	{"clinic", "the LAN's call to the mesh address", called(eth0, "192.168.1.9:5000", "100.96.0.3:104").weakHost(), never},
	{"clinic", "a guest, to the proved LAN", routes(wifi, eth0, "172.20.0.2", "192.168.1.9"), withDaemon},
	{"beside", "a member's call, whose answer the router would get", called(eth0, "100.96.0.4:5000", "192.168.1.5:104"), never},
	{"beside", "such a call from a subnet outside the fence", called(eth0, "192.168.9.9:5000", "192.168.1.5:104"), never},
	{"beside", "the LAN's call", called(eth0, "192.168.1.9:5000", "192.168.1.5:104"), always},
	{"beside", "the internet's call", called(eth0, "192.0.2.1:5000", "192.168.1.5:104"), always},
	{"beside", "a call to the daemon", called(eth0, "192.168.9.9:41820", "192.168.1.5:41820").udp().byDaemon(), withDaemon},
	{"routed", "a member's call, with a route back by the gateway", called(eth0, "100.96.0.4:5000", "192.168.1.5:104"), withDaemon},
	{"routed", "a call that this route does not lead back to", called(eth0, "192.168.9.9:5000", "192.168.1.5:104"), never},
	{"wide", "a member's call, with a route back by the router", called(eth0, "100.96.0.4:5000", "192.168.1.5:104"), never},
	{"annex", "a call from a subnet that the owner has put behind the router", called(eth0, "192.168.9.9:5000", "192.168.1.5:104"), always},
	{"familiar", "DNS", dials(eth0, "192.168.1.5:5000", "192.168.1.1:53").udp(), withDaemon},
	{"familiar", "DNS on another link", dials(wifi, "192.168.1.6:5000", "192.168.1.1:53").udp(), never},
	{"sign-in", "the page", dials(eth0, "192.168.1.5:5000", "192.168.1.1:80"), withDaemon},
	{"sign-in", "another port", dials(eth0, "192.168.1.5:5000", "192.168.1.1:104"), never},
	{"sign-in", "another host", dials(eth0, "192.168.1.5:5000", "192.168.1.9:80"), never},
	{"local dns", "DNS", dials(eth0, "192.168.1.5:5000", "192.168.1.1:53").udp(), always},
	{"local dns", "another port", dials(eth0, "192.168.1.5:5000", "192.168.1.1:104"), never},
	{"in range", "an address that no member has had", dials(eth0, "100.96.0.200:5000", "100.96.0.99:80"), always},
	{"in range", "a member's address", dials(eth0, "100.96.0.200:5000", "100.96.0.2:104"), never},
	{"off", "the internet", dials(eth0, "100.96.0.3:5000", "192.0.2.1:443"), always},
	{"off", "a member's address", dials(eth0, "100.96.0.3:5000", "100.96.0.2:104"), never},
	{"off", "the LAN's call", called(eth0, "100.96.0.99:5000", "100.96.0.3:104"), never},
	{"unsure", "a private address", dials(eth0, "10.0.0.5:5000", "192.168.7.9:104"), never},
	{"unsure", "the daemon's gateway", dials(eth0, "10.0.0.5:5000", "192.168.7.9:443").byDaemon(), withDaemon},
	{"unsure", "the LAN", dials(eth0, "10.0.0.5:5000", "10.0.0.9:104"), always},
	{"unsure", "forwarding by the default route", routes(wifi, eth0, "172.20.0.2", "192.0.2.1"), never},
	{"gateway", "to a served host", routes(tunnel, eth0, "100.96.0.2", "10.0.0.9"), withDaemon},
	{"gateway", "to a served host by another link", routes(tunnel, wifi, "100.96.0.2", "10.0.0.9"), never},
	{"gateway", "a stranger on another link, to a served host", routes(wifi, eth0, "172.20.0.2", "10.0.0.9"), never},
	{"gateway", "one that poses as a member", routes(wifi, eth0, "100.96.0.2", "10.0.0.9"), never},
	{"gateway", "from a served host", routes(eth0, tunnel, "10.0.0.9", "100.96.0.2"), withDaemon},
	{"gateway", "from its address on another link", routes(wifi, tunnel, "10.0.0.9", "100.96.0.2"), never},
	{"gateway", "its own call to a served host", dials(eth0, "10.0.0.5:5000", "10.0.0.9:104"), always},
	{"large", "the last subnet", dials(eth0, "10.0.0.5:5000", "172.16.199.9:104"), never},
	{"large", "between the subnets", dials(eth0, "10.0.0.5:5000", "172.16.100.200:104"), always},
}

func TestTheFiltersKeepTheGuardsPromises(t *testing.T) {
	plans := plans()
	for _, p := range promises {
		all := Filters(plans[p.plan], laptop)
		got := when{p.flow.passes(inForce(all, Persistent, Dynamic)), p.flow.passes(inForce(all, Persistent)), p.flow.passes(inForce(all, BootTime))}
		if got != p.passes {
			t.Errorf("%s, %s: passes with the daemon, without it and at boot: %v, want %v", p.plan, p.what, got, p.passes)
		}
	}
}

func TestEveryFilterFitsItsLayerAndEveryBlockOutlastsTheDaemon(t *testing.T) {
	for name, plan := range plans() {
		for _, f := range Filters(plan, laptop) {
			if !wellFormed(f) || f.Lifetime == Dynamic && f.Weight.Action() == Block {
				t.Errorf("%s: %+v", name, f)
			}
			if key := f.Key(); !key.ours() || key.dynamic() != (f.Lifetime == Dynamic) {
				t.Errorf("%s: %+v has the key %x", name, f, key)
			}
		}
	}
}

func TestOnlyTheDaemonsPortsOverrideTheMachinesFirewall(t *testing.T) {
	filters, call := Filters(plans()["home"], laptop), called(eth0, "10.0.0.9:41820", "10.0.0.5:41820").udp()
	for i, p := range []flow{call.byDaemon(), call, called(eth0, "10.0.0.9:5000", "10.0.0.5:9100").byDaemon(), called(tunnel, "100.96.0.2:5000", "100.96.0.3:445")} {
		if hard := p.verdict(filters, Accept) == HardPermit; hard != (i == 0) {
			t.Errorf("%+v overrides it: %v", p, hard)
		}
	}
}

func TestAProvedLinkThatHasGoneOpensNoOther(t *testing.T) {
	unplugged := laptop
	unplugged.LUID = func(int) uint64 { return 0 }
	if dials(wifi, "192.168.1.6:5000", "192.168.1.9:104").passes(Filters(plans()["clinic"], unplugged)) {
		t.Error("the subnet is open on every link")
	}
}

func TestEachStepOfAReplacementGivesTheOldVerdictOrTheNew(t *testing.T) {
	sets := map[string][]Filter{"nothing": nil}
	for name, plan := range plans() {
		sets[name] = inForce(Filters(plan, laptop), Persistent, Dynamic)
	}
	for from, old := range sets {
		for to, next := range sets {
			held := &table{changed: func() {}}
			_ = Replace(held, old) // this table never fails
			held.changed = func() {
				for _, p := range promises {
					for _, layer := range p.flow.layers {
						if now := p.flow.verdict(held.filters, layer); now != p.flow.verdict(old, layer) && now != p.flow.verdict(next, layer) {
							t.Fatalf("from %s to %s, %q has the verdict %d on the way", from, to, p.what, now)
						}
					}
				}
			}
			_ = Replace(held, next)
			want := map[Key]bool{}
			for _, f := range next {
				want[f.Key()] = true
			}
			byBytes := func(a, b Key) int { return slices.Compare(a[:], b[:]) }
			if !slices.Equal(slices.SortedFunc(slices.Values(held.keys), byBytes), slices.SortedFunc(maps.Keys(want), byBytes)) {
				t.Fatalf("from %s to %s, %d filters stand in place of %d", from, to, len(held.keys), len(want))
			}
			held.changed = func() { t.Fatalf("%s changes when it is applied again", to) }
			_ = Replace(held, next)
		}
	}
}
