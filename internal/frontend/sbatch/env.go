package sbatch

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// Overridden warns of the entries, among some that were asked for by name, that a run may replace or remove.
func Overridden(entries ...string) (warnings []string) {
	for _, entry := range entries {
		if name, _, _ := strings.Cut(entry, "="); jobenv.DescribesRun(entry) || jobenv.PicksGPUs(entry) || jobenv.WiresUp(entry) {
			warnings = append(warnings, fmt.Sprintf("each job is given its own %s, so the script may not get yours", name))
		}
	}
	return warnings
}

// exported returns the variables that --export passes on, and those that describe
// the submission. Later entries override earlier ones.
func (r *reader) exported(export setting) []string {
	inherited := jobenv.Inheritable(r.Env)
	starting := func(prefix string) []string {
		return slices.DeleteFunc(slices.Clone(inherited), func(entry string) bool { return !strings.HasPrefix(entry, prefix) })
	}
	var env []string
	items := SplitExport(cmp.Or(export.value, "ALL"))
	isAll := func(item string) bool { return strings.EqualFold(item, "ALL") }
	if !slices.ContainsFunc(items, isAll) {
		env = append(starting("SLURM_"), "SLURM_EXPORT_ENV="+export.value)
	}
	for _, item := range items {
		switch {
		case isAll(item):
			env, inherited = append(env, inherited...), nil
			for _, warning := range jobenv.Withheld(r.Env) {
				r.warn("", "%s", warning)
			}
		case item[0] == '=':
			r.reject(export, "%.40q has no name", item)
		case strings.Contains(item, "="):
			env = append(env, item)
		case !utf8.ValidString(jobenv.Value(r.Env, item)):
			r.reject(export, "the value of %.80s is not UTF-8, so a job cannot carry it", item)
		default:
			env = append(env, starting(item+"=")...)
		}
		for _, warning := range Overridden(item) {
			r.warn(export.at, "%s", warning)
		}
	}
	// Slurm's commands find the site by these, as Slurm's own do by SLURM_CONF. The job may run in another folder.
	for _, name := range []string{"TUTTI_DIR", "TUTTI_CREDENTIAL"} {
		if path := jobenv.Value(slices.Concat(jobenv.Inheritable(r.Env), env), name); path != "" {
			env = append(env, name+"="+jobenv.Within(r.Dir, path))
		}
	}
	host, _ := os.Hostname() // without one, the variable is empty
	return append(env, "SLURM_SUBMIT_DIR="+r.Dir, "SLURM_SUBMIT_HOST="+host)
}

// SplitExport cuts at commas, but for those within quotes. Like Slurm, it keeps all quotes but those around a whole item.
func SplitExport(text string) (items []string) {
	var quote rune
	start := 0
	for i, c := range text + "," {
		switch {
		case c == ',' && (quote == 0 || i == len(text)):
			if item := unquoted(strings.TrimLeft(text[start:i], " ")); item != "" {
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

func unquoted(item string) string {
	if last := len(item) - 1; last > 0 && item[0] == item[last] && (item[0] == '"' || item[0] == '\'') {
		return item[1:last]
	}
	return item
}

// variables describes one part. Like Slurm, it leaves out what was not asked for.
func (o placement) variables(p part, clusters []string) []string {
	a, piece := &o.ask, o.Piece
	env := []string{"SLURM_CLUSTER_NAME=" + piece.Cluster, "SLURM_JOB_PARTITION=" + cmp.Or(o.partition, piece.Cluster)}
	if partitions := list(p["partition"].value); len(partitions) == 1 && !slices.Contains(clusters, partitions[0]) {
		env[1] = "SLURM_JOB_PARTITION=" + partitions[0]
	}
	tasks := a.tasksOn(piece)
	for _, v := range []struct {
		name  string
		value int64
	}{
		{"JOB_NUM_NODES", int64(piece.Nodes)}, {"NTASKS", tasks}, {"NPROCS", tasks}, {"NTASKS_PER_NODE", a.tasksPerNode},
		{"CPUS_PER_TASK", a.cpusPerTask}, {"CPUS_PER_GPU", a.cpusPerGPU},
		{"MEM_PER_NODE", a.memPerNode / megabyte}, {"MEM_PER_CPU", a.memPerCPU / megabyte}, {"MEM_PER_GPU", a.memPerGPU / megabyte},
		{"GPUS_ON_NODE", int64(piece.Gpus)}, {"GPUS_PER_TASK", a.gpusPerTask},
	} {
		if v.value > 0 {
			env = append(env, fmt.Sprint("SLURM_", v.name, "=", v.value))
		}
	}
	for _, name := range repeated {
		if value := p[name].value; value != "" && value != "0" {
			env = append(env, "SLURM_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
		}
	}
	for _, name := range []string{"dependency", "qos", "reservation"} {
		if value := p[name].value; value != "" {
			env = append(env, "SLURM_JOB_"+strings.ToUpper(name)+"="+value)
		}
	}
	if a.overcommit {
		env = append(env, "SLURM_OVERCOMMIT=1")
	}
	return append(env, PerTask(a.cpusPerTask, a.gpusPerTask)...)
}

// repeated are the options whose values a script gets in a variable of the same name.
var repeated = []string{
	"gpus", "gpus-per-node", "gpus-per-socket", "gpus-per-task", "ntasks-per-gpu", "gpu-bind", "gpu-freq",
	"ntasks-per-core", "ntasks-per-socket", "threads-per-core", "distribution", "profile",
}

// tasksOn returns the number of tasks that the options give a piece, or zero.
func (a *ask) tasksOn(piece *tuttiv1.Piece) int64 {
	if jobspec.HasRange(piece) {
		return a.tasks
	}
	return cmp.Or(a.tasks, times(a.tasksPerNode, int64(piece.Nodes)))
}

// PerTask says what each task asked for, in whichever options.
func PerTask(cpus, gpus int64) (env []string) {
	var each []string
	if cpus > 0 {
		each = append(each, fmt.Sprint("cpu=", cpus))
	}
	if gpus > 0 {
		each = append(each, fmt.Sprint("gres/gpu=", gpus))
	}
	if each != nil {
		env = append(env, "SLURM_TRES_PER_TASK="+strings.Join(each, ","))
	}
	return env
}

// hetVariables repeats every part's variables under names that end in its number.
func hetVariables(parts []part, variables [][]string) []string {
	if len(parts) == 1 {
		return nil
	}
	env := []string{fmt.Sprint("SLURM_HET_SIZE=", len(parts))}
	for i, p := range parts {
		for _, entry := range variables[i] {
			env = append(env, jobenv.InGroup(entry, i))
		}
		// The first part has the job's name, which the scheduler knows.
		if name := p["job-name"].value; i > 0 && name != "" {
			env = append(env, jobenv.InGroup("SLURM_JOB_NAME="+name, i))
		}
	}
	return env
}
