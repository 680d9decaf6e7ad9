package agent

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A node's steps around a job. It may leave for tidying from any, and a share that takes it changes none until it has run.
//
//	idle ─> inProlog ─> prepared ─> staging ─> staged ─> used ─> tidying ─> idle
//	                                   └─────> unstaged
const (
	idle     = wire.NodeStep_NODE_STEP_UNSPECIFIED
	inProlog = wire.NodeStep_NODE_STEP_PROLOG
	prepared = wire.NodeStep_NODE_STEP_PREPARED
	staging  = wire.NodeStep_NODE_STEP_STAGING
	staged   = wire.NodeStep_NODE_STEP_STAGED
	unstaged = wire.NodeStep_NODE_STEP_STAGE_FAILED
	used     = wire.NodeStep_NODE_STEP_USED
	tidying  = wire.NodeStep_NODE_STEP_TIDYING
)

// preparing is an agent's account of what its nodes do before and after jobs. The invariants:
//  1. A share takes a node that has a prolog only after one for its job, with no run since but of the piece that it starts again.
//  2. A node that has been used for a job is idle again only after its epilog. While that is due it may only rejoin the job.
//  3. A prolog runs to its end or its limit, even if its job no longer wants the node.
type preparing struct {
	chores   Chores
	programs *site.Programs
	// ahead has, by key, as much of each script as has been sent ahead of its start.
	ahead      map[uint64]*wire.ScriptPart
	stageTimer timers.Timer
	// What the next report must mention.
	steppedNodes               []*node
	choreTimes                 []*wire.ChoreTime
	programsChanged, gotScript bool
}

// readiness is one node's part of that.
type readiness struct {
	step wire.NodeStep
	// order says what it is being prepared for. It is nil if that is nothing.
	order *wire.PrepareNodes
	task  *task
	// owed is the job that it has been used for since its last epilog, or nil.
	owed *wire.StartShare
	// noted is set while a node that has no epilog is saved as owing one, so that the next incarnation knows it to be used.
	noted bool
	// end is how that job's share ended.
	end *wire.ShareState
	// passed is set if this incarnation has seen that job's prolog succeed, and no epilog has begun since.
	passed bool
	// cold is set if it is used, and a reboot has undone its prolog and stage-in, or those may never have ended.
	cold bool
	// fence is its stage-in's, and stagedAt when that ended.
	fence    int64
	stagedAt core.Time
	// trouble says why its stage-in failed.
	trouble string
	// failure is the end of that stage-in, if it was a real one.
	failure *wire.ShareState
	// A simulated node has the times of each kind of chore, and may be sick.
	takes    [epilog + 1]*Takes
	ailments []Ailment
}

func (a *Agent) setStep(nodes []*node, step wire.NodeStep) {
	for _, n := range nodes {
		n.step = step
	}
	a.steppedNodes = append(a.steppedNodes, nodes...)
}

// prepare takes the nodes that are idle, those that are already in the order's berth, and those whose epilog for its job is due.
func (a *Agent) prepare(order *wire.PrepareNodes) {
	nodes := a.own(order.Nodes)
	a.steppedNodes = append(a.steppedNodes, nodes...)
	nodes = slices.DeleteFunc(nodes, func(n *node) bool {
		if n.down || n.share != nil {
			return true
		}
		if n.epilogDue() && n.owed.Job == order.Job.GetJob() && order.StageLimit == 0 {
			a.rejoin(n, order.Job)
			return false
		}
		return (n.step != idle || order.StageLimit > 0) && n.order.GetBerth() != order.Berth
	})
	a.proceed(order, nodes)
}

// proceed takes nodes as far as an order asks.
func (a *Agent) proceed(order *wire.PrepareNodes, nodes []*node) {
	for _, n := range nodes {
		n.order, n.fence = order, max(n.fence, order.Fence)
	}
	if order.Fence != 0 {
		a.tellStageInsSoon()
	}
	for _, alike := range groupBy(nodes, func(n *node) wire.NodeStep { return n.step }) {
		switch step := alike[0].step; {
		case step == idle:
			a.runProlog(order, alike)
		case step == prepared && order.StageLimit > 0:
			a.stageIn(order, alike)
		}
	}
	for _, alike := range groupBy(nodes, func(n *node) *share { return n.share }) {
		a.answerIfPrepared(alike[0].share)
	}
}

// resume has nodes go on from a step, or tidied if they have been dismissed.
func (a *Agent) resume(nodes []*node, step wire.NodeStep) {
	type likeness struct {
		order     *wire.PrepareNodes
		dismissed bool
	}
	for _, alike := range groupBy(nodes, func(n *node) likeness { return likeness{n.order, n.step == tidying} }) {
		order := alike[0].order
		if step != idle && (order == nil || alike[0].step == tidying) {
			a.tidy(alike)
			continue
		}
		if a.setStep(alike, step); order != nil {
			a.proceed(order, alike)
		}
	}
}

func (a *Agent) runProlog(order *wire.PrepareNodes, nodes []*node) {
	a.owe(order.Job, nodes)
	a.setStep(nodes, inProlog)
	for _, alike := range groupBy(nodes, func(n *node) bool { return a.has(n, prolog) }) {
		if a.has(alike[0], prolog) {
			chore := &wire.Chore{Kind: prolog, Job: order.Job, Limit: int64(a.programs.Prolog.Limit)}
			a.perform(chore, alike, order.Berth+uint64(order.Round), a.endProlog)
		} else {
			a.resume(alike, prepared)
		}
	}
}

func (a *Agent) endProlog(nodes []*node, trouble string) {
	for _, n := range nodes {
		n.passed = trouble == ""
	}
	if trouble != "" {
		a.blame(indices(nodes), PrologFailed, trouble)
		for _, n := range nodes {
			n.order = nil
		}
		a.refuseOn(nodes, PrologFailed+jobspec.SeeTheLog)
	}
	a.resume(nodes, prepared)
}

// isReady reports whether a share of a job may have the node.
func (a *Agent) isReady(n *node, job uint64) bool {
	if n.step == idle {
		return n.order == nil && !a.has(n, prolog)
	}
	again := n.step == used && n.share.late != nil
	return n.order.GetJob().GetJob() == job && (again || n.step == staged || n.step == prepared && n.order.StageLimit == 0)
}

// refuseUnready ends a share that has a node which is not prepared for it, and reports whether it has.
func (a *Agent) refuseUnready(s *share) bool {
	for _, i := range s.nodes {
		if n := a.nodes[i]; n != nil && n.share == s && !a.isReady(n, s.job) {
			a.refuse(s, "node "+n.name+" is not prepared")
			return true
		}
	}
	return false
}

// armLate has a share that joins a running piece prepare its own nodes, and answer only then.
func (a *Agent) armLate(s *share, order *wire.ArmShare) {
	if s.late == nil {
		nodes := a.own(s.nodes)
		if slices.ContainsFunc(nodes, func(n *node) bool { return n.order != nil && n.order.Job.Job != s.job }) {
			a.refuse(s, "its nodes are being prepared for another job")
			return
		}
		s.late = order
		for _, n := range nodes {
			if a.rejoin(n, order.Prepare.Job); n.step == used && (n.cold || n.order.GetJob().GetAttempt() != order.Prepare.Job.Attempt) {
				a.startOver(n, order.Prepare.Job)
			}
		}
		a.proceed(order.Prepare, slices.DeleteFunc(nodes, func(n *node) bool { return n.order == nil && a.isReady(n, s.job) && order.Prepare.StageLimit == 0 }))
	}
	s.late = order // A later one may ask for a port.
	a.answerIfPrepared(s)
}

func (a *Agent) answerIfPrepared(s *share) {
	if s == nil || s.late == nil || s.state.Phase != wire.ShareState_PHASE_UNSPECIFIED {
		return
	}
	if !slices.ContainsFunc(a.own(s.nodes), func(n *node) bool { return !a.isReady(n, s.job) }) {
		a.setAside(s, s.late)
	}
}

// refuseOn ends the shares that were preparing some nodes.
func (a *Agent) refuseOn(nodes []*node, detail string) {
	for _, n := range nodes {
		if n.share != nil {
			a.refuse(n.share, detail)
		}
	}
}

func (a *Agent) hasSteps() bool { return len(a.steppedNodes) > 0 || a.programsChanged || a.gotScript }

// tellSteps adds to a report what has changed.
func (a *Agent) tellSteps(report *wire.FromAgent) {
	if !a.hasSteps() {
		return
	}
	slices.SortFunc(a.steppedNodes, byIndex)
	report.Steps, report.ChoreTimes = a.describeSteps(slices.Compact(a.steppedNodes)), a.choreTimes
	if a.programsChanged {
		report.Programs = a.describePrograms()
	}
	report.GotScript, a.gotScript = a.gotScript, false
	a.steppedNodes, a.choreTimes, a.programsChanged = a.steppedNodes[:0], nil, false
}

// listSteps completes an inventory.
func (a *Agent) listSteps(inventory *wire.FromAgent) {
	nodes := slices.SortedFunc(maps.Values(a.nodes), byIndex)
	inventory.Steps = a.describeSteps(slices.DeleteFunc(nodes, func(n *node) bool { return n.step == idle }))
	inventory.Scripts = a.listScripts()
	if programs := a.describePrograms(); programs.Prolog != nil || programs.Epilog != nil {
		inventory.Programs = programs
	}
}

func (a *Agent) describeSteps(nodes []*node) (steps []*wire.NodeSteps) {
	type likeness struct {
		step    wire.NodeStep
		berth   uint64
		trouble string
		failure *wire.ShareState
		stages  bool
		after   uint64
		due     bool
	}
	for _, alike := range groupBy(nodes, func(n *node) likeness {
		return likeness{n.step, n.order.GetBerth(), n.trouble, n.failure, n.stages(), a.owesEpilogOf(n), n.epilogDue()}
	}) {
		n, last := alike[0], slices.MaxFunc(alike, func(a, b *node) int { return cmp.Compare(a.stagedAt, b.stagedAt) })
		steps = append(steps, &wire.NodeSteps{
			Nodes: indices(alike), Step: n.step, Berth: n.order.GetBerth(), Trouble: n.trouble, StagedAt: int64(last.stagedAt),
			Failure: n.failure, Stages: n.stages(), After: a.owesEpilogOf(n), EpilogDue: n.epilogDue(),
		})
	}
	return steps
}

func (a *Agent) describePrograms() *wire.NodePrograms {
	programs := &wire.NodePrograms{}
	for _, n := range slices.SortedFunc(maps.Values(a.nodes), byIndex) {
		if a.has(n, prolog) {
			programs.Prolog = append(programs.Prolog, n.index)
		}
		if a.has(n, epilog) {
			programs.Epilog = append(programs.Epilog, n.index)
		}
	}
	return programs
}
