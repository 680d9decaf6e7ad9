package fleet

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// A share is some nodes of a run, on one agent.
type share struct {
	row   *rows.FleetShare
	run   *Run
	agent *peer
	place int // its index in run.shares

	// armed says that it has a window, and that its agent was last known to keep its nodes.
	armed   bool
	started bool
	lease   int64 // as acknowledged
	frozen  bool
	counted bool // whether its nodes are in run.Take
	// endpoint is set once a share of a run with a script is known to be running.
	endpoint *wire.Endpoint

	asked core.Time // when the unanswered order to arm was sent, or zero
	tries int
}

// mayStart reports whether any leader may have told the share to start.
func (s *share) mayStart() bool { return s.run.Going && s.row.Window != nil }

// place picks free nodes for a run, and returns the shares that they make. If
// lead is set, one of them leads: the preferred agent's, or else the first.
func (f *Fleet) place(r *Run, take []int32, preferred int, lead bool) []*share {
	agentOf := func(n int32) int { return f.cluster.Nodes[n].Agent }
	picked := f.pool.pick(take, preferred)
	slices.SortFunc(picked, func(a, b int32) int { return cmp.Or(agentOf(a)-agentOf(b), int(a-b)) })
	first := len(r.shares)
	for len(picked) > 0 {
		n := 1
		for n < len(picked) && agentOf(picked[n]) == agentOf(picked[0]) {
			n++
		}
		f.lastShare++
		row := &rows.FleetShare{Id: f.lastShare, Job: r.ID.Job, Attempt: r.ID.Attempt, Piece: r.ID.Piece, Nodes: picked[:n:n]}
		f.saveShare(f.enrol(r, row))
		picked = picked[n:]
	}
	made := r.shares[first:]
	if lead {
		r.lead = made[max(0, slices.IndexFunc(made, func(s *share) bool { return s.agent.number == preferred }))]
		r.lead.row.Lead = true
	}
	return made
}

// enrol enters a share in the ledger.
func (f *Fleet) enrol(r *Run, row *rows.FleetShare) *share {
	s := &share{
		row: row, run: r, agent: &f.agents[f.cluster.Nodes[row.Nodes[0]].Agent-1],
		place: len(r.shares), started: r.Status.Started != 0 || row.Kept, lease: r.Status.Lease,
	}
	f.shares[row.Id], r.shares = s, append(r.shares, s)
	r.unarmed++
	r.atLeastLease++
	if !s.started {
		r.unstarted++
	}
	f.assign(s, s)
	f.count(s, true)
	return s
}

// retire takes a share out of the ledger.
func (f *Fleet) retire(s *share) {
	r := s.run
	last := r.shares[len(r.shares)-1]
	r.shares[s.place], last.place = last, s.place
	r.shares = r.shares[:len(r.shares)-1]
	if r.lead == s {
		r.lead = nil
	}
	f.setArmed(s, true)
	if !s.started {
		r.unstarted--
	}
	if s.lease == r.Status.Lease {
		r.atLeastLease--
	}
	f.assign(s, nil)
	f.uncount(s)
	delete(f.shares, s.row.Id)
	f.env.Delete(s.key())
}

func (f *Fleet) assign(s, owner *share) {
	for _, n := range s.row.Nodes {
		f.pool.nodes[n].share = owner
		f.pool.update(n)
	}
}

// count adds a share's nodes to its run's Take, or removes them.
func (f *Fleet) count(s *share, counted bool) {
	step := int32(-1)
	s.counted = counted
	if counted {
		step = 1
	}
	take := slices.Clone(s.run.Take)
	for _, n := range s.row.Nodes {
		if node := &f.cluster.Nodes[n]; !node.Removed {
			f.taken[node.Class] += step
		}
		if node := &f.pool.nodes[n]; node.drained == "" {
			take[node.bin.lot] += step
		}
	}
	s.run.Take = take
}

func (f *Fleet) uncount(s *share) {
	if s.counted {
		f.count(s, false)
		f.notify(s.run)
	}
}

// byLot counts a share's nodes.
func (f *Fleet) byLot(s *share) []int32 {
	take := make([]int32, len(f.pool.free))
	for _, n := range s.row.Nodes {
		take[f.pool.nodes[n].bin.lot]++
	}
	return take
}

// name writes the run's nodes, with the lead first, into its new status.
func (f *Fleet) name(r *Run, status *wire.RunStatus) {
	if r.lead != nil {
		status.Lead = f.cluster.Agents[r.lead.agent.number-1].Host
	}
	nodes := r.nodes()
	status.Nodes = f.hostList(nodes)
	if r.script.GetHetjob() {
		status.Cpus = f.cpus(nodes)
	}
}

// nodes lists the nodes of the run's shares, with the lead's first.
func (r *Run) nodes() []int32 {
	var lead, others []int32
	for _, s := range r.shares {
		if s.row.Lead {
			lead = s.row.Nodes
		} else {
			others = append(others, s.row.Nodes...)
		}
	}
	slices.Sort(others)
	return slices.Concat(lead, others)
}

func (f *Fleet) hostList(nodes []int32) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = f.cluster.Nodes[n].Name
	}
	return hostlist.Compress(names)
}

// sharesOn returns an agent's shares, in the order of their nodes.
func (f *Fleet) sharesOn(p *peer) []*share {
	var shares []*share
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		if s := f.pool.nodes[n].share; s != nil && int(s.row.Nodes[0]) == n {
			shares = append(shares, s)
		}
	}
	return shares
}
