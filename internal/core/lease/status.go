package lease

import (
	"fmt"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
)

// A phase is what the device last announced about its lease.
type phase = view.Kind

// warnAt is the time left at which a lease is ending. It leaves the larger part
// of the lease for mending the uplink or carrying a file.
func (k *Keeper) warnAt() time.Duration { return k.facts.length() * 3 / 4 }

// firstPatience is how long a new device waits for its first lease before it warns. Thousands may be starting at once.
const firstPatience = time.Minute

func (h *holder) awaitsFirst() bool { return h.firstBy != 0 && h.lapsed() }

// stepPhase announces each change of phase once.
func (k *Keeper) stepPhase() time.Duration {
	h, now := &k.holder, k.now.Boot
	if h.firstBy != 0 && !h.lapsed() {
		h.firstBy, h.phase = 0, view.Lapsed // so that the lease's start is announced
	}
	if h.settling {
		return h.settled
	}
	if h.lapsed() && now < h.firstBy {
		return h.firstBy
	}
	is, until := view.Leased, h.end-k.warnAt()
	if h.lapsed() {
		is, until = view.Lapsed, pace.Never
	} else if now >= until {
		is, until = view.LeaseEnding, h.end
	}
	if is == view.LeaseEnding && h.phase == view.Lapsed { // a lease that came by a slow file starts all the same
		k.announce(view.Leased)
	}
	if is != h.phase {
		k.announce(is)
	}
	return until
}

func (k *Keeper) announce(is phase) {
	k.holder.phase = is
	k.cfg.Host.Emit(view.Event{Kind: is, Detail: k.Status(k.now).summary()})
}

// The values of Status.State.
const (
	Valid  = "valid"
	Lapsed = "lapsed"
)

// Status describes a device's lease.
type Status struct {
	// State is Valid only while the lease keeps tunnels open.
	State  string        `json:"state"`
	Left   time.Duration `json:"left_ns"`
	Length time.Duration `json:"length_ns"`
	// Settling is true in the seconds after a start or a wake, until the device has synced.
	Settling bool `json:"settling"`
	// Ending is true once the lease has gone unrenewed for long enough to act on.
	Ending bool `json:"ending"`
	// Restored is true while a device with an old disk has yet to catch up.
	Restored bool `json:"restored,omitempty"`
	// Awaited is true while a new device has yet to get its first lease.
	Awaited bool `json:"-"`
	// Unproven is true while a restored voucher seals and grants nothing.
	Unproven bool `json:"-"`
	// LogAhead is by how much the newest entry is dated ahead of the vouchers' clocks.
	LogAhead time.Duration `json:"-"`
	// OwnAhead is by how much this device's own clock is ahead of the vouchers', if it ends access by that.
	OwnAhead time.Duration `json:"-"`
	// Unset is true if this voucher has no date, and its own clock may have resumed where it stopped.
	Unset bool `json:"-"`
	// Need is M.
	Need int `json:"need"`
	// Tolerates is how many lying vouchers cannot prolong the lease, even with
	// honest ones cut off beside them.
	Tolerates int `json:"tolerates"`
	Vouchers  int `json:"vouchers"`

	Voucher bool `json:"voucher"`
	// Confirmed is true if this voucher or its grantors heard from a quorum less than a lease ago, at Age.
	Confirmed bool          `json:"confirmed"`
	Age       time.Duration `json:"age_ns"`
}

// Status describes the lease at now, which may be later than the last Step.
func (k *Keeper) Status(now clock.Time) Status {
	a := k.facts.Roster.Authority()
	var v view.View
	k.Fill(&v)
	s := Status{
		State: Lapsed, Left: max(k.holder.end-now.Boot, 0), Length: a.Lease, Settling: !v.Settled(now), Restored: k.cfg.Restored && k.holder.lapsed(),
		Need: a.M(), Tolerates: min(a.M()-1, a.F()), Vouchers: len(a.Vouchers), Voucher: k.facts.counts(k.self), LogAhead: k.calendar.logAhead(),
	}
	s.OwnAhead = k.calendar.ownAhead()
	s.Unproven, s.Awaited = k.forgetful(), k.holder.awaitsFirst()
	s.Unset = s.Voucher && k.lacksDate() && k.calendar.resumed != 0 && len(k.calendar.coming) > 0
	if v.Leased(now) {
		s.State, s.Ending = Valid, s.Left <= k.warnAt()
	}
	if age := now.Boot - max(k.confirm.asOf, k.holder.end-a.Lease); s.Voucher && age < a.Lease {
		s.Confirmed, s.Age = true, age
	}
	return s
}

const remedy = "restore the uplink, or carry a 'qmesh export' of the gateway to a connected device and one of that device back"

func (s Status) summary() string {
	left := s.Left.Round(time.Second)
	switch {
	case s.Restored && s.Unproven:
		return "the lease has lapsed, and after a restore no tunnel is open"
	case s.Restored:
		return "the lease has lapsed, and after a restore no tunnel is open: " + remedy
	case s.Awaited:
		return "this device has not had a lease yet, so only tunnels to vouchers are open: " + remedy
	case s.State == Lapsed && s.Voucher:
		return "the lease has lapsed, so this voucher forwards no traffic: " + remedy
	case s.State == Lapsed:
		return "the lease has lapsed, so only tunnels to vouchers are open: " + remedy
	case s.Ending:
		return fmt.Sprintf("the lease ends in %s, and then only tunnels to vouchers stay open: %s", left, remedy)
	default:
		return fmt.Sprintf("the lease runs for %s", left)
	}
}

// Warnings returns what a person should know, each as one line.
func (s Status) Warnings() (warnings []string) {
	if !s.Settling && (s.State == Lapsed || s.Ending) {
		warnings = append(warnings, s.summary())
	}
	if s.LogAhead >= 10*time.Minute {
		warnings = append(warnings, fmt.Sprintf("the log's newest entry is dated %s ahead of the vouchers' clocks, so members that have an expiry may be refused: "+
			"set the vouchers' clocks, or if those are right, set the admins' clocks and sign another change", s.LogAhead))
	}
	if s.OwnAhead > 0 {
		warnings = append(warnings, fmt.Sprintf("this device's clock is %s ahead of the vouchers', and timed access ends here by the later one: set the clock that is wrong", s.OwnAhead))
	}
	if s.Unset {
		warnings = append(warnings, "this voucher's clock has no battery and has not been set since the boot, so members that have an expiry are refused "+
			"and timed rules allow nothing: set the clock while the daemon runs")
	}
	if s.Tolerates < s.Need-1 {
		warnings = append(warnings, fmt.Sprintf("leases withstand %d lying vouchers, not %d: that takes %d vouchers, and there are %d",
			s.Tolerates, s.Need-1, 3*s.Need-2, s.Vouchers))
	}
	if s.Vouchers < 3 {
		warnings = append(warnings, "with fewer than 3 vouchers, losing one stops leases and changes until the admins reseat")
	}
	return warnings
}

// Heard returns when a voucher last vouched for anything to this device. Its questions
// do not count: they can be replayed, and a voucher that hears nothing still asks them.
func (k *Keeper) Heard(voucher wire.Key) (at time.Duration, ok bool) {
	at = max(k.confirm.answers.at(voucher), k.holder.grants.at(voucher))
	return at, at != longAgo
}
