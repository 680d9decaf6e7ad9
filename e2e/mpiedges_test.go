//go:build mpi

package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestRealMPIServerHasNoPortOnAKernelThatCannotSign(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		s.compile([]string{"gcc"}, "testdata/unsigned.c", "unsigned")
		id := s.submit(s.stepSpec(time.Minute, `./unsigned srun -N2 -n4 sh -c '[ $TUTTI_RANK != 0 ] || echo $PPID >supervisor; exec ./world wait' | sort`)).Id
		s.awaitRanks()
		if ports := portsOfServersBelow(s, must(strconv.Atoi(s.read("supervisor")))(s)); len(ports) > 0 {
			s.Errorf("anyone can reach libpmix at %v", ports)
		}
		s.touch("go")
		if got := s.outputOf(s.finish(id, tuttiv1.State_STATE_COMPLETED)); got != worldOf("0:ash1", "0:ash1", "0:ash2", "0:ash2") {
			s.Errorf("it printed %q", got)
		}
	})
}

func TestRealMPIProgramIsNotRunBehindAnEmptiedEnvironment(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		s.wantPrinted("-p ash -N2", map[string]string{
			`srun env -i A=1 ./world 2>&1 | grep -c 'error.*--export=NONE'`: "1",
			`srun env -i A=1 env`: "A=1\nA=1",
		})
	})
}

// newMPICHSite has Debian's MPICH in the program "world".
func newMPICHSite(t *testing.T) *site {
	s := newSite(t)
	s.compile([]string{"mpicc.mpich"}, "testdata/world.c", "world")
	return s
}

func TestRealMPIWrapperThatEmptiesTheEnvironmentMakesNoWorldsOfOne(t *testing.T) {
	var wrong error
	if got := newMPICHSite(t).batch("-p ash -N2", `srun sh -c 'exec env -i ./world'; true`); strings.Contains(got, "0/1 ") {
		wrong = fmt.Errorf("it printed %q", got)
	}
	knownbug.Expect(t, "MPICH behind a wrapper that empties the environment", wrong)
}

func TestRealMPITaskCanRunTwoMPICHPrograms(t *testing.T) {
	var wrong error
	if got := newMPICHSite(t).batch("-p ash -N1", `srun -n2 sh -c './world && ./world' 2>&1; true`); strings.Count(got, "/2 sum=1") != 4 {
		wrong = fmt.Errorf("it printed %q", got)
	}
	knownbug.Expect(t, "a second MPICH program in one task", wrong)
}

func TestRealMPIRanksOfMPICH4FinalizeOverTCP(t *testing.T) {
	// Most such steps hang. It stops at the first that does.
	var wrong error
	if got := newMPICHSite(t).batch("-p ash -N2", `export UCX_TLS=tcp,self UCX_NET_DEVICES=lo
		while ((SECONDS < 90)); do srun -t 15s -n16 ./world >said 2>&1 || { grep -c sum= said; break; }; done`); got != "" {
		wrong = fmt.Errorf("the step reached its limit, after %s of its 16 ranks had done their work", got)
	}
	knownbug.Expect(t, "MPICH 4.0.2 hangs in MPI_Finalize over TCP", wrong)
}
