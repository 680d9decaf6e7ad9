package judge

import (
	"slices"

	"tutti/check/record"
)

// unnoticed is how long an agent may be silent before its scheduler can know it.
const unnoticed = 2

// shortOfGPUs reports whether silent agents left a cluster too few GPU nodes for a job, which could not be foreseen when T was promised.
func (t *trial) shortOfGPUs(j *job, promise record.Event, lostAt float64) bool {
	needs := map[string]int{}
	for _, piece := range j.Pieces {
		if piece.GPUs > 0 {
			needs[piece.Cluster] += piece.Nodes
		}
	}
	for cluster, need := range needs {
		left, expected := 0, 0
		for _, node := range record.NodesOf(cluster) {
			_, agent, gpus := t.Locate(node)
			if !gpus {
				continue
			}
			since, silent := t.silentSince(agent, lostAt)
			if !silent {
				left++
			}
			if (!silent || promise.At <= since+unnoticed) && !t.knownToBeKept(node, promise, lostAt) {
				expected++
			}
		}
		if left < need && need <= expected {
			return true
		}
	}
	return false
}

// knownToBeKept reports whether a node was kept until T by the script of a silent agent, which could be foreseen at the promise.
func (t *trial) knownToBeKept(node string, promise record.Event, at float64) bool {
	owner, script := t.lastScriptOn(node, at)
	if script == nil {
		return false
	}
	since, silent := t.silentSince(t.agentOf(script), at)
	return silent && since <= script.Last+blur && promise.T <= since+unnoticed+cleanup &&
		(since+unnoticed < promise.At || promise.T < script.Launch+owner.Limit)
}

// silentSince gives the start of an agent's silence. One that is slow, or is only recovering, is not silent.
func (t *trial) silentSince(agent string, at float64) (since float64, silent bool) {
	for _, s := range t.during(out, agent) {
		if s.from <= at && at <= s.to-recovery {
			return s.from, !slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
				return fault.Kind == record.Slow && strikes(fault, []string{agent}) && s.from <= fault.From && fault.From <= at
			})
		}
	}
	return 0, false
}

// lastScriptOn finds the last script that was given a node by some time.
func (t *trial) lastScriptOn(node string, by float64) (owner *job, last *record.Note) {
	for _, j := range t.jobs {
		for _, a := range j.attempts {
			for _, script := range a.scripts {
				if script.Start <= by && (last == nil || last.Start < script.Start) && slices.Contains(script.Nodes, node) {
					owner, last = j, script
				}
			}
		}
	}
	return owner, last
}

// waitedForRoom reports whether a workflow was promised a start within 30 s of the beginning of a wait,
// and its clusters at no time in it left enough nodes idle for 30 s.
func (t *trial) waitedForRoom(j *job, wait span) bool {
	// Anyone's later jobs may start only on nodes that are too few for it, unless an admin has put them first or they had been promised.
	behind := func(other *job, script *record.Note) bool {
		promised := slices.ContainsFunc(other.end.History, func(event record.Event) bool { return event.T != 0 && event.At <= wait.from+slack })
		return script.Start > wait.from+slack && !promised &&
			other.end.Submitted > j.end.Submitted && other.Priority <= j.Priority && !other.Urgent && other.firstSent(record.Priority) == never
	}
	for from := wait.from; from+cleanup <= wait.to; from++ {
		if !slices.ContainsFunc(j.Pieces, func(piece record.Piece) bool {
			return t.idleNodes(piece.Cluster, from, from+cleanup, behind) < piece.Nodes
		}) {
			return false
		}
	}
	return slices.ContainsFunc(j.end.History, func(event record.Event) bool {
		return event.T != 0 && wait.from-slack <= event.At && event.At <= j.cut.deadline(wait.from, cleanup)
	})
}

// idleNodes counts a cluster's nodes that no script had between two times, but for those to ignore, and that no silence kept out of use.
func (t *trial) idleNodes(cluster string, from, to float64, ignore func(*job, *record.Note) bool) (count int) {
	for _, node := range record.NodesOf(cluster) {
		_, agent, _ := t.Locate(node)
		owner, script := t.lastScriptOn(node, to)
		for script != nil && ignore(owner, script) && !t.during(out, t.agentOf(script)).touch(from, to) {
			owner, script = t.lastScriptOn(node, script.Start-rounding)
		}
		if !t.during(out, agent).touch(from, to) && (script == nil || script.Last < from && !t.during(out, t.agentOf(script)).touch(from, to)) {
			count++
		}
	}
	return count
}
