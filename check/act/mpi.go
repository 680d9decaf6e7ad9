package act

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"tutti/check/record"
)

// Libraries lists the MPI libraries, by the endings that Debian gives their compilers.
var Libraries = []string{"mpich", "openmpi"}

//go:embed mpi/rank.c
var rankSource string

func rankProgram(check, library string) string {
	return filepath.Join(filepath.Dir(check), "check-"+library)
}

// BuildRanks compiles the MPI program with each library, and puts it beside this one.
func BuildRanks(check string) error {
	for _, library := range Libraries {
		program := rankProgram(check, library)
		fresh := fmt.Sprint(program, os.Getpid()) // Another run may be using the old one.
		compiler := exec.Command("mpicc."+library, "-x", "c", "-", "-o", fresh)
		compiler.Stdin = strings.NewReader(rankSource)
		if said, err := compiler.CombinedOutput(); err != nil {
			return fmt.Errorf("compiling with %s: %w: %s", library, err, said)
		}
		if err := os.Rename(fresh, program); err != nil {
			return err
		}
	}
	return nil
}

// runRank runs the MPI program as this task's rank. It returns nil if that fails.
func runRank(task Part) *record.World {
	rank := exec.Command(rankProgram(os.Args[0], task.Library), fmt.Sprint(task.Seconds))
	// The task's note stands for the rank too, so one that is born just after SIGTERM must not outlive it.
	rank.Stderr, rank.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	printed, err := rank.Output()
	var world record.World
	if err == nil {
		// A library prints its warnings there too.
		lines := strings.Split(strings.TrimSpace(string(printed)), "\n")
		_, err = fmt.Sscan(lines[len(lines)-1], &world.Rank, &world.Size)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "job %s %s: %v: %s\n", os.Getenv("TUTTI_JOB_ID"), task.Library, err, printed)
		return nil
	}
	return &world
}
