package srun

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/sbatch"
)

// An option is one of srun's that a step does not act on. A name that ends in "="
// takes a value, and one that ends in "?" may. A letter and a comma may precede it.
type option struct {
	names string
	// warning or refusal says why. An option with neither changes nothing here.
	warning, refusal string
}

var passedOver = []option{
	{names: `A,account= acctg-freq= comment= contiguous exact exclusive? external-launcher J,job-name=
		p,partition= q,qos= Q,quiet quit-on-interrupt v,verbose X,disable-status mail-type= mail-user=
		network= reservation= wckey= O,overcommit s,oversubscribe slurmd-debug= tmp= nice? mincpus=
		msg-timeout= priority= profile= resv-ports? spread-job switches= T,threads= time-min= use-min-nodes`},
	{
		names: `B,extra-node-info= cores-per-socket= cpu-bind= cpu-freq= hint= mem-bind= ntasks-per-core= ntasks-per-socket=
			sockets-per-node= threads-per-core= accel-bind=`,
		warning: "tasks are not bound to CPUs",
	},
	{names: "mem= mem-per-cpu= mem-per-gpu=", warning: "tasks may use all of their node's memory"},
	{
		names:   "gpus-per-socket= gres-flags= gpu-freq= cpus-per-gpu= tres-bind=",
		warning: "GPUs are given to tasks by their number alone",
	},
	{names: "whole", warning: "a step keeps only its tasks' CPUs from other steps"},
	{names: "k,no-kill?", warning: "a job that loses a node is stopped"},
	{names: "propagate?", warning: "tasks get all of their caller's limits"},
	{names: "W,wait=", warning: "the other tasks run on when one has ended"},
	{names: "pty? x11?", refusal: "a script has no terminal or display"},
	{names: "multi-prog", refusal: "choose the program in a script, by SLURM_PROCID"},
	{names: "C,constraint=", refusal: "name the nodes with --nodelist"},
	{names: "M,clusters= b,begin= d,dependency= H,hold test-only deadline= urgent", refusal: "a step runs in its own job, in its turn"},
	{names: "bcast? container= epilog= prolog= task-epilog= task-prolog= signal= uid= gid=", refusal: "Tutti has no such thing"},
}

// present is the value of an option that was given without one.
const present = "1"

func newFlags(w *words) *pflag.FlagSet {
	flags := pflag.NewFlagSet("srun", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.SetInterspersed(false)
	flags.SortFlags = false
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		name = strings.ReplaceAll(name, "_", "-")
		switch name {
		case "tasks-per-node", "tasks":
			name = "n" + name
		case "pack-group":
			name = "het-group"
		}
		return pflag.NormalizedName(name)
	})
	r := &w.Request
	flags.VarP(count{&r.Tasks}, "ntasks", "n", "the `number` of tasks")
	flags.StringVarP(&w.nodes, "nodes", "N", "", "the `number` of nodes, or a range")
	flags.Var(count{&r.PerNode}, "ntasks-per-node", "the `number` of tasks on each node")
	flags.VarP(count{&r.CPUsPerTask}, "cpus-per-task", "c", "the `number` of CPUs that each task keeps from other steps")
	flags.StringVarP(&w.include, "nodelist", "w", "", "use these `nodes`")
	flags.StringVarP(&w.exclude, "exclude", "x", "", "leave out these `nodes`")
	flags.IntVarP(&r.Relative, "relative", "r", 0, "skip this `number` of the job's first nodes")
	flags.StringVarP(&w.distribution, "distribution", "m", "", "the `order` of ranks: block or cyclic")
	flags.BoolVar(&r.Overlap, "overlap", false, "share CPUs with other steps, and wait for none")
	flags.FuncP("immediate", "I", "wait for a turn no more than this `number` of seconds", func(text string) (err error) {
		r.Patience, err = sbatch.ParsePatience(text)
		return err
	})
	flags.Lookup("immediate").NoOptDefVal = present
	flags.StringVar(&w.groups, "het-group", "", "run in these `pieces` of a hetjob")
	flags.BoolVarP(&r.Label, "label", "l", false, "put its task's rank before each line")
	flags.BoolVarP(&r.Unbuffered, "unbuffered", "u", false, "pass output on without waiting for whole lines")
	flags.StringVarP(&r.Input, "input", "i", "", "all, none, one task's rank, or a `file` for all")
	flags.StringVarP(&r.Output, "output", "o", "", "a `file` for the output, with patterns such as %t, or none")
	flags.StringVarP(&r.Error, "error", "e", "", "a `file` for standard error")
	flags.StringVar(&w.openMode, "open-mode", "", "the `mode` of those files: append or truncate")
	flags.StringVarP(&r.Dir, "chdir", "D", "", "the tasks' working `folder`")
	flags.StringVar(&w.export, "export", "ALL", "the `variables` to pass on: ALL, NONE, NAME or NAME=value, with commas")
	flags.StringVarP(&w.limit, "time", "t", "", "stop the tasks after this `duration`; a bare number is minutes")
	flags.BoolVarP(&r.KillOnBadExit, "kill-on-bad-exit", "K", false, "stop the other tasks once one has failed")
	flags.StringVar(&w.mpi, "mpi", "", "none, to offer the tasks no PMI or PMIx. Any other `kind` offers both")
	flags.StringVar(&w.job, "jobid", "", "")
	defineGPUs(flags, w)
	flags.BoolP("version", "V", false, "")
	flags.VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Usage == "" })
	for _, o := range passedOver {
		for text := range strings.FieldsSeq(o.names) {
			o.define(flags, w, text)
		}
	}
	return flags
}

func (o option) define(flags *pflag.FlagSet, w *words, text string) {
	letter, name, short := strings.Cut(strings.TrimRight(text, "=?"), ",")
	if !short {
		letter, name = "", letter
	}
	flags.FuncP(name, letter, "", func(value string) error {
		if o.refusal != "" && !slices.Contains(w.lifted, name) {
			w.refusal = fmt.Errorf("--%s cannot be honoured: %s", name, o.refusal)
		} else if o.warning != "" && !asksNothing(name, value) {
			w.warn(fmt.Sprintf("--%s is ignored: %s", name, o.warning))
		}
		return nil
	})
	flag := flags.Lookup(name)
	flag.Hidden = true
	if !strings.HasSuffix(text, "=") {
		flag.NoOptDefVal = present
	}
}

// asksNothing reports whether an option's value asks for what a step does anyway.
func asksNothing(name, value string) bool {
	if name == "propagate" {
		return value == present || strings.EqualFold(value, "ALL")
	}
	return value == "none" || value == "0" || value == "off"
}

// Flags returns the options, for their help.
func Flags() *pflag.FlagSet { return newFlags(&words{}) }
