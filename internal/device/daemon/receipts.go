package daemon

import (
	"context"
	"fmt"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/receipt"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

// barredKey finds a removed device.
func (d *Daemon) barredKey(device string) (wire.Key, error) {
	v := d.View()
	switch found := policy.Candidates(v.Roster, device); {
	case len(found) > 1:
		return wire.Key{}, policy.Ambiguous(device, found)
	case len(found) == 1 && v.IsBarred(found[0].Key):
		return found[0].Key, nil
	case len(found) == 1:
		return wire.Key{}, fmt.Errorf("%s has not been removed; see 'qmesh pending'", found[0].Name)
	}
	var key wire.Key
	if key.UnmarshalText([]byte(device)) == nil && (v.IsBarred(key) || receipt.KnownFormat(key)) { // its addition may not be accepted here
		return key, nil
	}
	_, err := member(v.Roster, device)
	return wire.Key{}, err
}

// discountSpares names the sites for which only a spare has answered that may not be there.
func (d *Daemon) discountSpares(r *api.Receipts, receipts []receipt.Signed) {
	v := d.View()
	if r.Away = d.sparesAway(v, lists.Map(receipts, func(s receipt.Signed) wire.Key { return s.Key })); len(r.Away) == 0 {
		return
	}
	signed := map[wire.Key]receipt.Signed{}
	for _, s := range receipts {
		signed[s.Key] = s
	}
	r.Unheard = receipt.Facts{Roster: v.Roster, Barred: v.IsBarred, Away: lists.Set(r.Away)}.Report(signed).Unheard
}

// Receipts implements api.Service.
func (d *Daemon) Receipts(_ context.Context, device string) (api.Receipts, error) {
	if d.mesh == nil {
		return api.Receipts{}, api.ErrNotRunning
	}
	key, err := d.barredKey(device)
	if err != nil {
		return api.Receipts{}, err
	}
	var report replica.Receipts
	found, err := ask(d, func(r *replica.Replica, now clock.Time) (_ api.Receipts, err error) {
		report, err = r.Receipts(now, key)
		return api.Receipts{
			Device: d.View().Roster.Label(key), Key: key, Head: r.Ledger().Head().Hash,
			Signed: report.Signed, Missing: report.Missing, Unheard: report.Unheard, LeasesEnd: report.LeasesEnd,
			Counting: report.Counting, PassedOver: report.PassedOver, Signatures: wire.Encode(receipt.Pack(report.Receipts)),
		}, err
	})
	found.Phones = namesOf(d.View().Roster.PhonesTrusting(key))
	if err == nil && len(found.Missing) > 0 {
		d.discountSpares(&found, report.Receipts)
	}
	if err == nil && len(found.Unheard) > 0 && !found.LeasesEnd.IsZero() {
		d.explainSilence(&found, report.Spread)
	}
	return found, err
}

func namesOf(members []*roster.Member) []string {
	return slices.Sorted(slices.Values(lists.Map(members, func(m *roster.Member) string { return m.Name })))
}
