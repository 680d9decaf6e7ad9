package srun

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
	"tutti/internal/text/hostlist"
)

// words is one command line: what it says outright, and what is yet to be read.
type words struct {
	step.Request
	flags *pflag.FlagSet
	// given has the text of each option on the line.
	given map[string]string

	nodes, include, exclude, distribution, groups, openMode, export, limit, mpi, job, gpuBind string

	warnings []string
	refusal  error
	// lifted has the options that a step refuses, and this line may have.
	lifted []string
	// inheritsExact is set if the environment asks for --exact.
	inheritsExact bool
}

// A count is a flag for a number from 1.
type count struct{ n *int }

func (count) Type() string     { return "number" }
func (c count) String() string { return strconv.Itoa(*c.n) }

func (c count) Set(text string) error {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 20)
	if err != nil || n == 0 {
		return errors.New("give a number from 1 to a million")
	}
	*c.n = int(n)
	return nil
}

func (w *words) warn(text string) {
	if !slices.Contains(w.warnings, text) {
		w.warnings = append(slices.Clip(w.warnings), text)
	}
}

var errNoCommand = errors.New("give a command to run")

func parse(args []string) (*words, error) {
	w, err := parseOptions(args)
	if err == nil && len(w.Args) == 0 {
		return nil, errNoCommand
	}
	return w, err
}

// parseOptions reads a line that may lack its command.
func parseOptions(args []string) (w *words, err error) {
	w = &words{given: map[string]string{}}
	w.flags = newFlags(w)
	err = w.flags.ParseAll(withPlainK(args), func(flag *pflag.Flag, value string) error {
		w.given[flag.Name] = value
		return w.flags.Set(flag.Name, value)
	})
	if err := cmp.Or(err, w.refusal); err != nil {
		return nil, err
	}
	if w.flags.Changed("version") {
		return nil, ErrVersion
	}
	w.Args, w.Path = args[len(args)-w.flags.NArg():], os.Getenv("PATH")
	if err := w.readVariables(); err != nil {
		return nil, err
	}
	if !filepath.IsAbs(w.Dir) {
		var here string
		here, err = os.Getwd()
		w.Dir = jobenv.Within(here, w.Dir)
	}
	return w, cmp.Or(err, w.readMPI(), w.readNodes(), w.readModes(), w.readGPUs())
}

// withPlainK is for pflag, which wants "-K=1", and would take Slurm's "-K1" or "-I60" for two options.
func withPlainK(args []string) []string {
	plain := slices.Clone(args)
	for i, arg := range plain {
		if len(arg) > 2 && slices.Contains([]string{"-K", "-I"}, strings.TrimRight(arg, "0123456789")) {
			plain[i] = arg[:2] + "=" + arg[2:]
		}
	}
	return plain
}

// readMPI accepts each of Slurm's names for what is always offered.
func (w *words) readMPI() error {
	switch kind := w.mpi; {
	case kind == "list":
		return ErrMPIList
	case kind == "none":
		w.MPI = step.NoMPI
	case kind == "pmix" || strings.HasPrefix(kind, "pmix_v"):
		w.MPI = step.RatherPMIx
	case kind != "" && kind != "pmi2":
		return fmt.Errorf("--mpi=%.20s cannot be honoured: Tutti serves pmi2 and pmix, and needs no option for either", kind)
	}
	return nil
}

func (w *words) readNodes() (err error) {
	if w.flags.Changed("nodes") {
		least, most, _ := strings.Cut(w.nodes, "-")
		if cmp.Or(count{&w.MinNodes}.Set(least), count{&w.MaxNodes}.Set(cmp.Or(most, least))) != nil || w.MaxNodes < w.MinNodes {
			return fmt.Errorf("--nodes=%.40q is not a number of nodes, such as 4 or 2-4", w.nodes)
		}
	}
	if w.Relative < 0 {
		return errors.New("--relative cannot be negative")
	}
	if w.include != "" {
		if w.Include, err = hostlist.Expand(w.include); err != nil {
			return fmt.Errorf("--nodelist: %w", err)
		}
	}
	if w.exclude != "" {
		if w.Exclude, err = hostlist.Expand(w.exclude); err != nil {
			return fmt.Errorf("--exclude: %w", err)
		}
	}
	return nil
}

func (w *words) readModes() (err error) {
	order := sbatch.OrderOf(w.distribution)
	w.Cyclic = order == "cyclic"
	if !slices.Contains(sbatch.Orders, order) {
		return fmt.Errorf("--distribution=%.40q cannot be honoured: give block or cyclic", w.distribution)
	}
	w.OpenMode = step.OpenMode(w.openMode)
	if !slices.Contains([]step.OpenMode{"", step.Append, step.Truncate}, w.OpenMode) {
		return fmt.Errorf("--open-mode=%.40q is neither append nor truncate", w.openMode)
	}
	if strings.Contains(strings.ToLower(w.distribution), ",pack") {
		w.warn("Pack in --distribution is ignored: tasks are spread evenly")
	}
	w.Overcommit = slices.ContainsFunc([]string{"overcommit", "oversubscribe", "external-launcher"}, w.flags.Changed)
	if w.limit != "" {
		if w.Limit, err = sbatch.ParseLimit(w.limit); err != nil {
			return fmt.Errorf("--time=%.40q: %w", w.limit, err)
		}
	}
	return nil
}

// settle fits a line to the environment of the group in which it is to run.
func (w *words) settle(env []string) {
	items := sbatch.SplitExport(w.export)
	all := exportsAll(items)
	w.Env = slices.DeleteFunc(slices.Clone(env), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return !all && !alwaysPassed(entry) && !slices.Contains(items, name)
	})
	w.Env = append(w.Env, assignments(items)...)
	if path := jobenv.Value(w.Env, "PATH"); !all && path != "" { // As in Slurm, the caller's PATH decides beside ALL.
		w.Path = path
	}
	w.GPUs.OnNode = min(jobenv.Count(env, "SLURM_GPUS_ON_NODE"), mostGPUs)
}

func exportsAll(items []string) bool {
	return slices.ContainsFunc(items, func(item string) bool { return strings.EqualFold(item, "ALL") })
}

// assignments returns the items of an --export that have values.
func assignments(items []string) []string {
	return slices.DeleteFunc(slices.Clone(items), func(item string) bool { return strings.IndexByte(item, '=') < 1 })
}

// inherit takes what the command line leaves open from what the job asked for.
func (w *words) inherit(env []string) error {
	tasks, perNode := cmp.Or(jobenv.Count(env, "SLURM_NTASKS"), jobenv.Count(env, "SLURM_NPROCS")), jobenv.Count(env, "SLURM_NTASKS_PER_NODE")
	w.CPUsPerTask = cmp.Or(w.CPUsPerTask, jobenv.Count(env, "SRUN_CPUS_PER_TASK"), jobenv.Count(env, "SLURM_CPUS_PER_TASK"))
	w.inheritsExact = jobenv.Value(env, "SLURM_EXACT") != ""
	narrowed := w.MaxNodes > 0 || len(w.Include) > 0 || len(w.Exclude) > 0 || w.Relative > 0
	switch {
	case w.PerNode > 0 || w.Tasks > 0:
		// The job's --ntasks-per-node packs no tasks: "-n $SLURM_NNODES" is one on each node.
	case perNode > 0 && (narrowed || tasks == 0):
		w.PerNode = perNode
	default:
		w.Tasks = tasks
	}
	order := sbatch.OrderOf(cmp.Or(w.distribution, jobenv.Value(env, "SLURM_DISTRIBUTION")))
	if !slices.Contains(sbatch.Orders, order) {
		return fmt.Errorf("SLURM_DISTRIBUTION=%.40q cannot be honoured: give block or cyclic", order)
	}
	w.Cyclic = order == "cyclic"
	return w.inheritGPUs(env)
}

// fill gives a step that has a size for its tasks, and no number, as many as fit in the job's CPUs. Those
// are whole nodes, of least to most CPUs, unless the job asked for one task's worth of each.
func (w *words) fill(env []string, least, most int) {
	if w.Tasks+w.PerNode > 0 || w.CPUsPerTask == 0 {
		return
	}
	w.PerNode = max(1, cmp.Or(jobenv.Count(env, "SLURM_CPUS_PER_TASK"), least)/w.CPUsPerTask)
	if room := most / w.CPUsPerTask; room > w.PerNode && w.flags.Changed("cpus-per-task") {
		w.warn(fmt.Sprintf("no number of tasks is given, so each node gets %d, where Slurm starts up to %d on a whole node; give --ntasks", w.PerNode, room))
	}
}
