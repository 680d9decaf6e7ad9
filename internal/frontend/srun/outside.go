package srun

import (
	"cmp"
	"os"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/inside"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// FromOutside returns what runs a command line in the job that its --jobid names, unless this process
// is in that job, or the line names none. The job's own srun then does the rest. A terminal is for one task, and needs no srun.
// It always comes from outside.
func FromOutside(args []string) (*inside.Request, error) {
	w := &words{lifted: []string{"pty", "clusters"}}
	flags := newFlags(w)
	w.flags = flags
	if flags.Parse(withPlainK(args)) != nil || flags.Changed("version") {
		return nil, nil //nolint:nilerr // The usual reading says what is wrong.
	}
	own := os.Getenv("TUTTI_JOB_ID")
	if w.job == "" && own != "" && flags.Changed("pty") {
		w.job = own + "+" + os.Getenv("TUTTI_PIECE")
	}
	id, _, _ := strings.Cut(w.job, "+")
	if id == "" || os.Getenv(step.MarkName) != "" && id == own && !flags.Changed("pty") {
		return nil, nil
	}
	options, command := args[:len(args)-flags.NArg()], args[len(args)-flags.NArg():]
	if len(command) == 0 {
		return nil, errNoCommand
	}
	r := &inside.Request{Job: w.job, Terminal: flags.Changed("pty"), Interrupts: step.Interrupts{First: replyOf(flags, true)}}
	r.Dir, _ = os.Getwd() // Without one, the script's will do.
	if !flags.Changed("export") {
		w.export = cmp.Or(os.Getenv("SRUN_EXPORT_ENV"), w.export)
	}
	r.Env, r.Unnamed = exported(w.export, r.Terminal)
	if !r.Terminal {
		r.Args = slices.Concat([]string{"srun"}, withoutJobID(options), command)
		return r, nil
	}
	if err := cmp.Or(w.readNodes(), w.readModes(), w.refusal, fitTerminal(flags)); err != nil {
		return nil, err
	}
	r.Skip, r.Avoid, r.Limit, r.Warnings = w.Relative, w.Exclude, w.Limit, w.warnings
	nodes := w.Include
	several := w.Tasks > 1 || w.PerNode > 1 || len(nodes) > 1 || w.nodes != "" && w.nodes != "1"
	if id == own && w.Tasks == 0 {
		env := os.Environ()
		several = several || jobenv.Count(env, "SLURM_NTASKS") > 1 || w.nodes+w.include == "" && jobenv.Count(env, "SLURM_JOB_NUM_NODES") > 1
	}
	if err := CheckTerminal(command, several); err != nil {
		return nil, err
	}
	r.Check = func(piece *tuttiv1.Piece, run *tuttiv1.PieceRun) error {
		return w.fitTerminalTo(piece, run, command, id != own)
	}
	if w.GPUs.None && !w.GPUs.Asks() {
		r.Env = append(r.Env, "CUDA_VISIBLE_DEVICES=", "ZE_AFFINITY_MASK=")
	}
	if r.Args, r.Role = command, jobenv.AsTask; len(nodes) == 1 {
		r.Node = nodes[0]
	}
	if w.groups != "" {
		r.Job = id + "+" + w.groups
	}
	if w.Dir != "" {
		r.Dir = jobenv.Within(r.Dir, w.Dir)
	}
	return r, nil
}

// exported divides the caller's variables into those that --export names or that stand for options, and the rest.
// The job's srun finds the command with the rest, and then applies --export. A terminal has no srun to do that.
func exported(export string, terminal bool) (named, rest []string) {
	items := sbatch.SplitExport(export)
	for _, entry := range slices.DeleteFunc(os.Environ(), speaksOfAJob) {
		name, _, _ := strings.Cut(entry, "=")
		if slices.Contains(items, name) || slices.ContainsFunc(inputs, func(input [2]string) bool { return input[0] == name }) {
			named = append(named, entry)
		} else if !terminal || exportsAll(items) || alwaysPassed(entry) {
			rest = append(rest, entry)
		}
	}
	return append(named, assignments(items)...), rest
}

// speaksOfAJob reports whether a variable must come from the job, and not from its visitor.
func speaksOfAJob(entry string) bool {
	return jobenv.DescribesRun(entry) || jobenv.PicksGPUs(entry) || jobenv.WiresUp(entry) ||
		slices.ContainsFunc([]string{"TUTTI_", "SLURM_CONF=", "TMPDIR="}, func(prefix string) bool { return strings.HasPrefix(entry, prefix) })
}

// withoutJobID drops that option, since a cluster that keeps its own Slurm knows the job by another id.
func withoutJobID(options []string) (kept []string) {
	for i := 0; i < len(options); i++ {
		if options[i] == "--jobid" {
			i++
		} else if !strings.HasPrefix(options[i], "--jobid=") {
			kept = append(kept, options[i])
		}
	}
	return kept
}
