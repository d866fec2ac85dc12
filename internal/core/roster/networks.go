package roster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
)

// Networks too are kept as they are encoded, since a device needs the rules of only a few.
//
//	record: the hash of its name, an outline, the Network

var networkSchema = &trie.Schema{KeySize: sha256.Size, LeafSize: 4 << 10}

// AnySource stands among a network's sources for a rule that lets in every network.
const AnySource = "*"

// An outline is what every device needs to know of every network.
type outline struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Rules uint64
	// Sources are the networks that its rules name as where traffic comes from.
	Sources []string
	Ends    []Expiry // of the rules that have one
}

func (n Network) record() []byte {
	o := outline{Name: n.Name, Rules: uint64(len(n.Rules))}
	for _, rule := range n.Rules {
		if rule.Ends != 0 {
			o.Ends = append(o.Ends, rule.Ends)
		}
		if rule.From.AnyNetwork {
			o.Sources = append(o.Sources, AnySource)
		} else if rule.From.Network != "" {
			o.Sources = append(o.Sources, rule.From.Network)
		}
	}
	slices.Sort(o.Sources)
	slices.Sort(o.Ends)
	o.Sources, o.Ends = slices.Compact(o.Sources), slices.Compact(o.Ends)
	key := sha256.Sum256([]byte(n.Name))
	return slices.Concat(key[:], wire.Encode(o), wire.Encode(n))
}

func readOutline(record []byte) (o outline, network []byte) {
	r := wire.NewReader(record)
	r.Skip(sha256.Size)
	r.Array(1)
	o.Name, o.Rules = string(r.Text()), r.Uint()
	for range r.Array(1) {
		o.Sources = append(o.Sources, string(r.Text()))
	}
	for range r.Array(1) {
		o.Ends = append(o.Ends, Expiry(r.Uint()))
	}
	return o, r.Mark()
}

// countEnds adds to some counts the ends of the rules in some networks' records.
func countEnds(counts map[Expiry]int, records iter.Seq[trie.Cursor], by int) {
	for c := range records {
		o, _ := readOutline(c.Record)
		for _, end := range o.Ends {
			counts[end] += by
		}
	}
}

// decodeNetwork reads a record that no change could have made as a network that lets nothing in.
func decodeNetwork(record []byte) *Network {
	o, rest := readOutline(record)
	n, err := wire.DecodeVouched[Network](rest)
	if err != nil || n.Name != o.Name {
		return &Network{Name: o.Name, Closed: true}
	}
	return &n
}

// Network finds a network by name.
func (r *Roster) Network(name string) (Network, bool) {
	if n, ok := r.edited[name]; ok {
		return n, true
	}
	key := sha256.Sum256([]byte(name))
	if c, ok := r.sets[networkSet].Get(key[:]); ok {
		return *trie.Keep(c, decodeNetwork), true
	}
	return Network{}, false
}

// Networks returns the networks, sorted by name. It decodes them all, so it is for commands, and not for each entry.
func (r *Roster) Networks() (all []Network) {
	for c := range r.sets[networkSet].All() {
		n := trie.Kept[Network](c)
		if r.Format() < TreeFormat { // whose every entry encodes them all
			n = trie.Keep(c, decodeNetwork)
		} else if n == nil {
			n = decodeNetwork(c.Record)
		}
		all = append(all, *n)
	}
	lists.Sort(all, func(a, b Network) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// NetworkCount returns the number of networks.
func (r *Roster) NetworkCount() int { return r.sets[networkSet].Len() }

// SameNetworks reports whether two rosters have the same networks, with the same rules.
func (r *Roster) SameNetworks(o *Roster) bool { return r.sets[networkSet].Equal(o.sets[networkSet]) }

// Sources yields each network with each one that its rules name as where traffic comes from, or with AnySource.
func (r *Roster) Sources() iter.Seq2[string, string] {
	return func(yield func(network, source string) bool) {
		for c := range r.sets[networkSet].All() {
			o, _ := readOutline(c.Record)
			for _, source := range o.Sources {
				if !yield(o.Name, source) {
					return
				}
			}
		}
	}
}

func (d *draft) createNetworks(names ...string) error {
	for _, name := range names {
		key := sha256.Sum256([]byte(name))
		if _, ok := d.sets[networkSet].Get(key[:]); ok {
			continue
		}
		if err := CheckName(name); err != nil {
			return err
		}
		if d.NetworkCount() >= MaxNetworks {
			return fmt.Errorf("%w: more than %d networks", ErrLimit, MaxNetworks)
		}
		d.sets[networkSet].Put(Network{Name: name, Closed: name == Nowhere && d.Format() >= 2}.record())
	}
	return nil
}

// NamingDevices yields the name of each network with a rule that names a device, perhaps twice, and perhaps of a few others.
func (r *Roster) NamingDevices() iter.Seq[string] {
	device := wire.Encode(Selector{Device: wire.Key{1}})[1:4] // what stands before the key
	return func(yield func(string) bool) {
		for _, name := range slices.Sorted(maps.Keys(r.edited)) {
			if !yield(name) {
				return
			}
		}
		for c := range r.sets[networkSet].All() {
			if o, network := readOutline(c.Record); bytes.Contains(network, device) && !yield(o.Name) {
				return
			}
		}
	}
}
