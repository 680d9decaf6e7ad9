package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// stubbornTasks leave their process ids in a file, and only SIGKILL can end them.
const stubbornTasks = `srun sh -c "trap '' TERM; echo \$\$ >>pids; exec sleep 600"`

// noneLeft is a script that fails if any of those is alive.
var noneLeft = noneLeftOf("pids") + " || exit 1"

// otherAgent is the one of ash that has no script when a job takes the whole cluster.
func (s *site) otherAgent() core.Addr { return folder.Agents(s.Config, ash)[1] }

func TestEachTaskRunsOnceWhateverFails(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.stepSpec(time.Hour, `i=0; until [ -e end ]; do
		srun -n8 sh -c 'echo $SLURM_STEP_ID.$SLURM_PROCID | tee -a ran' >>heard || exit; i=$((i + 1)); echo $i >>steps; done`)).Id
	progress := func() { s.words("steps", len(s.words("steps", 1))+2) }
	// The first leader dies as the shares start, and before or after it has told the script of them.
	check(t, s.kill(ash, trace.Leader)())
	progress()
	agents := folder.Agents(s.Config, ash)
	for _, fault := range []func(...core.Addr) (launch.Undo, error){s.Kill, s.Pause, s.Isolate} {
		for _, victims := range [][]core.Addr{agents[:1], agents[1:], must(s.Select(s.ctx, ash, trace.WholeCluster, 0))(t)} {
			undo := must(fault(victims...))(t)
			progress()
			check(t, undo())
			check(t, s.AwaitReady(s.ctx))
		}
	}
	s.touch("end")
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	var want []string
	for task := range 8 * len(s.words("steps", 1)) {
		want = append(want, fmt.Sprint(task/8, ".", task%8))
	}
	slices.Sort(want)
	for _, name := range []string{"ran", "heard"} {
		if got := slices.Sorted(strings.FieldsSeq(s.read(name))); !slices.Equal(got, want) {
			t.Errorf("in attempt %d, %s has %d tasks, want %d:\n%s", job.Attempt, name, len(got), len(want), s.outputOf(job))
		}
	}
}

func TestNodesAreNotReusedUntilTasksAreGone(t *testing.T) {
	s := newSite(t)
	for script, state := range map[string]tuttiv1.State{
		stubbornTasks: tuttiv1.State_STATE_CANCELLED,
		stubbornTasks + " & until [ -e end ]; do sleep 0.1; done": tuttiv1.State_STATE_COMPLETED,
	} {
		s.work = t.TempDir()
		id := s.submit(s.stepSpec(time.Hour, script)).Id
		s.tasks("pids", 4)
		next := s.submit(s.spec(4, time.Minute, noneLeft)).Id
		restart := must(s.Kill(s.otherAgent()))(t)
		if s.touch("end"); state == tuttiv1.State_STATE_CANCELLED {
			must(s.client.Cancel(s.ctx, id))(t)
		}
		check(t, restart())
		s.finish(id, state)
		s.finish(next, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestTasksDieWithTheirCaller(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.stepSpec(time.Hour, stubbornTasks+" & echo $! >caller; until [ -e end ]; do sleep 0.1; done")).Id
	tasks := s.tasks("pids", 4)
	resume := must(s.Pause(folder.Agents(s.Config, ash)...))(t)
	check(t, syscall.Kill(must(strconv.Atoi(s.read("caller")))(t), syscall.SIGKILL))
	s.within("the death of the tasks", time.Now(), s.deathOf(tasks), toldLimit)
	check(t, resume())
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

// The script and its srun are stopped, so that only the other agent's watchdog can end its tasks.
func TestTasksDieAtTheLimitWithTheirAgentPaused(t *testing.T) {
	s := newSite(t)
	const limit = 10 * time.Second
	id := s.submit(s.stepSpec(limit, stubbornTasks+" & echo $! $PPID >above; wait")).Id
	tasks, began := s.tasks("pids", 4), time.Now()
	tasks = slices.DeleteFunc(tasks, func(task process) bool {
		var env string
		s.eventually("a task's environment, which is empty during exec", func() bool {
			env = string(must(os.ReadFile(fmt.Sprint("/proc/", task.pid, "/environ")))(t))
			return strings.Contains(env, "TUTTI_NODE=")
		})
		return strings.Contains(env, "TUTTI_NODE=ash1") || strings.Contains(env, "TUTTI_NODE=ash2")
	})
	resume := must(s.Pause(s.otherAgent()))(t)
	above := s.tasks("above", 2)
	for _, p := range above {
		check(t, syscall.Kill(p.pid, syscall.SIGSTOP))
	}
	died := s.deathOf(tasks)
	check(t, syscall.Kill(above[1].pid, syscall.SIGCONT))
	s.within("the death of the tasks", began, died, limit+toldLimit)
	check(t, resume())
	s.finish(id, tuttiv1.State_STATE_TIMEOUT)
}

func TestTasksOfALonePieceDieWithItsLease(t *testing.T) {
	s := newSite(t)
	promise := s.promise(s.stepSpec(10*time.Minute, "[ $TUTTI_ATTEMPT = 1 ] || { "+noneLeft+"; exit; }; "+stubbornTasks, "true"), 4*time.Second)
	s.awaitGo()
	restart := s.kill(birch, trace.WholeCluster)
	tasks := s.tasks("pids", 4)
	resume := must(s.Pause(folder.Agents(s.Config, ash)...))(t)
	s.within("the death of the lone tasks", timeOf(promise.Start), s.deathOf(tasks), aloneLimit)
	check(t, resume())
	check(t, restart())
	s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED)
}

// A task that is stopped may exit with 0, and its agent may be slow to tell of the
// failure. The script must not go on as if the task's work were done.
func TestAJobThatLosesATasksNodeIsRequeued(t *testing.T) {
	s := newSite(t)
	for _, sig := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		s.work = t.TempDir()
		id := s.submit(s.stepSpec(time.Hour, `[ $TUTTI_ATTEMPT = 1 ] || exit 0
			srun -w ash4 sh -c 'trap "exit 0" TERM; echo $$ $(cut -d" " -f6 /proc/$$/stat) >pids; sleep 600 & wait'; touch wrong`)).Id
		task := s.tasks("pids", 2)
		resume := must(s.Pause(s.otherAgent()))(t)
		watchdog := task[1].pid // It leads the task's session.
		check(t, syscall.Kill(watchdog, sig))
		s.deathOf(task)
		time.Sleep(time.Second)
		check(t, resume())
		job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
		if _, err := os.Stat(s.work + "/wrong"); err == nil || job.Attempt != 2 {
			t.Errorf("after %v the script went on, or was not run again: %v", sig, job)
		}
	}
}

func TestAScriptKnowsOfANodeThatWasSwappedAfterGo(t *testing.T) {
	s := newSite(t)
	spec := s.stepSpec(time.Hour, `echo $TUTTI_NODES; srun printenv TUTTI_NODE | sort | xargs`, "true")
	spec.Pieces[0].Nodes = 3
	// Which node is left over would otherwise depend on which agent connected first.
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash4", Reason: "spare"}))
	promise := s.promise(spec, 4*time.Second)
	if nodes := s.await(promise.Id, "go", armed).Runs[0].Nodes; nodes != "ash[1-3]" {
		t.Fatalf("the piece has %s", nodes)
	}
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash4", Resume: true}))
	s.awaitGo()
	time.Sleep(time.Until(timeOf(promise.Start)) - 1500*time.Millisecond)
	must(s.FailNodes("ash3"))(t)
	if got, want := s.outputOf(s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED)), "ash[1-2,4]\nash1 ash2 ash4"; got != want {
		t.Errorf("the script printed %q, want %q", got, want)
	}
}

// The script's agent hears of the other's endpoint from a leader that did not start the job.
func TestAStepWaitsForNodesThatStartAcrossAFailover(t *testing.T) {
	s := newSite(t)
	promise := s.promise(s.stepSpec(time.Hour, `echo >up; srun printenv TUTTI_NODE | sort | xargs`, "true"), 4*time.Second)
	s.awaitGo()
	time.Sleep(time.Until(timeOf(promise.Start)) - time.Second)
	restart := s.kill(ash, trace.AllReplicas)
	s.read("up")
	check(t, restart())
	job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED)
	if got := s.outputOf(job); got != "ash1 ash2 ash3 ash4" || job.Attempt != 1 {
		t.Errorf("attempt %d printed %q", job.Attempt, got)
	}
}

// Each job leaves tasks behind that hold a lock on their node until they are killed.
func TestNoNodeHasTwoJobsTasksUnderLoadAndFaults(t *testing.T) {
	s := newSite(t)
	const jobs = 60
	var ids []uint64
	spec := s.stepSpec(time.Hour, `id=$TUTTI_JOB_ID.$TUTTI_ATTEMPT; export id; touch $id
		srun sh -c 'exec 9>$TUTTI_NODE; flock -n 9 || touch clash; trap "sleep 0.1; exit" TERM; echo $TUTTI_RANK >>$id; sleep 600 & wait' &
		until [ $(wc -l <$id) -ge $SLURM_NNODES ]; do sleep 0.02; done`)
	for i := range jobs {
		spec.Pieces[0].Nodes = int32(2 + i%3)
		ids = append(ids, s.submit(spec).Id)
	}
	faults := []func(...core.Addr) (launch.Undo, error){s.Kill, s.Pause, s.Isolate}
	for i, id := range ids {
		if i%4 == 0 {
			who := []string{"agent", "agent", trace.Leader, trace.WholeCluster}[i/4%4]
			undo := must(faults[i/4%3](must(s.Select(s.ctx, ash, who, i/4))(t)...))(t)
			time.Sleep(time.Duration(i%7) * 100 * time.Millisecond)
			check(t, undo())
		}
		job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
		ranks := slices.Sorted(strings.FieldsSeq(s.read(fmt.Sprint(id, ".", job.Attempt))))
		if want := []string{"0", "1", "2", "3"}[:2+i%3]; !slices.Equal(ranks, want) {
			t.Errorf("job %d ran the tasks %v, want %v", id, ranks, want)
		}
	}
	if _, err := os.Stat(s.work + "/clash"); err == nil {
		t.Error("a task found another job's on its node")
	}
}

func TestAStoppedHetjobLeavesNothingOnItsOtherPiecesNodes(t *testing.T) {
	s := newSite(t)
	// In its grace, the script keeps trying to start tasks on the nodes that have been freed.
	script := `trap 'while :; do srun --het-group=1 touch late; sleep 0.1; done' TERM; echo $$ >pid
		srun --het-group=1 sh -c 'echo $$ >>pids; exec sleep 600' & wait`
	spec := s.stepSpec(time.Hour, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
	id := s.submit(spec).Id
	s.tasks("pids", 4)
	next := s.spec(4, time.Minute, noneLeft+"; rm -f late")
	next.Pieces[0].Cluster = "birch"
	nextID := s.submit(next).Id
	must(s.client.Cancel(s.ctx, id))(t)
	s.finish(nextID, tuttiv1.State_STATE_COMPLETED)
	s.deathOf(s.tasks("pid", 1))
	if _, err := os.Stat(filepath.Join(next.Pieces[0].Script.Dir, "late")); err == nil {
		t.Error("a task of the hetjob ran after the next job had its nodes")
	}
}

func TestAHetjobsOtherNodesAreNotReusedDuringItsScriptsGrace(t *testing.T) {
	s := newSite(t)
	id := s.hetjob(4, time.Hour, `trap '' TERM; srun --het-group=1 true; echo $$ >pids; exec sleep 600`)
	s.tasks("pids", 1)
	next := s.spec(4, time.Minute, noneLeft)
	next.Pieces[0].Cluster = "birch"
	nextID := s.submit(next).Id
	must(s.client.Cancel(s.ctx, id))(t)
	s.finish(nextID, tuttiv1.State_STATE_COMPLETED)
}

func TestAHetjobCompletesThoughItsIdleNodesReachTheLimitInAnOutage(t *testing.T) {
	s := newSite(t)
	script := `until [ -e end ]; do sleep 0.1; done`
	spec := s.stepSpec(8*time.Second, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
	id := s.submit(spec).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	restartParent, restartAsh := s.kill(parent, trace.AllReplicas), s.kill(ash, trace.AllReplicas)
	s.touch("end")
	time.Sleep(9 * time.Second)
	check(t, restartAsh())
	check(t, restartParent())
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("job = %v", job)
	}
}
