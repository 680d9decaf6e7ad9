package judge

import (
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
	if call.Outcome != record.Refused {
		return
	}
	allowed := call.Op == record.Submit && call.User == record.Quota || call.Op == record.Hold || call.Op == record.Release
	over := call.Op == record.Book && call.Back > call.Until-slack
	t.check(noRefusal, over || allowed && call.Code == "failed_precondition", "%s of %s at %.2f: %s", call.Op, call.Name, call.Sent, call.Error)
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
