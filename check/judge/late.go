package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

var backlogged = newRule(appointments, "a start lies past the run's end only if it was fixed behind that much work")

// packing is how much longer a plan may be than its work, for the gaps in it.
const packing = 1.5

func (t *trial) judgeLateStarts() {
	for _, call := range t.calls[record.Await] {
		j := t.byID[call.ID]
		t.check(backlogged, j != nil && j.Fixed && slices.ContainsFunc(j.end.History, func(promise record.Event) bool {
			return sameT(promise.T, call.From) && promise.T <= promise.At+packing*t.backlog(j, promise.At)
		}), "job %d was promised T=%.2f", call.ID, call.From)
	}
}

// backlog is how long the jobs ahead at some time would fill the busiest of a job's clusters, if all ran to their limits.
func (t *trial) backlog(j *job, at float64) (longest float64) {
	seconds := map[string]float64{}
	for _, other := range t.jobs {
		if other.end.Submitted > at || record.Finished(other.end.State) && other.end.Ended < at || !other.mayBeAhead(j, at) {
			continue
		}
		for _, piece := range other.Pieces {
			seconds[piece.Cluster] += float64(piece.Nodes) * (other.Limit + cmp.Or(other.Grace, grace))
		}
	}
	for _, cluster := range j.Clusters() {
		longest = max(longest, seconds[cluster]/float64(len(record.NodesOf(cluster))))
	}
	return longest
}

// mayBeAhead reports whether an unfinished job was running or promised at some time, or may have ranked above another.
func (j *job) mayBeAhead(other *job, at float64) bool {
	switch {
	case j == other,
		slices.ContainsFunc(j.attempts, func(a *attempt) bool { return a.launch <= at }),
		slices.ContainsFunc(j.end.History, func(e record.Event) bool { return e.T != 0 && e.At <= at }):
		return true
	case j.Held && j.firstSent(record.Release) > at:
		return false
	case j.end.Started != 0 && j.end.Started <= at, j.Urgent, j.firstSent(record.Priority) <= at:
		return true
	case j.Priority != other.Priority:
		return j.Priority > other.Priority
	}
	return j.owner != other.owner || j.Account != other.Account || j.end.Submitted <= other.end.Submitted+slack
}
