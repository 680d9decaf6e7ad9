package bridge

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
)

func TestAHoldKeepsItsStartWhileTheJobBeforeItMayLeaveInTime(t *testing.T) {
	t.Parallel()
	for story, test := range map[string]struct {
		change func(*Job)
		kept   bool
	}{
		"is suspended":          {func(j *Job) { j.Suspended, j.Limit, j.End = true, 10*time.Minute, at(1200) }, true},
		"has lost 3 s":          {func(j *Job) { j.End = at(603) }, true},
		"is given another hour": {func(j *Job) { j.End = at(4200) }, false},
	} {
		r := newRig(t, running(1, 600, 0, 1, 2, 3))
		r.commit(partOf(1000, 4), 675)
		r.until(100)
		test.change(r.slurm.job(1))
		if r.until(110); (r.lostStart() == nil) != test.kept {
			t.Errorf("if the job %s, the hold says %v", story, r.lostStart())
		}
	}
}

func TestAPilotsEndIsPutBackOnceItsNodesHaveBooted(t *testing.T) {
	t.Parallel()
	f := atGate(t)
	f.pass(2)
	reserved := f.book.standing[1000].pieces[0].reservedEnd()
	f.slurm.job(f.pilot).End = reserved.Add(93 * time.Second)
	if f.pass(3); f.slurm.job(f.pilot).End != reserved {
		t.Errorf("it ends %v after its reservation", f.slurm.job(f.pilot).End.Sub(reserved))
	}
}

func TestAQueuedPilotLeavesTheOnlyNodeThatItsSiblingCanUse(t *testing.T) {
	t.Parallel()
	r, usable := newRig(t), []string(nil)
	r.slurm.state.Unprivileged, r.slurm.state.Classes = true, []site.Class{{Count: 3, CPUs: 1}, {Count: 1, CPUs: 8}}
	r.slurm.state.Nodes[3].Class = 1
	r.slurm.dislikes = func(s Submission) error {
		usable = append(usable, s.Names)
		return nil
	}
	part := partOf(1000, 1)
	part.Pieces = append(part.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 1, Cpus: 8})
	r.until(20)
	r.quote(part)
	if r.until(25); fmt.Sprint(usable) != "[n[0-2] n3]" {
		t.Errorf("its pilots may have %v", usable)
	}
}

func TestIdleNodesAreOfferedThoughJobsThatSlurmHasNotPlacedCannotUseThem(t *testing.T) {
	t.Parallel()
	const day = 86400
	jobs := []Job{running(1, 3*day, 3)}
	for id := range uint64(9) {
		j := pending(2+id, 1, day, 0)
		j.Start = at(3 * day) // That is past backfill's window, so it shows no nodes.
		jobs = append(jobs, j)
	}
	var wrong error
	if q := newRig(t, jobs...).quote(partOf(1000, 1)); core.Time(q.Estimate) > at(3600) {
		wrong = fmt.Errorf("it is offered a start in %v", core.Time(q.Estimate).Sub(zero))
	}
	knownbug.Expect(t, "T70-3", wrong)
}
