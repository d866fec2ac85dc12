package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/sightings"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

const (
	sightingsFile = "sightings"
	// lookEvery is shorter than a phone's session lasts. The book is saved, and compared with the membership, at every looksPerSave-th look.
	lookEvery, looksPerSave = time.Minute, 30
	// shareSaveFor lets the check-ins of devices that start together share a save. An answer waits answerWithin for one.
	shareSaveFor, answerWithin = 500 * time.Millisecond, time.Second
)

// A lookout keeps a gateway's book of the devices around it. On other devices the book stays empty.
type lookout struct {
	d            *Daemon
	checkIns     chan *message
	acknowledged chan wire.Key
	// moved has this device check in, since it has slept, or left the LAN on which its gateway may expect to see it.
	moved chan struct{}
	// saves carries requests to save the book if that is due. Each is closed afterwards.
	saves   chan chan struct{}
	running sync.WaitGroup

	mu   sync.Mutex
	book *sightings.Book
	// departures is the last reading of Mux.Departures.
	departures uint64
	// slept is the reading of clock.Time.Slept when a sleep last had this device check in.
	slept time.Duration
}

func (d *Daemon) newLookout() *lookout {
	l := &lookout{d: d, checkIns: make(chan *message, fleetBacklog), acknowledged: make(chan wire.Key, 1), saves: make(chan chan struct{})}
	l.moved = make(chan struct{}, 1)
	store.RemoveLeftovers(l.file())
	saved, _ := store.ReadFile(l.file()) // without it, silences count from now
	if l.book = sightings.Open(saved, d.cfg.Clock.Now().Boot); d.View().Restored {
		l.book.Restored()
	}
	return l
}

func (l *lookout) file() string { return filepath.Join(l.d.cfg.Dir, sightingsFile) }

// run works until the device stops. It acknowledges a check-in only once the saved book covers it.
func (l *lookout) run() {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	var gathered <-chan time.Time
	unacknowledged := map[wire.Key]bool{}
	l.saveIfDue()
	for looks := 0; ; {
		select {
		case <-l.d.done:
			l.save(l.book.Encode)
			return
		case m := <-l.checkIns:
			if l.note(string(m.body), m.from) {
				l.place(m.from)
				if unacknowledged[m.from] = true; gathered == nil {
					gathered = time.After(shareSaveFor)
				}
			}
		case <-gathered:
			l.saveIfDue()
			for key := range unacknowledged {
				l.d.mux.Send(key, packet.Gossip, []byte{checkedInByte})
			}
			gathered, unacknowledged = nil, map[wire.Key]bool{}
		case saved := <-l.saves:
			l.saveIfDue()
			close(saved)
		case <-ticker.C:
			if looks++; l.look() && looks%looksPerSave == 1 {
				l.follow()
				l.save(l.book.Checkpoint)
			}
			l.saveIfDue()
		}
	}
}

// Close gives the last save a moment.
func (l *lookout) Close() error {
	saved := make(chan struct{})
	go func() {
		l.running.Wait()
		close(saved)
	}()
	select {
	case <-saved:
	case <-time.After(time.Second):
	}
	return nil
}

func (l *lookout) saveIfDue() {
	l.mu.Lock()
	due := l.book.Due()
	l.mu.Unlock()
	if due {
		l.save(l.book.Checkpoint)
	}
}

// awaitSave reports false if the disk is too slow.
func (l *lookout) awaitSave() bool {
	saved, late := make(chan struct{}), time.After(answerWithin)
	for requests := l.saves; ; requests = nil {
		select {
		case requests <- saved:
		case <-saved:
			return true
		case <-late:
			return false
		}
	}
}

func (l *lookout) save(encode func() []byte) {
	l.mu.Lock()
	data := encode()
	l.mu.Unlock()
	if data == nil {
		return
	}
	if err := store.WriteFile(l.file(), data); err != nil {
		l.d.cfg.Logger.Debug("cannot remember when devices were last seen", "cause", err)
		_ = os.Remove(l.file()) // which a full disk allows. A device whose disk does not starts as a restored one
		l.mu.Lock()
		defer l.mu.Unlock()
		l.book.Unsaved()
	}
}

func ownPhones(v *view.View) []*roster.Member {
	if self, member := v.Member(v.Self); member {
		return v.Roster.Phones(v.Roster.Principal(self).Key)
	}
	return nil
}

// note enters some members as seen now. It reports whether this device keeps a book, and knows the date.
func (l *lookout) note(release string, keys ...wire.Key) bool {
	v, now := l.d.View(), l.d.cfg.Clock.Now()
	date, dated := v.Date(now)
	if keeps := v.IsVoucher(v.Self) || len(ownPhones(v)) > 0; !keeps || !dated {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.book.Advance(now.Boot, date)
	for _, key := range keys {
		if m, member := v.Member(key); member {
			l.book.Saw(m, date, release)
		}
	}
	return true
}

// place enters whether each of some members is on this device's LAN, if there is a route to tell by.
func (l *lookout) place(keys ...wire.Key) {
	for _, key := range keys {
		m, member := l.d.View().Member(key)
		if kind := l.d.mux.Route(key).Kind; member && kind != route.None {
			l.mu.Lock()
			l.book.Place(m, kind == route.LAN)
			l.mu.Unlock()
		}
	}
}

// noteBreaks allows for a LAN that this device has left since the last look, and for an uplink that is down.
func (l *lookout) noteBreaks() {
	cutOff := l.d.mesh.Unheard() > 0
	l.mu.Lock()
	defer l.mu.Unlock()
	if departures := l.d.mux.Departures(); departures != l.departures {
		l.departures = departures
		l.book.Interrupt()
		wait.Signal(l.moved)
	}
	if cutOff {
		l.book.CutOff()
	}
}

// noteSleep has this device check in after each hour of sleep, which timers do not count.
func (l *lookout) noteSleep(slept time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slept-l.slept >= time.Hour {
		l.slept = slept
		wait.Signal(l.moved)
	}
}

// look is note for this device, those on its LAN, those that it has links to or traffic from, and its phones.
func (l *lookout) look() bool {
	d, v := l.d, l.d.View()
	keeps := l.note(d.release(), v.Self)
	l.noteBreaks()
	l.noteSleep(d.cfg.Clock.Now().Slept)
	if !keeps {
		return false
	}
	present := d.mesh.Peers()
	if around := d.around.Load(); around != nil {
		present = slices.Concat(present, around.Nearby)
		l.place(around.Nearby...)
	}
	for _, phone := range ownPhones(v) {
		if d.tunnel.Sessions().Connected(phone.Key) {
			present = append(present, phone.Key)
		}
	}
	return l.note("", append(present, d.tunnel.AcceptedSince(time.Now().Add(-lookEvery))...)...)
}

func (l *lookout) follow() {
	v := l.d.View()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.book.Follow(sightings.DutiesIn(v), v.Self)
}

// answer returns an encoded sightings.Page, or nil.
func (l *lookout) answer(q sightings.Request) []byte {
	if !l.look() || !l.awaitSave() {
		return nil
	}
	if q.After == 0 {
		l.follow()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	page, _ := l.book.Page(l.d.scope(), l.d.id.Key(), q) // a key in memory always signs
	return wire.Encode(page)
}
