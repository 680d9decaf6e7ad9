//go:build slurm

package e2e

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

func TestBridgeWorksUnderSettingsThatAPlainJobRunsUnder(t *testing.T) {
	s := newBridgedSite(t, true, "PrivateData=nodes,partitions", "EnforcePartLimits=ALL")
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "MaxNodes=2")
	spec := s.spec(1, 3*time.Minute, "echo $TUTTI_LEADS > leads", "true")
	spec.User = owner
	spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: "ash", Nodes: 2, Script: spec.Pieces[1].Script})
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	if leads := s.read("leads"); leads != "127.0.0.1,127.0.0.1,127.0.0.1" {
		t.Errorf("the leads are %q", leads)
	}
}

func TestBridgeHasAReaperUnderAMemoryCap(t *testing.T) {
	s := newBridgedSite(t, true, "SelectTypeParameters=CR_Core_Memory", "EnforcePartLimits=ALL", "MaxMemPerNode=50")
	id := s.submit(s.workflow("while [ ! -e enough ]; do sleep 0.1; done", "true")).Id
	s.awaitReaper()
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeGivesAPieceNoneOfItsOwnLimits(t *testing.T) {
	s := newBridgedSite(t, true)
	for _, process := range s.Usage() {
		if process.Addr.Group == ash {
			check(t, unix.Prlimit(process.PID, unix.RLIMIT_MEMLOCK, &unix.Rlimit{Cur: 7 << 10, Max: 7 << 10}, nil))
		}
	}
	s.finish(s.submit(s.workflow("ulimit -l > limit", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	if limit := s.read("limit"); limit == "7" {
		t.Error("the script has the bridge's limit on locked memory")
	}
}

func TestBridgeStartsAgainWhileItsPartitionIsClosed(t *testing.T) {
	s := newBridgedSite(t, true)
	script := counted + "while [ ! -e enough ]; do sleep 0.1; done"
	id := s.submit(s.workflow(script, script)).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "State=DOWN")
	check(t, s.kill(ash, trace.AllReplicas)())
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}

func TestBridgeNeedsNoJobOfRoots(t *testing.T) {
	s := newBridgedSite(t, true, "DisableRootJobs=YES")
	pulse := func() string { return s.slurm(ash, "strigger", "--get") }
	s.wantJointStart(s.finish(s.submit(s.workflow(stamp, stamp)).Id, tuttiv1.State_STATE_COMPLETED))
	s.promise(s.workflow("true", "true"), 4*time.Minute)
	s.eventually("the reaper", func() bool { return strings.Contains(pulse(), "watched") })
	s.reservation()
	killed := time.Now()
	s.kill(ash, trace.AllReplicas)
	s.within("the release", killed, s.nothingLeft(), aloneLimit)
	s.eventually("the pulse to go", func() bool { return !strings.Contains(pulse(), "pulse") })
}
