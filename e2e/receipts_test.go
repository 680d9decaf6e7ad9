package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAJobThatCompletesOnAMachineThatStaysSilentDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	const script, limit = signs + "until [ -e end ]; do sleep 0.1; done", 30 * time.Second
	for kind, describe := range map[string]func(*site) *tuttiv1.JobSpec{
		"a job":      func(s *site) *tuttiv1.JobSpec { return s.spec(1, limit, script) },
		"a wide job": func(s *site) *tuttiv1.JobSpec { return s.spec(2, limit, "$TUTTI run true\n"+script) },
		"a workflow": func(s *site) *tuttiv1.JobSpec { return s.spec(1, limit, script, "true") },
		"a job that replaces nodes": func(s *site) *tuttiv1.JobSpec {
			spec := s.spec(1, limit, script)
			spec.Pieces[0].OnNodeLoss = tuttiv1.NodeLoss_NODE_LOSS_REPLACE
			return spec
		},
	} {
		t.Run(kind, func(t *testing.T) {
			s := newSiteFrom(t, machines("5s"))
			id := s.submit(describe(s)).Id
			machine := s.machineOf(0)
			s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
			resume := must(s.Pause(machine.agent))(t)
			s.touch("end")
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.ranAgain() || s.machineOf(0).node != machine.node {
				t.Errorf("it ran again: %v", job)
			}
			check(t, resume())
			s.eventually("the receipt to be removed", func() bool { return must(filepath.Glob(s.work+"/.tutti-*"))(t) == nil })
		})
	}
}

func TestAReceiptBringsARequestForAHold(t *testing.T) {
	s := newSiteFrom(t, machines("5s"))
	id := s.submit(s.spec(1, 30*time.Second, unheardRun+"$TUTTI requeue --hold")).Id
	machine := s.machineOf(0)
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(s.Pause(machine.agent))(t)
	s.touch("go")
	s.awaitHold(id, tuttiv1.Cause_CAUSE_HELD)
}

func TestAReceiptIsFoundThoughItsMachineLosesItsFenceEarly(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"power_off", "dead"} {
		t.Run(how, func(t *testing.T) {
			var s *site
			if how == "dead" {
				s = newSiteFrom(t, machines("15s"))
			} else {
				s = newSiteWithPrograms(t, machines("15s"), "", map[string]string{how: "true"})
			}
			id, machine := s.completeUnheard()
			if how == "dead" {
				s.await(id, "the silence", inState(tuttiv1.State_STATE_UNKNOWN))
				s.typed("tutti dead " + machine.node)
			}
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); s.ranAgain() {
				t.Errorf("it ran again: %v", job)
			}
		})
	}
}

// completeUnheard returns a job that has left its receipt under a paused agent.
func (s *site) completeUnheard(whileRunning ...func(spot)) (uint64, spot) {
	id := s.submit(s.spec(1, time.Hour, unheardRun)).Id
	machine := s.machineOf(0)
	s.nodesNow(id)
	must(s.Pause(machine.agent))(s.T)
	for _, do := range whileRunning {
		do(machine)
	}
	s.touch("go")
	s.eventually("the receipt", func() bool {
		return must(filepath.Glob(s.work+"/.tutti-*-completed-"+strings.Repeat("?", 16)))(s.T) != nil
	})
	return id, machine
}

func TestADeathIsDeclaredOnlyAfterSeveralMachinesHaveLookedForAReceipt(t *testing.T) {
	s := newSiteFrom(t, machines("1m"))
	id, machine := s.completeUnheard()
	s.await(id, "the silence", inState(tuttiv1.State_STATE_UNKNOWN))
	next := machine.agent
	next.Agent++
	must(s.Pause(next))(t)
	s.typed("tutti dead " + machine.node)
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); s.ranAgain() {
		t.Errorf("it ran again: %v", job)
	}
}

func TestAReceiptIsFoundThoughItsAgentReturnsWithARecordThatLacksTheEnd(t *testing.T) {
	t.Parallel()
	for timeout, seen := range map[string]tuttiv1.State{"10m": tuttiv1.State_STATE_UNKNOWN, "15s": tuttiv1.State_STATE_PENDING} {
		t.Run(seen.String(), func(t *testing.T) {
			s, old := newSiteFrom(t, machines(timeout)), t.TempDir()
			var data string
			id, machine := s.completeUnheard(func(machine spot) {
				data = s.Folder.Process(s.Config, machine.agent).Data()
				s.eventually("a copy of its disk", func() bool { return exec.Command("cp", "-aT", data, old).Run() == nil })
			})
			revive := must(s.Wipe(machine.agent))(t)
			check(t, exec.Command("cp", "-aT", old, data).Run())
			s.await(id, "the silence", inState(seen))
			check(t, revive())
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); s.ranAgain() {
				t.Errorf("it ran again: %v", job)
			}
			s.eventually("its node", func() bool { return s.typed("sinfo -h -o %T -n "+machine.node) == "idle" })
		})
	}
}

func TestAReceiptIsFoundThoughItsAgentReturnsWithAnEmptyFolder(t *testing.T) {
	t.Parallel()
	for timeout, seen := range map[string]tuttiv1.State{"10m": tuttiv1.State_STATE_UNKNOWN, "15s": tuttiv1.State_STATE_PENDING} {
		t.Run(seen.String(), func(t *testing.T) {
			s := newSiteFrom(t, machines(timeout))
			id, machine := s.completeUnheard()
			revive := must(s.Wipe(machine.agent))(t)
			s.await(id, "the silence", inState(seen))
			check(t, revive())
			if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); s.ranAgain() {
				t.Errorf("it ran again: %v", job)
			}
			s.eventually("its node", func() bool { return s.typed("sinfo -h -o %T -n "+machine.node) == "idle" })
		})
	}
}
