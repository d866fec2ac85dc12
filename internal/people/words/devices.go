package words

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/device/api"
	"qmesh/internal/people/search"
)

// Notes lists what there is to say of a device, beyond its name, address, key and networks.
func Notes(d api.Device) (notes []Note) {
	say := func(applies bool, text, tone string) {
		if applies {
			notes = append(notes, Note{Before: text, Tone: tone})
		}
	}
	say(d.Quarantined, "in quarantine", "bad")
	say(d.Expired, "expired", "bad")
	if !d.Expired && !d.Expires.IsZero() {
		notes = append(notes, Note{Before: "until ", Time: d.Expires, Tone: "warn"})
	}
	say(d.Voucher, "voucher", "good")
	say(d.Via != "", "phone via "+d.Via, "warn")
	say(d.Owner != "", fmt.Sprintf("owner %q", d.Owner), "")
	for _, tag := range d.Tags {
		say(true, "tag:"+tag, "")
	}
	for _, route := range d.Routes {
		note := "routes " + route.String()
		if i := slices.IndexFunc(d.Aliases, func(a api.Alias) bool { return a.Subnet == route }); i >= 0 {
			note += " as " + d.Aliases[i].Range.String()
		}
		say(true, note, "")
	}
	say(len(d.Shared) > 0, "shared address "+Addresses(d.Shared), "")
	say(d.StandsBy != "", "standby for "+d.StandsBy, "")
	return notes
}

// LastSeen says when the gateways last saw a device.
func LastSeen(s api.Sighting) Note {
	switch never := s.LastSeen.IsZero(); {
	case never && s.Unseen == nil:
		return Note{Before: "unknown"}
	case never && *s.Unseen < time.Second.Seconds():
		return Note{Before: "not yet"}
	case never:
		return Note{Before: "not in " + Span(*s.Unseen)}
	case s.Unseen == nil, s.OrLater:
		return Note{Time: s.LastSeen, After: " or later"}
	}
	return Note{Time: s.LastSeen}
}

// Find returns the devices that match what a person has typed, best first.
func Find(all []api.Device, query string) []api.Device {
	return pick(all, search.Find(lists.Map(all, searchable), query))
}

// Select returns the devices that have some labels.
func Select(all []api.Device, labels search.Labels) []api.Device {
	return pick(all, search.Select(lists.Map(all, searchable), labels))
}

func pick(all []api.Device, indices []int) []api.Device {
	return lists.Map(indices, func(i int) api.Device { return all[i] })
}

// searchable lets a search match the rest of what a device's row shows, and the other words that people use for that.
func searchable(d api.Device) search.Device {
	notes := []string{d.Address.String(), d.Via, d.StandsBy, d.Standby}
	for _, route := range d.Routes {
		notes = append(notes, route.String())
	}
	say := func(applies bool, words ...string) {
		if applies {
			notes = append(notes, words...)
		}
	}
	say(d.Voucher, "voucher")
	say(d.StandsBy != "", "standby")
	say(d.Quarantined, search.Suspended...)
	say(!d.Expires.IsZero(), "expires")
	say(d.Expired, "expired")
	return search.Device{Name: d.Name, Owner: d.Owner, Key: d.Key, Networks: d.Networks, Tags: d.Tags, Notes: notes}
}
