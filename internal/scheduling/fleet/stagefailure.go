package fleet

import (
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// The end of a stage-in is judged as a script's is. Only the command's own failure is the job's. A node
// that fails, or was out of touch while the command ran, leaves the berth, and a launch that fails has an inquiry.

// mostInterruptions is how often a job's stage-in may lose nodes before it is held, since it may be what fells them.
const mostInterruptions = 5

// hearFailure takes the step of a node that is in a berth.
func (f *Fleet) hearFailure(b *Berth, n int32, steps *wire.NodeSteps) {
	end, p := steps.Failure, &f.agents[f.agentOf(n)-1]
	switch {
	case steps.Step != unstaged:
		return
	case end.GetRan() && !jobspec.Lost(end.Outcome) && f.wasSilentSince(p, core.Time(end.Started)):
		// The cut may be why it failed. Unlike a script, it can simply run again.
		f.judgeStageIn(b, n, "it failed, and its node had been out of touch: "+steps.Trouble, &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE})
		return
	case !end.GetMisfired() || b.task.Script == nil:
		f.judgeStageIn(b, n, steps.Trouble, end)
		return
	}
	// The inquiry is into a share that the ledger never has.
	r := &Run{ID: b.run, row: &rows.FleetRun{Task: b.task, Scripted: true}}
	s := &share{row: f.newRow(r, []int32{n}), run: r, agent: p}
	launch := agent.StageLaunch(f.onAgent(f.describeStageIn(b.run, b.task, f.numbered(b)), p, s.row.Nodes), b.task.PrepareLimit)
	launch.Share, launch.Nodes, f.suspects[s.row.Id] = s.row.Id, s.row.Nodes, s
	closed := func(end *wire.ShareState) {
		delete(f.suspects, s.row.Id)
		if node := &f.pool.nodes[n]; node.berth == b && node.step == unstaged {
			f.judgeStageIn(b, n, steps.Trouble, end)
		}
	}
	if end = f.inquire(s, &inquiry{end: end, launch: launch, closed: closed}); end != nil {
		closed(end)
	}
}

// wasSilentSince reports whether an agent has come back from a silence since a time on its own clock.
func (f *Fleet) wasSilentSince(p *peer, t core.Time) bool {
	return p.silentSince != 0 && f.siteTime(p, t) < p.welcomedAt
}

func (f *Fleet) judgeStageIn(b *Berth, n int32, trouble string, end *wire.ShareState) {
	name, p := f.cluster.Nodes[n].Name, &f.agents[f.agentOf(n)-1]
	b.changed()
	switch st := f.stageInOf(b.run.Job, b.id); {
	case !jobspec.Lost(end.GetOutcome()):
		if b.Trouble == "" {
			b.Trouble, b.Failure = "on "+name+": "+trouble, &wire.RunStatus{Nodes: name, Output: end.GetOutput(), Error: end.GetError(), Files: end.GetFiles()}
		}
		return
	case end.Unfit != "":
		f.drainUnfit(p, &wire.Checked{Trouble: end.Unfit})
	case st != nil && !st.interrupted:
		st.interrupted = true
		f.noteInterruption(b, "on "+name+": "+trouble)
	}
	f.avoid(misfire{b.run.Job, p})
	f.unberth(n)
}

func (f *Fleet) noteInterruption(b *Berth, last string) {
	f.interruptions = append(f.interruptions[max(0, len(f.interruptions)+1-misfiresKept):], b.run.Job)
	others := slices.DeleteFunc(slices.Clone(f.interruptions), func(job uint64) bool { return job == b.run.Job })
	if len(f.interruptions)-len(others) >= mostInterruptions {
		f.interruptions, b.whyHeld = others, fmt.Sprintf("%s%d times, last %s", jobspec.StageInterrupted, mostInterruptions, last)
	}
}
