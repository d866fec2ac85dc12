package check

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A Window is what happened between one labelled sample of the devices and the next.
type Window struct {
	// Label is that of the sample that opens it.
	Label    string        `json:"label"`
	Length   time.Duration `json:"length"`
	Removals int           `json:"removals"`
	Probes   Probes        `json:"probes"`
	// Handshakes sums the devices' counters, so it counts each at both ends.
	Handshakes uint64 `json:"handshakes"`
	// ControlBytes is the mean that a non-voucher received, and Bytes the mean of its IP bytes both ways.
	ControlBytes float64 `json:"control_bytes"`
	Bytes        float64 `json:"bytes"`
	// Idle is true if there was no traffic, change or fault.
	Idle bool `json:"idle"`
	// LoneDaily and UplinkDaily are the most IP bytes, scaled to a day, of a
	// device that is alone at its site and of a larger site's uplink.
	LoneDaily   float64 `json:"lone_daily"`
	UplinkDaily float64 `json:"uplink_daily"`
	// UplinkBytes is the most that crossed one uplink, and Uplink that site.
	UplinkBytes uint64 `json:"uplink_bytes"`
	Uplink      string `json:"uplink"`
	// PSS is that of each non-voucher at the start, in rising order, and VoucherPSS the largest voucher's.
	PSS        []uint64 `json:"-"`
	VoucherPSS uint64   `json:"voucher_pss"`

	during period
}

func (w *world) windows() []Window {
	var labels []string
	samples := map[string]map[string]*record.Event{}
	for _, e := range w.events[record.Sampled] {
		if samples[e.Sample.Label] == nil {
			labels, samples[e.Sample.Label] = append(labels, e.Sample.Label), map[string]*record.Event{}
		}
		samples[e.Sample.Label][e.Device] = e
	}
	var windows []Window
	for i := 1; i < len(labels); i++ {
		if window, ok := w.window(samples[labels[i-1]], samples[labels[i]]); ok {
			window.Label = labels[i-1]
			windows = append(windows, window)
		}
	}
	return windows
}

// telling returns the final samples, and of the others enough to find the same windows: each label's first,
// and the pairs that begin or end a window first, among vouchers and among the others.
func (w *world) telling() (needed []*record.Event) {
	type edge struct {
		from, to       string
		end, byVoucher bool
	}
	first, last := map[edge][]*record.Event{}, map[*device]*record.Event{}
	for _, b := range w.events[record.Sampled] {
		d, label := w.byName[b.Device], edge{to: b.Sample.Label, end: true}
		if first[label] == nil || b.Sample.Label == record.Final {
			first[label], needed = []*record.Event{}, append(needed, b)
		}
		if a := last[d]; d != nil && a != nil && d.ranBetween(a, b) {
			for i, end := range []bool{false, true} {
				key, pair := edge{a.Sample.Label, b.Sample.Label, end, d.Voucher}, []*record.Event{a, b}
				if len(first[key]) == 0 || pair[i].At < first[key][i].At {
					first[key] = pair
				}
			}
		}
		last[d] = b
	}
	return slices.Concat(append(slices.Collect(maps.Values(first)), needed)...)
}

func (d *device) ranBetween(a, b *record.Event) bool {
	return a.At < b.At && !d.down.touch(period{a.At, b.At}) && b.At <= min(d.stolen, d.leaving)
}

// window compares the devices that ran from one sample to the other.
func (w *world) window(before, after map[string]*record.Event) (Window, bool) {
	sizes := map[string]int{}
	for _, d := range w.devices {
		sizes[d.Site]++
	}
	x := Window{during: period{forever, forever}}
	for _, d := range w.devices {
		a, b := before[d.Name], after[d.Name]
		if a == nil || b == nil || !d.ranBetween(a, b) {
			continue
		}
		x.during = period{min(x.during.from, a.At), min(x.during.to, b.At)}
		x.Handshakes += b.Sample.Handshakes - a.Sample.Handshakes
		if crossed := b.Sample.UplinkBytes - a.Sample.UplinkBytes; crossed >= x.UplinkBytes {
			x.UplinkBytes, x.Uplink = crossed, d.Site
		}
		daily := float64(24*time.Hour) / float64(b.At-a.At)
		if sizes[d.Site] == 1 && !d.Voucher {
			x.LoneDaily = max(x.LoneDaily, daily*float64(b.Sample.Bytes-a.Sample.Bytes))
		} else {
			x.UplinkDaily = max(x.UplinkDaily, daily*float64(b.Sample.UplinkBytes-a.Sample.UplinkBytes))
		}
		if d.Voucher {
			x.VoucherPSS = max(x.VoucherPSS, a.Sample.PSS)
			continue
		}
		x.PSS = append(x.PSS, a.Sample.PSS)
		x.ControlBytes += float64(b.Sample.ControlBytes - a.Sample.ControlBytes)
		x.Bytes += float64(b.Sample.Bytes - a.Sample.Bytes)
	}
	if len(x.PSS) == 0 {
		return x, false
	}
	slices.Sort(x.PSS)
	x.Length, x.ControlBytes, x.Bytes = x.during.length(), x.ControlBytes/float64(len(x.PSS)), x.Bytes/float64(len(x.PSS))
	for _, d := range w.devices {
		if x.during.from <= d.leaving && d.leaving < x.during.to {
			x.Removals++
		}
	}
	busy := func(e *record.Event) bool {
		return e.At > x.during.from && (e.At < x.during.to || e.Span != nil && e.Span.FirstSent < x.during.to)
	}
	x.Idle = !slices.ContainsFunc([]record.Kind{record.Sent, record.Transferred, record.Ran, record.Faulted}, func(kind record.Kind) bool {
		return slices.ContainsFunc(w.events[kind], busy)
	})
	return x, true
}
