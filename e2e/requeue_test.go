package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/folder"
)

// tellsRestarts prints what it is told of earlier runs. A first run then waits to be stopped.
const tellsRestarts = `echo $TUTTI_ATTEMPT ${SLURM_RESTART_COUNT-none} | tee told-$TUTTI_PIECE
[ -n "$SLURM_RESTART_COUNT" ] || sleep 600`

// restartsOnce follows such a job, which has had a false start, through its first run and a
// real requeue. The files are those to which its scripts print.
func (s *site) restartsOnce(id uint64, files ...string) {
	s.Helper()
	shell := s.slurmShell()
	wantShown := func(restarts int) {
		s.Helper()
		shown, _ := shell(fmt.Sprintf("scontrol show job %d; %s show --json %[1]d", id, must(os.Executable())(s)))
		if !strings.Contains(shown, fmt.Sprint("Restarts=", restarts)) || !strings.Contains(shown, fmt.Sprint(`"restarts":`, restarts)) {
			s.Errorf("want %d restarts in %s", restarts, shown)
		}
	}
	for piece := range files {
		if told := s.read(fmt.Sprint("told-", piece)); told != "1 none" {
			s.Fatalf("piece %d's first run was told %q", piece, told)
		}
	}
	if job := s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING)); job.Attempt < 2 {
		s.Fatalf("there was no false start: %v", job)
	}
	wantShown(0)
	mend := must(s.FailNodes("ash4"))(s)
	s.await(id, "a requeue", func(job *tuttiv1.Job) bool { return job.Summary.State < tuttiv1.State_STATE_RUNNING })
	check(s, mend())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	wantShown(1)
	for _, file := range files {
		// A shell may also say that its command was stopped.
		if got := s.read(file); !strings.HasPrefix(got, "1 none\n") || !strings.HasSuffix(got, "\n2 1") {
			s.Errorf("%s has %q", file, got)
		}
	}
}

func TestAWorkflowWhoseStartWasGivenUpHasNotRunBefore(t *testing.T) {
	t.Parallel()
	for name, hetjob := range map[string]bool{"workflow": false, "hetjob": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			spec, files := s.spec(4, time.Hour, tellsRestarts, tellsRestarts), []string{"out-0", "out-1"}
			for i, piece := range spec.Pieces {
				piece.Script.Hetjob, piece.Script.Output = hetjob, files[i]
			}
			if hetjob {
				files = files[:1]
			}
			id := s.promise(spec, 8*time.Second).Id
			mend := must(s.FailNodes("birch1"))(t)
			s.await(id, "the start to be given up", inState(tuttiv1.State_STATE_WAITING))
			check(t, mend())
			s.restartsOnce(id, files...)
		})
	}
}

// The script's agent gets its order too late, while the job's other agent has begun to stand by.
func TestAJobWhoseScriptCouldNotStartHasNotRunBefore(t *testing.T) {
	t.Parallel()
	for name, array := range map[string]*tuttiv1.Array{"job": nil, "task": {Indices: "7"}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			check(t, os.WriteFile(filepath.Join(s.work, "out"), []byte("another job's output\n"), 0o600))
			spec := s.spec(4, time.Hour, tellsRestarts)
			spec.Array, spec.Pieces[0].Script.Output = array, "out"
			resume := must(s.Pause(folder.Agents(s.Config, ash)[0]))(t)
			id := s.submit(spec).Id
			time.Sleep(core.StartDeadline + time.Second)
			check(t, resume())
			if array != nil {
				id = jobspec.TaskID(id, 0)
			}
			s.restartsOnce(id, "out")
		})
	}
}
