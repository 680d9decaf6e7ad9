//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
)

const ownBirch = "[[cluster]]\nname = 'birch'\n[[cluster.nodes]]\nnames = 'birch[1-2]'\ncpus = 1\nmemory = '1G'\n"

func TestBridgePreemptsForAnUrgentWorkflowBesideAFullTuttiCluster(t *testing.T) {
	t.Parallel()
	for by, settings := range map[string][]string{
		"partition": {
			"PreemptType=preempt/partition_prio", "PartitionName=now Nodes=ALL PriorityTier=9",
			"PartitionName=low Nodes=ALL GraceTime=5", "PartitionName=safe Nodes=ALL PreemptMode=OFF",
		},
		"qos": {slurmlocal.Accounting, "AccountingStorageEnforce=limits,qos", "PreemptType=preempt/qos"},
	} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			s := emptyBridgedSite(t)
			s.slurms[ash] = startSlurm(t, "ash", append(settings, "PreemptMode=REQUEUE", "KillWait=3")...)
			if by == "qos" {
				s.addToAccounts(1, "add qos low GraceTime=5", "add qos safe", "add qos now Preempt=low", "add account beamline",
					"add user "+owner+" account=beamline qos=normal,low,safe,now")
			}
			s.up(fmt.Sprintf("name = 'bridged'\n%surgent_%s = 'now'\n%s", s.table(ash), by, ownBirch+beamline))
			s.preemptBy(by)
		})
	}
}

// preemptBy fills both clusters, and then runs an urgent workflow. Slurm's victim that is to stay is the one that would lose the least.
func (s *bridgedSite) preemptBy(flag string) {
	fill := func(class, name, onTerm string) string {
		script := fmt.Sprintf(`trap : TERM; srun sh -c 'trap "date +%%s.%%N >> told-%[1]s; %[2]s" TERM; echo > up-%[1]s; while :; do sleep 0.1; done'`, name, onTerm)
		id := s.slurm(ash, "sbatch", "--parsable", "--uid="+owner, "--"+flag+"="+class, "--time=60", "--chdir="+s.work, "--output=/dev/null", "--wrap="+script)
		s.read("up-" + name)
		return id
	}
	fill("low", "prompt", "exit 1")
	stubborn, bystander := fill("low", "stubborn", ":"), fill("safe", "bystander", ":")
	own := s.workflow("", `[ -e told-own ] && exit; trap 'date +%s.%N > told-own; exit 1' TERM; echo > up-own; while :; do sleep 0.1; done`)
	own.Pieces, own.Preemptible, own.Limit = own.Pieces[1:], true, 3600
	victim := s.submit(own).Id
	s.read("up-own")

	spec := s.workflow(stamp+"echo $SLURM_JOB_PARTITION $SLURM_JOB_QOS > as; squeue -h -t R,CG -w $SLURM_JOB_NODELIST | wc -l > jobs", stamp)
	spec.Urgent, spec.Account = true, "beamline"
	id := s.submit(spec).Id
	s.wantFirstStartKept(id)
	job := must(s.client.Get(s.ctx, id))(s)
	s.startedWithin(job, 90*time.Second)
	for _, name := range []string{"prompt", "stubborn", "own"} {
		var told float64
		must(fmt.Sscan(s.read("told-"+name), &told))(s)
		s.Logf("%s was told after %.1f s, and the start was after %.1f s", name, told-job.Summary.Submitted, job.Summary.Start-job.Summary.Submitted)
		if told < job.Summary.Submitted+6 {
			s.Errorf("%s was told to stop before Slurm had surely saved the hold", name)
		}
	}
	_, err := os.Stat(filepath.Join(s.work, "told-bystander"))
	states := s.slurm(ash, "squeue", "--noheader", "--sort=i", "--format=%T", "--jobs="+stubborn+","+bystander)
	if as, jobs := s.read("as"), s.read("jobs"); err == nil || states != "PENDING\nRUNNING" || !strings.Contains(as, "now") || jobs != "1" {
		s.Errorf("it ran as %q, one of %s jobs on its nodes, and left a victim and the bystander %q (%v)", as, jobs, states, err)
	}
	s.finish(victim, tuttiv1.State_STATE_COMPLETED)
	s.nothingLeft()
}
