//go:build linux

// Package board holds what the processes of a swarm share: each one's part, which it reads from a file, and the
// Board in shared memory on which it posts what it sees. Every time here is on the lockstep clock, and 0 is "not yet".
package board

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

// Limits on a swarm.
const (
	MaxProcesses = 1000
	MaxRemovals  = 100
)

// A Board is mapped by every process. Devices are numbered as in the plan.
type Board struct {
	Clock lockstep.Clock
	// Began is when the scenario's steps did.
	Began Moment
	// Leases counts the devices that have had one.
	Leases atomic.Int64
	// Collections counts the times that the packs have been asked to collect their garbage.
	Collections atomic.Int64

	Processes       [MaxProcesses]Process
	Started, Leased [scenario.MaxDevices]Moment
	Removals        [MaxRemovals]Spread
}

// A Spread shows when each device barred a removal's keys, and when it accepted the entry.
type Spread struct {
	Signed           Moment
	Barred, Accepted [scenario.MaxDevices]Moment
}

// A Moment is when something first happened.
type Moment struct{ at atomic.Int64 }

// Mark notes a time, and reports whether it is the first.
func (m *Moment) Mark(now time.Duration) bool { return m.at.CompareAndSwap(0, int64(now)) }

// Time returns the first time that was noted.
func (m *Moment) Time() time.Duration { return time.Duration(m.at.Load()) }

// A Process is what one of them posts.
type Process struct {
	Slot lockstep.Slot
	// A whole daemon counts the messages and bytes that it sends and receives, and the copies of orders that it sends.
	Messages, Bytes, Copies atomic.Uint64
	// A pack posts how late its latest timer was.
	Late atomic.Int64

	_ [88]byte // each has a cache line to itself
}

// A Play is what all the parts have in common.
type Play struct {
	// Board and Network are where to map those.
	Board, Network string
	Seed           uint64
	Log            wire.Hash
	// Position is the length of the log at the start.
	Position uint64
	Removals []Removal
	// Heap is the bytes that a pack may fill with garbage before it has to collect often.
	Heap uint64
	// DeviceDisk and VoucherDisk name files with the store.Batch that a packed device starts from.
	DeviceDisk, VoucherDisk string
}

// A Removal is the next entry of the log, with a quorum's votes and order.
type Removal struct {
	// At counts from Began. Desk is the device that is then given Bundle.
	At     time.Duration
	Desk   int
	Bundle []byte
	Keys   []wire.Key
}

// A Part is the work of one process: a whole daemon if it has a State, and otherwise a pack.
type Part struct {
	Play
	Index   int
	State   string
	Real    []netip.AddrPort
	Devices []Device
}

// A Device is one of a part's.
type Device struct {
	Name    string
	Index   int
	Voucher bool
	// Busy devices act as if they carried traffic, once the steps have begun.
	Busy bool
	// Start is when it first starts.
	Start time.Duration
	// Kbit is the uplink that a hub declares, or 0.
	Kbit int
	// Only a packed device has the rest.
	Invitation store.Invitation
	Outages    []Outage
	// LAN numbers its site from 1. It is 0 if some step may part the device from its neighbours.
	LAN int
}

// An Outage counts from Began. Until is Forever if it has no end.
type Outage struct{ From, Until time.Duration }

// Forever is longer than any run.
const Forever = 1000 * time.Hour

// Save writes a file for Load.
func Save[T any](name string, value T) error {
	var encoded bytes.Buffer
	return errors.Join(gob.NewEncoder(&encoded).Encode(value), os.WriteFile(name, encoded.Bytes(), 0o600))
}

// Load reads what Save wrote.
func Load[T any](name string) (value T, err error) {
	encoded, err := os.ReadFile(name)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&value)
	}
	return value, err
}
