package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/view"
)

const reportPrefix, reportLengthPrefix = "report/", "report-length/"

// reportHost is the replica as its book of reports sees it.
type reportHost struct{ r *Replica }

// Links also lists the admins' computers that have a pass, since admins answer reports there.
func (h reportHost) Links() (peers []wire.Key) {
	for _, l := range h.r.links {
		if l.admitted || l.member {
			peers = append(peers, l.peer)
		}
	}
	return peers
}

func (h reportHost) Send(to wire.Key, m reports.Message) {
	body := VoucherMessage{Reports: &m}.Frame()
	if h.r.link(to) != nil {
		h.r.send(to, body)
	} else {
		h.r.sendDirect(to, body)
	}
}

func (h reportHost) Store(id wire.Hash, e *reports.Entry) {
	if key := reportPrefix + id.String(); e == nil {
		h.r.del(key)
		h.r.del(reportLengthPrefix + id.String())
	} else {
		h.r.put(key, wire.Encode(e))
		h.r.put(reportLengthPrefix+id.String(), wire.Encode(e.Length))
	}
}

func (h reportHost) Dismissed(e reports.Entry) {
	r, claim := h.r.ledger.Roster(), e.Report.Claim
	event := view.Event{Kind: view.Dismissed, ID: claim.ID().Short(), Device: r.Label(claim.Device), Key: claim.Device}
	admin, _ := h.r.v.reportFacts().Dismisser(&e, e.Dismissal.Admin)
	event.Detail = fmt.Sprintf("%s dismissed the report on %s as a false alarm", admin.Name, event.Device)
	if left := account.Now(h.r.ledger, claim.Device).StillSigned(); left != "" {
		event.Detail += ", but " + left
	}
	h.r.v.board.Review()
	h.r.emit(event)
}

func (v *vouching) reportFacts() reports.Facts {
	l := v.r.ledger
	return reports.Facts{Self: v.r.self, Roster: l.Roster(), Barred: l.Barred, Outdated: v.r.Outdated(), Length: v.r.length(), Past: l.Predecessors()}
}

// repeatReports has the open reports sent again to a computer with a pass, which refused those that came ahead of the log.
func (v *vouching) repeatReports(l *link) {
	if v.book != nil && l.member && !l.admitted {
		v.book.LinkUp(l.peer)
		v.soon()
	}
}

// orderPatience is how long after a start a bar whose order was lost waits for another device to bring that.
const orderPatience = 20 * time.Second

const barredUpToKey = "barred-up-to"

// noteCheckpointBars stores the position of a checkpoint that has barred keys before all of it has come.
// After a restart nothing else shows that the log has removed those.
func (r *Replica) noteCheckpointBars(news chain.News) {
	if len(news.Barred) > 0 && r.progress.target > r.barredUpTo {
		r.barredUpTo = r.progress.target
		r.put(barredUpToKey, wire.Encode(r.barredUpTo))
	}
}

func (r *Replica) readCheckpointBars() error {
	data, err := r.Get(barredUpToKey)
	if data != nil {
		r.barredUpTo, err = wire.Decode[uint64](data)
	}
	return err
}

// Outdated returns the keys that are barred here by a removal which other devices do not obey, in order.
func (r *Replica) Outdated() []wire.Key {
	if r.position() < r.barredUpTo {
		return nil
	}
	if r.now.Boot < r.provenBy {
		return lists.Without(r.ledger.Outdated(), r.unproven)
	}
	return r.ledger.Outdated()
}

// stepReports returns when it should next be called.
func (v *vouching) stepReports(now clock.Time) time.Duration {
	if outdated := v.r.Outdated(); !slices.Equal(outdated, v.told.outdated) {
		v.told.outdated = outdated
		v.book.Update(v.reportFacts())
	}
	wake, err := v.book.ReportOutdated(now, v.r.cfg.Self)
	if err = cmp.Or(err, v.book.FileAgain(now.Wall, v.r.cfg.Self, v.r.ledger.RetiredAt)); err != nil {
		v.r.problem(err)
	}
	if len(v.r.unproven) > 0 && now.Boot < v.r.provenBy {
		wake = min(wake, v.r.provenBy)
	}
	return min(wake, v.book.Step(now.Boot))
}

func (v *vouching) openBook() (*reports.Book, error) {
	var stored []*reports.Entry
	for pair, err := range v.r.Scan(reportPrefix) {
		if err != nil {
			return nil, fmt.Errorf("reading the reports: %w", err)
		}
		e, err := wire.DecodeStored[reports.Entry]("a report", pair.Value, reports.Version)
		if err != nil {
			return nil, err
		}
		if data, err := v.r.Get(reportLengthPrefix + e.Report.Claim.ID().String()); err != nil {
			return nil, fmt.Errorf("reading the reports: %w", err)
		} else if data != nil {
			if e.Length, err = wire.Decode[uint64](data); err != nil {
				return nil, err
			}
		}
		stored = append(stored, &e)
	}
	return reports.Open(v.r.cfg.Scope, reportHost{v.r}, v.reportFacts(), stored), nil
}

// Reports runs f on the device's reports, which it may read, file or dismiss.
func (r *Replica) Reports(now clock.Time, f func(*reports.Book) error) error {
	r.begin(now)
	defer r.finish()
	if err := r.v.refresh(); err != nil {
		return err
	}
	if r.v.book == nil {
		return fmt.Errorf("%w: this device is waiting to be admitted", ErrNoLog)
	}
	r.v.soon()
	return f(r.v.book)
}

// OpenReports returns the reports that wait for an admin, oldest first.
func (r *Replica) OpenReports() []reports.Report {
	if r.v.book == nil {
		return nil
	}
	r.v.book.Update(r.v.reportFacts()) // an order's effects on r.v wait for the quiet to end
	return r.v.book.Waiting()
}

// A Fingerprint changes with the head, and with anything that is held above it. It is zero with no log.
type Fingerprint digest

// Fingerprint returns the ledger's.
func (r *Replica) Fingerprint() Fingerprint { return Fingerprint(r.holdings().digest) }
