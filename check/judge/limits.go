package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	underQuota = newRule(limits, "no listing has over max_jobs of a user's jobs")
	underRate  = newRule(limits, "a burst keeps to max_rate")
	noRefusal  = newRule(limits, "a sound request is refused only at a limit, or if it comes too late")
)

func (t *trial) judgeQuota(call *record.Call) {
	if call.Op != record.Queue {
		return
	}
	count := 0
	for _, seen := range call.Jobs {
		if o := t.orders[seen.Name]; o != nil && o.owner == record.Quota {
			count++
		}
	}
	t.check(underQuota, count <= record.MaxJobs, "the listing at %.2f has %d", call.Sent, count)
}

func (t *trial) judgeRefusal(call *record.Call) {
	if call.Outcome != record.Refused || call.Code == record.Expired || t.revoking(call) {
		return
	}
	allowed, code := call.Op == record.Submit && (call.User == record.Quota || call.Ask != nil && call.Ask.Book), "failed_precondition"
	switch call.Op {
	case record.Hold, record.Release, record.Settle:
		var jobs []*job
		if o := t.orders[call.Name]; o != nil {
			jobs = o.jobs
		} else if j := t.byID[call.ID]; j != nil {
			jobs = []*job{j}
		}
		allowed = jobs != nil && !slices.ContainsFunc(jobs, func(j *job) bool { return !j.tooLateFor(call) })
	case record.Extend:
		allowed = t.mayRefuseExtension(call)
	case record.Declare:
		_, agent, _ := t.Locate(call.Nodes[0])
		allowed = !t.when[subject{surelySilent, agent}].cover(call.Sent-window, call.Back)
	case record.Clash:
		allowed, code = true, "invalid_argument"
	case record.Book:
		allowed, code = call.Back > call.Until-slack, "invalid_argument"
	}
	t.check(noRefusal, allowed && call.Code == code, "%s of %s at %.2f: %s", call.Op, call.Name, call.Sent, call.Error)
}

// tooLateFor reports whether a job may have ended before a hold or a release, or begun before a hold.
func (j *job) tooLateFor(call *record.Call) bool {
	begun := j.end.Attempts > len(j.attempts) || len(j.attempts) > 0 && j.orderedBy(j.attempts[0], call.Back)
	return j.overBy(call.Back) || begun && call.Op == record.Hold
}

// judgeRate allows a second's worth at once. Each new leader may allow that afresh.
func (t *trial) judgeRate() {
	served := map[string][]*record.Call{}
	for _, call := range t.calls[record.Get] {
		if call.User == record.Hasty && call.Outcome == record.OK {
			served[call.Groups[0]] = append(served[call.Groups[0]], call)
		}
	}
	for group, calls := range served {
		faults := t.during(touched, group)
		for i, first := range calls {
			until := first.Back
			for n, last := range calls[i:min(len(calls), i+4*record.MaxRate)] {
				until = max(until, last.Back)
				allowed := record.MaxRate*(1+until-first.Sent) + 1
				if faults.touch(first.Sent, until) {
					allowed += record.MaxRate
				}
				t.check(underRate, float64(n+1) <= allowed, "%s served %d calls from %.2f to %.2f", group, n+1, first.Sent, until)
			}
		}
	}
}
