package scenario

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A Selector names devices. Each term is a device, a site, a pattern with * or
// ? over either, or one of the groups below. A term that starts with ! takes
// its devices away again.
type Selector []string

// The groups of devices.
const (
	All      = "all"
	Vouchers = "vouchers"
	// Hubs are the vouchers that anyone can reach, and Desks the devices at which admins sign by default.
	Hubs  = "hubs"
	Desks = "desks"
	// Laptops start up to date and running, and are neither a voucher nor an admin's desk.
	Laptops = "laptops"
	Joining = "joining"
	Behind  = "behind"
)

// UnmarshalYAML accepts one term as well as a list.
func (s *Selector) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*s = Selector{node.Value}
		return nil
	}
	return node.Decode((*[]string)(s))
}

// OrAll returns s, or every device if s is empty.
func (s Selector) OrAll() Selector {
	if len(s) == 0 {
		return Selector{All}
	}
	return s
}

// Select returns the names of the devices that the terms select, in the plan's order.
func (p *Plan) Select(terms ...string) ([]string, error) {
	chosen := map[int]bool{}
	for _, term := range terms {
		term, without := strings.CutPrefix(term, "!")
		matches := p.match(term)
		if len(matches) == 0 {
			return nil, fmt.Errorf("%.70q names no device", term)
		}
		for _, i := range matches {
			chosen[i] = !without
		}
	}
	var names []string
	for i := range p.Devices {
		if chosen[i] {
			names = append(names, p.Devices[i].Name)
		}
	}
	return names, nil
}

func (p *Plan) match(term string) []int {
	if i, ok := p.index[term]; ok {
		return []int{i}
	}
	var matches []int
	for i := range p.Devices {
		if p.matches(term, &p.Devices[i]) {
			matches = append(matches, i)
		}
	}
	return matches
}

func (p *Plan) matches(term string, d *Device) bool {
	switch term {
	case All:
		return true
	case Vouchers:
		return d.Voucher
	case Hubs:
		return p.IsHub(d)
	case Desks:
		return slices.Contains(p.desks, d.Name)
	case Laptops:
		current := !d.Joining && !d.Off && d.Behind == 0
		return current && !d.Voucher && !slices.Contains(p.desks, d.Name)
	case Joining:
		return d.Joining
	case Behind:
		return d.Behind > 0
	}
	device, _ := path.Match(term, d.Name) // a bad pattern matches nothing
	site, _ := path.Match(term, p.Sites[d.Site].Name)
	return device || site
}

// pick draws n of the items, or returns them all if n is 0.
func pick[T any](random *rand.Rand, items []T, n int) ([]T, error) {
	if n > len(items) || n < 0 {
		return nil, fmt.Errorf("can't pick %d of %d", n, len(items))
	}
	if n == 0 {
		return items, nil
	}
	picked := make([]T, n)
	for i, j := range random.Perm(len(items))[:n] {
		picked[i] = items[j]
	}
	return picked, nil
}

// SitesOf returns the sites of some devices, in order and once each.
func (p *Plan) SitesOf(names []string) []int {
	var sites []int
	for _, name := range names {
		sites = append(sites, p.Device(name).Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// choose applies a step's selector and picks to the devices that are not excluded.
func (p *Plan) choose(s Step, excluded func(name string) bool) ([]string, error) {
	names, err := p.Select(s.On...)
	if err != nil {
		return nil, err
	}
	if s.Pick+s.PickSites > 0 {
		names = slices.DeleteFunc(names, excluded)
	}
	sites, err := pick(p.random, p.SitesOf(names), s.PickSites)
	if err != nil {
		return nil, err
	}
	if s.PickSites > 0 {
		names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(sites, p.Device(name).Site) })
	}
	return pick(p.random, names, s.Pick)
}
