// Package srun reads the command lines of srun and `tutti run`, and runs them as steps.
package srun

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// relayedFlag marks an srun that is already in the piece that it names.
const relayedFlag = "relayed"

// badInput is the exit code for a command line that cannot be run.
const badInput = 2

// ErrVersion is returned for --version, as pflag.ErrHelp is for --help.
var ErrVersion = errors.New("`tutti version` gives the version")

// Run is `tutti run`, which by default has one task on each node, whatever the job
// asked for. It returns an exit code, and an error unless that is zero.
func Run(job *step.Job, args []string) (int, error) {
	w, err := parse(args)
	if err != nil {
		return badInput, err
	}
	if w.groups != "" {
		return badInput, errors.New("--het-group is for srun")
	}
	// With no size, it is likely a monitor or a chore, which must hold up no other step.
	w.Overlap = w.Overlap || w.Tasks+w.MaxNodes+w.PerNode+w.CPUsPerTask == 0
	if err := job.Join(); err != nil {
		return 1, err
	}
	return w.run(job)
}

func (w *words) run(job *step.Job) (int, error) {
	for _, warning := range w.warnings {
		job.Warn(warning)
	}
	return job.Run(&w.Request)
}

// Slurms is srun, and returns as Run does. Lone colons part the lines of het groups.
func Slurms(job *step.Job, args []string) (int, error) {
	var lines []*words
	for more := true; more; {
		end := slices.Index(args, ":")
		if more = end >= 0; !more {
			end = len(args)
		}
		w, err := parse(args[:end])
		if err != nil {
			return badInput, err
		}
		lines, args = append(lines, w), args[min(end+1, len(args)):]
	}
	if err := job.Join(); err != nil {
		return 1, err
	}
	own, reachable := job.Piece()
	parts, err := partsOf(lines, own)
	if err != nil {
		return badInput, err
	}
	if len(parts) == 1 && parts[0].Piece == own {
		lines[0].inherit(os.Environ())
		return lines[0].run(job)
	}
	for _, part := range parts {
		if part.Piece >= reachable {
			return badInput, fmt.Errorf("this script cannot run anything in het group %d: its job is no hetjob, or has no such group", part.Piece)
		}
	}
	if len(parts) > 1 {
		job.Warn("each het group numbers its own tasks from 0")
	}
	return job.Relay(parts, lines[0].Unbuffered)
}

// partsOf gives each line to its het groups: by default, the one after the last line's.
func partsOf(lines []*words, own int) (parts []step.Part, err error) {
	common := []string{"--" + relayedFlag}
	for _, name := range []string{"label", "unbuffered", "chdir", "export", "time", "kill-on-bad-exit"} {
		if flag := lines[0].flags.Lookup(name); flag.Changed {
			common = append(common, "--"+name+"="+flag.Value.String())
		}
	}
	next, files := own, false
	for _, w := range lines {
		groups := []uint32{uint32(next)}
		if w.groups != "" && !w.relayed {
			if groups, err = jobspec.Indices(strings.Trim(w.groups, "[]")); err != nil {
				return nil, fmt.Errorf("--het-group=%.40q is not like 1, 0,2 or 0-2", w.groups)
			}
		}
		for _, group := range groups {
			parts, next = append(parts, step.Part{Piece: int(group), Args: slices.Concat(common, w.given)}), int(group)+1
		}
		files = files || w.Input+w.Output+w.Error != ""
	}
	if files && len(parts) > 1 {
		return nil, errors.New("--input, --output and --error cannot be honoured in several het groups at once: redirect srun itself")
	}
	return parts, nil
}
