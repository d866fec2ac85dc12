package enrol

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
)

// A device repeats its deposit until it is a member, so a hub that has lost its disk fills again.
// The pause doubles from firstPause, up to a limit that depends on how many hubs hold the slip.
const (
	firstPause                     = 500 * time.Millisecond
	whileNone, whileSome, whileAll = 8 * time.Second, time.Minute, 10 * time.Minute
	// glance is how often it looks for a new slip, which a later "qmesh join" may leave.
	glance = 2 * time.Second
)

// A Progress is what the hubs last said of this device's slip. It is only their word.
type Progress struct {
	// Held counts the hubs that hold it, of the Hubs in the invitation, and Unknown those that do not know its code.
	Held    int `json:"held"`
	Hubs    int `json:"hubs"`
	Unknown int `json:"unknown"`
	// Contested means that another key has used the code.
	Contested bool `json:"contested"`
}

// Warning says what keeps the device from being added, if anything does but the admins or the network.
func (s *Progress) Warning() string {
	switch {
	case s.Contested:
		return "another key has used this device's code, so the admins' tools add neither; tell an admin, and join again with a new code"
	case s.Held == 0 && s.Unknown > 0:
		return "the hubs do not know this device's code, which may have ended; ask an admin to run 'qmesh invite --csv' again"
	}
	return ""
}

// An applicant is the part of a device that waits to be added.
type applicant struct {
	*Node
	heard chan struct{}

	mu   sync.Mutex
	slip *Slip
	// verdicts holds each hub's last word, and direct the hubs that have given it themselves since the last deposit.
	verdicts map[wire.Key]verdict
	direct   map[wire.Key]bool
	rounds   int
}

func (a *applicant) receive(sender wire.Key, r *receipt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	invited := slices.Contains(a.cfg.Contacts, sender) && slices.Contains(a.cfg.Contacts, r.Hub)
	if a.slip == nil || !invited || r.Ticket != a.slip.Ticket() {
		return
	}
	if own := sender == r.Hub; own || !a.direct[r.Hub] {
		a.verdicts[r.Hub], a.direct[r.Hub] = r.Verdict, own
	}
	wait.Signal(a.heard)
}

// progress is nil if the device has no slip.
func (a *applicant) progress() *Progress {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.slip == nil {
		return nil
	}
	s := &Progress{Hubs: len(a.cfg.Contacts)}
	for _, v := range a.verdicts {
		if s.Contested = s.Contested || v == contested; v == unknown {
			s.Unknown++
		} else {
			s.Held++
		}
	}
	return s
}

// reload reads the slip, and reports whether it is new.
func (a *applicant) reload() bool {
	slip, err := loadSlip(a.cfg.Dir)
	if slip == nil && err == nil {
		return false
	}
	a.setTrouble(err)
	a.mu.Lock()
	defer a.mu.Unlock()
	if slip == nil || a.slip != nil && *slip == *a.slip {
		return false
	}
	a.slip, a.verdicts, a.direct, a.rounds = slip, map[wire.Key]verdict{}, map[wire.Key]bool{}, 0
	return true
}

// deposit sends the slip to every hub. Those that were silent last time are also tried by TCP, and through the others.
func (a *applicant) deposit() {
	a.mu.Lock()
	d := &deposit{Slip: *a.slip}
	if a.rounds++; a.rounds > 1 {
		d.Also = lists.Filter(a.cfg.Contacts, func(hub wire.Key) bool { return !a.direct[hub] })
	}
	clear(a.direct)
	a.mu.Unlock()
	body := wire.Encode(message{Deposit: d})
	for _, hub := range a.cfg.Contacts {
		a.cfg.Port.Try(hub, channel, body, slices.Contains(d.Also, hub))
	}
}

func (s *Progress) longestPause() time.Duration {
	switch s.Held {
	case 0:
		return whileNone
	case s.Hubs:
		return whileAll
	}
	return whileSome
}

func (a *applicant) waiting() bool {
	v := a.cfg.View()
	return !v.Known(v.Self) && !v.IsBarred(v.Self)
}

// run returns once the device has been added.
func (a *applicant) run() {
	var sent time.Time
	var pause time.Duration
	for spread := 1.0; a.waiting(); {
		if a.reload() {
			pause = 0
		}
		nap := glance
		if s := a.progress(); s != nil {
			due := func() time.Duration { return time.Duration(spread*float64(pause)) - time.Since(sent) }
			if pause = min(pause, s.longestPause()); due() <= 0 {
				a.deposit()
				sent, pause, spread = time.Now(), max(2*pause, firstPause), 1-rand.Float64()/4
			}
			nap = min(nap, due())
		}
		if wait.For(a.ctx, nap) != nil {
			return
		}
	}
}

// Progress returns nil unless this device waits under a code.
func (n *Node) Progress() *Progress {
	if !n.applicant.waiting() {
		return nil
	}
	return n.applicant.progress()
}

// Await returns the progress once every hub has spoken, or soon after the first has, or when ctx ends.
func (n *Node) Await(ctx context.Context) (s Progress) {
	const grace = 3 * firstPause // in which the others are asked through that one
	var rest <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return s
		case <-rest:
			return s
		case <-n.applicant.heard:
		}
		if s = *n.applicant.progress(); s.Held+s.Unknown == s.Hubs {
			return s
		}
		if rest == nil {
			rest = time.After(grace)
		}
	}
}
