//go:build linux

package swarm

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/lockstep"
	"qmesh/internal/proof/lab/wan"
)

const (
	// startSpread is the time over which the devices start.
	startSpread = 2 * time.Second
	// A pack holds at most packSize devices, so that their TCP connections fit one process. A site goes to packs in pieces of pieceSize.
	packSize, pieceSize = 3200, 200
	// packSockets is how many real sockets a pack has. One would overflow when a large site broadcasts.
	packSockets = 8
)

// A cast says which process plays which device.
type cast struct {
	plan *scenario.Plan
	// parts holds the packs, and then the whole daemons.
	parts []*board.Part
	packs int
	hosts []wan.Host
	// down holds when each device is killed, and away when it is killed, paused or cut off.
	down, away [][]board.Outage
}

// newCast fails if the plan has anything that a swarm cannot play.
func newCast(plan *scenario.Plan, cores int) (*cast, error) {
	c := &cast{plan: plan, hosts: make([]wan.Host, len(plan.Devices)), down: outages(plan, killing), away: outages(plan, killing, pausing, cutting)}
	if err := playable(plan); err != nil {
		return nil, err
	}
	paused, busy := outages(plan, pausing), map[string]bool{}
	for _, flow := range plan.Flows {
		for _, name := range append([]string{flow.From}, flow.To...) {
			busy[name] = true
		}
	}
	parted := parted(plan)
	var whole, pieces [][]board.Device
	random, site := rand.New(rand.NewPCG(plan.Seed, 1)), -1
	for i := range plan.Devices {
		d := &plan.Devices[i]
		role := board.Device{Name: d.Name, Index: i, Voucher: d.Voucher, Busy: busy[d.Name], Kbit: plan.DeclaredKbit(d), Outages: c.down[i]}
		role.Start = lockstep.Epoch + time.Duration(random.Int64N(int64(startSpread)))
		if !parted[d.Name] {
			role.LAN = d.Site + 1
		}
		switch {
		case plan.IsHub(d) || hasOwnProcessor(d) || len(paused[i]) > 0:
			whole = append(whole, []board.Device{role})
		case d.Site != site || len(pieces[len(pieces)-1]) == pieceSize:
			pieces, site = append(pieces, []board.Device{role}), d.Site
		default:
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], role)
		}
	}
	packs := pack(pieces, cores, len(plan.Devices)-len(whole))
	if c.packs = len(packs); c.packs+len(whole) > board.MaxProcesses {
		return nil, fmt.Errorf("a swarm has at most %d processes, and this needs %d for hubs and for devices that are paused or given cores", board.MaxProcesses, len(whole))
	}
	c.seat(slices.Concat(packs, whole))
	return c, nil
}

func hasOwnProcessor(d *scenario.Device) bool { return d.Threads+d.Cores > 0 || d.CPU > 0 }

// coresOf returns what a whole daemon has. The lab's default is two threads.
func coresOf(d *scenario.Device) float64 {
	return cmp.Or(d.CPU, float64(d.Cores), float64(d.Threads), 2)
}

// pack deals the pieces evenly to as many packs as keep the cores busy.
func pack(pieces [][]board.Device, cores, devices int) [][]board.Device {
	packs := make([][]board.Device, min(max(min(cores, 1+devices/pieceSize), (devices+packSize-1)/packSize), len(pieces)))
	bySize := func(a, b []board.Device) int { return cmp.Compare(len(a), len(b)) }
	slices.SortStableFunc(pieces, bySize)
	for _, piece := range slices.Backward(pieces) {
		packs[0] = append(packs[0], piece...)
		slices.SortStableFunc(packs, bySize)
	}
	return packs
}

// seat gives each group of devices a process and its real addresses.
func (c *cast) seat(groups [][]board.Device) {
	addrs := wan.Loopback(c.packs*(packSockets-1) + len(groups))
	for i, devices := range groups {
		sockets := 1
		if i < c.packs {
			sockets = packSockets
		}
		part := &board.Part{Index: i, Devices: devices, Real: addrs[:sockets]}
		addrs, c.parts = addrs[sockets:], append(c.parts, part)
		for j, d := range devices {
			c.hosts[d.Index] = wan.Host{Site: c.plan.Devices[d.Index].Site, Real: part.Real[j%sockets], Packed: i < c.packs}
		}
	}
}

// dropped counts the datagrams that found a pack's real socket full.
func (c *cast) dropped() (count uint64, err error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	sockets, err := proc.NetUDP()
	for _, s := range sockets {
		addr := (&net.UDPAddr{IP: s.LocalAddr.To4(), Port: int(s.LocalPort)}).AddrPort()
		if slices.ContainsFunc(c.parts[:c.packs], func(p *board.Part) bool { return slices.Contains(p.Real, addr) }) {
			count += *s.Drops
		}
	}
	return count, err
}
