//go:build mpi

package e2e

import (
	"strconv"
	"testing"
	"time"

	"tutti/api/tuttiv1"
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

func TestRealMPIWrapperThatEmptiesTheEnvironmentGetsAWarning(t *testing.T) {
	newMPICHSite(t).wantPrinted("-p ash -N2", map[string]string{
		`srun sh -c 'exec env -i ./world' 2>&1 | grep -c 'warning.*./world ran, it ran alone'`:         "1",
		`srun sh -c 'exec env -i $(env | grep ^PMI_) ./world' 2>&1 | grep -c -e warning -e '/2 sum=1'`: "2",
		`srun --mpi=none sh -c 'exec env -i ./world' 2>&1 | grep -c warning; true`:                     "0",
	})
}

func TestRealMPISecondMPICHProgramInATaskFailsAndIsExplained(t *testing.T) {
	newMPICHSite(t).wantPrinted("-p ash -N1", map[string]string{
		`srun -n2 sh -c './world && ./world' >said 2>&1; echo $?; grep -c 'give each its own srun' said`: "141\n1",
	})
}
