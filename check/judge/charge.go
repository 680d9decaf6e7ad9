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

// firstLease is the lease that a piece starts with.
const firstLease = 20

// forgetful lists the faults that make an agent forget what it ran.
var forgetful = []string{record.Power, record.Wipe, record.Rollback, record.Destroy}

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
			most += float64(piece.Nodes) * (j.late.deadline(lastUse(j, a, i), leeway) - a.launch + leeway)
			most += t.keptWaiting(j, a, i)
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
		life := span{note.Start, note.Last}
		if j.Hetjob && j.completed(a) {
			// A failing agent's nodes may have started later than the script.
			if life.to = a.scripts[0].Last; !t.during(out, agentOf(note)).touch(a.launch, a.launch+doubt) {
				life.from = a.scripts[0].Start
			}
		}
		for _, node := range note.Nodes {
			if note.Piece == piece {
				used[node] = max(used[node], t.chargedUntil(j, a, node, life, note.Term != 0)-life.from-leeway)
			}
		}
	}
	for _, seconds := range slices.Sorted(maps.Values(used))[max(0, len(used)-j.Pieces[piece].Nodes):] { // A node may have been swapped.
		sum += seconds
	}
	return sum
}

// chargedUntil is the end of a process's life, unless a node's agent fell silent before it could tell of that end, and either
// forgot it or said nothing until the attempt was given up for dead. That silence may be counted from 90 s early.
func (t *trial) chargedUntil(j *job, a *attempt, node string, life span, stopped bool) float64 {
	cluster, agent, _ := record.Locate(node)
	dead := a.launch + j.Limit + grace
	if j.Workflow() {
		dead = min(dead, a.launch+firstLease+grace)
	}
	// A process's lease lasted until its SIGTERM, or else to its end, and its grace after that. None outlasts the limit.
	if dead = max(dead, life.to+1); !stopped {
		dead = max(dead, life.to+grace)
	}
	if t.frozenAtLimit(j, a, agent) {
		dead = min(dead, a.launch+j.Limit+grace)
	}
	// An attempt that was run again, or failed in its stead, may have ended unheard. An agent tells of it once its own tasks are dead too.
	told := life.to + blur
	if a != j.attempts[len(j.attempts)-1] || j.NoRequeue && j.end.State == record.Failed {
		empty := max(life.to, a.lastTaskOn(agent))
		told = t.during(out, cluster).deadline(empty, 1+t.lateness(cluster, empty))
	}
	for _, silence := range t.during(out, agent) {
		forgot := slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
			return slices.Contains(forgetful, fault.Kind) && strikes(fault, []string{agent}) &&
				silence.from <= fault.From && fault.To <= silence.to && life.from <= fault.To
		})
		givenUp := dead <= silence.to && life.from <= silence.to-recovery && (j.firstSent(record.Cancel) < silence.to ||
			slices.ContainsFunc(j.end.History, func(event record.Event) bool { return dead-slack <= event.At && event.At <= silence.to }))
		if forgot && silence.from <= told || givenUp && silence.from <= life.to+blur {
			return silence.from - 90
		}
	}
	return life.to
}

// frozenAtLimit reports whether an agent's machine was paused when an attempt's limit and grace ran out, so that its processes could outlive them,
// and still was at an event of the job's history that may be the giving up. A job that was cancelled before then has no more events,
// so the pause must outlast the latest start's limit and grace.
func (t *trial) frozenAtLimit(j *job, a *attempt, agent string) bool {
	due := a.launch + j.Limit + grace
	cancelled := j.end.State == record.Cancelled && j.end.Ended < due
	return slices.ContainsFunc(t.during(frozen, agent), func(s span) bool {
		thaw := s.to - recovery
		return s.from <= due && (cancelled && due+window <= thaw ||
			slices.ContainsFunc(j.end.History, func(event record.Event) bool { return due <= event.At && event.At <= thaw }))
	})
}

// lastTaskOn is the last sign of life of an attempt's tasks on an agent, or 0.
func (a *attempt) lastTaskOn(agent string) (last float64) {
	for _, task := range a.tasks {
		if agentOf(task) == agent {
			last = max(last, task.Last)
		}
	}
	return last
}

// keptWaiting is what a late scheduler can add to a piece: the nodes of other agents than the script's are held until they are told of its end.
func (t *trial) keptWaiting(j *job, a *attempt, piece int) (seconds float64) {
	for _, script := range a.scripts {
		for _, node := range script.Nodes {
			if _, agent, _ := record.Locate(node); script.Piece == piece && agent != agentOf(script) {
				seconds += t.lateness(j.Pieces[piece].Cluster, script.Last)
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
