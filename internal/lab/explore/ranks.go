package explore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const (
	// topJob has the only priority of its size, so nothing but what already runs may keep it waiting.
	topJob = "top"
	// reaction is how many seconds direct mode may take over a joint start, with a hold's margins.
	reaction = 70
	// quietAttempts is how often a workflow may be promised anew while nothing arrives, changes, starts or ends.
	quietAttempts = 4
)

// playRanks has no faults, and workflows that can displace each other's holds.
func (r *run) playRanks(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(2, 4), r.drawRanks, log); err != nil {
		return nil, err
	}
	played, err := sim.Play(r.site, r.trace, sim.Options{Seed: seed, Log: log})
	if err != nil {
		return nil, err
	}
	return played, errors.Join(r.checkEnds(played), checkTop(played), checkSettling(played), checkGaps(played))
}

func (r *run) drawRanks() *trace.Trace {
	var lines []*trace.Line
	jobs, stop := r.between(3, 7), 200_000.0
	top := r.between(jobs/2, jobs-1)
	for i := range jobs {
		job := &trace.Line{ID: fmt.Sprint("j", i+1), User: pick(r.dice, users...), At: float64(100*i) + r.seconds(0, 20), Limit: r.scale(600, 86400)}
		job.Runtime, job.Priority = new(job.Limit*pick(r.dice, 1, 1, r.seconds(0.01, 1))), pick[int32](r.dice, 0, 0, 1, 2, 3)
		if i == top {
			job.ID, job.Priority = topJob, 10
		}
		if r.chance(0.4) {
			job.Begin = new(job.At + pick(r.dice, r.seconds(300, 2500), r.scale(600, 86400)))
		}
		for _, n := range r.Perm(2)[:pick(r.dice, 1, 2, 2)] {
			size := len(r.site.Clusters[n].Nodes)
			job.Pieces = append(job.Pieces, trace.Piece{Cluster: r.site.Clusters[n].Name, Nodes: int32(pick(r.dice, r.between(1, size), size))})
		}
		job.FixedStart = len(job.Pieces) > 1 && r.chance(0.2)
		if i != top && r.chance(0.2) {
			at := job.At + r.seconds(1, 300)
			lines = append(lines, &trace.Line{At: at, Update: job.ID, Gates: trace.Gates{Held: new(true)}},
				&trace.Line{At: at + r.seconds(1, 300), Update: job.ID, Gates: trace.Gates{Held: new(false)}})
		}
		lines, stop = append(lines, job), stop+job.Limit
	}
	return inOrder(lines, stop)
}

// checkTop checks that no hold keeps the top job waiting, nor any job that starts after it has come.
func checkTop(played *record.Record) error {
	submits := map[string]record.Submit{}
	for _, submit := range played.Submits {
		submits[submit.ID] = submit
	}
	top, ok := submits[topJob]
	if !ok {
		return nil
	}
	due := max(top.Replied, *cmp.Or(top.Begin, &top.Replied))
	for _, run := range played.Runs {
		if run.ID != topJob && run.Start < top.Replied+reaction {
			due = max(due, run.Start+submits[run.ID].Limit)
		}
	}
	for _, run := range played.Runs {
		if run.ID == topJob && run.Start > due+reaction {
			return fmt.Errorf("the job of the highest priority started at %.3f, though all that was running when it came had to end by %.3f", run.Start, due)
		}
	}
	return nil
}

// checkSettling checks that displacements end while the input stays as it is.
func checkSettling(played *record.Record) error {
	var news []float64
	for _, submit := range played.Submits {
		news = append(news, submit.Due)
	}
	for _, update := range played.Updates {
		news = append(news, update.Due)
	}
	for _, run := range played.Runs {
		news = append(news, run.Start, *cmp.Or(run.End, &run.Start))
	}
	slices.Sort(news)
	type lull struct {
		job   string
		after int
	}
	first := map[lull]uint32{}
	for _, p := range played.Promises {
		after, _ := slices.BinarySearch(news, p.At)
		key := lull{p.ID, after}
		if first[key] = cmp.Or(first[key], p.Attempt); p.Attempt >= first[key]+quietAttempts {
			return fmt.Errorf("%s was promised a start in each of attempts %d to %d by %.3f, though nothing had changed", p.ID, first[key], p.Attempt, p.At)
		}
	}
	return nil
}

// checkGaps checks that once the input has ended, no cluster stands empty for all of the limit of a job that waits for it alone.
func checkGaps(played *record.Record) error {
	quiet := 0.0
	for _, submit := range played.Submits {
		quiet = max(quiet, submit.Replied)
	}
	for _, update := range played.Updates {
		quiet = max(quiet, update.Replied)
	}
	runs := slices.SortedStableFunc(slices.Values(played.Runs), func(a, b record.Run) int { return cmp.Compare(a.Start, b.Start) })
	for _, job := range played.Submits {
		empty := max(quiet, *cmp.Or(job.Begin, &quiet))
		for _, run := range runs {
			if len(job.Pieces) > 1 || run.Cluster != job.Pieces[0].Cluster {
				continue
			}
			if run.Start > empty+job.Limit+2*reaction {
				return fmt.Errorf("%s waited while %s stood empty from %.3f to %.3f", job.ID, run.Cluster, empty, run.Start)
			}
			if run.ID == job.ID {
				break
			}
			empty = max(empty, *cmp.Or(run.End, &run.Start))
		}
	}
	return nil
}
