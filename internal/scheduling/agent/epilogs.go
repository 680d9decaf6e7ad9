package agent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A node owes an epilog from when it is first prepared or used for a job. That may undo what the job's other nodes
// use, so the agent never begins one by itself, unless it is a node epilog. Its scheduler says when the job is over everywhere.

// NotBegun is the trouble of an epilog whose order has lapsed, or that was cut off with its machine. It is still owed.
const NotBegun = "it was too late to start it"

func (a *Agent) owe(job *wire.StartShare, nodes []*node) {
	for _, n := range nodes {
		if n.owed == nil && a.has(n, epilog) {
			n.owed = job
			a.saveDebt(n)
		}
	}
}

func (a *Agent) saveDebt(n *node) {
	if n.owed != nil && n.takes[epilog] == nil && a.chores != nil {
		a.chores.Owe(&wire.Chore{Kind: epilog, Node: n.name, Job: n.owed, Limit: int64(a.programs.Epilog.Limit), End: n.end})
	}
}

// vacate follows the end of a share. One that did not run leaves prepared nodes as they are, for another to take.
func (a *Agent) vacate(s *share, nodes []*node) {
	ran := s.state.Ran
	nodes = slices.DeleteFunc(nodes, func(n *node) bool {
		if n.cold = n.cold || n.step == used && s.state.Rebooted; n.step == idle {
			return n.owed == nil
		}
		return !ran && (s.late == nil || n.step == used)
	})
	if len(nodes) == 0 {
		return
	}
	a.leave(nodes, s.order, s.snapshot())
}

// leave takes nodes whose share has ended. Those of one that was stopped stay as they are, since the piece may start again there.
func (a *Agent) leave(nodes []*node, job *wire.StartShare, end *wire.ShareState) {
	for _, n := range nodes {
		n.end, n.cold = end, end.GetRebooted()
		a.saveDebt(n)
	}
	if end.GetRan() && (end.Killed || end.Outcome != Verdict(end.ExitCode)) && job.GetSetting() != nil {
		a.keepFor(job, nodes)
		a.noteKept(job, nodes, end)
	} else {
		a.dismiss(nodes)
	}
}

// noteKept spares nodes a second prolog and stage-in, if their piece may start again there after a restart of this agent.
func (a *Agent) noteKept(job *wire.StartShare, nodes []*node, end *wire.ShareState) {
	mayStartAgain := end.Killed && (end.Outcome == wire.Outcome_OUTCOME_CANCELLED || end.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE)
	for _, n := range nodes {
		if mayStartAgain && a.chores != nil && !a.has(n, epilog) {
			n.noted = true
			a.chores.Owe(&wire.Chore{Kind: epilog, Node: n.name, Job: job, End: end})
		}
	}
}

func (a *Agent) keepFor(job *wire.StartShare, nodes []*node) {
	for _, n := range nodes {
		n.order = &wire.PrepareNodes{Job: job}
	}
	a.setStep(nodes, used)
}

// dismiss leaves alone a node that a share has. Each is mentioned in any case.
func (a *Agent) dismiss(nodes []*node) {
	a.steppedNodes = append(a.steppedNodes, nodes...)
	var done []*node
	for _, n := range nodes {
		if n.share != nil {
			continue
		}
		if n.order = nil; n.task == nil {
			done = append(done, n)
			continue
		}
		if n.step = tidying; n.task.Kind == stage {
			a.stopTask(n)
		}
	}
	a.tidy(done)
}

// tidy takes nodes that have left their job, and run nothing.
func (a *Agent) tidy(nodes []*node) {
	for _, alike := range groupBy(nodes, func(n *node) bool { return n.owed != nil && a.has(n, epilog) }) {
		switch {
		case alike[0].owed == nil || !a.has(alike[0], epilog):
			a.endEpilog(alike, "")
		case a.programs.NodeEpilog:
			a.runEpilogs(alike, &wire.RunEpilogs{})
		default:
			a.setStep(alike, tidying)
		}
	}
}

// epilogDue reports whether a node waits for an order to run its epilog.
func (n *node) epilogDue() bool { return n.step == tidying && n.task == nil && n.owed != nil }

// owesEpilogOf returns the job that must know of a node's epilog, or zero.
func (a *Agent) owesEpilogOf(n *node) uint64 {
	if n.noted || a.programs.NodeEpilog {
		return 0
	}
	return n.owed.GetJob()
}

func (a *Agent) obeyEpilogOrder(order *wire.RunEpilogs) {
	nodes := a.own(order.Nodes)
	a.steppedNodes = append(a.steppedNodes, nodes...)
	if order.StartBy == 0 || int64(a.env.Now()) <= order.StartBy {
		a.runEpilogs(slices.DeleteFunc(nodes, func(n *node) bool { return !n.epilogDue() || n.owed.Job != order.Job }), order)
	}
}

func (a *Agent) runEpilogs(nodes []*node, order *wire.RunEpilogs) {
	type likeness struct {
		job *wire.StartShare
		end *wire.ShareState
		has bool
	}
	a.setStep(nodes, tidying)
	for _, alike := range groupBy(nodes, func(n *node) likeness { return likeness{n.owed, n.end, a.has(n, epilog)} }) {
		job, end := alike[0].owed, alike[0].end
		if !a.has(alike[0], epilog) {
			a.endEpilog(alike, "")
			continue
		}
		if end.GetExitCode() == 0 && order.ExitCode != 0 {
			end = cmp.Or(proto.CloneOf(end), &wire.ShareState{})
			end.ExitCode = order.ExitCode
		}
		for _, n := range alike {
			n.passed = false
		}
		chore := &wire.Chore{Kind: epilog, Job: job, Limit: int64(a.programs.Epilog.Limit), End: end, StartBy: order.StartBy}
		a.perform(chore, alike, job.Job<<8+uint64(job.Attempt), a.endEpilog)
	}
}

func (a *Agent) endEpilog(nodes []*node, trouble string) {
	if trouble == NotBegun {
		a.tidy(nodes)
		return
	}
	for _, n := range nodes {
		a.clearDebt(n)
	}
	if trouble != "" {
		a.blame(indices(nodes), EpilogFailed, trouble)
		a.refuseOn(nodes, EpilogFailed+jobspec.SeeTheLog)
	}
	a.resume(nodes, idle)
}

func (a *Agent) clearDebt(n *node) {
	if n.noted {
		a.chores.Waive(n.name)
	}
	n.owed, n.end, n.trouble, n.failure, n.noted, n.cold, n.passed = nil, nil, "", nil, false, false, false
}

// rejoin takes a node whose epilog is due back into its job. It needs another prolog unless one is known to have passed for that piece and attempt.
func (a *Agent) rejoin(n *node, job *wire.StartShare) {
	switch {
	case !n.epilogDue() || n.owed.Job != job.GetJob():
	case n.passed && n.owed.Attempt == job.Attempt && n.owed.Task.GetPiece() == job.Task.GetPiece():
		n.order, n.end, n.trouble, n.failure = nil, nil, "", nil
		a.setStep([]*node{n}, prepared)
	default:
		a.startOver(n, job)
	}
}

// startOver has a node prepared afresh for the job that it owes an epilog.
func (a *Agent) startOver(n *node, job *wire.StartShare) {
	a.clearDebt(n)
	n.order = nil
	a.setStep([]*node{n}, idle)
	a.owe(job, []*node{n})
}
