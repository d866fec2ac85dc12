package daemon

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/time/rate"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/device/api"
)

func TestNoUserUsesUpADevicesReports(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d := m.up("clinic-1-device-1")
	users := reception{daemon: d.Daemon, limiter: rate.NewLimiter(rate.Every(userEvery), userBurst)}
	report := func(user api.User, n int, want error) {
		t.Helper()
		q := api.ReportQuery{Device: fmt.Sprint("clinic-2-device-", 1+n%3), Reason: fmt.Sprint("number ", n)}
		if _, err := users.Report(api.WithCaller(t.Context(), user), q); !errors.Is(err, want) {
			t.Fatalf("report %d, by user %d, gave %v", n, user, err)
		}
	}
	const prankster, nurse, porter = 1001, 1002, 1003
	for n := range userReports {
		report(prankster, n, nil)
	}
	report(prankster, 0, nil) // the same command again
	report(prankster, 3, reports.ErrQuota)
	report(nurse, 4, nil)
	report(porter, 5, reports.ErrQuota)
	_, err := d.Report(t.Context(), api.ReportQuery{Device: "clinic-1-device-2"})
	m.must(err)
}

func TestAnOrdinaryUsersTextIsCountedWithTheSignaturesThatWait(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	gateway := m.up("clinic-1-gateway")
	laptop := m.up("clinic-1-device-1", gateway)
	users := reception{daemon: laptop.Daemon, limiter: rate.NewLimiter(rate.Inf, 0)}
	var same replica.Fingerprint
	laptop.step(func(r *replica.Replica, _ clock.Time) { same = r.Fingerprint() })
	m.whileLight(laptop, gateway, replica.Frame(replica.KindDigest, same[:]))
	_, _ = users.ImportOrders(t.Context(), []string{"mistyped"}) // it is refused only once the ledger has been read
	if !laptop.attended() {
		t.Error("it read the ledger before it had fetched what waits")
	}
}

func TestARepeatedReportLeavesRoomForOtherThefts(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	users := reception{daemon: m.up("clinic-1-device-1").Daemon, limiter: userLimiter(), searches: userLimiter()}
	for i, n := range []int{1, 1, 2, 3} {
		_, err := users.Report(api.WithCaller(t.Context(), 1001), api.ReportQuery{Device: fmt.Sprint("clinic-2-device-", n), Reason: fmt.Sprint("number ", i)})
		m.must(err)
	}
	found, err := users.Reportable(t.Context(), "clinic-2-device-1")
	m.must(err)
	for _, d := range found {
		if d.Reported != d.Named {
			t.Errorf("the search gave %+v", d)
		}
	}
}
