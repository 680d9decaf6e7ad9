package watchdog

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strings"

	"tutti/internal/jobenv"
	"tutti/internal/rows"
	"tutti/internal/step"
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
	if line = strings.TrimSpace(line); !ok || line == "" {
		return []string{"/bin/sh"}
	}
	if gap := strings.IndexAny(line, " \t"); gap >= 0 {
		return []string{line[:gap], strings.TrimSpace(line[gap:])}
	}
	return []string{line}
}

// mark is the entry in a script's environment by which its processes can be found.
func mark(charge *rows.WatchdogCharge) string {
	return step.MarkName + "=" + filepath.Base(charge.Scratch)
}

// environment returns what the script's own process starts with.
func environment(charge *rows.WatchdogCharge, owner *user.User, dir string) []string {
	return jobenv.Merge(jobenv.OfScript(charge.Order, owner), []string{
		"PWD=" + dir, fmt.Sprint("SLURM_TASK_PID=", os.Getpid()), mark(charge),
	})
}
