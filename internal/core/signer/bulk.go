package signer

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Nobody reads a line for each of thousands of devices, so a prompt sums them up.

// bulk is the most new devices that a prompt names one by one.
const bulk = 40

// Brief is Details, with a line for each set of networks in place of the lines of many new devices.
// A device with routes keeps its own, since it lets in more than itself. So does a replacement.
func (i Item) Brief() []string {
	c := i.Change()
	if len(c.Add) <= bulk {
		return Together(len(c.Networks), i.Details)
	}
	groups, added, routed := map[string][]roster.Member{}, map[string]bool{}, map[string]bool{}
	for _, m := range c.Add {
		start := addition(m.Name, m.Key.Short())
		added[start] = true
		if len(m.Routes) > 0 || c.Replaced(m.Key) != (wire.Key{}) {
			routed[start] = true
		} else {
			groups[list(m.Networks)] = append(groups[list(m.Networks)], m)
		}
	}
	lines := []string{fmt.Sprintf("add %d devices, which 'qmesh pending %s' lists", len(c.Add), i.ID)}
	for _, networks := range slices.Sorted(maps.Keys(groups)) {
		lines = append(lines, fmt.Sprintf("to %s: %s", networks, countMembers(groups[networks])))
	}
	return append(lines, lists.Filter(i.Details, func(line string) bool {
		start := strings.SplitAfterN(line, ")", 2)[0]
		return !added[start] || routed[start]
	})...)
}

// addition starts the line of a new device.
func addition(name, key string) string { return fmt.Sprintf("add %s (key %s)", name, key) }

// countMembers counts some devices, and those among them that are phones, have each tag, or have an end date.
func countMembers(members []roster.Member) string {
	kinds := map[string]int{}
	for _, m := range members {
		if m.Phone() {
			kinds["by WireGuard"]++
		}
		if m.Expires != 0 {
			kinds["until "+m.Expires.String()]++
		}
		for _, tag := range m.Tags {
			kinds["tagged "+tag]++
		}
	}
	text := fmt.Sprint(len(members))
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		text += fmt.Sprintf(", %d of them %s", kinds[kind], kind)
	}
	return text
}

// newNetworks points out each network that a change creates just by putting a device in it.
func (p *previewer) newNetworks(c roster.Change) {
	joiners := map[string][]string{}
	for _, m := range c.Add {
		for _, network := range m.Networks {
			joiners[network] = append(joiners[network], m.Name)
		}
	}
	for _, edit := range c.Edit {
		for _, network := range edit.Join {
			joiners[network] = append(joiners[network], p.after.Label(edit.Key))
		}
	}
	for _, network := range slices.Sorted(maps.Keys(joiners)) {
		_, was := p.before.Network(network)
		if _, is := p.after.Network(network); is && !was {
			p.say("NEW NETWORK: this creates %s, for %s", network, counted(joiners[network]))
		}
	}
}

// counted names a few devices, or counts many. A network with one member is likely to be a typing mistake.
func counted(names []string) string {
	if len(names) > 3 {
		return fmt.Sprintf("%d devices", len(names))
	}
	return list(names)
}
