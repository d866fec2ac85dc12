package roster

import (
	"sync"

	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/secret"
)

// A Roster is the state that an entry commits to.
type Roster struct {
	settings settings
	sets     trie.Forest
	manifest *Manifest
	root     wire.Hash

	indexes
	recent *recent // nil in a draft
	// edited, in a draft, holds the networks that commit has yet to file. Only Network and NamingDevices see them.
	edited map[string]Network
	// recalled holds names that are no longer Remembered: see Recalling.
	recalled map[wire.Key]string
	// trial merges as MergeFormat does, in any format. No entry commits to the result.
	trial bool
}

// settings is everything that is not kept for each key.
type settings struct {
	Authority *Authority `cbor:"1,keyasint"`
	Suffix    string     `cbor:"2,keyasint"`
	Pools     []Pool     `cbor:"3,keyasint"`
	Networks  []Network  `cbor:"4,keyasint"` // only in the Manifest's part, sorted by name

	Rotations []secret.Rotation `cbor:"5,keyasint,omitempty"`
	// Format is 0 in format 1, which has no such field.
	Format     uint64     `cbor:"6,keyasint,omitempty"`
	Quarantine Quarantine `cbor:"7,keyasint,omitzero"`
	Panel      []wire.Key `cbor:"70,keyasint,omitempty"` // sorted
	// Revision counts the changes that have left a precedent, of which Precedents holds the latest.
	Revision   uint64    `cbor:"10,keyasint,omitempty"`
	Precedents []*Change `cbor:"11,keyasint,omitempty"`
	Places     []*Place  `cbor:"12,keyasint,omitempty"`
	Vacancies  []Vacancy `cbor:"20,keyasint,omitempty"`
	Desks      []Desk    `cbor:"30,keyasint,omitempty"`
	Aliases    []Alias   `cbor:"40,keyasint,omitempty"` // sorted by network and subnet
	ClosedBy   uint64    `cbor:"50,keyasint,omitempty"`
	KeptOpen   []uint64  `cbor:"140,keyasint,omitempty"` // sorted
	Releases   []Release `cbor:"141,keyasint,omitempty"` // sorted
	// Traces holds what is left of the precedents just before those, oldest first.
	Traces [][]byte `cbor:"13,keyasint,omitempty"`

	Delegations []Delegation `cbor:"60,keyasint,omitempty"`
	Removals    Removals     `cbor:"51,keyasint,omitzero"` // not in the Manifest's part

	Subnets    []Subnet `cbor:"150,keyasint,omitempty"`
	LastSubnet SubnetID `cbor:"151,keyasint,omitempty"`
	// FirstSubnets holds the route that each id had when the switch to SubnetFormat gave it out.
	FirstSubnets   []Route `cbor:"152,keyasint,omitempty"`
	ReleasedRoutes []Route `cbor:"153,keyasint,omitempty"`

	Hubs       []Hub       `cbor:"160,keyasint,omitempty"` // sorted by key
	EndedPairs []endedPair `cbor:"161,keyasint,omitempty"`
}

// ClosedBy returns the position by which a former quorum must have been replaced, for the admins to have closed it.
func (r *Roster) ClosedBy() uint64 { return r.settings.ClosedBy }

// KeptOpen returns the positions of the authorities that neither growth nor retirements close. The caller must not change the slice.
func (r *Roster) KeptOpen() []uint64 { return r.settings.KeptOpen }

// Empty returns the roster that genesis applies its changes to.
func Empty() *Roster { return new(*empty()) }

var empty = sync.OnceValue(func() *Roster {
	r := &Roster{settings: settings{Authority: &Authority{Lease: DefaultLease}, Suffix: DefaultSuffix}, sets: emptyForest(), manifest: new(Manifest), recent: new(recent)}
	for i := range Parts {
		r.manifest[i] = r.hashPart(i)
	}
	r.root = r.manifest.Root()
	return r
})

// Root returns the commitment to the whole roster.
func (r *Roster) Root() wire.Hash { return r.root }

// Authority returns the admins, vouchers and thresholds.
func (r *Roster) Authority() *Authority { return r.settings.Authority }

// Suffix returns the end of every member's DNS name.
func (r *Roster) Suffix() string { return r.settings.Suffix }

// Rotations returns the last few commitments to a group secret, oldest first.
func (r *Roster) Rotations() []secret.Rotation { return r.settings.Rotations }

// Pools returns every overlay range, oldest first. No two overlap.
func (r *Roster) Pools() []Pool { return r.settings.Pools }

// Routers returns the members that have subnet routes. No two routes overlap
// unless their routers share no network.
func (r *Roster) Routers() []*Member { return r.routers }
