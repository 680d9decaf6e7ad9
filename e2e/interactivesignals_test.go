package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnInteractiveCommandHasItsJobsGrace(t *testing.T) {
	s := newSite(t)
	for i, line := range []string{"salloc", "srun", "srun --pty"} {
		name, said := fmt.Sprint("id", i), &bytes.Buffer{}
		cmd := s.atLogin(append(strings.Fields(line+" -p ash -t 5 sh -c"), "trap 'sleep 1.5; echo saved; exit' TERM; sleep 100 & echo $SLURM_JOB_ID > "+name+"; wait")...)
		cmd.Stdout = said
		check(t, cmd.Start())
		s.says(0, "scancel", s.read(name))
		if _ = cmd.Wait(); !strings.Contains(said.String(), "saved") {
			t.Errorf("%s said %q", line, said)
		}
	}
}

func TestAnInteractiveJobOutlivesASignalThatItsProgramHandles(t *testing.T) {
	s := newSite(t)
	for i, c := range [][2]string{
		{"salloc", "scancel --full -s USR1"}, {"srun", "scancel --full -s USR1"}, {"salloc", "tutti signal USR1"}, {"srun", "tutti signal USR1"},
		{"salloc --signal=B:USR1@290", "squeue -j"}, {"srun --pty", "scancel -s USR1"},
	} {
		name := fmt.Sprint("id", i)
		cmd := s.atLogin(append(strings.Fields(c[0]+" -p ash -t 5 sh -c"), "trap 'sleep 1; exit 0' USR1; sleep 30 & echo $SLURM_JOB_ID > "+name+"; wait; exit 9")...)
		check(t, cmd.Start())
		s.says(0, append(strings.Fields(c[1]), s.read(name))...)
		if err, job := cmd.Wait(), s.lastJob(); err != nil || job.State != tuttiv1.State_STATE_COMPLETED {
			t.Errorf("%q ended with %v, and left %v", c, err, job)
		}
	}
}

func TestATerminalIsRefusedForSeveralTasksButNotForAShell(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	for _, line := range []string{"srun -p ash -t 1 -N2 --pty true", "srun -p ash -t 1 -n2 --pty true", "salloc -p ash -t 1 -N2 srun --pty true"} {
		sh.shows(s.says(1, strings.Fields(line)...), "--pty is for one task")
	}
	shell := s.atLogin(strings.Fields("srun -p ash -t 1 -N2 --pty sh -i")...)
	shell.Stdin = strings.NewReader("exit 7\n")
	s.wantFrom(shell, 7, "")
}

func TestALookInsideJoinsNoMPIWorld(t *testing.T) {
	s := newSite(t)
	const step = `srun printenv SLURM_PROCID >> ranks`
	id := s.submitFile("", `world = true | command = "`+untilEnd+`; `+step+`"`, `world = true | command = "`+step+`"`)
	s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
	if got := s.says(0, "srun", "--jobid", fmt.Sprint(id), "--overlap", "printenv", "SLURM_NTASKS"); got != "1\n" {
		t.Fatalf("the visitor's step has %q tasks", got)
	}
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestACancelledShellLetsItsProgramSaveAndGoesNoFurther(t *testing.T) {
	s := newSite(t)
	program := writeFile(t, "save", "trap 'sleep 1; echo > saved$1; exit' TERM; sleep 100 & echo $SLURM_JOB_ID > id$1; wait")
	for i, form := range []string{"sh %s %d", "x=$(sh %s %d)"} {
		shell := s.atLogin(strings.Fields("srun -p ash -t 5 --pty bash --norc")...)
		typed := must(shell.StdinPipe())(t)
		check(t, shell.Start())
		must(fmt.Fprintf(typed, form+"; echo > further\n", program, i))(t)
		s.says(0, "scancel", s.read(fmt.Sprint("id", i)))
		_ = shell.Wait()
		if got, _ := s.slurmShell()(fmt.Sprintf("echo saved%d* further*", i)); got != fmt.Sprintf("saved%d further*\n", i) {
			t.Errorf("%s left %s", form, got)
		}
	}
}

func TestACancelledShellRunsItsTrapAndNoOtherCommand(t *testing.T) {
	s := newSite(t)
	for i, program := range []string{"trap : TERM; echo $SLURM_JOB_ID > id%d; while :; do sleep 1; done", "echo $SLURM_JOB_ID > id%d; exec sleep 100"} {
		shell := s.atLogin(strings.Fields("srun -p ash -t 5 --pty bash --norc")...)
		typed := must(shell.StdinPipe())(t)
		check(t, shell.Start())
		must(fmt.Fprintf(typed, "trap 'echo > saved%d' EXIT\nsh -c '"+program+"'; echo > further\n", i, i))(t)
		s.says(0, "scancel", s.read(fmt.Sprint("id", i)))
		_ = shell.Wait()
		if got, _ := s.slurmShell()(fmt.Sprintf("echo saved%d* further*", i)); got != fmt.Sprintf("saved%d further*\n", i) {
			t.Errorf("%s left %s", program, got)
		}
	}
}

func TestSrunDoesNotWaitForEverOnAJobThatTheSiteHolds(t *testing.T) {
	s := newSiteWithPrograms(t, machinesSite, "", map[string]string{"prolog": "echo try >> log; [ $SLURM_JOB_NAME = mends -a $(wc -l < log) -gt 3 ]"})
	s.says(0, "srun", "-p", "ash", "-t", "1", "-J", "mends", "true")
	if said := s.says(1, "srun", "-p", "ash", "-t", "1", "-J", "never", "true"); !strings.Contains(said, "prolog") {
		t.Errorf("it said %q", said)
	}
}
