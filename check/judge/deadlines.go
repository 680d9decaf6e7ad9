package judge

import (
	"strings"

	"tutti/check/record"
)

const deadlines = "Deadlines"

var (
	endsInTime = newRule(deadlines, "a job starts only if its limit ends by its deadline")
	failsThen  = newRule(deadlines, "one that has not started fails within 5 s after its last start, and says why")
)

// missedDeadline reports whether a job failed for its deadline, and no sooner than it had to.
func (o *order) missedDeadline(end *record.Seen) bool {
	return o.Deadline != 0 && end.State == record.Failed && strings.Contains(end.Reason, "deadline") && end.Ended >= o.Deadline-o.Limit-rounding
}

func (t *trial) judgeDeadline(j *job) {
	if j.Deadline == 0 {
		return
	}
	last := j.Deadline - j.Limit
	for _, a := range j.attempts {
		t.check(endsInTime, a.launch <= last+slack, "%v had to start by %.2f, and started at %.2f", j, last, a.launch)
	}
	if len(j.attempts) == 0 {
		t.check(failsThen, j.missedDeadline(&j.end) && max(j.end.Ended, j.seenLive) <= j.late.deadline(last, window),
			"%v had to start by %.2f, and was %s at %.2f: %s", j, last, j.end.State, j.end.Ended, j.end.Reason)
	}
}
