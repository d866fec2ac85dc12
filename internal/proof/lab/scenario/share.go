package scenario

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
)

// Share returns the machine of each device, so that each machine has about as many for each core that they share. Only a
// site that is larger than one machine's share is split. An admin has one record of votes, so
// every site at which anybody signs is on machine 0. A hub works for the whole mesh, so hubs are kept apart.
func (p *Plan) Share(machines int) []int {
	var places []string
	if p.reforms {
		places = slices.Clone(p.desks)
	}
	for _, step := range p.Steps {
		for _, approval := range step.Approvals {
			places = append(places, approval.Place)
		}
		if step.Admin != "" {
			places = append(places, step.On...)
		}
	}
	machine, load := make([]int, len(p.Devices)), make([]int, machines)
	free := slices.Repeat([]int{p.machineCores()}, machines)
	weight := p.weigher(machines)
	assign := func(part []Device, to int) {
		for _, d := range part {
			machine[d.Index], free[to] = to, free[to]-d.Cores
		}
	}
	signing, share := p.SitesOf(places), (weight(p.Devices)+machines-1)/machines
	// A part is some neighbours, which go to one machine together.
	var parts, withHub [][]Device
	rest := p.Devices
	for i, site := range p.Sites {
		whole := rest[:site.Devices]
		rest = rest[site.Devices:]
		switch {
		case slices.Contains(signing, i):
			load[0] += weight(whole)
		case site.Alone && len(load) > 1:
			load = load[:len(load)-1]
			assign(whole, len(load))
		case site.Uplink.Open() && !site.NoGateway && weight(whole) <= share/4:
			withHub = append(withHub, whole)
		default:
			pieces := (weight(whole) + share - 1) / share
			parts = append(parts, divide(whole, (weight(whole)+pieces-1)/pieces, weight)...)
		}
	}
	largestFirst := func(a, b []Device) int { return cmp.Compare(weight(b), weight(a)) }
	slices.SortStableFunc(parts, largestFirst)
	slices.SortStableFunc(withHub, largestFirst)
	large := len(lists.Filter(parts, func(part []Device) bool { return weight(part) > share/4 }))
	for _, part := range slices.Insert(parts, large, withHub...) {
		idlest := slices.Index(load, slices.Min(load))
		assign(part, idlest)
		if load[idlest] += weight(part); free[idlest] <= 1 && free[idlest] < p.machineCores() {
			load[idlest] = max(load[idlest], 2*share) // the lab and the kernel need the last core, beside such busy daemons
		}
	}
	return machine
}

func (p *Plan) machineCores() int { return cmp.Or(int(p.MachineCores), 8) }

// A device weighs plainWeight, and twice that at a site of crowd devices, where it greets each of the others as they start.
const plainWeight, crowd = 8, 3000

// weigher returns a function that weighs devices. A core that one has to itself counts as the devices that would otherwise share it.
func (p *Plan) weigher(machines int) func([]Device) int {
	own := func(d *Device) int {
		size := p.Sites[d.Site].Devices
		return plainWeight + min(plainWeight*size/crowd, plainWeight*len(p.Devices)/10/size) // no site takes over a tenth from the rest
	}
	sharing, cores := 0, machines*p.machineCores()
	for _, d := range p.Devices {
		if cores -= d.Cores; d.Cores == 0 {
			sharing += own(&d)
		}
	}
	perCore := plainWeight * (1 + sharing/plainWeight/max(cores, 1))
	return func(devices []Device) (weight int) {
		for i := range devices {
			weight += max(own(&devices[i]), devices[i].Cores*perCore)
		}
		return weight
	}
}

// divide cuts devices into runs that weigh no more than most, or hold just one.
func divide(devices []Device, most int, weight func([]Device) int) (runs [][]Device) {
	first, sum := 0, 0
	for i := range devices {
		one := weight(devices[i : i+1])
		if i > first && sum+one > most {
			runs, first, sum = append(runs, devices[first:i]), i, 0
		}
		sum += one
	}
	return append(runs, devices[first:])
}
