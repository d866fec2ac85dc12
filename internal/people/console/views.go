package console

import (
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
	"qmesh/internal/people/words"
)

// The page gets each fact together with the commands' own words for it, and works out nothing for itself.

type statusView struct {
	api.Status
	Rows      []words.Site `json:"rows"`
	LeaseSpan string       `json:"lease_span"`
	Failover  string       `json:"failover,omitempty"`
}

func viewStatus(s api.Status, err error) (statusView, error) {
	v := statusView{Status: s, Rows: words.Sites(s.Sites), LeaseSpan: words.Span(s.LeaseLeft)}
	if v.Sites = nil; s.Pair != nil {
		v.Failover = words.Pair(s.Pair)
	}
	return v, err
}

type deviceView struct {
	api.Device
	Notes []words.Note `json:"notes"`
}

func viewDevices(all []api.Device, query string) []deviceView {
	return lists.Map(words.Find(all, query), func(d api.Device) deviceView { return deviceView{d, words.Notes(d)} })
}

type seenView struct {
	Devices map[wire.Key]sightingView `json:"devices"`
	// Otherwise is for a device of which the gateways said nothing.
	Otherwise words.Note `json:"otherwise"`
	Silent    []string   `json:"silent"`
}

type sightingView struct {
	Seen    words.Note `json:"seen"`
	Release string     `json:"release,omitempty"`
}

func viewSeen(s api.Seen, err error) (seenView, error) {
	v := seenView{Devices: map[wire.Key]sightingView{}, Otherwise: words.LastSeen(api.Sighting{}), Silent: s.Silent}
	for key, sighting := range s.Devices {
		v.Devices[key] = sightingView{words.LastSeen(sighting), sighting.Release}
	}
	return v, err
}

type receiptsView struct {
	api.Receipts
	Missed []string   `json:"missed"`
	Note   string     `json:"note,omitempty"`
	Leases words.Note `json:"leases"`
}

func viewReceipts(r api.Receipts, err error) (receiptsView, error) {
	r.Signatures = nil // they have been checked
	return receiptsView{r, words.Missed(r), words.SilentSince(r), words.LeasesEnd(r)}, err
}
