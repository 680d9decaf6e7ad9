package watchdog

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strings"

	"tutti/internal/contract/rows"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// clean undoes what editors add: a byte order mark, CRLF line ends, and blank
// space before the #! line.
func clean(text string) string {
	text = strings.ReplaceAll(strings.TrimPrefix(text, "\ufeff"), "\r\n", "\n")
	if trimmed := strings.TrimLeft(text, " \t\n"); strings.HasPrefix(trimmed, "#!") {
		return trimmed
	}
	return text
}

// interpreter reads the #! line as Linux does: a program, and at most one
// argument. Running that program directly works on a noexec /tmp.
func interpreter(text string) []string {
	line, _, _ := strings.Cut(text, "\n")
	line, ok := strings.CutPrefix(line, "#!")
	line = strings.TrimSpace(line)
	if !ok || line == "" {
		return []string{"/bin/sh"}
	}
	if gap := strings.IndexAny(line, " \t"); gap >= 0 {
		return []string{line[:gap], strings.TrimSpace(line[gap:])}
	}
	return []string{line}
}

// mark is the entry in a script's environment by which its processes can be found.
func mark(spec *rows.WatchdogSpec) string {
	return step.MarkName + "=" + filepath.Base(spec.Scratch)
}

// environment returns what the script's own process starts with.
func environment(spec *rows.WatchdogSpec, owner *user.User, dir string) []string {
	return jobenv.Merge(jobenv.WithCommands(jobenv.OfScript(spec.Order, owner), spec.Links), inputsVariable(spec), []string{
		jobenv.PWD(dir), fmt.Sprint("SLURM_TASK_PID=", os.Getpid()), mark(spec),
	})
}
