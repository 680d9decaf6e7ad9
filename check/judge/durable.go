package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	survives  = newRule(durable, "an acknowledged submission is there in the end, under its id")
	oneByKey  = newRule(durable, "one key makes one job")
	noClash   = newRule(durable, "a key that has made a job is refused for a different one")
	firstTime = newRule(ranked, "a job keeps the time at which it was submitted")
	oneByID   = newRule(durable, "one id names one job")
	unchanged = newRule(durable, "a try that changed nothing made no job")
	sticks    = newRule(durable, "an acknowledged cancel sticks")
	oneBatch  = newRule(slurm, "a repeated sbatch makes one job")
	getsOn    = newRule(slurm, "once its job exists, a plain sbatch fails only once more, but for faults")
	scancel   = newRule(slurm, "scancel sticks")
)

func (t *trial) judgeSubmission(o *order) {
	tries := o.calls[record.Submit]
	if o.Name == record.BallastName {
		return
	}
	once := oneByKey
	if tries[0].Via == record.Slurm {
		once = oneBatch
	}
	t.check(once, len(o.jobs) <= max(1, o.Tasks), "%s made %d jobs", o.Name, len(o.jobs))
	if o.Interactive {
		t.check(attended, len(o.jobs) > 0, "%s made no job: %s", o.Name, tries[0].Error)
	}
	if o.Plain && len(o.jobs) > 0 {
		vain := slices.DeleteFunc(slices.Clone(tries), func(try *record.Call) bool {
			return try.Outcome == record.OK || try.Unread || try.Sent < o.jobs[0].end.Submitted || t.hindrances(try).touch(try.Sent, try.Back)
		})
		t.check(getsOn, len(vain) <= 1, "%s failed %d times", o.Name, len(vain))
	}
	for _, clash := range o.calls[record.Clash] {
		t.check(noClash, clash.Outcome != record.OK, "%s was taken again at %.2f, with another limit", o.Name, clash.Sent)
	}
	for _, j := range o.jobs {
		t.check(firstTime, tries[0].Sent-slack <= j.end.Submitted && j.end.Submitted <= o.acked+slack,
			"%v was submitted from %.2f to %.2f, and has %.2f", j, tries[0].Sent, o.acked, j.end.Submitted)
	}
	for _, try := range tries {
		if try.Outcome == record.OK {
			id := try.Jobs[0].ID
			there := slices.ContainsFunc(o.jobs, func(j *job) bool { return j.end.ID == id || j.end.Array == id })
			t.check(survives, there, "%s was job %d at %.2f", o.Name, id, try.Back)
		} else if try.Outcome != record.Unknown {
			t.check(unchanged, len(o.jobs) == 0 || o.madeDespite(try) || o.jobs[0].turnedDown(), "%s was %s at %.2f, but is a job", o.Name, try.Outcome, try.Back)
		}
	}
}

// madeDespite reports whether a job can have come from another try than one that changed nothing.
// A refusal also says that there was no job yet. A try that had no answer may still arrive after it, unless it was for a limit.
func (o *order) madeDespite(try *record.Call) bool {
	made := o.jobs[0].end.Submitted
	later := func(other *record.Call) bool { return other != try && other.Back > try.Sent }
	if try.Code == "failed_precondition" && !slices.ContainsFunc(o.calls[record.Submit], later) {
		return false
	}
	return o.firstSent(record.Submit) <= made+slack && (try.Outcome == record.Unavailable || made >= try.Sent-slack)
}

// judgeMemory holds an answer against what had been acknowledged before it was asked for.
func (t *trial) judgeMemory(call *record.Call, seen record.Seen, j *job) {
	t.check(oneByID, seen.Name == j.Name, "%v was named %s at %.2f", j, seen.Name, call.Back)
	for _, cancel := range j.calls[record.Cancel] {
		if cancel.Outcome == record.OK && (cancel.Back < call.Sent || cancel == call) && seen.State != "" {
			r := sticks
			if cancel.Via == record.Slurm {
				r = scancel
			}
			t.check(r, record.Finished(seen.State), "%v was cancelled at %.2f, and %s at %.2f", j, cancel.Back, seen.State, call.Sent)
		}
	}
}
