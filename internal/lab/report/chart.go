package report

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"strconv"
	"strings"
)

// Every chart is as wide as the others, with the same margins, so that those
// that share a time axis line up.
const (
	chartWidth              = 1100.0
	marginLeft, marginRight = 150.0, 20.0
	marginTop, marginBottom = 10.0, 26.0
)

// An axis maps a range of values onto a range of pixels.
type axis struct{ from, to, near, far float64 }

func (a axis) at(value float64) float64 {
	share := (value - a.from) / max(a.to-a.from, 1e-9)
	return a.near + min(max(share, 0), 1)*(a.far-a.near)
}

// ticks returns some round values along the axis.
func (a axis) ticks(about float64) []float64 {
	rough := max(a.to-a.from, 1e-3) / about
	step := math.Pow(10, math.Floor(math.Log10(rough)))
	for _, factor := range []float64{2, 2.5, 2} {
		if step < rough {
			step *= factor
		}
	}
	var ticks []float64
	for i := math.Ceil(a.from / step); i*step <= a.to; i++ {
		ticks = append(ticks, i*step)
	}
	return ticks
}

// A chart is an SVG picture whose x is in seconds. Colours come from the classes
// in the page's style sheet.
type chart struct {
	svg    strings.Builder
	height float64
	x, y   axis
}

// newChart draws the axes. With a zero yMax, y is left to the caller, in pixels.
func newChart(plotHeight, xFrom, xTo, yMax float64) *chart {
	bottom := marginTop + plotHeight
	c := &chart{
		height: bottom + marginBottom,
		x:      axis{xFrom, xTo, marginLeft, chartWidth - marginRight},
		y:      axis{0, yMax, bottom, marginTop},
	}
	for _, tick := range c.x.ticks(12) {
		c.addf(`<path class="grid" d="M%.1f %.1fV%.1f"/>`, c.x.at(tick), marginTop, bottom)
		c.addf(`<text x="%.1f" y="%.1f" text-anchor="middle">%s s</text>`, c.x.at(tick), bottom+16, number(tick))
	}
	if yMax > 0 {
		for _, tick := range c.y.ticks(5) {
			c.addf(`<path class="grid" d="M%.1f %.1fH%.1f"/>`, c.x.near, c.y.at(tick), c.x.far)
			c.label(c.y.at(tick), number(tick))
		}
	}
	return c
}

func number(x float64) string { return strconv.FormatFloat(math.Round(x*1e4)/1e4+0, 'f', -1, 64) }

func (c *chart) addf(format string, args ...any) { fmt.Fprintf(&c.svg, format+"\n", args...) }

func (c *chart) label(y float64, text string) {
	c.addf(`<text x="%.1f" y="%.1f" text-anchor="end">%s</text>`, marginLeft-8, y+4, html.EscapeString(text))
}

// bar draws a span of time in a row that is given in pixels.
func (c *chart) bar(class string, from, to, y, height float64, tip string) {
	if to < c.x.from || from > c.x.to {
		return
	}
	c.addf(`<rect class="%s" x="%.1f" y="%.2f" width="%.1f" height="%.2f"><title>%s</title></rect>`,
		class, c.x.at(from), y, max(c.x.at(to)-c.x.at(from), 1), height, html.EscapeString(tip))
}

type point struct{ x, y float64 }

func (c *chart) line(class string, points []point) {
	c.addf(`<polyline class="line %s" points="`, class)
	for _, p := range points {
		fmt.Fprintf(&c.svg, "%.1f,%.1f ", c.x.at(p.x), c.y.at(p.y))
	}
	c.addf(`"/>`)
}

func (c *chart) dots(class string, points []point) {
	for _, p := range points {
		c.addf(`<circle class="%s" cx="%.1f" cy="%.1f" r="2.5"/>`, class, c.x.at(p.x), c.y.at(p.y))
	}
}

// html returns the picture. All text in it has been escaped.
func (c *chart) html() template.HTML {
	return template.HTML(fmt.Sprintf(`<svg viewBox="0 0 %.0f %.0f" role="img">%s</svg>`, chartWidth, c.height, &c.svg))
}

// highest returns a top for an axis that holds all the points.
func highest(series ...[]point) float64 {
	top := 1e-3
	for _, points := range series {
		for _, p := range points {
			top = max(top, p.y)
		}
	}
	return top * 1.08
}
