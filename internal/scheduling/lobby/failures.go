package lobby

import (
	"fmt"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A node that lacks what a script needs fails each task at once, and is then free for the next. That looks like a row
// of bad inputs, so nobody is blamed: the array's other tasks are held, once, and its owner decides.
const (
	// failuresInARow is how many that takes, each within quickFailure of its start.
	failuresInARow = 6
	quickFailure   = 30 * time.Second
)

// failures counts, by host list, an array's tasks that have failed at once since one ended otherwise there. A new leader counts afresh.
type failures map[string]int

// TaskRan takes the end of any job's piece. Avoided says that its cluster now keeps the job's like away from those nodes.
func (l *Lobby) TaskRan(t *rows.Ticket, piece *tuttiv1.Piece, run *wire.RunStatus, avoided bool) {
	a := l.arrays[t.GetArray()]
	switch {
	case a == nil || a.row.HeldForFailures || run.GetStarted() == 0 || run.Released || jobspec.Lost(run.Outcome):
		return
	case run.Outcome != wire.Outcome_OUTCOME_FAILED || jobspec.RanFor(run) > quickFailure:
		delete(a.failures, run.Nodes)
		return
	case l.outlineOf(a).Pieces[run.Piece].Script == nil:
		return
	case a.failures == nil:
		a.failures = failures{}
	}
	if a.failures[run.Nodes]++; a.failures[run.Nodes] < failuresInARow || avoided || l.failsOnMost(a, piece) {
		return
	}
	why := fmt.Sprintf("%d tasks of its array in a row failed at once on %.100s", failuresInARow, run.Nodes)
	l.timers.Set(&timers.Timer{}, l.env.Now(), func() { l.holdForFailures(a, why) }) // Its caller is still ending the task.
}

// failsOnMost reports whether tasks have just failed on over half of the nodes that suit a piece, which points to their inputs.
func (l *Lobby) failsOnMost(a *array, piece *tuttiv1.Piece) bool {
	cluster := l.site.Cluster(piece.Cluster)
	if cluster == nil || cluster.Slurm != nil {
		return false
	}
	classes, suited := cluster.Matching(piece), 0
	for _, node := range cluster.Nodes {
		if !node.Removed && slices.Contains(classes, int32(node.Class)) {
			suited++
		}
	}
	return 2*len(a.failures)*int(piece.Nodes) > suited
}

func (l *Lobby) holdForFailures(a *array, why string) {
	if l.arrays[a.row.Id] == a && !a.row.HeldForFailures {
		a.row.HeldForFailures, a.failures = true, nil
		l.assign(a, &rows.Chore{Kind: rows.Chore_KIND_CHANGE, Change: &rows.Change{WhyHeld: why}})
	}
}

// holdTask is that chore for one task.
func (l *Lobby) holdTask(id uint64, job Job, why string) {
	if job.Begun || holdOn(job.Ticket) != 0 {
		return
	}
	t := revised(job.Ticket)
	t.WhyHeld = why
	l.holdAfterTry(id, t, "held, since "+why)
	l.saveTries(id, t)
}
