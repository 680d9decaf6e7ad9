package agent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// StageFailed begins the reason of a job whose stage-in has.
const StageFailed = jobspec.StageFailed

// StageInsTold is how often an agent mentions the nodes that are staging in, for its scheduler to renew their fences.
const StageInsTold = 10 * time.Second

// StageLaunch returns an order, with no share or window, that runs a job's prepare command in the place of its script.
func StageLaunch(job *wire.StartShare, limit int64) *wire.StartShare {
	task, script := proto.CloneOf(job.Task), job.Task.Script
	task.Limit, task.Warning, task.Waits, task.Readiness, task.Service, task.IgnoreExit = limit, nil, false, nil, false, false
	task.Script = &tuttiv1.Script{
		Text: script.Prepare, Env: script.Env, Dir: script.Dir, Output: script.Output, Error: script.Error, Patterns: script.Patterns,
		Append: true, Umask: script.Umask, Limits: script.Limits, Gid: script.Gid, Login: script.Login, Guest: script.Guest, Inputs: script.Inputs,
	}
	return &wire.StartShare{Job: job.Job, Attempt: job.Attempt, Task: task, Setting: cmp.Or(proto.CloneOf(job.Setting), &wire.Setting{})}
}

func (a *Agent) stageIn(order *wire.PrepareNodes, nodes []*node) {
	a.owe(order.Job, nodes)
	a.setStep(nodes, staging)
	for _, alike := range groupBy(nodes, func(n *node) int64 { return n.fence }) {
		a.perform(&wire.Chore{Kind: stage, Job: order.Job, Limit: order.StageLimit, Fence: alike[0].fence, Berth: order.Berth}, alike, 0, a.endStage)
	}
}

func (a *Agent) endStage(nodes []*node, trouble string) {
	for _, n := range nodes {
		n.stagedAt = a.env.Now()
	}
	if trouble == "" {
		a.resume(nodes, staged)
		return
	}
	for _, n := range nodes {
		n.trouble = trouble
	}
	a.resume(nodes, unstaged)
	a.refuseOn(nodes, StageFailed+": "+trouble)
}

// stages reports whether a stage-in may be running on the node, or will begin with no further order.
func (n *node) stages() bool {
	return n.task != nil && n.task.Kind == stage || n.order.GetStageLimit() > 0 && (n.step == inProlog || n.step == tidying)
}

func (a *Agent) tellStageInsSoon() {
	if a.stageTimer.Pending() {
		return
	}
	a.timers.Set(&a.stageTimer, a.env.Now().Add(StageInsTold), func() {
		if nodes := slices.DeleteFunc(slices.Collect(maps.Values(a.nodes)), func(n *node) bool { return !n.stages() }); len(nodes) > 0 {
			a.steppedNodes = append(a.steppedNodes, nodes...)
			a.tellStageInsSoon()
		}
	})
}

func (a *Agent) renewStageIns(renewal *wire.RenewStageIns) {
	for _, n := range a.own(renewal.Nodes) {
		n.fence = max(n.fence, renewal.Fence)
		if t := n.task; t != nil && t.Kind == stage && t.real {
			a.chores.Renew(t.Chore, n.fence)
		}
	}
}
