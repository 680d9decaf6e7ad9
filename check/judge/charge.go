package judge

import (
	"math"

	"tutti/check/record"
)

var (
	notUnder = newRule(history, "a job is charged at least what its scripts saw")
	notOver  = newRule(history, "a job is charged no more than its nodes can have run")
	addsUp   = newRule(history, "usage is the sum of the history")
)

// leeway is the error that a charge may have, in seconds for each node.
const leeway = 0.5

func (t *trial) judgeCharge(j *job) {
	if !record.Finished(j.end.State) {
		return
	}
	least, most, nodes := 0.0, 0.0, 0.0
	for _, piece := range j.Pieces {
		nodes += float64(piece.Nodes)
	}
	for _, a := range j.attempts {
		for i, piece := range j.Pieces {
			least += float64(piece.Nodes) * max(0, t.surelyUsed(j, a, i)-leeway)
			most += float64(piece.Nodes) * (j.late.deadline(lastUse(j, a, i), leeway) - a.launch + leeway)
		}
	}
	// An attempt that left no note was stopped at once, unless a fault hid it.
	if unseen := float64(max(j.end.Attempts, 1) - len(j.attempts)); unseen > 0 {
		most += unseen * nodes * 2 * leeway
		if j.late.touch(j.end.Submitted, j.end.Ended) || t.notesLost(j, j.end.Submitted) {
			most += unseen * nodes * (j.Limit + grace)
		}
	}
	t.check(notUnder, j.end.NodeSeconds >= least, "%v, %s, was charged %.1f for at least %.1f", j, j.end.State, j.end.NodeSeconds, least)
	t.check(notOver, j.end.NodeSeconds <= most || t.notesLost(j, j.end.Submitted),
		"%v, %s, was charged %.1f for at most %.1f", j, j.end.State, j.end.NodeSeconds, most)
}

// surelyUsed is how long a piece's script ran, its grace included. In a hetjob's other pieces, it goes by their tasks.
func (t *trial) surelyUsed(j *job, a *attempt, piece int) (seconds float64) {
	for _, note := range a.notes() {
		if note.Piece == piece {
			seconds = max(seconds, t.chargedUntil(note)-note.Start)
		}
	}
	if j.Hetjob && j.completed(a) && seconds > 0 {
		seconds = max(seconds, a.scripts[0].Last-a.scripts[0].Start)
	}
	return seconds
}

// chargedUntil is a process's end or, if it went down with its agent, when the cluster lost touch.
// If a replica failed at the same time, it may have been the leader, and 30 s more are free.
func (t *trial) chargedUntil(note *record.Note) float64 {
	cluster, agent, _ := record.Locate(note.Nodes[0])
	if !t.during(lost, agent).touch(note.Last, note.Last+blur) {
		return note.Last
	}
	until := note.Last
	for _, silence := range t.during(out, agent) {
		if silence.from <= note.Last+blur && note.Last <= silence.to {
			if until = silence.from; t.during(touched, cluster).touch(silence.from, silence.to) {
				until -= 30
			}
		}
	}
	return until
}

// lastUse is the last moment at which a piece may have had its nodes.
func lastUse(j *job, a *attempt, piece int) (last float64) {
	for _, note := range a.notes() {
		if note.Piece == piece {
			last = max(last, note.Last)
		}
	}
	if j.Hetjob || last == 0 {
		return a.to
	}
	return last
}

func (t *trial) judgeUsage() {
	sum := 0.0
	for _, j := range t.jobs {
		sum += j.end.NodeSeconds
	}
	for _, call := range t.calls[record.Usage] {
		t.check(addsUp, math.Abs(call.NodeSeconds-sum) < 0.01, "usage has %.2f node-seconds, and the history %.2f", call.NodeSeconds, sum)
	}
}
