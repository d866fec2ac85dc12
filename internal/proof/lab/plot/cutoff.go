package plot

import (
	"fmt"
	"math"
	"slices"
	"time"

	"qmesh/internal/proof/lab/check"
)

// CutOff draws, for each removal, the share of connected devices that had cut
// the key off by each moment. It returns nil if nobody was removed.
func CutOff(r check.Report) []byte {
	removals := slices.DeleteFunc(slices.Clone(r.Removals), func(r check.Removal) bool { return len(r.Each) == 0 })
	if len(removals) == 0 {
		return nil
	}
	const left, right, top, bottom = 70.0, width - 30.0, 135.0, 445.0
	least, most := math.Inf(1), 1.0
	for _, removal := range removals {
		least, most = min(least, millis(removal.Each[0])), max(most, millis(removal.Time))
	}
	least, most = math.Pow(10, math.Floor(math.Log10(least))), most*1.5
	x := func(ms float64) float64 {
		return left + (right-left)*min(math.Log(max(ms, least)/least)/math.Log(most/least), 1)
	}

	c := newCanvas(bottom+55, r.Scenario+": cut-off", caption(r)+" Each curve is one removal, and ends at its last device.")
	c.heading(20, top-14, "start", "Connected devices that have cut the key off")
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
	c.text((left+right)/2, bottom+40, "middle", "milliseconds since the deciding signature (log scale)")
	kinds := map[kind]int{}
	for _, removal := range removals {
		var points []float64
		n := len(removal.Each)
		for i := 0; i < n; i += max(1, min(n/200, (n-i)/4)) {
			at := x(millis(removal.Each[i]))
			points = append(points, at, bottom-(bottom-top)*float64(i)/float64(n), at, bottom-(bottom-top)*float64(i+1)/float64(n))
		}
		k := kindOf(removal)
		kinds[k]++
		c.line(k.colour, 1.4, max(0.5, 1/math.Sqrt(float64(len(removals)))), points...)
	}
	y := 52.0
	for _, k := range []kind{measured, void, obedient} {
		if kinds[k] > 0 {
			y += 17
			c.line(k.colour, 2, 1, 20, y-4, 44, y-4)
			c.text(52, y, "start", fmt.Sprintf("%s: %d", k.name, kinds[k]))
		}
	}
	y = 52
	mark := func(name, colour string, d time.Duration) {
		y += 17
		at := x(millis(d))
		for _, ends := range [][4]float64{{at, top, at, bottom}, {right - 24, y - 4, right, y - 4}} {
			fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-width="1.5" stroke-dasharray="5 3"/>`+"\n", ends[0], ends[1], ends[2], ends[3], colour)
		}
		c.text(right-32, y, "end", fmt.Sprintf("%s %.1f ms", name, millis(d)))
	}
	if len(r.Floor) > 0 {
		mark("floor", green, check.Median(r.Floor))
	}
	if times := r.CutOffs(); len(times) > 0 {
		mark("last device: median", ink, check.Median(times))
		mark("worst", red, slices.Max(times))
	}
	return c.finish()
}

// A kind says how well a removal was measured.
type kind struct{ name, colour string }

var (
	measured = kind{"measured, with the key's packets getting through", blue}
	void     = kind{"void, as the thief's packets were not getting through beforehand", orange}
	obedient = kind{"not measured, as there was no thief", grey}
)

func kindOf(r check.Removal) kind {
	switch {
	case !r.Void:
		return measured
	case r.Stolen:
		return void
	default:
		return obedient
	}
}

func millis(d time.Duration) float64 { return max(d.Seconds()*1000, 0.01) }
