package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	trueEnd     = newRule(truthful, "a job's final state and exit code agree with what its scripts did")
	rightNodes  = newRule(scripts, "a script has the cluster, number and kind of nodes that it asked for")
	ownGPUs     = newRule(scripts, "a script sees the GPUs of its node, and never those of the submitting shell")
	notBefore   = newRule(scripts, "no job starts before its begin time")
	withinLimit = newRule(scripts, "a script is dead once its limit and grace are over")
	warned      = newRule(scripts, "a script that is stopped gets SIGTERM, and 5 s before SIGKILL")
	stops       = newRule(scripts, "a cancelled job starts nothing new, and is dead within 30 s of when its node can be reached")
)

func (t *trial) judgeScripts(j *job) {
	cancelled := j.granted(record.Cancel)
	for _, a := range j.attempts {
		if j.Begin != 0 {
			t.check(notBefore, a.from >= j.Begin-slack, "%v started at %.2f, and was to begin at %.2f", j, a.from, j.Begin)
		}
		for _, note := range a.notes() {
			if cancelled != never {
				t.check(stops, a.launch <= j.cut.passed(cancelled)+window && note.Last <= t.stopBy(j, note, cancelled),
					"%v was cancelled at %.2f, and ran on %s from %.2f to %.2f", j, cancelled, note.Nodes[0], note.Start, note.Last)
			}
		}
		for _, script := range a.scripts {
			piece := j.Pieces[script.Piece]
			fit := !slices.ContainsFunc(script.Nodes, func(node string) bool {
				cluster, _, gpus := t.Locate(node)
				return !piece.Allows(cluster) || piece.GPUs > 0 && !gpus || !t.KindOf(node).Meets(piece.Needs)
			})
			t.check(rightNodes, fit && len(slices.Compact(slices.Sorted(slices.Values(script.Nodes)))) == piece.Nodes, "%v ran on %v", j, script.Nodes)
			_, _, gpus := t.Locate(script.Nodes[0])
			t.check(ownGPUs, gpus && script.Devices == "0" || !gpus && script.Devices == "", "%v saw GPUs %q on %s", j, script.Devices, script.Nodes[0])
			t.check(withinLimit, script.Last <= t.during(frozen, t.agentOf(script)).passed(script.Start+j.Limit)+script.Stood+max(grace, j.Grace)+1 ||
				t.during(frozen, t.agentOf(script)).touch(script.Start+j.Limit, script.Last), "%v ran from %.2f to %.2f", j, script.Start, script.Last)
			t.judgeGrace(j, script, piece.Act)
		}
	}
}

// judgeGrace allows a second for the signal to be noted, and for the last heartbeat.
func (t *trial) judgeGrace(j *job, script *record.Note, act *record.Act) {
	agent := t.agentOf(script)
	fenced := t.mayBeFenced(j, agent, script.Last)
	if script.Exit != nil || act == nil || fenced || act.Follow && script.Step != nil || t.during(unnoted, agent).touch(script.Start, script.Start) ||
		union(t.during(lost, agent), t.during(frozen, agent)).touch(script.Last-grace, script.Last+1) {
		return
	}
	due := script.Term
	if act.Stubborn {
		due = min(script.Term+grace, ownEnd(script, act))
	}
	t.check(warned, script.Term != 0 && script.Last >= due-1, "%v had SIGTERM at %.2f, and lived until %.2f", j, script.Term, script.Last)
}

func (t *trial) judgeEnd(j *job) {
	if !record.Finished(j.end.State) || t.notesLost(j, j.end.Submitted) {
		return
	}
	last := &attempt{}
	if len(j.attempts) > 0 {
		last = j.attempts[len(j.attempts)-1]
	}
	some := func(did func(*record.Note) bool) bool { return slices.ContainsFunc(last.scripts, did) }
	var agrees bool
	switch j.end.State {
	case record.Completed:
		agrees = j.completed(last) && j.end.Exit == 0
	case record.Failed:
		agrees = some(func(script *record.Note) bool {
			return script.Exit != nil && *script.Exit != 0 && *script.Exit == j.end.Exit
		}) ||
			j.NoRequeue && t.cutShort(j, last) || t.asked(record.Settle, j, j.seenInDoubt, never) || j.turnedDown() || j.NoFolder || j.cannotStage() ||
			j.missedDeadline(&j.end) && (last.number == 0 || t.cutShort(j, last))
	case record.Timeout:
		agrees = some(func(script *record.Note) bool {
			return script.Exit == nil && script.Last >= script.Launch+j.Limit-slack ||
				t.during(frozen, t.agentOf(script)).touch(script.Last, script.Launch+j.Limit)
		})
	case record.Cancelled:
		met, decided := t.dependencyMet(j)
		agrees = j.firstSent(record.Cancel) <= j.end.Ended+slack || decided && !met
	}
	t.check(trueEnd, agrees, "%v ended at %.2f as %s, with %d: %s", j, j.end.Ended, j.end.State, j.end.Exit, j.end.Reason)
}

// cutShort reports whether a fault kept a job's last attempt, which may have left no note, from completing or from
// saying so. A silence alone does neither.
func (t *trial) cutShort(j *job, last *attempt) bool {
	if last.number != 0 {
		return t.spoilt(j, last) && (!j.completed(last) || slices.ContainsFunc(last.scripts, func(script *record.Note) bool {
			declared, _ := t.declared(t.agentOf(script))
			return declared != never || t.during(lost, t.agentOf(script)).touch(last.launch, t.endHeard(j, last))
		}))
	}
	if j.Workflow() {
		return slices.ContainsFunc(j.end.History, func(event record.Event) bool { return event.T != 0 && spoiltStart(j, event.T) })
	}
	return j.late.touch(j.end.Ended-window, j.end.Ended)
}
