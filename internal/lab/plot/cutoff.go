package plot

import (
	"fmt"
	"math"
	"slices"
	"time"

	"qmesh/internal/lab/check"
)

// CutOff draws, for each removal, the share of connected devices that had cut
// the key off by each moment. It returns nil if nobody was removed.
func CutOff(r check.Report) []byte {
	removals := slices.DeleteFunc(slices.Clone(r.Removals), func(r check.Removal) bool { return len(r.Each) == 0 })
	if len(removals) == 0 {
		return nil
	}
	const left, right, top, bottom = 70.0, width - 30.0, 90.0, 400.0
	least, most := math.Inf(1), 1.0
	for _, removal := range removals {
		least, most = min(least, millis(removal.Each[0])), max(most, millis(removal.Time))
	}
	least, most = math.Pow(10, math.Floor(math.Log10(least))), most*1.5
	x := func(ms float64) float64 {
		return left + (right-left)*min(math.Log(max(ms, least)/least)/math.Log(most/least), 1)
	}

	c := newCanvas(bottom+55, r.Scenario+": cut-off", fmt.Sprintf("%d devices. One curve for each of %d removals; void ones are orange.", r.Devices, len(removals)))
	steps(least, func(ms float64) bool {
		if ms <= most {
			c.line(faint, 1, 1, x(ms), top, x(ms), bottom)
			c.text(x(ms), bottom+17, "middle", fmt.Sprintf("%g", math.Round(ms*100)/100))
		}
		return ms <= most
	})
	for percent := 0.0; percent <= 100; percent += 25 {
		y := bottom - (bottom-top)*percent/100
		c.line(faint, 1, 1, left, y, right, y)
		c.text(left-8, y+4, "end", fmt.Sprintf("%.0f%%", percent))
	}
	c.text((left+right)/2, bottom+40, "middle", "milliseconds since the k-th signature (log scale), against the share of connected devices that have cut the key off")
	for _, removal := range removals {
		var points []float64
		n := len(removal.Each)
		for i := 0; i < n; i += max(1, min(n/200, (n-i)/4)) {
			at := x(millis(removal.Each[i]))
			points = append(points, at, bottom-(bottom-top)*float64(i)/float64(n), at, bottom-(bottom-top)*float64(i+1)/float64(n))
		}
		colour := blue
		if removal.Void {
			colour = orange
		}
		c.line(colour, 1.2, 0.55, points...)
	}
	mark := func(name, colour, anchor string, y float64, d time.Duration) {
		c.line(colour, 1.5, 1, x(millis(d)), y+4, x(millis(d)), bottom)
		c.text(x(millis(d)), y, anchor, fmt.Sprintf("%s %.1f ms", name, millis(d)))
	}
	if len(r.Floor) > 0 {
		mark("floor", green, "end", top-8, check.Median(r.Floor))
	}
	if times := r.CutOffs(); len(times) > 0 {
		mark("median", ink, "end", top-22, check.Median(times))
		mark("worst", red, "end", top-36, slices.Max(times))
	}
	return c.finish()
}

func millis(d time.Duration) float64 { return max(d.Seconds()*1000, 0.01) }
