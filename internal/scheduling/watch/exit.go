package watch

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// ReceiptAfter is how long after its last process has gone a script's receipt is left, unless a scheduler has saved its end.
const ReceiptAfter = 1500 * time.Millisecond

// ignoresExit reports whether the owner has said that the script's own exit, at this point, counts as one with 0.
func (w *Watchdog) ignoresExit() bool {
	return w.order.Task.IgnoreExit && !w.readiness.notBegun && !w.settled() && (w.order.Task.Readiness == nil || w.state.Ready)
}

// judgeExit settles the verdict on a script that has exited by itself, and dates it. The kernel
// does not say when a process exited, so a watchdog that was held up goes by what others saw.
func (w *Watchdog) judgeExit() {
	seen, latest, away := &wire.Window{}, proto.CloneOf(w.state), w.now().Sub(w.alive)
	if away > agent.StallTold {
		var limit int64
		seen, limit = w.kernel.Sighting()
		latest.Limit = max(latest.Limit, limit)
	}
	verdict, limit := agent.Verdict(w.state.ExitCode), agent.Limit(w.order, core.Time(latest.Started), latest, w.fence.Fence)
	if seen.Opens != 0 && core.Time(seen.Opens) > limit.Add(jobspec.Simultaneous) {
		verdict = wire.Outcome_OUTCOME_TIMEOUT
	}
	if verdict == wire.Outcome_OUTCOME_FAILED && InSlurmJob(w.order) {
		w.blameAfterSlurmsTurn()
	}
	w.blame(verdict, "")
	if seen.Closes != 0 {
		w.state.Stopped = seen.Closes
		if w.kernel.Count() == 0 {
			w.seenEmpty = core.Time(seen.Closes)
		}
	}
	if away > StalledFor {
		// It may have exited at any time in this span, and so for a loss in it.
		w.state.HeldUp = w.state.Stopped - max(w.state.Started, min(int64(w.alive), w.state.Stopped), seen.Opens)
	}
}

// A script may exit with any code for the loss of a node, and a node that dies later can never say that it
// was there to the end. So the other nodes are asked as the script exits, which needs no agent and no
// scheduler. They are stopped as soon as the exit is told, so until they answer it is only saved and foretold.

// HasOtherShares reports whether a script has nodes on other agents, or in other het groups.
func HasOtherShares(order *wire.StartShare) bool {
	return !jobspec.StagesIn(order) && (len(order.Setting.GetCpus()) > len(order.Nodes) || order.Task.Script.GetHetjob())
}

func (w *Watchdog) callRoll() {
	w.calling = w.kernel.CallRoll(w.verdict == wire.Outcome_OUTCOME_FAILED, func(answer *wire.ShareState) {
		w.state.Whole, w.state.WholePieces, w.state.Wish = answer.Whole, answer.WholePieces, max(w.state.Wish, answer.Wish)
		w.state.Unreached, w.state.CutFrom = answer.Unreached, answer.CutFrom
		w.calling, w.announced = false, false
	})
}

// Calling reports whether the script has exited, and its other nodes have yet to answer.
func (w *Watchdog) Calling() bool { return w.calling }

// Foretell turns the exit in a state that was published meanwhile into one that stops nothing.
func Foretell(state *wire.ShareState) {
	state.Exit = &wire.End{Outcome: state.Outcome, At: state.Stopped, ExitCode: state.ExitCode}
	state.Outcome, state.Stopped = wire.Outcome_OUTCOME_UNSPECIFIED, 0
}

// leaveEarlyReceipt keeps a slow roll call from putting that off, since the same cut may be about to take the machine. It returns when it is due.
func (w *Watchdog) leaveEarlyReceipt() core.Time {
	if due := w.emptied.Add(ReceiptAfter); w.now() < due {
		return due
	}
	if receipt := w.Receipt(); receipt != nil && !w.receipted {
		w.receipted = true
		w.kernel.LeaveReceipt(receipt)
	}
	return core.Never
}

// Receipt returns what the watchdog of a share that has ended leaves in the working folder if no scheduler saves that end, or nil.
func (w *Watchdog) Receipt() *wire.Receipt {
	if InSlurmJob(w.order) || w.standsBy() || w.state.Outcome != wire.Outcome_OUTCOME_COMPLETED || w.state.Killed {
		return nil
	}
	receipt := agent.BlankReceipt(w.order.Share, w.order.Job, w.order.Task, w.order.Task.Script)
	receipt.Exit = agent.Receipted(w.state)
	return receipt
}
