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

// ranUnnoted reports whether a small job ran near a call, by the times that it was given in the end.
func (j *job) ranUnnoted(call *record.Call) bool {
	return j.small() && j.end.Started-slack <= call.Back && call.Sent <= j.end.Ended+window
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
