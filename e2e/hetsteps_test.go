package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// gpuSite has two agents in each cluster, as the small site has, and GPUs in birch.
var gpuSite = smallSite + "gpus = 4\n"

// twoGroups are the directives of a hetjob on the whole site.
const twoGroups = "-p ash -N4\n#SBATCH hetjob\n#SBATCH -p birch -N4"

// batch runs a script with sbatch, and returns what it printed.
func (s *site) batch(directives, script string) string {
	s.Helper()
	text := "#!/bin/bash\n#SBATCH -t 2 -o batch.out " + directives + "\n" + script + "\n"
	check(s, os.WriteFile(filepath.Join(s.work, "batch.sh"), []byte(text), 0o600))
	s.slurmShell()("sbatch --quiet --wait batch.sh")
	return strings.TrimSpace(string(must(os.ReadFile(filepath.Join(s.work, "batch.out")))(s)))
}

func (s *site) wantPrinted(directives string, scripts map[string]string) {
	s.Helper()
	for script, want := range scripts {
		if got := s.batch(directives, script); got != want {
			s.Errorf("%s\nprinted %q, want %q", script, got, want)
		}
	}
}

func TestAGroupsIDChoosesThatGroup(t *testing.T) {
	const id, where = `$SLURM_JOB_ID_HET_GROUP_1`, ` -n1 printenv TUTTI_NODE 2>&1 | sed 's/.*\(different\|no such\|for srun\|own job\).*/\1/'; `
	newSite(t).wantPrinted(twoGroups, map[string]string{
		`srun --jobid ` + id + where + `srun --het-group=1 --jobid ` + id + where + `srun --het-group=1 --jobid $SLURM_JOB_ID` + where: "birch1\nbirch1\nbirch1",
		`SLURM_JOB_ID=` + id + `; srun` + where + `srun --het-group=1` + where + `srun --het-group=0` + where:                          "birch1\nbirch1\nash1",
		`srun --het-group=0 --jobid ` + id + where + `srun --jobid $SLURM_JOB_ID+2` + where + `srun --jobid $SLURM_JOB_ID+x` + where:   "different\nno such\nown job",
		`t=$(readlink $(which srun)); $t run --jobid ` + id + where + `$t run --jobid $SLURM_JOB_ID+0` + where:                         "for srun\nash1",
	})
}

func TestAHetjobsStepIsOneStep(t *testing.T) {
	const where = ` sh -c 'echo $SLURM_PROCID/$SLURM_NTASKS:$TUTTI_NODE.$SLURM_NODEID.$SLURM_LOCALID.$TUTTI_PIECE' | sort | xargs`
	newSite(t).wantPrinted(twoGroups, map[string]string{
		`srun -n3 -N2 : -n2 -r2` + where:                                                                                  "0/5:ash1.0.0.0 1/5:ash1.0.1.0 2/5:ash2.1.0.0 3/5:birch3.2.0.1 4/5:birch4.3.0.1",
		`srun --het-group=1 -n1 : --het-group=0 -n1` + where:                                                              "0/2:ash1.0.0.0 1/2:birch1.1.0.1",
		`srun --het-group=0-1 -w ash1 true 2>&1 | grep -c "which are birch"`:                                              "1",
		`srun -n1 : -n2 sh -c 'echo $SLURM_NNODES $SLURM_STEP_NODELIST $SLURM_TASKS_PER_NODE $SLURM_JOB_NODELIST' | uniq`: "3 ash1,birch[1-2] 1(x3) ash[1-4],birch[1-4]",
		`srun -n1 true; srun --het-group=1 -n1 printenv SLURM_STEP_ID SLURM_JOB_NODELIST | xargs`:                         "1 birch[1-4]",

		`srun --jobid $SLURM_JOB_ID -n1 echo ours; TUTTI_CREDENTIAL=none srun --jobid 1 true 2>&1 | grep -c "cannot read the credential"`: "ours\n1",
		`srun -n1 -o first echo a : -n1 -o second echo b; cat first second`:                                                               "a\nb",
		`srun -l -n1 -o 'rank%t' echo a : -n1 echo b; cat rank0 rank1`:                                                                    "0: a\n1: b",
		`echo y >in; echo x | srun -l -n1 cat : -n1 -r3 -i in cat | sort`:                                                                 "0: x\n1: y",
		`srun -n1 true : -n1 2>&1; srun --het-group=1 true : --het-group=1 true 2>&1`:                                                     "srun: error: give a command to run\nsrun: error: het group 1 is named twice in one step",
		// Two steps that each need both groups whole take turns.
		`for i in 1 2 3; do srun -c4 : -c4 sh -c 'mkdir $TUTTI_NODE && sleep 0.2 && rmdir $TUTTI_NODE && echo ok' & done | grep -c ok`: "24",
	})
}

func TestKillOnBadExitStopsEveryGroup(t *testing.T) {
	s := newSite(t)
	began := time.Now()
	s.wantPrinted(twoGroups, map[string]string{
		`srun -K1 -n1 sh -c 'exit 200' : sleep 600 2>/dev/null; echo $?`:                      "200",
		`srun --kill-on-bad-exit=1 sleep 600 : -n1 -r3 sh -c 'exit 200' 2>/dev/null; echo $?`: "200",
	})
	s.within("two steps with a failed task", began, time.Now(), time.Minute)
}

func TestTasksGetTheGPUsThatTheyAskFor(t *testing.T) {
	s := newSiteFrom(t, gpuSite)
	const seen = ` -l sh -c 'echo ${CUDA_VISIBLE_DEVICES-unset}${ROCR_VISIBLE_DEVICES+ and more}' | sort | cut -d' ' -f2- | paste -sd/`
	s.wantPrinted("-p birch -N2 -n8 --gpus-per-task=1", map[string]string{
		`srun` + seen:                           "0/1/2/3/0/1/2/3",
		`srun -m cyclic -n4` + seen:             "0/0/1/1",
		`srun -n2 -N1 --gpus-per-task=2` + seen: "0,1/2,3",
		`srun -n2 -N1 --gpu-bind=none` + seen:   "0,1/0,1",
		`srun -n1 --gres=none` + seen + `; srun -N1 -n3 --gpus-per-task=2 true 2>&1`: "srun: error: the step needs 6 GPUs on a node, and its job has 4 on each",
	})
	s.wantPrinted("-p birch -N1 --gres=gpu:4", map[string]string{
		`srun -n2` + seen:                                        "0,1,2,3 and more/0,1,2,3 and more",
		`srun --gpus=2 --ntasks-per-gpu=2` + seen:                "0/0/1/1",
		`srun -n3 --gpu-bind=map_gpu:3*2,1` + seen:               "3/3/1",
		`srun -n2 --gres=gpu:3 --gpu-bind=mask_gpu:5,0x2` + seen: "0,2/1",
		// Steps that run at once never share one, though there are CPUs for more.
		`for i in $(seq 6); do srun -n1 -G2 sh -c 'd=$(echo $CUDA_VISIBLE_DEVICES | tr , " "); mkdir $d && sleep 0.2 && rmdir $d && echo ok' & done | grep -c ok`: "6",
	})
	s.wantPrinted("-p ash -N1\n#SBATCH hetjob\n#SBATCH -p birch -N1 -n2 --gpus-per-task=2", map[string]string{
		`srun` + strings.Replace(seen, "-l", "-l :", 1): "unset/0,1/2,3",
		`srun -G1 true`: "srun: error: the step asks for GPUs, and its job has none",
	})
}
