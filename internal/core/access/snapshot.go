package access

import (
	"cmp"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Present is a device's view at one moment. A command works on a copy, so that a large answer costs the daemon no memory.
type Present struct {
	Log  wire.Hash
	View *view.View
	Now  clock.Time
}

// Dated returns the view, or if the vouchers have told it no date, a copy that goes by the device's own clock.
func (p Present) Dated() *view.View {
	if _, dated := p.View.Date(p.Now); dated {
		return p.View
	}
	v := *p.View
	v.Origin, v.Doubt = p.Now.Wall.Add(-p.Now.Boot).UnixMilli(), 0
	return &v
}

type snapshot struct {
	_                 struct{} `cbor:",toarray"`
	Log, Root         wire.Hash
	Position          uint64
	Manifest          *roster.Manifest
	Parts             []roster.Part
	Barred, Suspended []wire.Key
	Ended             []roster.Expiry
	Origin, Doubt     int64
	Boot              time.Duration
	Wall              int64
	Leased            bool
}

// Snapshot encodes what the verdicts need of a view. It holds no secret.
func Snapshot(log wire.Hash, v *view.View, now clock.Time) []byte {
	return wire.Encode(snapshot{
		Log: log, Root: v.Roster.Root(), Position: v.Position, Manifest: v.Roster.Manifest(), Parts: v.Roster.AllParts(),
		Barred: lists.SortedKeys(v.Barred), Suspended: lists.SortedKeys(v.Suspended), Ended: v.Ended,
		Origin: v.Origin, Doubt: v.Doubt, Boot: now.Boot, Wall: now.Wall.UnixMilli(), Leased: v.Leased(now),
	})
}

// ReadSnapshot is the inverse of Snapshot.
func ReadSnapshot(data []byte) (Present, error) {
	s, err := wire.DecodeVouched[snapshot](data)
	if err != nil {
		return Present{}, err
	}
	v := &view.View{Roster: roster.Empty(), Position: s.Position, Barred: keySet(s.Barred), Suspended: keySet(s.Suspended), Ended: s.Ended, Origin: s.Origin, Doubt: s.Doubt}
	if s.Leased {
		v.LeaseEnd = s.Boot + 1
	}
	if s.Root != v.Roster.Root() {
		assembly := roster.Assemble(s.Root, s.Manifest, nil)
		unfit := assembly.Add(s.Parts...)
		v.Roster, err = assembly.Roster()
		err = cmp.Or(unfit, err)
	}
	return Present{s.Log, v, clock.Time{Boot: s.Boot, Wall: time.UnixMilli(s.Wall)}}, err
}

func keySet(keys []wire.Key) map[wire.Key]struct{} {
	set := make(map[wire.Key]struct{}, len(keys))
	for _, key := range keys {
		set[key] = struct{}{}
	}
	return set
}
