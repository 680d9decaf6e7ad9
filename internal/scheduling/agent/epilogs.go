package agent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// A job's epilog undoes what its prolog did to a machine. So it runs only once the job has wholly left that:
//  1. The nodes of a share that has not just come to its own end wait for the scheduler's word. It may start the piece again there, or have done so elsewhere.
//  2. A slice waits for as long as its job has another slice of the machine.
//  3. A job's prolog waits for that job's epilogs on the machine's other slices.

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

// noteUse marks nodes on which their job's own code runs.
func noteUse(nodes []*node) {
	for _, n := range nodes {
		n.after = n.owed.GetJob()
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
	if ran {
		noteUse(nodes)
	}
	a.leave(nodes, s.order, s.snapshot())
}

// leave takes nodes whose share has ended. It is late if the job may have been given up since.
func (a *Agent) leave(nodes []*node, job *wire.StartShare, end *wire.ShareState) {
	late := end.GetRebooted() || a.env.Now().Sub(core.Time(end.GetEnded())) > core.SilenceShown
	for _, n := range nodes {
		n.end, n.cold = end, end.GetRebooted()
		a.saveDebt(n)
	}
	if end.GetRan() && (end.Killed || end.Outcome != Verdict(end.ExitCode) || late) && job.GetSetting() != nil {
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

// obeyDismissal passes the script's exit code on to the epilogs of the nodes that stood by for it.
func (a *Agent) obeyDismissal(order *wire.DismissNodes) {
	nodes := a.own(order.Nodes)
	if order.Halt {
		nodes = slices.DeleteFunc(nodes, a.halt)
	}
	for _, n := range nodes {
		if n.step == used && n.end != nil && n.end.ExitCode == 0 && order.ExitCode != 0 {
			n.end = proto.CloneOf(n.end)
			n.end.ExitCode = order.ExitCode
			a.saveDebt(n)
		}
	}
	a.dismiss(nodes)
}

// dismiss leaves alone a node that a share has. Each is mentioned in any case.
func (a *Agent) dismiss(nodes []*node) {
	a.steppedNodes = append(a.steppedNodes, nodes...)
	var done []*node
	for _, n := range nodes {
		if n.share != nil {
			continue
		}
		if n.order, n.halted = nil, false; n.task == nil {
			done = append(done, n)
			continue
		}
		if n.step = tidying; n.task.Kind == stage {
			a.stopTask(n)
		}
	}
	a.tidy(done)
}

// tidy runs the epilogs that some nodes are owed.
func (a *Agent) tidy(nodes []*node) {
	type likeness struct {
		job   *wire.StartShare
		end   *wire.ShareState
		waits bool
	}
	for _, alike := range groupBy(nodes, func(n *node) likeness { return likeness{n.owed, n.end, n.awaitsNeighbours()} }) {
		if alike[0].awaitsNeighbours() {
			a.setStep(alike, tidying)
			a.park(alike)
			continue
		}
		job, end := alike[0].owed, alike[0].end
		for _, n := range alike {
			a.clearDebt(n)
		}
		if job == nil || !a.has(alike[0], epilog) {
			a.endEpilog(alike, "")
			continue
		}
		a.setStep(alike, tidying)
		chore := &wire.Chore{Kind: epilog, Job: job, Limit: int64(a.programs.Epilog.Limit), End: end}
		a.perform(chore, alike, job.Job<<8+uint64(job.Attempt), a.endEpilog)
	}
}

func (a *Agent) clearDebt(n *node) {
	if n.noted {
		a.chores.Waive(n.name)
	}
	n.owed, n.end, n.trouble, n.failure, n.noted, n.cold = nil, nil, "", nil, false, false
}

func (a *Agent) endEpilog(nodes []*node, trouble string) {
	for _, n := range nodes {
		n.after = 0
	}
	if trouble != "" {
		a.blame(indices(nodes), EpilogFailed, trouble)
		a.refuseOn(nodes, EpilogFailed+trouble)
	}
	a.resume(nodes, idle)
}

// findNeighbours gives each slice all those of its machine.
func (a *Agent) findNeighbours(naming hostlist.Naming) {
	for _, machine := range groupBy(slices.SortedFunc(maps.Values(a.nodes), byIndex), func(n *node) string { return naming.Machine(n.name) }) {
		for _, n := range machine {
			n.machine = machine
		}
	}
}

// awaitsNeighbours reports whether the job that a slice owes its epilog is still on the machine.
func (n *node) awaitsNeighbours() bool {
	return n.owed != nil && slices.ContainsFunc(n.machine, func(m *node) bool {
		job := n.owed.Job
		return m != n && (m.share != nil && m.share.job == job || m.order.GetJob().GetJob() == job && m.step != tidying ||
			m.task != nil && m.task.Kind != epilog && m.task.Job.Job == job)
	})
}

// awaitsEpilogs reports whether the job that a slice is to be prepared for has one running on the machine.
func (n *node) awaitsEpilogs() bool {
	return slices.ContainsFunc(n.machine, func(m *node) bool {
		return m.task != nil && m.task.Kind == epilog && m.task.Job.Job == n.order.GetJob().GetJob()
	})
}

func (a *Agent) park(nodes []*node) {
	for _, n := range nodes {
		if !n.parked {
			n.parked, a.parked = true, append(a.parked, n)
		}
	}
}

// unpark lets those slices go on whose wait is over.
func (a *Agent) unpark() {
	parked := a.parked
	a.parked = nil
	for _, n := range parked {
		n.parked = false
		switch {
		case n.task != nil:
		case n.step == tidying && n.awaitsNeighbours(), n.step == inProlog && n.awaitsEpilogs():
			a.park([]*node{n})
		case n.step == tidying:
			a.tidy([]*node{n})
		case n.step == inProlog:
			a.runProlog(n.order, []*node{n})
		}
	}
}
