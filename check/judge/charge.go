package judge

import (
	"maps"
	"math"
	"slices"

	"tutti/check/record"
)

var (
	notUnder = newRule(history, "a job is charged at least what its scripts saw")
	notOver  = newRule(history, "a job is charged no more than its nodes can have run")
	addsUp   = newRule(history, "usage is the sum of the history")
)

// leeway is the error that a charge may have, in seconds for each node.
const leeway = 0.5

// failover is the longest that a group may take to replace its leader.
const failover = 2

// forgetful lists the faults that make an agent forget what it ran.
var forgetful = []string{record.Power, record.Die, record.Wipe, record.Rollback, record.Destroy}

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
			least += t.surelyUsed(j, a, i)
			most += t.mayHaveUsed(j, a, i, piece.Nodes) + t.keptWaiting(a, i)
		}
	}
	// A stage-in counts until the start, up to its limit. A leader that dies has not charged for its last minute.
	for _, c := range t.stageIns[j.end.ID] {
		if most += record.StageLimit; c.OK() && !t.troubled(c) {
			least += max(0, c.Last-c.Start-leeway)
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

// surelyUsed is the least charge for a piece: all its nodes for as long as its script ran, grace included.
// In a hetjob's other pieces, it goes by their tasks.
func (t *trial) surelyUsed(j *job, a *attempt, piece int) (sum float64) {
	used := map[string]float64{}
	for _, note := range a.notes() {
		life, lead := span{note.Start, note.Last}, note
		if j.Hetjob && j.completed(a) {
			lead = a.scripts[0]
			// A failing agent's nodes may have started later than the script.
			if life.to = lead.Last; !t.during(out, t.agentOf(note)).touch(a.launch, a.launch+doubt) {
				life.from = lead.Start
			}
		}
		for _, node := range note.Nodes {
			if note.Piece == piece {
				used[node] = max(used[node], t.chargedUntil(j, a, lead, node, life)-life.from-note.Stood-leeway)
			}
		}
	}
	for _, seconds := range slices.Sorted(maps.Values(used))[max(0, len(used)-j.Pieces[piece].Nodes):] { // A node may have been swapped.
		sum += seconds
	}
	return sum
}

// chargedUntil is the end of a process's life, unless the node's machine forgot that end before it could tell of it.
// It then counts up to its last word. A script's other nodes may be freed while its own machine is silent.
func (t *trial) chargedUntil(j *job, a *attempt, note *record.Note, node string, life span) float64 {
	cluster, agent, _ := t.Locate(node)
	// An attempt that was run again, failed in its stead or was cancelled may have ended unheard.
	// An agent tells of it once its own tasks are dead too.
	told := life.to + blur
	if a != j.attempts[len(j.attempts)-1] || j.NoRequeue && j.end.State == record.Failed || j.end.State == record.Cancelled {
		empty := max(life.to, t.lastTaskOn(a, agent))
		told = t.during(out, cluster).deadline(empty, 1+t.lateness(cluster, empty))
	}
	until := life.to
	for _, silence := range union(t.during(out, agent), t.during(out, cluster)) {
		forgot := slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
			return slices.Contains(forgetful, fault.Kind) && strikes(fault, []string{agent}) &&
				silence.from <= fault.From && fault.To <= silence.to && life.from <= fault.To
		})
		if forgot && silence.from <= told && t.during(out, agent).touch(life.from, told) {
			until = min(until, silence.from-window)
		}
	}
	for _, silence := range t.during(out, t.agentOf(note)) {
		if agent != t.agentOf(note) && silence.from <= life.to && life.from <= silence.to {
			until = min(until, max(silence.from, min(a.givenUp(), j.firstSent(record.Cancel), t.firstStop(j, a))))
		}
	}
	return until
}

// firstStop is when a script of an attempt first came to a bad end, or a lease may have run out.
func (t *trial) firstStop(j *job, a *attempt) float64 {
	first := a.launch + j.Limit
	if j.Workflow() && t.spoilt(j, a) {
		return a.launch
	}
	for _, script := range a.scripts {
		if script.Exit == nil || *script.Exit != 0 {
			first = min(first, script.Last)
		}
	}
	return first
}

// mayHaveUsed is the most charge for a piece. A node counts until its agent can be told to stop, or its machine dies.
func (t *trial) mayHaveUsed(j *job, a *attempt, piece, nodes int) (sum float64) {
	last := lastUse(j, a, piece)
	i := slices.IndexFunc(a.scripts, func(script *record.Note) bool { return script.Piece == piece })
	if i < 0 || j.Hetjob {
		agents := t.agentsOf(j.Clusters())
		return float64(nodes) * (union(j.late, t.awayForUpTo(nodeTimeout, agents...)).deadline(last, leeway) - a.launch + leeway)
	}
	lead := t.agentOf(a.scripts[i])
	for _, node := range a.scripts[i].Nodes {
		cluster, agent, _ := t.Locate(node)
		until := union(t.during(out, cluster, agent), t.during(frayed, agent, lead), t.during(lost, lead), t.awayForUpTo(nodeTimeout, lead)).deadline(last, leeway)
		for _, fault := range t.faults {
			if fault.Kind == record.Die && fault.From > a.launch+doubt && strikes(fault, []string{agent}) {
				until = min(until, fault.From+lag(fault))
			}
		}
		sum += until - a.launch + leeway
	}
	return sum
}

// lastTaskOn is the last sign of life of an attempt's tasks on an agent, or 0.
func (t *trial) lastTaskOn(a *attempt, agent string) (last float64) {
	for _, task := range a.tasks {
		if t.agentOf(task) == agent {
			last = max(last, task.Last)
		}
	}
	return last
}

// keptWaiting is what a late scheduler can add to a piece: the nodes of other agents than the script's are held until they are told of its end.
func (t *trial) keptWaiting(a *attempt, piece int) (seconds float64) {
	for _, script := range a.scripts {
		for _, node := range script.Nodes {
			if cluster, agent, _ := t.Locate(node); script.Piece == piece && agent != t.agentOf(script) {
				seconds += t.lateness(cluster, script.Last)
			}
		}
	}
	return seconds
}

// lateness is how long a cluster may take to act on news, because of a slow disk, or of a replica that has just been lost and may have led.
func (t *trial) lateness(cluster string, at float64) (seconds float64) {
	for _, fault := range t.faults {
		if strikes(fault, record.Replicas(cluster)) && fault.From <= at+leeway {
			if fault.Kind == record.Slow && at <= fault.To {
				return window
			}
			seconds = max(seconds, min(failover, fault.From+failover-at))
		}
	}
	return seconds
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
