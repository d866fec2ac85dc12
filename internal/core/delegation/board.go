// Package delegation carries delegates' requests to the admins' agents, and gathers their approvals.
// A request takes no place in the log's queue until a quorum has approved it, so a delegate cannot hold that up.
// No request is stored: a request that is lost was never confirmed, and can be made again. The package is pure.
package delegation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
)

// Limits on a delegate's requests.
const (
	// Quota is how many removals one delegate may have open that are not in force, and how many other requests. So no chore holds up a theft.
	Quota = 16
	// MaxBytes leaves a message room for the approvals.
	MaxBytes = 24 << 10
	// maxLapsed bounds the removals that a device keeps in sight after their time.
	maxLapsed = 4 * Quota
	// maxUnheard bounds the dismissals that a device takes within a request's lifetime, of requests that it lacks.
	maxUnheard = 4 * Quota
	// A neighbour that was behind in the log refuses a request. So it is sent again, after firstRepeat and then ever later.
	firstRepeat = 2 * time.Second
)

// A Request is a delegate's change, with the approvals of it. In a message, Change is nil if the receiver should have it.
type Request struct {
	Change *roster.Change `cbor:"1,keyasint,omitzero"`
	Tally  chain.Tally    `cbor:"2,keyasint"`
}

// InForce reports whether the request is a plain removal whose devices are all cut off. It then takes none of the Quota.
func (r Request) InForce(l *chain.Ledger) bool {
	return r.Change.OnlyAsksToRemove() && lists.Every(r.Change.Remove, l.Barred)
}

// CheckSize refuses a change that is too long to be requested.
func CheckSize(c *roster.Change) error {
	if len(wire.Encode(c)) > MaxBytes {
		return fmt.Errorf("%w: a delegate's change holds at most %d KiB, so split it", wire.ErrOversized, MaxBytes>>10)
	}
	return nil
}

// A Host is the device that keeps a Board.
type Host interface {
	Ledger() *chain.Ledger
	// Links lists the members that this device has links to, and Followed those of them with which it trades news at once.
	Links() []wire.Key
	Followed() []wire.Key
	Send(to wire.Key, r Request)
	// Changed is told of each new request, and again once a quorum has approved it.
	Changed(r Request)
	// Dismissed reports whether an admin has dismissed the request or a report on it, or its delegate has withdrawn it. Call Review when that may have changed.
	Dismissed(r Request) bool
	// KeepDismissal stores one that names the request itself, and SendDismissal sends whatever has ended a request.
	// The request has no Change if it has not reached this device.
	KeepDismissal(r Request, d reports.Dismissal)
	SendDismissal(to wire.Key, r Request)
	// Knows reports whether an id is that of a report here, or of a dismissal that was kept.
	Knows(id wire.Hash) bool
	// Took is told of a request that is not open here, and whose uses are gone.
	Took(c *roster.Change)
}

type posting struct {
	Request
	arrived, repeatAt time.Duration
}

// A Board holds one device's open requests. Call Step after any other method, and at the time that Step returns.
type Board struct {
	host Host
	open []*posting // oldest first
	// lapsed holds the latest removals that ran out of time, for as long as they leave a device in.
	lapsed []*posting
	// ended holds the dismissed ones for as long as they may be open elsewhere.
	ended []*posting
	// last holds each delegate's request with the highest uses.
	last map[wire.Key]*roster.Change
	// taken holds the uses of every request so far, so that a delegation's total also bounds its traffic.
	taken []roster.Uses
}

// NewBoard returns an empty one.
func NewBoard(host Host) *Board { return &Board{host: host, last: map[wire.Key]*roster.Change{}} }

// Open returns the requests that are not in the accepted log, oldest first.
func (b *Board) Open() (open []Request) {
	for _, p := range lists.Filter(b.open, b.stands) {
		open = append(open, p.Request)
	}
	return open
}

// Lapsed returns the removals that no agent can approve any more, and that nobody has answered. The admins are still to hear of those.
func (b *Board) Lapsed() []Request {
	return lists.Map(lists.Filter(b.lapsed, b.leavesIn), func(p *posting) Request { return p.Request })
}

func (b *Board) leavesIn(p *posting) bool { return len(p.Uncut(b.host.Ledger())) > 0 }

func (b *Board) stands(p *posting) bool {
	l := b.host.Ledger()
	return l.Fate(p.Tally.Change, p.Change.Base, l.Head().Hash) != chain.Landed && l.Roster().CheckUses(p.Change) == nil
}

// Receive takes a request or approvals from a member, and passes on what is new.
func (b *Board) Receive(now time.Duration, from wire.Key, in Request) error {
	news := Request{Tally: chain.Tally{Change: in.Tally.Change}}
	if i := indexOf(b.ended, in.Tally.Change); i >= 0 {
		b.host.SendDismissal(from, b.ended[i].Request)
		return errDismissed
	}
	i := indexOf(b.open, in.Tally.Change)
	if i < 0 {
		if err := b.admit(now, from, in); err != nil {
			return err
		}
		news.Change, i = in.Change, len(b.open)
		b.open = append(b.open, &posting{news, now, now + firstRepeat})
		b.take(in.Change)
	} else if b.supersedes(in.Change, b.open[i].Change) {
		b.take(in.Change)
		b.host.Took(in.Change)
		b.open = slices.Delete(b.open, i, i+1)
		return nil
	}
	p := b.open[i]
	fresh, err := b.host.Ledger().FreshApprovals(p.Tally, in.Tally)
	if news.Change == nil && len(fresh.Approvals) == 0 {
		return err
	}
	decides := b.host.Ledger().WouldDecide
	decided := decides(p.Tally)
	if p.Tally, news.Tally = p.Tally.With(fresh), fresh; news.Change != nil || decides(p.Tally) != decided {
		b.host.Changed(p.Request)
	}
	for _, peer := range lists.Without(b.host.Followed(), []wire.Key{from}) {
		b.host.Send(peer, news)
	}
	return err
}

func indexOf(postings []*posting, id wire.Hash) int {
	return slices.IndexFunc(postings, func(p *posting) bool { return p.Tally.Change == id })
}

func (b *Board) take(c *roster.Change) {
	b.taken = append(b.taken, c.Uses())
	if last := b.last[c.Warrant.Key]; last == nil || last.Warrant.Delegation != c.Warrant.Delegation || c.Uses().End > last.Uses().End {
		b.last[c.Warrant.Key] = c
	}
}

// supersedes reports whether a change proves that the maker of a request had forgotten it, as after a restore: it is older, and its uses go as far.
func (b *Board) supersedes(older, request *roster.Change) bool {
	if older == nil || older.Warrant == nil || older.Warrant.Delegation != request.Warrant.Delegation {
		return false
	}
	return older.Made < request.Made && older.Uses().End > request.Uses().First && b.host.Ledger().Roster().CheckWarrant(older) == nil
}

var errDismissed = fmt.Errorf("%w: an admin has dismissed that request, or it was withdrawn", wire.ErrReplayed)

func (b *Board) admit(now time.Duration, from wire.Key, in Request) error {
	c, r := in.Change, b.host.Ledger().Roster()
	if c == nil {
		return fmt.Errorf("%w: request %s is not open here", chain.ErrMissing, in.Tally.Change.Short())
	}
	// The warrant leaves these fields out, so anyone could use them to make a rival request.
	unsigned := c.Nonce != [8]byte{} || len(c.Revives) > 0 || c.FirstLogged > 0
	if c.Warrant == nil || unsigned || c.ID() != in.Tally.Change {
		return fmt.Errorf("%w: that is no delegate's request", wire.ErrMalformed)
	}
	b.taken = lists.Filter(b.taken, r.Unspent)
	own := func(p *posting) bool {
		alike := p.Change.OnlyAsksToRemove() == c.OnlyAsksToRemove()
		return alike && p.Change.Warrant.Key == c.Warrant.Key && !p.InForce(b.host.Ledger()) && b.stands(p)
	}
	if slices.ContainsFunc(b.taken, c.Uses().Overlaps) {
		// The sender is answered with the proof, under the id of its own request.
		if last := b.last[c.Warrant.Key]; b.supersedes(last, c) && r.CheckWarrant(c) == nil {
			b.host.Send(from, Request{last, chain.Tally{Change: in.Tally.Change}})
			return fmt.Errorf("%w: an earlier request, which its sender has forgotten, has taken the same uses", roster.ErrUndelegated)
		}
		return fmt.Errorf("%w: an earlier request has taken the same uses", wire.ErrReplayed)
	}
	switch err := cmp.Or(CheckSize(c), r.CheckWarrant(c)); {
	case err != nil: // first, since a removal that meets the quota is reported
		return err
	case b.host.Dismissed(in):
		b.take(c)
		b.ended = append(b.ended, &posting{Request: in, arrived: now})
		b.host.SendDismissal(from, in)
		return errDismissed
	case len(lists.Filter(b.open, own)) >= Quota:
		return fmt.Errorf("%w: %d of this delegate's requests are open, which is the most", chain.ErrQuota, Quota)
	}
	return nil
}

// Review ends the requests that are dismissed, so that no agent sees them and no neighbour is sent them.
// A neighbour may hold a request and have missed the report on it, so each is told.
func (b *Board) Review() {
	for _, p := range lists.Filter(slices.Concat(b.open, b.lapsed), func(p *posting) bool { return b.host.Dismissed(p.Request) }) {
		b.open, b.lapsed = lists.Without(b.open, []*posting{p}), lists.Without(b.lapsed, []*posting{p})
		b.end(p)
	}
}

func (b *Board) end(p *posting) {
	b.ended = append(b.ended, p)
	for _, peer := range b.host.Links() {
		b.host.SendDismissal(peer, p.Request)
	}
}

// Dismiss ends the request that a dismissal names. Any admin may sign that, and so may the request's delegate.
func (b *Board) Dismiss(now time.Duration, d reports.Dismissal) error {
	held := slices.Concat(b.open, b.lapsed)
	i, l := indexOf(held, d.Report), b.host.Ledger()
	if i < 0 {
		return b.dismissUnheard(now, d)
	}
	r := held[i].Request
	if d.Admin != r.Change.Warrant.Key && !l.Roster().Authority().IsAdmin(d.Admin) {
		return fmt.Errorf("%w: only an admin or %s can end that request", wire.ErrForged, r.Change.Warrant.Name)
	}
	if err := d.Verify(l.Scope()); err != nil {
		return err
	}
	b.host.KeepDismissal(r, d)
	b.Review()
	return nil
}

// dismissUnheard keeps an admin's dismissal of a request that is not here, as after a restart. A device that is away may yet bring that.
func (b *Board) dismissUnheard(now time.Duration, d reports.Dismissal) error {
	l := b.host.Ledger()
	if b.host.Knows(d.Report) || !l.Roster().Authority().IsAdmin(d.Admin) {
		return nil
	}
	if lists.Count(b.ended, func(p *posting) bool { return p.Change == nil }) >= maxUnheard {
		return fmt.Errorf("%w: too many dismissals name nothing that this device holds", chain.ErrQuota)
	}
	if err := d.Verify(l.Scope()); err != nil {
		return err
	}
	p := &posting{Request: Request{Tally: chain.Tally{Change: d.Report}}, arrived: now}
	b.host.KeepDismissal(p.Request, d)
	b.end(p)
	return nil
}

// Taken returns the uses that no new request may have, besides those that the log has spent.
func (b *Board) Taken() []roster.Uses { return b.taken }

// LinkUp sends a new neighbour the open requests, and the dismissals of those that it may still hold.
func (b *Board) LinkUp(peer wire.Key) {
	for _, p := range b.ended {
		b.host.SendDismissal(peer, p.Request)
	}
	for _, r := range b.Open() {
		b.host.Send(peer, r)
	}
}

// Step does whatever is due, and returns when it next has work.
func (b *Board) Step(now time.Duration) time.Duration {
	late := func(p *posting) bool { return now >= p.arrived+roster.RequestLifetime }
	b.lapsed = lists.Filter(append(b.lapsed, lists.Filter(b.open, late)...), b.leavesIn)
	b.lapsed = b.lapsed[max(0, len(b.lapsed)-maxLapsed):]
	b.open = slices.DeleteFunc(b.open, func(p *posting) bool { return late(p) || !b.stands(p) })
	b.ended = slices.DeleteFunc(b.ended, late)
	wake := pace.Never
	for _, p := range b.open {
		if now >= p.repeatAt {
			for _, peer := range b.host.Links() {
				b.host.Send(peer, p.Request)
			}
			p.repeatAt = now + 3*(now-p.arrived)
		}
		wake = min(wake, p.repeatAt, p.arrived+roster.RequestLifetime)
	}
	return wake
}
