package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

const outliving = "Outliving a node"

var (
	outlives = newRule(outliving, "a job that asks to outlive a node completes its first attempt, with each round counted once")
	toldLoss = newRule(outliving, "its history tells of the loss, and of a replacement only if it asked for one")
)

// survivor reports whether the job asks to outlive a node. It then leaves no notes, by which the other rules go.
func (o *order) survivor() bool { return o.Pieces[0].OnNodeLoss != "" }

func (t *trial) judgeSurvivor(j *job) {
	told := func(word string) bool {
		return slices.ContainsFunc(j.end.History, func(e record.Event) bool { return strings.HasPrefix(e.Text, word) })
	}
	t.check(outlives, j.end.State == record.Completed && j.end.Attempts == 1, "%v is %s after %d attempts: %v", j, j.end.State, j.end.Attempts, j.end.History)
	t.check(toldLoss, told("lost ") && told("replaced ") == (j.Pieces[0].OnNodeLoss == record.Replace), "%v has the history %v", j, j.end.History)
}
