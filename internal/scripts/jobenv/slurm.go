package jobenv

import (
	"cmp"
	"fmt"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func ofJob(order *wire.StartShare, owner *user.User) []string {
	task := order.Task
	env := []string{
		fmt.Sprint("SLURM_JOB_ID=", order.Job), fmt.Sprint("SLURM_JOBID=", order.Job),
		"SLURM_JOB_NAME=" + task.Name, "SLURM_CLUSTER_NAME=" + order.Setting.GetCluster(),
		"SLURM_JOB_USER=" + owner.Username, "SLURM_JOB_UID=" + owner.Uid, "SLURM_JOB_GID=" + owner.Gid,
		"SLURM_PROCID=0", "SLURM_LOCALID=0", "SLURM_NODEID=0", "SLURM_GTIDS=0", "SLURM_PRIO_PROCESS=0", "ENVIRONMENT=BATCH",
	}
	if task.Account != "" {
		env = append(env, "SLURM_JOB_ACCOUNT="+task.Account)
	}
	return append(env, OfRestarts(order)...)
}

// OfTimes gives the run's start, and the end of its limit.
func OfTimes(order *wire.StartShare) []string {
	start := order.Setting.GetStart()
	return []string{
		fmt.Sprint("SLURM_JOB_START_TIME=", start/int64(time.Second)),
		fmt.Sprint("SLURM_JOB_END_TIME=", (start+order.Setting.GetSpent()+order.Task.Limit)/int64(time.Second)),
	}
}

// ofNodes describes the piece's nodes. Given has what was asked for at submission.
func ofNodes(order *wire.StartShare, given []string) []string {
	list, cpus := ownNodes(order), order.Setting.GetCpus()
	nodes, first := len(NodeNames(list)), PlaceOfScript(order).Node
	env := []string{
		"SLURM_JOB_NODELIST=" + list, "SLURM_NODELIST=" + list, fmt.Sprint("SLURM_JOB_NUM_NODES=", nodes), fmt.Sprint("SLURM_NNODES=", nodes),
		"SLURMD_NODENAME=" + first, "HOSTNAME=" + first, "SLURM_TOPOLOGY_ADDR=" + first, "SLURM_TOPOLOGY_ADDR_PATTERN=node",
	}
	if len(cpus) > 0 {
		env = append(env, fmt.Sprint("SLURM_CPUS_ON_NODE=", cpus[0]))
	}
	return append(env, ofCPUs(cpus, func(name string) int { return Count(given, name) })...)
}

// ofCPUs lists the CPUs and tasks of each node. Asked gives a variable's value at submission.
func ofCPUs(cpus []int32, asked func(name string) int) []string {
	if len(cpus) == 0 {
		return nil
	}
	tasks := slices.Clone(cpus)
	var env []string
	switch total, each := asked("SLURM_NTASKS"), asked("SLURM_NTASKS_PER_NODE"); {
	case total > 0:
		tasks = Spread(total, len(cpus))
	case each > 0:
		// With a range of nodes, the total is known only now.
		tasks, env = Spread(each*len(cpus), len(cpus)), []string{fmt.Sprint("SLURM_NTASKS=", each*len(cpus)), fmt.Sprint("SLURM_NPROCS=", each*len(cpus))}
	default:
		perTask := int32(max(1, asked("SLURM_CPUS_PER_TASK")))
		for i := range tasks {
			tasks[i] = max(1, cpus[i]/perTask)
		}
	}
	return append(env, "SLURM_JOB_CPUS_PER_NODE="+Runs(cpus), "SLURM_TASKS_PER_NODE="+Runs(tasks))
}

func ofArray(task *wire.Task) []string {
	if task.ArrayId == 0 {
		return nil
	}
	env := []string{
		fmt.Sprint("TUTTI_ARRAY_ID=", task.ArrayId), fmt.Sprint("TUTTI_ARRAY_INDEX=", task.ArrayIndex),
		fmt.Sprint("SLURM_ARRAY_JOB_ID=", task.ArrayId), fmt.Sprint("SLURM_ARRAY_TASK_ID=", task.ArrayIndex),
	}
	indices, err := jobspec.Indices(cmp.Or(task.Array.GetWhole(), task.Array.GetIndices()))
	if err != nil {
		return env
	}
	step := uint32(1)
	if len(indices) > 1 {
		step = indices[1] - indices[0]
	}
	for i, index := range indices {
		if index != indices[0]+uint32(i)*step {
			step = 1
		}
	}
	return append(env,
		fmt.Sprint("SLURM_ARRAY_TASK_COUNT=", len(indices)), fmt.Sprint("SLURM_ARRAY_TASK_STEP=", step),
		fmt.Sprint("SLURM_ARRAY_TASK_MIN=", indices[0]), fmt.Sprint("SLURM_ARRAY_TASK_MAX=", indices[len(indices)-1]))
}

// Count returns the number that a list of entries gives to a name, or zero.
func Count(env []string, name string) int {
	n, err := strconv.ParseUint(Value(env, name), 10, 31)
	if err != nil {
		return 0
	}
	return int(n)
}

// Spread divides tasks evenly among nodes. The first ones take any that are left over.
func Spread(tasks, nodes int) []int32 {
	counts := make([]int32, nodes)
	for i := range counts {
		counts[i] = int32((tasks + nodes - 1 - i) / nodes)
	}
	return counts
}

// Runs writes a count for each node as Slurm does: "64(x2),32".
func Runs(counts []int32) string {
	var runs []string
	for len(counts) > 0 {
		n := 1
		for n < len(counts) && counts[n] == counts[0] {
			n++
		}
		run := strconv.Itoa(int(counts[0]))
		if n > 1 {
			run += fmt.Sprintf("(x%d)", n)
		}
		runs, counts = append(runs, run), counts[n:]
	}
	return strings.Join(runs, ",")
}
