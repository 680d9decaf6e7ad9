package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

const outliving = "Outliving a node"

var (
	outlives = newRule(outliving, "a job that asks to outlive a node completes with each round counted once, and only a preemption requeues it")
	toldLoss = newRule(outliving, "its history tells of the loss, and of a replacement only if it asked for one")
)

// survivor reports whether the job asks to outlive a node. Only its tasks leave notes, and the other rules go by a script's.
func (o *order) survivor() bool { return o.Pieces[0].OnNodeLoss != "" }

func (t *trial) judgeSurvivor(j *job) {
	told := func(word string) bool {
		return slices.ContainsFunc(j.end.History, func(e record.Event) bool { return strings.HasPrefix(e.Text, word) })
	}
	attempts, overtaken := 1, false
	for _, event := range j.end.History {
		if j.Preemptible && strings.HasPrefix(event.Text, "requeued") && strings.Contains(event.Text, "preempted") &&
			slices.ContainsFunc(t.jobs, func(u *job) bool { return u.mayPreempt(j, event.At) }) {
			attempts++
			// It may have been preempted before its machine was back, and could be replaced.
			overtaken = overtaken || t.during(out, t.GPUAgents(j.Group())...).touch(event.At, event.At)
		}
	}
	t.judgeAttempts(j)
	t.check(outlives, j.end.State == record.Completed && j.end.Attempts == attempts, "%v is %s after %d attempts: %v", j, j.end.State, j.end.Attempts, j.end.History)
	t.check(toldLoss, told("lost ") && (told("replaced ") || overtaken) == (j.Pieces[0].OnNodeLoss == record.Replace), "%v has the history %v", j, j.end.History)
}

// judgeSurvivorsState holds an answer against the notes of the job's tasks, and against its history, by which each run lasts until a requeue or the end.
func (t *trial) judgeSurvivorsState(j *job, call *record.Call, state string) {
	var runs spans
	for _, event := range j.end.History {
		if strings.HasPrefix(event.Text, "started on") {
			runs = append(runs, span{event.At, j.end.Ended})
		} else if strings.HasPrefix(event.Text, "requeued") && runs != nil {
			runs[len(runs)-1].to = min(runs[len(runs)-1].to, event.At)
		}
	}
	worked, rounds := span{never, 0}, spans{}
	for _, a := range j.attempts {
		for _, task := range a.notes() {
			if worked.from = min(worked.from, task.Start); task.Exit != nil && task.Term == 0 {
				worked.to, rounds = max(worked.to, task.Last), append(rounds, span{task.Start, task.Last})
			}
		}
	}
	// A fault may have kept the script from its first round, or from its exit.
	tooSoon := call.Back < worked.from-2*window && !j.late.touch(call.Sent-window, worked.from)
	tooLate := call.Sent > worked.to+2*window && !j.late.touch(worked.to-window, call.Back)
	switch state {
	case record.Completed:
		t.check(notEarly, max(j.end.Ended, worked.to)-slack <= call.Back, "%v was completed at %.2f", j, call.Back)
	case record.Running:
		t.check(reallyRuns, runs.touch(call.Sent-window, call.Back+slack) && !tooSoon && !tooLate, "%v was running at %.2f, by %s", j, call.Sent, call.Op)
	case record.Pending:
		t.check(reallyQueued, !runs.cover(call.Sent-slack, call.Back+slack) && (!rounds.cover(call.Sent-slack, call.Back+slack) || j.late.touch(call.Sent-window, call.Back)),
			"%v was pending at %.2f, by %s", j, call.Sent, call.Op)
	}
}
