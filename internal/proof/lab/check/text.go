package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// CutOffs returns the times of the removals of stolen devices. Void ones count, since a collapse makes the slowest void.
func (f Figures) CutOffs() []time.Duration {
	var times []time.Duration
	for _, r := range f.Removals {
		if r.Stolen || !r.Void {
			times = append(times, r.Time)
		}
	}
	return times
}

// Measured counts the removals that are not void.
func (f Figures) Measured() (count int) {
	for _, r := range f.Removals {
		if !r.Void {
			count++
		}
	}
	return count
}

// Median returns the middle time, or the upper of two. There must be one.
func Median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

func millis(d time.Duration) string { return fmt.Sprintf("%.1f ms", d.Seconds()*1000) }

func spread(times []time.Duration) string {
	return fmt.Sprintf("median %s, worst %s, of %d", millis(Median(times)), millis(slices.Max(times)), len(times))
}

// String gives the verdicts, and then the figures.
func (r Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: seed %d, %d devices, %d machine(s)\n\n", r.Scenario, r.Seed, r.Devices, r.Machines)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, v := range r.Verdicts {
		switch v.Outcome {
		case Pass:
			fmt.Fprintf(table, "%s\t%s\t%d %s\n", v.Outcome, v.Promise, v.Cases, v.Of)
		case Untested:
			fmt.Fprintf(table, "%s\t%s\t-\n", v.Outcome, v.Promise)
		default:
			fmt.Fprintf(table, "%s\t%s\tbreaches: %d\n\t\t%s\n", v.Outcome, v.Promise, v.Breaches, strings.Join(v.Evidence, "\n\t\t"))
		}
	}
	for _, fault := range r.NotRun {
		fmt.Fprintf(table, "not run\t\t%s\n", fault)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(table, "note\t\t%s\n", note)
	}
	_ = table.Flush() // a strings.Builder never fails
	return text.String() + "\n" + tabulate(r.write)
}

func tabulate(write func(row)) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	write(func(name, format string, args ...any) {
		fmt.Fprintf(table, "%s\t%s\n", name, fmt.Sprintf(format, args...))
	})
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

type row func(name, format string, args ...any)

func (f Figures) write(row row) {
	if s := f.Start; len(s.Waits) > 0 {
		row("start", "last daemon at %.1f s, last lease at %.1f s; each waited %s", s.LastDaemon.Seconds(), s.LastLease.Seconds(), spread(s.Waits))
	}
	f.writeLoads(row)
	for _, name := range slices.Sorted(maps.Keys(f.Commands)) {
		row("qmesh "+name, "%s", spread(f.Commands[name]))
	}
	if f.Effort > 0 {
		row("admin effort", "at most %d command(s) by one admin for one change", f.Effort)
	}
	for _, size := range slices.Sorted(maps.Keys(f.Transfers)) {
		row(fmt.Sprintf("transfers of %d bytes", size), "%s", spread(f.Transfers[size]))
	}
	for _, x := range f.Windows {
		x.write(row)
	}
	for _, p := range f.Peaks {
		row(fmt.Sprintf("memory by sample %q", p.Label), "%s has had %d MiB resident, and has %d MiB (PSS)", p.Device, p.Bytes>>20, p.PSS>>20)
	}
	for _, c := range f.CatchUps {
		row("catch-up", "%s from %d behind: %s, %d entries verified", c.Device, c.Behind, millis(c.Time), c.Verified)
	}
	if len(f.Recoveries) > 0 {
		row("tunnels after a lapse", "%s", spread(f.Recoveries))
	}
	if len(f.Adds) > 0 {
		row("add", "%s", spread(f.Adds))
	}
	if len(f.Joins) > 0 {
		row("join", "%s", spread(f.Joins))
	}
	if len(f.Fetches) > 0 {
		row("  from its first piece", "%s", spread(f.Fetches))
	}
	if f.Probes.Sent > 0 {
		row("probes that no fault concerned", "%d sent, %d lost", f.Probes.Sent, f.Probes.Lost)
	}
	f.writeFaults(row)
	f.writeSlowest(row)
	f.writeCutOff(row)
}

func (f Figures) writeCutOff(row row) {
	var void, obedient, light, crossed, half, most []time.Duration
	var unfinished int
	for _, r := range f.Removals {
		if unfinished += r.Unfinished; !r.Stolen {
			obedient = append(obedient, r.Time)
		} else if r.Void {
			void = append(void, r.Time)
		} else if r.Light > 0 {
			light, crossed, half = append(light, r.Light), append(crossed, r.Crossed), append(half, Median(r.Each))
			most = append(most, r.Each[len(r.Each)*999/1000])
		}
	}
	if len(obedient) > 0 {
		row("removals with no thief", "%s", spread(obedient))
	}
	if len(void) > 0 {
		row("void removals", "%s; the stolen packets were not reaching everyone", spread(void))
	}
	if unfinished > 0 {
		row("unfinished", "%d times a connected device had not barred the key by the end", unfinished)
	}
	writeLaps(row, "a device", f.DeviceLaps)
	writeLaps(row, "a gateway", f.GatewayLaps)
	if len(f.Floor) > 0 {
		row("floor", "%s", spread(f.Floor))
	}
	if len(light) > 0 {
		row("light", "%s", spread(light))
		row("half the devices", "%s", spread(half))
		row("99.9% of the devices", "%s", spread(most))
		row("one device of every site", "%s", spread(crossed))
	}
	if times := f.CutOffs(); len(times) > 0 {
		row("cut-off", "%s", spread(times))
		if len(f.Floor) > 0 {
			row("cut-off over floor", "%.2f times", Median(times).Seconds()/Median(f.Floor).Seconds())
		}
	}
}

func (x Window) write(row row) {
	const mib = 1 << 20
	row(fmt.Sprintf("from sample %q", x.Label), "%.1f s, %d removals, %d handshakes counted at both ends, %d of %d probes lost",
		x.Length.Seconds(), x.Removals, x.Handshakes, x.Probes.Lost, x.Probes.Sent)
	row("  memory at its start (PSS)", "median %.1f MiB, worst %.1f MiB, worst voucher %.1f MiB",
		float64(x.PSS[len(x.PSS)/2])/mib, float64(slices.Max(x.PSS))/mib, float64(x.VoucherPSS)/mib)
	row("  busiest uplink", "%s, %.0f KB both ways", x.Uplink, float64(x.UplinkBytes)/1000)
	if x.Removals > 0 {
		row("  control bytes", "%.0f received for each removal, mean over non-vouchers", x.ControlBytes/float64(x.Removals))
	}
	if x.Idle {
		row("  idle traffic of an uplink", "worst %.1f MB a day", x.UplinkDaily/1e6)
	}
	if x.Idle && x.LoneDaily > 0 {
		row("  idle traffic of a lone device", "worst %.1f MB a day", x.LoneDaily/1e6)
	}
}
