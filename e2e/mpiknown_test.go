//go:build mpi

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestRealMPIRanksUnderMpirunGetEachSignalOnce(t *testing.T) {
	withEachLibrary(t, func(s *site, l library) {
		if !strings.Contains(l.mpirun, "openmpi") {
			s.Skip("only Open MPI's launchers are spared")
		}
		s.compile([]string{"gcc"}, "testdata/counter.c", "counter")
		id := strings.TrimSpace(s.says(0, "sbatch", "--parsable", "-p", "ash", "-t", "2", "-N2", "-n2", "--wrap", "trap : USR1 USR2; "+l.mpirun+" --allow-run-as-root ./counter; cat count? >all; mv all counts"))
		s.read("ready0")
		s.read("ready1")
		for _, signal := range []string{"USR1", "USR1", "USR1", "USR2"} {
			s.says(0, "scancel", "-f", "-s", signal, id)
		}
		if got := s.read("counts"); got != "3\n3" {
			s.Errorf("of 3 signals, the ranks got %q", got)
		}
	})
}

func unlessItHas(got, want string) error {
	if strings.Contains(got, want) {
		return nil
	}
	return fmt.Errorf("the script printed %q", got)
}

func TestRealMPIWrapperThatEmptiesTheEnvironmentMakesNoWorldsOfOne(t *testing.T) {
	got := newMPICHSite(t).batch("-p ash -N2", `srun sh -c 'exec env -i ./world' >ranks && grep 0/1 ranks || echo right`)
	knownbug.Expect(t, "E31", unlessItHas(got, "right"))
}

func TestRealMPITaskCanRunTwoMPICHPrograms(t *testing.T) {
	got := newMPICHSite(t).batch("-p ash -N1", `srun -n2 sh -c './world && ./world'; echo "code $?"`)
	knownbug.Expect(t, "E52", unlessItHas(got, "code 0"))
}

func TestRealMPILauncherByItsFullPathCallsTuttisSrun(t *testing.T) {
	s := newSite(t)
	bin := filepath.Join(s.work, "bin")
	check(t, os.Mkdir(bin, 0o700))
	check(t, os.WriteFile(filepath.Join(bin, "srun"), []byte("#!/bin/sh\necho another srun >called\nexit 1\n"), 0o700))
	check(t, os.Symlink(must(exec.LookPath("mpirun.openmpi"))(t), filepath.Join(bin, "mpirun")))
	got := s.batch("-p ash -N2 -n2", bin+"/mpirun --allow-run-as-root true >said 2>&1; cat called || echo right")
	knownbug.Expect(t, "E50", unlessItHas(got, "right"))
}
