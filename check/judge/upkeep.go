package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	notDrained   = newRule(upkeep, "no job starts on a drained node")
	shownDrained = newRule(upkeep, "a drained node is listed as such")
	notInWindow  = newRule(upkeep, "no job starts with a limit that reaches into a window")
	reallyGone   = newRule(upkeep, "a node that has been removed gets no further job, and is not listed")
	reported     = newRule(upkeep, "a job that runs into a window was reported")
)

// resumed is when the end of a drain was first asked for.
func (t *trial) resumed(drain *record.Call) float64 {
	for _, call := range t.calls[record.Resume] {
		if call.Name == drain.Name {
			return call.Sent
		}
	}
	return never
}

// removal is the time in which some nodes were taken out of the site.
func (w *weather) removal() span {
	for _, fault := range w.faults {
		if fault.Kind == record.Remove {
			return span{fault.From, fault.To}
		}
	}
	return span{never, never}
}

func removed(node string) bool { return slices.Contains(record.Removed, node) }

func (t *trial) judgeUpkeep(j *job) {
	for _, a := range j.attempts {
		for _, note := range a.notes() {
			if a.launch > t.removal().to {
				t.check(reallyGone, !slices.ContainsFunc(note.Nodes, removed), "%v started on %v at %.2f", j, note.Nodes, a.launch)
			}
		}
	}
	for _, call := range slices.Concat(t.calls[record.Drain], t.calls[record.Book]) {
		for _, a := range j.attempts {
			for _, note := range a.notes() {
				on := func(node string) bool { return slices.Contains(call.Nodes, node) && !t.swapped(j, note, node) }
				if call.Outcome == record.OK && slices.ContainsFunc(note.Nodes, on) {
					t.judgeUse(j, a, note, call)
				}
			}
		}
	}
}

// judgeUse is for a process on the nodes of a drain or a window.
func (t *trial) judgeUse(j *job, a *attempt, note *record.Note, call *record.Call) {
	already := a.launch <= call.Back+slack
	if call.Op == record.Drain {
		t.check(notDrained, already || a.from > t.resumed(call)-blur, "%v started on %v at %.2f, after %s at %.2f", j, note.Nodes, a.from, call.Name, call.Back)
		return
	}
	outside := a.launch >= call.Until-slack || a.from >= call.Until || a.launch+j.Limit+grace <= call.From+slack
	t.check(notInWindow, already || outside, "%v started on %v at %.2f, and %s is from %.2f", j, note.Nodes, a.launch, call.Name, call.From)
	givenUp := a.givenUp() < call.Back
	// A script that is frozen past its limit or its lease has lost its other nodes.
	overdue := !slices.Contains(call.Nodes, note.Nodes[0]) && t.standsToItsEnd(note, call.From) &&
		(a.launch+j.Limit+grace <= call.From+slack || t.leaseOver(j, note, call.Back))
	if already && !givenUp && !overdue && note.Last > max(call.From+slack, call.Back) && note.Start < call.Until-slack {
		t.check(reported, slices.Contains(call.Overlapping, j.end.ID), "%v ran until %.2f, and %s is from %.2f", j, note.Last, call.Name, call.From)
	}
}

func (t *trial) judgeNodeListing(call *record.Call) {
	r := wholeNodes
	if call.Via == record.Slurm {
		r = wholeSlurm
	}
	for _, cluster := range call.Groups {
		for _, node := range record.NodesOf(cluster) {
			if listed := slices.Contains(call.Nodes, node); !removed(node) || call.Back < t.removal().from {
				t.check(r, listed, "the listing at %.2f lacks %s", call.Sent, node)
			} else if call.Sent > t.removal().to {
				t.check(reallyGone, !listed, "the listing at %.2f has %s", call.Sent, node)
			}
		}
	}
	for _, drain := range t.calls[record.Drain] {
		if drain.Outcome == record.OK && slices.Contains(call.Groups, drain.Groups[0]) && drain.Back < call.Sent && call.Back < t.resumed(drain) {
			for _, node := range drain.Nodes {
				t.check(shownDrained, slices.Contains(call.Drained, node), "the listing at %.2f does not have %s as drained", call.Sent, node)
			}
		}
	}
}
