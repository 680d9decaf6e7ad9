package srun

import (
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// wordsTried bounds the files that are looked for among a wrapper's arguments.
const wordsTried = 32

// doubtWireUp is for a step that made no MPI world. It warns if the command was handed an MPI program,
// since a wrapper that empties the environment cannot be told from one that never ran it.
func (w *words) doubtWireUp(warn func(string)) {
	handed := strings.FieldsFunc(strings.Join(w.Args[1:], " "), func(r rune) bool { return strings.ContainsRune(" \t\n;&|()'\"", r) })
	if i := slices.IndexFunc(handed[:min(len(handed), wordsTried)], func(word string) bool { return usesMPI(w.Dir, word) }); i >= 0 {
		warn(fmt.Sprintf("no task joined the step's MPI world, so if %.80s ran, it ran alone in each; "+
			"have its wrapper pass on PMI_* and descriptor 23, or give --mpi=none", handed[i]))
	}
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

// usesMPI reports whether a program is on this node, and is linked with an MPI library.
func usesMPI(dir, program string) bool {
	path := jobenv.Within(dir, program)
	if !strings.Contains(program, "/") {
		path, _ = exec.LookPath(program) // One that is not found is not opened.
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false // To open a pipe would wait for its writer.
	}
	file, err := elf.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	libraries, _ := file.ImportedLibraries() // A static program has none.
	return slices.ContainsFunc(libraries, func(name string) bool {
		return strings.HasPrefix(name, "libmpi") && !strings.HasPrefix(name, "libmpir")
	})
}
