package fleet

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A share is some nodes of a run, on one agent.
type share struct {
	row   *rows.FleetShare
	run   *Run
	agent *peer
	place int // its index in run.shares or, once it is lost, in run.lost

	// stagedUntil is how far a recruit's stage-in has been charged, while that runs.
	stagedUntil core.Time
	// armed says that it has a window, and that its agent was last known to keep its nodes.
	armed   bool
	started bool
	// launching is set once its agent has said that it has the order to start.
	launching bool
	began     core.Time // when it did, if this leader has heard that
	lease     int64     // as acknowledged
	limit     int64     // the same
	fixed     bool      // whether its watchdog takes no longer limit
	frozen    bool
	stalled   core.Time // the last sign of life of a watchdog that has stalled, or zero
	counted   bool      // whether its nodes are in run.Take
	// endpoint is set once a share of a run with a script is known to be ready to start, or running.
	endpoint *wire.Endpoint

	asked core.Time // when the unanswered order to arm was sent, or zero
	tries int
	// knocked is when its endpoint was last tried.
	knocked core.Time
	// looks counts those for its receipt, and nextLook is the earliest time for another that is no part of a search.
	looks    int
	nextLook core.Time
	search   *search
	// lackedAt is when the session began in which its agent could not tell of its end. Sought is set once the search is then over.
	lackedAt core.Time
	sought   bool
	// inquiry is set while it is vetted, or its news is withheld from its run.
	inquiry *inquiry
	// port was found free as a recruit was armed.
	port int32
}

// mayStart reports whether any leader may have told the share to start.
func (s *share) mayStart() bool { return s.run.Going && s.row.Window != nil }

// saveUnrepeatable saves what a share's agent has said, now that it may be unable to say so to a new leader.
func (f *Fleet) saveUnrepeatable(s *share) {
	if s.started && !s.row.Started && s.run.Status.Started == 0 {
		s.row.Started = true
		f.saveShare(s)
		f.save(s.run)
	}
	if s.started && s.endpoint.GetAddress() != "" && s.row.Endpoint == nil {
		s.row.Endpoint = &wire.Endpoint{Address: s.endpoint.Address, Public: s.endpoint.Public}
		f.saveShare(s)
	}
}

// place picks free nodes for a run, and returns the shares that they make, beside any bundles.
// If lead is set, one of them leads: the preferred agent's, or that which staged in as the first or has the script, or else the first.
func (f *Fleet) place(r *Run, take []int32, preferred int, lead bool) []*share {
	picked := f.inOrder(f.pickFor(r.ID, take, preferred))
	slices.SortFunc(picked, func(a, b int32) int { return cmp.Or(f.agentOf(a)-f.agentOf(b), int(a-b)) })
	agent := f.addressee(r.ID)
	if b := f.berthOf[r.ID]; b != nil && f.numbered(b) != nil {
		r.row.Numbered = slices.Clone(f.numbered(b))
		agent = f.agentOf(r.row.Numbered[0])
	}
	if agent != 0 {
		at := max(0, slices.IndexFunc(picked, func(n int32) bool { return f.agentOf(n) == agent }))
		picked = slices.Concat(picked[at:], picked[:at])
	}
	first, rest := f.cutAfter(picked, f.slice)
	made := f.enrolEach(r, first)
	for len(rest) > 0 {
		first, rest = f.cutAfter(rest, f.slice)
		row := f.newRow(r, first)
		row.Bundle = true
		f.saveShare(f.enrolBundle(r, row))
	}
	if lead {
		r.lead = made[max(0, slices.IndexFunc(made, func(s *share) bool { return s.agent.number == preferred }))]
		r.lead.row.Lead = true
	}
	return made
}

func (f *Fleet) agentOf(node int32) int { return f.cluster.Nodes[node].Agent }

// cutAfter cuts nodes, which are in order of agent, after those of so many agents.
func (f *Fleet) cutAfter(nodes []int32, agents int) (first, rest []int32) {
	n := 0
	for ; n < len(nodes) && agents > 0; n++ {
		if n+1 == len(nodes) || f.agentOf(nodes[n+1]) != f.agentOf(nodes[n]) {
			agents--
		}
	}
	return nodes[:n:n], nodes[n:]
}

// enrolEach makes and saves a share for each agent of some nodes, which are in order of agent.
func (f *Fleet) enrolEach(r *Run, nodes []int32) []*share {
	before := len(r.shares)
	for len(nodes) > 0 {
		var own []int32
		own, nodes = f.cutAfter(nodes, 1)
		f.saveShare(f.enrol(r, f.newRow(r, own)))
		f.effort.named++
	}
	return r.shares[before:]
}

func (f *Fleet) newRow(r *Run, nodes []int32) *rows.FleetShare {
	f.lastShare++
	return &rows.FleetShare{Id: f.lastShare, Job: r.ID.Job, Attempt: r.ID.Attempt, Piece: r.ID.Piece, Nodes: nodes}
}

// enrol enters a share in the ledger.
func (f *Fleet) enrol(r *Run, row *rows.FleetShare) *share {
	s := &share{
		row: row, run: r, agent: &f.agents[f.agentOf(row.Nodes[0])-1],
		place: len(r.shares), started: r.Status.Started != 0 || row.Kept || row.Started, lease: r.Status.Lease,
	}
	f.shares[row.Id], r.shares = s, append(r.shares, s)
	r.unarmed++
	r.atLeastLease++
	if !s.started {
		r.unstarted++
	}
	s.enrolRecruit()
	f.assign(s, s)
	f.count(s, true)
	return s
}

// retire takes a share out of the ledger.
func (f *Fleet) retire(s *share) {
	r := s.run
	r.shares = without(r.shares, s)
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
	f.handBack(s)
	f.uncount(s)
	delete(f.shares, s.row.Id)
	f.env.Delete(s.key())
}

// without puts the last of a list in a share's place.
func without(shares []*share, s *share) []*share {
	last := shares[len(shares)-1]
	shares[s.place], last.place = last, s.place
	return shares[:len(shares)-1]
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
	for _, n := range s.row.Nodes {
		if node := &f.cluster.Nodes[n]; !node.Removed {
			f.taken[node.Class] += step
		}
		if node := &f.pool.nodes[n]; node.drained == "" {
			s.run.Take[node.bin.lot] += step
		}
	}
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

// sharesOn returns an agent's shares, in the order of their nodes.
func (f *Fleet) sharesOn(p *peer) []*share {
	var shares []*share
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		if s := f.pool.nodes[n].share; s != nil && s.agent == p && int(s.row.Nodes[0]) == n {
			shares = append(shares, s)
		}
	}
	return shares
}
