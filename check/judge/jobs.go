package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"tutti/check/record"
)

var never = math.Inf(1)

// An order is one submission, with all its tries.
type order struct {
	*record.Ask
	owner string
	// calls has each operation's calls about it.
	calls map[string][]*record.Call
	// acked is when it was first granted.
	acked float64
	jobs  []*job

	// cut has the times at which a group that it needs was out or apart, and failing those at which an agent of its clusters had just failed.
	// Only they can cost a start. late adds all else that can delay news.
	cut, failing, late spans
}

// A job is an ordinary job, a workflow or a task, as it was found at the end.
type job struct {
	*order
	end      record.Seen
	attempts []*attempt
	// seenFinished is when a client was first told that it had finished, and seenLive when one last asked and was told otherwise.
	seenFinished, seenLive float64
	// seenInDoubt is when one was first told that it was held since it may have completed.
	seenInDoubt float64
	// These are asked for by many answers, and so are worked out once.
	doubts, mayBeHeld func() spans
}

func (j *job) String() string { return fmt.Sprintf("job %d (%s)", j.end.ID, j.Name) }

// An attempt is the processes of one try at running a job.
type attempt struct {
	number         int
	scripts, tasks []*record.Note
	// launch is the time that they were told, and span runs from the first start to the last sign of life.
	launch float64
	span
	// silent has the times at which the agent of one of its live processes surely went unheard.
	silent  map[string]spans
	givenUp func() float64
}

func (a *attempt) notes() []*record.Note { return slices.Concat(a.scripts, a.tasks) }

// scripted counts the scripts of a whole attempt.
func (o *order) scripted() (n int) {
	for _, piece := range o.Pieces {
		if piece.Act != nil {
			n++
		}
	}
	return n
}

func (j *job) whole(a *attempt) bool { return len(a.scripts) >= j.scripted() }

// completed reports whether every script of an attempt, but for services and a cancelled piece, came to its end with 0.
func (j *job) completed(a *attempt) bool {
	return j.whole(a) && !slices.ContainsFunc(a.scripts, func(n *record.Note) bool {
		return !j.Pieces[n.Piece].Service && !j.dismissed(n) && (n.Exit == nil || *n.Exit != 0)
	})
}

func (w *weather) struck(agent string, from, to float64) bool {
	return slices.ContainsFunc(w.faults, func(fault record.Fault) bool {
		return from-notice <= fault.From && fault.From <= to && strikes(fault, []string{agent})
	})
}

// agentsIn lists the agents that an attempt is known to have used, or else all that it may have.
func (t *trial) agentsIn(j *job, a *attempt) (agents []string) {
	unnoted := len(a.scripts) < len(j.Pieces) && (len(a.scripts) == 0 || a.scripts[0].SecondGroup == nil)
	for _, agent := range t.agentsOf(j.Clusters()) {
		// A node that failed as a workflow started may have left no note.
		if unnoted || j.Workflow() && t.struck(agent, a.launch-window, a.launch+window) {
			agents = append(agents, agent)
		}
	}
	for _, note := range a.notes() {
		for _, node := range slices.Concat(note.Nodes, note.SecondGroup) {
			_, agent, _ := t.Locate(node)
			agents = append(agents, agent)
		}
	}
	return agents
}

func (t *trial) agentOf(note *record.Note) string {
	_, agent, _ := t.Locate(note.Nodes[0])
	return agent
}

// notesLost reports whether the record may lack some of what a job did from at.
func (t *trial) notesLost(j *job, at float64) bool {
	return t.during(unnoted, t.agentsOf(j.Clusters())...).touch(at, at)
}

// firstSent is when an operation was first sent, leaving out tries that are known to have changed nothing.
func (o *order) firstSent(op string) float64 {
	for _, call := range o.calls[op] {
		if call.Outcome == record.OK || call.Outcome == record.Unknown {
			return call.Sent
		}
	}
	return never
}

// granted is when an operation was first known to have been done.
func (o *order) granted(op string) float64 {
	at := never
	for _, call := range o.calls[op] {
		if call.Outcome == record.OK {
			at = min(at, call.Back)
		}
	}
	return at
}

var known = newRule(durable, "every job and script belongs to a submission")

func (t *trial) arrange(r *record.Record) {
	t.calls, t.orders, t.byID = map[string][]*record.Call{}, map[string]*order{}, map[uint64]*job{}
	for i := range r.Calls {
		t.all = append(t.all, &r.Calls[i])
	}
	slices.SortStableFunc(t.all, func(a, b *record.Call) int { return cmp.Compare(a.Sent, b.Sent) })
	for _, call := range t.all {
		t.calls[call.Op] = append(t.calls[call.Op], call)
		if call.Op == record.Submit && t.orders[call.Name] == nil {
			t.orders[call.Name] = t.newOrder(call)
		}
		if o := t.orders[call.Name]; o != nil {
			o.calls[call.Op] = append(o.calls[call.Op], call)
		}
	}
	for _, o := range t.orders {
		o.acked = o.granted(record.Submit)
		o.extend()
	}
	for _, call := range t.calls[record.Final] {
		for _, end := range call.Jobs {
			o := t.orders[end.Name]
			if t.check(known, o != nil, "job %d is named %q", end.ID, end.Name); o != nil {
				j := &job{order: o, end: end, seenFinished: never, seenInDoubt: never}
				t.byID[end.ID], t.jobs, o.jobs = j, append(t.jobs, j), append(o.jobs, j)
			}
		}
	}
	for i := range r.Notes {
		note := &r.Notes[i]
		j := t.byID[note.Job]
		ok := j != nil && note.Piece < len(j.Pieces) && len(note.Nodes) > 0
		if t.check(known, ok, "a script of job %d, piece %d, ran on %v", note.Job, note.Piece, note.Nodes); ok {
			j.add(note)
		}
	}
	for _, j := range t.jobs {
		j.doubts = sync.OnceValue(func() spans { return t.doubts(j) })
		j.mayBeHeld = sync.OnceValue(func() spans { return t.mayBeHeld(j) })
		for _, a := range j.attempts {
			a.silent, a.givenUp = t.silences(j, a), sync.OnceValue(func() float64 { return t.givenUp(j, a) })
		}
	}
	for _, call := range t.all {
		for _, seen := range call.Jobs {
			if j := t.byID[seen.ID]; j != nil {
				j.noteSeen(call, seen)
			}
		}
	}
}

func (j *job) noteSeen(call *record.Call, seen record.Seen) {
	if record.Finished(seen.State) {
		j.seenFinished = min(j.seenFinished, call.Back)
	} else if seen.State != "" {
		j.seenLive = max(j.seenLive, call.Sent)
	}
	if seen.InDoubt {
		j.seenInDoubt = min(j.seenInDoubt, call.Back)
	}
}

func (t *trial) newOrder(call *record.Call) *order {
	o := &order{Ask: call.Ask, owner: call.User, calls: map[string][]*record.Call{}}
	clusters, agents := o.Clusters(), t.agentsOf(o.Clusters())
	o.cut, o.late = t.during(out, clusters...), t.during(frayed, agents...)
	if o.Workflow() {
		o.cut, o.late = union(o.cut, t.during(apart, clusters...)), union(o.late, t.during(frayed, clusters...))
	}
	o.failing = t.onsets(agents...)
	o.late = union(o.late, o.cut, o.failing)
	return o
}

func (j *job) add(note *record.Note) {
	i, found := slices.BinarySearchFunc(j.attempts, note.Attempt, func(a *attempt, n int) int { return a.number - n })
	if !found {
		j.attempts = slices.Insert(j.attempts, i, &attempt{number: note.Attempt, launch: note.Launch, span: span{never, 0}})
	}
	a := j.attempts[i]
	if a.span = (span{min(a.from, note.Start), max(a.to, note.Last)}); note.Task {
		a.tasks = append(a.tasks, note)
	} else {
		a.scripts = append(a.scripts, note)
	}
}
