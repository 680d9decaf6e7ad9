package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// nodesNow waits until a job is running and whole, and returns its first piece's nodes, with the script's first.
func (s *site) nodesNow(id uint64) []string {
	job := s.await(id, "the job to be whole", func(job *tuttiv1.Job) bool {
		return job.Summary.State == tuttiv1.State_STATE_RUNNING && job.Summary.Reason == ""
	})
	return must(hostlist.Expand(job.Runs[0].Nodes))(s)
}

func (s *site) awaitEvent(id uint64, text string) {
	s.Helper()
	s.await(id, text, func(job *tuttiv1.Job) bool {
		if job.Attempt > 1 || job.Ended != 0 {
			s.Fatalf("waiting for %q: %v", text, job)
		}
		return slices.ContainsFunc(job.History, func(e *tuttiv1.Event) bool { return strings.Contains(e.Text, text) })
	})
}

// lose ends a machine without a word. An admin then says that it is dead, which spares the wait for its fence.
func (s *site) lose(node string) {
	must(s.Die(s.agentOf(node)))(s)
	shell := s.slurmShell()
	s.eventually("the machine to be declared dead", func() bool {
		_, code := shell(must(os.Executable())(s) + " dead " + node)
		return code == 0
	})
}

func (s *site) awaitText(name, text string) {
	s.Helper()
	s.eventually(fmt.Sprintf("%q in %s", text, name), func() bool { return strings.Contains(s.read(name), text) })
}

func TestTheExampleOutlivesItsNodes(t *testing.T) {
	s := newSiteFrom(t, strings.Replace(machines("5s"), "ash[1-4]", "ash[1-5]", 1))
	text := strings.NewReplacer("basalt", "ash", "corvid", "birch").Replace(string(must(os.ReadFile("../examples/outlive.toml"))(t)))
	spec := must(jobfile.Load(writeFile(t, "outlive.toml", text)))(t)
	for _, piece := range spec.Pieces {
		piece.Script.Dir, piece.Script.Env = s.work, []string{"PATH=" + os.Getenv("PATH"), "TUTTI=" + must(os.Executable())(t)}
	}
	id := s.submit(spec).Id
	checkpoint, monitor := fmt.Sprint("checkpoint.", id), fmt.Sprintf("tutti-%d-monitor.out", id)
	first := s.nodesNow(id)
	s.read(checkpoint)

	s.lose(first[2])
	s.awaitEvent(id, "replaced "+first[2]+" with ")
	before := s.read(checkpoint)
	s.eventually("another round", func() bool { return s.read(checkpoint) != before })

	s.kill(ash, trace.Leader)
	s.lose(first[0])
	s.awaitEvent(id, "started its script again")
	s.awaitText(monitor, "is on "+hostlist.Compress(s.nodesNow(id)))

	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if out := s.read(fmt.Sprintf("tutti-%d-model.out", id)); !strings.HasSuffix(out, "the sum is 1830") || job.Attempt != 1 {
		t.Errorf("it printed %q: %v", out, job)
	}
}

func TestAJobContinuesOnTheNodesThatAreLeft(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.stepSpec(time.Hour, `echo "$TUTTI_RESTARTS." >> began
		while [ ! -e end ]; do srun sh -c 'echo $SLURMD_NODENAME' | sort | paste -s > ran.new && mv ran.new ran; sleep 0.2; done`)
	spec.Pieces[0].Nodes, spec.Pieces[0].OnNodeLoss = 3, tuttiv1.NodeLoss_NODE_LOSS_CONTINUE
	id := s.submit(spec).Id
	nodes := s.nodesNow(id)
	for _, lost := range []string{nodes[1], nodes[0], ""} {
		s.eventually(fmt.Sprint("a step on ", nodes), func() bool { return slices.Equal(strings.Fields(s.read("ran")), nodes) })
		if lost != "" {
			s.lose(lost)
			nodes = slices.DeleteFunc(nodes, func(node string) bool { return node == lost })
		}
	}
	s.touch("end")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.read("began") != ".\n1." {
		t.Errorf("its script began as %q: %v", s.read("began"), job)
	}
}

func TestAnOwnerRestartsOnePiece(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	spec := s.stepSpec(time.Hour,
		`echo $$ >> pids.0; "$TUTTI" pieces 1 --after 0 --whole --print port > heard`,
		`echo $$ >> pids.1; [ $TUTTI_RESTARTS ] || exec srun sleep 600; srun -N2 true && "$TUTTI" pieces 1 --whole --print port > port`)
	spec.Pieces[0].Nodes, spec.Pieces[1].Nodes = 1, 2
	id := s.submit(spec).Id
	s.nodesNow(id)
	old, shell := s.pidsIn("pids.1"), s.slurmShell()
	restart := must(os.Executable())(t) + " restart-piece "
	if said, code := shell(fmt.Sprint(restart, id, "+2 2>&1")); code == 0 {
		t.Errorf("for a piece that it lacks, it said %q", said)
	}
	if said, code := shell(fmt.Sprint(restart, id, "+1 2>&1")); code != 0 {
		t.Fatal(said)
	}
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	starts := func(name string) int {
		return len(strings.Fields(string(must(os.ReadFile(filepath.Join(s.work, name)))(t))))
	}
	if old.alive() || job.Attempt != 1 || starts("pids.0") != 1 || starts("pids.1") != 2 || s.read("heard") != s.read("port") {
		t.Errorf("its scripts were %q and %q, and its partner heard of port %s for %s: %v", s.read("pids.0"), s.read("pids.1"), s.read("heard"), s.read("port"), job)
	}
	s.wantCharge(job, 0, 4*(job.Ended-job.Summary.Start+1))
}

func TestAReplacementIsPreparedAfresh(t *testing.T) {
	s := newSiteWithPrograms(t, machines("5s"), "", map[string]string{"prolog": noted("")})
	spec := s.spec(1, time.Hour, "echo script $SLURMD_NODENAME >> log; [ $TUTTI_RESTARTS ] || exec sleep 600")
	spec.Pieces[0].OnNodeLoss, spec.Pieces[0].Script.Prepare = tuttiv1.NodeLoss_NODE_LOSS_REPLACE, "echo staged $SLURMD_NODENAME >> log"
	id := s.submit(spec).Id
	lost := s.nodesNow(id)[0]
	s.awaitLog(3)
	s.lose(lost)
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	heir := job.Runs[0].Nodes
	s.wantLog("prolog "+lost, "staged "+lost, "script "+lost, "prolog "+heir, "staged "+heir, "script "+heir)
	if job.Attempt != 1 {
		t.Error(job)
	}
}

func TestAJobThatRunsOnceOutlivesAllButItsScriptsNode(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(2, time.Hour, "echo $$ >> began; exec sleep 600")
	spec.NoRequeue, spec.Pieces[0].OnNodeLoss = true, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	nodes, began := s.nodesNow(id), s.read("began")
	s.lose(nodes[1])
	s.awaitEvent(id, "replaced "+nodes[1])
	s.lose(nodes[0])
	if job := s.finish(id, tuttiv1.State_STATE_FAILED); s.read("began") != began {
		t.Errorf("its script began as %q: %v", s.read("began"), job)
	}
}

func TestFenceKeepsAScriptApartFromItsReplacement(t *testing.T) {
	s := newFenceSite(t)
	const script = signs + "until [ -e end ]; do date +%s.%N >> ticks.${TUTTI_RESTARTS:-0}; sleep 0.1; done"
	spec := s.spec(2, time.Hour, script, awaitFile("end"))
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	m := s.machineOf(0)
	time.Sleep(20 * time.Second)
	heal, cut := must(s.Isolate(m.agent))(t), time.Now()
	second := s.ticksOf(1)[0]
	s.within("the script's second start", cut, second, 5*time.Minute)
	check(t, heal())
	s.deathOf(m.pids)
	s.touch("end")
	first := s.ticksOf(0)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || first[len(first)-1].After(second) {
		t.Errorf("the first script ran until %v, and the second from %v: %v", first[len(first)-1], second, job)
	}
}

func TestRestartsOutlastChangesOfLeader(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	spec := s.spec(3, time.Hour, `exec 9> lock; flock -n 9 || echo overlap >> log; echo "start $TUTTI_RESTARTS." >> log; exec sleep 600`, awaitFile("never"))
	id := s.submit(spec).Id
	want := []string{"start ."}
	for i, group := range []int{ash, parent, ash} {
		s.wantLog(want...)
		s.nodesNow(id)
		must(s.client.Signal(s.ctx, &tuttiv1.SignalRequest{Id: id, Piece: new(int32(0)), Signal: &tuttiv1.Signal{Restart: true}}))(t)
		time.Sleep(time.Duration(i) * 20 * time.Millisecond)
		check(t, s.kill(group, trace.Leader)())
		want = append(want, fmt.Sprintf("start %d.", i+1))
	}
	s.wantLog(want...)
	must(s.client.Cancel(s.ctx, id))(t)
	s.finish(s.submit(s.spec(4, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestALongGraceDelaysNoRestartAfterALoss(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.stepSpec(time.Hour, `[ $TUTTI_RESTARTS ] || srun sh -c 'setsid sh -c "trap \"\" TERM; echo up > up.$SLURMD_NODENAME; exec sleep 600" & wait'`)
	spec.Grace, spec.Pieces[0].Nodes, spec.Pieces[0].OnNodeLoss = new(300.0), 2, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	nodes := s.nodesNow(id)
	s.read("up." + nodes[1])
	s.lose(nodes[0])
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || job.Ended > job.Summary.Start+60 {
		t.Error(job)
	}
}

func TestAJobThatAwaitsAReplacementCanBeCancelled(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	spec := s.spec(4, time.Hour, "exec sleep 600")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	lost := s.nodesNow(id)[0]
	s.lose(lost)
	s.await(id, "the wait", func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "replacement of "+lost) })
	must(s.client.Cancel(s.ctx, id))(t)
	s.finish(s.submit(s.spec(3, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
}
