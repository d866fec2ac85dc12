// Package plot draws a run as SVG: its timeline, and the distribution of its cut-off times.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"strings"

	"qmesh/internal/proof/lab/check"
)

// The colours can be told apart with any common colour blindness.
const (
	ink    = "#1f2933"
	faint  = "#d9dee3"
	grey   = "#8a949e"
	blue   = "#0072b2"
	green  = "#009e73"
	orange = "#e69f00"
	red    = "#d55e00"
	purple = "#cc79a7"
)

const width = 960

// A canvas is an SVG file in the making.
type canvas struct{ bytes.Buffer }

func newCanvas(height float64, title, subtitle string) *canvas {
	c := new(canvas)
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" width="%[1]d" height="%.0[2]f" font-family="sans-serif" font-size="12" fill="%s">`+"\n", width, height, ink)
	c.box(0, 0, width, height, "white")
	fmt.Fprintf(c, `<text x="20" y="28" font-size="16" font-weight="bold">%s</text>`+"\n", html.EscapeString(title))
	c.text(20, 47, "start", subtitle)
	return c
}

func (c *canvas) box(x, y, w, h float64, colour string) {
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s" shape-rendering="crispEdges"/>`+"\n", x, y, w, h, colour)
}

func (c *canvas) text(x, y float64, anchor, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (c *canvas) heading(x, y float64, anchor, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" font-weight="bold">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

// caption says which run a picture shows, and how it went.
func caption(r check.Report) string {
	var failed []string
	for _, v := range r.Verdicts {
		if v.Outcome == check.Fail {
			failed = append(failed, string(v.Promise))
		}
	}
	outcome := "No verdict failed."
	if len(failed) > 0 {
		outcome = "FAILED: " + strings.Join(failed, ", ") + "."
	}
	return fmt.Sprintf("%d devices, seed %d. %s", r.Devices, r.Seed, outcome)
}

// line joins points, given as x, y, x, y and so on.
func (c *canvas) line(colour string, thickness, opacity float64, points ...float64) {
	fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="%.1f" opacity="%.2f" points="`, colour, thickness, opacity)
	for _, v := range points {
		fmt.Fprintf(c, "%.1f ", v)
	}
	c.WriteString("\"/>\n")
}

func (c *canvas) finish() []byte { return append(c.Bytes(), "</svg>\n"...) }

// steps calls f with 1, 2 and 5 times each power of ten from least up, until it returns false.
func steps(least float64, f func(float64) bool) {
	for power := least; f(power) && f(2*power) && f(5*power); {
		power *= 10
	}
}
