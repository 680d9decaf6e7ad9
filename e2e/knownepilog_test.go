package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/scripts/watchdog"
)

func TestKnownAJobWaitsForANodeWhoseEpilogWaitsForThatJob(t *testing.T) {
	const threeMachines = "name = 'three'\n[[cluster]]\nname = 'ash'\nnodes_per_agent = 1\n[[cluster.nodes]]\nnames = 'ash[1-3]'\ncpus = 1\nmemory = '1G'\n"
	s := newSiteWithPrograms(t, threeMachines, "", map[string]string{"epilog": "true"})
	spec := s.spec(2, time.Hour, "$TUTTI run true; echo > up$TUTTI_ATTEMPT; sleep 600")
	spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	id := s.submit(spec).Id
	s.read("up1")
	first := s.nodesNow(id)[1]
	revive := must(s.Kill(s.agentOf(first)))(t)
	check(t, watchdog.StopAll(s.Folder.Process(s.Config, s.agentOf(first)).Data()))
	must(s.client.Requeue(s.ctx, id, false))(t)
	s.eventually("its death to be declared", func() bool { return strings.Contains(s.typed("tutti dead "+first), "Declared dead") })
	s.read("up2")
	check(t, revive())
	s.wantTyped("tutti resume "+first, first)
	s.eventually("its return", func() bool {
		said := s.typed("sinfo -h -o %T -n " + first)
		return said == "allocated" || said == "completing" || said == "idle"
	})
	s.lose(s.nodesNow(id)[1])
	short := func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "waits for the replacement") }
	s.await(id, "the second loss", func(job *tuttiv1.Job) bool {
		return short(job) || strings.Contains(fmt.Sprint(job.History), "with "+first)
	})
	time.Sleep(3 * time.Second)
	var wrong error
	if job := must(s.client.Peek(s.ctx, id))(t); short(job) {
		wrong = fmt.Errorf("%s is sound and runs nothing, and the job says %q", first, job.Summary.Reason)
	}
	knownbug.Expect(t, "T12-3", wrong)
}
