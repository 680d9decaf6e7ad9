package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/slurm"
	"tutti/internal/lab/trace"
)

// stepSpec is spec for whole clusters, whose nodes two agents share, with srun on the PATH.
func (s *site) stepSpec(limit time.Duration, scripts ...string) *tuttiv1.JobSpec {
	links := s.TempDir()
	check(s, slurm.Link(links, must(os.Executable())(s)))
	spec := s.spec(4, limit, scripts...)
	for _, piece := range spec.Pieces {
		piece.Script.Env = append(piece.Script.Env, "PATH="+links+":"+os.Getenv("PATH"))
	}
	return spec
}

func (s *site) outputOf(job *tuttiv1.Job) string {
	return strings.TrimSpace(string(must(os.ReadFile(job.Runs[0].Output))(s)))
}

func TestStepsDoAsTheirOptionsSay(t *testing.T) {
	s := newSite(t)
	const where = ` sh -c 'echo $SLURM_PROCID/$SLURM_NTASKS:$TUTTI_NODE.$SLURM_NODEID.$SLURM_LOCALID' | sort | xargs`
	for script, want := range map[string]string{
		`SLURM_NTASKS=9 $TUTTI run` + where:      "0/4:ash1.0.0 1/4:ash2.1.0 2/4:ash3.2.0 3/4:ash4.3.0",
		`SLURM_NTASKS=5 srun` + where:            "0/5:ash1.0.0 1/5:ash1.0.1 2/5:ash2.1.0 3/5:ash3.2.0 4/5:ash4.3.0",
		`srun -n3 -w ash[2,4] -m cyclic` + where: "0/3:ash2.0.0 1/3:ash4.1.0 2/3:ash2.0.1",

		`srun -l sh -c 'printf "a\nb"; exit $((TUTTI_RANK * 3 % 7))' 2>err >out; echo $?; sort out | xargs; grep -c 'task 2 on ash3.* 6' err`: "6\n0: a 0: b 1: a 1: b 2: a 2: b 3: a 3: b\n1",
		`srun -n2 -r2 -o 'o/%N-%t' -e none sh -c 'echo $TUTTI_RANK; echo no >&2'; cat o/ash3-0 o/ash4-1`:                                      "0\n1",
		`srun -n8 seq 50000 | sort -n | uniq -c | awk '$1 != 8' | wc -l`:                                                                      "0",

		`seq 400000 | srun -n3 sh -c '[ $TUTTI_RANK = 0 ] || wc -l' | xargs`: "400000 400000",
		`echo hi | srun -l -i 3 cat`:                                         "3: hi",
		`yes | srun -w ash4 head -n 1`:                                       "y",
		`umask 027; ulimit -Ss 4000; mkdir d; srun -w ash4 -D d sh -c 'umask; ulimit -s; basename $PWD' | xargs`: "0027 4000 d",
		`A=$(printf '\377') B=1 srun -w ash3 --export=A,C=2 sh -c 'echo "$A$B$C$0"' -K1 | od -An -c | xargs`:     "377 2 - K 1 n",

		`srun -K1 sh -c '[ $TUTTI_RANK = 3 ] && exit 200; sleep 600' 2>/dev/null; echo $?`: "200",
		`srun -t 1s sleep 600 2>&1 | grep -c 'time limit'`:                                 "1",
		`srun no-such-program 2>err; echo $?; grep -c 'not found' err`:                     "127\n2",
		`srun -N5 true; srun -w birch1 true 2>&1 | cut -c-28`:                              "srun: error: the step needs 5 of the job's nodes, and can have only 4\nsrun: error: \"birch1\" is not",
		`srun -N2 -n2000 true 2>&1 | grep -c 1024`:                                         "1",
		`srun -w ash4 srun true 2>&1 | grep -c "only a job's script"`:                      "1",
		// Twelve steps that each need a node take turns, and none shares one.
		`for i in $(seq 12); do srun -n1 -c4 sh -c 'mkdir $TUTTI_NODE && sleep 0.2 && rmdir $TUTTI_NODE && echo ok' & done | grep -c ok`: "12",
		// What a task leaves behind ends with its step.
		`srun -w ash4 sh -c 'setsid sleep 600 & echo $!' >left; kill -0 $(cat left) 2>/dev/null || echo gone`: "gone",
		`srun -w ash4 sh -c 'trap "echo saved; exit" USR1; echo >up; while :; do sleep 0.1; done' &
		until [ -e up ]; do sleep 0.1; done; kill -USR1 $!; wait $!`: "saved",
	} {
		job := must(s.client.Wait(s.ctx, s.submit(s.stepSpec(time.Minute, script)).Id))(t)
		if got := s.outputOf(job); got != want {
			t.Errorf("%s\nprinted %q, want %q", script, got, want)
		}
	}
}

func TestOnlyAJobsOwnProcessesStartItsTasks(t *testing.T) {
	s := newSite(t)
	s.submit(s.stepSpec(time.Minute, "echo $TUTTI_RUN >mark; sleep 600"))
	for mark, want := range map[string]string{"": "only inside a job's script", s.read("mark"): "only a job's script"} {
		cmd := exec.Command(must(os.Executable())(t), "run", "touch", "ran")
		cmd.Dir, cmd.Env = s.work, []string{"TUTTI_RUN=" + mark, "PATH=" + os.Getenv("PATH")}
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("got %v: %s", err, out)
		}
	}
	if _, err := os.Stat(filepath.Join(s.work, "ran")); err == nil {
		t.Error("a task ran")
	}
}

func TestAHetjobsScriptRunsOnceAndReachesEveryPiece(t *testing.T) {
	s := newSite(t)
	script := `echo once
		echo in | srun --het-group=1 -n2 -r2 sh -c 'echo $TUTTI_PIECE $TUTTI_NODE $(cat)' | sort
		srun -n1 printenv TUTTI_NODE : -n1 sh -c 'exit 5' 2>/dev/null; echo $?
		srun --het-group=1 sh -c 'echo $$ >>pids; exec sleep 600' >/dev/null 2>&1 &
		until [ -e end ]; do sleep 0.1; done`
	spec := s.stepSpec(time.Hour, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
	id := s.submit(spec).Id
	tasks := s.tasks("pids", 4)
	restart := s.kill(parent, trace.AllReplicas)
	s.touch("end")
	check(t, restart())
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if got, want := s.outputOf(job), "once\n1 birch3 in\n1 birch4 in\nash1\n5"; got != want || job.Attempt != 1 {
		t.Errorf("attempt %d printed %q, want %q", job.Attempt, got, want)
	}
	if tasks.alive() {
		t.Error("a task outlived the job")
	}
}
