package e2e

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/tether"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/folder"
)

// visitor returns a tutti command on a login node.
func (s *site) visitor(args ...any) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, must(os.Executable())(s))
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	cmd.Dir, cmd.Env = "/", []string{"TUTTI_CREDENTIAL=" + s.Folder.Credential(), "PATH=/usr/bin:/bin", "TERM=vt100"}
	return cmd
}

func (s *site) wantFrom(cmd *exec.Cmd, code int, text string) {
	s.Helper()
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), text) {
		s.Errorf("%v exited with %d and said %q, want %d and %q", cmd.Args[1:], cmd.ProcessState.ExitCode(), out, code, text)
	}
}

const untilEnd = "until [ -e end ]; do sleep 0.05; done"

func TestACommandRunsInsideItsOwnersJob(t *testing.T) {
	s := newSite(t)
	spec := s.spec(2, time.Hour, untilEnd, untilEnd)
	spec.Pieces[1].Name, spec.Pieces[1].Script.Env = "ocean", append(spec.Pieces[1].Script.Env, "DEPTH=deep")
	job := s.running(spec)
	id, air, sea := job.Summary.Id, must(hostlist.Expand(job.Runs[0].Nodes))(t), must(hostlist.Expand(job.Runs[1].Nodes))(t)
	s.wantFrom(s.visitor("exec", id, "--piece", "ocean", "--", "sh", "-c", "echo $TUTTI_JOB_ID $TUTTI_CLUSTER $DEPTH $PWD >&2; exit 7"),
		7, fmt.Sprintln(id, "birch deep", s.work))
	s.wantFrom(s.visitor("exec", id, "--node", air[1], "--", "printenv", "TUTTI_NODE"), 0, air[1]+"\n")
	s.wantFrom(s.visitor("exec", id, "--node", "birch1", "--", "true"), 2, "not one of the piece's nodes")
	s.wantFrom(s.visitor("exec", id, "--", "no-such-program"), 127, "not found")
	s.wantFrom(s.visitor("exec", id, "--credential", must(s.IssueUser("stranger", false))(t), "--", "true"), 3, "only its owner or an admin")

	data, sum := io.LimitReader(rand.NewChaCha8([32]byte{}), 16<<20), sha256.New()
	piped := s.visitor("exec", id, "--", "sha256sum")
	piped.Stdin = io.TeeReader(data, sum)
	if out := must(piped.Output())(t); !strings.HasPrefix(string(out), fmt.Sprintf("%x", sum.Sum(nil))) {
		t.Errorf("the input arrived as %s", out)
	}
	out, code := s.slurmShell()(fmt.Sprintf("MINE=own srun --jobid=%d+1 --overlap -N2 sh -c 'echo $SLURMD_NODENAME $MINE' | sort", id))
	if out != strings.Join(sea, " own\n")+" own\n" || code != 0 {
		t.Errorf("srun exited with %d and said %q", code, out)
	}
	if out, _ := s.slurmShell()(fmt.Sprintf("SLURM_LABELIO=1 SLURM_MINE=own srun --jobid=%d --overlap -n1 printenv SLURM_MINE", id)); out != "0: own\n" {
		t.Errorf("with variables of Slurm's form, srun said %q", out)
	}
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantFrom(s.visitor("exec", id, "--", "true"), 1, "is not running")
}

func TestAShellInAJobHasAWindowAndHeedsControlC(t *testing.T) {
	s := newSite(t)
	shell := s.visitor("exec", s.running(s.spec(1, time.Hour, untilEnd)).Summary.Id, "--pty", "--", "sh")
	terminal := must(pty.StartWithSize(shell, &pty.Winsize{Rows: 30, Cols: 100}))(t)
	defer terminal.Close()
	go io.Copy(io.Discard, terminal) //nolint:errcheck // It ends with the shell.
	must(terminal.WriteString("echo $(stty size) $TERM > first; sh -c 'echo > asleep; exec sleep 600'\n"))(t)
	if got := s.read("first"); got != "30 100 vt100" {
		t.Errorf("the terminal is %q", got)
	}
	s.read("asleep")
	check(t, pty.Setsize(terminal, &pty.Winsize{Rows: 40, Cols: 120}))
	must(terminal.WriteString("\x03"))(t)
	must(terminal.WriteString("until [ \"$(stty size)\" = '40 120' ]; do sleep 0.05; done; exit 9\n"))(t)
	if _ = shell.Wait(); shell.ProcessState.ExitCode() != 9 {
		t.Errorf("it exited with %d", shell.ProcessState.ExitCode())
	}
}

func TestACommandInAJobOutlivesEachOfItsClustersReplicas(t *testing.T) {
	s := newSite(t)
	cat := s.visitor("exec", s.running(s.spec(1, time.Hour, untilEnd)).Summary.Id, "--", "cat")
	in, out := must(cat.StdinPipe())(t), bufio.NewReader(must(cat.StdoutPipe())(t))
	check(t, cat.Start())
	echo := func(line string) {
		must(io.WriteString(in, line))(t)
		if got := must(out.ReadString('\n'))(t); got != line {
			t.Fatalf("%q came back as %q", line, got)
		}
	}
	echo("first\n")
	for _, fault := range []string{"kill", "pause"} {
		for _, replica := range folder.Replicas(s.Config, ash) {
			undo := must(s.Apply(fault, 0, replica))(t)
			echo(fmt.Sprintln(fault, replica))
			check(t, undo())
		}
	}
	s.kill(ash, trace.AllReplicas)
	check(t, cat.Process.Signal(syscall.SIGINT))
	if _ = cat.Wait(); cat.ProcessState.ExitCode() != 130 {
		t.Errorf("it exited with %d", cat.ProcessState.ExitCode())
	}
}

func TestACommandEndsWithItsVisitorOrItsJob(t *testing.T) {
	s := newSite(t)
	id := s.running(s.spec(1, time.Hour, untilEnd)).Summary.Id
	left := s.visitor("exec", id, "--", "sh", "-c", stubborn)
	check(t, left.Start())
	s.read("pid")
	interrupted := time.Now()
	check(t, left.Process.Signal(syscall.SIGINT))
	s.within("the command's death", interrupted, s.deathOfStubborn(), 15*time.Second)
	_ = left.Wait()

	// Nobody reads this one's output.
	stuck := s.visitor("exec", id, "--", "sh", "-c", "trap '' TERM; echo $$ > second; exec yes")
	out := must(stuck.StdoutPipe())(t)
	check(t, stuck.Start())
	command := s.pidsIn("second")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.eventually("the command to be killed", func() bool { return !command.alive() })
	must(io.Copy(io.Discard, out))(t)
	if _ = stuck.Wait(); stuck.ProcessState.ExitCode() != 1 {
		t.Errorf("it exited with %d", stuck.ProcessState.ExitCode())
	}
}

// apart has a command run where the scripts' folder is another, which has an old file with the name of their output.
func (s *site) apart(cmd *exec.Cmd) *exec.Cmd {
	unshare := []string{"unshare", "--map-root-user", "--mount"}
	if err := exec.Command(unshare[0], unshare[1], unshare[2], "true").Run(); err != nil {
		s.Skip("this account cannot have mounts of its own:", err)
	}
	hide := `mount -t tmpfs none "$0" && echo stale > "$0/log" && touch -d yesterday "$0/log" && exec "$@"`
	cmd.Path, cmd.Args = must(exec.LookPath(unshare[0]))(s), append(append(unshare, "sh", "-c", hide, s.work), cmd.Args...)
	return cmd
}

func TestOutputIsFollowedWithNoSharedFolder(t *testing.T) {
	s := newSite(t)
	spec := s.spec(2, time.Hour, "echo early; "+untilEnd+"; seq 500000; echo oops >&2")
	spec.Pieces[0].Script.Output, spec.Pieces[0].Script.Error = "log", "errors"
	id := s.submit(spec).Id
	follow, errs := s.apart(s.visitor("output", "-f", id)), &strings.Builder{}
	out := bufio.NewReader(must(follow.StdoutPipe())(t))
	follow.Stderr = errs
	check(t, follow.Start())
	first := must(out.ReadString('\n'))(t)
	for _, replica := range folder.Replicas(s.Config, ash) {
		check(t, must(s.Kill(replica))(t)())
	}
	s.touch("end")
	rest := must(io.ReadAll(out))(t)
	want := s.read("errors") + s.read("log") + "\n"
	if err := follow.Wait(); err != nil || strings.TrimSpace(errs.String())+first+string(rest) != want {
		t.Errorf("it gave %v, %q, and %d bytes after %q", err, errs, len(rest), first)
	}
	s.wantFrom(s.apart(s.visitor("output", id)), 0, "\n500000\n")
}

func TestACommandReachesAJobBehindRelaysUntilItsVisitorIsRevoked(t *testing.T) {
	sh, s := newOperatedSite(t, strings.Replace(machines("2m"), "nodes_per_agent = 1", "nodes_per_agent = 1\nagents_per_relay = 4", 1))
	job := s.running(s.spec(4, time.Hour, untilEnd))
	for _, node := range must(hostlist.Expand(job.Runs[0].Nodes))(t) {
		s.wantFrom(s.visitor("exec", job.Summary.Id, "--node", node, "--", "printenv", "TUTTI_NODE"), 0, node)
	}
	sh.run(0, "credential", "ops", "--admin")
	visit := s.visitor("exec", job.Summary.Id, "--credential", sh.home+"/ops.pem", "--", "sh", "-c", "echo > inside; exec tee typed")
	in := must(visit.StdinPipe())(t)
	check(t, visit.Start())
	s.read("inside")
	sh.run(0, "revoke", "ops")
	must(io.WriteString(in, "too late\n"))(t)
	s.wantFrom(s.visitor("exec", job.Summary.Id, "--", "sh", "-c", "sleep 2; test ! -s typed"), 0, "")
	check(t, visit.Process.Kill())
	_ = visit.Wait()
}

func TestANodeThatMissesAVisitIsAskedAgain(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	job := s.running(s.spec(1, time.Hour, untilEnd))
	visit := s.visitor("exec", job.Summary.Id, "--timeout", "1m", "--", "sh", "-c", "echo once >> ran")
	resume := must(s.Apply(trace.Pause, 0, s.agentOf(job.Runs[0].Nodes)))(t)
	s.await(job.Summary.Id, "the node's session to end", inState(tuttiv1.State_STATE_UNKNOWN))
	visit.Stderr = &strings.Builder{}
	check(t, visit.Start())
	time.Sleep(tether.FirstPatience / 3)
	check(t, resume())
	if err := visit.Wait(); err != nil || s.read("ran") != "once" {
		t.Errorf("it gave %v: %s", err, visit.Stderr)
	}
}
