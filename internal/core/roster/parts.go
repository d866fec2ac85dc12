package roster

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"sync"

	"qmesh/internal/base/wire"
)

// A roster is stored and sent in parts, so that a device writes or fetches only
// those that differ. The removed keys come first, then the settings, then the members.
const (
	SettingsPart = shards
	Parts        = 2*shards + 1
)

// A Part is one piece of a roster, encoded.
type Part struct {
	_     struct{} `cbor:",toarray"`
	Index int
	Data  []byte
}

// A Manifest holds the hash of each part.
type Manifest [Parts]wire.Hash

// Root returns the commitment that an entry makes to a roster with this manifest.
func (m *Manifest) Root() (root wire.Hash) {
	h := sha256.New()
	h.Write([]byte("qmesh/roster/1\x00"))
	for i := range m {
		h.Write(m[i][:])
	}
	h.Sum(root[:0])
	return root
}

// Manifest returns the hash of each part. The caller must not change it.
func (r *Roster) Manifest() *Manifest { return &r.manifest }

// Root returns the commitment to the whole roster.
func (r *Roster) Root() wire.Hash { return r.manifest.Root() }

// Part encodes one part.
func (r *Roster) Part(i int) []byte {
	switch {
	case i < SettingsPart:
		return wire.Encode(r.removed[i])
	case i == SettingsPart:
		return wire.Encode(r.settings)
	}
	return wire.Encode(r.members[i-SettingsPart-1])
}

// hashPart hashes a shard of members by their digests, so that changing one
// member does not mean encoding all its neighbours.
func (r *Roster) hashPart(i int) (sum wire.Hash) {
	if i <= SettingsPart {
		return wire.DigestEncoded(partLabel, r.Part(i))
	}
	h := sha256.New()
	h.Write([]byte("qmesh/" + partLabel + "\x00"))
	for _, m := range r.members[i-SettingsPart-1] {
		h.Write(m.digest[:])
	}
	h.Sum(sum[:0])
	return sum
}

const partLabel, memberLabel = "part/1", "member/1"

func (m *Member) seal() { m.digest = wire.Digest(memberLabel, m) }

// An Assembly builds the roster that a manifest describes, part by part.
type Assembly struct {
	want Manifest
	r    *Roster
}

// Assemble starts from the parts of base, which may be nil, that already match.
// The caller has checked want's root against a sealed entry.
func Assemble(want *Manifest, base *Roster) *Assembly {
	if base == nil {
		base = Empty()
	}
	return &Assembly{*want, &Roster{settings: base.settings, removed: base.removed, members: base.members, manifest: base.manifest}}
}

// Toward starts a separate assembly for another manifest, from the parts held so far.
func (a *Assembly) Toward(want *Manifest) *Assembly { return Assemble(want, a.r) }

// Held returns the hashes of the parts held so far, needed or not.
func (a *Assembly) Held() *Manifest { return new(a.r.manifest) }

// Missing lists the parts still needed, removed keys first.
func (a *Assembly) Missing() (parts []int) {
	for i := range Parts {
		if a.r.manifest[i] != a.want[i] {
			parts = append(parts, i)
		}
	}
	return parts
}

// Removed reports whether the parts held so far remove a key.
func (a *Assembly) Removed(key wire.Key) bool { return removedByKey.has(&a.r.removed, key) }

// decoders is how many parts are read at once. Each has its own copy of the lists that members share.
const decoders = 4

// Add takes those of some parts that are missing, and returns them. If one is bad
// it refuses them all, and changes nothing.
func (a *Assembly) Add(parts ...Part) (taken []Part, err error) {
	var seen [Parts]bool
	for _, p := range parts {
		if p.Index < 0 || p.Index >= Parts {
			return nil, fmt.Errorf("%w: no roster has a part %d", wire.ErrMalformed, p.Index)
		}
		if !seen[p.Index] && a.r.manifest[p.Index] != a.want[p.Index] {
			seen[p.Index], taken = true, append(taken, p)
		}
	}
	next := *a.r
	var errs [decoders]error
	var work sync.WaitGroup
	for w := range min(decoders, len(taken)) {
		work.Go(func() { // each part has its own place in next
			members := memberDecoder{lists: map[string][]string{}}
			for i := w; i < len(taken) && errs[w] == nil; i += decoders {
				errs[w] = next.decodePart(taken[i], a.want[taken[i].Index], &members)
			}
		})
	}
	work.Wait()
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	*a.r = next
	return taken, nil
}

func (r *Roster) decodePart(p Part, want wire.Hash, members *memberDecoder) (err error) {
	switch i := p.Index; {
	case i < SettingsPart:
		r.removed[i], err = wire.Decode[[]Removed](p.Data)
	case i == SettingsPart && wire.DigestEncoded(partLabel, p.Data) == want: // whatever was applied must be read back
		r.settings, err = wire.DecodeVouched[settings](p.Data)
	case i == SettingsPart:
		r.settings, err = wire.Decode[settings](p.Data)
	default:
		r.members[i-SettingsPart-1], err = members.part(p.Data)
	}
	if err != nil {
		return fmt.Errorf("roster part %d: %w", p.Index, err)
	}
	if r.manifest[p.Index] = r.hashPart(p.Index); r.manifest[p.Index] != want {
		return fmt.Errorf("%w: roster part %d does not match its hash", wire.ErrForged, p.Index)
	}
	return nil
}

// Roster returns the result, once no part is missing.
func (a *Assembly) Roster() (*Roster, error) {
	if missing := a.Missing(); len(missing) > 0 {
		return nil, fmt.Errorf("%w: %d parts of the roster are missing", wire.ErrTruncated, len(missing))
	}
	r := *a.r
	var names, addrs, tunnels bool
	var work sync.WaitGroup
	work.Go(func() { names = byName.fill(&r.names, r.Members(), func(m *Member) string { return m.Name }) })
	work.Go(func() { addrs = byAddr.fill(&r.addrs, r.Members(), func(m *Member) netip.Addr { return m.Addr }) })
	work.Go(func() {
		tunnels = byTunnel.fill(&r.tunnels, r.Members(), func(m *Member) wire.TunnelKey { return m.Tunnel })
	})
	work.Wait()
	if distinct := names && addrs && tunnels; !distinct || r.settings.Authority == nil {
		return nil, fmt.Errorf("%w: no change could have made this roster", wire.ErrMalformed)
	}
	var phones []*Member
	r.pairs = map[wire.Key]pair{}
	for m := range r.Members() {
		if len(m.Routes) > 0 {
			r.routers = append(r.routers, m)
		}
		if m.IsStandby() {
			r.pairs[m.StandsBy] = r.pairOf(m)
		}
		if m.Phone() {
			phones = append(phones, m)
		}
	}
	byGateway.fill(&r.phones, slices.Values(phones), phoneOf)
	slices.SortFunc(r.routers, func(a, b *Member) int { return a.Key.Compare(b.Key) })
	return &r, nil
}
