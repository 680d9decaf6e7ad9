package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

func (s *site) drained() []*tuttiv1.NodeSet {
	sets := must(s.client.Nodes(s.ctx, "ash"))(s).Sets
	return slices.DeleteFunc(sets, func(set *tuttiv1.NodeSet) bool { return !set.Drained })
}

func TestANodeThatCannotLaunchIsDrainedAndFailsNoJob(t *testing.T) {
	s := newSite(t)
	sick := s.Folder.Process(s.Config, folder.Agents(s.Config, ash)[0]).Data()
	check(t, os.Remove(sick))
	array := s.spec(1, time.Minute, "true")
	array.Array, array.NoRequeue = &tuttiv1.Array{Indices: "1-40"}, true
	for _, job := range []*tuttiv1.Summary{s.submit(s.spec(2, time.Minute, "true", "true")), s.submit(array)} {
		s.finish(job.Id, tuttiv1.State_STATE_COMPLETED)
	}
	if sets := s.drained(); len(sets) != 1 || sets[0].Names != "ash[1-2]" || !strings.Contains(sets[0].Reason, "cannot write in "+sick) {
		t.Errorf("the drained nodes are %v", sets)
	}
	check(t, os.Mkdir(sick, 0o700))
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash[1-2]", Resume: true}))
	s.finish(s.submit(s.spec(4, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
}

func heldAfterTries(job *tuttiv1.Job) bool {
	return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
}

func TestAJobThatKillsItsOwnNodeIsHeldAndGetsFreshTriesAtEachRelease(t *testing.T) {
	s := newSite(t)
	// A task's parent is its supervisor, whose parent stands by for the script.
	id := s.submit(s.stepSpec(time.Minute, `echo >>runs; srun -w ash4 sh -c 'kill $(cut -d" " -f4 /proc/$PPID/stat)'; sleep 50`)).Id
	for round := 1; round <= 2; round++ {
		job := s.await(id, "the hold", heldAfterTries)
		if runs := len(must(os.ReadFile(filepath.Join(s.work, "runs")))(t)); runs != round*lobby.MaxTries || !strings.Contains(job.Summary.Reason, "was killed") {
			t.Fatalf("after %d runs it is %v", runs, job)
		}
		must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(false)}))(t)
	}
	if sets := s.drained(); len(sets) > 0 {
		t.Errorf("the job has drained %v", sets)
	}
}

func TestAWorkflowWhoseOutputHangsIsHeldAndTheQueueAnswers(t *testing.T) {
	s := newSite(t)
	hung := filepath.Join(s.work, "hung")
	check(t, syscall.Mkfifo(hung, 0o600))
	spec := s.spec(4, time.Minute, "[ -f hung ] || sleep 50", "true")
	spec.Pieces[1].Script.Output = "hung"
	id, shell := s.submit(spec).Id, s.slurmShell()
	s.eventually("the hold", func() bool {
		listing, code := shell("timeout 10 squeue -h -o %r")
		if code != 0 {
			t.Fatalf("squeue exited with %d", code)
		}
		return strings.Contains(listing, "JobHoldMaxRequeue")
	})
	if job := s.await(id, "the hold", heldAfterTries); !strings.Contains(job.Summary.Reason, "opening the output file took too long") || strings.Contains(job.Summary.Reason, hung) {
		t.Errorf("the reason is %q", job.Summary.Reason)
	}
	check(t, os.Remove(hung))
	s.touch("hung")
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(false)}))(t)
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestStoppingTheSiteUsesUpNoTries(t *testing.T) {
	s := newSite(t)
	const script = "exec sleep 600"
	var ids []uint64
	for _, spec := range []*tuttiv1.JobSpec{s.spec(1, time.Hour, script), s.spec(1, time.Hour, script, script)} {
		ids = append(ids, s.submit(spec).Id)
	}
	for stops := range lobby.MaxTries + 1 {
		if stops > 0 {
			check(t, s.Down())
			s.Site = must(launch.Up(s.ctx, launch.Options{Dir: string(s.Folder), Test: true}))(t)
		}
		for _, id := range ids {
			job := s.await(id, "the next run", func(job *tuttiv1.Job) bool {
				return heldAfterTries(job) || job.Summary.State == tuttiv1.State_STATE_RUNNING && jobspec.Restarts(job.Attempt, job.FalseStarts) >= uint32(stops)
			})
			if heldAfterTries(job) {
				t.Errorf("after %d stops: %v", stops, job)
			}
		}
	}
}
