package srun

import (
	"errors"
	"os"
	"slices"
	"strings"

	"tutti/internal/frontend/inside"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
	"tutti/internal/text/hostlist"
)

// FromOutside returns what runs a command line in the job that its --jobid names, unless this process
// is in that job, or the line names none. The job's own srun then does the rest. A terminal is for one task, and needs no srun.
// It always comes from outside.
func FromOutside(args []string) (*inside.Request, error) {
	w := &words{}
	flags := newFlags(w)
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
	if w.export == "ALL" || !r.Terminal {
		r.Env = slices.DeleteFunc(os.Environ(), speaksOfAJob)
	}
	if !r.Terminal {
		r.Args = slices.Concat([]string{"srun"}, withoutJobID(options), command)
		return r, nil
	}
	nodes, err := hostlist.Expand(w.include)
	if w.include != "" && err != nil {
		return nil, err
	}
	if w.Tasks > 1 || len(nodes) > 1 || w.nodes != "" && w.nodes != "1" {
		return nil, errors.New("--pty is for one task, on one node")
	}
	if r.Args = command; len(nodes) == 1 {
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

// speaksOfAJob reports whether a variable must come from the job, and not from its visitor.
func speaksOfAJob(entry string) bool {
	return slices.ContainsFunc([]string{"TUTTI_", "SLURM", "CUDA_VISIBLE_DEVICES=", "ROCR_VISIBLE_DEVICES=", "TMPDIR="}, func(prefix string) bool {
		return strings.HasPrefix(entry, prefix)
	})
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
