package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"tutti/internal/text/hostlist"
)

func TestACommandHasTheScriptsVariablesOnEachNode(t *testing.T) {
	const tell = "echo $DEPTH $TUTTI_NODES $TUTTI_CLUSTER $TUTTI_PORT $TUTTI_RENDEZVOUS $SLURM_JOB_NUM_NODES $SLURM_JOB_END_TIME $PATH $PWD $(umask)"
	s := newSiteFrom(t, machines("2m"))
	spec := s.spec(2, time.Hour, tell+" >told; "+untilEnd)
	script := spec.Pieces[0].Script
	script.Env, script.Umask = append(script.Env, "DEPTH=deep"), new(uint32(0o077))
	job := s.running(spec)
	for _, node := range must(hostlist.Expand(job.Runs[0].Nodes))(t) {
		s.wantFrom(s.visitor("exec", job.Summary.Id, "--node", node, "--", "sh", "-c", tell+" $HOSTNAME"), 0, fmt.Sprintln(s.read("told"), node))
	}
}

func TestATerminalInAJobDropsNoOption(t *testing.T) {
	s := newSiteFrom(t, machines("2m"))
	job := s.running(s.spec(2, time.Hour, untilEnd))
	nodes := must(hostlist.Expand(job.Runs[0].Nodes))(t)
	try := func(option, then string, code int, want string) {
		s.wantFrom(s.atLogin("srun", "--jobid", fmt.Sprint(job.Summary.Id), "-N1", "-n1", option, "--pty", "sh", "-c", "echo on $SLURMD_NODENAME $MINE $MODE; "+then), code, want)
	}
	try("--export=ALL,MODE=check", "", 0, "kept check")
	try("--exclude="+nodes[0], "", 0, "on "+nodes[1])
	try("--relative=1", "", 0, "on "+nodes[1])
	try("--exclude="+job.Runs[0].Nodes, "", 1, "none of the job's nodes")
	try("--multi-prog", "", 1, "--multi-prog cannot be honoured")
	try("--output=file", "", 1, "--output does not go with --pty")
	try("--gres=gpu:3", "", 1, "GPUs other than the job's")
	try("--gres=none", `echo "sees ${CUDA_VISIBLE_DEVICES-all}."`, 0, "sees .")
	s.wantFrom(s.atLogin(strings.Fields("srun -p ash -t 1 -o file --pty true")...), 1, "--output does not go with --pty")
	s.wantFrom(s.atLogin("srun", "--jobid", fmt.Sprint(job.Summary.Id), "--pty", "true"), 1, "--pty is for one task")
	try("--time=1", "sleep 600", 143, "time limit")
}

func TestStepsRunInTheBackgroundOfAnInteractiveShell(t *testing.T) {
	s := newSite(t)
	shell := s.atLogin("srun", "-p", "ash", "-t", "9", "--pty", "bash", "--norc", "-i")
	keys := must(shell.StdinPipe())(t)
	check(t, shell.Start())
	must(io.WriteString(keys, "srun -n1 sleep 1 & wait $!; echo $? >code; srun -n1 sh -c 'echo >reading; head -1 >typed' & until [ -e reading ]; do sleep 0.1; done; fg; exit\n"))(t)
	if code := s.read("code"); code != "0" {
		t.Fatalf("the step ended with %s", code)
	}
	s.read("reading")
	must(io.Copy(keys, strings.NewReader("hello\n")))(t)
	if typed := s.read("typed"); typed != "hello" {
		t.Errorf("in the foreground it read %q", typed)
	}
	check(t, shell.Wait())
}
