package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

const (
	plotHeight = 200.0
	// The rows of a chart of polls share this height, down to a hair each.
	rowsHeight, tallestRow = 480.0, 14.0
)

// A figure is one chart on the page.
type figure struct {
	Title  string
	Legend []legend
	Chart  template.HTML
}

type legend struct{ Class, Name string }

// WritePage writes the report as one HTML file that needs nothing else.
func (r *Report) WritePage(w io.Writer) error {
	var summary strings.Builder
	if err := r.WriteSummary(&summary); err != nil {
		return err
	}
	end := 1.0
	for _, p := range r.judgement.Polls {
		end = max(end, p.Closes+1)
		if p.Tally != nil {
			end = max(end, p.Tally.At+1)
		}
	}
	return page.Execute(w, map[string]any{
		"Report":  r,
		"Summary": strings.TrimSpace(summary.String()),
		"Figures": []figure{r.faultRows(end), r.pollRows(end), r.receiptPlot(end), r.cpuPlot(end), r.openPlot(), r.tallyRows()},
	})
}

// faultRows gives a row to each of the workload's faults, with all of its repeats.
func (r *Report) faultRows(end float64) figure {
	names := map[string]string{}
	for _, s := range r.judgement.Strikes {
		names[s.ID] = fmt.Sprintf("%s %s", s.Do, s.Target)
	}
	rows := map[string][]history.Fault{}
	for _, fault := range r.history.Faults {
		if name, planned := names[fault.ID]; planned && len(fault.Nodes) > 0 {
			rows[name] = append(rows[name], fault)
		} else if len(fault.Nodes) > 0 {
			name = fmt.Sprintf("%s (other)", fault.Do)
			rows[name] = append(rows[name], fault)
		}
	}
	const row = tallestRow + 4
	c := newChart(row*float64(len(rows)+1), 0, end, 0)
	c.label(marginTop+tallestRow/2, "ledger's quorum")
	for _, span := range r.judgement.Quorum {
		c.bar("c2", span.From, span.To, marginTop, tallestRow, "by the fault log, the ledger had a quorum")
	}
	for i, name := range slices.Sorted(maps.Keys(rows)) {
		y := marginTop + row*float64(i+1)
		c.label(y+tallestRow/2, name)
		for _, fault := range rows[name] {
			tip := fmt.Sprintf("%.2f s: %d nodes: %.200s", fault.From, len(fault.Nodes), strings.Join(fault.Nodes, " "))
			c.bar("bad faint", fault.From, valueOr(fault.To, end), y, tallestRow, tip)
			c.bar("bad", fault.From, fault.From, y, tallestRow, tip)
		}
	}
	return figure{Title: "Faults", Chart: c.html()}
}

func valueOr(t *float64, otherwise float64) float64 {
	if t == nil {
		return otherwise
	}
	return *t
}

// rows returns a chart with n rows, and the height of each.
func rows(n int, from, to float64) (c *chart, row float64) {
	row = min(tallestRow, rowsHeight/float64(max(n, 1)))
	return newChart(row*float64(n), from, to, 0), row
}

func (r *Report) pollRows(end float64) figure {
	c, row := rows(len(r.judgement.Polls), 0, end)
	labelEvery := int(math.Ceil(tallestRow / row))
	for i, p := range r.judgement.Polls {
		y := marginTop + row*float64(i)
		if i%labelEvery == 0 {
			c.label(y+row/2, fmt.Sprintf("poll %d", i))
		}
		if p.Record != nil {
			drawStages(c, p, y, row*0.85, end)
		}
	}
	return figure{"The polls' stages", []legend{{"c0", "drawing and making the key"}, {"calm", "voting"}, {"c1", "decrypting, until verified"}, {"bad", "the stage that failed"}}, c.html()}
}

func drawStages(c *chart, p *check.Poll, y, height, end float64) {
	record := p.Record
	if end = valueOr(record.Ended, end); p.Tally != nil {
		end = p.Tally.At
	}
	tip := fmt.Sprintf("poll %d, job %d: %s %s, %d ballots", p.Index, record.Job, record.Stage, record.Failure, record.Ballots)
	classes, times := []string{"c0"}, []float64{record.Requested}
	if record.Keyed != nil {
		classes, times = append(classes, "calm", "c1"), append(times, *record.Keyed, p.Closes)
	}
	if times = append(times, end); !p.Complete() {
		classes[len(classes)-1] = "bad"
	}
	for i, class := range classes {
		c.bar(class, times[i], times[i+1], y, height, tip)
	}
}

func (r *Report) tallyRows() figure {
	c, row := rows(len(r.tallies), 0, max(r.TallyWait.Max, 0.01)*1.02)
	for i, t := range r.tallies {
		y, at := marginTop+row*float64(i), 0.0
		if i%int(math.Ceil(tallestRow/row)) == 0 {
			c.label(y+row/2, fmt.Sprintf("poll %d", t.Poll))
		}
		tip := fmt.Sprintf("poll %d: %.3f s %s", t.Poll, t.Wait, strings.Join(t.Struck, ", "))
		for step, seconds := range []float64{t.Seal + t.Close, t.FirstShare, t.Threshold, t.Publish, t.Verify} {
			c.bar(fmt.Sprintf("c%d", step), at, at+seconds, y, row*0.85, tip)
			at += seconds
		}
	}
	return figure{"Tally wait from the closing time, the worst poll first", []legend{
		{"c0", "to the seal"}, {"c1", "to the first share"}, {"c2", "to the threshold"}, {"c3", "to publishing"}, {"c4", "to the observer's check"},
	}, c.html()}
}

func (r *Report) openPlot() figure {
	var waits []point
	last := 1.0
	for _, p := range r.judgement.Polls {
		if p.Opened != nil {
			waits, last = append(waits, point{p.Requested, p.Opened.At - p.Requested}), max(last, p.Requested)
		}
	}
	c := newChart(plotHeight, 0, last*1.05, highest(waits))
	c.dots("c0", waits)
	return figure{Title: "Seconds from request to key, by the time of the request", Chart: c.html()}
}

func (r *Report) receiptPlot(end float64) figure {
	width := math.Ceil(end / 400)
	buckets := map[float64][]float64{}
	var lost []point
	for _, p := range r.judgement.Polls {
		for _, wait := range p.ReceiptWaits {
			if at := (math.Floor(wait.Due/width) + 0.5) * width; wait.Seconds < check.LostWait {
				buckets[at] = append(buckets[at], wait.Seconds)
			} else if len(lost) < 1000 {
				lost = append(lost, point{wait.Due, wait.Seconds})
			}
		}
	}
	var medians, worst []point
	for _, at := range slices.Sorted(maps.Keys(buckets)) {
		wait := waitOf(buckets[at])
		medians, worst = append(medians, point{at, wait.P50}), append(worst, point{at, wait.Max})
	}
	c := newChart(plotHeight, 0, end, highest(worst))
	c.line("c1", worst)
	c.line("c0", medians)
	c.dots("bad", lost)
	return figure{"Seconds to a receipt, by the time that the ballot was due", []legend{{"c0", "median"}, {"c1", "worst"}, {"bad", "never acknowledged"}}, c.html()}
}

func (r *Report) cpuPlot(end float64) figure {
	cores := map[string]map[float64]float64{} // by kind and second
	previous := map[string]history.Sample{}
	for _, sample := range r.history.Samples {
		before, ok := previous[sample.Part]
		if previous[sample.Part] = sample; !ok || sample.At-before.At < 0.5 {
			continue
		}
		for kind, cpu := range sample.CPU {
			if cores[kind] == nil {
				cores[kind] = map[float64]float64{}
			}
			cores[kind][math.Floor(before.At)+0.5] += (cpu - before.CPU[kind]) / (sample.At - before.At)
		}
	}
	series := make([][]point, len(r.kinds()))
	var legends []legend
	for i, kind := range r.kinds() {
		for _, at := range slices.Sorted(maps.Keys(cores[kind])) {
			series[i] = append(series[i], point{at, cores[kind][at]})
		}
		legends = append(legends, legend{fmt.Sprintf("c%d", i), kind})
	}
	c := newChart(plotHeight, 0, end, highest(series...))
	for i, points := range series {
		c.line(legends[i].Class, points)
	}
	return figure{"Cores in use", legends, c.html()}
}
