package roster

import "qmesh/internal/base/wire"

// Heirs returns the devices that have taken the places of the latest removed ones.
func (r *Roster) Heirs() map[wire.Key]bool {
	heirs := map[wire.Key]bool{}
	for _, p := range r.settings.Places {
		if p.Successor != (wire.Key{}) {
			heirs[p.Successor] = true
		}
	}
	return heirs
}
