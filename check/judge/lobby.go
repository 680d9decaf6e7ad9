package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	wholeArray = newRule(arrays, "an array has all of its tasks, and each is told its index")
	throttled  = newRule(arrays, "live tasks never pass the throttle")
	waits      = newRule(arrays, "a dependent starts only if it is not let down, and once every process that it awaits is dead")
	asOne      = newRule(arrays, "a cancel starts none of the dependents that it names")
	staysHeld  = newRule(holds, "no attempt starts between an answered hold and the release")
	onlyOnce   = newRule(holds, "a no_requeue job has at most one attempt")
)

func (t *trial) judgeArray(o *order) {
	if o.Tasks == 0 || len(o.jobs) == 0 {
		return
	}
	t.check(wholeArray, len(o.jobs) == o.Tasks, "%s has %d of %d tasks", o.Name, len(o.jobs), o.Tasks)
	type life struct {
		*attempt
		fenced float64
	}
	var lives []life
	for _, j := range o.jobs {
		told := j.end.ID == j.end.Array+1000*uint64(j.end.Index+1)
		for _, a := range j.attempts {
			lives = append(lives, life{a, a.fenced(j)})
			told = told && !slices.ContainsFunc(a.scripts, func(script *record.Note) bool { return script.Index != j.end.Index })
		}
		t.check(wholeArray, told, "%v has index %d", j, j.end.Index)
	}
	for i := 0; i < len(lives) && o.Throttle > 0; i++ {
		live := 1
		for k, other := range lives {
			at := lives[i].from
			// A task past its fence on a paused machine is not alive in the moment in which that wakes.
			if k != i && other.from <= at && at < other.to-blur && (at < other.fenced || t.ranAfter(other.attempt, at)) {
				live++
			}
		}
		t.check(throttled, live <= o.Throttle, "%s had %d tasks alive at %.2f", o.Name, live, lives[i].from)
	}
}

// fenced is the first moment at which an attempt may have been given up, with its limit or its fence behind it, or never.
func (a *attempt) fenced(j *job) float64 {
	givenUp := a.givenUp()
	if !j.NoRequeue {
		return givenUp
	}
	return max(givenUp, min(a.launch+j.Limit, givenUp-nodeTimeout+fence))
}

// dependencyMet says whether the job that j awaits has ended, and in a way that meets the dependency.
func (t *trial) dependencyMet(j *job) (met, decided bool) {
	before := t.orders[j.After]
	if before == nil || slices.ContainsFunc(before.jobs, func(b *job) bool { return !record.Finished(b.end.State) }) {
		return false, false
	}
	completed := !slices.ContainsFunc(before.jobs, func(b *job) bool { return b.end.State != record.Completed })
	return j.AfterKind == "any" || completed == (j.AfterKind == "ok"), true
}

// judgeDependency leaves it to the rules on ends that a job which is let down is cancelled, and that every other one runs.
func (t *trial) judgeDependency(j *job) {
	if j.CancelledWith {
		t.check(asOne, len(j.attempts) == 0 && j.end.NodeSeconds == 0, "%v started, though it was cancelled with %s", j, j.After)
	}
	if j.After == "" || len(j.attempts) == 0 {
		return
	}
	met, _ := t.dependencyMet(j)
	start := j.attempts[0].from
	t.check(waits, met, "%v ran, though after%s:%s was not met", j, j.AfterKind, j.After)
	for _, before := range t.orders[j.After].jobs {
		dead := len(before.attempts) == 0 || before.attempts[len(before.attempts)-1].to <= start+blur
		t.check(waits, dead && before.end.Ended <= start+slack, "%v started at %.2f, before the end of %v", j, start, before)
	}
}

func (t *trial) judgeHolds(j *job) {
	if j.NoRequeue {
		t.check(onlyOnce, len(j.attempts) <= 1, "%v ran %d times", j, len(j.attempts))
	}
	held, released := j.granted(record.Hold), j.firstSent(record.Release)
	if j.Held {
		held = 0
	}
	for _, a := range j.attempts {
		if held == never {
			break
		}
		// An array is held although some of its tasks are starting.
		before := a.from < held || j.Tasks > 0 && j.orderedBy(a, held)
		t.check(staysHeld, before || a.from > released-blur, "%v was held at %.2f, started at %.2f and was released at %.2f", j, held, a.from, released)
	}
}

// orderedBy reports whether an attempt's start may have been under way at some time.
func (j *job) orderedBy(a *attempt, at float64) bool {
	if j.Workflow() {
		return a.launch <= at+arming+slack
	}
	return a.launch <= at+slack || a.launch <= at+doubt+slack && j.late.touch(at, a.launch)
}
