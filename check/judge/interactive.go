package judge

import "tutti/check/record"

const attending = "Interactive jobs"

var (
	attended = newRule(attending, "a command runs once and to its end, whichever replica is lost, and the user and the job get its exit code")
	freed    = newRule(attending, "the job ends within 5 s of its command")
	forsaken = newRule(attending, "a job whose user has vanished fails within 35 s and its grace")
)

// vanished is how long a job outlasts its user.
const vanished = 35

// judgeInteractive takes the place of the rules that go by a script's note, since the job has its nodes for longer than its command runs.
func (t *trial) judgeInteractive(j *job) {
	t.judgeAttempts(j)
	t.judgeUpkeep(j)
	for _, call := range j.calls[record.Attend] {
		if call.From != 0 {
			due := j.late.deadline(max(call.From, j.end.Started)+vanished+grace, failover)
			t.check(forsaken, j.end.State == record.Failed && t.lastNeeded(j) <= j.late.passed(due),
				"%v lost its user at %.2f, and was %s at %.2f", j, call.From, j.end.State, j.end.Ended)
			continue
		}
		code := j.Pieces[0].Act.Exit
		ran := len(j.attempts) == 1 && j.attempts[0].scripts[0].Exit != nil
		t.check(attended, ran && call.Exit == code && j.end.Exit == code && (j.end.State == record.Completed) == (code == 0),
			"%v was to exit with %d, and is %s with %d: %s", j, code, j.end.State, j.end.Exit, call.Error)
		if ran {
			over := j.attempts[0].to
			t.check(freed, j.overBy(union(j.late, t.hindrances(call)).deadline(over, window)), "%v had its command end at %.2f, and ended at %.2f", j, over, j.end.Ended)
		}
	}
}

// keptForItsUser reports whether an interactive job had its nodes near a call, by the times that it was given in the end.
func (j *job) keptForItsUser(call *record.Call) bool {
	return j.Interactive && j.end.Started-slack <= call.Back && call.Sent <= j.end.Ended+window
}
