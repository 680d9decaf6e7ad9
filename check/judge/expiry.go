package judge

import (
	"slices"

	"tutti/check/record"
)

const expiring = "Jobs that expire"

var (
	keptInFull = newRule(expiring, "a job is kept for as long as the site file says")
	staysNamed = newRule(expiring, "a job stays while an unfinished one names it")
	expires    = newRule(expiring, "a job that nothing keeps expires")
)

// expiryLag is how long a removal may take, with a change of leader.
const expiryLag = 15

// mayHaveExpired reports whether a job can have been finished for long enough by some time.
func (t *trial) mayHaveExpired(j *job, at float64) bool { return t.Keep && j.overBy(at-record.KeepFor) }

// judgeExpiry takes any call about a job or an array.
func (t *trial) judgeExpiry(call *record.Call) {
	o, gone := t.orders[call.Name], call.Code == record.Expired
	if o == nil || len(o.jobs) == 0 {
		if gone {
			t.check(keptInFull, false, "%s of job %d at %.2f: %s", call.Op, call.ID, call.Sent, call.Error)
		}
		return
	} else if !gone && (!t.Keep || call.Op != record.Get || call.Outcome != record.OK) {
		return
	}
	free := 0.0
	for _, j := range o.jobs {
		free = max(free, t.lastNeeded(j)+record.KeepFor)
	}
	if gone {
		early := slices.ContainsFunc(o.jobs, func(j *job) bool { return !t.mayHaveExpired(j, call.Back) })
		t.check(keptInFull, !early, "%s had expired at %.2f", o.Name, call.Back)
	}
	for _, j := range t.jobs {
		if j.After != o.Name {
			continue
		}
		if free = max(free, t.lastNeeded(j)); gone && !t.mayHaveExpired(o.jobs[0], j.acked) {
			t.check(staysNamed, j.overBy(call.Back), "%s had expired at %.2f, while %v named it", o.Name, call.Back, j)
		}
	}
	if !gone {
		t.check(expires, call.Sent < t.during(out, record.Groups...).deadline(free, expiryLag), "%s was still kept at %.2f", o.Name, call.Sent)
	}
}

// lastNeeded is when a job was finished, and its processes dead.
func (t *trial) lastNeeded(j *job) float64 {
	if !record.Finished(j.end.State) {
		return never
	}
	last := j.end.Ended
	for _, a := range j.attempts {
		last = max(last, a.to)
	}
	return j.late.passed(last)
}
