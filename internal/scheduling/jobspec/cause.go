package jobspec

import (
	"cmp"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// Simultaneous is how far apart two machines may date one moment. A program can feel the loss
// of a node or a partner, and exit, in less time than that.
const Simultaneous = 250 * time.Millisecond

// HeadStart returns how long before its job some nodes started, unless that is too little to make up for.
func HeadStart(nodes, job core.Time) time.Duration {
	if ahead := job.Sub(nodes); ahead > Simultaneous {
		return ahead
	}
	return 0
}

// HeardLate is the reason of a job that went from the queue straight to its end.
const HeardLate = "word of that came after it had been requeued"

// OutOfMemory is the detail of an exit if any of the attempt's runs met a kill for lack of memory.
// The kernel does not say whose process that was, so only the code that SIGKILL leads to makes it sure.
func OutOfMemory(exitCode int32, runs ...*wire.RunStatus) string {
	const killed = 137
	for _, run := range runs {
		if node := run.GetOutOfMemory(); node != "" && exitCode == killed {
			return "out of memory: the kernel killed a process on " + node
		} else if node != "" {
			return "perhaps out of memory: the kernel killed some process on " + node
		}
	}
	return ""
}

// Lost reports whether an outcome is the site's doing, so that the job deserves another attempt.
func Lost(outcome wire.Outcome) bool { return StateOf(outcome) == tuttiv1.State_STATE_PENDING }

// ExitedUnseenBefore reports whether a script whose watchdog was held up may have exited before some nodes
// reached their limit. All reach theirs together, so it has the benefit of the doubt.
func ExitedUnseenBefore(seen, heldUp, limit int64) bool { return heldUp != 0 && seen-heldUp < limit }

// Cause returns the index of the end that explains the others, or -1 if all are nil. It serves the
// shares of a run and the pieces of a workflow alike, and does not depend on when each was heard of.
//  1. The earliest is the cause. One that was done to a program goes before a simultaneous exit.
//  2. An order to stop answers some other end, and gives way to it. But if nodes were taken from
//     work that was still going on, the attempt is lost, even if that other end has been cleared.
func Cause(ends ...*wire.End) int {
	first := earliest(ends, func(e *wire.End) bool { return !e.Ordered || Lost(e.Outcome) })
	switch {
	case first < 0:
		return earliest(ends, func(*wire.End) bool { return true })
	case ends[first].Ordered:
		if loss := earliest(ends, func(e *wire.End) bool { return !e.Ordered && Lost(e.Outcome) }); loss >= 0 {
			return loss
		}
	}
	return first
}

func earliest(ends []*wire.End, counts func(*wire.End) bool) int {
	first := -1
	for i, e := range ends {
		if e != nil && counts(e) && (first < 0 || felt(e) < felt(ends[first])) {
			first = i
		}
	}
	return first
}

// felt returns the earliest time that the effects of an end could be dated.
func felt(e *wire.End) core.Time {
	if e.Outcome == wire.Outcome_OUTCOME_COMPLETED || e.Outcome == wire.Outcome_OUTCOME_FAILED {
		return core.Time(e.At)
	}
	return core.Time(e.At).Add(-Simultaneous)
}

// RanLast reports whether all the attempts between two were false starts. Each comes with its job's count of those as it began.
func RanLast(earlier, earlierFalseStarts, later, laterFalseStarts uint32) bool {
	return Restarts(later, laterFalseStarts) <= Restarts(earlier, earlierFalseStarts)+1
}

// RanFor returns how long an ended run is known to have worked on all of its nodes.
func RanFor(run *wire.RunStatus) time.Duration {
	if run.GetStarted() == 0 {
		return 0
	}
	return max(0, Stopped(run).Sub(core.Time(run.Started)))
}

// Stopped returns when a run's work came to its end, as nearly as is known, or core.Never.
func Stopped(run *wire.RunStatus) core.Time {
	return core.Time(cmp.Or(run.GetStopped(), run.GetScriptEnded(), run.GetEnded(), int64(core.Never)))
}

// DateRequeue says in a history's last event when the last of an attempt's runs stopped, and what they had and used.
func DateRequeue(history []*tuttiv1.Event, runs ...*wire.RunStatus) {
	event := history[len(history)-1]
	for piece, run := range runs {
		nodes, _ := hostlist.Expand(cmp.Or(run.GetChanges().GetFirstNodes(), run.GetNodes())) // A run without any has used none.
		event.Nodes, event.NodeSeconds = append(event.Nodes, run.GetNodes()), append(event.NodeSeconds, Used(int32(len(nodes)), run))
		event.Portions = WithPortion(event.Portions, piece, run.GetPortion())
		event.Cpus, event.Gpus = append(event.Cpus, run.GetAllCpus()), append(event.Gpus, run.GetAllGpus())
		if run.GetStarted() != 0 {
			event.Ended = max(event.Ended, min(Stopped(run).Seconds(), event.At))
		}
	}
}

// MayRetry reports whether a piece's outcome is the site's doing, so that its workflow will try again, or is a
// failure, which may yet turn out to be that of a silent node. So may a hetjob's exit with 0, which the parent
// judges as soon as its other pieces have ended.
func MayRetry(outcome wire.Outcome, hetjob bool) bool {
	return StateOf(outcome) == tuttiv1.State_STATE_PENDING || outcome == wire.Outcome_OUTCOME_FAILED ||
		outcome == wire.Outcome_OUTCOME_COMPLETED && hetjob
}
