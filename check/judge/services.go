package judge

import (
	"cmp"

	"tutti/check/record"
)

var (
	waitsForReady = newRule(scripts, "a script with needs begins only once they are ready")
	beginsOnCue   = newRule(scripts, "a script with needs begins within 5 s of when they are ready")
	servesToEnd   = newRule(scripts, "in a job that completes, a service is stopped after the other scripts, and within 30 s of them")
)

// waiting returns an attempt's service and the script that needs it, which are nil if they left no note.
func (j *job) waiting(a *attempt) (service, waiter *record.Note) {
	for _, script := range a.scripts {
		if j.Pieces[script.Piece].Waits {
			waiter = script
		} else if j.Pieces[script.Piece].Service {
			service = script
		}
	}
	return service, waiter
}

// cueDue is when the script that needs a service must have begun. The news, and then the cue, may each meet a fault.
func (t *trial) cueDue(j *job, a *attempt, service *record.Note) (due float64, hindered bool) {
	ready, agents, groups := service.Start+j.Pieces[service.Piece].ReadyAfter, t.agentsIn(j, a), append(j.Clusters(), record.Parent)
	delays := union(j.late, t.during(out, agents...), t.during(frozen, agents...), t.during(sluggish, groups...), t.during(unruled, groups...))
	if !union(delays, t.during(shaken, groups...)).touch(a.launch, ready+window) {
		return ready + window, false
	}
	return delays.deadline(delays.deadline(ready, window), window), true
}

// startedWhole is whole, but for a script that a cancel or a fault ended while it still had to wait.
func (t *trial) startedWhole(j *job, a *attempt) bool {
	service, waiter := j.waiting(a)
	if j.whole(a) || service == nil || waiter != nil || len(a.scripts)+1 < j.scripted() {
		return j.whole(a)
	}
	due, hindered := t.cueDue(j, a, service)
	return j.firstSent(record.Cancel) <= due || t.spoilt(j, a) || hindered && cmp.Or(service.Term, service.Last) <= due
}

func (t *trial) judgeCue(j *job, a *attempt) {
	service, waiter := j.waiting(a)
	if service == nil {
		return
	}
	due, _ := t.cueDue(j, a, service)
	if waiter != nil {
		t.check(beginsOnCue, waiter.Start <= due, "%v had to begin by %.2f, and began at %.2f", j, due, waiter.Start)
	} else {
		t.check(beginsOnCue, t.startedWhole(j, a) || t.notesLost(j, a.launch), "%v had to begin by %.2f, and never did", j, due)
	}
}

func (t *trial) judgeServices(j *job) {
	for _, a := range j.attempts {
		t.judgeCue(j, a)
		for _, script := range a.scripts {
			if j.Pieces[script.Piece].Waits {
				ready := a.launch + j.Pieces[0].ReadyAfter
				t.check(waitsForReady, script.Start >= ready-slack, "%v began at %.2f, and what it needs was not ready before %.2f", j, script.Start, ready)
			}
			if j.Pieces[script.Piece].Service && j.end.State == record.Completed && j.completed(a) && a == j.attempts[len(j.attempts)-1] {
				t.judgeStopOfService(j, a, script)
			}
		}
	}
}

// judgeStopOfService lets a fault of the service's own machine, or a lease, stop it early.
func (t *trial) judgeStopOfService(j *job, a *attempt, service *record.Note) {
	for _, other := range a.scripts {
		if other != service {
			early := service.Term != 0 && service.Term < other.Last-blur-beat && !t.spoilt(j, a)
			t.check(servesToEnd, !early && service.Last <= t.stopBy(j, service, other.Last, t.agentOf(other)),
				"%v ended at %.2f; its service had SIGTERM at %.2f, and lived until %.2f", j, other.Last, service.Term, service.Last)
		}
	}
}
