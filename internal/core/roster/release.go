package roster

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A Release says that a quorum has rejected an admin's signature against a device, so that it suspends that device no more.
type Release struct {
	_              struct{} `cbor:",toarray"`
	Device, Signer wire.Key
}

func (r Release) compare(o Release) int {
	return cmp.Or(r.Device.Compare(o.Device), r.Signer.Compare(o.Signer))
}

// Released reports whether the log holds a release.
func (r *Roster) Released(release Release) bool {
	_, held := slices.BinarySearchFunc(r.settings.Releases, release, Release.compare)
	return held
}

// logReleases adds some, and forgets those whose device or admin has gone.
func (d *draft) logReleases(more []Release) {
	if len(more) == 0 {
		return
	}
	all := lists.Filter(slices.Concat(d.settings.Releases, more), func(r Release) bool { return d.Has(r.Device) && d.authority.IsAdmin(r.Signer) })
	lists.Sort(all, Release.compare)
	d.settings.Releases = slices.Compact(all)
}
