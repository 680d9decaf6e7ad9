package sbatch

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"tutti/api/tuttiv1"
)

// jobPrefixes start the names of the variables that Slurm sets for a job or a step.
// Inherited ones would describe the job that submitted this one.
var jobPrefixes = []string{
	"ARRAY_", "CLUSTER_NAME", "CPU", "DISTRIBUTION", "EXPORT_ENV", "GPU", "GTIDS", "HET_", "JOB", "LAUNCH_", "LOCALID", "MEM_", "NNODES", "NODE",
	"NPROCS", "NTASKS", "OVERCOMMIT", "PRIO_", "PROCID", "RESTART_", "SRUN_", "STEP", "SUBMIT_", "TASK", "THREADS_", "TOPOLOGY_", "TRES_",
}

func describesJob(name string) bool {
	rest, ok := strings.CutPrefix(name, "SLURM_")
	return name == "SLURMD_NODENAME" || ok && slices.ContainsFunc(jobPrefixes, func(prefix string) bool { return strings.HasPrefix(rest, prefix) })
}

// Inheritable returns the entries of an environment that a new job may be given.
func Inheritable(env []string) []string {
	return slices.DeleteFunc(slices.Clone(env), func(entry string) bool {
		name, _, ok := strings.Cut(entry, "=")
		return !ok || name == "" || !utf8.ValidString(entry) || describesJob(name)
	})
}

// exported returns the variables that --export passes on, and those that describe
// the submission. Later entries override earlier ones.
func (r *reader) exported(export setting) []string {
	inherited := Inheritable(r.Env)
	starting := func(prefix string) []string {
		return slices.DeleteFunc(slices.Clone(inherited), func(entry string) bool { return !strings.HasPrefix(entry, prefix) })
	}
	var env []string
	items := splitExport(cmp.Or(export.value, "ALL"))
	isAll := func(item string) bool { return strings.EqualFold(item, "ALL") }
	if !slices.ContainsFunc(items, isAll) {
		env = starting("SLURM_")
	}
	for _, item := range items {
		switch {
		case isAll(item):
			env, inherited = append(env, inherited...), nil
		case item[0] == '=':
			r.reject(export, "%.40q has no name", item)
		case strings.Contains(item, "="):
			env = append(env, item)
		default:
			env = append(env, starting(item+"=")...)
		}
	}
	host, _ := os.Hostname() // without one, the variable is empty
	return append(env, "SLURM_SUBMIT_DIR="+r.Dir, "SLURM_SUBMIT_HOST="+host)
}

// splitExport cuts at commas, but for those within quotes. Like Slurm, it keeps the quotes.
func splitExport(text string) (items []string) {
	var quote rune
	start := 0
	for i, c := range text + "," {
		switch {
		case c == ',' && (quote == 0 || i == len(text)):
			if item := strings.TrimLeft(text[start:i], " "); item != "" {
				items = append(items, item)
			}
			start = i + 1
		case quote == 0 && (c == '"' || c == '\''):
			quote = c
		case c == quote:
			quote = 0
		}
	}
	return items
}

// variables describes one part. Like Slurm, it leaves out what was not asked for.
func (a *ask) variables(p part, piece *tuttiv1.Piece) []string {
	env := []string{"SLURM_CLUSTER_NAME=" + piece.Cluster, "SLURM_JOB_PARTITION=" + piece.Cluster}
	if partitions := list(p["partition"].value); len(partitions) == 1 {
		env[1] = "SLURM_JOB_PARTITION=" + partitions[0]
	}
	tasks := cmp.Or(a.tasks, times(a.tasksPerNode, int64(piece.Nodes)))
	for _, v := range []struct {
		name  string
		value int64
	}{
		{"JOB_NUM_NODES", int64(piece.Nodes)}, {"NTASKS", tasks}, {"NPROCS", tasks}, {"NTASKS_PER_NODE", a.tasksPerNode},
		{"CPUS_PER_TASK", a.cpusPerTask}, {"CPUS_PER_GPU", a.cpusPerGPU},
		{"MEM_PER_NODE", a.memPerNode / megabyte}, {"MEM_PER_CPU", a.memPerCPU / megabyte}, {"MEM_PER_GPU", a.memPerGPU / megabyte},
		{"GPUS_ON_NODE", int64(piece.Gpus)},
	} {
		if v.value > 0 {
			env = append(env, fmt.Sprint("SLURM_", v.name, "=", v.value))
		}
	}
	for _, name := range []string{"gpus", "gpus-per-node", "gpus-per-socket", "gpus-per-task", "ntasks-per-gpu"} {
		if p.has(name) && p[name].value != "0" {
			env = append(env, "SLURM_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+p[name].value)
		}
	}
	return env
}

// hetVariables repeats every part's variables under names that end in its number.
func hetVariables(parts [][]string) []string {
	if len(parts) == 1 {
		return nil
	}
	env := []string{fmt.Sprint("SLURM_HET_SIZE=", len(parts))}
	for i, variables := range parts {
		for _, entry := range variables {
			env = append(env, strings.Replace(entry, "=", fmt.Sprint("_HET_GROUP_", i, "="), 1))
		}
	}
	return env
}
