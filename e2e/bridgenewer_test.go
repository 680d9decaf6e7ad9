//go:build slurm

package e2e

import (
	"os"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/server/launch"
)

// These tests are of what later versions of Slurm do differently. .ci/on-debian runs them with such a one.

func skipBeforeSlurm(t *testing.T, version string) {
	if slurmlocal.Version() < version {
		t.Skipf("this needs Slurm %s or later", version)
	}
}

func TestBridgesGuardsHoldUpNoStepThatFillsItsNodes(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.SharedNodes)
	id := s.submit(s.workflow("srun --immediate=30 --cpus-per-task=2 echo task | wc -l > tasks", "true")).Id
	if s.finish(id, tuttiv1.State_STATE_COMPLETED); s.read("tasks") != "4" {
		t.Errorf("two nodes of four CPUs ran %s tasks", s.read("tasks"))
	}
}

func TestBridgeKeepsAStartThoughSlurmRequeuesAPilotAfterItsProlog(t *testing.T) {
	skipBeforeSlurm(t, "24.11")
	prolog := program(t, `[ ! -e $0-$SLURMD_NODENAME ]`)
	check(t, os.WriteFile(prolog+"-ash1", nil, 0o644))
	s := newBridgedSite(t, true, "Prolog="+prolog, "PrologFlags=ForceRequeueOnFail")
	s.wantFirstStartKept(s.submit(s.workflow(stamp+"echo $SLURM_JOB_NODELIST > nodes", stamp)).Id)
	if nodes := s.read("nodes"); nodes != "ash[2-3]" {
		t.Errorf("it ran on %s", nodes)
	}
	s.nothingLeft()
}

func TestBridgeNamesAPartitionThatGivesEachJobAWholeBlock(t *testing.T) {
	skipBeforeSlurm(t, "24.05")
	t.Parallel()
	text := "name = 'x'\n" + startSlurm(t, "ash", "PartitionName=blocks Nodes=ALL ExclusiveTopo=YES").SiteTable() + "partition = 'blocks'\n"
	_, err := launch.Up(t.Context(), launch.Options{Dir: t.TempDir(), SiteFile: writeFile(t, "site.toml", text), Test: true})
	if err == nil || !strings.Contains(err.Error(), "ExclusiveTopo") {
		t.Errorf("it was told %v", err)
	}
}
