package agent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// FolderOf returns no more of a script than names its working folder.
func FolderOf(script *tuttiv1.Script) *tuttiv1.Script {
	return &tuttiv1.Script{Dir: script.GetDir(), Guest: script.GetGuest()}
}

// BlankReceipt says where a share's receipt is, and whose.
func BlankReceipt(share, job uint64, task *wire.Task, script *tuttiv1.Script) *wire.Receipt {
	return &wire.Receipt{Share: share, Job: job, Task: &wire.Task{User: task.User, Gid: task.Gid, Script: FolderOf(script)}}
}

// Receipted returns what a receipt may say of an exit with 0. Its owner could have written it, so it
// neither frees the node nor speaks for the machine.
func Receipted(end *wire.ShareState) *wire.ShareState {
	return &wire.ShareState{
		Share: end.Share, Phase: wire.ShareState_PHASE_RUNNING, Outcome: wire.Outcome_OUTCOME_COMPLETED, Ran: true,
		Started: end.Started, Stopped: end.Stopped, HeldUp: end.HeldUp, Told: end.Told,
		Whole: end.Whole, WholePieces: end.WholePieces, Undelivered: end.Undelivered[:min(len(end.Undelivered), jobspec.MaxPieces)], Wish: min(max(end.Wish, 0), wire.Wish_WISH_REQUEUE_HELD),
	}
}

// findReceipt answers whatever it finds. An agent that runs no scripts knows that none has left one.
func (a *Agent) findReceipt(blank *wire.Receipt) {
	answer := func(finding wire.Finding, exit *wire.ShareState) {
		receipt := &wire.Receipt{Share: blank.Share, Agent: blank.Agent, Asked: blank.Asked, Finding: finding}
		if finding == wire.Finding_FINDING_FOUND {
			receipt.Exit = Receipted(exit)
		}
		a.send(&wire.FromAgent{Receipt: receipt})
	}
	if a.scripts == nil {
		answer(wire.Finding_FINDING_NONE, nil)
	} else {
		a.scripts.FindReceipt(blank, answer)
	}
}
