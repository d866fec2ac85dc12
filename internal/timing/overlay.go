package timing

import "time"

// Checks for news.
const (
	// A device checks one source every BusyCheck for BusyFor after it took tunnel packets.
	BusyCheck, BusyFor = 600 * time.Millisecond, 2 * time.Second
	// IdleCheck is how long a link may carry nothing. Its ends compare digests a little more often.
	IdleCheck = 10500 * time.Millisecond
	// Prompt is the shortest pause between two asks to one peer, and between a first sweep's.
	Prompt = 100 * time.Millisecond
	// A peer that is down is asked after between RetryFirst and RetryLongest, or RetryEager if much depends on it.
	RetryFirst, RetryEager, RetryLongest = time.Second, 8 * time.Second, 2 * time.Minute
	// A reachable voucher that is down is asked every Watch, or WatchSlowing times in as long as it has been down, up to WatchLongest.
	Watch, WatchSlowing, WatchLongest = 12 * time.Second, 12, 5 * time.Minute
	// Stall is how late a timer must fire for the device to blame itself.
	Stall = 100 * time.Millisecond
)

// Looking for the rest of the mesh.
const (
	// All the reachable vouchers are asked within FirstPass, and then in each Pass, or SharedPass where others of the site look too.
	FirstPass, Pass, SharedPass = 3 * time.Second, 6 * time.Second, 12 * time.Second
	// OfflineGap is the longest pause between asks while nothing answers, and SiteGap the shortest for all of a site's other devices.
	OfflineGap, SiteGap = 500 * time.Millisecond, 20 * time.Millisecond
	// For Startup a device tells nobody that it is lost, and for Meet it waits for its LAN to show itself.
	Startup, Meet = 10 * time.Second, 2 * time.Second
)

// Links.
const (
	// Rechoose is the shortest pause between two choices of links.
	Rechoose = 50 * time.Millisecond
	// A peer is dialled at once if it is a first choice, after SecondBest if not, and LeadDial later still if it only stands in.
	SecondBest, LeadDial = 500 * time.Millisecond, 2500 * time.Millisecond
	// A dial fails after Handshake. A link ends after HangUp without an answer, since QUIC might wait as long
	// again, or after two LinkQuiet in which nothing came on it.
	Handshake, HangUp, LinkQuiet = 4 * time.Second, 10 * time.Second, 17 * time.Second
	// A peer that is not wanted is remembered for Forget. One that stood in, or that the user named, is kept for Linger.
	Forget, Linger = 30 * time.Second, 5 * time.Minute
	// A message may go as a beat BeatAfter the last. Its echo may take two round trips and EchoGrace, up to EchoAtMost.
	BeatAfter, EchoGrace, EchoAtMost = 5 * time.Second, 100 * time.Millisecond, time.Second
)

// Spreading orders.
const (
	// Far is the round trip above which a link is a wide-area one.
	Far = 10 * time.Millisecond
	// A far neighbour is checked Quiet after an order, and again after Resend. A near one is checked after half a Round, and at most every Round.
	Quiet, Round, Resend = 60 * time.Millisecond, 500 * time.Millisecond, 120 * time.Millisecond
	// Recent is how long an order is named to a peer whose digest differs.
	Recent = 30 * time.Second
)
