package membership

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// One device stays on an old secret throughout, because it never asks for
// news. With QMESH_LONG set, the removals go on past WireGuard's
// rekey at 120 s and expiry at 180 s.
func TestRemovalsRotateTheSecretAndDisturbNoTunnel(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, traffic: [{kind: pairs, from: [clinic1, clinic2, clinic3], every: 20ms}],
		sites: [{name: clinic, count: 3, devices: 4, networks: [flat]}, {name: spare, devices: 22, networks: [flat]}]}`)
	l.Remove("spare-21")
	l.WaitStatus("the first secret spreads", 10*time.Second, func(s api.Status) bool { return s.SecretEpoch == 1 }, "all", "!spare-21")
	const laggard = "clinic3-3"
	l.Fault(scenario.Withhold, laggard)
	l.Fault(scenario.Stop, laggard)
	l.Fault(scenario.Start, laggard)
	users, gap := l.Select("clinic1", "clinic2", "clinic3"), time.Second
	if os.Getenv("QMESH_LONG") != "" {
		gap = 48 * time.Second
	}
	handshakes := func() (n uint64) {
		for _, device := range users {
			n += l.Status(device).Counters.Handshakes
		}
		return n
	}
	for _, device := range l.Select("clinic1", "clinic2", "clinic3", "!"+laggard) {
		rig.WantTunnel(t, l, device, laggard)
	}
	time.Sleep(3 * time.Second)
	before, began := handshakes(), record.Now()
	for burst := range 4 {
		time.Sleep(gap)
		for i := range 5 {
			l.Remove(fmt.Sprint("spare-", 1+5*burst+i))
		}
	}
	l.WaitStatus("the last secret spreads", 10*time.Second, func(s api.Status) bool { return s.SecretEpoch == 21 }, "clinic1", "clinic2", "clinic3", "!"+laggard)
	if epoch := l.Status(laggard).SecretEpoch; epoch != 1 {
		t.Errorf("the device that should be behind holds secret %d", epoch)
	}
	ended, made := record.Now(), handshakes()-before
	time.Sleep(time.Second)

	// Each pair rekeys once in 120 s, and both ends count that.
	pairs := uint64(len(users) * (len(users) - 1) / 2)
	if want := 2 * pairs * uint64(ended.Sub(began)/(2*time.Minute)); made != want {
		t.Errorf("%d handshakes in %v, and %d are routine", made, ended.Sub(began), want)
	}
	for i := 1; i <= 20; i++ {
		if epoch := l.Status(fmt.Sprint("spare-", i)).SecretEpoch; epoch > uint64(i) {
			t.Errorf("the device removed at secret %d holds secret %d", i+1, epoch)
		}
	}
	l.Finish(check.Tunnels, check.CutOff)
	t.Logf("%d handshakes in %v; %d probes, none lost", made, ended.Sub(began), wantNoLoss(t, l, users, began, ended))
}

// wantNoLoss checks that the probes heard in a period have no gap in their numbers, and counts them.
func wantNoLoss(t *testing.T, l *labtest.Lab, devices []string, from, to record.Time) (probes uint64) {
	t.Helper()
	for _, device := range devices {
		spans := map[string][]*record.Span{}
		for _, e := range l.Events(device) {
			if e.Kind == record.Heard && e.Span.LastSent > from && e.Span.FirstSent < to {
				spans[e.Peer] = append(spans[e.Peer], e.Span)
			}
		}
		for peer, heard := range spans {
			first, last, n := heard[0].First, heard[0].Last, uint64(0)
			for _, s := range heard {
				first, last, n = min(first, s.First), max(last, s.Last), n+s.Count()
			}
			if probes += n; n != last-first+1 {
				t.Errorf("%s heard %d of %d probes from %s", device, n, last-first+1, peer)
			}
		}
	}
	if probes == 0 {
		t.Error("no probe was heard")
	}
	return probes
}

func TestReceiptsShowWhoHasBarredAKeyAndWhoMayNot(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 30s, sites: [{name: clinic, count: 10, devices: 3}]}`)
	l.Fault(scenario.Partition, "clinic9")
	l.Fault(scenario.Kill, "clinic8-gateway")
	l.Fault(scenario.Lie, "clinic7-gateway")
	rig.RemoveAt(l, "clinic1-1", "clinic2-1")
	missing := l.Select("clinic7-gateway", "clinic8-gateway", "clinic9")
	slices.Sort(missing)
	service := l.Service("clinic1-1")
	defer service.Close()
	var r api.Receipts
	l.Wait("every connected device signs", 25*time.Second, func() bool {
		var err error
		if r, err = service.Receipts(t.Context(), "clinic2-1"); err != nil {
			t.Fatal(err)
		}
		// The liar may or may not sign its own.
		return !slices.ContainsFunc(r.Missing, func(name string) bool { return !slices.Contains(missing, name) })
	})
	silent := []string{"clinic7", "clinic8", "clinic9"} // a gateway that has not signed may still serve the thief
	if !slices.Contains(r.Missing, "clinic7-gateway") {
		silent = silent[1:]
	}
	if !slices.Equal(r.Unheard, silent) || len(r.Missing) < len(missing)-1 || r.LeasesEnd.IsZero() || time.Until(r.LeasesEnd) > 30*time.Second {
		t.Fatalf("receipts: %+v", r)
	}
	if out := l.Try("clinic1-1", "receipts", "clinic2-1").Stdout; !strings.Contains(out, "clinic9") {
		t.Errorf("the command does not name the unheard site:\n%s", out)
	}
	time.Sleep(time.Until(r.LeasesEnd))
	for _, device := range l.Select("clinic9") {
		if !leaseLapsed(l.Status(device)) {
			t.Errorf("%s is leased after the time that the receipts gave", device)
		}
	}
	l.Finish(check.CutOff)
}

// BenchmarkSeal times adds from the first voucher's saving to a quorum's and to
// the last one's accepting, among 140 daemons with 100 ms round trips and 2% loss.
func BenchmarkSeal(b *testing.B) {
	l := labtest.Start(b, `{seed: 1, lease: 48h, sites: [{name: clinic, count: 140, devices: 1, uplink: {delay: 25ms, loss: 0.01}},
		{name: spare, devices: 100, no_gateway: true}], devices: [{on: spare, off: true}]}`)
	var half, all []time.Duration
	for i := 1; b.Loop(); i++ {
		position := l.Status("clinic1-gateway").Position + 1
		rig.RemoveAt(l, "clinic1-gateway", fmt.Sprint("spare-", i))
		l.WaitStatus("it is accepted", 30*time.Second, func(s api.Status) bool { return s.Durable >= position }, "clinic1-gateway")
		time.Sleep(3 * time.Second)
		at := map[record.Kind][]record.Time{}
		for _, voucher := range l.Select("vouchers") {
			for _, e := range l.Events(voucher) {
				if e.Position == position {
					at[e.Kind] = append(at[e.Kind], e.At)
				}
			}
		}
		saved, accepted := slices.Sorted(slices.Values(at[record.Saved])), slices.Sorted(slices.Values(at[record.Accepted]))
		if len(saved) < 74 || len(accepted) != 140 {
			b.Fatalf("%d saved and %d accepted", len(saved), len(accepted))
		}
		half, all = append(half, saved[73].Sub(saved[0])), append(all, accepted[139].Sub(saved[0]))
	}
	b.Logf("saved at a quorum: %v\naccepted at all: %v", half, all)
	slices.Sort(half)
	slices.Sort(all)
	b.ReportMetric(half[len(half)/2].Seconds()*1000, "ms-to-quorum-saved")
	b.ReportMetric(all[len(all)/2].Seconds()*1000, "ms-to-all-accepted")
	b.ReportMetric(all[len(all)-1].Seconds()*1000, "ms-worst")
}
