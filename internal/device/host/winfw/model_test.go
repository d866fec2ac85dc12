package winfw

import (
	"net/netip"
	"slices"

	"qmesh/internal/device/host/netplan"
)

// The interfaces' indexes. plantest's LAN is on eth0.
const loopback, eth0, wifi, tunnel = 1, 2, 3, 9

var laptop = Machine{Tunnel: tunnel, Daemon: "qmesh.exe", LUID: func(index int) uint64 { return uint64(index) << 24 }}

// A flow is the first packet of one, as Windows shows it to the layers on its way.
type flow struct {
	layers        []Layer
	local, remote netip.AddrPort
	proto         uint8
	program       string
	// home is the interface of the local address. Only on a weak host may the packet use another.
	home, in, out int
}

func holds[T comparable](condition, value T) bool {
	var zero T
	return condition == zero || condition == value
}

func within(prefixes []netip.Prefix, a netip.AddrPort) bool {
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, netplan.Single(a.Addr()).Overlaps)
}

func (p flow) matches(f Filter) bool {
	return !slices.Contains([]bool{
		within(f.Local, p.local), within(f.Remote, p.remote), holds(f.LocalPort, p.local.Port()), holds(f.RemotePort, p.remote.Port()),
		holds(f.Proto, p.proto), holds(f.Program, p.program), holds(f.Loopback, max(p.in, p.out) == loopback),
		holds(f.LUID, laptop.LUID(p.home)), holds(f.In, p.in), holds(f.Out, p.out),
	}, false)
}

// verdict is WFP's arbitration within a sublayer: the heaviest filter that matches decides, and with none the packet goes on.
func (p flow) verdict(filters []Filter, layer Layer) Action {
	action, weight := Permit, Weight(0)
	for _, f := range filters {
		if f.Layer == layer && f.Weight > weight && p.matches(f) {
			action, weight = f.Weight.Action(), f.Weight
		}
	}
	return action
}

// passes reports whether no layer blocks. A hard permit counts only within its layer.
func (p flow) passes(filters []Filter) bool {
	return !slices.ContainsFunc(p.layers, func(layer Layer) bool { return p.verdict(filters, layer) == Block })
}

// inForce returns the filters of some lifetimes.
func inForce(filters []Filter, lifetimes ...Lifetime) []Filter {
	return slices.DeleteFunc(slices.Clone(filters), func(f Filter) bool { return !slices.Contains(lifetimes, f.Lifetime) })
}

// wellFormed reports whether a filter uses only the conditions that its layer has.
func wellFormed(f Filter) bool {
	ofFlow := f.LUID+uint64(f.Proto)+uint64(f.LocalPort)+uint64(f.RemotePort) != 0 || f.Program != ""
	lacks := [...]bool{Connect: f.In+f.Out != 0, Accept: f.In+f.Out != 0, Send: ofFlow || f.In != 0, Receive: ofFlow || f.Out != 0, Forward: ofFlow || f.Loopback}
	return !lacks[f.Layer]
}

// A table calls changed after each step.
type table struct {
	filters []Filter
	keys    []Key
	changed func()
}

func (t *table) Keys() ([]Key, error) { return slices.Clone(t.keys), nil }

func (t *table) Add(f Filter) error {
	t.filters, t.keys = append(t.filters, f), append(t.keys, f.Key())
	t.changed()
	return nil
}

func (t *table) Delete(k Key) error {
	at := slices.Index(t.keys, k)
	t.filters, t.keys = slices.Delete(t.filters, at, at+1), slices.Delete(t.keys, at, at+1)
	t.changed()
	return nil
}
