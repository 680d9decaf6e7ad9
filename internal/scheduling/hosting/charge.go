package hosting

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func usedBy(runs []*tuttiv1.PieceRun) (nodeSeconds float64) {
	for _, run := range runs {
		nodeSeconds += run.GetNodeSeconds()
	}
	return nodeSeconds
}

// lastCharged returns the last attempt that used anything, or 0. No hold may have its number again.
func (g *guest) lastCharged() uint32 {
	if n := len(g.row.Charges); n > 0 {
		return g.row.Charges[n-1].Attempt
	}
	return 0
}

// charge saves what an attempt that has ended used. A later report may correct that.
func (g *guest) charge(report *wire.Report) {
	row, runs := g.row, g.lastRuns(report)
	i := slices.IndexFunc(row.Charges, func(c *rows.Guest_Charge) bool { return c.Attempt == report.Attempt })
	used := usedBy(runs)
	for _, stageIn := range report.StageIns {
		used += stageIn.GetNodeSeconds()
	}
	switch {
	case i >= 0:
		row.Charges[i].NodeSeconds = used
	case used == 0 && !failedToStage(report) && !cameToItsEnd(report):
		return
	case report.Attempt > g.lastCharged():
		row.Charges = append(row.Charges, &rows.Guest_Charge{Attempt: report.Attempt, NodeSeconds: used})
	default:
		// It was slower to end than the next.
		row.Charges = slices.Insert(row.Charges, 0, &rows.Guest_Charge{Attempt: report.Attempt, NodeSeconds: used})
	}
	if len(row.Charges) > 2*mostAttempts {
		row.Earlier, row.Charges = row.Earlier+row.Charges[0].NodeSeconds, row.Charges[1:]
	}
	if report.Attempt == g.lastCharged() {
		row.Runs = runs
		row.State, row.ExitCode = outcomeOf(report)
	}
	g.billed = false
	g.save()
}

// outcomeOf returns how an attempt ended here. One that was lost or stopped counts as cancelled, should no other follow.
func outcomeOf(report *wire.Report) (state tuttiv1.State, exitCode int32) {
	if failedToStage(report) {
		return tuttiv1.State_STATE_FAILED, 0
	}
	state = tuttiv1.State_STATE_COMPLETED
	for _, run := range report.Pieces {
		switch {
		case run.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		case run.Released:
			state = tuttiv1.State_STATE_CANCELLED
		case !jobspec.Finished(jobspec.StateOf(run.Outcome)):
			return tuttiv1.State_STATE_CANCELLED, 0 // Its loss may be why another failed.
		}
	}
	for _, run := range report.Pieces {
		if run.Outcome != wire.Outcome_OUTCOME_COMPLETED && !run.Released {
			return jobspec.StateOf(run.Outcome), run.ExitCode
		}
	}
	if len(report.Pieces) == 0 {
		return tuttiv1.State_STATE_CANCELLED, 0
	}
	return state, 0
}

func failedToStage(report *wire.Report) bool {
	return report.Fatal && strings.HasPrefix(report.Reason, jobspec.StageFailed)
}

// cameToItsEnd reports whether an attempt's pieces here have ended by themselves.
func cameToItsEnd(report *wire.Report) bool {
	if report.GetPhase() != wire.Phase_PHASE_ENDED || len(report.Pieces) == 0 {
		return false
	}
	state, _ := outcomeOf(report)
	return state != tuttiv1.State_STATE_CANCELLED
}

// lastRuns returns those of an attempt that has ended. A stage-in that failed stands for a run, so that its output can be found.
func (g *guest) lastRuns(report *wire.Report) []*tuttiv1.PieceRun {
	if !failedToStage(report) {
		return g.runsOf(report)
	}
	var runs []*tuttiv1.PieceRun
	for _, s := range report.StageIns {
		runs = append(runs, &tuttiv1.PieceRun{Nodes: s.Nodes, Output: s.Output, Error: s.Error, Files: s.Files})
	}
	for len(runs) < len(g.row.Part.Pieces) {
		runs = append(runs, &tuttiv1.PieceRun{})
	}
	return runs
}

// noteUnderway saves a report if a piece has started or ended, until the whole attempt has.
func (g *guest) noteUnderway(report *wire.Report) {
	saved := g.row.Underway
	alike := func(a, b *wire.RunStatus) bool { return a.Started == b.Started && a.Ended == b.Ended }
	switch same := report.Attempt == saved.GetAttempt(); {
	case report.Phase == wire.Phase_PHASE_ENDED && same:
		g.row.Underway = nil
	case report.Phase != wire.Phase_PHASE_GOING, same && slices.EqualFunc(report.Pieces, saved.Pieces, alike),
		!slices.ContainsFunc(report.Pieces, func(run *wire.RunStatus) bool { return run.Started != 0 }):
		return
	default:
		g.row.Underway = proto.CloneOf(report)
	}
	g.save()
}

// cutShort ends the pieces of a guest's attempt that was under way at some time, as lost.
func cutShort(row *rows.Guest, at core.Time) {
	for i, run := range row.Underway.GetPieces() {
		if run.Ended != 0 {
			continue
		}
		until, used := min(max(int64(at), run.Started), cmp.Or(run.Started, int64(at))+row.Part.Limit), 0.0
		if run.Started != 0 {
			used = jobspec.UsedSoFar(row.Part.Pieces[min(i, len(row.Part.Pieces)-1)].Nodes, run, core.Time(until))
		}
		run.Ended, run.Outcome, run.NodeSeconds, run.Partial = until, wire.Outcome_OUTCOME_NODE_FAILURE, &used, true
	}
}

// chargeErased follows an inventory. If that lacks an attempt which was under way, a restore has erased it.
func (g *guest) chargeErased() {
	if report := g.row.Underway; report != nil && g.attempts[report.Attempt] == nil {
		cutShort(g.row, g.child.lostAt)
		g.row.Underway = nil
		g.charge(report)
		g.save()
	}
}

// Restore returns what a guest's row becomes, in a backup that was taken at some time.
func Restore(value []byte, taken core.Time) ([]byte, error) {
	row := &rows.Guest{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, err
	}
	cutShort(row, taken)
	return proto.Marshal(row)
}
