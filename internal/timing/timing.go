// Package timing holds the timers of routes and links, and the one estimator of whether a
// peer is there. It is pure: every time is a reading of a monotonic clock, passed in.
package timing

import "time"

const (
	// Grain batches timers that fall close together.
	Grain = 10 * time.Millisecond
	// Settle lets a burst of changes end before anything is made of them.
	Settle = 150 * time.Millisecond
	// Chores is how often an idle device wakes.
	Chores = 5 * time.Second
	// Sweep is how often it forgets what it no longer needs.
	Sweep = time.Minute
	// A stranger is forgotten after StrangerIdle, or CrowdedIdle if there are too many, and a member after MemberIdle.
	StrangerIdle, CrowdedIdle, MemberIdle = 2 * time.Minute, 5 * time.Second, time.Hour
)

// Whether a peer is there.
const (
	// A peer may take between MinTimeout and MaxTimeout to answer, by its round trip.
	MinTimeout, MaxTimeout = 250 * time.Millisecond, 2 * time.Second
	// DownAfter this long without an answer, a peer is down, and GoneAfter this long it is likely to stay away for days.
	DownAfter, GoneAfter = 3 * time.Second, time.Minute
	// Fresh is how long after hearing a peer one message is trusted to reach it. Links are heard more often.
	Fresh = 12 * time.Second
	// Idle is when a NAT has probably closed a hole. A peer that moves tells those that it has heard since.
	Idle = 2 * Fresh
	// Stalled is how long a download may pause before its route is checked.
	Stalled = 1100 * time.Millisecond
	// TunnelReply is how long WireGuard may take to answer data.
	TunnelReply = 10 * time.Second
)

// Finding a route.
const (
	// Persist is how long a search outlasts the need for it.
	Persist = 8 * time.Second
	// Wide is the longest pause between the lookups and relays of one search.
	Wide = MaxTimeout
	// AnswerWithin bounds the age of a challenge. It allows for a satellite link with a full queue.
	AnswerWithin = 15 * time.Second
	// Who is how often one unknown source is asked who it is.
	Who = 100 * time.Millisecond
	// The longest waits between tries for a cheaper route: a try through NATs costs as much as a link sends in a minute.
	IdleUpgrade, BusyUpgrade, LeaveTCP = 30 * time.Minute, time.Minute, 20 * time.Second
	// Avoid is how long an idle pair remembers a relay that withheld packets.
	Avoid = 6 * time.Hour
	// Keepalive is below the shortest NAT timeout that we know of, 20 s, by more than Chores.
	Keepalive = 12 * time.Second
	// While large packets flow, the MTU is checked every MTUCheck, and a larger one tried every MTURaise.
	MTUCheck, MTURaise = 2 * time.Second, 5 * time.Second
	// Sample is how often a busy route's traffic is shown to the code that chooses routes.
	Sample = 50 * time.Millisecond
)

// TCP.
const (
	// Blocked is how long only TCP must have been heard for UDP to count as blocked.
	Blocked = Fresh
	// Queued is how long a packet may wait to enter a connection.
	Queued = MaxTimeout
	// A connection is opened within Dial, claimed by a key within Claim, and closed after StreamIdle.
	Dial, Claim, StreamIdle = 6 * time.Second, 10 * time.Second, 90 * time.Second
)

// The LAN.
const (
	// Beacon is how often a whole LAN sends one, and LoneBeacon how often a device with no neighbours does.
	Beacon, LoneBeacon = 4 * time.Second, 2 * time.Minute
	// BorderBeacon is how often a border node says so. Three misses end the claim.
	BorderBeacon = 30 * time.Second
	// Call is how often a whole LAN calls for a missing device, and how soon a newcomer asks again.
	Call = time.Second
)

// Records.
const (
	// News gathers vouchers' changed records, so that only the newest of each is passed on.
	News = 300 * time.Millisecond
	// Publishing is retried after between PublishFirst and PublishMost, or PublishWaiting while a device awaits admission.
	PublishFirst, PublishMost, PublishWaiting = time.Second, 30 * time.Minute, 10 * time.Second
	// Stagger spreads a site's publishing after a power cut.
	Stagger = 20 * time.Second
	// Republish repairs an anchor that lost its disk. Daily would cost a relay almost as much as all lease renewals.
	Republish = 7 * 24 * time.Hour
	// Vouchers' records are refreshed after between RefreshFirst and RefreshMost.
	RefreshFirst, RefreshMost = time.Hour, 4 * time.Hour
	// A holder's last delay in answering counts for up to MaxLag, and for LagFor.
	MaxLag, LagFor = 4 * time.Second, 20 * time.Second
	// Resolve is how often a name may be looked up.
	Resolve = 10 * time.Second
	// Save is the longest that the cache waits to be written.
	Save = 30 * time.Second
	// A key with two daemons is reported for Twins, and each signs at most every TwinQuiet.
	Twins, TwinQuiet = 10 * time.Minute, time.Minute
)

// A Backoff spaces out something that may keep failing. Its zero value is due.
type Backoff struct {
	// At is when the next try is due, Gap after the last.
	At, Gap time.Duration
}

// Take reports whether a try is due, and if so schedules the next. The gap doubles from first to most.
func (b *Backoff) Take(now, first, most time.Duration) bool {
	if now+Grain < b.At-max(0, b.Gap-most) {
		return false
	}
	b.Gap = min(max(2*b.Gap, first), most)
	b.At = now + b.Gap
	return true
}
