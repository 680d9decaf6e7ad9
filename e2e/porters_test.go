package e2e

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
)

// porters returns the processes that carry the site's visits and tunnels.
func (s *site) porters() (pids []int) {
	for _, p := range must(procfs.AllProcs())(s) {
		if args, _ := p.CmdLine(); slices.Equal(args, []string{"tutti", "watchdog", "porter"}) {
			if env, _ := p.Environ(); strings.Contains(fmt.Sprint(env), string(s.Folder)+"/") {
				pids = append(pids, p.PID)
			}
		}
	}
	return pids
}

func (s *site) signalPorters(sig syscall.Signal) {
	for _, pid := range s.porters() {
		_ = syscall.Kill(pid, sig) // It may have just ended.
	}
}

// restartWithPorters has a cluster lose every process that is not its jobs'.
func (s *site) restartWithPorters() {
	restart := s.kill(ash, "cluster")
	s.signalPorters(syscall.SIGKILL)
	s.eventually("the porters' death", func() bool { return s.porters() == nil })
	check(s, restart())
}

func TestAnInteractiveJobAndAVisitOutliveTheirAgent(t *testing.T) {
	s := newSite(t)
	var commands []*exec.Cmd
	var inputs []io.WriteCloser
	var outputs []*bufio.Reader
	echo := func(line string) {
		for i, in := range inputs {
			must(io.WriteString(in, line))(t)
			if got := must(outputs[i].ReadString('\n'))(t); got != line {
				t.Fatalf("%q came back as %q", line, got)
			}
		}
	}
	start := func(cmd *exec.Cmd) {
		commands, inputs, outputs = append(commands, cmd), append(inputs, must(cmd.StdinPipe())(t)), append(outputs, bufio.NewReader(must(cmd.StdoutPipe())(t)))
		check(t, cmd.Start())
		echo("before\n")
	}
	start(s.atLogin("salloc", "-p", "ash", "-t", "9", "sh", "-c", "echo $SLURM_JOB_ID >id; exec cat"))
	start(s.visitor("exec", s.read("id"), "--", "cat"))
	check(t, s.kill(ash, "cluster")())
	echo("after\n")
	for i, cmd := range slices.Backward(commands) {
		inputs[i].Close()
		check(t, cmd.Wait())
	}
	if job := s.lastJob(); job.State != tuttiv1.State_STATE_COMPLETED {
		t.Errorf("it left %v", job)
	}
	s.eventually("the porters' end", func() bool { return s.porters() == nil })
}

func TestATunnelsConnectionsOutliveBothAgents(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	join(coast, home, 0)
	coast.offer(home)
	s := startSpread(home, coast)
	s.echo(0)
	s.echo(1)
	home.await(s.id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	there := s.greet(0, 1)
	for _, f := range []*facility{home, coast} {
		restart := f.kill(ash, "cluster")
		for _, p := range must(f.Folder.Processes())(t) {
			if p.IsAgent() && f == home { // Those come back with new credentials.
				f.run(0, "credential", "--process", p.Name(), "--out", p.Credential()+".new")
				check(t, os.Rename(p.Credential()+".new", p.Credential()))
			}
		}
		check(t, restart())
		check(t, isEchoed(there, 1<<20))
	}
	back := s.greet(1, 0)
	killed := coast.porters()
	coast.signalPorters(syscall.SIGKILL)
	s.isReset(back)
	coast.eventually("a new porter", func() bool { now := coast.porters(); return now != nil && !slices.Equal(now, killed) })
	check(t, isEchoed(s.greet(1, 0), 1000))
	must(home.client.Cancel(home.ctx, s.id))(t)
	home.eventually("the porters' end", func() bool { return home.porters() == nil && coast.porters() == nil })
}
