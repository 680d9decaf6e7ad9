package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A node's steps, as in package agent.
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

// A Berth is the nodes that are being made ready for one run, with its spares. While it is open, that
// run takes no others, and those of a share that does not start come back to it.
//
// The fleet saves only its stage-in. Its agents know which nodes it has, and tell a new leader that has opened it again.
type Berth struct {
	// Trouble says why its stage-in failed, if it has.
	Trouble string
	// Failure then has the node on which it did, and its files.
	Failure *wire.RunStatus
	// StagedAt is the latest that its stage-in has ended on any node, or zero.
	StagedAt core.Time

	id   uint64
	run  RunID
	task *wire.Task
	// nodes are in the order of joining, which is the order of preference. Some may have left since the last census.
	nodes []int32
	// named counts all that have been enlisted, in so many rounds.
	named  int
	rounds uint32
	// quickest is how soon the first prolog that this leader saw ended, or zero.
	quickest time.Duration
	// failedOn names the node of its latest prolog to count against its owner.
	failedOn string
	// whyHeld is set once its job's stage-in has lost nodes too often.
	whyHeld string
	// left has the nodes that have left it.
	left []int32
	// short and usable are its last census's.
	short   bool
	usable  func(lot int) bool
	changed func()
}

// A Census is the state of a berth's nodes.
type Census struct {
	// Ready may start the run. Passed have had their prolog, and include those.
	Ready, Passed int32
	// Staging are the run's own that have begun its stage-in.
	Staging int32
	// Pending are in their prolog, and Overdue have been for too long to be counted on.
	Pending, Overdue int32
	// Next is when one of the pending is overdue.
	Next core.Time
	// Own counts by lot the nodes that the run would take, and Spare the others.
	Own, Spare []int32
}

// OpenBerth returns one with no nodes. It calls changed, which must only take note, whenever a census may differ.
func (f *Fleet) OpenBerth(id uint64, run RunID, task *wire.Task, changed func()) *Berth {
	b := &Berth{id: id, run: run, task: task, changed: changed}
	f.berths[id], f.berthOf[run] = b, b
	f.traceOf(run.Job).berths = append(f.traceOf(run.Job).berths, b)
	return b
}

// CloseBerth dismisses the nodes that its run has not taken.
func (f *Fleet) CloseBerth(b *Berth) {
	for _, n := range b.nodes {
		if f.pool.nodes[n].berth == b {
			f.unberth(n)
		}
	}
	delete(f.berths, b.id)
	delete(f.berthOf, b.run)
	if r, c := f.runs[b.run], f.parcelOf[b.run]; r != nil && c != nil && !r.decided() {
		f.timers.Set(&c.lapse, r.deadline(), func() { f.dropParcel(b.run) }) // Its order may have yet to be sent.
	} else {
		f.dropParcel(b.run)
	}
	t := f.traces[b.run.Job]
	t.berths = slices.DeleteFunc(t.berths, func(other *Berth) bool { return other == b })
	f.reviewTraceSoon(t)
}

// Enlist adds free nodes, if there are so many outside a host list, and has them run their prolog.
func (f *Fleet) Enlist(b *Berth, take []int32, exclude string) {
	defer f.hide(exclude)()
	if f.pool.covers(take) {
		f.enlist(b, f.inOrder(f.pickHeeding(b.run, take, 0)))
	}
}

func (f *Fleet) enlist(b *Berth, picked []int32) {
	// Nodes that join while all the others are still in their prologs are no replacements, and belong to the same round.
	if b.named == 0 || f.inProlog(b) < b.named {
		b.rounds++
	}
	for _, n := range picked {
		f.pool.nodes[n].step, f.pool.nodes[n].since = inProlog, f.env.Now()
		f.berthNode(b, n)
	}
	b.named += len(picked)
	f.effort.named += len(picked)
	job := f.describeJob(b.run, b.task, f.inOrder(slices.Clone(b.nodes)))
	job.Task = withoutScript(b.task)
	round := b.rounds
	f.sendPrepare(b, picked, func(*peer, []int32) *wire.PrepareNodes {
		return &wire.PrepareNodes{Berth: b.id, Round: round, Job: job}
	})
}

func (f *Fleet) inProlog(b *Berth) (count int) {
	for _, n := range b.nodes {
		if node := &f.pool.nodes[n]; node.berth == b && node.step == inProlog {
			count++
		}
	}
	return count
}

func (f *Fleet) describeJob(id RunID, task *wire.Task, nodes []int32) *wire.StartShare {
	job := &wire.StartShare{Job: id.Job, Attempt: id.Attempt, Task: task}
	job.Setting = &wire.Setting{Cluster: f.cluster.Name, Nodes: f.hostList(nodes), Dir: task.Script.GetDir(), WithSlices: f.cluster.HasSlices()}
	if len(nodes) > 0 {
		job.Setting.Gpus, job.Setting.NodeGpus = int32(f.cluster.Classes[f.cluster.Nodes[nodes[0]].Class].GPUs), f.unlikeGPUs(nodes)
	}
	return job
}

// sendPrepare gives each agent its own nodes of an order, if they are still in the berth by its turn.
func (f *Fleet) sendPrepare(b *Berth, nodes []int32, orderFor func(p *peer, own []int32) *wire.PrepareNodes) {
	f.byAgent(nodes, func(p *peer, own []int32) {
		if own = slices.DeleteFunc(own, func(n int32) bool { return f.pool.nodes[n].berth != b }); len(own) > 0 {
			order := orderFor(p, own)
			order.Nodes = own
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Prepare{Prepare: order}})
		}
	})
}

// byAgent does something for each agent of some nodes, a slice at a time.
func (f *Fleet) byAgent(nodes []int32, do func(p *peer, own []int32)) {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b int32) int { return f.agentOf(a) - f.agentOf(b) })
	var groups [][]int32
	for len(nodes) > 0 {
		var own []int32
		own, nodes = f.cutAfter(nodes, 1)
		groups = append(groups, own)
	}
	f.fanOut(urgent, &fanout{count: len(groups), step: func(i int) { do(&f.agents[f.agentOf(groups[i][0])-1], groups[i]) }})
}

func (f *Fleet) berthNode(b *Berth, n int32) {
	if node := &f.pool.nodes[n]; node.listed != b {
		node.listed, b.nodes = b, append(b.nodes, n)
	}
	f.pool.nodes[n].berth, f.pool.nodes[n].guest = b, guest{b.task.User, cmp.Or(b.task.ArrayId, b.run.Job)}
	f.pool.update(n)
	b.changed()
}

// unberth leaves a node to be dismissed at the end of the batch, unless a share takes it.
func (f *Fleet) unberth(n int32) {
	if node := &f.pool.nodes[n]; node.berth != nil {
		if node.patience = f.cluster.Prolog.Limit; node.berth.quickest != 0 {
			node.patience = node.berth.patience()
		}
		node.berth.left = append(node.berth.left, n)
		node.berth.changed()
		node.berth = nil
	}
	f.loose = append(f.loose, n)
	f.pool.update(n)
}

// patience is how long a prolog is counted on once another has ended.
func (b *Berth) patience() time.Duration { return 2*b.quickest + core.StartWindow }

// readyStep is the step at which the berth's nodes may start its run.
func (b *Berth) readyStep() wire.NodeStep {
	if b.task.PrepareLimit > 0 {
		return staged
	}
	return prepared
}

// Review takes a census of a berth whose run wants so many nodes. It dismisses the nodes of lots that are not usable, and
// begins the stage-in once enough have had their prolog. A prolog is overdue after patience, or long after others have ended.
func (f *Fleet) Review(b *Berth, want int32, patience time.Duration, usable func(lot int) bool) Census {
	c := Census{Next: core.Never, Own: make([]int32, len(f.pool.free)), Spare: make([]int32, len(f.pool.free))}
	if b.quickest != 0 {
		patience = min(patience, b.patience())
	}
	b.usable = usable
	f.sift(b, usable)
	b.short = int32(len(b.nodes)) < want
	var ranked [4][]int32
	for _, n := range b.nodes {
		switch node := &f.pool.nodes[n]; {
		case node.step > prepared:
			ranked[0] = append(ranked[0], n)
		case node.step == prepared:
			ranked[1] = append(ranked[1], n)
		case f.env.Now() < node.since.Add(patience):
			ranked[2], c.Next = append(ranked[2], n), min(c.Next, node.since.Add(patience))
		default:
			ranked[3] = append(ranked[3], n)
		}
		if f.pool.nodes[n].step == b.readyStep() {
			c.Ready++
		}
	}
	c.Passed, c.Pending, c.Overdue = int32(len(ranked[0])+len(ranked[1])), int32(len(ranked[2])), int32(len(ranked[3]))
	all := slices.Concat(ranked[:]...)
	for i, n := range all {
		if lot := f.pool.nodes[n].bin.lot; int32(i) < want {
			c.Own[lot]++
		} else {
			c.Spare[lot]++
		}
	}
	c.Staging = min(want, int32(len(ranked[0])))
	if f.awaitsOwnSlice(b, want, ranked[2]) {
		c.Ready = min(c.Ready, want-1)
	} else if b.task.PrepareLimit > 0 && c.Passed >= want && c.Staging < want && f.stage(b, want, ranked[1]) {
		c.Staging = want
	}
	if numbered := f.numbered(b); numbered != nil && want > 0 && c.Staging == want {
		f.addressAmong(b.run, numbered[:1])
	} else if numbered == nil && c.Passed >= want {
		f.addressAmong(b.run, all[:want])
	}
	return c
}

// sift leaves in a berth's list only the nodes that it has, and may use.
func (f *Fleet) sift(b *Berth, usable func(lot int) bool) {
	listed := b.nodes
	b.nodes = nil
	for _, n := range listed {
		if node := &f.pool.nodes[n]; node.listed == b {
			node.listed = nil
		}
	}
	for _, n := range listed {
		switch node := &f.pool.nodes[n]; {
		case node.berth != b || node.listed == b:
		case usable(node.bin.lot):
			node.listed, b.nodes = b, append(b.nodes, n)
		default:
			f.unberth(n)
		}
	}
}

// readyIn returns up to so many of a berth's nodes that a share could take now.
func (f *Fleet) readyIn(b *Berth, most int32) (nodes []int32) {
	seen := map[int32]bool{} // A node that has left and come back may be listed twice.
	for _, n := range b.nodes {
		if node := &f.pool.nodes[n]; int32(len(nodes)) < most && node.berth == b && node.step == b.readyStep() && node.bin.open && !seen[n] {
			nodes, seen[n] = append(nodes, n), true
		}
	}
	return nodes
}

func total(take []int32) (sum int32) {
	for _, n := range take {
		sum += n
	}
	return sum
}

// covers reports whether a run can have more nodes. Those of its berth are as good as each other, whatever their lots.
func (f *Fleet) covers(id RunID, take []int32) bool {
	if b := f.berthOf[id]; b != nil {
		return int32(len(f.readyIn(b, total(take)))) == total(take)
	}
	return f.pool.covers(take)
}

// pickFor picks nodes that covers has found.
func (f *Fleet) pickFor(id RunID, take []int32, preferred int) []int32 {
	b := f.berthOf[id]
	if b == nil {
		return f.pickHeeding(id, take, preferred)
	}
	nodes := f.readyIn(b, total(take))
	for _, n := range nodes {
		f.unberth(n)
	}
	return nodes
}

// lateOrder returns what a share that joins a running piece must be prepared for.
func (f *Fleet) lateOrder(s *share) *wire.PrepareNodes {
	r, task := s.run, s.run.row.Task
	for _, n := range s.row.Nodes {
		f.pool.nodes[n].guest = guest{} // Its job has had prologs that passed.
	}
	if task.PrepareLimit == 0 {
		return &wire.PrepareNodes{Berth: s.row.Id, Job: f.describeJob(r.ID, task, f.inOrder(append(f.nodesIn(r), s.row.Nodes...)))}
	}
	task = proto.CloneOf(task)
	task.Script = r.script
	numbered := r.numbering()
	if numbered == nil { // It is of format 6.
		numbered = f.inOrder(append(f.nodesIn(r), s.row.Nodes...))
	}
	return f.stageOrder(f.stageInOfRecruit(s), f.describeStageIn(r.ID, task, numbered), s.agent, s.row.Nodes)
}
