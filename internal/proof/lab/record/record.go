// Package record holds what a run of the lab saw: what every client sent and
// got back, what each daemon announced, and what the lab did to them. It
// imports nothing of the product, so neither does the checker that reads it.
package record

import "time"

// Version is the version of the record format.
const Version = 2

// The ports inside the mesh at which every lab daemon listens.
const (
	ProbePort    = 7 // UDP
	TransferPort = 9 // TCP
)

// A Time counts nanoseconds since 1970 on a machine's real clock.
type Time int64

// Now reads the real clock.
func Now() Time { return Time(time.Now().UnixNano()) }

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u it is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// A Record is a whole run on one clock, or one machine's part of it.
type Record struct {
	Header
	// Events is ordered by time.
	Events []Event
}

// A Header describes the organisation as it was when the run began.
type Header struct {
	Version  int      `json:"version"`
	Scenario string   `json:"scenario"`
	Seed     uint64   `json:"seed"`
	Admins   []string `json:"admins"`
	Quorum   int      `json:"quorum"`
	// StatedQuorum is 0 unless the history has set the quorum.
	StatedQuorum int           `json:"stated_quorum,omitzero"`
	Lease        time.Duration `json:"lease"`
	// Format is that of the log, or 0 in a record from before there were two.
	Format uint64 `json:"format,omitzero"`
	// Position is the length of the history that the run began with.
	Position uint64   `json:"position"`
	Devices  []Device `json:"devices"`
	Machines int      `json:"machines"`
	// Partial is true if this has the events of just one Machine.
	Partial bool `json:"partial,omitzero"`
	Machine int  `json:"machine,omitzero"`
	// Partners, in the outline that a machine gives the others, names their devices whose events it needs.
	Partners []string `json:"partners,omitzero"`
	// Skew bounds the error between times taken on two machines.
	Skew time.Duration `json:"skew"`
	// Missing lists the machines whose records never arrived.
	Missing []int `json:"missing,omitzero"`
	// Limits hold for the whole run.
	Limits Limits `json:"limits,omitzero"`
}

// Limits are the most that the scenario lets some figures be. A zero sets none.
type Limits struct {
	CutOff     time.Duration `json:"cut_off,omitzero"`
	BusyCutOff time.Duration `json:"busy_cut_off,omitzero"`
	Flows      time.Duration `json:"flows,omitzero"`
}

// A Device is one daemon's place in the run.
type Device struct {
	Name     string   `json:"name"`
	Site     string   `json:"site"`
	Networks []string `json:"networks"`
	Role     Role     `json:"role,omitzero"`
	Machine  int      `json:"machine,omitzero"`
	Voucher  bool     `json:"voucher,omitzero"`
	Joining  bool     `json:"joining,omitzero"`
	Behind   int      `json:"behind,omitzero"`
	// Key is the start of its public key, in hex. The vouchers with the lowest are the sealers.
	Key string `json:"key,omitzero"`
	// Lossy is true if the site's uplink may drop packets by itself.
	Lossy bool `json:"lossy,omitzero"`
	// Delay is that of the site's uplink, one way, and Open is true if anyone can send to the site's gateway.
	Delay time.Duration `json:"delay,omitzero"`
	Open  bool          `json:"open,omitzero"`
}

// A Kind names what an event is.
type Kind string

// What a daemon announces.
const (
	Received    Kind = "received"
	Barred      Kind = "barred"   // Peer, Arrival
	Saved       Kind = "saved"    // Position and Hash, or for an order Peer
	Accepted    Kind = "accepted" // Position, Hash
	Frozen      Kind = "frozen"
	Thawed      Kind = "thawed"
	Quarantined Kind = "quarantined" // Peer
	Released    Kind = "released"    // Peer
	Lapsed      Kind = "lapsed"
	CatchingUp  Kind = "catching-up" // Position
	Leased      Kind = "leased"      // Spent, the first time
)

// What clients see.
const (
	Sent        Kind = "sent"        // Peer, Span
	Heard       Kind = "heard"       // Peer, Span
	Transferred Kind = "transferred" // Peer, Transfer
	Ran         Kind = "ran"         // Command
	Sampled     Kind = "sampled"     // Sample
	Offered     Kind = "offered"     // Offer
	Listed      Kind = "listed"      // Position, Hash, Names, Removes: an entry of a voucher's final log, and its changes' ids
	Inspected   Kind = "inspected"   // Sample, or for an error Text: what a copy of the device's database holds at the end
)

// What the lab does and sees.
const (
	Alive     Kind = "alive"     // Offset: one machine of many still runs
	Loaded    Kind = "loaded"    // Load: how busy a machine was in the last second
	Began     Kind = "began"     // every daemon is up, and the scenario's time starts
	Ended     Kind = "ended"     // traffic has stopped
	Started   Kind = "started"   // Sample: a daemon's process serves
	Ready     Kind = "ready"     // Spent: a daemon has loaded its state and is on the network
	Crashed   Kind = "crashed"   // Text: a daemon's process ended by itself
	Unstarted Kind = "unstarted" // Text: a daemon would not start
	Faulted   Kind = "fault"     // Fault
	NotRun    Kind = "not-run"   // Text: a fault that this machine cannot produce
	Failed    Kind = "failed"    // Text: a step that should have worked
	Late      Kind = "late"      // Text: a step that began well after its time
	Capped    Kind = "capped"    // Text, Bytes: the highest peak of memory that a sample with that label may show
	Budgeted  Kind = "budgeted"  // Text, Bytes: the most that may cross an uplink from the sample with that label to the next
	Deadline  Kind = "deadline"  // Text, Span: the cut-off of that device may take as long as the span Lasted
	Blackout  Kind = "blackout"  // Text, Span: that site's uplink lost everything, for as long as the span Lasted
	Burst     Kind = "burst"     // as Blackout, but of any length, and it excuses nothing
	// KeyLent says that a test took an admin's key, so that the record no
	// longer shows all that the admin signed.
	KeyLent Kind = "key-lent"
	// VotesLent says that a test can reach an admin's vote record, and so make them sign twice.
	VotesLent Kind = "votes-lent"
)

// An Event is one line of a record. Its Kind says which fields are set.
type Event struct {
	At       Time     `json:"at"`
	Kind     Kind     `json:"kind"`
	Device   string   `json:"device,omitzero"`
	Peer     string   `json:"peer,omitzero"`
	Position uint64   `json:"position,omitzero"`
	Hash     string   `json:"hash,omitzero"`
	Text     string   `json:"text,omitzero"`
	Names    []string `json:"names,omitzero"`
	Bytes    uint64   `json:"bytes,omitzero"`
	// Seats is the id of an entry's change that seats the successors of replaced admins, if it has one.
	Seats string `json:"seats,omitzero"`
	// Closes holds the ids of an entry's changes that only close former quorums.
	Closes []string `json:"closes,omitzero"`
	// Cancels holds, for each change of an entry that cancels another, the start of that one's id.
	Cancels map[string]string `json:"cancels,omitzero"`
	// Bases holds the position that was accepted where each change was proposed, by its id.
	Bases map[string]uint64 `json:"bases,omitzero"`
	// Follows holds the saved changes above that which each names, to override them.
	Follows map[string][]string `json:"follows,omitzero"`
	// Removes holds the devices that each change removes, by its id.
	Removes  map[string][]string `json:"removes,omitzero"`
	Span     *Span               `json:"span,omitzero"`
	Transfer *Transfer           `json:"transfer,omitzero"`
	Command  *Command            `json:"command,omitzero"`
	Sample   *Sample             `json:"sample,omitzero"`
	Offer    *Offer              `json:"offer,omitzero"`
	Fault    *Fault              `json:"fault,omitzero"`
	Offset   *Offset             `json:"offset,omitzero"`
	Load     *Load               `json:"load,omitzero"`
	Arrival  *Arrival            `json:"arrival,omitzero"`
	Spent    *Spent              `json:"spent,omitzero"`
}

// A Span is a run of probes with consecutive numbers, all sent or all heard.
// The event's time is that of the last.
type Span struct {
	Flow  uint32 `json:"flow"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// FirstSent and LastSent are on the sender's clock.
	FirstSent Time `json:"first_sent"`
	LastSent  Time `json:"last_sent"`
	// Lasted is how long before the last probe the first was heard.
	Lasted time.Duration `json:"lasted,omitzero"`
}

// Count returns the number of probes in the span.
func (s Span) Count() uint64 { return s.Last - s.First + 1 }

// A Transfer is one TCP connection: bytes sent, and their hash asked back.
type Transfer struct {
	Began Time  `json:"began"`
	Bytes int64 `json:"bytes"`
	// Trial marks a single attempt that a test made, and whose failure it judges itself.
	Trial bool `json:"trial,omitzero"`
	// Want is the hash of what was sent, and Got the hash that came back.
	Want  string `json:"want,omitzero"`
	Got   string `json:"got,omitzero"`
	Error string `json:"error,omitzero"`
}

// A Command is one run of the qmesh command line. The event's time is its end.
type Command struct {
	Began Time   `json:"began"`
	Admin string `json:"admin,omitzero"`
	// Args has the name of a device in place of its request, and of an admin in place of their public file.
	Args []string `json:"args"`
	// Files holds the text of the inventory or the rules that Args name, with the same change.
	Files map[string]string `json:"files,omitzero"`
	// Devices are those that Args name, or whose requests Files hold.
	Devices []string `json:"devices,omitzero"`
	Exit    int      `json:"exit,omitzero"`
	Stdout  string   `json:"stdout,omitzero"`
	Stderr  string   `json:"stderr,omitzero"`
}

// A Sample is a device's state and counters at one moment.
type Sample struct {
	// Label ties together the samples that one step took. The last is Final.
	Label     string   `json:"label,omitzero"`
	Position  uint64   `json:"position"`
	Durable   uint64   `json:"durable"`
	Saved     uint64   `json:"saved,omitzero"`
	Head      string   `json:"head"`
	Removed   bool     `json:"removed,omitzero"`
	Frozen    bool     `json:"frozen,omitzero"`
	Convicted []string `json:"convicted,omitzero"`
	Lapsed    bool     `json:"lapsed,omitzero"`
	// Members is a digest of the list of members. Final samples have it.
	Members string `json:"members,omitzero"`
	// Waiting holds the entries that are not accepted, by hash, each with its changes' ids. Final samples have it.
	Waiting map[string][]string `json:"waiting,omitzero"`
	// Present names those of the devices that the run added or removed that are members.
	Present []string `json:"present,omitzero"`
	// Outlook is set in the final samples of members.
	Outlook *Outlook `json:"standing,omitzero"`

	// These count from the start of the process.
	Handshakes   uint64 `json:"handshakes,omitzero"`
	ControlBytes uint64 `json:"control_bytes,omitzero"` // received
	Verified     uint64 `json:"verified,omitzero"`      // entries
	Orders       uint64 `json:"orders,omitzero"`        // received, copies included
	// These count IP bytes, both ways, from the start of the run.
	Bytes       uint64 `json:"bytes,omitzero"`
	UplinkBytes uint64 `json:"uplink_bytes,omitzero"` // of the whole site
	// PSS is the process's share of memory, in bytes.
	PSS uint64 `json:"pss,omitzero"`
	// Peak is the most that it has had resident.
	Peak uint64 `json:"peak,omitzero"`
}

// An Outlook is what a device says of the organisation, and of its own place in it. Its lists are sorted.
type Outlook struct {
	Admins   []string      `json:"admins"`
	K        int           `json:"k"`
	V        int           `json:"v"`
	M        int           `json:"m"`
	Q        int           `json:"q"`
	Lease    time.Duration `json:"lease"` // to the millisecond
	Voucher  bool          `json:"voucher,omitzero"`
	Networks []string      `json:"networks"`
}

// Final labels the samples taken after the end of the run.
const Final = "final"

// An Offer is one piece of bad input, and what became of it.
type Offer struct {
	What string `json:"what"`
	// Refusal is the error that came back, if any.
	Refusal string `json:"refusal,omitzero"`
	// Changed is true if the device took anything from it.
	Changed bool `json:"changed,omitzero"`
}

// A Fault is something that the lab did to some devices, or undid.
type Fault struct {
	Effect Effect `json:"effect"`
	// Verb is the scenario's word for it.
	Verb string   `json:"verb"`
	On   []string `json:"on,omitzero"`
	// To is the other side of a cut. Nil means every device not in On.
	To []string `json:"to,omitzero"`
	// Machines, for a cut in the real network, is the sender and the one that can't hear it.
	Machines []int         `json:"machines,omitzero"`
	OneWay   bool          `json:"one_way,omitzero"`
	Skip     time.Duration `json:"skip,omitzero"`
	// Limits hold from this fault until the next.
	Limits Limits `json:"limits,omitzero"`
}

// An Effect is what a fault means for the promises.
type Effect string

// The effects of faults. Down lasts until the daemon has Started again.
const (
	Down         Effect = "down"
	Paused       Effect = "paused"
	Suspended    Effect = "suspended" // paused, with clocks that count it and Skip more
	Resumed      Effect = "resumed"
	Cut          Effect = "cut"
	Healed       Effect = "healed"    // ends the cuts made on On, or all if it is nil
	DiskTorn     Effect = "disk-torn" // lost, and left so that the daemon may refuse to start
	DiskLost     Effect = "disk-lost"
	DiskFull     Effect = "disk-full"
	DiskFreed    Effect = "disk-freed"
	Stolen       Effect = "stolen"
	Misbehaving  Effect = "misbehaving"
	Flooding     Effect = "flooding" // it misbehaves, and still follows the log
	Behaving     Effect = "behaving"
	DoubleSigned Effect = "double-signed" // On names the admin, and To the devices that got the two votes
	Degraded     Effect = "degraded"      // the uplink may drop packets from now on
	Stepped      Effect = "stepped"       // the wall clock, which excuses nothing
	Disturbed    Effect = "disturbed"     // a passing upset, such as a new address
)
