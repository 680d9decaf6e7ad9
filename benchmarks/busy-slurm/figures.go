package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
)

// A pair is a sum of waits with Tutti, and without.
type pair struct{ coupled, uncoupled, count float64 }

func (p *pair) add(q pair) {
	p.coupled, p.uncoupled, p.count = p.coupled+q.coupled, p.uncoupled+q.uncoupled, p.count+q.count
}

// String gives the ratio, both means and the count.
func (p pair) String() string {
	if p.count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f (%.0f/%.0f s, %.0f)", p.coupled/p.uncoupled, p.coupled/p.count, p.uncoupled/p.count, p.count)
}

// The stages of a workflow's wait, in order.
const (
	// beforeHold lasts until a start is first agreed, and lostHolds until that of the attempt which ran.
	beforeHold = iota
	lostHolds
	// forNodes lasts until its last reservation has been agreed and has begun, and toStart until its scripts have.
	forNodes
	toStart
	stages
)

// figures are sums, so that those of several runs add up.
type figures struct {
	// atOnce has the workflows whose pieces alone all started within 5 s, and ordinary the new jobs of the users who have workflows.
	workflows, wide, atOnce, ordinary pair
	stages                            [stages]float64
	// with and without have each workflow's wait.
	with, without []float64
	// firstError is how far the first T was after the start, over those that started.
	firstError, started                           float64
	late, broken, pointsLost, atGate, calls, runs float64
}

// starts returns when each job's last piece started, or else the stop.
func starts(r *record.Record) map[string]float64 {
	last, pieces := map[string]float64{}, map[string]int{}
	for _, run := range r.Runs {
		last[run.ID], pieces[run.ID] = max(last[run.ID], run.Start), pieces[run.ID]+1
	}
	for _, s := range r.Submits {
		if pieces[s.ID] < len(s.Pieces) || last[s.ID] > r.Stop.At {
			last[s.ID] = r.Stop.At
		}
	}
	return last
}

// compare takes the bridges' lead time, and the nodes from which a workflow is wide.
func compare(coupled, uncoupled *record.Record, lead float64, wide int) figures {
	summary := report.Summarize(coupled, uncoupled)
	f := figures{late: float64(summary.Agreements.Late), broken: float64(summary.Agreements.Withdrawn), runs: 1}
	for i, c := range summary.Clusters {
		f.pointsLost += 100 * (c.Uncoupled.Utilisation - c.Utilisation) / 2
		f.atGate, f.calls = f.atGate+100*summary.Slurms[i].AtGate/2, f.calls+summary.Slurms[i].Calls/2
	}
	with, without, promises := starts(coupled), starts(uncoupled), map[string][]record.Promise{}
	for _, p := range coupled.Promises {
		promises[p.ID] = append(promises[p.ID], p)
	}
	for _, s := range coupled.Submits {
		wait := pair{with[s.ID] - s.Due, without[s.ID] - s.Due, 1}
		if len(s.Pieces) == 1 {
			if s.Due >= 0 && strings.HasPrefix(s.User, "user") {
				f.ordinary.add(wait)
			}
			continue
		}
		f.workflows.add(wait)
		f.with, f.without = append(f.with, wait.coupled), append(f.without, wait.uncoupled)
		if int(s.Pieces[0].Nodes+s.Pieces[1].Nodes) >= wide {
			f.wide.add(wait)
		}
		if wait.uncoupled < 5 {
			f.atOnce.add(wait)
		}
		f.divide(s.Due, with[s.ID], coupled.Stop.At, promises[s.ID], lead)
	}
	return f
}

// divide shares one workflow's wait out among the stages.
func (f *figures) divide(due, start, stop float64, promises []record.Promise, lead float64) {
	ends := [stages]float64{start, start, start, start}
	for i, p := range promises {
		if i == 0 {
			ends[beforeHold] = p.At
		}
		if i == 0 || p.Attempt != promises[i-1].Attempt {
			ends[lostHolds] = p.At
		}
		// A move at the gates is to a start that is seconds away, and keeps its reservation.
		if p.Start-p.At > lead/2 {
			ends[forNodes] = max(p.At, p.Start-lead)
		}
	}
	for stage, end := range ends {
		end = min(end, start)
		f.stages[stage], due = f.stages[stage]+end-due, end
	}
	if start < stop {
		f.firstError, f.started = f.firstError+promises[0].Start-start, f.started+1
	}
}

func (f *figures) add(g figures) {
	f.workflows.add(g.workflows)
	f.with, f.without = append(f.with, g.with...), append(f.without, g.without...)
	f.wide.add(g.wide)
	f.atOnce.add(g.atOnce)
	f.ordinary.add(g.ordinary)
	for stage := range stages {
		f.stages[stage] += g.stages[stage]
	}
	f.firstError, f.started, f.late, f.broken = f.firstError+g.firstError, f.started+g.started, f.late+g.late, f.broken+g.broken
	f.pointsLost, f.atGate, f.calls, f.runs = f.pointsLost+g.pointsLost, f.atGate+g.atGate, f.calls+g.calls, f.runs+g.runs
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func printFigures(name string, all []figures) error {
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "%s\tunstarted\tworkflows' wait\tmedians\twide ones'\twhere pieces start at once\tordinary jobs'\tpoints lost\tat the gate\tlate\ttaken back\tcalls/s\t"+
		"s before a hold\tin lost holds\tfor nodes\tto start\tfirst T's error\n", name)
	row := func(title any, f figures) {
		fmt.Fprintf(out, "%v\t%.0f\t%v\t%.0f/%.0f s\t%v\t%v\t%v\t%.2f\t%.2f\t%.0f\t%.0f\t%.1f\t", title, f.workflows.count-f.started, f.workflows, median(f.with), median(f.without),
			f.wide, f.atOnce, f.ordinary, f.pointsLost/f.runs, f.atGate/f.runs, f.late, f.broken, f.calls/f.runs)
		for _, seconds := range f.stages {
			fmt.Fprintf(out, "%.1f\t", seconds/f.workflows.count)
		}
		fmt.Fprintf(out, "%.0f\n", f.firstError/f.started)
	}
	var sum figures
	for i, f := range all {
		row(*first+uint64(i), f)
		sum.add(f)
	}
	row("all", sum)
	return out.Flush()
}
