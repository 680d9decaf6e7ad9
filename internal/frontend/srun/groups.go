package srun

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// carried are the options that hold for the later lines too, unless those give their own.
var carried = []string{"label", "unbuffered", "chdir", "export", "time", "kill-on-bad-exit", "mpi", "input", "output", "error", "open-mode"}

// parseLines reads the lines of het groups, which lone colons part. One without a command has the next one's.
func parseLines(args []string) (lines []*words, err error) {
	var common []string
	for more := true; more; {
		end := slices.Index(args, ":")
		more = end >= 0
		if !more {
			end = len(args)
		}
		w, err := parseOptions(slices.Concat(common, args[:end]))
		if err != nil {
			return nil, err
		}
		lines, args, common = append(lines, w), args[min(end+1, len(args)):], nil
		for _, name := range carried {
			if flag := w.flags.Lookup(name); flag.Changed {
				common = append(common, "--"+name+"="+flag.Value.String())
			}
		}
	}
	var command []string
	for _, w := range slices.Backward(lines) {
		if len(w.Args) > 0 {
			command = w.Args
		}
		w.Args = command
		if len(command) == 0 {
			return nil, errNoCommand
		}
		if w.MPI != lines[0].MPI {
			return nil, errors.New("--mpi must be the same for all of a step's het groups")
		}
	}
	return lines, nil
}

// An assignment is a line for one het group.
type assignment struct {
	piece int
	words
}

// assign gives each line to its het groups: by default, the one after the last line's. As in
// Slurm, the result and so the ranks are in the order of the groups, whatever that of the lines.
func assign(lines []*words, own, reachable int) (assigned []*assignment, err error) {
	if reachable == 0 && !slices.ContainsFunc(lines, func(w *words) bool { return w.groups != "" }) {
		for _, w := range lines { // With no het groups, they divide the job's nodes.
			assigned = append(assigned, &assignment{own, *w})
		}
		return assigned, nil
	}
	next := own
	for _, w := range lines {
		groups := []uint32{uint32(next)}
		if w.groups != "" {
			if groups, err = jobspec.Indices(strings.Trim(w.groups, "[]")); err != nil {
				return nil, fmt.Errorf("--het-group=%.40q is not like 1, 0,2 or 0-2", w.groups)
			}
		}
		for _, group := range groups {
			piece := int(group)
			if piece != own && piece >= reachable {
				return nil, fmt.Errorf("this script cannot run anything in het group %d: its job is no hetjob, or has no such group", piece)
			}
			if slices.ContainsFunc(assigned, func(a *assignment) bool { return a.piece == piece }) {
				return nil, fmt.Errorf("het group %d is named twice in one step", piece)
			}
			assigned, next = append(assigned, &assignment{piece, *w}), piece+1
		}
	}
	slices.SortFunc(assigned, func(a, b *assignment) int { return cmp.Compare(a.piece, b.piece) })
	return assigned, nil
}

// environmentIn returns the caller's environment as it would be in another het group, whose own
// has been given. What describes the run comes from that.
func environmentIn(group, caller []string) []string {
	describesRun := func(entry string) bool { return jobenv.DescribesRun(entry) || jobenv.PicksGPUs(entry) }
	own := slices.DeleteFunc(slices.Clone(group), func(entry string) bool { return !describesRun(entry) })
	return append(slices.DeleteFunc(slices.Clone(caller), describesRun), own...)
}

// alwaysPassed matches the entries that tasks get whatever --export says.
func alwaysPassed(entry string) bool {
	return strings.HasPrefix(entry, "SLURM") || strings.HasPrefix(entry, "TUTTI_") || jobenv.PicksGPUs(entry)
}
