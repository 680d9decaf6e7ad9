package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A piece may go on without a node. That node's run is then no part of its attempt's end, and a replacement's is no part of its start.

// Bounds, in seconds.
const (
	// shortOutage is the least for which such a piece is out of touch before it is frozen.
	shortOutage = 2 * 60
	// renewalGap is how much longer its scheduler may take to be sure of that.
	renewalGap = 90
)

// patience returns for how long an attempt waits for the replacement of a node that it lost at some time.
func (a *attempt) patience(lost float64) float64 {
	return min(max(20*60, (lost-a.lastStart)/10), 4*60*60)
}

func (j *job) onNodeLoss(run *record.Run) string {
	if !j.described() {
		return ""
	}
	return trace.OnNodeLoss(j.submit.Pieces, run.Piece, run.Cluster)
}

// findOutlived marks the runs that a fault took from a piece which may outlive that, if the attempt did go on.
func (h *history) findOutlived(j *job, a *attempt) {
	for _, run := range a.runs {
		if j.onNodeLoss(run) == "" || run.Outcome == record.Completed || a.short {
			continue
		}
		lost := h.lostAt(run)
		if slices.ContainsFunc(a.runs, func(other *record.Run) bool { return other != run && h.wentOn(other, lost) }) {
			a.outlived = append(a.outlived, run)
		}
	}
	if a.outlived == nil {
		return
	}
	a.firstEnd, a.lastEnd = never, -never
	for _, run := range a.runs {
		if !slices.Contains(a.outlived, run) {
			a.firstEnd, a.lastEnd = min(a.firstEnd, endOf(run)), max(a.lastEnd, endOf(run))
		}
	}
	if a.lastEnd == -never { // Each outlived another, and the last ended the attempt.
		last := slices.MaxFunc(a.runs, func(x, y *record.Run) int { return cmp.Compare(endOf(x), endOf(y)) })
		a.firstEnd, a.lastEnd = endOf(last), endOf(last)
		a.outlived = slices.DeleteFunc(a.outlived, func(run *record.Run) bool { return run == last })
	}
}

// lostAt returns when a run's nodes failed, or began a silence for which they may have been given up, or never.
func (h *history) lostAt(run *record.Run) float64 {
	end, groups := or(run.Cleared, endOf(run)), []string{run.Cluster}
	var own faults
	for _, o := range h.faults {
		if o.from <= end+blur && o.back >= run.Start-lag && o.strikes(run) {
			own = append(own, o)
		}
	}
	for _, o := range own {
		if o.harm&nodeLost != 0 && o.from >= run.Start-blur && run.Outcome == record.NodeFailure || own.lasted(h.nodeTimeout, o.from, o.from+h.nodeTimeout+lag, silent, groups) {
			return o.from
		}
	}
	return never
}

// wentOn reports whether a run shows that its attempt was not stopped for a loss at some time.
func (h *history) wentOn(run *record.Run, lost float64) bool {
	stopped := run.Outcome == record.NodeFailure || run.Outcome == record.KilledAlone
	thawed := slices.ContainsFunc(run.Frozen, func(f record.Freeze) bool {
		return lost < or(f.Until, never) && or(f.Until, never)+cleanUp < endOf(run)
	})
	return lost != never && (!stopped || thawed || endOf(run) > lost+record.MergeWithin.Seconds() && h.lostAt(run) > lost)
}

// own returns the runs that an attempt has not outlived.
func (a *attempt) own() []*record.Run {
	if a.outlived == nil {
		return a.runs
	}
	return slices.DeleteFunc(slices.Clone(a.runs), func(run *record.Run) bool { return slices.Contains(a.outlived, run) })
}

// lacksAPiece reports whether all the runs of some piece were outlived, which no other piece's can make up for.
func (a *attempt) lacksAPiece() bool {
	own := a.own()
	return slices.ContainsFunc(a.outlived, func(lost *record.Run) bool {
		return !slices.ContainsFunc(own, func(run *record.Run) bool { return samePiece(run, lost) })
	})
}

func samePiece(a, b *record.Run) bool {
	return a.Cluster == b.Cluster && (a.Piece == nil || b.Piece == nil || *a.Piece == *b.Piece)
}

// checkReplacements checks that each took the place of a node that its piece had lost, once that had surely stopped.
func (h *history) checkReplacements(v *Verdict, j *job, a *attempt) {
	for _, run := range a.runs {
		if run.Replaces == "" || j.unclearEnd && run.Replaces == run.Nodes {
			continue
		}
		// A node may come back, and be lost again. So its runs that have stopped are counted against those that stand in for it.
		var had, running, stopped, standIns int
		for _, other := range a.runs {
			if !samePiece(run, other) || other.Start > run.Start {
				continue
			}
			if other.Replaces == "" {
				had += nodesOf(other)
			}
			if other == run || h.ranAfter(other, run.Start) {
				if running += nodesOf(other); other.Replaces == run.Replaces {
					standIns++
				}
			} else if slices.Contains(expand(other.Nodes), run.Replaces) {
				stopped++
			}
		}
		switch {
		case j.onNodeLoss(run) != trace.Replace:
			v.blame(j, "was given %s at %v, though it did not ask for replacements", run.Nodes, moment(run.Start))
		case nodesOf(run) != 1 || standIns > stopped:
			v.blame(j, "was given %s at %v in place of %s, on which it had not stopped", run.Nodes, moment(run.Start), run.Replaces)
		case running > had:
			v.blame(j, "had %d nodes of a piece of %d at %v", running, had, moment(run.Start))
		}
	}
}

// checkOutliving checks that an attempt was not ended by a loss that it should have outlived.
func (h *history) checkOutliving(v *Verdict, j *job, a *attempt) {
	first := a.firstBroken()
	if first == nil || a.short || !slices.ContainsFunc(a.runs, func(run *record.Run) bool { return j.onNodeLoss(run) != "" }) ||
		a.has(record.Failed, record.Timeout) || j.cancelSent() <= *first.End+lag {
		return
	}
	end, own, groups := *first.End, h.faults.on(a.runs...), j.groups()
	if own.during(a.firstStart-lag, min(end, a.firstStart+young), down|cut|silent, groups) || own.lasted(shortOutage, a.firstStart, end, down|cut, groups) {
		return // Its lease may have run out, or a freeze have cut it short.
	}
	lostAny := false
	for _, run := range a.runs {
		if lost := h.lostAt(run); lost <= end+lag {
			if lostAny = true; h.endsAttempt(j, a, run, lost, end) {
				return
			}
		}
	}
	if lostAny {
		v.blame(j, "lost attempt %d at %v, though it should have outlived each node that it had lost", a.number, moment(end))
	}
}

// endsAttempt reports whether the loss of a run at some time may fairly have ended its attempt by another.
func (h *history) endsAttempt(j *job, a *attempt, run *record.Run, lost, end float64) bool {
	var had, gone, left int
	replaced := 0
	for _, other := range a.runs {
		if !samePiece(run, other) {
			continue
		}
		if other.Replaces == "" {
			had += nodesOf(other)
		} else if other.Start >= lost && slices.Contains(expand(run.Nodes), other.Replaces) {
			replaced++
		}
		if h.lostAt(other) <= end+lag {
			gone += nodesOf(other)
		} else {
			left += nodesOf(other)
		}
	}
	stopped := end
	if h.faults.on(run).during(lost, lost+lag, silent, []string{run.Cluster}) {
		stopped = max(end, h.fenceOf(j, run, lost))
	}
	if i := slices.Index(j.attempts, a) + 1; left == 0 && !j.workflow {
		// No run shows for how long it waited.
		if end = h.closed; i < len(j.attempts) {
			end = j.attempts[i].firstStart
		}
		for _, o := range h.faults.on(run) {
			if o.harm&(nodeLost|silent) != 0 && o.from <= stopped+blur {
				stopped = max(stopped, min(o.back, end))
			}
		}
	}
	atLimit := stopped >= a.firstStart+j.shortest(nil)-lag
	switch onLoss := j.onNodeLoss(run); {
	case onLoss == "", lost <= a.lastStart+lag, gone > 2*had+3:
		return true
	case left == 0 && (onLoss == trace.Continue || j.submit.NoRequeue || atLimit):
		return true
	default:
		return onLoss == trace.Replace && replaced < nodesOf(run) && end >= lost+a.patience(lost)-2*lag
	}
}

// fenceOf returns when a run that fell silent at some time is known to have stopped. A scheduler that was killed whole
// before then cannot tell how long it was away, and counts afresh.
func (h *history) fenceOf(j *job, run *record.Run, lost float64) float64 {
	span := h.frozenAfter(j, run) + renewalGap
	for _, f := range h.Faults {
		if f.Fault == trace.Kill && f.Who == trace.AllReplicas && f.Target == run.Cluster && f.At < lost+span {
			lost = max(lost, f.At+f.For)
		}
	}
	return lost + span
}

// awaitsNodes reports whether an attempt may have been waiting at some time for the replacement of all that it had.
func (h *history) awaitsNodes(j *job, a *attempt, at float64) bool {
	return slices.ContainsFunc(a.runs, func(run *record.Run) bool {
		lost, left := h.lostAt(run), func(other *record.Run) bool { return samePiece(run, other) && h.lostAt(other) == never }
		return j.onNodeLoss(run) == trace.Replace && lost != never && !slices.ContainsFunc(a.runs, left) &&
			at <= h.faults.deadline(lost+h.nodeTimeout, a.patience(lost), down|cut, j.groups())
	})
}

// frozenAfter returns for how long a run must have been out of touch before it may be frozen.
func (h *history) frozenAfter(j *job, run *record.Run) float64 {
	if j.onNodeLoss(run) != "" {
		return max(shortOutage, h.nodeTimeout)
	}
	return longOutage
}

// passed returns how much of its limit a job had had when a run of it began.
func (j *job) passed(run *record.Run) float64 {
	if run == nil || run.Replaces == "" {
		return 0
	}
	return run.Start - j.attempt(run.Attempt).lastStart
}

// standingBy counts the nodes that docs/outliving.md lets a cluster keep idle at some time, for running jobs that replace their lost ones.
// A kind keeps them only for such jobs' nodes of that kind.
func (h *history) standingBy(line *timeline, now float64) (idle int) {
	const among, from, each, together, share = 64, 8, 512, 4, 25
	var nodes []string
	for _, s := range line.runs.at(now) {
		if t := s.item; t.job.onNodeLoss(t.Run) == trace.Replace {
			nodes = append(nodes, expand(t.Nodes)...)
		}
	}
	for kind, used := range h.byKind(line.cluster, nodes) {
		if size := int(h.kinds[line.cluster][kind].Nodes); size >= among && used >= from {
			idle += max(min(used/from, together, size/share), 1+used/each)
		}
	}
	return idle
}

// dropped reports whether a run's piece may have gone on without it by some time.
func (h *history) dropped(j *job, run *record.Run, at float64) bool {
	return j.onNodeLoss(run) != "" && h.lostAt(run)+h.nodeTimeout-reconnection <= at
}

// shortFor bounds for how long an attempt that may outlive its nodes had some frozen or missing, which costs nothing.
func (h *history) shortFor(j *job, a *attempt) (seconds float64) {
	for _, run := range a.runs {
		if j.onNodeLoss(run) != "" {
			seconds = max(seconds, (&tenant{Run: run}).frozenFor())
		}
	}
	for _, lost := range a.outlived {
		seconds = max(seconds, a.lastEnd-max(lost.Start, h.lostAt(lost)-lag))
	}
	return seconds
}
