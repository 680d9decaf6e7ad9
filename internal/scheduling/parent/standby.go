package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A hetjob's other pieces stand by for its script. They keep their nodes until it has surely stopped, and are
// charged only while it ran. Both may be learnt long after the attempt, so their clusters may not forget it until
// the script's machine is heard. Each report of theirs is answered with all that is known by then.

// neverCharged is a time before every start.
const neverCharged core.Time = 1

// goneAt returns when a piece's script was gone, or surely will be. That is zero until either is known.
func goneAt(script *wire.RunStatus) int64 {
	if script.GetScriptUnstarted() {
		return script.Ended
	}
	return cmp.Or(script.GetScriptEnded(), script.GetFence(), script.GetEnded())
}

// standingUntil returns the time after which no piece counts, or zero. A script's tasks have a grace.
func standingUntil(script *wire.RunStatus) core.Time {
	switch {
	case script.GetEnded() == 0:
		return 0
	case !jobspec.MayHaveRun(script):
		return neverCharged
	}
	return cmp.Or(core.Time(script.ScriptEnded), jobspec.Stopped(script)).Add(core.KillGrace)
}

// standbyOf returns what is known of a past attempt's script, or nil.
func (g *registry) standbyOf(job uint64, attempt uint32) *rows.ParentStandby {
	if row := (&rows.ParentStandby{}); g.env.Get(core.NumberKey(standbyTable, job, uint64(attempt)), row) {
		return row
	}
	return nil
}

// saveStandby takes a report from the script's cluster, which may be nil.
func (r *runner) saveStandby(job uint64, attempt uint32, groups []int32, report *wire.Report) *rows.ParentStandby {
	row, over := &rows.ParentStandby{Groups: groups}, report.GetPhase() == wire.Phase_PHASE_ENDED
	if len(report.GetPieces()) > 0 {
		script := report.Pieces[0]
		row.ScriptEnded, row.ChargedUntil, row.Heard = goneAt(script), int64(standingUntil(script)), script.Ended != 0 && !unheard(script)
	} else if over {
		row.ScriptEnded, row.Heard = int64(r.env.Now()), true
	}
	r.env.Put(core.NumberKey(standbyTable, job, uint64(attempt)), row)
	return row
}

// beginStandby is called as a hetjob's attempt that had go stops being current. It returns standingUntil.
func (r *runner) beginStandby(w *workflow) core.Time {
	script := w.parts[slices.IndexFunc(w.parts, func(pt *part) bool { return pt.pieces[0] == 0 })]
	return core.Time(r.saveStandby(w.id, w.row.Attempt, r.asLoss(w).Groups, script.report).ChargedUntil)
}

// followStandby takes a report of a past attempt's end, and passes on any news of its script. It returns standbyOf.
func (r *runner) followStandby(from *link, report *wire.Report) *rows.ParentStandby {
	was := r.standbyOf(report.Job, report.Attempt)
	if was == nil || was.Heard || int(was.Groups[0]) != from.cluster.Group {
		return was
	}
	row := r.saveStandby(report.Job, report.Attempt, was.Groups, report)
	for _, l := range r.links {
		if l != from && slices.Contains(row.Groups, int32(l.cluster.Group)) && !proto.Equal(row, was) {
			r.sendStandby(l, &wire.Standby{Job: report.Job, Attempt: report.Attempt, Answer: true}, row)
		}
	}
	return row
}

func (r *runner) sendStandby(l *link, m *wire.Standby, row *rows.ParentStandby) {
	m.ScriptEnded, m.ChargedUntil = row.ScriptEnded, row.ChargedUntil
	r.send(l, &wire.ToChild{Body: &wire.ToChild_Standby{Standby: m}})
}
