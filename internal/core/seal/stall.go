package seal

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

const (
	// pollLimit is the longest wait between polls.
	pollLimit = 10 * time.Second
	// patience is how long a round gets before V5 gives it up. Each retry gets
	// longer, up to maxPatience times that, so a slow network is outwaited.
	patience    = 2 * time.Second
	maxPatience = 15
	// splitPatience takes its place in a round whose echoes can no longer make a lock.
	splitPatience = 3
)

// A stall is the time that a voucher has spent on its present vote.
type stall struct {
	busy, split bool
	// retrying is set once any voucher is seen in a retry.
	retrying    bool
	top, locked chain.Round
	// since is when the last vote should have left or news last came, and began when the head last moved.
	since, began time.Duration
	position     uint64
	awaited      motion
	window       pace.Window
	news         map[wire.Key]bool // who has been heard since the window opened
	// A voucher off the panel has polled it reminders times, and does so again at remindAt.
	reminders int
	remindAt  time.Duration
}

func (s *stall) open(now time.Duration, peers []wire.Key, burst int) {
	s.window.Open(now, peers, burst)
	s.news = map[wire.Key]bool{}
}

func (s *stall) awaits(r *Report) bool {
	vote := r.Echo
	if s.awaited.phase == chain.Commit {
		vote = r.Commit
	}
	return vote != nil && vote.Ballot == s.awaited.ballot
}

// heard puts off polls and retries while votes or answers are still coming in.
// Each peer can do that once for each vote of this voucher's.
func (s *stall) heard(now time.Duration, peer wire.Key) {
	if s.news != nil && !s.news[peer] {
		s.news[peer], s.since = true, max(s.since, now)
		s.window.Heard(now, peer)
	}
}

func (s *stall) deadline() time.Duration {
	times := min(s.top.Retry, maxPatience-1) + 1
	if s.split {
		times = min(times, splitPatience)
	}
	return s.since + patience*time.Duration(times)
}

// Waiting returns how long an entry has gone unsealed, or 0 if none is waiting.
func (v *Voucher) Waiting(now time.Duration) time.Duration {
	if !v.stall.busy {
		return 0
	}
	return now - v.stall.began
}

// watch polls the vouchers whose votes are overdue.
func (v *Voucher) watch(now time.Duration, busy bool) time.Duration {
	s := &v.stall
	head, sealed := v.cfg.Log.Head()
	top, locked := v.state.top(sealed), v.state.locked(sealed)
	if !s.busy || s.position != head.Position {
		s.began, s.position, s.retrying = now, head.Position, false
	}
	wasBusy := s.busy
	if s.busy = busy || v.seal != nil; !s.busy {
		return pace.Never
	}
	var awaited motion
	if v.echo != nil && above(v.echo.Ballot.Round, locked) {
		awaited = motion{chain.Echo, v.echo.Ballot}
	} else if v.commit != nil && v.seal == nil {
		awaited = motion{chain.Commit, v.commit.Ballot}
	}
	if !wasBusy || s.top != top || s.locked != locked || s.awaited != awaited {
		s.top, s.locked, s.awaited = top, locked, awaited
		s.since = now + pace.SendTime*time.Duration(len(v.others))
		s.open(now, v.pollOrder(), 0) // the vote itself is the first question
		s.remindAt = s.since + patience
	}
	s.split = top.Retry >= splitPatience && above(top, locked) && v.box.split(top, v.cfg.Set)
	panel := v.panel()
	collects, next := v.collects(now, panel)
	if collects {
		next = min(next, v.poll(now, pollLimit, len(v.others), func(key wire.Key) bool { return !v.box.has(awaited, key) }))
	}
	next = min(next, v.remind(now, panel))
	if now < s.deadline() {
		return min(next, s.deadline())
	}
	return next
}

func (v *Voucher) poll(now, limit time.Duration, room int, overdue func(wire.Key) bool) time.Duration {
	if to := v.stall.window.Ask(now, limit, room, overdue); len(to) > 0 {
		v.sendPoll(to)
	}
	return v.stall.window.Next(limit)
}

func (v *Voucher) sendPoll(to []wire.Key) {
	r := v.report()
	r.Poll = &v.cfg.Nonce
	v.cfg.Host.Send(to, r)
}

// nextRound returns the round in which to echo now, if any. An entry is echoed
// in its own round where V1 allows. The rest is V5, which has to bring a quorum
// to one round without a leader:
//
//   - A voucher follows f+1 others to a retry at once. One of them is honest, so
//     liars can neither start a retry nor choose its round.
//   - It starts one only when its patience has run out and a quorum has reached
//     its own round. Whoever is ahead therefore waits for the others, and a
//     minority that is cut off does not climb.
//   - It starts none while its round has a lock that nobody has passed. All can
//     commit to that, so the votes are only late, and a retry would add to the load.
func (v *Voucher) nextRound(now time.Duration, own chain.Round) (chain.Round, bool) {
	_, sealed := v.cfg.Log.Head()
	top, s, set := v.state.top(sealed), &v.stall, v.cfg.Set
	if above(own, top) {
		return own, true
	}
	var ahead []chain.Round
	level := 1
	for _, p := range v.peers {
		if above(p.top, top) {
			ahead = append(ahead, p.top)
		}
		if !above(top, p.top) {
			level++
		}
	}
	base := top
	if len(ahead) > set.F {
		slices.SortFunc(ahead, chain.Round.Compare)
		if base = ahead[len(ahead)-1-set.F]; base.Retry > 0 {
			return base, true
		}
	}
	if !s.busy || s.top != top || now < s.deadline() || level < set.Q {
		return chain.Round{}, false
	}
	if lock := v.open(v.state.Lock); lock != nil && lock.Ballot.Round == top && len(ahead) == 0 {
		return chain.Round{}, false
	}
	base = later(base, chain.Round{Slot: v.cfg.Log.TopSlot()})
	base.Retry++
	return base, true
}
