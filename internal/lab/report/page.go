package report

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/text/jsonl"
)

// The names of the report's files in an output folder.
const (
	SummaryFile = "summary.json"
	PageFile    = "report.html"
)

//go:embed page.html
var pageText string

// The size of a chart's plot, which page.html also gives.
const plotWidth, plotHeight = 400, 100

// A chart is one or two lines over the time of the run.
type chart struct {
	Title, Note, Top, Bottom string
	Line, Uncoupled          string
}

// A bar is one row's mean wait, in percent of the longest of its kind.
type bar struct {
	Wait
	Width, UncoupledWidth float64
}

// Save writes the summary and the page into dir.
func (s *Summary) Save(dir string) error {
	return errors.Join(
		jsonl.Create(filepath.Join(dir, SummaryFile), func(w io.Writer) error {
			encoder := json.NewEncoder(w)
			encoder.SetIndent("", " ")
			return encoder.Encode(s)
		}),
		jsonl.Create(filepath.Join(dir, PageFile), s.writePage))
}

func (s *Summary) writePage(w io.Writer) error {
	return template.Must(template.New("page").Parse(pageText)).Execute(w, map[string]any{
		"Summary": s, "Half": s.Duration / 2, "Facts": s.facts(), "Charts": s.charts(), "Bars": s.bars(), "Tables": s.tables(),
	})
}

func (s *Summary) charts() (charts []chart) {
	for _, c := range s.Clusters {
		var uncoupled []float64
		if c.Uncoupled != nil {
			uncoupled = c.Uncoupled.OverTime
		}
		// A full cluster's differences show only on an axis that starts near its lowest point.
		bottom := min(math.Floor(slices.Min(slices.Concat(c.OverTime, uncoupled))*10)/10, 0.9)
		charts = append(charts, chart{
			Title: c.Name, Note: percent(c.Utilisation, 1) + " busy", Top: "100%", Bottom: percent(bottom, 0),
			Line: points(c.OverTime, bottom, 1), Uncoupled: points(uncoupled, bottom, 1),
		})
	}
	top := max(slices.Max(s.Queued), 1)
	return append(charts, chart{
		Title: "queue", Note: "jobs not yet started", Top: strconv.Itoa(top), Bottom: "0", Line: points(s.Queued, 0, float64(top)),
	})
}

func points[T int | float64](values []T, bottom, top float64) string {
	var out strings.Builder
	for i, v := range values {
		fmt.Fprintf(&out, "%.1f,%.1f ", plotWidth*(float64(i)+0.5)/steps, plotHeight*(top-float64(v))/(top-bottom))
	}
	return out.String()
}

// bars returns the rows of each kind that has jobs.
func (s *Summary) bars() (kinds [][]bar) {
	for rows := range slices.Chunk(s.Waits, len(groups)) {
		var bars []bar
		var longest Seconds
		for _, w := range rows {
			longest = max(longest, w.Wait.Mean)
			if w.Uncoupled != nil {
				longest = max(longest, w.Uncoupled.Mean)
			}
		}
		for _, w := range rows {
			b := bar{Wait: w, Width: math.Round(800*share(w.Wait.Mean, longest)) / 10}
			if w.Uncoupled != nil {
				b.UncoupledWidth = math.Round(800*share(w.Uncoupled.Mean, longest)) / 10
			}
			if w.Wait.Count > 0 {
				bars = append(bars, b)
			}
		}
		if bars != nil {
			kinds = append(kinds, bars)
		}
	}
	return kinds
}
