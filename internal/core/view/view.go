// Package view is what a replica publishes about who belongs right now. The
// packet gate, names, routes, relays and links all derive from the current View
// and keep no copy of it, so no cache can bring a member back.
package view

import (
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A View is immutable, the maps and slices in it too.
type View struct {
	Self wire.Key
	// Roster is the membership at the accepted head. It is roster.Empty(), never
	// nil, until the device holds the log.
	Roster   *roster.Roster
	Position uint64
	Head     wire.Hash
	// Barred holds the barred keys that Roster may not list as removed yet.
	Barred map[wire.Key]struct{}
	// Suspended holds the members in quarantine. They sync as usual, and have no tunnels.
	Suspended map[wire.Key]struct{}
	// Provisional are members under a saved reseat that are not in Roster yet. They
	// may sync and vote, and get no tunnel.
	Provisional map[wire.Key]struct{}
	// PassedOver holds the keys that were vouchers until a reseat.
	PassedOver map[wire.Key]struct{}
	Frozen     bool
	// Attended is set while somebody at this device looks at proposals, or hands it signatures.
	Attended bool

	// LeaseEnd is the reading of clock.Time.Boot at which the lease lapses. It is
	// 0 while the device has none, or has yet to sync after a start or a wake.
	LeaseEnd time.Duration
	// Syncing is true from a start or a wake until the device has synced, or has
	// waited long enough. Meanwhile it has no tunnels.
	Syncing bool
	// Restored is true from a restore until the next lease. Meanwhile too the device has no tunnels.
	Restored bool
	// Slept is the reading of clock.Time.Slept when the device last synced.
	Slept time.Duration
	// Origin is the vouchers' date when clock.Time.Boot read 0, in Unix milliseconds. It is 0 until they have told it.
	Origin int64
	// Doubt is the most by which Origin may be ahead, in milliseconds, as after a grant that took long to come.
	Doubt int64
	// Ended holds, in order, the expiries that this device has seen pass. They stay passed if the date goes back.
	Ended []roster.Expiry

	// Secrets holds the newest group secrets that this device has, newest first.
	Secrets []Secret
}

// A Secret is one epoch's group secret.
type Secret struct {
	// Epoch counts rotations, from 1.
	Epoch uint64
	Key   [32]byte
}

// WakeGap is the shortest suspend after which a device must sync again.
const WakeGap = time.Second

// IsBarred reports whether key has been removed, by an order or in the log.
func (v *View) IsBarred(key wire.Key) bool {
	if _, barred := v.Barred[key]; barred {
		return true
	}
	_, removed := v.Roster.Removed(key)
	return removed
}

// IsSuspended reports whether key is in quarantine.
func (v *View) IsSuspended(key wire.Key) bool {
	_, suspended := v.Suspended[key]
	return suspended
}

// Date returns the time by the vouchers' clocks, if they have told it.
func (v *View) Date(now clock.Time) (time.Time, bool) {
	return time.UnixMilli(v.Origin).Add(now.Boot).UTC(), v.Origin != 0
}

// Expired reports whether a member's access has run out, or may have. This machine's wall clock has no say.
func (v *View) Expired(m *roster.Member, now clock.Time) bool {
	return m.Expires != 0 && v.ended(m.Expires, now)
}

// InForce reports whether a rule has surely started, and has surely not ended.
func (v *View) InForce(rule *roster.Rule, now clock.Time) bool {
	if !rule.Timed() {
		return true
	}
	return v.startedBy(rule, now, v.Doubt) && (rule.Ends == 0 || !v.ended(rule.Ends, now))
}

// MayHaveStarted is InForce without the allowance for a date that is a little ahead.
func (v *View) MayHaveStarted(rule *roster.Rule, now clock.Time) bool {
	return v.startedBy(rule, now, 0) && (rule.Ends == 0 || !v.ended(rule.Ends, now))
}

// HandsOver reports whether one of two rules is surely in force, though it may not be known which.
func (v *View) HandsOver(earlier, later *roster.Rule, now clock.Time) bool {
	return earlier.Ends >= later.Starts && v.startedBy(earlier, now, v.Doubt) && v.MayHaveStarted(later, now)
}

// startedBy reports whether a rule had started some milliseconds before the date.
func (v *View) startedBy(rule *roster.Rule, now clock.Time, before int64) bool {
	date, known := v.Date(now)
	return known && date.UnixMilli()-before >= rule.Starts.Time().UnixMilli()
}

func (v *View) ended(end roster.Expiry, now clock.Time) bool {
	_, seen := slices.BinarySearch(v.Ended, end)
	date, known := v.Date(now)
	return seen || !known || end.PassedBy(date)
}

// Member finds a current member: one at the accepted head that is not barred.
func (v *View) Member(key wire.Key) (*roster.Member, bool) {
	if _, barred := v.Barred[key]; barred {
		return nil, false
	}
	return v.Roster.Member(key)
}

// isMember is Member for a caller that needs nothing decoded. A hub asks it of tens of thousands of keys.
func (v *View) isMember(key wire.Key) bool {
	_, barred := v.Barred[key]
	return !barred && v.Roster.Has(key)
}

// Known reports whether key is a member or a provisional member, rather than a stranger.
func (v *View) Known(key wire.Key) bool {
	if v.isMember(key) {
		return true
	}
	_, provisional := v.Provisional[key]
	return provisional && !v.IsBarred(key)
}

// IsVoucher reports whether key is a current member and a voucher.
func (v *View) IsVoucher(key wire.Key) bool {
	return v.Roster.Authority().IsVoucher(key) && v.isMember(key)
}

// Hubs returns the listed hubs that are vouchers now, sorted by key. The caller must not change them.
// With none, as before format 6, the hubs are known only by their own records.
func (v *View) Hubs() []roster.Hub {
	serves := func(h roster.Hub) bool {
		_, barred := v.Barred[h.Key]
		return !barred && v.Roster.Authority().IsVoucher(h.Key)
	}
	if all := v.Roster.Hubs(); lists.Every(all, serves) {
		return all
	}
	return lists.Filter(v.Roster.Hubs(), serves)
}

// Settled reports whether the device has tried to sync since it last started or
// woke. Until then it uses no tunnel.
func (v *View) Settled(now clock.Time) bool {
	return !v.Syncing && !v.Restored && now.Slept-v.Slept < WakeGap
}

// Leased reports whether the device may use tunnels to non-vouchers. It needs no
// timer to have fired, so it is right from the first packet after a suspend.
func (v *View) Leased(now clock.Time) bool {
	return now.Boot < v.LeaseEnd && v.Settled(now)
}
