// Package access says which devices could reach a target: now, by a device's view, or at another time, by the signed
// history. The verdicts are the packet gate's own. What the evidence does not settle is reported as such. The package is pure.
package access

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A Question names a destination. A zero Service is any traffic.
type Question struct {
	// Target is a device, or a routed machine's name or address.
	Target  string
	Service policy.Service
}

// An Answer lists who could open a connection, whether or not they did.
type Answer struct {
	Target  string `json:"target"`
	Service string `json:"service"`
	// From and Until are the period in question, and are equal for a moment.
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// Log and Position name the log, and its newest entry that was at hand.
	Log      wire.Hash `json:"log"`
	Position uint64    `json:"position"`
	// Devices is sorted by Access, and then by name.
	Devices []*Device `json:"devices"`
	// Doubts says what the evidence cannot show.
	Doubts []Doubt `json:"doubts"`
}

// A Device is one source of connections.
type Device struct {
	Name    string     `json:"name"`
	Key     wire.Key   `json:"key"`
	Address netip.Addr `json:"address"`
	// Hosts is set if the source is machines in a subnet behind the device, and not the device itself.
	Hosts netip.Prefix `json:"hosts,omitzero"`
	// Owner is the last that it had with this access, and OtherOwners holds any before that in the period.
	Owner       string    `json:"owner,omitempty"`
	OtherOwners []string  `json:"other_owners,omitempty"`
	Access      Certainty `json:"access"`
	// Why says what is unsettled.
	Why string `json:"why,omitempty"`
	// Periods is empty if Access holds throughout.
	Periods []Period `json:"periods,omitempty"`
	// Suspendable means that the quarantine applied to it or to the target, so that either may have been suspended with no trace in the log.
	Suspendable bool    `json:"suspendable,omitempty"`
	Rules       []*Rule `json:"rules"`
}

// A Certainty says how sure it is that the gates would have let a device through.
type Certainty string

const (
	// Allowed holds, at some time in the period, wherever the log and the orders had arrived.
	Allowed Certainty = "allowed"
	// Uncertain depends on just when a change took effect, or on a gateway's address in its subnet, which the evidence does not show.
	Uncertain Certainty = "uncertain"
	// IfCutOff had ended less than a lease before, so that a target which had not heard of that would still have let it through.
	IfCutOff Certainty = "if-cut-off"
)

var certainties = []Certainty{Allowed, Uncertain, IfCutOff}

// A Period is a part of the one in question.
type Period struct {
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
	Access Certainty `json:"access"`
}

// A Rule is one as it stood then. Number and Text are empty for a network that had no rules.
type Rule struct {
	Network string `json:"network"`
	Number  int    `json:"number,omitempty"`
	Text    string `json:"text,omitempty"`
}

func (r *Rule) String() string {
	if r.Number == 0 {
		return r.Network + " has no rules"
	}
	return r.Network + " " + strconv.Itoa(r.Number) + ": " + r.Text
}

// A Doubt is a limit on an answer. Its Cause is a fixed word.
type Doubt struct {
	Cause string `json:"cause"`
	Text  string `json:"text"`
}

func (a *Answer) doubt(cause, format string, args ...any) {
	a.Doubts = append(a.Doubts, Doubt{cause, fmt.Sprintf(format, args...)})
}

func (a *Answer) doubtLAN() {
	a.doubt("lan", "The target is in a routed subnet. Its gateway, and other machines on that LAN, reach it without crossing the mesh.")
}

func (a *Answer) doubtLANAddress() {
	a.doubt("lan-address", "If the target also has an address in a routed subnet, the machines there and whoever may reach that subnet can try that address. Ask about it too.")
}

func newAnswer(q Question, period span) Answer {
	a := Answer{Target: q.Target, Service: "any", From: period.from.time(), Until: period.until.time(), Devices: []*Device{}}
	if period.until == period.from+1 {
		a.Until = a.From
	}
	if q.Service != (policy.Service{}) {
		a.Service = q.Service.String()
	}
	return a
}

func describe(e policy.End) Device {
	d := Device{Name: e.Member.Name, Key: e.Member.Key, Address: e.Member.Addr, Owner: e.Member.Owner}
	if e.Routed() {
		d.Hosts, d.Owner = e.Hosts, ""
	}
	return d
}

func compareDevices(a, b *Device) int {
	if a.Access != b.Access {
		return slices.Index(certainties, a.Access) - slices.Index(certainties, b.Access)
	} else if order := strings.Compare(a.Name, b.Name); order != 0 {
		return order
	}
	return cmp.Or(a.Key.Compare(b.Key), a.Hosts.Compare(b.Hosts))
}

// sorted joins some lists in order. It sorts each on a processor of its own, and merges them in pairs.
func sorted(parts [][]*Device) []*Device {
	if len(parts) == 1 {
		slices.SortFunc(parts[0], compareDevices)
		return append([]*Device{}, parts[0]...)
	}
	halves := lists.MapAtOnce([][][]*Device{parts[:len(parts)/2], parts[len(parts)/2:]}, sorted)
	a, b := halves[0], halves[1]
	all := make([]*Device, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if compareDevices(a[0], b[0]) > 0 {
			a, b = b, a
		}
		all, a = append(all, a[0]), a[1:]
	}
	return append(append(all, a...), b...)
}

func errNoTarget(text string) error {
	return fmt.Errorf("%w: no device or routed machine is called %.80q; see 'qmesh devices'", roster.ErrNotMember, text)
}
