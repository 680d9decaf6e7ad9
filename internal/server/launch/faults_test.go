package launch_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/server/launch"
)

func TestJobsSurviveEachFaultOfTheLeader(t *testing.T) {
	for _, fault := range []string{"kill", "pause", "isolate", "wipe", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			r := testSite(t)
			check(t, r.SaveDisks())
			ids := []uint64{r.submit(job("a", 1))}
			old := must(r.Select(r.ctx, 1, "leader", 0))
			undo := must(r.Apply(fault, 0, old...))
			ids = append(ids, r.submit(job("a", 1)))
			if leader := must(r.Leader(r.ctx, 1)); leader == old[0] {
				t.Fatalf("%+v still leads", leader)
			}
			check(t, undo())
			check(t, r.AwaitReady(r.ctx))
			// With another replica gone, the one that returned is needed for a majority.
			other := old[0]
			other.Replica = other.Replica%3 + 1
			must(r.Kill(other))
			for _, id := range append(ids, r.submit(job("a", 1))) {
				_, err := r.api.Get(r.ctx, id)
				check(t, err)
			}
		})
	}
}

func TestIsolatedClusterWorksOnInSilence(t *testing.T) {
	r := testSite(t)
	spec := job("a", 4)
	spec.Runtime = new(1.0)
	r.submit(spec)
	second := r.submit(spec)
	undo := must(r.Isolate(must(r.Select(r.ctx, 1, "cluster", 0))...))
	brief, cancel := context.WithTimeout(r.ctx, 300*time.Millisecond)
	defer cancel()
	if _, err := r.api.Get(brief, second); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a client got %v", err)
	}
	r.eventually("the second job ends", func() bool {
		return slices.ContainsFunc(must(r.Witnesses()), func(w *wire.Witness) bool {
			return w.Job == second && w.Kind == wire.Witness_KIND_RUN_ENDED
		})
	})
	check(t, undo())
	if got := must(r.api.Wait(r.ctx, second)).Summary.State; got != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("it ended as %v", got)
	}
}

func TestFailedNodesOverlapAndOutlastARestart(t *testing.T) {
	r := testSite(t)
	awaitDown := func(n int32) {
		t.Helper()
		r.eventually("the right nodes are down", func() bool { return r.status().Classes[0].Down == n })
	}
	first, second := must(r.FailNodes("a1", "a3")), must(r.FailNodes("a1", "a4"))
	awaitDown(3)
	check(t, first())
	awaitDown(2)
	restart := must(r.Kill(must(r.Select(r.ctx, 1, "agent", 0))...))
	awaitDown(3)
	check(t, restart())
	awaitDown(2)
	check(t, second())
	awaitDown(0)
	if _, err := r.FailNodes("a5"); err == nil {
		t.Error("a node that the site lacks was failed")
	}
}

func TestSkewIsNamed(t *testing.T) {
	r := testSite(t)
	must(r.Skew(5*time.Minute, must(r.Select(r.ctx, 1, "leader", 0))...))
	r.eventually("a warning names the clock", func() bool {
		return strings.Contains(strings.Join(r.status().Warnings, " "), "clock")
	})
}

func TestUsageAndOverlappingKills(t *testing.T) {
	r := testSite(t)
	agent := must(r.Select(r.ctx, 1, "agent", 1))[0]
	usage := func() launch.Usage {
		return r.Usage()[slices.Index(r.Addrs(), agent)]
	}
	before := usage()
	first, second := must(r.Kill(agent)), must(r.Kill(agent))
	check(t, first())
	check(t, first())
	if u := usage(); u.PID != 0 || alive(before.PID) || u.CPU < before.CPU || u.PeakMemory < before.PeakMemory || u.PeakMemory == 0 {
		t.Errorf("%+v became %+v", before, u)
	}
	check(t, second())
	if !alive(usage().PID) {
		t.Error("it did not return")
	}
}

// TestReplicaOutlivesADiskThatFailsWrites forbids the only replica of the parent
// to grow any file, and then lets it again.
func TestReplicaOutlivesADiskThatFailsWrites(t *testing.T) {
	t.Parallel()
	r := up(t, launch.Options{Dir: t.TempDir(), SiteFile: siteFile(t, smallSite), Attached: true})
	workflow := job("a", 1)
	workflow.Pieces = append(workflow.Pieces, workflow.Pieces[0])
	saved := r.submit(workflow)
	pid := r.Usage()[slices.Index(r.Addrs(), core.Addr{Replica: 1})].PID
	var limit unix.Rlimit
	check(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit))
	check(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil))
	r.eventually("a submission is told the cause", func() bool {
		brief, cancel := context.WithTimeout(r.ctx, time.Second)
		defer cancel()
		_, err := r.api.Submit(brief, workflow)
		if err == nil {
			t.Fatal("a workflow was taken without a disk")
		}
		return strings.Contains(err.Error(), "parent-replica-1 is out of service") && strings.Contains(err.Error(), "file too large")
	})
	check(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil))
	r.submit(workflow)
	must(r.api.Get(r.ctx, saved))
	check(t, r.Crashes())
}

func TestCrashIsReported(t *testing.T) {
	t.Parallel()
	r := up(t, launch.Options{Dir: t.TempDir(), SiteFile: siteFile(t, smallSite), Test: true})
	check(t, must(os.FindProcess(r.Usage()[slices.Index(r.Addrs(), core.Addr{Replica: 1})].PID)).Kill())
	if err := r.AwaitReady(r.ctx); err == nil || !strings.Contains(err.Error(), "parent-replica-1 ended (signal: killed)") {
		t.Errorf("got %v", err)
	}
}

// cutPower stops every replica. After their boot, no kernel or admin vouches for their clocks.
func cutPower(t *testing.T, r *rig) (replicas []core.Addr, boot launch.Undo) {
	t.Helper()
	replicas = slices.DeleteFunc(r.Addrs(), func(a core.Addr) bool { return a.Replica == 0 })
	boot = must(r.Reboot(replicas...))
	check(t, os.Remove(filepath.Join(string(r.Folder), "clock-confirmed")))
	// No kernel vouches for a skewed clock.
	must(r.Skew(time.Nanosecond, replicas...))
	return replicas, boot
}

func TestASiteThatBootsWithUncheckedClocksTakesNoJobUntilAnAdminConfirmsThem(t *testing.T) {
	r := testSite(t)
	first := r.submit(job("a", 1))
	replicas, boot := cutPower(t, r)
	mend := must(r.Skew(24*time.Hour, replicas...))
	check(t, boot())
	r.eventually("a submission is refused for the clocks", func() bool {
		brief, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		defer cancel()
		taken, err := r.api.Submit(brief, job("a", 1))
		if err == nil {
			t.Fatalf("it took %v", taken)
		}
		return strings.Contains(err.Error(), "tutti confirm-clock")
	})
	// Whichever replica a command tries last, it must give the cause.
	for i, verb := range []string{"queue", "clusters", "nodes", "queue", "history", "queue"} {
		if _, said := tutti(verb, "--timeout", fmt.Sprintf("1.%ds", i), "--dir", string(r.Folder)); !strings.Contains(said, "tutti confirm-clock") {
			t.Errorf("%s said %s", verb, said)
		}
	}
	check(t, mend())
	if code, said := tutti("confirm-clock", "--dir", string(r.Folder)); code != 0 {
		t.Fatal(said)
	}
	got := must(r.api.Get(r.ctx, r.submit(job("a", 1)))).Summary
	if got.Id != first+core.MaxGroups || got.Submitted > float64(time.Now().Unix()+60) {
		t.Errorf("the next job is %v", got)
	}
}

func TestASiteWithNoTimeServerBootsUnaided(t *testing.T) {
	r := testSite(t)
	first := r.submit(job("a", 1))
	_, boot := cutPower(t, r)
	check(t, boot())
	must(r.api.Get(r.ctx, first))
	r.submit(job("a", 1))
}
