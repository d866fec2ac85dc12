// Package metrics writes a device's status in Prometheus's text format. It
// keeps no state: each scrape reads one status. It writes the format itself,
// because merely linking the client library costs every daemon memory.
package metrics

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/device/api"
)

// Handler serves GET /metrics. The page holds counts and the names of sites and delegates, and no key or address.
func Handler(svc api.Service) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		s, err := svc.Status(r.Context())
		if err != nil {
			http.Error(w, "no status", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = w.Write(Format(&s)) // a scraper that has gone needs no answer
	})
	return mux
}

const runningHelp = "1 if the daemon is running."

// Unanswered returns all that is known of a device that gives no status, so that an alert can fire.
func Unanswered() []byte {
	var p page
	p.gauge("running", runningHelp, 0)
	return p.Bytes()
}

// Format returns the metrics of one status.
func Format(s *api.Status) []byte {
	var p page
	p.family("build_info", "gauge", "Always 1. The version is the daemon's, and empty if none is running.")
	p.sample("build_info", 1, label("version", s.Version))
	p.gauge("running", runningHelp, flag(s.Running))
	p.gauge("member", "1 if this device is a current member.", flag(s.Member))
	p.gauge("removed", "1 if this device has learnt of its own removal.", flag(s.Removed))
	p.gauge("voucher", "1 if this device is a voucher.", flag(s.Voucher))
	p.gauge("warnings", "Warnings that qmesh status shows.", float64(len(s.Warnings)))
	p.gauge("failing_webhooks", "Webhooks that cannot be read or posted to, so that an admin would not hear of a theft.", float64(s.FailingWebhooks))

	p.gauge("log_position", "The accepted position.", float64(s.Position))
	p.gauge("log_lag_entries", "How far ahead the furthest peer claims to be.", ahead(s.Heard, s.Position))
	p.gauge("log_unsealed_entries", "Saved entries that no seal covers yet.", ahead(s.Saved, s.Position))
	p.gauge("log_unsynced_entries", "Accepted entries that are not on disk yet.", ahead(s.Position, s.Durable))
	p.gauge("log_frozen", "1 while proof of double-signing freezes the log.", flag(s.Frozen))
	p.gauge("log_forked", "1 while a voucher's accepted log differs from this device's.", flag(s.Forked))
	p.gauge("waiting_changes", "Changes that wait for admins.", float64(s.Waiting))
	p.gauge("waiting_removals", "Devices whose removal waits for more admins.", float64(len(s.Removing)))
	p.gauge("reported_devices", "Devices that a member has asked the admins to remove.", float64(len(s.Reported)))
	p.gauge("quarantined_devices", "Devices suspended while their removals wait for a quorum.", float64(len(s.Quarantined)))
	p.gauge("unlogged_removals", "Devices cut off by an order and still in the accepted log.", float64(len(s.Barred)))
	p.gauge("members", "Current members.", float64(s.Members))
	p.gauge("secret_epoch", "The position at which the newest group secret held was made.", float64(s.SecretEpoch))

	p.gauge("lease_valid", "1 while the lease is valid.", flag(s.Lease == api.LeaseValid))
	p.gauge("lease_remaining_seconds", "Time until the lease lapses.", s.LeaseLeft)
	p.gauge("lease_length_seconds", "The length of a fresh lease.", s.LeaseLength)
	p.gauge("vouchers", "Vouchers in the accepted log.", float64(s.Thresholds.V))
	p.gauge("voucher_quorum", "Vouchers that a seal needs.", float64(s.Thresholds.Q))

	p.gauge("cut_off", "1 if this voucher cannot hear most others, so that they all seem dark.", flag(s.CutOff))
	p.sites(s.Sites)
	p.delegations(s.Delegations)

	c := &s.Counters
	p.gauge("unheard_seconds", "How long the device has been cut off from news of removals, or 0 if it is in touch.", s.Unheard)
	p.gauge("links", "Standing links to neighbours.", float64(len(s.Links)))
	p.gauge("tunnels", "Tunnels in use.", float64(c.Tunnels))
	p.counter("handshakes_total", "WireGuard handshakes.", c.Handshakes)
	p.counter("entries_verified_total", "Log entries verified.", c.EntriesVerified)
	p.counters("control_bytes_total", "Bytes of sync messages.", "direction", inOut(c.ControlBytesIn, c.ControlBytesOut))
	p.counters("tunnel_bytes_total", "Bytes through tunnels.", "direction", inOut(c.BytesIn, c.BytesOut))
	p.counters("tunnel_packets_total", "Packets through tunnels.", "direction", inOut(c.PacketsIn, c.PacketsOut))
	p.repairs(s)
	p.counters("dropped_packets_total", "Packets that the gate dropped.", "reason", c.Drops)
	p.counters("refusals_total", "Signed objects and messages refused.", "reason", c.Refusals)
	return p.Bytes()
}

func (p *page) repairs(s *api.Status) {
	r := s.Counters.Repairs
	p.counter("far_packets_total", "Packets of bulk data that far devices sent here.", r.Expected)
	p.counter("lost_packets_total", "Those that did not arrive.", r.Lost)
	p.counter("repaired_packets_total", "Those of them that were made good.", r.Repaired)
	p.counters("repair_packets_sent_total", "Packets sent to make good a path's losses.", "kind", map[string]uint64{"repeat": r.Repeats, "parity": r.Parity})
	p.family("path_loss_ratio", "gauge", "The share of a far device's packets that its path has lately lost, congestion aside.")
	for _, loss := range s.Losses {
		p.sample("path_loss_ratio", loss.Share, label("device", loss.Device))
	}
}

func (p *page) delegations(all []api.Delegation) {
	each := func(name, help string, value func(api.Delegation) float64) {
		p.family(name, "gauge", help)
		for _, g := range all {
			p.sample(name, value(g), label("delegate", g.Name))
		}
	}
	each("delegation_remaining_seconds", "Time until the delegation ends. It is negative afterwards.", func(g api.Delegation) float64 { return g.Left })
	each("delegation_remaining_uses", "Devices that the delegate may still change.", func(g api.Delegation) float64 { return float64(g.UsesLeft) })
	each("delegation_uses", "Devices that the delegate may change in all.", func(g api.Delegation) float64 { return float64(g.Uses) })
}

func flag(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func ahead(a, b uint64) float64 { return float64(a - min(a, b)) }

func inOut(in, out uint64) map[string]uint64 { return map[string]uint64{"in": in, "out": out} }

type page struct{ bytes.Buffer }

func (p *page) family(name, kind, help string) {
	fmt.Fprintf(p, "# HELP qmesh_%[1]s %[3]s\n# TYPE qmesh_%[1]s %[2]s\n", name, kind, help)
}

var escaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func label(name, value string) string { return name + `="` + escaper.Replace(value) + `"` }

func (p *page) sample(name string, value float64, labels ...string) {
	fmt.Fprintf(p, "qmesh_%s{%s} %s\n", name, strings.Join(labels, ","), strconv.FormatFloat(value, 'f', -1, 64))
}

func (p *page) gauge(name, help string, value float64) {
	p.family(name, "gauge", help)
	fmt.Fprintf(p, "qmesh_%s %s\n", name, strconv.FormatFloat(value, 'f', -1, 64))
}

func (p *page) counter(name, help string, n uint64) {
	p.family(name, "counter", help)
	fmt.Fprintf(p, "qmesh_%s %d\n", name, n)
}

func (p *page) counters(name, help, by string, counts map[string]uint64) {
	p.family(name, "counter", help)
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		p.sample(name, float64(counts[value]), label(by, value))
	}
}
