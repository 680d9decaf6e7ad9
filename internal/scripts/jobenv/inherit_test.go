package jobenv

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func wantEntries(t *testing.T, env []string, want, absent string) {
	t.Helper()
	for entry := range strings.FieldsSeq(want) {
		if !slices.Contains(env, entry) {
			t.Errorf("%s is not in %q", entry, env)
		}
	}
	for name := range strings.FieldsSeq(absent) {
		if slices.ContainsFunc(env, func(entry string) bool { return strings.HasPrefix(entry, name+"=") }) {
			t.Errorf("%s is in %q", name, env)
		}
	}
}

func TestAScriptHasItsOwnNodesGPUs(t *testing.T) {
	const kin = "CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES HIP_VISIBLE_DEVICES GPU_DEVICE_ORDINAL ZE_AFFINITY_MASK NVIDIA_VISIBLE_DEVICES SLURM_JOB_GPUS"
	o := order(strings.Fields(strings.ReplaceAll(kin+" ", " ", "=7 "))...)
	wantEntries(t, OfScript(o, ann), "", kin+" SLURM_GPUS_ON_NODE")
	o.Setting.Gpus = 3
	wantEntries(t, OfScript(o, ann), "CUDA_VISIBLE_DEVICES=0,1,2 ROCR_VISIBLE_DEVICES=0,1,2 SLURM_JOB_GPUS=0,1,2 SLURM_GPUS_ON_NODE=3", "HIP_VISIBLE_DEVICES")
	o.Task.Script.Env = []string{"SLURM_GPUS_ON_NODE=2"}
	wantEntries(t, OfScript(o, ann), "CUDA_VISIBLE_DEVICES=0,1,2 SLURM_GPUS_ON_NODE=2", "")
}

func TestAScriptHasNothingOfTheTaskThatSubmittedIt(t *testing.T) {
	o := order("HOSTNAME=login", "PMI_FD=5", "PMI_RANK=3", "PMIX_SERVER_URI41=x", "PMIX_MCA_gds=hash", "SLURM_PACK_SIZE=2")
	wantEntries(t, OfScript(o, ann), "HOSTNAME=b7 ENVIRONMENT=BATCH PMIX_MCA_gds=hash", "PMI_FD PMI_RANK PMIX_SERVER_URI41 SLURM_PACK_SIZE")
}

func TestAHetjobIsToldOfEveryGroup(t *testing.T) {
	o := order("SLURM_NTASKS_HET_GROUP_1=3", "SLURM_CPUS_PER_TASK_HET_GROUP_0=32", "SLURM_JOB_NAME_HET_GROUP_1=ocean")
	o.Task.Sizes, o.Task.Account = []int32{3, 2}, "lab"
	o.Setting.Meeting = &wire.Meeting{Groups: []*wire.NodeList{{Names: "swapped"}, {Names: "c[1-2]", Cpus: []int32{8, 8}}}}
	wantEntries(t, OfScript(o, ann), `SLURM_HET_SIZE=2 SLURM_PACK_SIZE=2 SLURM_JOB_NODELIST_HET_GROUP_0=b[7,1-2]
		SLURM_JOB_NODELIST_HET_GROUP_1=c[1-2] SLURM_JOB_NODELIST_PACK_GROUP_1=c[1-2] SLURM_JOB_CPUS_PER_NODE_HET_GROUP_0=64(x2),32
		SLURM_JOB_CPUS_PER_NODE_HET_GROUP_1=8(x2) SLURM_TASKS_PER_NODE_HET_GROUP_0=2(x2),1 SLURM_TASKS_PER_NODE_HET_GROUP_1=2,1
		SLURM_JOB_NAME_HET_GROUP_0=sim SLURM_JOB_NAME_HET_GROUP_1=ocean SLURM_JOB_ACCOUNT_HET_GROUP_1=lab SLURM_NTASKS_PACK_GROUP_1=3`, "")
}

func TestEveryLimitHasANumber(t *testing.T) {
	if names := slices.Sorted(maps.Keys(resources)); !slices.Equal(names, jobspec.LimitNames) {
		t.Errorf("got %q", names)
	}
}

// The test runs itself, because Go has raised this process's limit on open files.
func TestSelfHasTheLimitsOfTheShell(t *testing.T) {
	if os.Getenv("PRINT_SELF") != "" {
		self, files := Self(), resources["NOFILE"]
		fmt.Printf("%#o %d %v\n", self.Umask, self.Limits[files], CurrentLimits()[files] > 100)
		return
	}
	output, err := exec.Command("/bin/sh", "-c", `umask 027; ulimit -Sn 100; PRINT_SELF=1 "$0" -test.run SelfHas`, os.Args[0]).Output()
	if err != nil || !strings.HasPrefix(string(output), "027 100 true\n") {
		t.Errorf("got %q, %v", output, err)
	}
}

func TestWithin(t *testing.T) {
	for name, want := range map[string]string{"": "/a/b", "./c/": "/a/b/c", "/c": "/c", "../c": "/a/b/../c", "..c": "/a/b/..c"} {
		if got := Within("/a/b", name); got != want {
			t.Errorf("%q gives %q, want %q", name, got, want)
		}
	}
}
