package path

import (
	"fmt"
	"maps"
	"net/netip"
	"time"

	"qmesh/internal/wire"
)

// A location is what a device says about reaching it. It is only ever a list of
// places to send a challenge, so a stale or false one costs time and nothing else.
type location struct {
	Key wire.Key `cbor:"1,keyasint"`
	// Seq orders one key's records. A device that finds a higher one jumps above it,
	// so it needs neither a clock nor a disk.
	Seq uint64 `cbor:"2,keyasint"`
	// Run names one start of the daemon, and Over the run whose record it jumped above.
	Run  uint64 `cbor:"3,keyasint"`
	Over uint64 `cbor:"4,keyasint,omitzero"`

	Open       bool             `cbor:"5,keyasint,omitzero"`
	Advertised []string         `cbor:"6,keyasint,omitempty"`
	Addrs      []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Via lists open members that can reach the device at any time. Doors lists its
	// neighbours that have such members, for a device that has too few.
	Via   []wire.Key `cbor:"8,keyasint,omitempty"`
	Doors []wire.Key `cbor:"9,keyasint,omitempty"`
}

// A record is a location, signed by its device.
type record struct {
	location `cbor:"1,keyasint"`
	Sig      wire.Sig `cbor:"2,keyasint"`
}

const maxHolds, maxDoors = 3, 3

func (m *Mux) signed(l location) []byte {
	return wire.Message(wire.Scope{Log: m.config.Log}, "path/location/1", l)
}

func (m *Mux) verify(r *record) error {
	if len(r.Addrs) > maxAddrs || len(r.Via) > maxHolds || len(r.Doors) > maxDoors {
		return fmt.Errorf("%w: too many addresses", wire.ErrOversized)
	}
	if err := CheckAddrs(r.Advertised); err != nil {
		return err
	}
	if !(wire.Scope{}).Verify(wire.Claim{Key: r.Key, Message: m.signed(r.location), Sig: r.Sig}) {
		return wire.ErrForged
	}
	return nil
}

// superseded tells the run that last published p's record here that another has. After a
// restart nobody is listening. A second daemon with the same key answers back.
func (m *Mux) superseded(p *peer, old *record) {
	if p.record.Over == old.Run && old.Over == p.record.Run {
		m.noteTwin(p.key)
	}
	if p.publisher != nil {
		m.tellOn(p, *p.publisher, records{List: []record{*p.record}})
	}
}

func (m *Mux) noteTwin(key wire.Key) {
	if m.directory.twins == nil {
		m.directory.twins = map[wire.Key]time.Duration{}
	}
	if _, known := m.directory.twins[key]; !known {
		m.config.Logger.Warn("two daemons are running with one key: remove the device, and enrol each machine with its own", "key", key.Short())
	}
	m.directory.twins[key] = m.now
}

func (m *Mux) forgetTwins() {
	maps.DeleteFunc(m.directory.twins, func(_ wire.Key, at time.Duration) bool { return m.now-at > twinsFor })
}
