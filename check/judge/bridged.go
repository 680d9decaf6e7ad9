package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	slurmLetsGo = newRule(bridged, "Slurm keeps nothing for a workflow 30 s after it has ended, or after the bridge has lost the parent")
	leftAlone   = newRule(bridged, "Slurm's own jobs run to their ends, and share no node with a piece")
)

const (
	// reaped is how long Slurm keeps a hold without the bridge.
	reaped = 20
	// slurmNotices is the longest that Slurm, as the check sets it up, takes to give up on a node.
	slurmNotices = 100
	// stepRetry is how long Slurm's step daemon waits before it tells the controller again of a step's end.
	stepRetry = 60
)

// slurmFailing gives the times at which a job's Slurm had no controller, or had a dead slurmd that it may have counted on.
// Keeping T and starting tasks rest on both.
func (t *trial) slurmFailing(j *job) spans {
	if !slices.Contains(j.Clusters(), record.Bridged) {
		return nil
	}
	all := t.during(unruled, record.Bridged)
	for n := range record.NodesOf(record.Bridged) {
		all = union(all, t.during(out, record.Slurmd(n+1)).onsets(slurmNotices))
	}
	return all
}

// unconfirmed gives the seconds after a job's script on Slurm failed while the controller was away. That may have been Slurm's doing.
func (t *trial) unconfirmed(j *job) (all spans) {
	for _, outage := range t.during(unruled, record.Bridged) {
		for _, a := range j.attempts {
			for _, script := range a.scripts {
				failed := script.Exit != nil && *script.Exit != 0
				if failed && groupOf(t.agentOf(script)) == record.Bridged && outage.from <= script.Last && script.Last <= outage.to-recovery {
					all = append(all, span{script.Last, script.Last + window})
				}
			}
		}
	}
	return all
}

// lostBySlurm reports whether a promise stood while Slurm failed, or while the bridge was away for long enough to be reaped.
func (t *trial) lostBySlurm(j *job, promise record.Event, lostAt float64) bool {
	return t.slurmFailing(j).touch(promise.At, lostAt+window) ||
		slices.Contains(j.Clusters(), record.Bridged) &&
			(t.during(apart, record.Bridged).longer(reaped).touch(promise.At, lostAt) || t.completing(lostAt) && t.completing(promise.T-arming))
}

// completing reports whether Slurm may have been keeping a node at some time for a step that had ended while its controller was away.
func (t *trial) completing(at float64) bool {
	outages := t.during(unruled, record.Bridged)
	untold := func(task *record.Note) bool {
		return groupOf(t.agentOf(task)) == record.Bridged && task.Last <= at && slices.ContainsFunc(outages, func(s span) bool {
			return s.from <= task.Last+slack && task.Last <= s.to && at <= s.to+stepRetry
		})
	}
	return slices.ContainsFunc(t.jobs, func(j *job) bool {
		return slices.ContainsFunc(j.attempts, func(a *attempt) bool { return slices.ContainsFunc(a.tasks, untold) })
	})
}

// judgeInspections allows what the page on Slurm clusters does: a release needs the controller, and a running piece keeps its nodes.
func (t *trial) judgeInspections() {
	for _, call := range t.calls[record.Inspect] {
		since := call.Sent - cleanup
		if call.Outcome != record.OK || t.during(unruled, record.Bridged).touch(since, call.Back) {
			continue
		}
		holders := call.Holders
		// A receipt holds no node, and waits for a bridge that is away.
		if !t.during(apart, record.Bridged).touch(since, call.Back) {
			holders = slices.Concat(holders, call.Receipts)
		}
		for _, id := range holders {
			j := t.byID[id]
			wanted := j != nil && j.seenFinished > since && !t.during(surelyApart, record.Bridged).cover(since, call.Back)
			running := j != nil && slices.ContainsFunc(j.attempts, func(a *attempt) bool { return a.launch <= call.Back && since <= a.to })
			t.check(slurmLetsGo, wanted || running, "Slurm had a reservation or a job for workflow %d at %.2f", id, call.Sent)
		}
	}
}

func (t *trial) judgeNatives(natives []record.Note) {
	for _, native := range natives {
		var agents []string
		for _, node := range native.Nodes {
			_, agent, _ := t.Locate(node)
			agents = append(agents, agent)
		}
		// A controller that crashes forgets its last starts, and a node that Slurm has given up on may still be running.
		if union(t.during(out, agents...), t.during(unruled, record.Bridged)).touch(native.Start, native.Last+grace) {
			continue
		}
		t.check(leftAlone, native.Exit != nil, "Slurm's job %d was stopped at %.2f", native.Job, native.Last)
		for _, j := range t.jobs {
			for _, a := range j.attempts {
				if a.from < native.Last && native.Start < a.to {
					t.check(leftAlone, !slices.ContainsFunc(a.notes(), func(note *record.Note) bool { return sharedNode(note, &native) }),
						"Slurm's job %d had %v from %.2f to %.2f, beside %v", native.Job, native.Nodes, native.Start, native.Last, j)
				}
			}
		}
	}
}

func sharedNode(a, b *record.Note) bool {
	return a.Start+blur < b.Last && b.Start+blur < a.Last &&
		slices.ContainsFunc(a.Nodes, func(node string) bool { return slices.Contains(b.Nodes, node) })
}
