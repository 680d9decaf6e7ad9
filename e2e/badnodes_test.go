package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// newSiteWithBadNode has an agent for each node, and runs one of ash's under a command, in which $WORK is the scripts' folder.
func newSiteWithBadNode(t *testing.T, agent int, under string) *site {
	t.Parallel()
	s := emptySite(t, 3*time.Minute, t.TempDir())
	s.binary = filepath.Join(t.TempDir(), "tutti")
	under = fmt.Sprintf("export WORK=%q; exec %s", s.work, under)
	if said, err := exec.Command("sh", "-c", under+" true").CombinedOutput(); err != nil {
		t.Skipf("%v: %s", err, said)
	}
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1 $2 $3\" = 'agent ash %[3]d' ]; then %[1]s %[2]q \"$@\"; fi\nexec %[2]q \"$@\"\n", under, must(os.Executable())(t), agent)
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

func (s *site) wantDrained(node, why string) {
	s.Helper()
	if drains := s.drainsOfAsh(); len(drains) != 1 || !strings.HasPrefix(drains[0], node+": ") || !strings.Contains(drains[0], why) {
		s.Errorf("the drains are %q", drains)
	}
}

const withoutMount = `unshare -m sh -c 'mount -t tmpfs none "$WORK" && exec "$@"' -`

func TestANodeThatLacksAMountFailsNoJobAndAWrongPathDrainsNoNode(t *testing.T) {
	s := newSiteWithBadNode(t, 1, withoutMount)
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
	s.wantDrained("ash1", "cannot enter the working folder")
}

func TestANodeThatLacksAMountFailsNoJobWhoseTasksItWasToRun(t *testing.T) {
	s := newSiteWithBadNode(t, 2, withoutMount)
	spec := s.spec(2, time.Minute, "srun true")
	spec.Pieces[0].Script.Dir = filepath.Join(s.work, "run")
	check(t, os.Mkdir(spec.Pieces[0].Script.Dir, 0o700))
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantDrained("ash2", "cannot enter the working folder")
}

// A user has made a folder in the /tmp of every machine but one.
func TestAFolderThatItsOwnerMadeOnMostNodesDrainsNoOther(t *testing.T) {
	// The same disk is mounted there, with other things on it.
	s := newSiteWithBadNode(t, 1, fmt.Sprintf(`unshare -m sh -c 'mount --bind %s "$WORK" && exec "$@"' -`, t.TempDir()))
	spec := s.spec(1, time.Minute, "true")
	spec.Pieces[0].Script.Dir = filepath.Join(s.work, "run")
	check(t, os.Mkdir(spec.Pieces[0].Script.Dir, 0o700))
	if job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 || s.drainsOfAsh() != nil {
		t.Errorf("it took %d attempts, and drained %q", job.Attempt, s.drainsOfAsh())
	}
}

func TestAJobThatRunsOnlyOnceIsNotLostToTheBadNodeThatItFinds(t *testing.T) {
	t.Parallel()
	for _, bad := range []int{1, 2} {
		for _, scripts := range [][]string{{"srun true && echo >>ran"}, {"srun true && echo >>ran", "sleep 1"}} {
			t.Run(fmt.Sprintf("node %d of %d pieces", bad, len(scripts)), func(t *testing.T) {
				s := newSiteWithBadNode(t, bad, withoutMount)
				spec, dir := s.spec(2, time.Minute, scripts...), filepath.Join(s.work, "run")
				spec.Pieces[0].Script.Dir, spec.NoRequeue = dir, true
				check(t, os.Mkdir(dir, 0o700))
				s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
				s.wantDrained(fmt.Sprint("ash", bad), "cannot enter the working folder")
				if runs := len(must(os.ReadFile(filepath.Join(dir, "ran")))(t)); runs != 1 {
					t.Errorf("it ran %d times", runs)
				}
			})
		}
	}
}

const withSlowDisk = "strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=2500ms"

func TestAJobThatRunsOnlyOnceLeavesASlowNodeBeforeItBegins(t *testing.T) {
	s := newSiteWithBadNode(t, 2, withSlowDisk)
	for _, spec := range []*tuttiv1.JobSpec{s.spec(2, time.Minute, "srun true"), s.spec(2, time.Minute, "srun true", "sleep 1")} {
		spec.NoRequeue = true
		s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestAJobThatRunsOnlyOnceWaitsForASlowNodeThatHasNoSpare(t *testing.T) {
	t.Parallel()
	for name, scripts := range map[string][]string{"workflow": {"touch ran", "touch ran"}, "ordinary": {"touch ran"}} {
		t.Run(name, func(t *testing.T) {
			s := newSiteWithBadNode(t, 1, withSlowDisk)
			spec := s.spec(4, time.Minute, scripts...)
			spec.NoRequeue = true
			id := s.submit(spec).Id
			for s.drainsOfAsh() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			s.wantDrained("ash1", "takes over 2s")
			job := must(s.client.Get(s.ctx, id))(t)
			if _, err := os.Stat(filepath.Join(s.work, "ran")); err == nil || jobspec.Finished(job.Summary.State) {
				t.Errorf("it has not waited for the node to mend: %v", job)
			}
		})
	}
}

func TestAWorkflowLeavesANodeWhoseDiskIsTooSlowForItsStarts(t *testing.T) {
	s := newSiteWithBadNode(t, 1, withSlowDisk)
	s.finish(s.submit(s.spec(1, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantDrained("ash1", "takes over 2s")
}

// smallMemory makes a control group of version 1 with little memory, below this process's own.
func smallMemory(t *testing.T) string {
	_, own, _ := strings.Cut(string(must(os.ReadFile("/proc/self/cgroup"))(t)), ":memory:")
	own, _, _ = strings.Cut(own, "\n")
	group, err := os.MkdirTemp("/sys/fs/cgroup/memory"+own, "tutti-test-") //nolint:usetesting // It is a control group.
	if err != nil {
		t.Skip("this needs the right to limit memory:", err)
	}
	t.Cleanup(func() { check(t, os.Remove(group)) })
	check(t, os.WriteFile(filepath.Join(group, "memory.limit_in_bytes"), []byte("150M"), 0))
	check(t, os.WriteFile(filepath.Join(group, "memory.swappiness"), []byte("0"), 0))
	return group
}

func TestAJobThatFillsMemoryDiesAloneAndSaysSo(t *testing.T) {
	// Each of these 120 processes fills 2 MB, and so is smaller than any of Tutti's.
	const hog = `for i in $(seq 120); do (dd if=/dev/zero bs=2M count=1; [ $? != 137 ] || kill -9 $$) | sleep 3 & sleep 0.01; done; wait`
	s := newSiteWithBadNode(t, 1, fmt.Sprintf(`sh -c 'echo $$ >%s/cgroup.procs && exec "$@"' -`, smallMemory(t)))
	agent := s.pids()["ash-agent-1"]
	check(t, os.WriteFile(filepath.Join(s.work, "hog"), []byte(`grep -q tutti-test- /proc/self/cgroup || exit 0; `+hog), 0o600))
	remote := s.spec(1, time.Minute, "true", "srun --het-group 1 sh hog")
	slices.Reverse(remote.Pieces)
	remote.Pieces[0].Script.Hetjob, remote.Pieces[1].Script.Hetjob = true, true
	bystander := s.spec(1, time.Minute, "true", "until [ -e over ]; do sleep 0.1; done")
	bystander.Pieces = bystander.Pieces[1:] // Its agent is on this machine too, outside the limit.
	other := s.submit(bystander).Id
	defer func() {
		check(t, os.WriteFile(filepath.Join(s.work, "over"), nil, 0o600))
		if reason := s.finish(other, tuttiv1.State_STATE_COMPLETED).Summary.Reason; strings.Contains(reason, "memory") {
			t.Errorf("a job that lost no process has the reason %q", reason)
		}
	}()
	for _, spec := range []*tuttiv1.JobSpec{s.spec(1, time.Minute, "sh hog"), s.spec(2, time.Minute, "srun sh hog"), remote} {
		job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED)
		if job.Attempt != 1 || !strings.Contains(job.Summary.Reason, "out of memory") || s.pids()["ash-agent-1"] != agent {
			t.Errorf("the agent went from %d to %d, and the job is %v", agent, s.pids()["ash-agent-1"], job)
		}
	}
}

func TestScriptsGetControlGroupsWhereClone3IsForbidden(t *testing.T) {
	mount, _ := exec.Command("findmnt", "-nfo", "TARGET", "-t", "cgroup2").Output() // Without one, the test is skipped.
	_, own, _ := strings.Cut(string(must(os.ReadFile("/proc/self/cgroup"))(t)), "0::")
	group, err := os.MkdirTemp(cmp.Or(strings.TrimSpace(string(mount)), os.DevNull)+strings.TrimSpace(own), "tutti-test-") //nolint:usetesting // It is a control group.
	if err != nil {
		t.Skip("this needs the right to make a control group:", err)
	}
	t.Cleanup(func() { check(t, os.Remove(group)) })
	check(t, unix.Setxattr(group, "user.delegate", []byte("1"), 0))
	s := newSiteWithBadNode(t, 1, fmt.Sprintf(
		`strace -D -f --seccomp-bpf -o /dev/null -e trace=clone3 -e inject=clone3:error=ENOSYS sh -c 'echo $$ >%s/cgroup.procs && exec "$@"' -`, group))
	s.finish(s.submit(s.spec(1, time.Minute, "grep "+filepath.Base(group)+"/tutti- /proc/self/cgroup")).Id, tuttiv1.State_STATE_COMPLETED)
	if none := must(s.client.Status(s.ctx, "ash"))(t).NoCgroup; none != "ash[2-4]" {
		t.Errorf("the nodes without a control group are given as %q", none)
	}
}
