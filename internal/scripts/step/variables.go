package step

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/hostlist"
)

// entries are NAME=value, and later ones win.
type entries []string

func (e *entries) set(value any, names ...string) {
	for _, name := range names {
		*e = append(*e, fmt.Sprint(name, "=", value))
	}
}

// stepVariables are what every task of a step is told. As in Slurm, a step over several
// pieces sees them as one job.
func (j *Job) stepVariables(parts []*Part, tasks []*task) []string {
	names, counts := nodesOf(tasks)
	var env entries
	env.set(tasks[0].Step, "SLURM_STEP_ID", "SLURM_STEPID")
	env.set(len(tasks), "TUTTI_TASKS", "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS")
	env.set(len(names), "SLURM_NNODES", "SLURM_STEP_NUM_NODES")
	env.set(hostlist.Compress(names), "SLURM_STEP_NODELIST")
	env.set(jobenv.Runs(counts), "SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE")
	env.set(j.own.layout.Order.Setting.Host, "SLURM_LAUNCH_NODE_IPADDR")
	env.set(fmt.Sprintf("%04o", parts[0].umask()), "SLURM_UMASK")
	if all, cpus := j.spanned(parts); all != nil {
		env.set(hostlist.Compress(all), "SLURM_JOB_NODELIST", "SLURM_NODELIST")
		env.set(len(all), "SLURM_JOB_NUM_NODES")
		env.set(jobenv.Runs(cpus), "SLURM_JOB_CPUS_PER_NODE")
	}
	return env
}

// spanned returns the nodes of a step over several pieces and their CPUs, in the order of its ranks, and otherwise nil.
func (j *Job) spanned(parts []*Part) (nodes []string, cpus []int32) {
	if j.partners != nil {
		for _, piece := range j.partners.pieces {
			nodes, cpus = append(nodes, piece.Nodes...), append(cpus, piece.Cpus...)
		}
	} else if len(parts) > 1 && !divided(parts) {
		for _, p := range parts {
			nodes, cpus = append(nodes, p.names...), append(cpus, p.layout.Roster.Cpus...)
		}
	}
	return nodes, cpus
}

// variables are what all of a part's tasks are told. They inherit nothing that is true of their caller alone.
func (p *Part) variables(defaults, common []string) []string {
	env := entries(slices.DeleteFunc(slices.Concat(defaults, p.Env, common), func(entry string) bool {
		return strings.HasPrefix(entry, "SLURM_TASK_PID=") || jobenv.WiresUp(entry) || p.GPUs.replaces(entry)
	}))
	order := "block"
	if p.Cyclic {
		order = "cyclic"
	}
	env.set(order, "SLURM_DISTRIBUTION")
	if p.CPUsPerTask > 0 {
		env.set(p.CPUsPerTask, "SLURM_CPUS_PER_TASK")
	}
	return env
}

// variables are what one task is told besides.
func (t *task) variables() []string {
	devices, base := slices.Clone(t.gpus), t.part.firstGPUs[t.node]
	for i := range devices {
		devices[i] += base
	}
	env := entries(t.part.GPUs.variables(devices, t.local))
	if from, to := t.part.gpusOf(t.part.origin), t.part.gpusOf(t.node); (from != to || base > 0) && !t.part.GPUs.chooses() {
		env = jobenv.MoveGPUs(t.part.Env, from, to)
	}
	env.set(t.Rank, "TUTTI_RANK", "SLURM_PROCID")
	env.set(t.Node, "TUTTI_NODE", "SLURMD_NODENAME", "SLURM_TOPOLOGY_ADDR")
	env.set(jobenv.NamingOf(t.part.layout.Order).Machine(t.Node), "HOSTNAME")
	env.set(t.local, "SLURM_LOCALID")
	env.set(t.NodeID, "SLURM_NODEID")
	env.set(strings.Join(*t.siblings, ","), "SLURM_GTIDS")
	cpus := int(t.part.layout.Roster.Cpus[t.node])
	if t.part.Exact {
		cpus = min(cpus, len(*t.siblings)*max(1, t.part.CPUsPerTask))
	}
	env.set(cpus, "SLURM_CPUS_ON_NODE")
	return env
}
