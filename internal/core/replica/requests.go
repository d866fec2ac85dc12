package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// boardHost is the replica as its board of delegates' requests sees it.
type boardHost struct{ r *Replica }

func (h boardHost) Ledger() *chain.Ledger { return h.r.ledger }

func (h boardHost) Links() []wire.Key { return h.r.members() }

func (h boardHost) Followed() (peers []wire.Key) {
	for _, l := range h.r.links {
		if l.following || l.followed {
			peers = append(peers, l.peer)
		}
	}
	return peers
}

func (h boardHost) Send(to wire.Key, request delegation.Request) {
	if to != h.r.self && h.r.v.member(to) {
		h.r.send(to, VoucherMessage{Request: &request}.Frame())
	}
}

func (h boardHost) Changed(request delegation.Request) {
	h.r.noteUses(request.Change)
	id := request.Tally.Change.Short()
	h.r.emit(view.Event{Kind: view.Requested, ID: id, Detail: fmt.Sprintf("%s asks for change %s: approved by %d of %d",
		request.Change.Warrant.Name, id, len(request.Tally.Approvals), h.r.ledger.Roster().Authority().K)})
}

func (h boardHost) Dismissed(request delegation.Request) bool {
	_, dismissed := h.dismissal(request)
	return dismissed || h.r.TakenBack(request.Change.Warrant.Key, request.Tally.Change)
}

func (h boardHost) Took(c *roster.Change) { h.r.noteUses(c) }

func (h boardHost) SendAlert(to wire.Key, a delegation.Alert) {
	if h.r.v.member(to) {
		h.r.send(to, VoucherMessage{Alert: &a}.Frame())
	}
}

func (h boardHost) Date() time.Time { return h.r.Date(h.r.now) }

const alertPrefix = "alert/"

func (h boardHost) KeepAlert(a delegation.Alert) {
	h.r.putAtLeisure(alertPrefix+a.Delegate.String(), wire.Encode(a))
}

// KeptAlert returns none if it cannot be read, since the neighbours hold it too.
func (h boardHost) KeptAlert(delegate wire.Key) (delegation.Alert, bool) {
	data, _ := h.r.Get(alertPrefix + delegate.String())
	a, err := wire.Decode[delegation.Alert](data)
	return a, err == nil
}

func (h boardHost) Alerted(w delegation.Word) {
	h.r.v.board.Review()
	h.r.emit(h.r.AlertEvent(w))
}

// Date returns the time by the vouchers' clocks, or by this device's own until they have told it.
func (r *Replica) Date(now clock.Time) time.Time {
	if date, told := r.v.published.Date(now); told {
		return date
	}
	return now.Wall
}

// AlertEvent puts one of Alerts in words.
func (r *Replica) AlertEvent(w delegation.Word) view.Event {
	g, _ := r.ledger.Roster().Delegation(w.Delegate)
	e := view.Event{Kind: view.Alert, Key: w.Delegate, Detail: "the delegate " + g.Name}
	if w.Silent {
		e.Detail += fmt.Sprintf(" was due to report by %s and has not been heard here, so its work may have stopped; check its machine, or end it with 'qmesh delegate remove %s'",
			w.DueAt().Format(time.RFC3339), g.Name)
	}
	switch {
	case !w.Raised():
		e.Kind, e.Detail = view.AlertOver, e.Detail+" has ended its alert"
	case !w.Silent:
		e.Detail += " says: " + view.Escape(w.Text)
	case w.Text != "":
		e.Detail += "; it last said: " + view.Escape(w.Text)
	}
	return e
}

// Alerts returns each delegate's latest.
func (r *Replica) Alerts() []delegation.Word { return r.v.alerts.Latest() }

// Alert spreads a delegate's alert from a local command.
func (r *Replica) Alert(now clock.Time, a delegation.Alert) error {
	r.begin(now)
	defer r.finish()
	if r.ledger.Empty() || !r.v.member(r.self) {
		return fmt.Errorf("%w: only a member carries a delegate's alerts", wire.ErrStranger)
	}
	r.v.soon()
	return r.v.alerts.Receive(r.self, a)
}

// Requests returns the delegates' open requests, oldest first, and the uses that requests have taken.
func (r *Replica) Requests() ([]delegation.Request, []roster.Uses) {
	taken := slices.Clone(r.v.board.Taken())
	for _, g := range r.ledger.Roster().Delegations() {
		if last := r.lastUses(g.Key); last.Delegation == g.ID && last.End > g.NextUse(taken...) {
			taken = append(taken, last)
		}
	}
	return r.v.board.Open(), taken
}

// Lapsed returns the delegates' removals that have run out of time unanswered.
func (r *Replica) Lapsed() []delegation.Request { return r.v.board.Lapsed() }

const usesPrefix = "uses/"

// noteUses stores the highest uses that a delegate has asked with. They are gone even if a restart loses the request.
func (r *Replica) noteUses(c *roster.Change) {
	if u, last := c.Uses(), r.lastUses(c.Warrant.Key); u.Delegation != last.Delegation || u.End > last.End {
		r.put(usesPrefix+c.Warrant.Key.String(), wire.Encode(u))
	}
}

// lastUses returns none if they cannot be read, since the delegate's own record is what keeps it from reusing any.
func (r *Replica) lastUses(delegate wire.Key) roster.Uses {
	data, _ := r.Get(usesPrefix + delegate.String())
	last, _ := wire.Decode[roster.Uses](data)
	return last
}

// Request spreads a delegate's request, or approvals of one, from a local command.
func (r *Replica) Request(now clock.Time, request delegation.Request) error {
	r.begin(now)
	defer r.finish()
	if r.ledger.Empty() || !r.v.member(r.self) {
		return fmt.Errorf("%w: only a member carries a delegate's requests", wire.ErrStranger)
	}
	r.v.soon()
	return r.v.board.Receive(now.Boot, r.self, request)
}
