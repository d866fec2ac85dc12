package reports

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// outdate bars some devices by a removal that no other device obeys. Any that were outdated before are now removed properly.
func (d *device) outdate(names ...string) {
	facts := d.facts
	facts.Outdated, facts.Length = nil, 1
	for _, name := range names {
		d.barred[d.org.Key(name)], facts.Outdated = true, append(facts.Outdated, d.org.Key(name))
	}
	slices.SortFunc(facts.Outdated, wire.Key.Compare)
	d.Update(facts)
}

// idle lets time pass at the nurse's device until it has nothing more to report.
func (d *device) idle(t *testing.T) {
	t.Helper()
	for now := time.Hour; now != pace.Never; {
		var err error
		now, err = d.ReportOutdated(clock.Time{Boot: now, Wall: time.Unix(int64(d.arrivals), 0)}, d.org.Signer(nurse))
		want(t, err, nil)
	}
}

func (d *device) wantReportsOn(t *testing.T, names ...string) {
	t.Helper()
	d.idle(t)
	if !slices.EqualFunc(d.Waiting(), names, func(r Report, name string) bool { return r.Claim.Device == d.org.Key(name) }) {
		t.Fatalf("got %v, want reports on %v", d.Waiting(), names)
	}
}

func TestAnOutdatedBarIsReportedUntilAnAdminAnswers(t *testing.T) {
	d := newDevice()
	d.barred[d.org.Key(phone)] = true
	d.wantReportsOn(t)
	d.outdate(phone)
	d.wantReportsOn(t, phone)
	want(t, d.Receive(peer, d.dismissal("admin1", d.Waiting()[0])), nil)
	d.wantReportsOn(t)
}

func TestASiteFilesOneReportOnAnOutdatedBar(t *testing.T) {
	d := newDevice()
	d.outdate(phone)
	if wake, _ := d.ReportOutdated(clock.Time{}, d.org.Signer(nurse)); wake <= voucherWait || len(d.Waiting()) > 0 {
		t.Fatalf("a member leaves its voucher only %v to report", wake)
	}
	want(t, d.hear(d.report("clinic-1-device-3", phone, 1)), nil)
	d.wantReportsOn(t, phone)
	d.restart()
	d.outdate(phone)
	d.wantReportsOn(t, phone)
}

func TestTheReportThatLedToAnOutdatedRemovalOpensAgain(t *testing.T) {
	d := newDevice()
	theft := d.report("clinic-1-device-3", phone, 1)
	lie := d.report(phone, nurse, 1)
	want(t, d.hear(theft, lie), nil)
	d.barred[d.org.Key(phone)] = true
	d.outdate()
	d.wantReportsOn(t, nurse)
	want(t, d.Receive(peer, d.dismissal("admin1", lie)), nil)
	d.wantReportsOn(t)
	if d.outdate(phone); !slices.Equal(d.Waiting(), []Report{theft}) {
		t.Errorf("got %v, want the report of the theft and none by the thief", d.Waiting())
	}
}

func TestAnEarlierFalseAlarmDoesNotHideAnOutdatedBar(t *testing.T) {
	d := newDevice()
	d.outdate()
	alarm := d.report(nurse, phone, 1)
	want(t, d.hear(alarm), nil)
	want(t, d.Receive(peer, d.dismissal("admin1", alarm)), nil)
	d.outdate(phone)
	d.wantReportsOn(t, phone)
}

func TestManyOutdatedBarsAreReportedInTurn(t *testing.T) {
	d := newDevice()
	var left []string
	for i := range 3 * ownOutdated {
		left = append(left, fmt.Sprint("clinic-1-device-", 2+i))
	}
	for len(left) > 0 {
		d.outdate(left...)
		d.idle(t)
		open := d.Waiting()
		if len(open) != ownOutdated || !strings.Contains(open[0].Claim.Reason, fmt.Sprint(len(left)-1, " more")) {
			t.Fatalf("with %d left, it reports %v", len(left), open)
		}
		for _, r := range open {
			left = slices.DeleteFunc(left, func(name string) bool { return d.org.Key(name) == r.Claim.Device })
		}
	}
}
