package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// newSiteWithPrograms gives each cluster of a site file some keys. Each program is a script of that name, which runs in the scripts' folder.
func newSiteWithPrograms(t *testing.T, text, keys string, programs map[string]string) *site {
	t.Parallel()
	s := emptySite(t, 3*time.Minute, t.TempDir())
	for name, script := range programs {
		path := filepath.Join(s.work, name)
		// A file that this process had open for writing could be busy in one of its forks.
		check(t, exec.Command("sh", "-c", `printf '#!/bin/sh\ncd %s\n%s\n' "$1" "$2" > "$0" && chmod 755 "$0"`, path, s.work, script).Run())
		keys += fmt.Sprintf("\n%s = %q", name, path)
	}
	s.up(strings.ReplaceAll(text, "[[cluster.nodes]]", keys+"\n[[cluster.nodes]]"))
	return s
}

func (s *site) awaitDrains(want ...string) {
	s.Helper()
	s.eventually(fmt.Sprintf("the drains %q", want), func() bool { return slices.Equal(s.drainsOfAsh(), want) })
}

func (s *site) remove(name string) { check(s, os.Remove(filepath.Join(s.work, name))) }

func TestASickNodeIsOutUntilItPassesItsHealthCheck(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, `health_interval = "1s"`, map[string]string{
		"health": `[ ! -e sick.$SLURMD_NODENAME ] || { echo "ERROR: /scratch is not mounted" >&2; exit 1; }`,
	})
	const why = "its health check failed: ERROR: /scratch is not mounted (exit code 1)"
	s.touch("sick.ash1")
	s.touch("sick.ash2")
	s.awaitDrains("ash[1-2]: " + why)
	if listed, _ := s.slurmShell()("sinfo -R"); !strings.Contains(listed, why) {
		t.Errorf("sinfo gave %q", listed)
	}
	if job := s.finish(s.submit(s.spec(2, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED); job.Runs[0].Nodes != "ash[3-4]" {
		t.Errorf("the job ran on %s", job.Runs[0].Nodes)
	}
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash2", Reason: "a new cable"}))
	s.remove("sick.ash2")
	s.remove("sick.ash1")
	s.awaitDrains("ash2: a new cable")
}

func TestANodeGetsNoJobBeforeItsFirstHealthCheck(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"health": `[ $SLURMD_NODENAME != ash1 ] || { sleep 4; exit 1; }`})
	if job := s.finish(s.submit(s.spec(3, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED); job.Runs[0].Nodes != "ash[2-4]" {
		t.Errorf("the job ran on %s", job.Runs[0].Nodes)
	}
}

func TestAJobRunsAgainOnceItsMachineIsSwitchedOff(t *testing.T) {
	s := newSiteWithPrograms(t, machines("5s"), "", map[string]string{
		"power_off": `echo $1 $TUTTI_CLUSTER > asked; until [ -e off ]; do sleep 0.1; done`,
	})
	id := s.submit(s.spec(2, 4*time.Hour, signs+"[ $TUTTI_ATTEMPT = 2 ] || exec sleep 600")).Id
	lost := s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(s.Isolate(lost.agent))(s)
	if asked := s.read("asked"); asked != lost.node+" ash" {
		t.Fatalf("%s is cut off, and power_off was told %q", lost.node, asked)
	}
	s.awaitDrains(lost.node + ": it fell silent, and is being switched off")
	must(s.Kill(lost.agent))(s)
	lost.pids.signal(syscall.SIGKILL)
	if s.ranAgain() {
		t.Fatal("it ran again before power_off had ended")
	}
	s.touch("off")
	off := time.Now()
	s.read("at.0.2")
	s.within("the second run", off, time.Now(), aloneLimit)
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.awaitDrains(lost.node + ": it fell silent, and was switched off")
}
