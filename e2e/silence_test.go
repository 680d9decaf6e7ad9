package e2e

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/folder"
)

var fence = flag.Bool("fence", false, "also run the tests that wait for a fence, which take 15 minutes")

// machines is the small site with an agent for each node.
func machines(nodeTimeout string) string {
	text := strings.ReplaceAll(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 1\n[[cluster.nodes]]")
	return strings.Replace(text, "[[cluster]]", fmt.Sprintf("[policy]\nnode_timeout = %q\n[[cluster]]", nodeTimeout), 1)
}

// signs is a script's first line. It leaves its node, its process id and its watchdog's in a file.
const signs = "echo $SLURMD_NODENAME $$ $PPID > at.${TUTTI_PIECE:-0}.$TUTTI_ATTEMPT\n"

// A spot is where the first attempt of a script ran.
type spot struct {
	node  string
	agent core.Addr
	pids  pids
}

func (s *site) machineOf(piece int) spot {
	file := fmt.Sprintf("at.%d.1", piece)
	node := strings.Fields(s.read(file))[0]
	return spot{node, s.agentOf(node), s.pidsIn(file)}
}

func (s *site) agentOf(node string) core.Addr {
	for _, cluster := range s.Config.Clusters {
		for _, n := range cluster.Nodes {
			if n.Name == node {
				return core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: n.Agent}}
			}
		}
	}
	s.Fatalf("there is no node %q", node)
	return core.Addr{}
}

// ranAgain reports whether the first piece has begun a second attempt.
func (s *site) ranAgain() bool {
	_, err := os.Stat(filepath.Join(s.work, "at.0.2"))
	return err == nil
}

// die ends a machine with no word, and for good.
func (s *site) die(m spot) time.Time {
	must(s.Isolate(m.agent))(s)
	died := time.Now()
	must(s.Kill(m.agent))(s)
	m.pids.signal(syscall.SIGKILL)
	return died
}

func (s *site) wantCharge(job *tuttiv1.Job, least, most float64) {
	s.Helper()
	if got := job.Summary.NodeSeconds; got < least || got > most {
		s.Errorf("it is charged %.1f node-seconds, want from %.1f to %.1f: %v", got, least, most, job)
	}
}

func TestAWorkflowLosesAMachine(t *testing.T) {
	const nodeTimeout = 10 * time.Second
	s := newSiteFrom(t, machines(nodeTimeout.String()))
	script := signs + "[ $TUTTI_ATTEMPT = 2 ] || exec sleep 600"
	id := s.submit(s.spec(2, 4*time.Hour, script, script)).Id
	lost, partner := s.machineOf(0), s.machineOf(1)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	time.Sleep(3 * time.Second)
	died := s.die(lost)

	silence := s.await(id, "the silence to show", inState(tuttiv1.State_STATE_UNKNOWN)).Summary.Silence
	if silence.Nodes != lost.node || timeOf(silence.Since).Sub(died).Abs() > core.SilenceShown {
		t.Errorf("%s died at %v, but the silence is %v", lost.node, died, silence)
	}
	shell := s.slurmShell()
	if listed, code := shell("squeue -h -o '%t %r'"); code != 0 || listed != "UN NodeNotResponding\nUN NodeNotResponding\n" {
		t.Errorf("squeue gave %q, with code %d", listed, code)
	}
	s.within("the death of the partner", died, s.deathOf(partner.pids[:1]), nodeTimeout+aloneLimit)
	if job := s.await(id, "the requeue", inState(tuttiv1.State_STATE_WAITING)); !strings.Contains(job.Summary.Reason, lost.node) {
		t.Errorf("it waits, because %q", job.Summary.Reason)
	}
	wide := s.submit(s.spec(3, time.Minute, "true")).Id
	s.finish(s.submit(simulated(int32(len(s.Config.Cluster("birch").Nodes)), 2*time.Second, "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	if job := must(s.client.Peek(s.ctx, wide))(t); job.Summary.State != tuttiv1.State_STATE_PENDING {
		t.Errorf("another job has had the silent script's other node: %v", job)
	}
	if s.ranAgain() {
		t.Error("it ran again within its fence")
	}
	if said, code := shell(must(os.Executable())(t) + " dead " + lost.node); code != 0 {
		t.Fatal(said)
	}
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.finish(wide, tuttiv1.State_STATE_COMPLETED)
}

func TestAScriptThatFailsForWantOfADeadMachineIsRequeued(t *testing.T) {
	t.Parallel()
	for name, waits := range map[string]string{"in srun": "wait $!", "at once": "until [ -e fail ]; do sleep 0.1; done; exit 1"} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machines("8s"))
			spec := s.stepSpec(time.Hour, signs+`[ $TUTTI_ATTEMPT = 2 ] && exit
				srun sh -c 'echo $$ > task.$SLURMD_NODENAME; exec sleep 600' & `+waits)
			spec.Pieces[0].Nodes = 2
			id := s.submit(spec).Id
			other := must(hostlist.Expand(s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING)).Runs[0].Nodes))(t)[1]
			s.read("task." + other)
			reboot := must(s.Die(s.agentOf(other)))(t)
			s.touch("fail")
			s.await(id, "the requeue", func(job *tuttiv1.Job) bool { return job.Attempt == 2 || job.Ended != 0 })
			check(t, reboot())
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestAScriptThatCompletesWhileItIsCutOffRunsOnce(t *testing.T) {
	t.Parallel()
	const script = signs + "until [ -e end ]; do sleep 0.1; done"
	for name, c := range map[string]struct {
		nodeTimeout string
		scripts     []string
		healsWhen   tuttiv1.State
	}{
		"a workflow":                   {"2m", []string{script, script}, tuttiv1.State_STATE_UNKNOWN},
		"a job that has been requeued": {"5s", []string{script}, tuttiv1.State_STATE_PENDING},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, machines(c.nodeTimeout))
			id := s.submit(s.spec(1, time.Hour, c.scripts...)).Id
			m := s.machineOf(0)
			s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
			heal := must(s.Isolate(m.agent))(t)
			s.touch("end")
			s.await(id, "the silence to tell", inState(c.healsWhen))
			check(t, heal())
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.ranAgain() {
				t.Errorf("it ran again: %v", job)
			}
		})
	}
}

func TestAJobThatIsSentToADeadMachineRunsElsewhere(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	must(s.Die(folder.Agents(s.Config, ash)[:2]...))(t)
	var ids []uint64
	for range 4 {
		ids = append(ids, s.submit(s.spec(1, 12*time.Hour, "echo $TUTTI_JOB_ID >> ran; sleep 1")).Id)
	}
	for _, id := range ids {
		s.finish(id, tuttiv1.State_STATE_COMPLETED)
	}
	if ran := strings.Split(s.read("ran"), "\n"); len(ran) != 4 {
		t.Errorf("four jobs ran %d times", len(ran))
	}
}

func TestAMachineThatWasWronglyDeclaredDeadKillsItsJobOnItsReturn(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	id := s.submit(s.spec(1, time.Hour, signs+"[ $TUTTI_ATTEMPT = 2 ] && exit; trap 'echo saved > note' TERM; while :; do sleep 0.1; done")).Id
	m := s.machineOf(0)
	heal := must(s.Isolate(m.agent))(t)
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: m.node, Dead: true}))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	check(t, heal())
	s.deathOf(m.pids)
	if _, err := os.Stat(filepath.Join(s.work, "note")); err == nil {
		t.Error("the first attempt had time to write over the second's work")
	}
}

func TestAScriptIsChargedThroughItsGraceThoughItsAgentIsWiped(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	id := s.submit(s.spec(3, time.Hour, signs+stubborn)).Id
	m, began := s.machineOf(0), time.Now()
	s.read("pid")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(s.client.Cancel(s.ctx, id))(t)
	time.Sleep(time.Second)
	revive := must(s.Kill(m.agent))(t)
	check(t, os.RemoveAll(s.Folder.Process(s.Config, m.agent).Data()))
	check(t, revive())
	ran := s.deathOfStubborn().Sub(began).Seconds()
	job := s.await(id, "the end of the run", func(job *tuttiv1.Job) bool { return job.Runs[0].Ended != 0 })
	s.wantCharge(job, 3*math.Min(ran-1, core.KillGrace.Seconds()), 3*time.Since(timeOf(job.Summary.Submitted)).Seconds())
}

// ticks writes the time to a file ten times a second.
const ticks = signs + "until [ -e end ]; do date +%s.%N >> ticks.$TUTTI_ATTEMPT; sleep 0.1; done"

func (s *site) ticksOf(attempt int) (times []time.Time) {
	for word := range strings.FieldsSeq(s.read(fmt.Sprint("ticks.", attempt))) {
		times = append(times, timeOf(must(strconv.ParseFloat(word, 64))(s)))
	}
	return times
}

func newFenceSite(t *testing.T) *site {
	if !*fence {
		t.Skip("it needs -fence")
	}
	return newSiteFor(t, machines("2m"), 20*time.Minute)
}

func TestFenceKeepsTwoAttemptsApart(t *testing.T) {
	t.Parallel()
	for _, how := range []string{trace.Isolate, trace.Pause} {
		t.Run(how, func(t *testing.T) {
			s := newFenceSite(t)
			id := s.submit(s.spec(1, time.Hour, ticks)).Id
			m := s.machineOf(0)
			time.Sleep(time.Minute)
			undo, struck := must(s.Apply(how, 0, m.agent))(t), time.Now()
			if how == trace.Pause {
				m.pids.signal(syscall.SIGSTOP)
			}
			second := s.ticksOf(2)[0]
			s.within("the second attempt", struck, second, 15*time.Minute)
			waking := time.Now()
			if how == trace.Pause {
				m.pids.signal(syscall.SIGCONT)
			}
			awake := time.Now()
			time.Sleep(5 * time.Second)
			check(t, undo())
			s.deathOf(m.pids)
			for _, tick := range s.ticksOf(1) {
				if tick.After(second) && (how != trace.Pause || tick.Before(waking) || tick.After(awake.Add(time.Second))) {
					t.Errorf("the first attempt ran %v after the second had started; it woke after %v to %v", tick.Sub(second), waking.Sub(second), awake.Sub(second))
				}
			}
			s.touch("end")
			s.finish(id, tuttiv1.State_STATE_COMPLETED)
		})
	}
}

func TestFenceCostsNoJobInAnOutage(t *testing.T) {
	s := newFenceSite(t)
	id := s.submit(s.spec(2, 14*time.Minute, ticks)).Id
	s.machineOf(0)
	time.Sleep(time.Minute)
	var restarts []launch.Undo
	for group := range 3 {
		restarts = append(restarts, s.kill(group, trace.AllReplicas))
	}
	struck := time.Now()
	time.Sleep(13*time.Minute + 30*time.Second)
	frozen := s.ticksOf(1)
	if last := frozen[len(frozen)-1].Sub(struck); last < 10*time.Minute || last > 12*time.Minute+time.Second {
		t.Errorf("it was frozen %v into the outage", last)
	}
	for _, restart := range restarts {
		check(t, restart())
	}
	s.eventually("the thaw", func() bool { return len(s.ticksOf(1)) > len(frozen)+100 })
	s.touch("end")
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	// A tick can read the clock before the freeze and be written after it, so the freeze is the longest gap.
	all, freeze := s.ticksOf(1), time.Duration(0)
	for i, tick := range all[1:] {
		freeze = max(freeze, tick.Sub(all[i]))
	}
	ran := (all[len(all)-1].Sub(all[0]) - freeze).Seconds()
	s.wantCharge(job, 2*ran, 2*(ran+8))
}
