//go:build slurm

package e2e

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/text/hostlist"
)

func TestBridgeLetsAnOwnerLookInside(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(untilEnd+"; echo last words", untilEnd)
	spec.Pieces[0].Script.Output = "log"
	job := s.running(spec)
	id, nodes := job.Summary.Id, must(hostlist.Expand(job.Runs[0].Nodes))(t)
	s.wantFrom(s.visitor("exec", id, "--", "sh", "-c", "echo $(id -un) $TUTTI_JOB_ID; exit 4"), 4, fmt.Sprintln(owner, id))
	s.wantFrom(s.visitor("exec", id, "--node", nodes[1], "--", "true"), 1, "reach the others from there with srun")
	if out, code := s.slurmShell()(fmt.Sprintf("srun --jobid %d --overlap -N2 printenv SLURMD_NODENAME | sort", id)); out != nodes[0]+"\n"+nodes[1]+"\n" || code != 0 {
		t.Errorf("srun exited with %d and said %q", code, out)
	}
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantFrom(s.apart(s.visitor("output", "--only-piece", 0, id)), 0, "last words\n")
}
