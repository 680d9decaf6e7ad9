//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
)

// meeter is a script that notes its start, and then that it is alive, in a file for its attempt.
// It goes on for 5 s after it has seen its partner, and otherwise for ever. So does its task.
const meeter = `trap '' TERM; cd runs; me=$TUTTI_RENDEZVOUS-$TUTTI_PIECE
echo $TUTTI_START $(date +%s.%N) > $me
srun --nodes=1 --ntasks=1 --relative=1 sh -c "trap '' TERM; while sleep 0.2; do date +%s.%N >> $me; done" &
until [ -e $TUTTI_RENDEZVOUS-$((1 - TUTTI_PIECE)) ]; do sleep 0.2; date +%s.%N >> $me; done
sleep 5`

func strikeDaemon(name string, signal syscall.Signal) func(*bridgedSite) launch.Undo {
	return func(s *bridgedSite) launch.Undo {
		s.signal(name, signal)
		if signal == syscall.SIGKILL {
			return func() error { return s.slurms[ash].Revive(name) }
		}
		return func() error { return s.slurms[ash].Signal(name, syscall.SIGCONT) }
	}
}

func strikeGroup(group int, how func(*launch.Site, ...core.Addr) (launch.Undo, error)) func(*bridgedSite) launch.Undo {
	return func(s *bridgedSite) launch.Undo {
		return must(how(s.Site, must(s.Select(s.ctx, group, trace.AllReplicas, 0))(s)...))(s)
	}
}

// TestEachFaultAtEachStepOnSlurm takes two minutes for each of its 60 cases, so it is run by hand.
func TestEachFaultAtEachStepOnSlurm(t *testing.T) {
	faults := map[string]func(*bridgedSite) launch.Undo{
		"slurmctld is killed": strikeDaemon(slurmlocal.Controller, syscall.SIGKILL),
		"slurmctld is paused": strikeDaemon(slurmlocal.Controller, syscall.SIGSTOP),
		"a slurmd is killed":  strikeDaemon("ash2", syscall.SIGKILL),
		"a slurmd is paused":  strikeDaemon("ash2", syscall.SIGSTOP),
	}
	for name, group := range map[string]int{"the bridge": ash, "the parent": parent} {
		faults[name+" is killed"] = strikeGroup(group, (*launch.Site).Kill)
		faults[name+" is paused"] = strikeGroup(group, (*launch.Site).Pause)
		faults[name+" is cut off from all but Slurm"] = strikeGroup(group, (*launch.Site).Isolate)
	}
	near := func(job *tuttiv1.Job) bool {
		return job.Summary.Start != 0 && time.Until(timeOf(job.Summary.Start)) < 3*time.Second
	}
	steps := map[string]func(*bridgedSite, uint64){
		"hold":    func(s *bridgedSite, _ uint64) { s.reservation() },
		"promise": func(s *bridgedSite, id uint64) { s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)) },
		"gate":    func(s *bridgedSite, id uint64) { s.await(id, "a near start", near) },
		"start": func(s *bridgedSite, id uint64) {
			time.Sleep(time.Until(timeOf(s.await(id, "a near start", near).Summary.Start)))
		},
	}
	cuts := map[string]string{
		"slurmctld": slurmlocal.Controller, "a slurmd": "ash2", "the first node": "ash1", "the bridge": "ash", "the parent": "parent",
	}
	for step, reach := range steps {
		for fault, strike := range faults {
			t.Run(fault+" at the "+step, func(t *testing.T) {
				s := newBridgedSite(t, false)
				s.playOutage(reach, strike)
			})
		}
		for victim, host := range cuts {
			t.Run(victim+"'s cable is pulled at the "+step, func(t *testing.T) {
				if n := newNetwork(t); n != nil {
					n.bridgedSite().playOutage(reach, func(*bridgedSite) launch.Undo { return n.cut(host) })
				}
			})
		}
	}
}

func (s *bridgedSite) playOutage(reach func(*bridgedSite, uint64), strike func(*bridgedSite) launch.Undo) {
	check(s, os.Mkdir(filepath.Join(s.work, "runs"), 0o700))
	check(s, os.Chmod(filepath.Join(s.work, "runs"), 0o777))
	// The workflow is promised a start behind this job, and moves up when it ends.
	s.slurm(birch, "sbatch", "--nodes=3", "--time=2", "--output=/dev/null", "--wrap=sleep 9")
	id := s.submit(s.workflow(meeter, meeter)).Id
	for _, group := range []int{ash, birch} {
		s.slurm(group, "sbatch", "--array=1-30", "--time=1", "--begin=now+1", "--output=/dev/null", "--wrap=sleep 3")
	}
	reach(s, id)
	undo := strike(s)
	time.Sleep(aloneLimit + 5*time.Second)
	check(s, undo())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.within("cleaning up", time.Now(), s.nothingLeft(), aloneLimit)

	files := must(filepath.Glob(filepath.Join(s.work, "runs", "*")))(s)
	for _, file := range files {
		var agreed, started, last float64
		text := string(must(os.ReadFile(file))(s))
		must(fmt.Sscan(text, &agreed, &started))(s)
		must(fmt.Sscan(text[strings.LastIndexAny(strings.TrimSpace(text), " \n"):], &last))(s)
		s.within("a start", timeOf(agreed), timeOf(started), startWindow)
		if partners := must(filepath.Glob(file[:len(file)-1] + "?"))(s); len(partners) == 1 {
			s.within("a lone piece's life", timeOf(agreed), timeOf(last), aloneLimit)
		}
		if time.Since(timeOf(last)) < time.Second/2 {
			time.Sleep(time.Second)
			if len(must(os.ReadFile(file))(s)) > len(text) {
				s.Error("a task is still running")
			}
		}
	}
}
