// Package timing holds the timers of routes and links, and the one estimate of how long a peer may
// take to answer. It is pure: every time is a reading of a monotonic clock, passed in.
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

// LargeMesh is the number of members past which devices take turns at what would otherwise swamp a hub.
const LargeMesh = 15_000

// Whether a peer is there.
const (
	// A peer may take between MinTimeout and MaxTimeout to answer, by its round trip.
	MinTimeout, MaxTimeout = 250 * time.Millisecond, 4 * time.Second
	// AnswerWithin bounds the age of a question. It allows for a satellite link with a full queue.
	AnswerWithin = 15 * time.Second
	// Idle is when a NAT may have closed on a peer that has not been heard. Links are heard twice as often.
	Idle = 24 * time.Second
	// FirewallMemory is the longest that a firewall lets in answers from a host that has fallen silent. Some clouds take ten minutes.
	FirewallMemory = 15 * time.Minute
	// AskForCall is the first pause between two requests for a call that would show that there is no firewall.
	AskForCall = 2 * time.Second
)

// Checks for news.
const (
	// A device checks its first source every BusyCheck for BusyFor after it took tunnel packets.
	BusyCheck, BusyFor = 600 * time.Millisecond, 2 * time.Second
	// IdleCheck is how often it checks every source. That also holds its NAT open.
	IdleCheck = 10 * time.Second
	// ReserveCheck is how often all the devices below a site's top tier check their gateway between them.
	ReserveCheck = 150 * time.Millisecond
	// Prompt is the shortest pause between two checks of one peer.
	Prompt = 100 * time.Millisecond
	// A neighbour is checked AfterOrder once it has been sent one, or after Round if it is on the LAN.
	AfterOrder, Round = 60 * time.Millisecond, 500 * time.Millisecond
	// Turn parts the copies of an order that one device's hubs send it. It is longer than most bursts of loss.
	Turn = 120 * time.Millisecond
	// Consult is the longest that a device takes to check the other ends of all its tunnels.
	Consult = 24 * time.Second
	// Recent is how long an order is named to a peer whose digest differs.
	Recent = 30 * time.Second
	// Stall is how late a timer must fire for the device to blame itself.
	Stall = 100 * time.Millisecond
)

// Looking for hubs.
const (
	// A border tries each hub that it seeks once in Pass. A hub asks all the others at most once in CheckAll.
	Pass, CheckAll = 16 * time.Second, 12 * time.Second
	// The other devices of a large lost site spend CrowdPass of each Pass on their tries.
	CrowdPass = Pass / 2
	// They make one patient dial between them in CrowdDial. If their NAT has no room for all, they make one by UDP
	// in CrowdLook, but none waits longer than LongestLook between its tries.
	CrowdLook, CrowdDial, LongestLook = 750 * time.Millisecond, 8 * time.Second, 25 * time.Second
	// A knock is given up after Knock, just before a kernel would repeat it.
	Knock = 950 * time.Millisecond
	// The other devices of the sites that are not lost try a silent hub once in MemberLook between them, which gets round 10,000 in 20 s.
	// Their first tries are spread over FirstLook for each, up to half a round, in case it is soon back.
	MemberLook, FirstLook = 2 * time.Millisecond, 30 * time.Millisecond
	// With no hub at all the uplink is free. A device then makes a try in OfflineLook, and a gateway in GatewayLook.
	OfflineLook, GatewayLook = time.Second, 300 * time.Millisecond
	// Tries are at most LookGap apart, and close enough to get round all the hubs in FirstPass.
	FirstPass, LookGap = 3 * time.Second, 50 * time.Millisecond
)

// Links.
const (
	// Rechoose is the shortest pause between two choices of links.
	Rechoose = 50 * time.Millisecond
	// For Meet a device waits for its LAN to show itself. A choice that may yet change is dialled after Steady.
	Meet, Steady = 300 * time.Millisecond, 1500 * time.Millisecond
	// Rejoin is how long a lost site may take to learn that its borders have hubs again.
	Rejoin = 4 * time.Second
	// A dial fails after Handshake. A link ends after HangUp without an answer, since QUIC might wait as long again.
	Handshake, HangUp = 10 * time.Second, 10 * time.Second
	// A peer that is not wanted is remembered for Forget. One that the user named is kept for Linger.
	Forget, Linger = 30 * time.Second, 5 * time.Minute
)

// Finding a tunnel's route.
const (
	// Persist is how long a search outlasts the need for it, and the longest pause between its rounds.
	Persist = 8 * time.Second
	// Lately is how long after its last packet a tunnel's route is checked when this device moves.
	Lately = 2 * time.Minute
	// Ack is how often a flow that gets no replies is acknowledged.
	Ack = 750 * time.Millisecond
	// FarTurn is the longest that a crowded server has a peer beyond its LAN wait to repeat a question.
	FarTurn = 2 * time.Second
	// TunnelReply is how long WireGuard may take to answer data.
	TunnelReply = 10 * time.Second
	// Who is how often one unknown source is asked who it is, and Early how long its packets wait for the answer.
	Who, Early = 100 * time.Millisecond, 3 * time.Second
	// Upgrade is the longest wait between tries for a cheaper route.
	Upgrade = time.Minute
	// While large packets flow, the MTU is checked every MTUCheck, and a larger one tried every MTURaise.
	MTUCheck, MTURaise = 2 * time.Second, 5 * time.Second
	// Sample is how often a busy route's traffic is shown to the code that chooses routes.
	Sample = 50 * time.Millisecond
)

// TCP.
const (
	// Queued is how long a packet may wait to enter a connection.
	Queued = 2 * time.Second
	// Unacked is how long what has entered may go unacknowledged, before the connection is dropped with all that it holds.
	Unacked = 10 * time.Second
	// HeadStart is how long most devices of a large mesh leave UDP to itself before they dial.
	HeadStart = 3 * time.Second
	// A connection is opened within Dial, claimed by a key within Claim, and closed after StreamIdle.
	Dial, Claim, StreamIdle = 6 * time.Second, 10 * time.Second, 90 * time.Second
)

// The LAN.
const (
	// Beacon is how often a whole LAN sends one. No device sends more than one in IdleCheck, and a lone one sends that many.
	Beacon = 4 * time.Second
	// BorderBeacon is how often a border says so. Three misses end the claim.
	BorderBeacon = 30 * time.Second
	// Call is how often a whole LAN calls for a missing device, and how soon a newcomer asks again.
	Call = time.Second
)

// Records.
const (
	// News gathers vouchers' changed records, and Gather lookups, so that they share datagrams.
	News, Gather = 100 * time.Millisecond, 20 * time.Millisecond
	// Publishing is retried after between PublishFirst and PublishMost, or PublishWaiting while a device awaits admission.
	PublishFirst, PublishMost, PublishWaiting = time.Second, 30 * time.Minute, 10 * time.Second
	// Stagger is each device's share of the time over which a site publishes beyond its LAN.
	Stagger = 40 * time.Millisecond
	// Republish repairs a holder that lost its disk. Daily would cost a hub almost as much as all lease renewals.
	Republish = 7 * 24 * time.Hour
	// Refresh is the longest wait between two comparisons of the hubs' records.
	Refresh = 4 * time.Hour
	// Resolve is how often a name may be looked up. One that got no answer is first tried again after ResolveAgain.
	Resolve, ResolveAgain = 10 * time.Second, time.Second
	// Save is the longest that the cache waits to be written.
	Save = 30 * time.Second
	// A key with two daemons is reported for Twins, and each signs at most every TwinQuiet.
	Twins, TwinQuiet = 10 * time.Minute, time.Minute
)

// An RTT estimates a round trip. It is quick to rise, so that a queue is not taken for a fault.
type RTT time.Duration

// Measure takes in one round trip.
func (r *RTT) Measure(sample time.Duration) { *r = max(RTT(sample), (*r+RTT(sample))/2, 1) }

// Timeout is how long an answer may take.
func (r RTT) Timeout() time.Duration {
	return min(max(10*Grain+2*time.Duration(r), MinTimeout), MaxTimeout)
}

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
