package srun

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/inside"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// Outside a job, an option goes to the job that srun makes if sbatch has it, and also to the step in that job. These are the exceptions.
var (
	onlyForJob  = strings.Fields("clusters nodes begin dependency hold constraint exclude immediate test-only time cpus-per-task mem mem-per-cpu mem-per-gpu cpus-per-gpu pty deadline urgent")
	onlyForStep = strings.Fields("output error input open-mode export wait verbose propagate jobid cpu-freq hint mem-bind no-kill oversubscribe")
)

// A Solo is a command line outside any job, which needs one of its own.
type Solo struct {
	// Options describe that job, as they would to salloc.
	Options []string
	// Patience is that of an [inside.Allocation].
	Patience time.Duration
	inside.Request
}

// OnItsOwn returns nil in a job, or if the line needs none, or cannot be read.
func OnItsOwn(args []string) (*Solo, error) {
	if os.Getenv(step.MarkName)+os.Getenv("TUTTI_JOB_ID")+os.Getenv("SLURM_JOB_ID") != "" {
		return nil, nil
	}
	s := &Solo{}
	s.Args, s.Env = []string{"srun"}, []string{"SLURM_DEPENDENCY="} // The step would warn of that.
	for {
		flags := newFlags(&words{})
		if flags.ParseAll(withPlainK(args), s.take) != nil || flags.NArg() == 0 {
			return nil, nil //nolint:nilerr // The usual reading says what is wrong.
		}
		if err := s.takeVariables(flags); err != nil {
			return nil, err
		}
		if err := fitTerminal(flags); s.Terminal && err != nil {
			return nil, err
		}
		args, s.Interrupts.First = args[len(args)-flags.NArg():], cmp.Or(s.Interrupts.First, replyOf(flags, true))
		next := slices.Index(args, ":")
		if next < 0 {
			break
		}
		s.Options, s.Args, args = append(s.Options, ":"), append(s.Args, args[:next+1]...), args[next+1:]
	}
	s.Options, s.Args = slices.Insert(s.Options, 0, "--job-name="+filepath.Base(args[0])), append(s.Args, args...)
	if _, err := parseLines(s.Args[1:]); err != nil {
		return nil, err
	}
	if s.Terminal {
		for _, word := range s.Args[:len(s.Args)-len(args)] {
			if strings.HasPrefix(word, "--export=") { // There is no step to take it.
				s.Options = append(s.Options, word)
			}
		}
		s.Args, s.Role, s.Env = args, jobenv.AsTask, []string{"SLURM_PROCID=0", "SLURM_LOCALID=0", "SLURM_NODEID=0"}
	}
	return s, nil
}

// jobInputs are the variables that stand for an option outside a job, though sbatch has none like them. The first that is set counts.
var jobInputs = [][2]string{
	{"SLURM_NTASKS", "ntasks"}, {"SLURM_NPROCS", "ntasks"}, {"SLURM_JOB_NUM_NODES", "nodes"}, {"SLURM_NNODES", "nodes"}, {"SLURM_NTASKS_PER_NODE", "ntasks-per-node"},
	{"SRUN_CPUS_PER_TASK", "cpus-per-task"}, {"SLURM_CPUS_PER_TASK", "cpus-per-task"}, {"SLURM_DEPENDENCY", "dependency"},
}

func (s *Solo) takeVariables(flags *pflag.FlagSet) error {
	for _, input := range jobInputs {
		if flag, value := flags.Lookup(input[1]), os.Getenv(input[0]); value != "" && !flag.Changed {
			if err := s.take(flag, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Solo) take(flag *pflag.Flag, value string) (err error) {
	if flag.Name == "chdir" { // The step would count it from the job's.
		value, err = filepath.Abs(value)
	}
	flag.Changed = true
	word := "--" + flag.Name
	if flag.NoOptDefVal == "" || value != flag.NoOptDefVal {
		word += "=" + value
	}
	if sbatch.Has(flag.Name) && !slices.Contains(onlyForStep, flag.Name) {
		s.Options = append(s.Options, word)
	}
	if !slices.Contains(onlyForJob, flag.Name) {
		s.Args = append(s.Args, word)
	}
	switch flag.Name {
	case "version":
		return ErrVersion
	case "pty":
		s.Terminal = true
	case "export": // A job at a partner's has none of the caller's variables for the step to find.
		for _, name := range sbatch.SplitExport(value) {
			if own, set := os.LookupEnv(name); set && !speaksOfAJob(name+"=") {
				s.Env = append(s.Env, name+"="+own)
			}
		}
	case "immediate":
		s.Patience, err = sbatch.ParsePatience(value)
	}
	return err
}

// replyOf says what srun does at a first SIGINT. One that nobody can have typed needs no second.
func replyOf(flags *pflag.FlagSet, typed bool) step.Reply {
	switch {
	case flags.Changed("quit-on-interrupt"):
	case flags.Changed("disable-status"):
		return step.ReplyPass
	case typed:
		return step.ReplyAsk
	}
	return step.ReplyAbort
}
