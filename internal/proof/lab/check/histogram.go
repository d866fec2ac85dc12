package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A cause is something that time went on.
type cause int

const (
	computing cause = iota
	// runnable is waiting for a core, which on a full machine is the lab's doing.
	runnable
	onWire
	// atDesk runs from the deciding signature to the desk's own bar.
	atDesk
	// waiting is what is left: for other devices, for a disk, or for a repeat after a loss.
	waiting
	causes
)

var causeNames = [causes]string{"computing", "waiting for a core", "wire", "at the desk", "other waiting"}

// Shares divides a time among its causes.
type Shares [causes]time.Duration

func (s *Shares) add(o Shares) {
	for i := range s {
		s[i] += o[i]
	}
}

// sharesOf gives what the known causes leave of a time to waiting. If they exceed it, as those of several threads can, it scales them down.
func sharesOf(took time.Duration, known Shares) Shares {
	var sum time.Duration
	for _, part := range known {
		sum += part
	}
	if sum <= took {
		known[waiting] += took - sum
		return known
	}
	for i := range known {
		known[i] = time.Duration(float64(known[i]) * float64(took) / float64(sum))
	}
	return known
}

// A Histogram holds times to within 2%, and adds up exactly across machines.
type Histogram map[int]Bin

// A Bin holds some times that are nearly equal. Light adds up the least that each could have been.
type Bin struct {
	Count       int
	Most, Light time.Duration
	Shares      Shares
}

func (h Histogram) note(took, light time.Duration, shares Shares) {
	took = max(took, 0)
	h.put(int(50*math.Log1p(float64(took))), Bin{1, took, light, shares})
}

func (h Histogram) put(i int, o Bin) {
	b := h[i]
	b.Count, b.Most, b.Light = b.Count+o.Count, max(b.Most, o.Most), b.Light+o.Light
	b.Shares.add(o.Shares)
	h[i] = b
}

func (h Histogram) add(o Histogram) {
	for i, b := range o {
		h.put(i, b)
	}
}

func (h Histogram) count() (n int) {
	for _, b := range h {
		n += b.Count
	}
	return n
}

// upTo sums the quickest bins, until they hold more than a part of all the times.
func (h Histogram) upTo(part float64) Bin {
	sum, wanted := Histogram{}, part*float64(h.count())
	for _, i := range slices.Sorted(maps.Keys(h)) {
		if sum.put(0, h[i]); float64(sum[0].Count) > wanted {
			break
		}
	}
	return sum[0]
}

func (h Histogram) quantiles() string {
	return fmt.Sprintf("half %s, 90%% %s, 99%% %s, last %s, of %d", brief(h.upTo(0.5).Most), brief(h.upTo(0.9).Most), brief(h.upTo(0.99).Most), brief(h.upTo(1).Most), h.count())
}

// String also gives the means of the quickest 90%.
func (h Histogram) String() string {
	most := h.upTo(0.9)
	var means []string
	for c, sum := range most.Shares {
		if sum > 0 {
			means = append(means, causeNames[c]+" "+brief(sum/time.Duration(most.Count)))
		}
	}
	if most.Light > 0 {
		means = append(means, "light is "+brief(most.Light/time.Duration(most.Count)))
	}
	if means == nil {
		return h.quantiles()
	}
	return h.quantiles() + "; up to 90%: " + strings.Join(means, ", ")
}

func histogramOf(times []time.Duration) Histogram {
	h := Histogram{}
	for _, took := range times {
		h.note(took, 0, Shares{})
	}
	return h
}

func brief(d time.Duration) string {
	switch {
	case d >= 2*time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d >= 10*time.Millisecond:
		return fmt.Sprintf("%.0f ms", d.Seconds()*1000)
	}
	return millis(d)
}
