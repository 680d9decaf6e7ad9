package parent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A workflow's state is unknown while a piece may have ended, or may never have started. That
// depends on the time, so it is worked out for each answer.

// unsure reports whether w's state may be unknown, now or before its next step.
func (w *workflow) unsure() bool {
	return w.starting() || w.anyRun(func(run *wire.RunStatus) bool { return run.Silence != nil || run.ScriptEnded != 0 })
}

// silent reports whether some nodes of the part's pieces are out of touch.
func (pt *part) silent() bool {
	return slices.ContainsFunc(pt.report.GetPieces(), func(run *wire.RunStatus) bool { return run.Silence != nil })
}

func (w *workflow) anyRun(test func(*wire.RunStatus) bool) bool {
	return !w.every(func(pt *part) bool { return !slices.ContainsFunc(pt.report.GetPieces(), test) })
}

// starting reports whether w has had go, and is not known to have started.
func (w *workflow) starting() bool {
	return w.summary.State == tuttiv1.State_STATE_PROMISED && w.begun()
}

// silenceOf says why w's state is unknown, or returns nil if it is known.
func (p *Parent) silenceOf(w *workflow) (silence *tuttiv1.Silence) {
	if !w.begun() || jobspec.Finished(w.row.State) {
		return nil
	}
	// A child's clock may be ahead of this one.
	now := p.env.Now().Add(core.MaxClockError)
	if p.strayClock(w) != nil {
		now = core.Never
	}
	overdue := w.starting() && p.env.Now() > w.start().Add(core.StartDeadline)
	runs := w.runs()
	// A hetjob is over with its script, even if word of that has been slow to reach its other pieces.
	over := core.Time(runs[0].GetScriptEnded())
	lingers := over != 0 && p.env.Now().Sub(over) >= core.SilenceShown && p.task(w, 0).Script.GetHetjob()
	for _, run := range runs {
		of := jobspec.Unknown(run, now)
		if of == nil && lingers && run.GetEnded() == 0 && !p.inGrace(w, run, over) {
			of = &tuttiv1.Silence{Nodes: run.GetNodes(), Since: over.Seconds()}
		}
		if of == nil && overdue && notStarted(run) && run.GetEnded() == 0 {
			of = &tuttiv1.Silence{Nodes: run.GetNodes(), Since: w.start().Seconds()}
		}
		silence = jobspec.JoinSilences(silence, of)
	}
	return silence
}

// inGrace reports whether a hetjob's piece was stopped in time for its script's end, and may still be leaving.
func (p *Parent) inGrace(w *workflow, run *wire.RunStatus, over core.Time) bool {
	due := over.Add(core.SilenceShown)
	return run.GetStopped() != 0 && core.Time(run.Stopped) < due && p.env.Now() < due.Add(max(core.KillGrace, jobspec.GraceOf(w.spec)))
}

// withSilence returns one of w's summaries, or a copy that says that its state is unknown.
func (p *Parent) withSilence(w *workflow, summary *tuttiv1.Summary) *tuttiv1.Summary {
	silence := p.silenceOf(w)
	if silence == nil {
		return summary
	}
	summary = proto.CloneOf(summary)
	jobspec.ShowUnknown(summary, silence)
	if summary.Nodes == nil {
		for piece, run := range w.runs() {
			summary.Nodes, summary.Portions = append(summary.Nodes, run.GetNodes()), jobspec.WithPortion(summary.Portions, piece, run.GetPortion())
		}
	}
	return summary
}

// unknowns returns, by id, the summaries of those of some workflows whose state is unknown.
func (p *Parent) unknowns(among map[uint64]*workflow) map[uint64]*tuttiv1.Summary {
	unknown := map[uint64]*tuttiv1.Summary{}
	for _, id := range slices.Sorted(maps.Keys(p.unsure)) {
		if w := among[id]; w != nil {
			if summary := p.withSilence(w, w.summary); summary != w.summary {
				unknown[id] = summary
			}
		}
	}
	return unknown
}

// awaitsAgents reports whether a query about w should wait for a cluster's new leader to hear its agents.
func (p *Parent) awaitsAgents(w *workflow) bool {
	return slices.ContainsFunc(w.parts, func(pt *part) bool {
		return p.env.Now() < pt.link.settled && slices.ContainsFunc(pt.report.GetPieces(), awaited)
	})
}

func (p *Parent) anyAwaitsAgents(among map[uint64]*workflow) bool {
	for id := range p.unsure { //nolint:gocritic // any will do
		if w := among[id]; w != nil && p.awaitsAgents(w) {
			return true
		}
	}
	return false
}

func awaited(run *wire.RunStatus) bool { return run.Silence.GetAwaited() }
