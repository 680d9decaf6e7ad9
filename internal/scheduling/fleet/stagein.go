package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A stage-in is its owner's code, so like a share it has a fence. The invariants:
//  1. A saved row names a node, with its number, before that is told to stage in.
//  2. No fence reaches more than stageFence past the time of its sending, which is within stageResave of a write of that row.
//  3. Nothing of a job stages in while one that it no longer wants may be running. So a number has one node at a time.
const (
	stageFence  = 3 * agent.StageInsTold
	stageResave = 5 * time.Second
	// LongestUnheardStageIn is for how long one can go on with no leader.
	LongestUnheardStageIn = stageResave + stageFence
)

// A stageIn is the prepare command of one berth, or one recruit.
type stageIn struct {
	row     *rows.FleetStaging
	savedAt core.Time
	// running has the nodes on which it may be.
	running map[int32]grant
	// interrupted is set from the failure of any of its nodes until the next order.
	interrupted bool
}

// A grant is when a fence was last sent, and to which machine. That is zero if an earlier leader sent it.
type grant struct {
	at      core.Time
	machine [2]uint64
}

func (p *peer) whereabouts() [2]uint64 { return [2]uint64{p.machine, p.place} }

func (st *stageIn) key() core.Key { return core.NumberKey(stagingTable, st.row.Job, st.row.Berth) }

func (f *Fleet) saveStageIn(st *stageIn) {
	st.savedAt = f.env.Now()
	f.env.Put(st.key(), st.row)
}

func (f *Fleet) loadStaging(row *rows.FleetStaging) error {
	if row.Tidying != nil {
		f.loadEpilogs(row)
		return nil
	}
	if row.UnplacedLimit != 0 {
		f.noteUnplaced(row.Job, time.Duration(row.UnplacedLimit), row.Layouts)
		return nil
	}
	st := f.openStageIn(row.Job, row.Berth)
	st.row = row
	for _, n := range row.Nodes {
		f.noteStaging(st, n, grant{})
	}
	return nil
}

// stageInOf returns that of a berth or a recruit, or nil if none has been ordered.
func (f *Fleet) stageInOf(job, berth uint64) *stageIn {
	if t := f.traces[job]; t != nil {
		if i := slices.IndexFunc(t.stageIns, func(st *stageIn) bool { return st.row.Berth == berth }); i >= 0 {
			return t.stageIns[i]
		}
	}
	return nil
}

func (f *Fleet) openStageIn(job, berth uint64) *stageIn {
	st := f.stageInOf(job, berth)
	if st == nil {
		t := f.traceOf(job)
		st = &stageIn{row: &rows.FleetStaging{Job: job, Berth: berth}, running: map[int32]grant{}}
		t.stageIns = append(t.stageIns, st)
	}
	return st
}

func (f *Fleet) noteStaging(st *stageIn, n int32, g grant) {
	if node := &f.pool.nodes[n]; !slices.Contains(node.stageIns, st) {
		node.stageIns = append(node.stageIns, st)
	}
	st.running[n] = g
}

// wants reports whether a node's stage-in is still of use to its job.
func (f *Fleet) wants(st *stageIn, n int32) bool {
	node := &f.pool.nodes[n]
	return node.berth != nil && node.berth.id == st.row.Berth || node.share != nil && node.share.row.Id == st.row.Berth && !node.share.row.Kept
}

// grantFence returns one for some of an agent's nodes, which must be sent in this batch.
func (f *Fleet) grantFence(st *stageIn, p *peer, nodes []int32) int64 {
	now := f.env.Now()
	for _, n := range nodes {
		f.noteStaging(st, n, grant{now, p.whereabouts()})
	}
	if f.env.Faultless() {
		return 0
	}
	if now.Sub(st.savedAt).Abs() >= stageResave {
		f.saveStageIn(st)
	}
	if t := f.traces[st.row.Job]; !t.timer.Pending() {
		f.reviewTraceSoon(t)
	}
	return int64(f.clockOf(p, now).Add(stageFence))
}

// clockOf returns a reading that an agent's clock had reached by a time which has just passed.
func (f *Fleet) clockOf(p *peer, at core.Time) core.Time {
	if p.heard < f.env.SteadySince() {
		return p.reading()
	}
	return at.Add(p.offset)
}

// renewStageIns answers an agent's word that some nodes are staging in.
func (f *Fleet) renewStageIns(p *peer, steps *wire.NodeSteps) {
	var st *stageIn
	if b := f.berths[steps.Berth]; b != nil {
		st = f.stageInOf(b.run.Job, b.id)
	} else if s := f.shareOn(p, steps.Berth); s != nil {
		st = f.stageInOfRecruit(s)
		f.chargeStageIn(s, steps.Step == staging)
	}
	if st == nil {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(steps.Nodes), func(n int32) bool { return !f.hosts(p.number, n) || !f.wants(st, n) })
	if fence := f.grantFence(st, p, nodes); fence != 0 && len(nodes) > 0 {
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_RenewStageIns{RenewStageIns: &wire.RenewStageIns{Nodes: nodes, Fence: fence}}})
	}
}

// numbered returns the nodes that have been told to stage in for a berth, by their numbers.
func (f *Fleet) numbered(b *Berth) []int32 {
	if st := f.stageInOf(b.run.Job, b.id); st != nil {
		return st.row.Nodes
	}
	return nil
}

// stage gives the numbers that no node of a berth has to some that have had their prolog, and reports whether it has.
func (f *Fleet) stage(b *Berth, want int32, passed []int32) bool {
	all := slices.Clone(f.numbered(b))
	if f.StagesAstray(b.run.Job) { // To a new leader, that is any of which it has yet to hear.
		if t := f.traces[b.run.Job]; !slices.Contains(t.held, b) {
			t.held = append(t.held, b)
		}
		return false
	}
	var fresh []int32
	if all == nil {
		all = f.inOrder(slices.Clone(passed[:want]))
		fresh = all
	} else {
		spares := slices.DeleteFunc(slices.Clone(passed), func(n int32) bool { return slices.Contains(all, n) })
		for i, n := range all {
			if node := &f.pool.nodes[n]; node.berth != b || node.step < prepared {
				all[i], spares = spares[0], spares[1:]
			}
			if f.pool.nodes[all[i]].step == prepared {
				fresh = append(fresh, all[i])
			}
		}
	}
	st := f.openStageIn(b.run.Job, b.id)
	st.row.Nodes, st.interrupted = all, false
	f.saveStageIn(st)
	for _, n := range fresh {
		f.pool.nodes[n].step = staging
	}
	job := f.describeStageIn(b.run, b.task, all)
	f.sendPrepare(b, fresh, func(p *peer, own []int32) *wire.PrepareNodes { return f.stageOrder(st, job, p, own) })
	return true
}

// describeStageIn gives one count of CPUs for nodes that are alike, since every agent gets a copy.
func (f *Fleet) describeStageIn(id RunID, task *wire.Task, numbered []int32) *wire.StartShare {
	job := f.describeJob(id, proto.CloneOf(task), numbered)
	if script := job.Task.Script; script != nil {
		script.Text = ""
	}
	setting := job.Setting
	setting.Cpus = f.cpus(numbered)
	if slices.Min(setting.Cpus) == slices.Max(setting.Cpus) {
		setting.Cpus = setting.Cpus[:1]
	}
	return job
}

// onAgent adds to such a description what confines it on an agent's nodes.
func (f *Fleet) onAgent(job *wire.StartShare, p *peer, own []int32) *wire.StartShare {
	setting := proto.CloneOf(job.Setting)
	setting.Slices = agent.SlicesAmong(f.cluster, p.number, own...)
	return &wire.StartShare{Job: job.Job, Attempt: job.Attempt, Task: job.Task, Setting: setting}
}

func (f *Fleet) stageOrder(st *stageIn, job *wire.StartShare, p *peer, own []int32) *wire.PrepareNodes {
	return &wire.PrepareNodes{Berth: st.row.Berth, StageLimit: job.Task.PrepareLimit, Job: f.onAgent(job, p, own), Fence: f.grantFence(st, p, own)}
}

func (f *Fleet) stageInOfRecruit(s *share) *stageIn {
	st := f.openStageIn(s.row.Job, s.row.Id)
	if st.row.Nodes == nil {
		st.row.Nodes = s.row.Nodes
		f.saveStageIn(st)
	}
	return st
}

// numbering returns the nodes of a run with a stage-in by their numbers. A recruit has that of the node which it replaces.
func (r *Run) numbering() []int32 {
	all := slices.Clone(r.row.Numbered)
	for _, s := range r.shares {
		if s.joining() && s.row.Leave != leftLost {
			s.inheritNumber(all)
		}
	}
	return all
}

func (s *share) inheritNumber(all []int32) {
	if lost := s.row.Recruit.Replaces; lost != nil {
		if i := slices.Index(s.run.row.Numbered, *lost); i >= 0 {
			all[i] = s.row.Nodes[0]
		}
	}
}

// byNumber sorts a run's nodes as they staged in. So many at the front are the lead's, of which one stays first.
func (r *Run) byNumber(nodes []int32, lead int) []int32 {
	numbers := make(map[int32]int, len(nodes))
	for i, n := range r.numbering() {
		numbers[n] = i
	}
	compare := func(a, b int32) int { return cmp.Compare(numbers[a], numbers[b]) }
	slices.SortFunc(nodes[:lead], compare)
	slices.SortStableFunc(nodes[min(1, lead):], compare)
	return nodes
}
