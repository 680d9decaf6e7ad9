package fleet

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// StartRank orders a job's starts: by attempt, and then by how often its script had been started again.
func StartRank(attempt, restarts uint32) uint64 { return uint64(attempt)<<32 | uint64(restarts) }

// Rank returns that of the run's latest start.
func (r *Run) Rank() uint64 { return StartRank(r.ID.Attempt, r.row.ScriptRestarts) }

// A Find is what agents have told of one start of an ordinary job, which the ledger lacks.
type Find struct {
	ID   RunID
	Rank uint64
	// FalseStarts is its job's count as the attempt began.
	FalseStarts uint32
	// Since is when the first of it was heard of.
	Since  core.Time
	shares map[uint64]*foundShare
	nodes  int32
	// lost has the shares that its recruits' orders knew to be. Those are no part of it, even if they still run.
	lost map[uint64]bool
}

type foundShare struct {
	agent *peer
	// state is the latest, with what only an inventory tells.
	state *wire.ShareState
}

// Finds has the latest Find of each job. The zero value is empty.
type Finds struct {
	byJob   map[uint64]*Find
	byShare map[uint64]*foundShare
}

// Of returns a job's, or nil.
func (all *Finds) Of(job uint64) *Find { return all.byJob[job] }

// Empty reports whether there is none.
func (all *Finds) Empty() bool { return len(all.byJob) == 0 }

// Jobs lists those that have one, in order.
func (all *Finds) Jobs() []uint64 { return slices.Sorted(maps.Keys(all.byJob)) }

// Drop forgets a job's, if it has one.
func (all *Finds) Drop(job uint64) {
	if find := all.byJob[job]; find != nil {
		for id := range find.shares { //nolint:gocritic // all go
			delete(all.byShare, id)
		}
		delete(all.byJob, job)
	}
}

// Gather comes before Receive. It keeps what a report says of the sought jobs' shares that the ledger lacks, and returns their jobs.
func (f *Fleet) Gather(all *Finds, agent int, report *wire.FromAgent, sought func(job, rank uint64) bool) (jobs []uint64) {
	p := &f.agents[agent-1]
	for _, state := range report.GetShares() {
		if known := all.byShare[state.Share]; known != nil && known.agent == p {
			was := known.state
			known.state = proto.CloneOf(state)
			known.state.Job, known.state.Nodes, known.state.Origin = was.Job, was.Nodes, was.Origin
			jobs = append(jobs, was.Job)
		} else if known == nil && f.lacks(p, state) && sought(state.Job, StartRank(state.Origin.Attempt, state.Origin.Restarts)) {
			all.add(&foundShare{p, state}, f.env.Now())
			jobs = append(jobs, state.Job)
		}
	}
	return jobs
}

// lacks reports whether an inventory tells of a share that was ordered on its agent's own nodes, and that the ledger knows nothing of.
func (f *Fleet) lacks(p *peer, state *wire.ShareState) bool {
	return state.Origin.GetWindow() != nil && f.shares[state.Share] == nil && p.lost[state.Share] == nil &&
		len(state.Nodes) > 0 && !slices.ContainsFunc(state.Nodes, func(n int32) bool { return !f.hosts(p.number, n) })
}

func (all *Finds) add(s *foundShare, now core.Time) {
	if all.byJob == nil {
		all.byJob, all.byShare = map[uint64]*Find{}, map[uint64]*foundShare{}
	}
	job, origin := s.state.Job, s.state.Origin
	find, rank := all.byJob[job], StartRank(origin.Attempt, origin.Restarts)
	if find == nil || find.Rank < rank {
		all.Drop(job)
		find = &Find{ID: RunID{Job: job, Attempt: origin.Attempt}, Rank: rank, FalseStarts: origin.FalseStarts, Since: now, shares: map[uint64]*foundShare{}, lost: map[uint64]bool{}}
		all.byJob[job] = find
	}
	if find.Rank != rank || find.lost[s.state.Share] {
		return
	}
	for _, id := range origin.Lost {
		find.lost[id] = true
		if old := find.shares[id]; old != nil {
			find.nodes -= int32(len(old.state.Nodes))
			delete(find.shares, id)
			delete(all.byShare, id)
		}
	}
	find.shares[s.state.Share], all.byShare[s.state.Share] = s, s
	find.nodes += int32(len(s.state.Nodes))
}

// Nodes counts those that have been found.
func (find *Find) Nodes() int32 { return find.nodes }

// inOrder returns its shares in the order of their nodes.
func (find *Find) inOrder() []*foundShare {
	shares := make([]*foundShare, 0, len(find.shares))
	for _, id := range slices.Sorted(maps.Keys(find.shares)) {
		shares = append(shares, find.shares[id])
	}
	slices.SortStableFunc(shares, func(a, b *foundShare) int { return int(a.state.Nodes[0] - b.state.Nodes[0]) })
	return shares
}

func (find *Find) has(test func(*wire.ShareState) bool) bool {
	for _, s := range find.shares { //nolint:gocritic // any will do
		if test(s.state) {
			return true
		}
	}
	return false
}

// MayHaveRun is false if all that has been found had ended without starting.
func (find *Find) MayHaveRun() bool {
	return find.has(func(s *wire.ShareState) bool { return s.Outcome != wire.Outcome_OUTCOME_NOT_STARTED })
}

// Frozen reports whether some of it has reached its fence, so that a later attempt may have been started.
func (find *Find) Frozen() bool {
	return find.has(func(s *wire.ShareState) bool { return s.FrozenAt != 0 })
}

// Spoilt reports whether it can never be adopted: it has not all started, nothing dates it, or it was told to stop for a cause that is lost.
func (find *Find) Spoilt() bool {
	return find.has(func(s *wire.ShareState) bool {
		return s.Killed || s.Rebooted || s.Phase == wire.ShareState_PHASE_ENDED && !s.Ran
	})
}
