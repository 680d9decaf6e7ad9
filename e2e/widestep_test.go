package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// So many agents are reached through some of them.
func TestAWideStepReachesEveryNodeAndOutlastsItsForwarders(t *testing.T) {
	const nodes = 36
	s := newSiteFor(t, fmt.Sprintf("name = 'wide'\n[[cluster]]\nname = 'ash'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = 'ash[1-%d]'\ncpus = 1\nmemory = '1G'\n", nodes), 10*time.Minute)
	// At the cancel, the forwarders' own tasks are among the first to go.
	spec := s.stepSpec(time.Hour, `trap : TERM
		seq 50000 | srun sh -c 'echo $TUTTI_NODE $(cksum)' | sort -u | cut -d' ' -f2- | uniq -c >sums.new; mv sums.new sums
		srun sh -c 'trap "sleep 0.$((TUTTI_RANK % 6)); echo saved $TUTTI_NODE; exit" TERM; touch up.$TUTTI_ATTEMPT.$TUTTI_NODE; sleep 600 & wait'`)
	spec.Pieces[0].Nodes, spec.Grace = nodes, new(60.0)
	id := s.submit(spec).Id
	if got := strings.Fields(s.read("sums")); len(got) != 3 || got[0] != fmt.Sprint(nodes) || got[2] != "288894" {
		t.Errorf("the tasks' sums of their input are %q", got)
	}
	s.await(id, "every task", func(job *tuttiv1.Job) bool {
		return len(must(filepath.Glob(fmt.Sprintf("%s/up.%d.*", s.work, job.Attempt)))(t)) == nodes
	})
	must(s.client.Cancel(s.ctx, id))(s)
	job := s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.eventually("every task's last words", func() bool { return strings.Count(s.outputOf(job), "saved ash") == nodes })
}
