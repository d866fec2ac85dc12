//go:build linux

package swarm

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"qmesh/internal/base/lists"
)

func seconds(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) }
func gib(bytes uint64) float64       { return float64(bytes) / (1 << 30) }

func (s Spread) String() string {
	text := fmt.Sprintf("half %s, 99.9%% %s, last %s (%s)", seconds(s.Half), seconds(s.Most), seconds(s.Last), s.Slowest)
	if s.Lacked > 0 {
		text += fmt.Sprintf("; %d never", s.Lacked)
	}
	return text
}

// String gives the figures, and then the verdict.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d devices, as %d whole daemons and %d packs\n\n", r.Scenario, r.Devices, r.Whole, r.Packs)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "the run\t%s played in %v, with %.1f GiB; the latest timer was %v late\n", seconds(r.Played), r.Took.Round(time.Second), gib(r.Memory), r.Late)
	fmt.Fprintf(table, "leases\tafter the last start, at %s: %v\n", seconds(r.LastStart), r.Leases)
	if len(r.Hubs) > 0 {
		peaks, largest := lists.Map(r.Hubs, func(h Hub) uint64 { return h.Peak }), r.largestHub()
		slices.Sort(peaks)
		fmt.Fprintf(table, "%d hubs\tpeak memory: median %d MiB, most %d MiB (%s)\n", len(r.Hubs), peaks[len(peaks)/2]>>20, largest.Peak>>20, largest.Name)
	}
	for _, phase := range r.Phases {
		r.writePhase(table, phase)
	}
	fmt.Fprintln(table)
	for _, problem := range r.Problems {
		fmt.Fprintf(table, "FAIL\t%s\n", problem)
	}
	if len(r.Problems) == 0 {
		fmt.Fprintln(table, "pass")
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

func (r *Report) writePhase(table io.Writer, phase Phase) {
	fmt.Fprintf(table, "%q\tfrom %s to %s\n", phase.Label, seconds(phase.From), seconds(phase.Until))
	for _, m := range measures {
		if figures := phase.each(m); len(figures) > 0 && slices.Max(figures) > 0 {
			most := slices.Max(figures)
			fmt.Fprintf(table, "  a hub's %s\tmean %.*f, most %.*f (%s)\n", m.unit, m.decimals, mean(figures), m.decimals, most, r.Hubs[slices.Index(figures, most)].Name)
		}
	}
	for i, removal := range r.Removals {
		if removal.Phase == phase.Label {
			fmt.Fprintf(table, "  removal %d, of %d\tbarred: %v\n\taccepted: %v\n", i+1, removal.Keys, removal.Barred, removal.Accepted)
		}
	}
}

// WriteHubs writes CSV, with a row for each hub in each phase.
func (r *Report) WriteHubs(w io.Writer) error {
	rows := [][]string{append([]string{"hub", "peak MiB", "phase"}, lists.Map(measures, func(m measure) string { return m.unit })...)}
	for i, hub := range r.Hubs {
		for _, phase := range r.Phases {
			figures := lists.Map(measures, func(m measure) string { return fmt.Sprintf("%.*f", m.decimals, m.of(phase.Hubs[i], phase)) })
			rows = append(rows, append([]string{hub.Name, fmt.Sprint(hub.Peak >> 20), phase.Label}, figures...))
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
