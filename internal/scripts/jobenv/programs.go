package jobenv

import (
	"cmp"
	"fmt"
	"os/user"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// programPath is for the admin's programs. Slurm gives them none.
const programPath = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// OfCluster returns what any of the admin's programs is told.
func OfCluster(cluster string) []string {
	return []string{programPath, "TUTTI_CLUSTER=" + cluster, "SLURM_CLUSTER_NAME=" + cluster}
}

// OfNode returns what one that runs for a node is told of it.
func OfNode(node, machine string) []string {
	return []string{"TUTTI_NODE=" + node, "SLURMD_NODENAME=" + machine}
}

// ofJobOn describes a job to a process that runs for one of its nodes, before or after it. Owner may be nil.
func ofJobOn(order *wire.StartShare, node string, owner *user.User) []string {
	task, setting := order.Task, order.Setting
	owner = cmp.Or(owner, &user.User{Username: task.User})
	nodes := NodeNames(cmp.Or(setting.GetNodes(), node))
	list, place := NamingOf(order).ForScript(cmp.Or(setting.GetNodes(), node)), slices.Index(nodes, node)
	env := append(OfNode(node, NamingOf(order).Machine(node)),
		fmt.Sprint("TUTTI_JOB_ID=", order.Job), fmt.Sprint("TUTTI_PIECE=", task.Piece), "TUTTI_NODES="+list,
		fmt.Sprint("SLURM_JOB_ID=", order.Job), fmt.Sprint("SLURM_JOBID=", order.Job), "SLURM_JOB_NAME="+task.Name,
		"SLURM_JOB_USER="+owner.Username, "SLURM_JOB_UID="+owner.Uid, "SLURM_UID="+owner.Uid, "SLURM_JOB_GID="+owner.Gid,
		"SLURM_JOB_ACCOUNT="+task.Account, "SLURM_JOB_NODELIST="+list, "SLURM_NODELIST="+list, fmt.Sprint("SLURM_JOB_NUM_NODES=", len(nodes)),
	)
	if place >= 0 {
		env = append(env, fmt.Sprint("SLURM_NODEID=", place))
	}
	return slices.Concat(env, ofArray(task))
}

// OfStageIn returns Slurm's variables for a prepare command: those of its script that are known before the start, as of its own node.
func OfStageIn(order *wire.StartShare, node string, owner *user.User) []string {
	order, owner = proto.CloneOf(order), cmp.Or(owner, &user.User{Username: order.Task.User})
	setting, given := order.Setting, slices.DeleteFunc(order.Task.Script.Env, describesAnotherRun)
	nodes := NodeNames(setting.Nodes)
	place := max(0, slices.Index(nodes, node))
	if len(setting.Cpus) == 1 { // They are all alike.
		setting.Cpus = slices.Repeat(setting.Cpus, len(nodes))
	}
	if place < len(setting.NodeGpus) {
		setting.Gpus = setting.NodeGpus[place]
	}
	own := []string{"HOSTNAME=" + NamingOf(order).Machine(node), fmt.Sprint("SLURM_PROCID=", place)}
	if place < len(setting.Cpus) {
		own = append(own, fmt.Sprint("SLURM_CPUS_ON_NODE=", setting.Cpus[place]))
	}
	return slices.Concat(ofJob(order, owner), ofNodes(order, given), ofJobOn(order, node, owner), ofGPUs(0, int(setting.Gpus), given), own)
}

// OfProlog returns all that a prolog or an epilog is told. Nothing of it is the job's own environment, since it runs as root.
func OfProlog(chore *wire.Chore, cluster string, gpus int, owner *user.User) []string {
	order, task, context := chore.Job, chore.Job.Task, "prolog_slurmd"
	gpus = gpusOf(chore, gpus)
	// It is not confined, so it is told the machine's own numbers of a slice's GPUs.
	first, exclusive := 0, "NODE"
	if _, slice := NamingOf(order).CutSlice(chore.Node); slice > 0 {
		first, exclusive = (slice-1)*gpus, "NO"
	}
	env := slices.Concat(OfCluster(cluster), ofJobOn(order, chore.Node, owner), ofGPUs(first, gpus, nil), []string{
		"SLURM_JOB_PARTITION=" + cluster, fmt.Sprint("SLURM_JOB_RESTART_COUNT=", jobspec.RestartsOf(order)), "SLURM_JOB_OVERSUBSCRIBE=NO", "SLURM_JOB_EXCLUSIVE=" + exclusive,
	})
	if dir := order.Setting.GetDir(); dir != "" {
		env = append(env, "SLURM_JOB_WORK_DIR="+dir)
	}
	if task.Comment != "" {
		env = append(env, "SLURM_JOB_COMMENT="+task.Comment)
	}
	if task.Features != nil {
		env = append(env, "SLURM_JOB_CONSTRAINTS="+strings.Join(task.Features, "&"))
	}
	if chore.Kind == wire.Chore_KIND_EPILOG {
		context, env = "epilog_slurmd", append(env, ofExit(chore.End.GetExitCode())...)
	}
	return append(env, "SLURM_SCRIPT_CONTEXT="+context)
}

// ofExit takes a shell's exit code, in which one over 128 is a signal.
func ofExit(code int32) []string {
	signal := int32(0)
	if code > 128 && code <= 128+64 {
		code, signal = 0, code-128
	}
	return []string{fmt.Sprint("SLURM_JOB_EXIT_CODE=", code<<8|signal), fmt.Sprintf("SLURM_JOB_EXIT_CODE2=%d:%d", code, signal), "SLURM_JOB_DERIVED_EC=0"}
}

// gpusOf returns the scheduler's count for a chore's node, since the agent's may be from before an edit. Orders of formats 1 to 6 have none.
func gpusOf(chore *wire.Chore, agents int) int {
	setting := chore.Job.Setting
	if counts := setting.GetNodeGpus(); len(counts) > 0 {
		if i := slices.Index(NodeNames(setting.Nodes), chore.Node); 0 <= i && i < len(counts) {
			return int(counts[i])
		}
		return agents
	}
	return cmp.Or(int(setting.GetGpus()), agents)
}
