package jobenv

import (
	"os/user"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func order(env ...string) *wire.StartShare {
	return &wire.StartShare{
		Job: 1001, Attempt: 1,
		Task:    &wire.Task{User: "ann", Name: "sim", Limit: int64(time.Hour), Script: &tuttiv1.Script{Env: env}},
		Setting: &wire.Setting{Cluster: "basalt", Nodes: "b[7,1-2]", Cpus: []int32{64, 64, 32}, Start: 1700000000250e6},
	}
}

var ann = &user.User{Username: "ann", Uid: "10", Gid: "20"}

func TestSlurmsVariables(t *testing.T) {
	stale := order("SLURM_JOB_ID=5", "SLURM_ARRAY_TASK_ID=3", "SLURM_STEP_ID=1", "SLURM_RESTART_COUNT=2", "SLURM_NTASKS=8")
	got := slices.DeleteFunc(OfScript(stale, ann), func(entry string) bool { return !strings.HasPrefix(entry, "SLURM") })
	want := strings.Fields(`SLURMD_NODENAME=b7 SLURM_CLUSTER_NAME=basalt SLURM_CPUS_ON_NODE=64 SLURM_GTIDS=0 SLURM_JOBID=1001
		SLURM_JOB_CPUS_PER_NODE=64(x2),32 SLURM_JOB_END_TIME=1700003600 SLURM_JOB_GID=20 SLURM_JOB_ID=1001 SLURM_JOB_NAME=sim
		SLURM_JOB_NODELIST=b[7,1-2] SLURM_JOB_NUM_NODES=3 SLURM_JOB_PARTITION=basalt SLURM_JOB_START_TIME=1700000000
		SLURM_JOB_UID=10 SLURM_JOB_USER=ann SLURM_LOCALID=0 SLURM_NNODES=3 SLURM_NODEID=0 SLURM_NODELIST=b[7,1-2]
		SLURM_NTASKS=8 SLURM_PRIO_PROCESS=0 SLURM_PROCID=0 SLURM_TASKS_PER_NODE=3(x2),2 SLURM_TOPOLOGY_ADDR=b7 SLURM_TOPOLOGY_ADDR_PATTERN=node`)
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestVariablesThatOnlySomeRunsHave(t *testing.T) {
	for want, change := range map[string]func(*wire.StartShare){
		"SLURM_RESTART_COUNT=2":         func(o *wire.StartShare) { o.Attempt = 3 },
		"SLURM_JOB_ACCOUNT=physics":     func(o *wire.StartShare) { o.Task.Account = "physics" },
		"SLURM_JOB_PARTITION=gpu":       func(o *wire.StartShare) { o.Task.Script.Env = []string{"SLURM_JOB_PARTITION=gpu"} },
		"SLURM_TASKS_PER_NODE=4(x3)":    func(o *wire.StartShare) { o.Task.Script.Env = []string{"SLURM_NTASKS_PER_NODE=4"} },
		"SLURM_TASKS_PER_NODE=16(x2),8": func(o *wire.StartShare) { o.Task.Script.Env = []string{"SLURM_CPUS_PER_TASK=4"} },
		"SLURM_HET_SIZE=2 SLURM_JOB_NUM_NODES_HET_GROUP_0=9 SLURM_JOB_NODELIST_HET_GROUP_1=b[7,1-2]": func(o *wire.StartShare) {
			o.Task.Piece, o.Task.Sizes = 1, []int32{9, 3}
		},
		`TUTTI_ARRAY_ID=1 TUTTI_ARRAY_INDEX=0 SLURM_ARRAY_JOB_ID=1 SLURM_ARRAY_TASK_ID=0 SLURM_ARRAY_TASK_COUNT=4
		SLURM_ARRAY_TASK_MIN=0 SLURM_ARRAY_TASK_MAX=9 SLURM_ARRAY_TASK_STEP=3`: func(o *wire.StartShare) {
			o.Task.ArrayId, o.Task.Array = 1, &tuttiv1.Array{Indices: "0-10:3"}
		},
		"SLURM_ARRAY_TASK_STEP=1": func(o *wire.StartShare) { o.Task.ArrayId, o.Task.Array = 1, &tuttiv1.Array{Indices: "1,3,4"} },
	} {
		o := order()
		change(o)
		env := OfScript(o, ann)
		for entry := range strings.FieldsSeq(want) {
			if !slices.Contains(env, entry) {
				t.Errorf("%s is not in %q", entry, env)
			}
		}
	}
}

func TestFileNames(t *testing.T) {
	plain, task := order(), order()
	task.Task.ArrayId, task.Task.ArrayIndex = 1, 12
	task.Attempt, task.Task.FalseStarts = 4, 2
	for _, c := range []struct {
		order         *wire.StartShare
		at            Place
		pattern, want string
	}{
		{plain, PlaceOfScript(plain), "%j %J %A %a %x %u %N %s %t %n %r", "1001 1001 1001 4294967294 sim ann b7 batch 0 0 0"},
		{task, PlaceOfScript(task), "%A_%a %b %4a %04a %1a %99999999999999999999a %5x", "1_12 2 0012 0012 12 0000000012 sim"},
		{plain, Place{Step: 2, Rank: 5, NodeID: 1, Node: "b1"}, "%6J %s %3t %n %N", "001001.2 2 005 1 b1"},
		{task, PlaceOfScript(task), "%r", "1"},
		{plain, Place{}, "%%j 100% %q %5 %", "%j 100% %q %5 %"},
		{plain, Place{}, `\%j-%j\\`, `%j-%j\`},
	} {
		if got := FileName(c.pattern, c.order, c.at); got != c.want {
			t.Errorf("%q gives %q, want %q", c.pattern, got, c.want)
		}
	}
}

func TestAJobNameLeadsToNoOtherFolder(t *testing.T) {
	for name, want := range map[string]string{"..": "_/._", ".": "_/._", "": "_/._", "/etc": "_etc/._etc", "../a": ".._a/..._a", "%j": "%j/.%j"} {
		o := order()
		o.Task.Name = name
		if got := FileName("%x/.%x", o, Place{}); got != want {
			t.Errorf("%q gives %q, want %q", name, got, want)
		}
	}
}
