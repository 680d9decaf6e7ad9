package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// An exchange is a command line, and what it should print.
type exchange struct{ line, want string }

func (s *site) converse(exchanges ...exchange) {
	s.Helper()
	run := s.slurmShell()
	for _, e := range exchanges {
		if got, _ := run("TUTTI=" + must(os.Executable())(s) + "\n" + e.line); strings.TrimSpace(got) != e.want {
			s.Errorf("%s\nprinted %q, want %q", e.line, got, e.want)
		}
	}
}

func (s *site) write(name, text string) {
	check(s, os.WriteFile(filepath.Join(s.work, name), []byte(text), 0o600))
}

func TestAScriptInheritsFromItsSubmitterHoweverItIsSubmitted(t *testing.T) {
	s := newSite(t)
	s.write("look.sh", "#!/bin/sh\necho $(umask) $(ulimit -n) ${CUDA_VISIBLE_DEVICES-none} $(stat -L -c %a /proc/$$/fd/1)\n")
	s.write("slurm.sh", "#!/bin/sh\n#SBATCH -t 1 -p ash\n. ./look.sh\n")
	s.write("flow.toml", "limit='1m'\n[[piece]]\ncluster='ash'\nnodes=1\nscript='look.sh'\n[[piece]]\ncluster='birch'\nnodes=1\ncommand=':'\n")
	var exchanges []exchange
	for _, submit := range []string{
		"sbatch -W -o $out slurm.sh", "sbatch -W -o $out -p ash : -p birch slurm.sh", "$TUTTI submit --wait -o $out slurm.sh",
		"$TUTTI submit --wait -o $out -M ash -t 1m look.sh", "$TUTTI submit --wait -o $out flow.toml",
	} {
		exchanges = append(exchanges, exchange{
			"out=out$$; umask 077; ulimit -Sn 333; CUDA_VISIBLE_DEVICES= " + submit + " >/dev/null; cat $out", "0077 333 none 600",
		})
	}
	s.converse(exchanges...)
}

func TestTasksInheritFromTheirScriptOnEveryAgentAndCluster(t *testing.T) {
	s := newSite(t)
	s.write("tasks.sh", `#!/bin/sh
#SBATCH -p ash -N4 -n8 -t1 -m cyclic
#SBATCH hetjob
#SBATCH -p birch -N4
ulimit -St 999; export TMPDIR=$PWD/new
look='echo $(umask) $(ulimit -n) $(ulimit -t) $(stat -c %a $TMPDIR) $(grep SigIgn /proc/self/status | tr -d 0) ${HOSTNAME#$SLURMD_NODENAME}'
nohup srun sh -c "$look" : sh -c "$look" </dev/null | uniq -c | xargs
srun sh -c 'echo $SLURM_PROCID $SLURM_NODEID' | sort -n | cut -c3 | xargs`)
	s.converse(exchange{"umask 027; ulimit -Sn 900; sbatch -Q -W -o out tasks.sh; cat out", "12 0027 900 999 700 SigIgn:\n0 1 2 3 0 1 2 3"})
}

func TestAScriptReadsItsOwnJobAtOnce(t *testing.T) {
	s := newSite(t)
	s.write("own.sh", `#!/bin/sh
#SBATCH -t 1 -n3 -c2 -o own-%x --export=NIL
scontrol show job $SLURM_JOB_ID | grep -oE '(JobState|Command|StdOut|NumTasks|CPUs/Task)=[^ ]*|BatchHost=[a-z]*' | sed "s|$PWD|~|" | xargs`)
	const ofAsh = "JobState=RUNNING BatchHost=ash NumTasks=3 CPUs/Task=2 Command=~/own.sh StdOut=~/own-own.sh"
	s.converse(
		exchange{"sbatch -Q -W -p ash own.sh; cat own-own.sh", ofAsh},
		exchange{"sbatch -Q -W -p ash : -p birch own.sh; cat own-own.sh",
			ofAsh + " JobState=RUNNING BatchHost=birch NumTasks=1 CPUs/Task=1 Command=~/own.sh StdOut=~/own-own.sh"},
	)
}

func TestAHetjobHonoursTheScriptsOptions(t *testing.T) {
	s := newSite(t)
	s.write("het.sh", `#!/bin/sh
#SBATCH -p ash -N2 -n3 -t 2 -J air --comment note -D sub -o %x.out -e %x.err -i ../in --export=KEPT,SET=1 --no-requeue
#SBATCH hetjob
#SBATCH -p birch --ntasks-per-node=2 -c2 -N3 --mem=1G
echo ${PWD##*/} $1 $(cat) $KEPT $SET ${DROPPED-none} $SLURM_JOB_NAME $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME))
echo $SLURM_HET_SIZE $SLURM_TASKS_PER_NODE_HET_GROUP_0 $SLURM_TASKS_PER_NODE_HET_GROUP_1 $SLURM_JOB_CPUS_PER_NODE_HET_GROUP_1
scontrol show hostnames "$SLURM_JOB_NODELIST_HET_GROUP_1" | sort >told
srun --het-group=1 printenv SLURMD_NODENAME | sort -u | cmp - told
srun --het-group=1 sh -c 'echo ${PWD##*/} $SLURM_CPUS_PER_TASK $SLURM_MEM_PER_NODE $KEPT' | uniq -c | xargs
scontrol show job $SLURM_JOB_ID | grep -oE 'Requeue=.|Comment=.*' | sort -u | xargs
echo error >&2; exit 3`)
	const output = "sub arg input k 1 none air 120\n2 2,1 2(x3) 4(x3)\n6 sub 2 1024 k\nComment=note Requeue=0"
	s.converse(
		exchange{"mkdir sub; echo input >in; echo old | tee sub/air.out >sub/air.err; KEPT=k DROPPED=d sbatch -W --parsable het.sh arg; echo $?", "1000001000\n3"},
		exchange{"cat sub/air.out sub/air.err", output + "\nerror"},
		exchange{"KEPT=k sbatch -Q -W --open-mode=append het.sh arg; cat sub/air.err", "error\nerror"},
		exchange{"sbatch -Q -H het.sh; sbatch -Q -d afterok:1000003000 het.sh; squeue -h -p birch -o '%i %r'", "1000003000+1 JobHeldUser\n1000004000+1 Dependency"},
		exchange{"sbatch -Q -b 2099-01-01 -A lab het.sh; squeue -h -p birch -j 1000005000 -o '%a %r' | sed s/Reservation/BeginTime/", "lab BeginTime"},
	)
}

func TestAHetjobKnowsOfANodeThatAnotherGroupSwappedAfterGo(t *testing.T) {
	s := newSite(t)
	const script = `echo $SLURM_JOB_NODELIST_HET_GROUP_1 $(srun --het-group=1 -n1 printenv TUTTI_NODES SLURM_JOB_NODELIST_HET_GROUP_1) >last`
	spec := s.stepSpec(time.Hour, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob, spec.Pieces[1].Nodes = true, true, 3
	check(t, s.client.Drain(s.ctx, "birch", &tuttiv1.DrainRequest{Nodes: "birch4", Reason: "spare"}))
	promise := s.promise(spec, 4*time.Second)
	s.await(promise.Id, "go", armed)
	check(t, s.client.Drain(s.ctx, "birch", &tuttiv1.DrainRequest{Nodes: "birch4", Resume: true}))
	s.awaitGo()
	must(s.FailNodes("birch3"))(t)
	job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED)
	// On a busy machine the correction may miss the start, and the job then runs again.
	t.Logf("attempt %d", job.Attempt)
	if got, nodes := s.read("last"), job.Runs[1].Nodes; got != nodes+" "+nodes+" "+nodes || strings.Contains(nodes, "3") {
		t.Errorf("the script printed %q, and group 1 had %s", got, nodes)
	}
}

// Each round fails a node that is armed, and then cuts the way by which its replacement is made known.
func TestEveryHetjobThatCompletesHadItsTrueNodes(t *testing.T) {
	s := newSite(t)
	const script = `echo $SLURM_JOB_NODELIST_HET_GROUP_0 $SLURM_JOB_NODELIST_HET_GROUP_1 >$TUTTI_JOB_ID`
	for round, group := range []int{parent, ash, birch} {
		var ids []uint64
		for range 3 {
			spec := s.spec(1, time.Minute, script, script)
			spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
			ids = append(ids, s.promise(spec, 3*time.Second).Id)
		}
		victim := s.await(ids[round], "named nodes", armed).Runs[1].Nodes
		leader := must(s.Select(s.ctx, group, trace.Leader, 0))(t)
		repair := must(s.FailNodes(victim))(t)
		restart := must(s.Kill(leader...))(t)
		for _, id := range ids {
			job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
			if got, want := s.read(fmt.Sprint(id)), strings.Join(job.Summary.Nodes, " "); got != want {
				t.Errorf("attempt %d of job %d was told %q, and had %q", job.Attempt, id, got, want)
			}
		}
		check(t, errors.Join(repair(), restart()))
	}
}

func TestEachClusterAccountsForItsOwnPiece(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(2, time.Minute, "until [ -e end ]; do sleep 0.1; done", "true")).Id
	s.await(id, "the end on birch", func(job *tuttiv1.Job) bool { return len(job.Summary.Uses) > 0 })
	s.converse(exchange{"squeue -h -o '%P %t'; sacct -nP -j 1000001000 -o State", "ash R\nRUNNING\nCOMPLETING"})
	time.Sleep(3 * time.Second)
	s.touch("end")
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	for piece, use := range job.Summary.Uses {
		if use.NodeSeconds != job.Runs[piece].GetNodeSeconds() {
			t.Errorf("piece %d is charged %v for %v", piece, use, job.Runs[piece])
		}
	}
	s.converse(
		exchange{"sacct -nP -j 1000001000 -o CPUTimeRAW | xargs | awk '{print ($1 - $2 >= 8)}'", "1"},
		exchange{"$TUTTI usage --by cluster | awk '{print $1, $2}'", "CLUSTER JOBS\nash 1\nbirch 1"},
	)
}
