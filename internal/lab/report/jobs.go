package report

import (
	"tutti/internal/lab/record"
)

// A run is a record with its lines gathered by job.
type run struct {
	*record.Record
	stop float64
	// jobs leaves out those that were refused.
	jobs      []*job
	byID      map[string]*job
	ensembles []ensemble
}

type job struct {
	*record.Submit
	nodes      int
	inEnsemble bool
	// starts holds each piece's first start, or never.
	starts []float64
	// cancelled is when its cancel was due, or never.
	cancelled float64
	promises  []*record.Promise
	runs      []*record.Run
}

func index(rec *record.Record) *run {
	r := &run{Record: rec, stop: rec.Stop.At, byID: map[string]*job{}, ensembles: ensemblesOf(rec.Submits)}
	for i := range rec.Submits {
		j := &job{Submit: &rec.Submits[i], inEnsemble: r.inEnsemble(&rec.Submits[i]), cancelled: never}
		if j.Answer == record.Refused {
			continue
		}
		for _, piece := range j.Pieces {
			j.nodes, j.starts = j.nodes+int(piece.Nodes), append(j.starts, never)
		}
		r.jobs, r.byID[j.ID] = append(r.jobs, j), j
	}
	for _, c := range rec.Cancels {
		if j := r.byID[c.ID]; j != nil {
			j.cancelled = min(j.cancelled, c.Due)
		}
	}
	neverShown := rec.NeverShown()
	for i, p := range rec.Promises {
		if j := r.byID[p.ID]; j != nil && !neverShown(&p) {
			j.promises = append(j.promises, &rec.Promises[i])
		}
	}
	for i, line := range rec.Runs {
		if j := r.byID[line.ID]; j != nil && *line.Piece < len(j.starts) {
			j.runs = append(j.runs, &rec.Runs[i])
			j.starts[*line.Piece] = min(j.starts[*line.Piece], line.Start)
		}
	}
	return r
}

func (j *job) coupled() bool { return len(j.Pieces) > 1 }

// eligible is when the job's wait begins. The backlog's begins at zero.
func (j *job) eligible() float64 {
	if j.Begin != nil {
		return max(j.Due, 0, *j.Begin)
	}
	return max(j.Due, 0)
}

// started is when the slowest piece first started, or never.
func (j *job) started() float64 {
	slowest := -never
	for _, start := range j.starts {
		slowest = max(slowest, start)
	}
	return slowest
}

// waitEnd is when the job stopped waiting. A cancel ends the wait at the time
// that the trace gives, which is the same in a coupled and an uncoupled run.
func (r *run) waitEnd(j *job) float64 { return min(j.started(), j.cancelled, r.stop) }

// end returns when a run line ended, or the stop if that came first.
func (r *run) end(line *record.Run) float64 {
	if line.End == nil {
		return r.stop
	}
	return min(*line.End, r.stop)
}
