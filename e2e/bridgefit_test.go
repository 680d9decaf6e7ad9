//go:build slurm

package e2e

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
)

func TestBridgeGivesEachPieceItsOwnLimit(t *testing.T) {
	s := newBridgedSite(t, true, "PartitionName=short Nodes=ash3 MaxTime=30", "EnforcePartLimits=ALL")
	spec := s.workflow(stamp, stamp)
	short := s.workflow(stamp+"echo $SLURM_JOB_ID > job; until [ -e enough ]; do sleep 0.1; done", "true").Pieces[0]
	short.Nodes, short.Partition, short.Limit = 1, "short", 600
	spec.Limit, spec.Pieces = 7200, append(spec.Pieces, short)
	id := s.submit(spec).Id
	s.await(id, "the start", func(job *tuttiv1.Job) bool {
		if job.Summary.State == tuttiv1.State_STATE_FAILED {
			t.Fatal(job.Summary.Reason)
		}
		return job.Summary.State == tuttiv1.State_STATE_RUNNING
	})
	job := s.read("job")
	s.eventually("Slurm to have the short piece's own end", func() bool { return s.slurmsEnd(job) < time.Now().Unix()+660 })
	s.touch("enough")
	s.wantJointStart(s.finish(id, tuttiv1.State_STATE_COMPLETED))
}

func TestBridgeRefusesWhatSlurmWouldDenyOrCutShort(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=limits,qos")
	s.addToAccounts(1, "add qos strict MaxWall=2 Flags=DenyOnLimit", "add qos tight MaxTRESMinsPerJob=cpu=3", "add qos roomy MaxTRESMinsPerJob=cpu=5",
		"add account land", "add user "+owner+" account=land qos=normal,strict,tight,roomy")
	for qos, want := range map[string]string{"strict": "QOSMaxWallDurationPerJobLimit", "tight": "beyond its time limit"} {
		if job := s.finish(s.submit(s.charged("true", 1, "", "", qos)).Id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, want) {
			t.Errorf("under %s the reason is %q", qos, job.Summary.Reason)
		}
	}
	s.finish(s.submit(s.charged("true", 1, "", "", "roomy")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeWakesACloudNodeThatSlurmHides(t *testing.T) {
	resume := program(t, "touch $0-called")
	s := newBridgedSite(t, true, slurmlocal.CloudNode, "ResumeProgram="+resume, "SuspendProgram=/bin/true")
	spec := s.workflow(stamp, stamp)
	spec.Pieces[0].Nodes = 4
	id := s.submit(spec).Id
	if job := s.await(id, "an answer", func(job *tuttiv1.Job) bool { return job.Summary.State != tuttiv1.State_STATE_WAITING }); job.Summary.State != tuttiv1.State_STATE_PROMISED {
		t.Fatalf("it is %v", job.Summary)
	}
	s.eventually("Slurm to wake the node", func() bool { return syscall.Access(resume+"-called", syscall.F_OK) == nil })
	s.slurm(ash, "scontrol", "update", "NodeName=ash4", "NodeAddr=127.0.0.1", "NodeHostname=localhost")
	check(t, s.slurms[ash].Wake("ash4"))
	s.wantJointStart(s.finish(id, tuttiv1.State_STATE_COMPLETED))
}
