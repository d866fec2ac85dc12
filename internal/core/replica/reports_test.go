package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func (d *device) report(name string) (r reports.Report, err error) {
	defer d.drain()
	err = d.Reports(d.time(), func(b *reports.Book) error {
		r, err = b.File(d.m.org.Signer(d.name), reports.Claim{Device: d.m.org.Key(name), Time: int64(d.m.now)})
		return err
	})
	return r, err
}

func (d *device) mustReport(name string) reports.Report {
	d.m.Helper()
	r, err := d.report(name)
	if err != nil {
		d.m.Fatal(err)
	}
	return r
}

func (d *device) hearReports(from *device, m reports.Message) error {
	defer d.drain()
	return d.Receive(d.time(), from.key, replica.VoucherMessage{Reports: &m}.Frame())
}

func holding(n int) func(*device) bool {
	return func(d *device) bool { return len(d.OpenReports()) == n }
}

func (m *mesh) dismissal(by string, r reports.Report) reports.Message {
	d, err := reports.Dismiss(m.org.Scope, m.org.Signer(by), r.Claim.ID())
	if err != nil {
		m.Fatal(err)
	}
	return reports.Message{Dismissals: []reports.Dismissal{d}}
}

func TestAReportOutlastsAPartitionAndACrash(t *testing.T) {
	m := newMesh(t, 3, 3)
	gateways, laptops := m.clinics(3, 3)
	nurse, stolen := laptops[0], laptops[1]
	m.run(time.Second, nil)
	for _, peer := range slices.Clone(nurse.links) {
		m.unlink(nurse, peer)
	}
	nurse.mustReport(stolen.name)
	m.run(time.Second, nil)
	nurse.crash()
	nurse.boot()
	m.link(nurse, gateways[0])
	m.await("the report to spread", 20*hop, every(holding(1), m.devices...))

	gateways[2].take(m.order(stolen.name))
	m.await("the removal to close it", time.Second, every(holding(0), gateways...))
	m.run(time.Second, nil) // for the order to reach the disk
	gateways[1].crash()
	gateways[1].boot()
	_ = gateways[1].Reports(gateways[1].time(), func(b *reports.Book) error {
		if held, _ := b.About(stolen.key); len(held) != 1 || len(b.Waiting()) != 0 {
			t.Errorf("after a restart it holds %v, and %v are open", held, b.Waiting())
		}
		return nil
	})
}

func TestADismissedReportDoesNotReturn(t *testing.T) {
	m := newMesh(t, 2, 3)
	gateways, laptops := m.clinics(2, 3)
	r, absent := laptops[0].mustReport(laptops[1].name), laptops[3]
	m.await("the report to spread", time.Second, every(holding(1), m.devices...))
	m.run(time.Second, nil)
	absent.crash()
	if err := gateways[0].hearReports(laptops[1], m.dismissal(laptops[1].name, r)); !errors.Is(err, wire.ErrForged) || !holding(1)(gateways[0]) {
		t.Fatalf("the reported device dismissed its own report: %v", err)
	}
	forged := m.dismissal(laptops[1].name, r)
	forged.Dismissals[0].Admin = m.org.Key("admin1")
	if err := gateways[0].hearReports(laptops[1], forged); !errors.Is(err, wire.ErrForged) {
		t.Fatalf("a forged dismissal: %v", err)
	}
	if err := gateways[0].hearReports(laptops[0], m.dismissal("admin1", r)); err != nil {
		t.Fatal(err)
	}
	m.run(time.Second, nil)
	absent.boot()
	m.link(absent, gateways[1])
	m.await("the device that was off to hear", time.Second, every(holding(0), m.devices...))
	if seen := gateways[1].saw(view.Dismissed); len(seen) != 1 {
		t.Errorf("the events are %v", seen)
	}
}

func TestAStolenDeviceCannotFloodTheAdmins(t *testing.T) {
	m := newMesh(t, 2, 3)
	gateways, laptops := m.clinics(2, 3)
	thief := laptops[0]
	m.run(time.Second, nil)
	sign := func(as string, c reports.Claim) reports.Message {
		r, err := reports.Sign(m.org.Scope, m.org.Signer(as), c)
		if err != nil {
			t.Fatal(err)
		}
		return reports.Message{Reports: []reports.Report{r}}
	}
	framed := sign(thief.name, reports.Claim{Device: laptops[1].key})
	framed.Reports[0].Claim.Reporter = laptops[2].key
	escapes := sign(thief.name, reports.Claim{Device: laptops[1].key})
	escapes.Reports[0].Claim.Reason = "\x1b[2J"
	for want, message := range map[error]reports.Message{
		wire.ErrForged: framed, wire.ErrMalformed: escapes, roster.ErrNotMember: sign("admin1", reports.Claim{Device: laptops[1].key}),
		wire.ErrOversized: {Reports: make([]reports.Report, 65)},
	} {
		if err := gateways[0].hearReports(thief, message); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	for i := range 50 {
		err := gateways[i%2].hearReports(thief, sign(thief.name, reports.Claim{Device: laptops[1].key, Time: int64(i)}))
		if m.run(time.Second, nil); (i >= reports.Quota) != errors.Is(err, reports.ErrQuota) {
			t.Fatalf("report %d: %v", i, err)
		}
	}
	laptops[3].mustReport(thief.name)
	m.await("an honest report to spread", time.Second, every(holding(reports.Quota+1), m.devices...))
	gateways[1].take(m.order(thief.name))
	m.await("the report on it to end", time.Second, every(holding(reports.Quota), gateways...))
	for _, r := range gateways[0].OpenReports() {
		desk := laptops[1]
		if err := desk.Reports(desk.time(), func(b *reports.Book) error { return b.Receive(desk.key, m.dismissal("admin1", r)) }); err != nil {
			t.Fatal(err)
		}
		desk.drain()
	}
	m.await("its own reports to be dismissed", time.Second, every(holding(0), append(gateways, laptops[1:]...)...))
	err := gateways[0].hearReports(thief, sign(thief.name, reports.Claim{Device: laptops[1].key, Time: 50}))
	if !errors.Is(err, wire.ErrBarred) || !holding(0)(gateways[0]) {
		t.Errorf("its next report gave %v", err)
	}
}

func TestAPeerThatWasBehindGetsTheReportLater(t *testing.T) {
	m := newMesh(t, 1, 2)
	behind := m.start(laptop(1, 1))
	m.org.Append(m.org.Add(newcomer("tablet")))
	ahead := m.start(gateway(1))
	ahead.mustReport("tablet")
	m.link(ahead, behind)
	m.await("the report", 5*time.Second, every(holding(1), behind))
	if behind.refusals[roster.ErrNotMember] == 0 {
		t.Error("it was never behind")
	}
	sent := 0
	m.tamper = func(_, _ *device, body []byte) []byte {
		if v, err := wire.Decode[replica.VoucherMessage](body[2:]); err == nil && v.Reports != nil {
			sent++
		}
		return body
	}
	if m.run(6*time.Hour, nil); sent > 24 {
		t.Errorf("one open report cost a link %d messages in six hours", sent)
	}
}

func TestAnInterruptedCatchUpReportsNoLoggedRemoval(t *testing.T) {
	m := newMesh(t, 2, 3)
	away, stolen := m.start(laptop(1, 1)), m.org.Key(laptop(1, 2))
	m.org.Append(m.org.Remove(laptop(1, 2)))
	m.inventory()
	m.org.Fill(300, 0)
	g := m.start(gateway(1))
	m.tamper = func(_, _ *device, body []byte) []byte {
		if away.view.IsBarred(stolen) {
			return nil
		}
		return body
	}
	m.link(away, g)
	m.await("the bar", time.Minute, func() bool { return away.view.IsBarred(stolen) })
	m.run(time.Second, nil)
	g.crash()
	away.crash()
	away.boot()
	if m.run(time.Minute, nil); away.atHead() || len(away.OpenReports()) > 0 {
		t.Errorf("it has caught up (%t), or reports %v", away.atHead(), away.OpenReports())
	}
}
