package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/tether"
)

// atLogin returns one of Slurm's commands, or tutti, as a user would type it in the site's working folder.
func (s *site) atLogin(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, must(os.Executable())(s), args[1:]...)
	cmd.Args[0], cmd.Dir = args[0], s.work
	cmd.Env = []string{"PATH=/usr/bin:/bin", "SHELL=/bin/bash", "TUTTI_DIR=" + string(s.Folder), "TUTTI=" + cmd.Path, "MINE=kept"}
	return cmd
}

func (s *site) says(code int, args ...string) string {
	s.Helper()
	cmd := s.atLogin(args...)
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		s.Fatalf("%q ended with %v:\n%s", args, cmd.ProcessState, out)
	}
	return string(out)
}

// lastJob waits until the site is idle.
func (s *site) lastJob() *tuttiv1.Summary {
	s.eventually("an idle site", func() bool { return len(must(s.client.List(s.ctx, client.Filter{}))(s)) == 0 })
	var last *tuttiv1.Summary
	for _, job := range must(s.client.Jobs(s.ctx, client.Search{}))(s) {
		if job.Submitted > last.GetSubmitted() {
			last = job
		}
	}
	return last
}

func TestSrunAndSallocMakeJobsOfTheirOwn(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	for _, c := range []struct {
		line, command string
		code          int
		want          string
	}{
		{"srun -p ash -t 1 -N2 -n4 -l sh -c", "echo $SLURM_NTASKS $MINE $SLURM_JOB_NAME", 0, `^(\d: 4 kept sh\n){4}$`},
		{"srun -p ash -t 1 -c2 -x ash[1-3] sh -c", "echo $SLURM_CPUS_PER_TASK $SLURMD_NODENAME", 0, "^2 ash4\n$"},
		{"srun -p ash -t 1 --mem=1G sh -c", "exit 7", 7, ""},
		{"srun -p ash -t 1 -n1 : -p birch -n2 sh -c", "echo $TUTTI_CLUSTER", 0, `(?s)birch.*birch`},
		{"salloc -p birch -t 1 -N3 sh -c", "srun echo $SLURM_JOB_NODELIST $PWD; exit 3", 3, `Granted job allocation \d+\n(birch\[1-3\] ` + s.work + `\n){3}$`},
		{"tutti alloc -M ash -t 1m -- sh -c", "echo $MINE", 0, "kept"},
	} {
		began := time.Now()
		sh.shows(s.says(c.code, append(strings.Fields(c.line), c.command)...), c.want)
		t.Logf("%s took %v", c.line, time.Since(began))
		if job := must(s.client.Get(s.ctx, s.lastJob().Id))(t); int(job.ExitCode) != c.code || (job.Summary.State == tuttiv1.State_STATE_COMPLETED) != (c.code == 0) {
			t.Errorf("%s left %v", c.line, job)
		}
	}
	sh.shows(s.says(0, "squeue", "-t", "all", "-o", "%x"), `ash\[1-3\]`)
	before := s.lastJob().Id
	sh.shows(s.says(1, "srun", "-p", "ash", "-t", "1", "--multi-prog", "x"), "multi-prog")
	sh.shows(s.says(1, "salloc", "-p", "ash", "-t", "1", "--array=1-3"), "array")
	if left := must(os.ReadDir(s.work))(t); len(left) > 0 || s.lastJob().Id != before {
		t.Errorf("a refusal made a job, or these are left: %v", left)
	}
}

func TestAllocGivesAShellBesideAWorkflowsServices(t *testing.T) {
	s := newSite(t)
	file := writeFile(t, "pair.toml", `limit = "5m"
piece = [
  {name = "db", cluster = "ash", nodes = 1, service = true, command = "sleep 1; echo up > db; sleep 600", ready = "test -e db"},
  {name = "air", cluster = "ash", nodes = 2, needs = ["db"], command = "echo ran > db"},
  {name = "sea", cluster = "birch", nodes = 2},
]`)
	shell := s.atLogin("tutti", "alloc", file)
	terminal := must(pty.StartWithSize(shell, &pty.Winsize{Rows: 30, Cols: 100}))(t)
	defer terminal.Close()
	go io.Copy(io.Discard, terminal) //nolint:errcheck // It ends with the shell.
	must(terminal.WriteString("echo $(stty size) $TUTTI_PIECE_NAME $(cat db) $($TUTTI exec --dir " + string(s.Folder) + " $TUTTI_JOB_ID+sea -- printenv TUTTI_CLUSTER) > seen\n"))(t)
	if got := s.read("seen"); got != "30 100 air up birch" {
		t.Errorf("the shell saw %q", got)
	}
	s.kill(parent, "leader")
	s.kill(ash, "leader")
	must(terminal.WriteString("sh -c 'echo > asleep; exec sleep 600'\n"))(t)
	s.read("asleep")
	must(terminal.WriteString("\x03srun -n1 --pty sh -c 'tty > inner'; exit\n"))(t)
	check(t, shell.Wait())
	if job := s.lastJob(); job.State != tuttiv1.State_STATE_COMPLETED || !strings.HasPrefix(s.read("inner"), "/dev/") {
		t.Errorf("it left %v", job)
	}
}

func TestAnInteractiveJobEndsWithItsUserAndItsUserWithIt(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	start := func(name string) (*exec.Cmd, *bytes.Buffer) {
		cmd, said := s.atLogin("srun", "-p", "ash", "-N4", "-t", "9", "sh", "-c", "echo $SLURM_JOB_ID > "+name+"$SLURM_PROCID; sleep 600"), &bytes.Buffer{}
		cmd.Stderr = said
		check(t, cmd.Start())
		return cmd, said
	}
	queued := func() int { return len(must(s.client.List(s.ctx, client.Filter{}))(t)) }
	running, said := start("a")
	s.read("a0")
	sh.shows(s.says(1, "srun", "-p", "ash", "-t", "1", "--immediate", "true"), "busy")
	waiting, _ := start("b")
	s.eventually("the second job", func() bool { return queued() == 2 })
	time.Sleep(time.Second) // It has had its answer by then.
	check(t, waiting.Process.Signal(syscall.SIGINT))
	if waiting.Wait() == nil || queued() != 1 {
		t.Error("an interrupted wait has left its job")
	}
	for range 2 {
		time.Sleep(200 * time.Millisecond)
		check(t, running.Process.Signal(syscall.SIGINT))
	}
	if _ = running.Wait(); running.ProcessState.ExitCode() != 130 || !strings.Contains(said.String(), "one more within") {
		t.Errorf("it ended with %v, and said %q", running.ProcessState, said)
	}

	running, said = start("c")
	s.says(0, "scancel", s.read("c0"))
	sh.shows(fmt.Sprint(running.Wait(), said), "exit status", "cancelled")

	running, _ = start("d")
	s.read("d0")
	vanished := time.Now()
	check(t, running.Process.Signal(syscall.SIGSTOP))
	if job := s.lastJob(); job.State != tuttiv1.State_STATE_FAILED {
		t.Errorf("it left %v", job)
	}
	s.within("freeing the nodes", vanished, time.Now(), tether.Patience+15*time.Second)
	check(t, running.Process.Kill())
	_ = running.Wait()
}

func TestControlCReachesSrunsTasksAsInSlurm(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	const task = `trap "echo heard; echo >heard$0$SLURM_PROCID" INT; echo >ready$0$SLURM_PROCID; while :; do sleep 600; done`
	each := func(file string) {
		for rank := range 4 {
			s.read(fmt.Sprint(file, rank))
		}
	}
	for option, presses := range map[string]int{"-Q": 2, "--quit-on-interrupt": 1, "-X": 2} {
		cmd, said := s.atLogin("srun", option, "-p", "ash", "-N4", "-t", "9", "sh", "-c", task, option), &bytes.Buffer{}
		cmd.Stdout = said
		check(t, cmd.Start())
		each("ready" + option)
		if option == "-X" {
			check(t, cmd.Process.Signal(syscall.SIGINT))
			each("heard" + option)
			time.Sleep(2 * time.Second)
		}
		for range presses {
			time.Sleep(100 * time.Millisecond)
			check(t, cmd.Process.Signal(syscall.SIGINT))
		}
		if _ = cmd.Wait(); strings.Count(said.String(), "heard") < 4*(1+strings.Count(option, "X")) {
			t.Errorf("with %s it ended with %v, and its tasks said %q", option, cmd.ProcessState, said)
		}
	}

	shell := s.atLogin("salloc", "-p", "ash", "-N4", "-t", "9", "srun", "sh", "-c", task, "typed")
	terminal := must(pty.Start(shell))(t)
	defer terminal.Close()
	each("readytyped")
	for range 2 {
		time.Sleep(200 * time.Millisecond)
		must(terminal.WriteString("\x03"))(t)
	}
	shown, _ := io.ReadAll(terminal) // It ends with an error.
	sh.shows(fmt.Sprint(string(shown), shell.Wait()), "one more within", "(?s)(heard.*){4}")
}

func TestSrunSaysThatItsNodeIsOutOfReach(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	cmd := s.atLogin("srun", "-Q", "-p", "ash", "-N4", "-t", "9", "sh", "-c", "echo >began; until [ -e go ]; do sleep 0.1; done")
	said := bufio.NewReader(must(cmd.StderrPipe())(t))
	check(t, cmd.Start())
	s.read("began")
	agent := s.pids()["ash-agent-1"]
	check(t, syscall.Kill(agent, syscall.SIGSTOP))
	s.signalPorters(syscall.SIGSTOP)
	away, _ := said.ReadString('\n')
	s.signalPorters(syscall.SIGCONT)
	check(t, syscall.Kill(agent, syscall.SIGCONT))
	sh.shows(away+must(said.ReadString('\n'))(t), "ash1 is out of reach", "ash1 is back")
	s.touch("go")
	check(t, cmd.Wait())
}
