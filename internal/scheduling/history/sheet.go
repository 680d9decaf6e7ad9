package history

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// mostLines bounds a sum's row to about 2 MB.
const mostLines = 1 << 16

// A line is one of a sheet's.
type line struct {
	heading
	jobs        int64
	nodeSeconds []float64
	// A page's line has job and at, and a sum's has sources.
	job     uint64
	at      float64
	sources uint64
}

// A heading is what the lines that are added up have in common.
type heading struct {
	owner    uint32
	clusters string
}

// linesOf yields the same line each time, with other contents.
func linesOf(s *rows.Sheet) iter.Seq[*line] {
	return func(yield func(*line) bool) {
		widths := make([]int, len(s.Clusters))
		for place, clusters := range s.Clusters {
			widths[place] = 1 + strings.Count(clusters, "+")
		}
		l, amounts := &line{}, s.NodeSeconds
		for i, place := range s.Places {
			l.heading, l.jobs = heading{s.Owners[i], s.Clusters[place]}, s.Jobs[i]
			l.nodeSeconds, amounts = amounts[:widths[place]], amounts[widths[place]:]
			if s.Sources != nil {
				l.sources = s.Sources[i]
			} else {
				l.job, l.at = l.job+uint64(s.JobSteps[i]), math.Float64frombits(math.Float64bits(l.at)+uint64(s.TimeSteps[i]))
			}
			if !yield(l) {
				return
			}
		}
	}
}

// A draft is a sheet that is being written.
type draft struct {
	*rows.Sheet
	placeOf map[string]uint32
}

func newDraft() draft {
	return draft{&rows.Sheet{First: math.Inf(1), FirstSubmitted: math.Inf(1), LowestJob: math.MaxUint64}, map[string]uint32{}}
}

func (d draft) cover(other *rows.Sheet) {
	d.First, d.Last, d.FirstSubmitted = min(d.First, other.First), max(d.Last, other.Last), min(d.FirstSubmitted, other.FirstSubmitted)
	d.LowestJob, d.HighestJob = min(d.LowestJob, other.LowestJob), max(d.HighestJob, other.HighestJob)
}

// write adds to the columns that pages and sums both have.
func (d draft) write(h heading, jobs int64, nodeSeconds []float64) {
	if _, known := d.placeOf[h.clusters]; !known {
		d.placeOf[h.clusters], d.Clusters = uint32(len(d.Clusters)), append(d.Clusters, h.clusters)
	}
	d.Places, d.Owners = append(d.Places, d.placeOf[h.clusters]), append(d.Owners, h.owner)
	d.Jobs, d.NodeSeconds = append(d.Jobs, jobs), append(d.NodeSeconds, nodeSeconds...)
}

func pageOf(postings []*rows.Posting) *rows.Sheet {
	d, last := newDraft(), &rows.Posting{}
	for _, p := range postings {
		d.cover(&rows.Sheet{First: p.At, Last: p.At, FirstSubmitted: p.Submitted, LowestJob: p.Job, HighestJob: p.Job})
		d.write(heading{p.Owner, p.Clusters}, p.Jobs, p.NodeSeconds)
		d.JobSteps = append(d.JobSteps, int64(p.Job-last.Job))
		d.TimeSteps = append(d.TimeSteps, int64(math.Float64bits(p.At)-math.Float64bits(last.At)))
		last = p
	}
	return d.Sheet
}

// totals adds up lines by their headings.
type totals struct {
	lines []line
	index map[heading]int
}

func newTotals() *totals { return &totals{index: map[heading]int{}} }

// add returns the total, which is good until the next call.
func (t *totals) add(l *line) *line {
	i, known := t.index[l.heading]
	if !known {
		i = len(t.lines)
		t.index[l.heading], t.lines = i, append(t.lines, line{heading: l.heading, nodeSeconds: make([]float64, len(l.nodeSeconds))})
	}
	total := &t.lines[i]
	total.jobs += l.jobs
	for cluster, amount := range l.nodeSeconds {
		total.nodeSeconds[cluster] += amount
	}
	return total
}

// sumOf makes a sum from the sheets below it.
func sumOf(archive core.Archive, level int, number uint64) (*rows.Sheet, error) {
	d, t, fits := newDraft(), newTotals(), true
	for source := range uint64(sumSheets) {
		below := &rows.Sheet{}
		if err := find(archive, sheetKey(level-1, number*sumSheets+source), below); err != nil {
			return nil, err
		}
		d.cover(below)
		if fits {
			for l := range linesOf(below) {
				t.add(l).sources |= 1 << source
			}
			fits = below.Places != nil && len(t.lines) <= mostLines
		}
	}
	if !fits {
		return d.Sheet, nil
	}
	slices.SortStableFunc(t.lines, func(a, b line) int { return cmp.Compare(a.owner, b.owner) })
	for _, l := range t.lines {
		d.write(l.heading, l.jobs, l.nodeSeconds)
		d.Sources = append(d.Sources, l.sources)
	}
	return d.Sheet, nil
}
