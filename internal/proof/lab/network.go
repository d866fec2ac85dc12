package lab

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"slices"
	"sync"

	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/wan"
)

// A network is the emulated network, in the scenario's terms.
type network struct {
	*wan.WAN
	plan *scenario.Plan
	dir  string
	// hosting holds the machines of each site.
	hosting [][]int

	mu   sync.Mutex
	cuts []cut
}

type cut struct {
	on    []string
	block int
}

func (l *Lab) openNetwork() (*network, error) {
	addrs, err := l.sockets()
	if err != nil {
		return nil, err
	}
	var hosts []wan.Host
	for i, d := range l.Plan.Devices {
		hosts = append(hosts, wan.Host{Site: d.Site, Real: addrs[i]})
	}
	return l.networkOf(hosts)
}

func (l *Lab) networkOf(hosts []wan.Host) (n *network, err error) {
	var sites []wan.Site
	for i, site := range l.Plan.Sites {
		sites = append(sites, emulated(site.Uplink, len(l.hosting[i])))
	}
	n = &network{plan: l.Plan, hosting: l.hosting}
	if n.dir, err = os.MkdirTemp(proc.MemoryDir, "qmesh-lab-"); err != nil {
		return nil, err
	}
	if n.WAN, err = wan.Create(n.dir, l.Plan.Seed, sites, hosts); err != nil {
		return nil, errors.Join(err, os.RemoveAll(n.dir))
	}
	return n, nil
}

func (n *network) close() error { return errors.Join(n.Close(), os.RemoveAll(n.dir)) }

// sockets returns the real address of every device of the run.
func (l *Lab) sockets() ([]netip.AddrPort, error) {
	if len(l.options.Machines) == 0 {
		return wan.Loopback(len(l.Plan.Devices)), nil
	}
	var addrs []netip.AddrPort
	last := slices.Clone(l.options.Machines)
	for _, d := range l.Plan.Devices {
		addr := &last[l.machine[d.Index]]
		if addr.Port() == math.MaxUint16 {
			return nil, fmt.Errorf("%s has too few ports left for its daemons; give it a lower one", addr.Addr())
		}
		*addr = netip.AddrPortFrom(addr.Addr(), addr.Port()+1)
		addrs = append(addrs, *addr)
	}
	return addrs, nil
}

var (
	nats     = map[scenario.NAT]wan.NAT{scenario.Public: wan.Public, scenario.EasyNAT: wan.Easy, scenario.HardNAT: wan.Hard}
	families = map[string]wan.Family{"ipv4": wan.IPv4, "ipv6": wan.IPv6, "dual": wan.Dual}
)

// emulated gives each of a site's machines an equal part of its uplink.
func emulated(u scenario.Uplink, machines int) wan.Site {
	part := func(kbit int) int64 { return int64(kbit) * 1000 / int64(machines) }
	return wan.Site{
		Delay: u.Delay, Jitter: u.Jitter, Loss: u.Loss, Burst: u.Burst, Queue: u.Queue, MTU: u.MTU,
		Rate: part(u.Kbit), RateUp: part(u.KbitUp), RateDown: part(u.KbitDown),
		NAT: nats[u.NAT], Forward: u.Forward, NATTimeout: u.NATTimeout, Family: families[u.Family], TCPOnly: u.TCPOnly, TCPPort: u.TCPPort,
	}
}

// rewire carries out a step that Rewires.
func (n *network) rewire(s scenario.Step) error {
	switch s.Do {
	case scenario.Partition:
		return n.partition(s)
	case scenario.Heal:
		n.heal(s.On)
	case scenario.SetUplink:
		n.setUplink(s)
	case scenario.Renumber:
		n.renumber(s.On)
	default:
		return n.move(s.On)
	}
	return nil
}

func (n *network) hosts(names []string) []int {
	var hosts []int
	for _, name := range names {
		hosts = append(hosts, n.plan.Device(name).Index)
	}
	return hosts
}

func (n *network) partition(s scenario.Step) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	here, there := n.hosts(s.On), n.hosts(s.From)
	if len(there) == 0 {
		slices.Sort(here)
		for i := range n.plan.Devices {
			if _, inside := slices.BinarySearch(here, i); !inside {
				there = append(there, i)
			}
		}
	}
	directions := [][2][]int{{here, there}, {there, here}}
	if s.OneWay {
		directions = directions[:1]
	}
	for _, direction := range directions {
		block, err := n.Block(direction[0], direction[1])
		if err != nil {
			return err
		}
		n.cuts = append(n.cuts, cut{s.On, block})
	}
	return nil
}

// heal ends the partitions that were made on exactly these devices or, given none, all.
func (n *network) heal(on []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = slices.DeleteFunc(n.cuts, func(c cut) bool {
		ended := len(on) == 0 || slices.Equal(slices.Sorted(slices.Values(c.on)), slices.Sorted(slices.Values(on)))
		if ended {
			n.Unblock(c.block)
		}
		return ended
	})
}

func (n *network) setUplink(s scenario.Step) {
	for _, site := range n.plan.SitesOf(s.On) {
		uplink := n.plan.Sites[site].Uplink
		if s.Uplink != nil {
			uplink = *s.Uplink
		}
		n.SetSite(site, emulated(uplink, len(n.hosting[site])))
	}
}

func (n *network) renumber(on []string) {
	for _, site := range n.plan.SitesOf(on) {
		n.Renumber(site)
	}
}

func (n *network) move(on []string) error {
	for _, host := range n.hosts(on) {
		if err := n.Move(host, n.plan.Devices[host].Site); err != nil {
			return err
		}
	}
	return nil
}

// whole reports whether no partition is in force.
func (n *network) whole() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.cuts) == 0
}
