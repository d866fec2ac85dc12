// Package independent checks qmesh's promises from outside. It runs the shipped program on TUN, behind the kernel's
// NAT, records what clients send and get back while nodes fail, and judges that record. It imports no product code.
package independent

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

type kind string

// What clients saw.
const (
	sent     kind = "sent"
	heard    kind = "heard"    // by the machine Who
	answered kind = "answered" // the echo came back
	garbled  kind = "garbled"
	broke    kind = "broke" // an open TCP connection failed
)

// What was done to Who, from Since to At.
const (
	killed   kind = "killed"
	paused   kind = "paused"
	restored kind = "restored" // killed, and started on an old disk
	cut      kind = "cut"      // Who is a site, which had no uplink for all of that time
	deaf     kind = "deaf"     // it hears no news, and so goes on sending as a thief would
)

// What admins did at Desk, in a command that ran from Since to At.
const (
	ran       kind = "ran"
	removed   kind = "removed"
	suspended kind = "suspended"
	expired   kind = "expired" // At is the moment that they set
	released  kind = "released"
	approved  kind = "approved" // the change Text has its quorum
	backed    kind = "backed"   // the admin Who approved the change Text, which may remove Whom. The judge does the counting
	opposed   kind = "opposed"
	unsure    kind = "unsure" // the command for the change Text left open whether it would land
)

// What the manual says of Flow, from Since to At.
const (
	forbidden kind = "forbidden"
	excused   kind = "excused" // it may pause
)

// What devices said of themselves.
const (
	watched kind = "watched" // the event Text, about Whom
	head    kind = "head"    // the accepted entry Seq has the hash Text
	listed  kind = "listed"  // the same, in its log at the end
	logged  kind = "logged"  // at the end, entry Seq holds the change Text, whose reason is Whom
	crashed kind = "crashed"
	viewed  kind = "viewed" // at entry Seq, its members and rules have the hash Text
	kept    kind = "kept"   // after a crash its disk has entry Seq, and lets in the members that Text lists
)

// What the record of Whom's removal says of the device Who.
const (
	audited   kind = "audited"   // the record was made
	visited   kind = "visited"   // from Since to At it carried Seq packets to the service Text
	missed    kind = "missed"    // its journal has a gap from Since to At
	receipted kind = "receipted" // it closed its gate at At
)

// The run itself.
const (
	began  kind = "began"
	ended  kind = "ended"
	lagged kind = "lagged" // this machine did not run the clients
)

// An event's times count from the record's start.
type event struct {
	Kind  kind
	At    time.Duration
	Since time.Duration `json:",omitempty"` // for a message, when it was sent
	Who   string        `json:",omitempty"`
	Whom  string        `json:",omitempty"`
	Desk  string        `json:",omitempty"`
	Text  string        `json:",omitempty"`
	Flow  int           `json:",omitempty"`
	Seq   int           `json:",omitempty"`
	TCP   bool          `json:",omitempty"`
}

// A flow is a client that sends to one address for the whole run, by UDP and by TCP.
type flow struct {
	From, Address string
	// To is the only machine that may hear it, or empty if none may. Via is the gateway in front of that machine.
	To, Via string
	// Pair holds a gateway and its standby, for which Via then stands. Home is the gateway of a stock phone.
	Pair []string `json:",omitempty"`
	Home string   `json:",omitempty"`
	// Tick is the time between messages, if it is not the usual one.
	Tick time.Duration `json:",omitempty"`
	// Train is how many datagrams it hands to the kernel at once, if more than one.
	Train int `json:",omitempty"`
}

type place struct {
	Site         string
	Voucher, Hub bool
}

type record struct {
	Lease   time.Duration
	Devices map[string]place
	Flows   []flow
	Events  []event
}

func (r *record) all(kinds ...kind) (found []event) {
	for _, e := range r.Events {
		if slices.Contains(kinds, e.Kind) {
			found = append(found, e)
		}
	}
	return found
}

func (r *record) sort() {
	slices.SortStableFunc(r.Events, func(a, b event) int { return cmp.Compare(a.At, b.At) })
}

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

type recorder struct {
	start  time.Time
	mu     sync.Mutex
	events []event
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) note(e event) {
	e.At = cmp.Or(e.At, r.now())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = append(r.events, e)
}

func (r *recorder) snapshot() []event {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.events)
}
