package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A recruit's stage-in follows the rules of any other: it waits for the fences of what it replaces, may undo that one's work,
// is charged, and has its failures told.

// stagePause follows one that has failed.
const stagePause = 10 * time.Second

// fenced reports whether a share that the run has given up may still be running.
func (r *Run) fenced() bool {
	return slices.ContainsFunc(r.lost, func(s *share) bool { return s.row.Fence != 0 })
}

func (r *Run) stagesRecruits() bool { return r.replaces() && r.row.Task.PrepareLimit > 0 }

// chargeStageIn brings a recruit's charge up to date, and notes whether its stage-in goes on.
func (f *Fleet) chargeStageIn(s *share, goesOn bool) {
	now := f.env.Now()
	if s.stagedUntil != 0 {
		s.run.row.FormerSeconds += float64(len(s.row.Nodes)) * max(0, min(now.Sub(s.stagedUntil), stageFence)).Seconds()
		f.save(s.run)
	}
	if s.stagedUntil = 0; goesOn {
		s.stagedUntil = now
	}
}

// hearFailedStageIn leaves the run to wait for as long as for any replacement, since its data may be away only for a while.
func (f *Fleet) hearFailedStageIn(s *share, state *wire.ShareState) {
	r := s.run
	if !s.waitsToReplace() || s.hasLeft() || r.over() || !strings.HasPrefix(state.Detail, jobspec.StageFailed) {
		return
	}
	f.tellOf(r, f.env.Now(), "got no replacement: on "+f.hostList(s.row.Nodes)+", "+state.Detail)
	r.recruitAt = f.env.Now().Add(stagePause)
}

// hearFailedProlog keeps a run from taking out node after node. Once many have failed in a row, it is the likelier cause.
func (f *Fleet) hearFailedProlog(s *share, state *wire.ShareState) {
	r := s.run
	if state.Ran && s.joining() {
		r.failedPrologs = nil
	}
	if !s.waitsToReplace() || s.hasLeft() || r.over() || !strings.HasPrefix(state.Detail, jobspec.PrologFailed) {
		return
	}
	if r.failedPrologs == nil {
		r.failedPrologs = &tally{nodes: map[int32]uint64{}}
	}
	t := r.failedPrologs
	if !t.blamed {
		t.nodes[s.row.Nodes[0]] = r.ID.Job
	}
	if f.isEnoughToBlame(t, len(r.row.Vacancies), len(f.cluster.Nodes)) {
		f.letOff(f.inOrder(append(t.blame(), s.row.Nodes...)))
		r.recruitAt = f.env.Now().Add(stagePause)
	}
}

// noteStagedOver comes before a replacement is told to stage in.
func (f *Fleet) noteStagedOver(r *Run) {
	if lead := r.lostLead; lead != nil && r.stagesRecruits() {
		lead.row.StagedOver = true
		f.saveShare(lead)
	}
}
