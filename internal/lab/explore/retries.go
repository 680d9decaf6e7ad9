package explore

import (
	"encoding/json"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// retrySeeds is a bit of the seed. With it, more jobs fail, and their owners say what exits mean.
const retrySeeds = 1 << 45

// hasRetries is false where the judge knows exactly how often each job runs.
func (r *run) hasRetries() bool {
	return r.seed&retrySeeds != 0 && r.seed&(focusedSeeds|restoreSeeds) == 0 && !hasRelays(r.seed) && !hasLongQueues(r.seed)
}

// addRetries has dice of its own, so the rest of the seed is as it would be without it.
func addRetries(t *trace.Trace, d dice) {
	const listed = 75
	for _, job := range t.Lines {
		if job.Kind() != trace.KindJob || job.Book {
			continue
		}
		for i := range job.Pieces {
			if piece := &job.Pieces[i]; piece.Service {
				piece.ServiceExit = pick(d, "", "fail", "ignore", "ignore")
			}
		}
		if !job.NoRequeue && d.chance(0.5) {
			job.Exit, job.RetryOn, job.Retries = pick(d, job.Exit, listed, listed, listed), []int32{listed}, pick[int32](d, 1, 1, 2)
		}
	}
}

// failServices has each service whose exit is ignored fail midway through its job, and so take no checkpoints.
func (r *run) failServices(line *trace.Line, spec *tuttiv1.JobSpec) {
	fails := func(piece int) bool { return line.Pieces[piece].ServiceExit == "ignore" }
	for i, piece := range spec.Pieces {
		var program scriptsim.Program
		if !r.hasRetries() || json.Unmarshal([]byte(piece.Script.Text), &program) != nil {
			continue
		}
		if program.Services = slices.DeleteFunc(program.Services, fails); fails(i) {
			program.Serves, program.Work, program.Exit = false, program.ReadyAfter+1+*line.Runtime/2, 3
		}
		for option := range jobspec.EveryOption([]*tuttiv1.Piece{piece}) {
			option.Script.Text = program.Text()
		}
	}
}
