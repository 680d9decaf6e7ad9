package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// newSiteWithBadNode has an agent for each node, and runs that of ash1 under a command, in which $WORK is the scripts' folder.
func newSiteWithBadNode(t *testing.T, under string) *site {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	s := &site{T: t, ctx: ctx, work: t.TempDir(), binary: filepath.Join(t.TempDir(), "tutti")}
	under = fmt.Sprintf("export WORK=%q; exec %s", s.work, under)
	if said, err := exec.Command("sh", "-c", under+" true").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, said)
	}
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1 $2 $3\" = 'agent ash 1' ]; then %s %[2]q \"$@\"; fi\nexec %[2]q \"$@\"\n", under, must(os.Executable())(t))
	// A file that this process had open for writing could be busy in one of its forks.
	check(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, s.binary, script).Run())
	s.up(strings.Replace(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 1\n[[cluster.nodes]]", 1))
	return s
}

// drainsOfAsh gives each drained set of nodes, with its reason.
func (s *site) drainsOfAsh() (drains []string) {
	for _, set := range must(s.client.Nodes(s.ctx, "ash"))(s).Sets {
		if set.Drained {
			drains = append(drains, set.Names+": "+set.Reason)
		}
	}
	return drains
}

func (s *site) wantBadNodeDrained(why string) {
	s.Helper()
	if drains := s.drainsOfAsh(); len(drains) != 1 || !strings.HasPrefix(drains[0], "ash1: ") || !strings.Contains(drains[0], why) {
		s.Errorf("the drains are %q", drains)
	}
}

func TestANodeThatLacksAMountFailsNoJobAndAWrongPathDrainsNoNode(t *testing.T) {
	s := newSiteWithBadNode(t, `unshare -m sh -c 'mount -t tmpfs none "$WORK" && exec "$@"' -`)
	dir := filepath.Join(s.work, "run")
	check(t, os.Mkdir(dir, 0o700))
	play := func(dir string, want tuttiv1.State) {
		var ids []uint64
		for range 12 {
			spec := s.spec(1, time.Minute, "sleep 0.5")
			spec.Pieces[0].Script.Dir, spec.NoRequeue = dir, true
			ids = append(ids, s.submit(spec).Id)
		}
		for _, id := range ids {
			s.finish(id, want)
		}
	}
	if play(dir+"-misspelt", tuttiv1.State_STATE_FAILED); s.drainsOfAsh() != nil {
		t.Errorf("a wrong path drained %q", s.drainsOfAsh())
	}
	play(dir, tuttiv1.State_STATE_COMPLETED)
	s.wantBadNodeDrained("cannot enter the working folder")
}

func TestAWorkflowLeavesANodeWhoseDiskIsTooSlowForItsStarts(t *testing.T) {
	s := newSiteWithBadNode(t, "strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=2500ms")
	s.finish(s.submit(s.spec(1, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantBadNodeDrained("takes over 2s")
}
