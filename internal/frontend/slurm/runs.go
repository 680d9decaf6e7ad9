package slurm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// historiesAtOnce is the most jobs whose histories are being fetched at a time.
const historiesAtOnce = 32

// histories returns those of the jobs that have had more than one attempt. A listing has only the last.
func (c *command) histories(ctx context.Context, rows []*row) (map[uint64][]*tuttiv1.Event, error) {
	ids := make([]uint64, len(rows))
	for i, r := range rows {
		ids[i] = r.Id
	}
	details, err := c.detailsOf(ctx, ids)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	found := map[uint64][]*tuttiv1.Event{}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(historiesAtOnce)
	for id, job := range details {
		if job.Attempt > 1 {
			all.Go(func() error {
				whole, err := c.Peek(ctx, id)
				mu.Lock()
				defer mu.Unlock()
				found[id] = whole.GetHistory()
				if lacking := int(job.Attempt-1-job.FalseStarts) - earlierRunsIn(found[id]); err == nil && lacking > 0 {
					c.say("warning", fmt.Sprintf("the history of job %d lacks %s that it may have had", id, units.Count(lacking, "earlier run")))
				}
				return err
			})
		}
	}
	return found, all.Wait()
}

// addRuns finds the runs of the finished jobs that have one row for them all.
func (c *command) addRuns(ctx context.Context, rows []*row, needs trait) error {
	if needs&needsRuns == 0 {
		return nil
	}
	rows = slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.oneRun || !r.saved() })
	histories, err := c.histories(ctx, rows)
	for _, r := range rows {
		if history := histories[r.Id]; history != nil {
			r.eachRun = r.runs(history)
		}
	}
	return err
}

// cpuTime counts each run at its own CPUs, or at the last one's if it saved none.
func (r *row) cpuTime() (sum float64) {
	if r.eachRun == nil {
		return r.charged() * float64(r.has.cpus)
	}
	for _, run := range r.eachRun {
		sum += run.charged() * float64(cmp.Or(run.own(run.Cpus), r.has.cpus))
	}
	return sum
}

func earlierRunsIn(history []*tuttiv1.Event) (n int) {
	running := false
	for _, event := range history {
		if running && jobspec.IsRequeue(event) {
			n, running = n+1, false
		}
		running = running || jobspec.IsStart(event)
	}
	return n
}

// runs gives each of a job's runs a row. As in Slurm, each counts as submitted when the one before was requeued.
func (r *row) runs(history []*tuttiv1.Event) (rows []*row) {
	part := func(summary *tuttiv1.Summary, superseded bool) *row {
		run := *r
		run.Summary, run.oneRun, run.superseded = summary, true, superseded
		return &run
	}
	last := proto.CloneOf(r.Summary)
	var start *tuttiv1.Event
	for _, event := range history {
		if jobspec.IsStart(event) {
			start = event
		} else if start != nil && jobspec.IsRequeue(event) {
			earlier := proto.CloneOf(last)
			earlier.State, earlier.Start, earlier.Ended = tuttiv1.State_STATE_FAILED, start.At, max(start.At, cmp.Or(event.Ended, event.At))
			earlier.Nodes, earlier.Uses, earlier.Silence, earlier.Recorded = nil, nil, nil, 0
			earlier.Cpus, earlier.Gpus = event.Cpus, event.Gpus
			if event.NodeSeconds != nil {
				earlier.Portions = event.Portions
			}
			if len(event.Nodes) > 0 {
				earlier.Nodes = event.Nodes
			} else if nodes := strings.TrimPrefix(start.Text, "started on "); !strings.Contains(nodes, " ") {
				earlier.Nodes = []string{nodes}
			}
			run := part(earlier, true)
			if r.piece < len(event.NodeSeconds) {
				run.used = new(event.NodeSeconds[r.piece])
			}
			if event.Where != "" {
				size := jobspec.Sizes(event.Where)[r.piece]
				earlier.Where, run.cluster, run.size = event.Where, size.Cluster, size.Nodes
			}
			rows, last.Submitted, start = append(rows, run), earlier.Ended, nil
		}
	}
	if rows == nil {
		return []*row{r}
	}
	rows = append(rows, part(last, false))
	if r.finished() {
		apportion(rows, jobspec.UsedBy(r.Summary, r.piece))
	}
	return rows
}

// apportion makes a finished job's runs add up to its charge. The last that started has whatever
// the others do not account for, such as stage-ins and corrections.
func apportion(runs []*row, charge float64) {
	runs = slices.DeleteFunc(slices.Clone(runs), func(run *row) bool { return run.started() == 0 })
	for i, run := range runs {
		own := min(charge, *cmp.Or(run.used, new(run.elapsed()*run.machines())))
		if i == len(runs)-1 {
			own = charge
		}
		run.used, charge = &own, charge-own
	}
}

// during gives the rows of the selected jobs that were in one of the states at some time in p. If apart
// is set, it gives a row to each run of which that is true, and goes by where that run was.
func (c *command) during(ctx context.Context, s *selection, jobs []*tuttiv1.Summary, p period, apart bool) (kept []*row, err error) {
	wide := *s
	if apart {
		wide.scope, wide.hosts = scope{}, nil
	}
	rows := wide.rows(c, jobs, func(r *row) bool { return p.saw(r, nil) && (r.Choices != "" || s.sectionOf(r) != "") })
	var histories map[uint64][]*tuttiv1.Event
	past := p.from < float64(c.now.Unix()) && slices.ContainsFunc([]state{pending, running, requeued}, func(st state) bool { return slices.Contains(s.states, st) })
	if apart || past {
		if histories, err = c.histories(ctx, rows); err != nil {
			return nil, err
		}
	}
	for _, r := range rows {
		seen := []*row{r}
		if history := histories[r.Id]; history != nil {
			seen = r.runs(history)
		}
		seen = slices.DeleteFunc(seen, func(run *row) bool { return !p.saw(run, s.states) || apart && !s.locates(run) })
		switch last := len(seen) - 1; {
		case apart:
			kept = append(kept, seen...)
		case last < 0:
		case seen[last].superseded && slices.Contains(s.states, requeued):
			kept = append(kept, seen[last])
		default:
			kept = append(kept, r)
		}
	}
	return kept, nil
}
