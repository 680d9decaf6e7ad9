package explore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// newsTime is how long news of a start or an end may take.
const newsTime = 5 * time.Second

// slurmSaves is how long Slurm may take to save a change.
const slurmSaves = 6 * time.Second

// A pieceRun is when some piece of an attempt really ran. A Tutti cluster has one for each agent.
type pieceRun struct {
	attempt     uint32
	piece       int32
	nodes       string
	from, until core.Time
	outcome     wire.Outcome
}

func (r *bridgedRun) fail(format string, args ...any) {
	r.wrong = append(r.wrong, fmt.Errorf("at %.1f s: %s", r.sim.Now(), fmt.Sprintf(format, args...)))
}

// runsOf returns a workflow's runs, and the last start that was agreed for each attempt.
func (r *bridgedRun) runsOf(id uint64) (runs []*pieceRun, starts map[uint32]*wire.Witness) {
	starts = map[uint32]*wire.Witness{}
	for _, w := range r.witnesses {
		switch {
		case w.Job != id:
		case w.Kind == wire.Witness_KIND_PROMISE && w.Revision >= starts[w.Attempt].GetRevision():
			starts[w.Attempt] = w
		case w.Kind == wire.Witness_KIND_RUN_STARTED:
			runs = append(runs, &pieceRun{attempt: w.Attempt, piece: w.Piece, nodes: w.Nodes, from: core.Time(w.At), until: core.Never})
		case w.Kind == wire.Witness_KIND_RUN_ENDED:
			for _, run := range runs {
				if run.attempt == w.Attempt && run.piece == w.Piece && run.nodes == w.Nodes {
					run.until, run.outcome = core.Time(w.At), w.Outcome
				}
			}
		}
	}
	return runs, starts
}

// ranLately reports whether a label is that of a workflow with a piece that runs, or has just ended.
func (r *bridgedRun) ranLately(c *slurmCluster, label string) bool {
	return slices.ContainsFunc(r.workflows, func(w *bridgedWorkflow) bool {
		runs, _ := r.runsOf(w.id)
		return c.isOf(w, label) &&
			slices.ContainsFunc(runs, func(run *pieceRun) bool { return run.until > r.clock.Now().Add(-run.timeToLeave()) })
	})
}

// timeToLeave is how long a piece's job may outlast it while the bridge is down. One that came
// to its own end stays until Slurm has saved its receipt, or a crash could have it run again.
func (run *pieceRun) timeToLeave() time.Duration {
	switch run.outcome {
	case wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_TIMEOUT:
		return slurmSaves + newsTime
	}
	return newsTime
}

func (r *bridgedRun) checkReleased(w *bridgedWorkflow) {
	for _, c := range r.slurms {
		for _, left := range c.Leftovers() {
			if _, label, _ := strings.Cut(left, " "); c.isOf(w, label) {
				r.fail("%s still had the %s, 30 s after its workflow was cancelled", c.Name, left)
			}
		}
	}
}

func (r *bridgedRun) checkNothingIsLeft() {
	for _, c := range r.slurms {
		if left := c.Leftovers(); left != nil {
			r.fail("%s is left with %s", c.Name, strings.Join(left, ", "))
		}
		if rows := r.sim.LiveRows(c.group); len(rows) > 1 {
			r.fail("%s's bridge is left with the rows %q", c.Name, rows)
		}
	}
}

// completions judges each attempt so far, and counts those in which every piece completed.
func (r *bridgedRun) completions(w *bridgedWorkflow, job *tuttiv1.Job) (completed int) {
	runs, starts := r.runsOf(w.id)
	for attempt := uint32(1); attempt <= job.Attempt; attempt++ {
		own := slices.DeleteFunc(slices.Clone(runs), func(run *pieceRun) bool { return run.attempt != attempt })
		if r.judgeAttempt(w, own, starts[attempt]) {
			completed++
		}
	}
	return completed
}

func (r *bridgedRun) judge(w *bridgedWorkflow, final *tuttiv1.Job) {
	runs, _ := r.runsOf(w.id)
	completed := r.completions(w, final)
	for _, a := range runs {
		if slices.ContainsFunc(runs, func(b *pieceRun) bool { return a.attempt < b.attempt && b.from < a.until }) {
			r.fail("workflow %d ran again while attempt %d was running", w.id, a.attempt)
		}
	}
	switch state := final.Summary.State; {
	case completed > 1:
		r.fail("workflow %d completed %d times: %v", w.id, completed, final.History)
	case state == tuttiv1.State_STATE_CANCELLED && w.cancelled != 0:
	case state != tuttiv1.State_STATE_COMPLETED || completed == 0:
		r.fail("workflow %d ended as %v (%s), and completed %d times", w.id, state, final.Summary.Reason, completed)
	}
	yielded := r.yieldedAbroad(w)
	var promise *tuttiv1.Event
	promised := false
	for _, event := range final.History {
		if promised && strings.HasPrefix(event.Text, "gave up") && strings.HasSuffix(event.Text, "which ranks higher") {
			r.fail("workflow %d was promised a start, and then %s", w.id, event.Text)
		}
		promised = event.Start != 0
		if event.Start != 0 {
			promise = event
		} else if promise != nil && r.filledItsLimit(w, final, promise, event) {
			continue
		}
		if yielded > 0 && strings.HasSuffix(event.Text, "its site could not keep its nodes for the start") {
			yielded--
			continue
		}
		if !r.crashed && strings.Contains(event.Text, "within the piece's limit") {
			r.fail("workflow %d %s", w.id, event.Text)
		}
		if !r.rough && strings.HasPrefix(event.Text, "gave up") && !strings.Contains(event.Text, "which ranks higher") || !r.rough && strings.HasPrefix(event.Text, "requeued") {
			r.fail("with no fault, workflow %d %s", w.id, event.Text)
		}
	}
	// No job in these seeds makes a pilot so late that nothing is gained.
	moved := slices.ContainsFunc(final.History, func(event *tuttiv1.Event) bool { return strings.HasPrefix(event.Text, "moved") })
	if !r.rough && !moved && completed > 0 && !w.spec.FixedStart && w.spec.Begin == 0 && r.allOnSlurm(w) && !r.onPlainAccount(w) {
		r.fail("workflow %d was not brought forward at its gates", w.id)
	}
	r.judgeAnswers(w, runs)
	r.judgeServices(w, runs)
	r.judgeNotices(w)
}

func (r *bridgedRun) allOnSlurm(w *bridgedWorkflow) bool {
	return !slices.ContainsFunc(slices.Collect(jobspec.EveryOption(w.spec.Pieces)), func(piece *tuttiv1.Piece) bool { return r.site.Cluster(piece.Cluster).Slurm == nil })
}

// judgeAttempt applies promise 1, and reports whether every piece completed.
func (r *bridgedRun) judgeAttempt(w *bridgedWorkflow, runs []*pieceRun, promise *wire.Witness) bool {
	start := core.Time(promise.GetStart())
	started, firstLoss := map[int32]bool{}, core.Never
	for _, run := range runs {
		started[run.piece] = true
		if late := run.from.Sub(start); late.Abs() > core.StartWindow || !r.rough && max(-late, late-r.transit(promise)) > 100*time.Millisecond {
			r.fail("piece %d of workflow %d started %v after T", run.piece, w.id, late)
		}
		if run.outcome != wire.Outcome_OUTCOME_COMPLETED && !w.outlivedWork(run, runs) {
			firstLoss = min(firstLoss, run.until)
		}
		if w.cancelled != 0 && !r.rough && run.until > w.cancelled.Add(newsTime) {
			r.fail("piece %d of workflow %d ran on after it was cancelled", run.piece, w.id)
		}
	}
	together := len(started) == len(w.spec.Pieces)
	for _, run := range runs {
		if !together && run.until > start.Add(30*time.Second) {
			r.fail("piece %d of workflow %d ran alone for %v", run.piece, w.id, run.until.Sub(start))
		}
	}
	return together && firstLoss == core.Never
}

// judgeAnswers applies promise 5.
func (r *bridgedRun) judgeAnswers(w *bridgedWorkflow, runs []*pieceRun) {
	for _, a := range w.answers {
		mayRun := slices.ContainsFunc(runs, func(run *pieceRun) bool { return run.from <= a.told && run.until > a.asked.Add(-newsTime) })
		running := map[int32]bool{}
		for _, run := range runs {
			if run.from < a.asked.Add(-newsTime) && run.until > a.told {
				running[run.piece] = true
			}
		}
		switch a.state {
		case tuttiv1.State_STATE_RUNNING:
			if !mayRun {
				r.fail("workflow %d was said to be running at %.1f s, and was not", w.id, a.told.Sub(r.sim.Zero()).Seconds())
			}
		case tuttiv1.State_STATE_WAITING, tuttiv1.State_STATE_PROMISED, tuttiv1.State_STATE_COMPLETED:
			if len(running) == len(w.spec.Pieces) {
				r.fail("workflow %d was said to be %v at %.1f s, and was running", w.id, a.state, a.told.Sub(r.sim.Zero()).Seconds())
			}
		}
	}
}
