//go:build mpi

package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/scripts/pmix"
)

// A library is one MPI installation.
type library struct {
	compiler []string
	mpirun   string
}

// libraries are Debian's, and conda-forge's newer ones.
func libraries(t *testing.T) map[string]library {
	newer := os.Getenv("TUTTI_TEST_MPI")
	if newer == "" {
		t.Fatal("set TUTTI_TEST_MPI to a folder with conda environments named mpich and openmpi, as .ci/run does")
	}
	all := map[string]library{}
	for _, family := range []string{"mpich", "openmpi"} {
		prefix := filepath.Join(newer, family)
		all["debian-"+family] = library{[]string{"mpicc." + family}, "mpiexec." + family}
		all["conda-"+family] = library{[]string{"gcc", "-I" + prefix + "/include", "-L" + prefix + "/lib", "-Wl,-rpath," + prefix + "/lib", "-lmpi"}, prefix + "/bin/mpiexec"}
	}
	return all
}

func (s *site) compile(compiler []string, source, program string) {
	s.Helper()
	args := append([]string{"-o", filepath.Join(s.work, program), source}, compiler[1:]...)
	if output, err := exec.Command(compiler[0], args...).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v\n%s", source, err, output)
	}
}

// withEachLibrary runs a test on a site whose working folder has the program "world".
func withEachLibrary(t *testing.T, test func(*site, library)) {
	t.Parallel()
	for name, l := range libraries(t) {
		t.Run(name, func(t *testing.T) {
			s := newSiteFrom(t, gpuSite)
			s.compile(l.compiler, "testdata/world.c", "world")
			test(s, l)
		})
	}
}

// worldOf is what that program prints, sorted, for ranks that are each a program's number and a node.
func worldOf(ranks ...string) string {
	var lines []string
	for rank, place := range ranks {
		program, node, _ := strings.Cut(place, ":")
		neighbours := strings.Count(strings.Join(ranks, " ")+" ", ":"+node+" ")
		lines = append(lines, fmt.Sprintf("%d/%d sum=%d program=%s on %s with %d", rank, len(ranks), len(ranks)*(len(ranks)-1)/2, program, node, neighbours))
	}
	return strings.Join(lines, "\n")
}

func TestRealMPIRanksAreOneWorld(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		s.wantPrinted("-p ash -N4 --ntasks-per-node=2", map[string]string{
			`srun -N2 ./world | sort`: worldOf("0:ash1", "0:ash1", "0:ash2", "0:ash2"),
		})
		s.wantPrinted(twoGroups, map[string]string{
			`srun -n3 -N2 -r1 ./world : -n3 -N2 -r1 -m cyclic sh -c './world; exit' | sort`: worldOf("0:ash2", "0:ash2", "0:ash3", "1:birch2", "1:birch3", "1:birch2"),
			// Open MPI's ranks then fetch each other's addresses only when they need them.
			`OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_pmix_base_collect_data=0 srun -n2 : -n1 ./world | sort`: worldOf("0:ash1", "0:ash2", "1:birch1"),
		})
	})
}

// Open MPI 4 complains if a rank's shared memory has been removed for it.
func TestRealMPIRankThatFinalizesAfterItsNeighbourPrintsNoError(t *testing.T) {
	s := newSite(t)
	s.compile([]string{"mpicc.openmpi"}, "testdata/world.c", "world")
	s.compile([]string{"gcc", "-shared", "-fPIC"}, "testdata/slow_unlink.c", "slow_unlink.so")
	s.wantPrinted("-p ash -N4 --ntasks-per-node=2", map[string]string{
		`srun -N1 -n2 sh -c '[ $PMIX_RANK = 0 ] && export LD_PRELOAD=./slow_unlink.so; exec ./world' | sort`: worldOf("0:ash1", "0:ash1"),
	})
}

func TestRealMPIWorldsEndWhenARankFails(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		const told = ` 2>err; echo $?; grep -ao '^srun: error: [^,]*' err`
		s.wantPrinted(twoGroups, map[string]string{
			`srun -n2 : -n1 ./world abort` + told: "7\nsrun: error: task 2 on birch1 called MPI_Abort with code 7",
			`srun -n2 : -n1 ./world crash` + told: "137\nsrun: error: task 2 on birch1 exited with code 137 before MPI_Finalize",
			`srun -n2 ./world : -n1 false` + told: "1\nsrun: error: task 2 on birch1 exited with code 1 before MPI_Init",
		})
	})
}

func TestRealMPIRanksCanFinishAfterSIGTERM(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		spec := s.stepSpec(time.Minute, "trap : TERM; srun -n2 -r1 ./world wait >ranks; sort ranks >all; mv all sorted")
		id := s.submit(spec).Id
		s.awaitRanks()
		must(s.client.Cancel(s.ctx, id))(s)
		if got := s.read("sorted"); got != worldOf("0:ash2", "0:ash3") {
			s.Errorf("the ranks printed %q", got)
		}
	})
}

func TestRealMPILaunchersKeepToTheirGroup(t *testing.T) {
	withEachLibrary(t, func(s *site, l library) {
		mpirun := "OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 " + l.mpirun
		s.wantPrinted("-p ash -N4 --ntasks-per-node=2", map[string]string{
			mpirun + ` -n 4 ./world | sort`: worldOf("0:ash1", "0:ash1", "0:ash2", "0:ash2"),
		})
		const hetjob = "-p ash -N4 -n4\n#SBATCH hetjob\n#SBATCH -p birch -N4 -n4"
		s.wantPrinted(hetjob, map[string]string{mpirun + ` -n 2 ./world | sort`: worldOf("0:ash1", "0:ash2")})
		for line, cause := range map[string]string{
			" -n 1 ./world : -n 1 ./world":    "would start all of its programs there",
			" -n 8 ./world":                   "would start 8 ranks there",
			" -host ash1,birch1 -n 2 ./world": "", // Open MPI refuses this itself.
		} {
			got := s.batch(hetjob, mpirun+line+" || echo refused")
			if !strings.Contains(got, cause) || !strings.HasSuffix(got, "refused") || strings.Contains(got, "sum=") {
				s.Errorf("%s printed %q", line, got)
			}
		}
	})
}

// libpmix would serve nobody for as long as one caller is silent.
func TestRealMPIServerTakesNoCallerButItsDoor(t *testing.T) {
	s := newSite(t)
	s.compile([]string{"mpicc.openmpi"}, "testdata/world.c", "world")
	id := s.submit(s.stepSpec(time.Minute, `srun -n1 sh -c 'echo $PPID >supervisor; exec ./world wait'`)).Id
	s.awaitRanks()
	ports := portsOfServersBelow(s, must(strconv.Atoi(s.read("supervisor")))(t))
	if len(ports) != 1 {
		t.Fatalf("the step's PMIx servers listen on %v", ports)
	}
	if conn, err := net.DialTimeout("tcp", fmt.Sprint("127.0.0.1:", ports[0]), time.Second); err == nil {
		t.Errorf("a stranger reached libpmix at %v", conn.RemoteAddr())
		conn.Close()
	}
	s.touch("go")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func portsOfServersBelow(s *site, supervisor int) (ports []uint64) {
	sockets := must(must(procfs.NewDefaultFS())(s).NetTCP())(s) //nolint:staticcheck // It is slow, but needs no other module.
	for _, p := range must(procfs.AllProcs())(s) {
		stat, _ := p.Stat() // One that has ended is no server.
		if args, _ := p.CmdLine(); stat.PPID != supervisor || !slices.Contains(args, pmix.ServerWord) {
			continue
		}
		files := must(p.FileDescriptorTargets())(s)
		for _, socket := range sockets {
			if socket.RemPort == 0 && slices.Contains(files, fmt.Sprintf("socket:[%d]", socket.Inode)) {
				ports = append(ports, socket.LocalPort)
			}
		}
	}
	return ports
}

// awaitRanks returns once all of a world that was told to wait has left MPI_Init.
func (s *site) awaitRanks() {
	s.eventually("the ranks to start", func() bool {
		_, err := os.Stat(filepath.Join(s.work, "waiting"))
		return err == nil
	})
}

// The loss of a rank must not be taken for the job's own failure.
func TestRealMPIJobIsRequeuedWhenANodeFails(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		const script = `[ $TUTTI_ATTEMPT = 1 ] && act=wait; srun -n2 ./world $act : -n2 -r1 ./world $act >ranks && sort ranks >all`
		spec := s.stepSpec(time.Minute, script, script)
		spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
		id := s.submit(spec).Id
		s.awaitRanks()
		repair := must(s.FailNodes("birch3"))(s)
		s.await(id, "the first attempt's end", func(job *tuttiv1.Job) bool { return job.Attempt > 1 || !inState(tuttiv1.State_STATE_RUNNING)(job) })
		check(s, repair())
		if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 || strings.Count(s.read("all"), "/4 sum=6") != 4 {
			s.Errorf("attempt %d printed %q", job.Attempt, s.read("all"))
		}
	})
}

func TestRealMPIExampleEndsHalfWay(t *testing.T) {
	withEachLibrary(t, func(s *site, l library) {
		s.compile(l.compiler, "../examples/mpi/coupled.c", "coupled")
		example := strings.NewReplacer("basalt", "ash", "corvid", "birch").Replace(string(must(os.ReadFile("../examples/mpi/coupled.sh"))(s)))
		got := s.batch("", example)
		if !strings.Contains(got, "air: 4 of 6 ranks, on ash, ends at 290.000 K") || !strings.Contains(got, "sea: 2 of 6 ranks, on birch, ends at 290.000 K") {
			s.Errorf("the example printed %q", got)
		}
	})
}

func TestRealMPILibrariesDoNotMix(t *testing.T) {
	s := newSite(t)
	for _, family := range []string{"mpich", "openmpi"} {
		s.compile([]string{"mpicc." + family}, "testdata/world.c", family)
	}
	s.wantPrinted(twoGroups, map[string]string{`srun -n1 ./mpich : -n1 ./openmpi 2>&1 | grep -o 'sum=\|with one MPI library'`: "with one MPI library"})
}

func TestRealMPIClientOfPMI2(t *testing.T) {
	s := newSite(t)
	s.compile([]string{"gcc", "-lpmi2"}, "testdata/pmi2.c", "pmi2")
	const mapping = " (vector,(0,1,2),(1,1,1))"
	s.wantPrinted(twoGroups, map[string]string{`srun --mpi=pmi2 -N1 -n2 : -n1 ./pmi2 | sort`: strings.Join([]string{
		"0/3 program=0 next=v;1 leader=v;0 ring=v;2<0<v;1" + mapping,
		"1/3 program=0 next=v;2 leader=v;0 ring=v;0<1<v;2" + mapping,
		"2/3 program=1 next=v;0 leader=v;2 ring=v;1<2<v;0" + mapping,
	}, "\n")})
}
