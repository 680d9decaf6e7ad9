//go:build slurm

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/internal/lab/trace"
)

func TestBridgeThatBootsWithNoClockHoldsNoNodes(t *testing.T) {
	s := newBridgedSite(t, true)
	s.promise(s.workflow("true", "true"), 4*time.Minute)
	s.reservation()
	replicas := must(s.Select(s.ctx, ash, trace.AllReplicas, 0))(t)
	s.kill(parent, trace.AllReplicas)
	s.kill(birch, trace.AllReplicas)
	boot, down := must(s.Reboot(replicas...))(t), time.Now()
	check(t, os.Remove(filepath.Join(string(s.Folder), "clock-confirmed")))
	must(s.Skew(72*time.Hour, replicas...))(t)
	check(t, boot())
	s.within("freeing the nodes", down, s.nothingLeft(), aloneLimit)
	if said, _ := s.slurmShell()(must(os.Executable())(t) + " clusters 2>&1"); !strings.Contains(said, "tutti confirm-clock") {
		t.Errorf("the bridge does not wait for its clock: %s", said)
	}
}
