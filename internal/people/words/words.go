// Package words says what a daemon's facts mean, once, for the commands, the console and the approval page.
package words

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/device/api"
)

// A Note is a phrase that may hold a time, which each reader shows in its own zone.
type Note struct {
	Before string    `json:"before,omitempty"`
	Time   time.Time `json:"time,omitzero"`
	After  string    `json:"after,omitempty"`
	// Tone is good, warn or bad, if the phrase deserves a colour.
	Tone string `json:"tone,omitempty"`
}

// Say returns the phrase, with its time in the local zone.
func (n Note) Say(layout string) string {
	if n.Time.IsZero() {
		return n.Before + n.After
	}
	return n.Before + n.Time.Local().Format(layout) + n.After
}

// Span writes seconds to two units, rounded down, as in "47h58m".
func Span(seconds float64) string {
	d := time.Duration(max(0, seconds)) * time.Second
	if d < time.Hour {
		return d.String()
	}
	if d%time.Hour < time.Minute {
		return fmt.Sprintf("%dh", d/time.Hour)
	}
	return fmt.Sprintf("%dh%dm", d/time.Hour, d%time.Hour/time.Minute)
}

// Addresses lists the addresses that a pair shares.
func Addresses(all []netip.Addr) string {
	return strings.Join(lists.Map(all, netip.Addr.String), " and ")
}

// Pair says which machine of a pair leads, and whether the other could take over.
func Pair(p *api.Pair) string {
	if p.Leader == "" {
		return "no machine is known to lead at " + Addresses(p.Shared)
	}
	other := p.Standby
	if p.Leader == p.Standby {
		other = p.Gateway
	}
	state := "is ready to take over"
	if !p.Ready && other != "" {
		state = "is NOT ready to take over"
	}
	return fmt.Sprintf("%s leads, at %s; %s %s", p.Leader, Addresses(p.Shared), cmp.Or(other, "no standby"), state)
}

// LeasesEnd completes "their leases …", of the devices that have given no receipt.
func LeasesEnd(r api.Receipts) Note {
	switch left := time.Until(r.LeasesEnd); {
	case len(r.PassedOver) > 0:
		return Note{Before: "have no known end until the vouchers that a reseat passed over have signed, or are removed: " + strings.Join(r.PassedOver, ", ")}
	case r.LeasesEnd.IsZero():
		return Note{Before: "have no known end until a quorum of vouchers has signed"}
	case left > 0:
		return Note{Before: "end by ", Time: r.LeasesEnd, After: ", in " + Span(left.Seconds())}
	}
	return Note{Before: "ended by ", Time: r.LeasesEnd}
}

// Missed returns the silent sites that may never have heard of a removal.
func Missed(r api.Receipts) []string { return lists.Without(r.Unheard, r.SilentSince) }

// SilentSince tells of the other silent sites, if there are any.
func SilentSince(r api.Receipts) string {
	sites := lists.Among(r.Unheard, r.SilentSince)
	if len(sites) == 0 {
		return ""
	}
	return strings.Join(sites, ", ") + " fell silent only after the removal had had time to get there, so it is likely that only the receipts are lacking"
}

// Plainly leaves the name of a refusal, which is for scripts, out of an error.
func Plainly(err error) string {
	if reason := wire.Reason(err); reason != "" {
		return strings.Replace(err.Error(), string(reason)+": ", "", 1)
	}
	return err.Error()
}
