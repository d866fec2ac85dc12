package metrics

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"qmesh/internal/device/api"
)

const dashboard = "../../../packaging/grafana.json"

const awkward = "a \"quoted\\\" reason\nqmesh_member 7"

// scrape parses the page as Prometheus does. Its keys are "name" or "name/label".
func scrape(t *testing.T, s *api.Status) map[string]float64 {
	t.Helper()
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(Format(s)))
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, m := range family.GetMetric() {
			key := name
			for _, label := range m.GetLabel() {
				key += "/" + label.GetValue()
			}
			values[key] = m.GetGauge().GetValue() + m.GetCounter().GetValue()
		}
	}
	return values
}

func TestPrometheusReadsTheStatus(t *testing.T) {
	got := scrape(t, &api.Status{
		Version: "1.2", Member: true, Position: 25_000, Durable: 24_999, Heard: 25_007, Frozen: true, Forked: true,
		Lease: api.LeaseValid, LeaseLeft: 90.5,
		Sites: []api.Site{
			{Network: "a", Voucher: "a1", Health: "dark", Heard: new(120.0), Release: awkward}, {Network: "a", Voucher: "a2", Health: "dark"},
			{Network: "b", Health: "ok", Up: new(7)},
		},
		Counters:    api.Counters{BytesOut: 1 << 40, Refusals: map[string]uint64{awkward: 3}, Repairs: api.Repairs{Lost: 9, Repaired: 8, Parity: 40}},
		Delegations: []api.Delegation{{Name: "helpdesk", Left: -60, Uses: 600, UsesLeft: 7}},
		Losses:      []api.Loss{{Device: "scanner", Share: 0.01}},
	})
	for key, want := range map[string]float64{
		"qmesh_member": 1, "qmesh_log_position": 25_000, "qmesh_log_lag_entries": 7, "qmesh_log_unsealed_entries": 0,
		"qmesh_log_unsynced_entries": 1, "qmesh_log_frozen": 1, "qmesh_log_forked": 1, "qmesh_lease_remaining_seconds": 90.5,
		"qmesh_site_health/a/dark": 1, "qmesh_site_heard_seconds/a/a1": 120, "qmesh_site_devices_up/b": 7, "qmesh_site_release_info/a/a1/" + awkward: 1,
		"qmesh_lost_packets_total": 9, "qmesh_repaired_packets_total": 8, "qmesh_repair_packets_sent_total/parity": 40, "qmesh_path_loss_ratio/scanner": 0.01,
		"qmesh_delegation_remaining_seconds/helpdesk": -60, "qmesh_delegation_remaining_uses/helpdesk": 7,
		"qmesh_tunnel_bytes_total/out": 1 << 40, "qmesh_refusals_total/" + awkward: 3, "qmesh_build_info/1.2": 1,
	} {
		if value, ok := got[key]; !ok || value != want {
			t.Errorf("%s = %v (present: %v), want %v", key, value, ok, want)
		}
	}
}

func TestTheAlertsAndTheManualNameOnlyRealMetrics(t *testing.T) {
	page := Format(&api.Status{})
	for _, file := range []string{"../../../packaging/alerts.yml", dashboard, "../../../docs/guides/monitoring.md"} {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`qmesh_[a-z_]+`).FindAllString(string(text), -1) {
			if !bytes.Contains(page, []byte("# TYPE "+name+" ")) {
				t.Errorf("%s names %s, which does not exist", file, name)
			}
		}
	}
}

func TestTheAlertsFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml", "testdata/delegations_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestPrometheusParsesTheDashboardsQueries(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile(dashboard)
	if err := errors.Join(err, json.Unmarshal(text, &board)); err != nil || len(board.Panels) == 0 {
		t.Fatal(err)
	}
	rules, variables := "groups:\n- name: dashboard\n  rules:\n", strings.NewReplacer("$__rate_interval", "5m", "$instance", ".*")
	for i, panel := range board.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: panel%d_%d, expr: %q}\n", i, j, variables.Replace(target.Expr))
		}
	}
	check := exec.CommandContext(t.Context(), "promtool", "check", "rules", "/dev/stdin")
	check.Stdin = strings.NewReader(rules)
	if out, err := check.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
