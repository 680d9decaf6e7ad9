package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A node that is not idle is not free. It is in a share, in a berth, or tidying, and one that is in none of
// those is loose: it is dismissed at the end of the batch. The fleet takes a step as made once it has ordered
// it. The agent answers each order with the node's real one.
type stepping struct {
	berths  map[uint64]*Berth
	berthOf map[RunID]*Berth
	loose   []int32
	sending map[*peer]*dispatch
	// parcels are in the order of their making. StrayScripts has, by key, the nodes of those that inventories have named lately.
	parcels      []*parcel
	parcelOf     map[RunID]*parcel
	strayScripts map[uint64]int32
	lastEarmark  int
	// untidy has the nodes that are tidying, and tidyChanged is set if Tidying may differ.
	untidy      map[int32]bool
	tidyChanged bool
	// programs has, for the prolog and the epilog, the nodes of each class that are known to have one.
	programs   [2][]int32
	timer      ChoreTimer
	epilogHost EpilogHost
	// traces are by job, and left lists the jobs that may have ceased to linger.
	traces map[uint64]*trace
	left   []uint64
	// suspects has the failed launches of stage-ins that have an inquiry, and interruptions the jobs of the latest to lose nodes.
	suspects      map[uint64]*share
	interruptions []uint64
}

// readiness is one node's part of that.
type readiness struct {
	step  wire.NodeStep
	since core.Time
	// inProlog marks one that was dismissed in its prolog, from which since then counts. Its job waits for that for patience.
	inProlog bool
	patience time.Duration
	// dismissed is set until its agent has answered that order.
	dismissed bool
	berth     *Berth
	// listed is the last berth to have put it in its list, until that finds it gone.
	listed *Berth
	guest  guest
	has    [2]bool
	// stageIns may be running on it, and after is the job whose epilog it has yet to end.
	stageIns []*stageIn
	after    uint64
	// epilogDue is set while that waits for an order, and orderedAt is when it last had one.
	epilogDue bool
	orderedAt core.Time
	// mayTidyFor has the jobs whose epilogs an earlier leader knew to be due on it, until this one hears of it.
	mayTidyFor []uint64
	// lastRun is the one that it has left, until it is idle.
	lastRun *Run
}

// A ChoreTimer learns how long prologs and epilogs take.
type ChoreTimer interface {
	// ProgramsChanged says that HasProgram may differ.
	ProgramsChanged()
	// Timed tells of a prolog or an epilog that has succeeded for a job, on some nodes of a class.
	Timed(kind wire.Chore_Kind, class int, job uint64, took time.Duration)
}

func newStepping(classes int) stepping {
	return stepping{
		berths: map[uint64]*Berth{}, berthOf: map[RunID]*Berth{}, untidy: map[int32]bool{}, sending: map[*peer]*dispatch{},
		parcelOf: map[RunID]*parcel{}, strayScripts: map[uint64]int32{}, traces: map[uint64]*trace{}, suspects: map[uint64]*share{},
		programs: [2][]int32{make([]int32, classes), make([]int32, classes)},
	}
}

// SetChoreTimer comes before any session.
func (f *Fleet) SetChoreTimer(timer ChoreTimer) { f.timer = timer }

// HasProgram reports whether an agent has told this leader that some node of a class has a prolog, and an epilog.
func (f *Fleet) HasProgram(class int) (prolog, epilog bool) {
	return f.programs[0][class] > 0, f.programs[1][class] > 0
}

// HasHeard reports whether any node of a class is in touch.
func (f *Fleet) HasHeard(class int) bool {
	for i, n := range f.cluster.Nodes {
		if n.Class == class && f.pool.nodes[i].bin.open {
			return true
		}
	}
	return false
}

// hearSteps comes before the same report's shares.
func (f *Fleet) hearSteps(p *peer, report *wire.FromAgent) {
	if report.Greeting != nil {
		told := map[int32]bool{}
		for _, steps := range report.Steps {
			for _, n := range steps.Nodes {
				told[n] = true
			}
		}
		for _, n := range f.cluster.Agents[p.number-1].Nodes {
			if !told[int32(n)] {
				f.hearTraces(p, int32(n), nil, true)
			}
			if f.pool.nodes[n].step != idle {
				f.setStep(int32(n), idle)
			}
		}
	}
	if report.Greeting != nil {
		f.hearScripts(p, report.Scripts)
	} else if report.GotScript {
		f.partArrived(p)
	}
	if report.Greeting != nil || report.Programs != nil {
		f.hearPrograms(p, report.Programs)
	}
	for _, steps := range report.Steps {
		for _, n := range steps.Nodes {
			if f.hosts(p.number, n) {
				f.hearTraces(p, n, steps, report.Greeting != nil)
				f.hearStep(n, steps)
			}
		}
		if b := f.berths[steps.Berth]; b != nil && (steps.Step == staged || steps.Step == unstaged) && steps.StagedAt != 0 {
			b.StagedAt = max(b.StagedAt, f.siteTime(p, core.Time(steps.StagedAt)))
		}
		if steps.Stages {
			f.renewStageIns(p, steps)
		}
	}
	for _, t := range report.ChoreTimes {
		f.hearTime(p, t)
	}
}

func (f *Fleet) hearStep(n int32, steps *wire.NodeSteps) {
	node, b := &f.pool.nodes[n], f.berths[steps.Berth]
	switch {
	case steps.Step == idle || steps.Step == tidying:
		f.setStep(n, steps.Step)
		node.inProlog = node.inProlog && !steps.EpilogDue
	case node.dismissed && node.share == nil: // It is from before that.
	case b != nil && node.berth == b:
		node.step = max(node.step, steps.Step)
		f.hearFailure(b, n, steps)
		b.changed()
	default:
		f.setStep(n, steps.Step)
		if b != nil && f.isSound(n) && (steps.Step <= prepared || slices.Contains(f.numbered(b), n)) {
			f.berthNode(b, n)
			f.hearFailure(b, n, steps)
		}
	}
}

// setStep takes a node out of any berth.
func (f *Fleet) setStep(n int32, step wire.NodeStep) {
	node := &f.pool.nodes[n]
	if step != node.step {
		node.step, node.since, node.inProlog = step, f.env.Now(), false
	}
	if node.dismissed = false; step == idle {
		node.lastRun = nil
	}
	f.tidyChanged = f.tidyChanged || step == tidying || f.untidy[n]
	if delete(f.untidy, n); step == tidying {
		f.untidy[n] = true
	}
	f.unberth(n)
}

// isSound reports whether only its step keeps a node from being free.
func (f *Fleet) isSound(n int32) bool {
	node := &f.pool.nodes[n]
	return node.share == nil && !node.stray && !node.down && node.drained == "" && !f.pool.closed && f.agents[f.agentOf(n)-1].state == present
}

// stir follows any other change to a node.
func (f *Fleet) stir(n int32) {
	switch node := &f.pool.nodes[n]; {
	case node.step == idle:
	case node.step == tidying:
		f.tidyChanged = true
		f.ReviewEpilogs(node.after)
	case node.berth == nil || !f.isSound(n):
		f.unberth(n)
	}
}

func (f *Fleet) stirAll(p *peer) {
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		f.stir(int32(n))
		f.ReviewEpilogs(f.pool.nodes[n].after)
	}
}

// handBack follows the retiring of a share. Its nodes are still prepared if it never started.
func (f *Fleet) handBack(s *share) {
	b := f.berthOf[s.run.ID]
	for _, n := range s.row.Nodes {
		if node := &f.pool.nodes[n]; b != nil && node.step == b.readyStep() && !s.started && f.isSound(n) {
			f.berthNode(b, n)
		} else {
			if s.started {
				node.guest, node.lastRun = s.run.guest(), s.run
			}
			f.stir(n)
		}
	}
}

// DismissLoose is called before the plan is brought up to date.
func (f *Fleet) DismissLoose() {
	if len(f.loose) == 0 {
		return
	}
	loose := slices.DeleteFunc(f.inOrder(f.loose), func(n int32) bool {
		node := &f.pool.nodes[n]
		taken := node.share != nil && (node.step != used || !node.share.row.Kept || node.share.run.keptForScript() == core.Never)
		return node.step == idle || node.step == tidying || node.berth != nil || taken || node.stray
	})
	f.loose = nil
	for _, n := range loose {
		node := &f.pool.nodes[n]
		node.dismissed = true
		// The rest of a prolog counts from its beginning.
		node.inProlog = node.step == inProlog
		if node.step, f.untidy[n], f.tidyChanged = tidying, true, true; !node.inProlog {
			node.since = f.env.Now()
		}
		f.ReviewEpilogs(node.after)
	}
	f.byAgent(loose, func(p *peer, own []int32) {
		// An inventory may have put one back in its berth.
		if own = slices.DeleteFunc(own, func(n int32) bool { return f.pool.nodes[n].step != tidying }); len(own) > 0 {
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Dismiss{Dismiss: &wire.DismissNodes{Nodes: own}}})
		}
	})
}

// A TidyingNode has no job, and will be free once it is idle.
type TidyingNode struct {
	Class, Lot int
	// Since is when it began the prolog that it is still in, if InProlog is set, and otherwise its epilog.
	Since    core.Time
	InProlog bool
	// Awaits is the job whose end its epilog must wait for, or zero.
	Awaits uint64
}

// TidyingChanged reports whether Tidying may differ from what it last returned.
func (f *Fleet) TidyingChanged() bool { return f.tidyChanged }

// Tidying lists those nodes.
func (f *Fleet) Tidying() (nodes []TidyingNode) {
	f.tidyChanged = false
	for _, n := range slices.Sorted(maps.Keys(f.untidy)) {
		if node := &f.pool.nodes[n]; f.isSound(n) {
			entry := TidyingNode{Class: f.cluster.Nodes[n].Class, Lot: node.bin.lot, Since: node.since, InProlog: node.inProlog}
			if node.orderedAt == 0 {
				entry.Awaits = node.after
			}
			nodes = append(nodes, entry)
		}
	}
	return nodes
}

// aside counts by class the nodes that are in service, and are kept from being free only by their step.
func (f *Fleet) aside() []int32 {
	counts := make([]int32, len(f.taken))
	if len(f.berths)+len(f.untidy) > 0 {
		for i, n := range f.cluster.Nodes {
			if node := &f.pool.nodes[i]; node.step != idle && f.isSound(int32(i)) {
				counts[n.Class]++
			}
		}
	}
	return counts
}

func (f *Fleet) hearPrograms(p *peer, programs *wire.NodePrograms) {
	changed := false
	for kind, list := range [...][]int32{programs.GetProlog(), programs.GetEpilog()} {
		for _, n := range f.cluster.Agents[p.number-1].Nodes {
			_, has := slices.BinarySearch(list, int32(n))
			if node, count := &f.pool.nodes[n], &f.programs[kind][f.cluster.Nodes[n].Class]; has && !node.has[kind] {
				node.has[kind], *count, changed = true, *count+1, changed || *count == 0
			} else if !has && node.has[kind] {
				node.has[kind], *count, changed = false, *count-1, changed || *count == 1
			}
		}
	}
	if changed && f.timer != nil {
		f.timer.ProgramsChanged()
	}
}

func (f *Fleet) hearTime(p *peer, t *wire.ChoreTime) {
	var classes []int
	for _, n := range t.Nodes {
		if !f.hosts(p.number, n) {
			continue
		}
		f.tallyPass(t.Kind, n)
		if b := f.pool.nodes[n].berth; b != nil && t.Kind == wire.Chore_KIND_PROLOG {
			b.quickest = cmp.Or(b.quickest, time.Duration(t.Took))
		}
		if class := f.cluster.Nodes[n].Class; !slices.Contains(classes, class) && f.timer != nil {
			classes = append(classes, class)
			f.timer.Timed(t.Kind, class, t.Job, time.Duration(t.Took))
		}
	}
}
