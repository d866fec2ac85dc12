package replica

import (
	"cmp"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/reports"
)

const dismissedPrefix = "dismissed-request/"

// A dismissedRequest is stored, since a restart must not let a neighbour hand the request back.
type dismissedRequest struct {
	Dismissal reports.Dismissal `cbor:"1,keyasint"`
	Spared    []wire.Key        `cbor:"2,keyasint,omitempty"`
}

func (h boardHost) KeepDismissal(request delegation.Request, d reports.Dismissal) {
	kept := dismissedRequest{Dismissal: d}
	if request.Change != nil {
		kept.Spared = request.Change.Remove
	}
	h.r.put(dismissedPrefix+d.Report.String(), wire.Encode(kept))
}

func (h boardHost) Knows(id wire.Hash) bool {
	_, kept := h.r.DismissalOf(id)
	return kept || h.r.v.book.Holds(id)
}

// DismissalOf returns the dismissal that names a request. One that cannot be read is as good as none, since the neighbours hold it too.
func (r *Replica) DismissalOf(request wire.Hash) (reports.Dismissal, bool) {
	data, _ := r.Get(dismissedPrefix + request.String())
	kept, err := wire.Decode[dismissedRequest](data)
	return kept.Dismissal, err == nil
}

// TakenBack reports whether the whole of a request was dismissed by its id, or withdrawn by an alert.
func (r *Replica) TakenBack(delegate wire.Key, request wire.Hash) bool {
	_, dismissed := r.DismissalOf(request)
	return dismissed || slices.ContainsFunc(r.Alerts(), func(w delegation.Word) bool { return w.Withdraws(delegate, request) })
}

// dismissal returns what shows another device that a request is dismissed.
func (h boardHost) dismissal(request delegation.Request) (m reports.Message, dismissed bool) {
	if d, ok := h.r.DismissalOf(request.Tally.Change); ok {
		return reports.Message{Dismissals: []reports.Dismissal{d}}, true
	} else if h.r.v.book == nil || request.Change == nil {
		return m, false
	}
	return request.DismissedIn(h.r.v.book)
}

func (h boardHost) SendDismissal(to wire.Key, request delegation.Request) {
	if m, dismissed := h.dismissal(request); dismissed && to != h.r.self {
		h.r.send(to, VoucherMessage{Reports: &m}.Frame())
	}
}

// receiveReports gives the board the dismissals too, since one may name a request.
func (v *vouching) receiveReports(from wire.Key, m reports.Message) error {
	if err := m.CheckSize(); err != nil {
		return err
	}
	refusal := v.book.Receive(from, m)
	for _, d := range m.Dismissals {
		refusal = cmp.Or(refusal, v.board.Dismiss(v.r.now.Boot, d))
	}
	return refusal
}

// Dismiss takes a dismissal of a report or of a request from a local command.
func (r *Replica) Dismiss(now clock.Time, d reports.Dismissal) error {
	return r.Reports(now, func(*reports.Book) error {
		return r.v.receiveReports(r.self, reports.Message{Dismissals: []reports.Dismissal{d}})
	})
}

// Spared returns the members on which an admin has dismissed a report or a request, once for each.
func (r *Replica) Spared(now clock.Time, admin wire.Key) (devices []wire.Key, _ error) {
	err := r.Reports(now, func(b *reports.Book) error {
		devices = b.Spared(admin)
		for pair, err := range r.Scan(dismissedPrefix) {
			if err != nil {
				return err
			}
			if kept, err := wire.Decode[dismissedRequest](pair.Value); err == nil && kept.Dismissal.Admin == admin {
				devices = append(devices, lists.Filter(kept.Spared, r.v.member)...)
			}
		}
		return nil
	})
	return devices, err
}
