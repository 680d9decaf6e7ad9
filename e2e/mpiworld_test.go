//go:build mpi

package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestRealMPIPiecesOfAWorkflowFileAreOneWorld(t *testing.T) {
	withEachLibrary(t, func(s *site, _ library) {
		member := func(tasks int) string {
			return fmt.Sprintf(`world = true | command = '''srun -n%d ./world >>first && export OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_pmix_base_collect_data=0 &&
				srun -n%[1]d ./world >>second'''`, tasks)
		}
		job := s.finish(s.submitFile("", member(2), member(1), member(2)), tuttiv1.State_STATE_COMPLETED)
		a, b, c := "0:"+job.Runs[0].Nodes, "1:"+job.Runs[1].Nodes, "2:"+job.Runs[2].Nodes
		for _, name := range []string{"first", "second"} {
			if got, want := s.typed("sort "+name), worldOf(a, a, b, c, c); got != want {
				s.Errorf("the %s world printed %q, want %q", name, got, want)
			}
		}
		const told = ` ./world abort 2>err$TUTTI_PIECE; echo $? $(grep -ao '^srun: error: [^,]*' err$TUTTI_PIECE) >told$TUTTI_PIECE"`
		s.finish(s.submitFile("", `world = true | command = "srun -n2`+told, `world = true | command = "srun -n1`+told), tuttiv1.State_STATE_COMPLETED)
		for _, got := range []string{s.read("told0"), s.read("told1")} {
			if !strings.HasPrefix(got, "7 srun: error: task 2 on birch") || !strings.HasSuffix(got, "called MPI_Abort with code 7") {
				s.Errorf("a step said %q", got)
			}
		}
	})
}
