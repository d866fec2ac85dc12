package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Verb is what a step does.
type Verb string

// Processes and power.
const (
	Start     Verb = "start"
	Stop      Verb = "stop" // a clean shutdown
	Kill      Verb = "kill"
	Restart   Verb = "restart" // kill, then start
	Pause     Verb = "pause"   // the process stands still, and its clocks don't know
	Suspend   Verb = "suspend" // its clocks count a sleep, longer by By than it lasts
	Resume    Verb = "resume"
	PowerLoss Verb = "power-loss" // kill, drop unsynced writes, and reboot at the next start
	Reboot    Verb = "reboot"     // stop, then start on a new boot
)

// Disks. OldDisk, EmptyDisk and TornDisk kill the daemon first.
const (
	SaveDisk  Verb = "save-disk"
	OldDisk   Verb = "old-disk"   // back to the last save-disk, or to the start of the run
	EmptyDisk Verb = "empty-disk" // only the key and the invitation are left
	TornDisk  Verb = "torn-disk"  // the database is cut short
	FillDisk  Verb = "fill-disk"
	FreeDisk  Verb = "free-disk"
)

// The network and clocks.
const (
	Partition Verb = "partition" // On from From, or from everyone else
	Heal      Verb = "heal"      // the partitions made on On, or all of them
	SetUplink Verb = "uplink"
	Move      Verb = "move"     // a new address
	Renumber  Verb = "renumber" // the site's NAT gets a new outside address, and tells nobody
	Clock     Verb = "clock"    // step the wall clock By, or to Year; with neither, correct it
)

// Misbehaviour.
const (
	Steal      Verb = "steal"    // ignore its removal, and keep sending to its networks
	Lie        Verb = "lie"      // grant fresh leases whatever it knows, and withhold removals
	Withhold   Verb = "withhold" // pass on nothing
	Flood      Verb = "flood"    // send junk and replays to other members
	Stall      Verb = "stall"    // claim to be ahead and answer no pull; say "wait" to each request for a lease
	Forge      Verb = "forge"    // claim to be ahead, and serve forged checkpoints
	Stale      Verb = "stale"    // stay behind, claim to be ahead, and serve that old checkpoint
	Replay     Verb = "replay"   // answer requests for leases with the grants that it passed on before
	Behave     Verb = "behave"   // end all of those, and silence a stolen device
	DoubleSign Verb = "double-sign"
	BadInput   Verb = "bad-input"
)

// Changes and observations.
const (
	Remove  Verb = "remove"
	Add     Verb = "add"
	Approve Verb = "approve" // the changes that Args name, or all that waits
	Change  Verb = "change"  // whatever qmesh proposes with Args, followed by On
	Command Verb = "command" // qmesh with Args, as Admin if that is set
	Sample  Verb = "sample"  // state and counters, under Label
	Trace   Verb = "trace"   // record the votes and grants that a voucher sends
)

// undo maps every verb to the one that ends it, if there is one.
var undo = map[Verb]Verb{
	Start: "", Stop: Start, Kill: Start, Restart: "", Pause: Resume, Suspend: Resume, Resume: "", PowerLoss: Start, Reboot: "",
	SaveDisk: "", OldDisk: Start, EmptyDisk: Start, TornDisk: Start, FillDisk: FreeDisk, FreeDisk: "",
	Partition: Heal, Heal: "", SetUplink: SetUplink, Move: "", Renumber: "", Clock: Clock,
	Steal: Behave, Lie: Behave, Withhold: Behave, Flood: Behave, Behave: "", DoubleSign: "", BadInput: "",
	Stall: Behave, Forge: Behave, Stale: Behave, Replay: Behave, Trace: "",
	Remove: "", Add: "", Approve: "", Change: "", Command: "", Sample: "",
}

// timedFaults are the steps that take limits of their own.
var timedFaults = []Verb{
	Stop, Kill, Restart, Pause, Suspend, Resume, PowerLoss, Reboot, Partition, Heal, SetUplink, Move, Renumber,
	Lie, Withhold, Flood, Stall, Forge, Stale, Replay,
}

// A Step is a fault, a change or an observation.
type Step struct {
	// At counts from when every daemon is up.
	At time.Duration `yaml:"at"`
	Do Verb          `yaml:"do"`
	On Selector      `yaml:"on"`
	// Pick and PickSites keep only that many of On's devices or sites, drawn by the seed.
	Pick      int `yaml:"pick"`
	PickSites int `yaml:"pick_sites"`
	// Each makes a step of its own for each device, this far apart.
	Each time.Duration `yaml:"each"`
	// For undoes the step after this long.
	For time.Duration `yaml:"for"`

	From Selector `yaml:"from"`
	// OneWay loses only what On sends.
	OneWay bool `yaml:"one_way"`
	// Uplink is nil for the one that the site began with.
	Uplink *Uplink       `yaml:"uplink"`
	By     time.Duration `yaml:"by"`
	Year   int           `yaml:"year"`
	// Rate is the packets a second of a stolen or flooding device.
	Rate int `yaml:"rate"`

	// Approvals lists who signs a change, the proposer first. The default is a
	// quorum, from admin1 up.
	Approvals []Approval `yaml:"approvals"`
	// InOffice, which a plan sets, leaves the default approvals to whoever the admins are by then.
	InOffice bool `yaml:"-"`
	// Stolen makes a removal's devices stolen ones from StolenFor before it,
	// until StolenFor after its last approval.
	Stolen bool `yaml:"stolen"`
	// Logged adds to a removal so many of the members that are only in the log.
	// FirstLogged, which a plan sets, skips those that the steps above it take.
	Logged      int `yaml:"logged"`
	FirstLogged int `yaml:"-"`
	// Within is the limit on this removal's cut-off.
	Within time.Duration `yaml:"within"`

	Admin string `yaml:"admin"`
	// In Args, $LABEL stands for the id of the change that an earlier step proposed under that Label.
	Args  []string `yaml:"args"`
	Label string   `yaml:"label"`
	// Refused is the reason with which a command must fail.
	Refused string `yaml:"refused"`

	// Limits hold from a fault until the next, and again from its undoing.
	Limits Limits `yaml:"limits"`
	// UplinkKB is the most that may cross a sampled site's uplink until its next sample.
	UplinkKB int `yaml:"uplink_kb"`
	// PeakMiB is the most memory that a sampled daemon may have held since it started.
	PeakMiB int `yaml:"peak_mib"`
}

// StolenFor is how long a stolen device sends on each side of its removal.
const StolenFor = 3 * time.Second

// An Approval is one admin's signature on a change.
type Approval struct {
	Admin string `yaml:"admin"`
	// Place is the device at which the admin signs. The default is their desk.
	Place string `yaml:"place"`
	// After is the time since the step's own.
	After time.Duration `yaml:"after"`
}

// Random draws one of Faults about once in Every, between From and Until. A
// fault strikes one device unless it picks more, and never one that is still
// under another random fault.
type Random struct {
	From   time.Duration `yaml:"from"`
	Until  time.Duration `yaml:"until"`
	Every  time.Duration `yaml:"every"`
	Faults []Step        `yaml:"faults"`
}

// Signs reports whether the step is made of approvals.
func (s Step) Signs() bool { return slices.Contains([]Verb{Remove, Add, Approve, Change}, s.Do) }

// Appoints returns the new admins of a change that is "admin add NAME...".
func (s Step) Appoints() []string {
	if s.Do != Change || len(s.Args) < 2 || s.Args[0] != "admin" || s.Args[1] != "add" {
		return nil
	}
	names := s.Args[2:]
	if i := slices.IndexFunc(names, func(arg string) bool { return strings.HasPrefix(arg, "-") }); i >= 0 {
		return names[:i]
	}
	return names
}

// Rewires reports whether the step changes the network.
func (s Step) Rewires() bool {
	return slices.Contains([]Verb{Partition, Heal, SetUplink, Move, Renumber}, s.Do)
}

// misplaced names a field that is set and that the step would ignore.
func (s Step) misplaced() string {
	for _, field := range []struct {
		name  string
		set   bool
		verbs []Verb
	}{
		{"from", len(s.From) > 0, []Verb{Partition}},
		{"one_way", s.OneWay, []Verb{Partition}},
		{"uplink", s.Uplink != nil, []Verb{SetUplink}},
		{"by", s.By != 0, []Verb{Clock, Suspend}},
		{"year", s.Year != 0, []Verb{Clock}},
		{"rate", s.Rate != 0, []Verb{Steal, Flood, Remove}},
		{"approvals", len(s.Approvals) > 0, []Verb{Remove, Add, Approve, Change}},
		{"stolen", s.Stolen, []Verb{Remove}},
		{"logged", s.Logged != 0, []Verb{Remove}},
		{"within", s.Within != 0, []Verb{Remove}},
		{"admin", s.Admin != "", []Verb{DoubleSign, Command}},
		{"args", len(s.Args) > 0, []Verb{Remove, Add, Approve, Change, Command}},
		{"label", s.Label != "", []Verb{Sample, Remove, Add, Change}},
		{"refused", s.Refused != "", []Verb{Command}},
		{"uplink_kb", s.UplinkKB != 0, []Verb{Sample}},
		{"peak_mib", s.PeakMiB != 0, []Verb{Sample}},
		{"limits", s.Limits != Limits{}, timedFaults},
	} {
		if field.set && !slices.Contains(field.verbs, s.Do) {
			return field.name
		}
	}
	return ""
}

func (s Step) check() error {
	undone, known := undo[s.Do]
	switch {
	case !known:
		return fmt.Errorf("no step is called %.40q", s.Do)
	case min(s.At, s.Each, s.For, s.Within) < 0 || min(s.Pick, s.PickSites, s.Rate, s.Logged, s.UplinkKB, s.PeakMiB) < 0:
		return errors.New("times and counts can't be negative")
	case s.For > 0 && undone == "":
		return fmt.Errorf("%s can't be undone, so it takes no 'for'", s.Do)
	case len(s.On) == 0 && !slices.Contains([]Verb{Heal, Approve, Change, Sample}, s.Do):
		return fmt.Errorf("%s needs 'on'", s.Do)
	case s.misplaced() != "":
		return fmt.Errorf("%s takes no '%s'", s.Do, s.misplaced())
	case (s.Do == Command || s.Do == Change) && len(s.Args) == 0:
		return fmt.Errorf("%s needs 'args'", s.Do)
	case s.Do == DoubleSign && s.Admin == "":
		return errors.New("double-sign needs 'admin'")
	case s.Do == Suspend && s.By < 0:
		return errors.New("a suspend can't be shortened")
	case s.Year != 0 && (s.Year < 1970 || s.Year > 2200):
		return errors.New("'year' lies from 1970 to 2200")
	case s.Uplink != nil:
		return errors.Join(s.Uplink.check(), s.Limits.check())
	}
	return s.Limits.check()
}
