// Package winfw is the packet filter of a plan on Windows, in the Windows Filtering Platform (WFP).
// What the filters are, and the order in which they are replaced, is pure and is tested on every system.
package winfw

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
)

// A Layer is a place at which Windows asks the filters. All are IPv4's.
type Layer uint8

const (
	// Connect judges a flow that this machine begins, and Accept one that another begins.
	// Windows judges every flow again when the layer's filters change.
	Connect Layer = iota
	Accept
	// Send and Receive judge each packet of this machine's, and Forward each that it passes on. They see no ports.
	Send
	Receive
	Forward
)

// An Action is what a filter does with what it matches.
type Action uint8

const (
	// Block is final.
	Block Action = iota
	// Permit leaves the last word to the machine's firewall, and HardPermit does not.
	Permit
	HardPermit
)

// A Lifetime says when a filter is in force.
type Lifetime uint8

const (
	// Persistent filters stand whenever the filtering service runs, and BootTime ones from the start of TCP/IP until then.
	Persistent Lifetime = iota
	BootTime
	// Dynamic filters go with the process that added them, however it ends.
	Dynamic
)

// A Weight orders the filters of a layer: the heaviest that matches decides. It also fixes the filter's action.
type Weight uint8

const (
	fence Weight = iota + 1
	neighbour
	// ownHosts also refuses a call whose answer would go to the router.
	ownHosts
	opening
	daemonPort
	borrowed
)

// Action returns what the filters of this weight do.
func (w Weight) Action() Action {
	switch w {
	case neighbour, opening:
		return Permit
	case daemonPort:
		return HardPermit
	default:
		return Block
	}
}

// A Filter is one of WFP's. All lie in one sublayer, the heaviest there is.
type Filter struct {
	Layer    Layer
	Lifetime Lifetime
	Weight   Weight
	Match
}

// A Match holds if all of its fields do. A zero field matches anything.
type Match struct {
	// Any prefix of a list may match. At Forward, Local is the source and Remote the destination.
	Local, Remote []netip.Prefix
	Loopback      bool
	// These are for Connect and Accept. LUID names the local address's interface, and holds through reboots.
	LUID                  uint64
	Proto                 uint8
	LocalPort, RemotePort uint16
	Program               string
	// These are for the other layers: the indexes of the interfaces by which the packet comes and leaves.
	In, Out int
}

// A Key names a filter by its contents. It also holds the filter's weight and lifetime, so nothing else is ever read back.
type Key [16]byte

const keyPrefix = "qmesh"

// Key returns the same for equal filters.
func (f Filter) Key() Key {
	sum := sha256.Sum256(fmt.Appendf(nil, "%+v", f))
	return Key(slices.Concat([]byte(keyPrefix), []byte{byte(f.Weight), byte(f.Lifetime)}, sum[:]))
}

func (k Key) ours() bool    { return string(k[:len(keyPrefix)]) == keyPrefix }
func (k Key) weight() byte  { return k[len(keyPrefix)] }
func (k Key) dynamic() bool { return Lifetime(k[len(keyPrefix)+1]) == Dynamic }

// A Table holds qmesh's filters.
type Table interface {
	Keys() ([]Key, error)
	Add(Filter) error
	Delete(Key) error
}

// Replace leaves just the wanted filters in a table. It adds from the heaviest down, and then deletes from the lightest up.
// So wherever it stops, each packet gets the old filters' verdict or the new ones': there is neither a gap nor an outage.
func Replace(t Table, wanted []Filter) error {
	installed, err := t.Keys()
	if err != nil {
		return fmt.Errorf("list the filters: %w", err)
	}
	keep := map[Key]bool{}
	for _, key := range installed {
		keep[key] = false
	}
	for _, f := range slices.SortedStableFunc(slices.Values(wanted), func(a, b Filter) int { return cmp.Compare(b.Weight, a.Weight) }) {
		key := f.Key()
		if _, stands := keep[key]; !stands {
			if err := t.Add(f); err != nil {
				return fmt.Errorf("add a filter: %w", err)
			}
		}
		keep[key] = true
	}
	slices.SortStableFunc(installed, func(a, b Key) int { return cmp.Compare(a.weight(), b.weight()) })
	for _, key := range slices.DeleteFunc(installed, func(key Key) bool { return keep[key] }) {
		if err := t.Delete(key); err != nil {
			return fmt.Errorf("delete a filter: %w", err)
		}
	}
	return nil
}
