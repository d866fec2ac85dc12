package lease

import (
	"cmp"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

const recordVersion = 1

// A record says how much of the lease was left at one reading of both clocks.
// It is rewritten while the lease runs down, and when the wall clock steps, so
// that the wall clock is trusted only for the time that the machine was off.
type record struct {
	Version int           `cbor:"1,keyasint"`
	BootID  string        `cbor:"2,keyasint"`
	Mint    mint          `cbor:"3,keyasint"`
	Boot    time.Duration `cbor:"4,keyasint"`
	Wall    int64         `cbor:"5,keyasint"` // Unix milliseconds
	Left    time.Duration `cbor:"6,keyasint"`
	// Agreed and First are the calendar's, in format 3 of the log.
	Agreed origin `cbor:"7,keyasint,omitempty"`
	First  origin `cbor:"8,keyasint,omitempty"`
}

// neverHeld is the Left of a device that has yet to get its first lease. An earlier release reads it as none left.
const neverHeld = -1

func (r *record) sameBoot(m clock.Machine, now clock.Time) bool {
	// An earlier release left a container's offset out of the id. Then the wall clock must show that it is the same.
	bare := strings.HasPrefix(m.BootID, r.BootID+" ") && (r.wallElapsed(now)-(now.Boot-r.Boot)).Abs() < 2*time.Second
	return m.BootID != "" && (m.BootID == r.BootID || bare) && now.Boot >= r.Boot
}

// wallElapsed errs on the long side of the millisecond that the record drops.
func (r *record) wallElapsed(now clock.Time) time.Duration {
	return now.Wall.Sub(time.UnixMilli(r.Wall))
}

// end returns when the lease ends by the wall clock, or zero if there is none.
func (r *record) end() time.Time {
	if r.Left <= 0 {
		return time.Time{}
	}
	return time.UnixMilli(r.Wall).Add(r.Left)
}

// elapsed returns the time since r was written, if the clocks can tell.
func (r *record) elapsed(m clock.Machine, now clock.Time) (time.Duration, bool) {
	if r.sameBoot(m, now) {
		return now.Boot - r.Boot, true
	}
	elapsed := r.wallElapsed(now)
	// The machine has booted since, so a clock that shows less than that did not keep time.
	return elapsed, m.Battery && m.BootID != "" && elapsed > now.Boot
}

// HeldAt returns when a stored record was written, if it holds a lease.
func HeldAt(stored []byte) (time.Time, bool) {
	r, err := wire.DecodeStored[record]("the lease", stored, recordVersion)
	return time.UnixMilli(r.Wall), err == nil && r.Left > 0
}

// bootTime is how long a machine may take to start its daemon.
const bootTime = 10 * time.Minute

// MayHaveMoved reports whether a stored record is first opened in a boot that began long ago, as on a machine that was running without its disk.
func MayHaveMoved(stored []byte, m clock.Machine, now clock.Time) bool {
	r, err := wire.DecodeStored[record]("the lease", stored, recordVersion)
	return err == nil && !r.sameBoot(m, now) && now.Boot > bootTime
}

func (k *Keeper) restore() error {
	if k.cfg.Stored.Record == nil && k.cfg.Restored { // whose mark has taken the record
		return k.restoreResumed(false)
	}
	if k.cfg.Stored.Record == nil {
		k.holder.firstBy = k.now.Boot + firstPatience
		return nil
	}
	r, err := wire.DecodeStored[record]("the lease", k.cfg.Stored.Record, recordVersion)
	if err != nil {
		return err
	}
	if r.Left == neverHeld {
		r.Left, k.holder.firstBy = 0, k.now.Boot+firstPatience
	}
	if r.sameBoot(k.cfg.Machine, k.now) {
		k.storedEnd = r.end()
		k.mint = r.Mint // a file that is being carried survives a restart
		k.calendar.agreed, k.calendar.first = r.Agreed, cmp.Or(r.First, k.calendar.first)
	} else {
		r.Left -= k.cfg.Machine.Missed
	}
	elapsed, counted := r.elapsed(k.cfg.Machine, k.now)
	if date := k.storedDate(&r); counted && date != 0 {
		k.calendar.expected = originOf(date.date(r.Boot+elapsed), k.now.Boot)
		k.calendar.doubt = origin(max(elapsed-k.now.Boot, 0).Milliseconds()) // only this machine's clock tells how long it was off
	}
	if stored, _ := k.loadResumed(); counted && r.Agreed != 0 && stored.Wall == r.Wall { // restoreResumed reports damage
		k.calendar.own.kept = originOf(stored.Expected.date(r.Boot+elapsed), k.now.Boot)
	}
	if counted && elapsed < r.Left {
		k.holder.end, k.calendar.agreed = k.now.Boot+r.Left-elapsed, k.calendar.expected
	}
	if err := k.restoreResumed(r.sameBoot(k.cfg.Machine, k.now)); err != nil {
		return err
	}
	if k.cfg.Stored.Marks == nil {
		return nil
	}
	m, err := wire.DecodeStored[storedMarks]("the lease's marks", k.cfg.Stored.Marks, marksVersion)
	if m.Wall == r.Wall { // or an older release has rewritten the record since
		k.timekeeper.inherited = m.Marks
	}
	return err
}

// clockDrift is how far two records of one lease may disagree, since a hardware clock is read in whole seconds.
const clockDrift = 3 * time.Second

func (k *Keeper) stepRecord() time.Duration {
	const wallSlack = time.Second
	now, was := k.now, &k.saved
	left, ran := max(k.holder.end-now.Boot, 0), now.Boot-was.Boot
	every := max(2*k.facts.period(), time.Second)
	outdated := was.Version == 0 || was.Agreed != k.calendar.agreed || left != max(was.Left-ran, 0)
	clockStepped := (was.wallElapsed(now) - ran).Abs() > wallSlack
	due := was.Left > 0 && (left == 0 || ran >= every || clockStepped)
	stale := outdated || due
	marks := k.marks()
	if stale || k.calendar.unsaved || k.courier.unsaved || len(marks) > k.timekeeper.saved { // a reading may come after its grant
		k.timekeeper.saved, k.calendar.unsaved = len(marks), false
		*was = record{Version: recordVersion, BootID: k.cfg.Machine.BootID, Mint: k.mint, Boot: now.Boot, Wall: now.Wall.UnixMilli(), Left: left}
		if was.Agreed = k.calendar.agreed; was.Agreed != 0 {
			was.First = k.calendar.first
		}
		stored := *was
		if k.holder.awaitsFirst() {
			stored.Left = neverHeld
		}
		stored.Wall = now.Wall.Add(-k.cfg.machineNow().Lag).UnixMilli() // the next boot counts the time off by the hardware clock
		shorter := k.storedEnd.After(time.UnixMilli(stored.Wall).Add(left + clockDrift))
		k.storedEnd = stored.end()
		k.cfg.Host.Save(Stored{
			Shorter: shorter,
			Errands: k.packErrands(),
			Record:  wire.Encode(stored),
			Marks:   wire.Encode(storedMarks{marksVersion, stored.Wall, marks}),
			Resumed: wire.Encode(storedResumed{resumedVersion, k.calendar.resumed, k.calendar.counted(), stored.Wall}),
			Past:    wire.Encode(storedPast{pastVersion, k.calendar.ended, k.calendar.doubt}),
		})
	}
	if left == 0 {
		return pace.Never
	}
	return was.Boot + every
}
