package console

import (
	"qmesh/internal/device/api"
	"qmesh/internal/people/search"
)

// find returns the devices that match a query, best first.
func find(all []api.Device, query string) (found []api.Device) {
	devices := make([]search.Device, len(all))
	for i, d := range all {
		devices[i] = search.Device{Name: d.Name, Owner: d.Owner, Key: d.Key, Networks: d.Networks, Tags: d.Tags, Notes: notes(d)}
	}
	for _, i := range search.Find(devices, query) {
		found = append(found, all[i])
	}
	return found
}

// notes lists the rest of what a device's row shows.
func notes(d api.Device) []string {
	notes := []string{d.Address.String(), d.Via, d.StandsBy, d.Standby}
	for _, route := range d.Routes {
		notes = append(notes, route.String())
	}
	for word, applies := range map[string]bool{"voucher": d.Voucher, "standby": d.StandsBy != "", "quarantined": d.Quarantined, "expires": !d.Expires.IsZero(), "expired": d.Expired} {
		if applies {
			notes = append(notes, word)
		}
	}
	return notes
}
