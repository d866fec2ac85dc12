package scenario

import (
	"cmp"
	"slices"
)

// Share returns the machine of each site, so that each machine has about as
// many devices. An admin has one record of votes, so every site at which
// anybody signs is on machine 0.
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
	machine, load := make([]int, len(p.Sites)), make([]int, machines)
	signing := p.SitesOf(places)
	var rest []int
	for i, site := range p.Sites {
		if slices.Contains(signing, i) {
			load[0] += site.Devices
		} else if site.Alone && len(load) > 1 {
			machine[i], load = len(load)-1, load[:len(load)-1]
		} else {
			rest = append(rest, i)
		}
	}
	slices.SortStableFunc(rest, func(a, b int) int { return cmp.Compare(p.Sites[b].Devices, p.Sites[a].Devices) })
	for _, i := range rest {
		machine[i] = slices.Index(load, slices.Min(load))
		load[machine[i]] += p.Sites[i].Devices
	}
	return machine
}
