package judge

import (
	"math"
	"slices"
	"strings"

	"tutti/check/record"
)

const sliced = "Slices"

var (
	oneInSlice    = newRule(sliced, "no two jobs have one slice at once")
	sideBySide    = newRule(sliced, "small jobs share a machine")
	partCharged   = newRule(sliced, "a small job completes, and a slice is charged as its part of a machine")
	wholeMachines = newRule(sliced, "a script that gives no size is never on a sliced machine")
)

// small reports whether the job is meant for slices. It then leaves no notes, by which the other rules go.
func (o *order) small() bool { return o.Pieces[0].Small }

// judgeSmall stands in for those rules. It holds the times that the job was given in the end against all that was seen.
func (t *trial) judgeSmall(j *job) {
	end := j.end
	foreign := slices.ContainsFunc(end.Nodes, func(node string) bool { return !strings.HasPrefix(node, record.Sliced) })
	t.check(rightNodes, !foreign && len(slices.Compact(slices.Sorted(slices.Values(end.Nodes)))) == j.Pieces[0].Nodes, "%v ran on %v", j, end.Nodes)
	t.check(trueEnd, end.Submitted <= end.Started+blur && math.Abs(end.Ended-end.Started-j.Limit) <= slack || end.Ended > end.Started+j.Limit && j.late.touch(end.Started, end.Ended),
		"%v was to run for %.2f s, and ran from %.2f to %.2f", j, j.Limit, end.Started, end.Ended)
	t.check(requeueOnly, end.Attempts <= 1 || j.late.touch(end.Submitted, end.Started), "%v lost %d attempts unseen", j, end.Attempts-1)
	for _, other := range t.jobs {
		for _, a := range other.attempts {
			for _, note := range a.notes() {
				if max(note.Start, end.Started)+slack < min(note.Last, end.Started+j.Limit) && a.givenUp() > end.Started {
					shared := func(node string) bool { return slices.Contains(end.Nodes, node) && !t.swapped(other, note, node) }
					t.check(oneInSlice, !slices.ContainsFunc(note.Nodes, shared), "%v had %v while %v had %v", j, end.Nodes, other, note.Nodes)
				}
			}
		}
	}
}

// judgeSmallsState does the same for one answer. Without a fault, news takes no time to speak of.
func (t *trial) judgeSmallsState(j *job, call *record.Call, state string) {
	start, end := j.end.Started, j.end.Ended
	heard := func(at float64) float64 {
		if j.late.touch(at, call.Sent) {
			return at + window
		}
		return at + slack
	}
	switch state {
	case record.Completed:
		t.check(notEarly, start+j.Limit-slack <= call.Back, "%v was completed at %.2f", j, call.Back)
	case record.Running:
		t.check(reallyRuns, start-slack <= call.Back && call.Sent <= heard(end) || j.end.Attempts > 1 && call.Sent < start, "%v was running at %.2f, by %s", j, call.Sent, call.Op)
	default:
		t.check(reallyQueued, state == record.Pending && call.Sent <= start+slack, "%v was %s at %.2f, by %s", j, state, call.Sent, call.Op)
	}
}

func isSlice(node string) bool { return strings.HasPrefix(node, record.SlicedMachine) }

func (t *trial) judgeSlices() {
	shared := false
	for _, j := range t.jobs {
		for _, a := range j.attempts {
			for _, note := range a.notes() {
				t.check(wholeMachines, !slices.ContainsFunc(note.Nodes, isSlice), "%v ran on %v", j, note.Nodes)
			}
		}
		if !j.small() {
			continue
		}
		t.judgeSmall(j)
		own := slices.DeleteFunc(slices.Clone(j.end.Nodes), func(node string) bool { return !isSlice(node) })
		machines := float64(len(own))/record.Slices + float64(len(j.end.Nodes)-len(own))
		t.check(partCharged, j.end.State == record.Completed && math.Abs(j.end.NodeSeconds-machines*j.Limit) <= machines*slack,
			"%v is %s after %.1f s on %v, and was charged %.2f", j, j.end.State, j.Limit, j.end.Nodes, j.end.NodeSeconds)
		for _, other := range t.jobs {
			if other != j && len(own) > 0 && slices.ContainsFunc(other.end.Nodes, isSlice) && max(j.end.Started, other.end.Started)+slack < min(j.end.Ended, other.end.Ended) {
				shared = true
				t.check(oneInSlice, !slices.ContainsFunc(own, func(node string) bool { return slices.Contains(other.end.Nodes, node) }),
					"%v had %v while %v had %v", j, own, other, other.end.Nodes)
			}
		}
	}
	t.check(sideBySide, shared, "no two jobs were ever on %s together", record.SlicedMachine)
}
