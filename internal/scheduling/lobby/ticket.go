package lobby

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// maxNamed is how many dependencies a reason names.
const maxNamed = 3

// Open reports whether a job with this ticket, which may be nil, may compete for nodes.
// A task that had begun when it was held may, until it is requeued.
func Open(t *rows.Ticket) bool { return t == nil || t.Inputs == 0 && admitted(t) }

func admitted(t *rows.Ticket) bool {
	return t.Outside == 0 && (t.Array != 0 || t.Hold == 0 && len(t.After) == 0)
}

// AwaitsOnlyInputs reports whether a ticket, which may be nil, will be open once its job's stage_in has been copied.
func AwaitsOnlyInputs(t *rows.Ticket) bool { return t.GetInputs() != 0 && admitted(t) }

// WithInputs returns a copy of a ticket, which may be nil, that awaits the transfers with some id, or none.
func WithInputs(t *rows.Ticket, id uint64) *rows.Ticket {
	t = revised(t)
	t.Inputs = id
	return t
}

// heldInSeat keeps a held task out of the queue, while its lost attempt still counts against the throttle.
const heldInSeat = tuttiv1.Cause_CAUSE_HELD

// seated reports whether a task counts against its array's throttle.
func seated(t *rows.Ticket) bool { return t.Outside == 0 || t.Outside == heldInSeat }

// StuckOn returns a dependency that a task's array can never have, or nil.
func (l *Lobby) StuckOn(t *rows.Ticket) *tuttiv1.Dependency {
	if a := l.arrays[t.GetArray()]; a != nil && a.detains(t) && a.stuck() {
		return a.row.After[0]
	}
	return nil
}

// Explain adds to a job's summary what its ticket says, and what its array is stuck on. Either may be nil.
func Explain(s *tuttiv1.Summary, t *rows.Ticket, stuckOn *tuttiv1.Dependency) {
	s.ArrayId, s.ArrayIndex = t.GetArray(), t.GetIndex()
	if !Open(t) && !jobspec.Finished(s.State) {
		s.Start = 0
		s.Cause, s.Reason = why(t)
		if stuckOn != nil && s.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY {
			s.Reason = whyUnmet(jobspec.NeverMetByArray, stuckOn) + ": change the array with tutti after, or cancel it"
		}
	} else if t.GetRestored() != 0 && !jobspec.Finished(s.State) {
		s.Cause = holdOn(t)
	}
}

// why says what keeps a job out of the queue. The ticket must not be open.
func why(t *rows.Ticket) (tuttiv1.Cause, string) {
	var doubt string
	if untold(t) {
		doubt = "; it may have completed, and tutti release --rerun runs it again; " + t.LastTry
	}
	switch failed := slices.IndexFunc(t.After, (*tuttiv1.Dependency).GetFailed); {
	case AwaitsOnlyInputs(t):
		return tuttiv1.Cause_CAUSE_STAGING, "its inputs are being copied"
	case t.Hold == tuttiv1.Cause_CAUSE_HELD:
		return t.Hold, "it is held" + doubt
	case t.Hold == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES:
		return t.Hold, heldAfterTries(t)
	case t.Hold == heldAfterRestore:
		return t.Hold, "it is held after a restore, since it may have finished or been cancelled after the backup: release it to run it, or cancel it"
	case t.Hold != 0:
		return t.Hold, "an admin holds it" + doubt
	case failed >= 0:
		return tuttiv1.Cause_CAUSE_DEPENDENCY, whyUnmet(jobspec.NeverMet, t.After[failed]) + ": change that with tutti after, or cancel it"
	case len(t.After) > maxNamed:
		return tuttiv1.Cause_CAUSE_DEPENDENCY,
			fmt.Sprintf("it waits for %s and %d more", jobspec.FormatAfter(t.After[:maxNamed]...), len(t.After)-maxNamed)
	case len(t.After) > 0:
		return tuttiv1.Cause_CAUSE_DEPENDENCY, "it waits for " + jobspec.FormatAfter(t.After...)
	case t.Outside == tuttiv1.Cause_CAUSE_DEPENDENCY:
		return t.Outside, "its array waits for other jobs to end"
	}
	return t.Outside, "its array has as many tasks under way as its throttle allows"
}

// whyUnmet explains a dependency that has failed, given the words for one that never can be met.
func whyUnmet(never string, d *tuttiv1.Dependency) string {
	if d.Lost {
		never = jobspec.NeedsLost
	}
	return never + jobspec.FormatAfter(d)
}

var noTicket = &rows.Ticket{}

// revised returns a copy of a ticket, which may be nil, for the caller to change.
func revised(t *rows.Ticket) *rows.Ticket {
	return &rows.Ticket{
		Array: t.GetArray(), Index: t.GetIndex(), Hold: t.GetHold(), After: t.GetAfter(), Outside: t.GetOutside(),
		Tries: t.GetTries(), LastTry: t.GetLastTry(), TriesBefore: t.GetTriesBefore(), Doubted: t.GetDoubted(), Restored: t.GetRestored(), Unseen: t.GetUnseen(),
		Asked: t.GetAsked(), KeepWaiting: t.GetKeepWaiting(), Recall: t.GetRecall(), Forfeited: t.GetForfeited(), Detached: t.GetDetached(),
		Retries: t.GetRetries(), Inputs: t.GetInputs(), Unannounced: t.GetUnannounced(), Beneath: cmp.Or(t, noTicket).Beneath,
		ReleasedIn: t.GetReleasedIn(),
	}
}
