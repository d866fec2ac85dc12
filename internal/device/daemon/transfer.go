package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
)

// Export implements api.Service.
func (d *Daemon) Export(ctx context.Context, what api.What) ([]byte, error) {
	return api.Collect(ctx, d, what)
}

// Stream implements api.Service.
func (d *Daemon) Stream(ctx context.Context, what api.What, take func(io.Reader, int) error) error {
	if what == api.Signing {
		d.finishSaving(ctx)
	}
	if what == api.History {
		if file, size, ok := d.history(); ok {
			return take(file, size)
		}
	}
	data, err := d.export(what)
	if err != nil {
		return err
	}
	d.unsaved.awaitAll(ctx)
	return take(bytes.NewReader(data), len(data))
}

func (d *Daemon) export(what api.What) ([]byte, error) {
	if what == api.Notes {
		return account.Export(d.db)
	}
	if what == api.Beginning {
		return d.beginning()
	}
	if what == api.Resumed {
		return d.resumed()
	}
	if what == api.Present {
		return access.Snapshot(d.id.Invitation.Log, d.View(), d.cfg.Clock.Now()), nil
	}
	if what == api.Visits {
		return wire.Encode(d.ownVisits()), nil
	}
	if what == api.RuleEdits {
		return d.exportRuleEdits()
	}
	if key, ok := what.Removed(); ok {
		return d.exportSince(key)
	}
	return ask(d, func(r *replica.Replica, now clock.Time) ([]byte, error) { return r.Export(now, replica.What(what)) })
}

// history reads the whole log beside the replica, since an order must not wait a
// second for an audit. If anything is amiss, the replica's own Export says what.
func (d *Daemon) history() (file io.Reader, size int, ok bool) {
	var b chain.Bundle
	var archive *chain.Archive
	d.step(func(r *replica.Replica, _ clock.Time) {
		if l := r.Ledger(); !l.Empty() && l.Floor() == 0 {
			b, archive = l.ForAnyDevice(l.Export(false)), l.Archive(d.db)
		}
	})
	if archive == nil {
		return nil, 0, false
	}
	if b.AddAcceptances(d.id.Key(), d.acceptanceTimes(b)) != nil {
		return nil, 0, false
	}
	return archive.EncodeWithPast(b)
}

func (d *Daemon) acceptanceTimes(history chain.Bundle) []int64 {
	times := make([]int64, history.Checkpoint.Head.Entry.Header.Position+1)
	for position := range times {
		if noted, _ := account.Accepted(d.db, uint64(position)); !noted.IsZero() { // one that cannot be read bounds nothing
			times[position] = noted.UnixMilli()
		}
	}
	return times
}

func (d *Daemon) headAndArchive() (b chain.Bundle, archive *chain.Archive, err error) {
	archive, err = ask(d, func(r *replica.Replica, _ clock.Time) (*chain.Archive, error) {
		l := r.Ledger()
		if l.Empty() {
			return nil, errNotAdmitted
		}
		b = l.ForAnyDevice(l.Export(false))
		return l.Archive(d.db), nil
	})
	return b, archive, err
}

// beginning reads the entries before the first gap, beside the replica.
func (d *Daemon) beginning() ([]byte, error) {
	b, archive, err := d.headAndArchive()
	if err != nil {
		return nil, err
	}
	if b.Past = slices.Collect(recordsFrom(archive, 0)); len(b.Past) < 2 {
		return nil, fmt.Errorf("%w: this device does not hold the log's older entries; for a past time, ask at a voucher that has finished fetching them", replica.ErrPartial)
	}
	return b.Encode(), archive.Err()
}

// invitedVouchers is how many vouchers an invitation names.
const invitedVouchers = 4

// Invite implements api.Service.
func (d *Daemon) Invite(context.Context) (string, error) {
	pin, err := ask(d, func(r *replica.Replica, _ clock.Time) (chain.Pin, error) {
		if r.Ledger().Empty() {
			return chain.Pin{}, errNotAdmitted
		}
		return r.Ledger().Pin(), nil
	})
	if err != nil {
		return "", err
	}
	v := d.View()
	in := store.Invitation{Log: d.id.Invitation.Log, Position: pin.Position, AuthorityPosition: pin.Authority.Position, Authority: pin.Authority.Hash}
	offer := func(c store.Contact) {
		listed := slices.ContainsFunc(in.Vouchers, func(o store.Contact) bool { return o.Key == c.Key })
		if !listed && len(c.Addrs) > 0 && len(in.Vouchers) < invitedVouchers && v.IsVoucher(c.Key) {
			in.Vouchers = append(in.Vouchers, c)
		}
	}
	offer(store.Contact{Key: v.Self, Addrs: d.endpoints()})
	if d.mux != nil {
		for _, hint := range d.mux.Hints(invitedVouchers) {
			offer(store.Contact{Key: hint.Key, Addrs: hint.Addrs})
		}
	}
	for _, c := range d.id.Invitation.Vouchers {
		offer(c)
	}
	if len(in.Vouchers) == 0 {
		return "", errors.New("this device knows no voucher's address; run this on a voucher whose daemon is up")
	}
	var ranges []netip.Prefix
	for _, pool := range v.Roster.Pools() {
		ranges = append(ranges, pool.Range)
	}
	return in.Line(ranges), nil
}
