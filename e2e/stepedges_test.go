package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAStepsPathsMeanWhatTheyMeanToTheShell(t *testing.T) {
	const behindLink = `rm -rf real link in; mkdir -p real/run real/bin; ln -s real/run link; echo wrong | tee in >kept; echo right >real/in; cd link; `
	s := newSite(t)
	s.wantPrinted("-p ash -N1", map[string]string{
		behindLink + `srun -i ../in -o ../kept cat; cat ../kept ../../kept | xargs`:                                    "right wrong",
		behindLink + `srun -D .. bash -c 'cat in "$PWD/in"' | xargs`:                                                   "right right",
		behindLink + `ln -s /bin/echo ../bin/greet; PATH=$PATH:$PWD/../bin srun greet hello`:                           "hello",
		`echo first; srun -o /dev/stdout -e /dev/stderr sh -c 'echo second' ; srun -o NONE echo; ls -d N* 2>/dev/null`: "first\nsecond",
	})
	spec := s.spec(1, time.Minute, "#!/bin/bash\ncat \"$PWD/in\"")
	spec.Pieces[0].Script.Dir = s.work + "/link/.."
	if got := s.outputOf(s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)); got != "right" {
		t.Errorf("the script's $PWD has the %s file", got)
	}
}

func TestSrunsSharedFilesAreInItsOwnFolder(t *testing.T) {
	const start = `rm -rf w; mkdir -p w/run; cd w; echo meant >in; echo other >run/in; `
	newSite(t).wantPrinted("-p ash -N1", map[string]string{
		start + `srun -D run -i in -o out%s -e err sh -c 'cat; cat in >&2'; cat out0 err; ls run`: "meant\nother\nin",
		start + `srun -D run -o t%t -e n%n true; ls run | xargs`:                                  "in n0 t0",
		start + `$(readlink $(which srun)) run -D run -i in -o out cat; cat run/out`:              "other",
	})
}

func TestAStepOpensItsFilesAsSlurmDoes(t *testing.T) {
	const start = `rm -rf w; mkdir -p w/run; cd w; umask 022; `
	newSite(t).wantPrinted("-p ash -N1", map[string]string{
		start + `srun -D run -o %u true; ls | xargs; ls run | wc -l`:                         "run\n1",
		start + `SLURM_UMASK=077 srun -o t%t -e all.err true; stat -c %a t0 all.err | xargs`: "600 644",
		start + `echo in | srun -i - -o - -e - cat; ls`:                                      "in\nrun",
		start + `echo kept >old; srun -o old -i missing true 2>/dev/null; cat old`:           "kept",
	})
}

func TestSrunHeedsSlurmsUmaskOutsideAStep(t *testing.T) {
	newSite(t).wantPrinted("-p ash -N2", map[string]string{
		`umask 022; SLURM_UMASK=077 srun sh -c 'echo $(umask) $SLURM_UMASK' | uniq`: "0077 0077",
		`umask 022; srun -n1 -N1 sh -c 'umask 027; srun --overlap -n1 sh -c umask'`: "0027",
		`SLURM_UMASK=9 srun echo ran 2>&1 | grep -c 'error: SLURM_UMASK'`:           "1",
	})
}

func TestSrunExportsAQuotedValueWhole(t *testing.T) {
	s := newSite(t)
	s.wantPrinted("-p ash -N1", map[string]string{
		`srun '--export=ALL,LIST="a,b=1,c",NEXT=2' sh -c 'echo $LIST $NEXT $b'`:   `"a,b=1,c" 2`,
		`srun --export="ALL,'LIST=a,b=1',\"NEXT=2\"" sh -c 'echo $LIST $NEXT $b'`: "a,b=1 2",
	})
	s.wantPrinted(`-p ash -N1 --export="ALL,'LEVELS=500,850'"`, map[string]string{"echo $LEVELS": "500,850"})
}

// Slurm 24.11 and 26.05 print the same, but for the warning's line.
func TestATaskIsToldOfItsOwnStep(t *testing.T) {
	const builds = `for b in old new; do mkdir -p $b; printf '#!/bin/sh\necho %s' $b >$b/model; chmod +x $b/model; done; PATH=$PWD/old:$PATH; `
	newSite(t).wantPrinted("-p ash -N2 --exclusive --ntasks-per-node=1 -J job", map[string]string{
		builds + `for e in PATH=$PWD/new ALL,PATH=$PWD/new PATH; do srun -N1 --export=$e model 2>/dev/null; done | xargs`: "new old old",
		`L=1 srun -N1 --export=ALL,L=2 true 2>&1 | grep -c "Slurm would keep the caller's"`:                               "1",

		`srun -n8 --ntasks-per-node=4 printenv SLURM_NTASKS_PER_NODE | uniq`:                                             "4",
		`srun -J step printenv SLURM_JOB_NAME | uniq; srun printenv SLURM_JOB_NAME SLURM_CPUS_ON_NODE | sort -u`:         "step\n4\njob",
		`srun -N1 -n1 -c2 printenv SLURM_CPUS_ON_NODE SLURM_TRES_PER_TASK; srun -N1 --exact printenv SLURM_CPUS_ON_NODE`: "2\ncpu=2\n1",
		`for v in SLURM_CPUS_PER_TASK=2 SLURM_EXACT=1; do env $v srun -N1 -n1 printenv SLURM_CPUS_ON_NODE; done`:         "2\n1",
		`srun -N1 -n1 --tres-per-task=cpu=2 printenv SLURM_CPUS_ON_NODE`:                                                 "2",
	})
}

func TestAJobsOpenModeReachesItsSteps(t *testing.T) {
	s := newSite(t)
	const script = `echo old >file; srun -o file echo new; $TUTTI run -o file echo newer; xargs <file; srun --open-mode=truncate -o file echo last; cat file`
	spec := s.stepSpec(time.Minute, script)
	spec.Pieces[0].Nodes, spec.Pieces[0].Script.Append = 1, true
	if got, want := s.outputOf(s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)), "old new newer\nlast"; got != want {
		t.Errorf("it printed %q, want %q", got, want)
	}
}

func TestAJobWithAChoiceHasTheOutputOfAnOrdinaryOne(t *testing.T) {
	s := newSite(t)
	for _, choice := range []string{"-p ash -N1-2", "-p ash,birch -N1"} {
		check(t, os.WriteFile(filepath.Join(s.work, "batch.out"), []byte("stale\n"), 0o600))
		s.wantPrinted(choice, map[string]string{"echo fresh": "fresh"})
	}
}

func TestSrunHeedsOrRefusesSlurmsVariables(t *testing.T) {
	newSite(t).wantPrinted(twoGroups, map[string]string{
		`SLURM_KILL_BAD_EXIT=1 srun -t 1 sh -c '[ $TUTTI_RANK = 3 ] && exit 200; sleep 600' 2>&1 | grep -c -e 'code 200' -e limit`: "1",

		`mkdir -p d; SLURM_LABELIO= SLURM_WORKING_DIR=d SLURM_STDOUTMODE=o srun -n1 sh -c 'basename $PWD'; cat o`:                                                  "0: d",
		`SLURM_LABELIO=0 SLURM_STDOUTMODE=o srun -n1 -o all echo plain`:                                                                                            "plain",
		`SLURM_JOB_NUM_NODES=2 srun echo | wc -l; SLURM_NNODES=3 srun echo | wc -l; SLURM_NPROCS=5 srun echo | wc -l`:                                              "2\n3\n5",
		`for v in HOSTFILE=hosts TASK_PROLOG=x JOB_ID=1 DISTRIBUTION=arbitrary; do env SLURM_$v srun echo ran 2>&1 | grep -c "error: SLURM_${v%=*}"; done | xargs`: "1 1 1 1",
		`SLURM_CPU_BIND=cores SLURM_EPILOG=none srun -n1 echo ran 2>&1 | cut -c-29`:                                                                                "srun: warning: SLURM_CPU_BIND\nran",
		`SLURM_MINE=1 TUTTI_MINE=2 srun --het-group=1 -n1 sh -c 'echo $SLURM_MINE $TUTTI_MINE $TUTTI_PIECE'`:                                                       "1 2 1",
	})
}

func TestLinesStayWholeInAPipe(t *testing.T) {
	const task = ` sh -c 'yes $(printf "%0${0}d" 0 | tr 0 $TUTTI_RANK) | head -n $1 >&$((1 + TUTTI_RANK % 2))' `
	const torn = ` | tr -s 0-9 | grep -vc '^.$'`
	newSite(t).wantPrinted("-p ash -N4", map[string]string{
		`srun` + task + `9000 2000 2>&1` + torn + `; true`:                                             "0",
		`(srun -n2` + task + `70 200000 & srun -n3` + task + `70 200000; wait) 2>&1` + torn + `; true`: "0",
	})
}

func TestTasksHaveTheirCallersLimitsHoweverTight(t *testing.T) {
	newSite(t).wantPrinted("-p ash -N4", map[string]string{
		`ulimit -Sn 64; srun -n32 sh -c 'ulimit -Sn' | uniq -c | xargs`:                               "32 64",
		`ulimit -Sv 1900000; for i in 1 2 3; do srun -n64 sh -c 'ulimit -Sv'; done | uniq -c | xargs`: "192 1900000",
		`ulimit -Sv 1900000; echo >bad; chmod +x bad; srun -n1 ./bad 2>/dev/null; echo $?`:            "127",
		`ulimit -Sv 1900000 -Sn 777; srun -n1 sh -c 'ulimit -Sn'`:                                     "777",
		`ulimit -Sn 32; echo >bad; chmod +x bad; srun -n1 ./bad 2>/dev/null; echo $?`:                 "127",
	})
}

func TestATaskGetsOnlyGPUsThatExist(t *testing.T) {
	s := newSiteFrom(t, strings.Replace(smallSite, `"birch[1-4]"`, `"birch1"`, 1)+"gpus = 4\n[[cluster.nodes]]\nnames = \"birch2\"\ncpus = 4\nmemory = \"16G\"\ngpus = 1\n")
	const seen = ` sh -c 'echo $TUTTI_NODE:$CUDA_VISIBLE_DEVICES; sleep 0.2'`
	spec := s.stepSpec(time.Minute, `for i in $(seq 12); do srun -n1 -G1`+seen+` & done | grep -c 'birch2:[^0]'
		srun`+seen+` | sort | xargs; srun --gpu-bind=none`+seen+` | sort | xargs
		srun -n1 --overlap -G2`+seen+`; srun --gpus-per-node=2 true 2>&1 | grep -c 'have fewer'`)
	spec.Pieces[0].Cluster, spec.Pieces[0].Nodes, spec.Pieces[0].Gpus = "birch", 2, 1
	job := must(s.client.Wait(s.ctx, s.submit(spec).Id))(t)
	if got, want := s.outputOf(job), "0\nbirch1:0,1,2,3 birch2:0\nbirch1:0,1,2,3 birch2:0\nbirch1:0,1\n1"; got != want {
		t.Errorf("on %s it printed %q, want %q", job.Runs[0].Nodes, got, want)
	}
}

func TestATaskGetsOnlyGPUsThatAreFree(t *testing.T) {
	scripts := map[string]string{
		`for i in 1 2 3; do srun -O -n1 -r0 -w birch1 -G4 sh -c 'mkdir busy && sleep 0.3 && rmdir busy && echo ok' & done | grep -c ok`: "3",
	}
	for _, node := range []string{"birch1", "birch4"} {
		scripts[fmt.Sprintf(`rm -f up; srun -w %s -G4 sh -c 'trap "sleep 2; rm up; exit" TERM; touch up; sleep 600 & wait' & first=$!
			until [ -e up ]; do sleep 0.1; done; disown; kill -KILL $first
			srun -w %[1]s -G1 sh -c '[ -e up ] && echo shared || echo alone'`, node)] = "alone"
	}
	newSiteFrom(t, gpuSite).wantPrinted("-p birch -N4 --gres=gpu:4", scripts)
}

func TestAJobThatLosesAStepsSupervisorIsRequeued(t *testing.T) {
	s := newSite(t)
	for _, node := range []string{"ash1", "ash4"} {
		s.work = t.TempDir()
		id := s.submit(s.stepSpec(time.Minute, `[ $TUTTI_ATTEMPT = 1 ] || exit 0
			srun -w `+node+` sh -c 'echo $PPID >supervisor; sleep 600'; [ $? = 143 ] || touch wrong`)).Id
		check(t, syscall.Kill(must(strconv.Atoi(s.read("supervisor")))(t), syscall.SIGKILL))
		job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
		if _, err := os.Stat(s.work + "/wrong"); err == nil || job.Attempt != 2 {
			t.Errorf("on %s the script went on, or was not run again: %v", node, job)
		}
	}
}

func TestAScriptThatKillsAStepAndAllBelowItGoesOn(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.stepSpec(time.Minute, `srun -n1 sh -c 'echo $PPID >supervisor; sleep 600' &
		until [ -s supervisor ]; do sleep 0.1; done; kill -KILL $! $(cat supervisor); sleep 2`)).Id
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Errorf("job = %v", job)
	}
}

func TestAHetjobGoesOnPastAGroupsLimit(t *testing.T) {
	s := newSite(t)
	script := `srun -n1 sh -c 'until [ -e stopped ]; do sleep 0.1; done; sleep 2; echo outlived' : sh -c 'trap "touch stopped; exit" TERM; sleep 600 & wait' 2>err
		echo $?; srun --het-group=1 true 2>>err || grep -q 'time limit' err && srun -n1 echo gathered`
	spec := s.stepSpec(time.Minute, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob, spec.Pieces[1].Limit = true, true, 12
	got := strings.Fields(s.outputOf(s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)))
	if len(got) != 3 || got[0] != "outlived" || got[1] == "0" || got[2] != "gathered" {
		t.Errorf("it printed %q", got)
	}
}

func TestALowLimitOnAddressSpaceFailsSrunAloudAndWorksInTheTask(t *testing.T) {
	newSite(t).wantPrinted("-p ash -N1", map[string]string{
		`(ulimit -Sv 500000; srun touch ran) 2>said && [ -e ran ] || [ -s said -a ! -e ran ] && echo plain`: "plain",
		`srun sh -c 'ulimit -Sv 500000; ulimit -Sv'`:                                                        "500000",
	})
}
