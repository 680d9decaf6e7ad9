package srun

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

const (
	// wordsTried bounds the files that are looked for among a wrapper's arguments, and longestWrapper what is read of each.
	wordsTried     = 32
	longestWrapper = 64 << 10

	passItOn = "have its wrapper pass on PMI_* and descriptor 23, or give --mpi=none"
)

// emptied matches the program that a shell's line gives an empty environment, but for some plain assignments.
var emptied = regexp.MustCompile(`(?m)^[^#\n]*\benv +(?:-i?|--ignore-environment) +(?:-- +|\w+=\S* +)*([^\s;&|()'"]+)`)

// doubtWireUp is for a step that made no MPI world. It fails if a wrapper is seen to give an MPI program an empty environment.
// Otherwise it warns if the command was handed one, since that may as well never have run.
func (w *words) doubtWireUp(warn func(string)) error {
	line := strings.Join(w.Args, " ")
	handed := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" \t\n;&|()'\"", r) })
	var program string
	for i, word := range handed[:min(len(handed), wordsTried)] {
		if line += "\n" + wrapperText(w.Dir, word); i > 0 && program == "" && usesMPI(w.Dir, word) {
			program = word
		}
	}
	line = strings.NewReplacer(`"$@"`, program, "$@", program, `"$1"`, program, "$1", program).Replace(line)
	for _, match := range emptied.FindAllStringSubmatch(line, wordsTried) {
		if !strings.Contains(match[0], "PMI") && usesMPI(w.Dir, match[1]) {
			return fmt.Errorf("`env -i` hid the other ranks from %.80s, so it ran alone in each task: %s", match[1], passItOn)
		}
	}
	if program != "" {
		warn(fmt.Sprintf("no task joined the step's MPI world, so if %.80s ran, it ran alone in each; %s", program, passItOn))
	}
	return nil
}

// wrapperText returns the beginning of a program, if that is a script on this node.
func wrapperText(dir, program string) string {
	file, err := os.Open(findProgram(dir, program))
	if err != nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, longestWrapper)) // What could be read will do.
	if bytes.ContainsRune(text, 0) {
		return ""
	}
	return string(text)
}

// checkWireUp refuses to run an MPI program behind "env -i". Each task would take itself for a
// world of one, and might well exit with 0.
func (w *words) checkWireUp() error {
	if w.MPI == step.NoMPI || w.Tasks == 1 || filepath.Base(w.Args[0]) != "env" || len(w.Args) < 3 ||
		!slices.Contains([]string{"-i", "-", "--ignore-environment"}, w.Args[1]) {
		return nil
	}
	at := slices.IndexFunc(w.Args[2:], func(word string) bool { return word != "--" && !strings.Contains(word, "=") })
	if at < 0 || !usesMPI(w.Dir, w.Args[2+at]) {
		return nil
	}
	return errors.New("`env -i` would hide the other ranks from an MPI program: use --export=NONE, or --mpi=none if each task is to run alone")
}

// findProgram returns nothing unless that is a regular file, since to open a pipe would wait for its writer.
func findProgram(dir, program string) string {
	path := jobenv.Within(dir, program)
	if found, err := exec.LookPath(program); err == nil && !strings.Contains(program, "/") {
		path = found
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return ""
	}
	return path
}

// usesMPI reports whether a program is on this node, and is linked with an MPI library.
func usesMPI(dir, program string) bool {
	if _, err := exec.LookPath(program); err != nil && !strings.Contains(program, "/") {
		return false
	}
	file, err := elf.Open(findProgram(dir, program))
	if err != nil {
		return false
	}
	defer file.Close()
	libraries, _ := file.ImportedLibraries() // A static program has none.
	return slices.ContainsFunc(libraries, func(name string) bool {
		return strings.HasPrefix(name, "libmpi") && !strings.HasPrefix(name, "libmpir")
	})
}
