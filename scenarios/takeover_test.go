package scenarios

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestAWorkflowThatTheBackupLacksKeepsItsRightsAndCanRunAgain(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, "[[account]]\nname = 'shift'\nusers = ['hal', 'ann']\nurgent_node_hours = 0.15\n")
	urgent := func(id string, runtime float64, pieces ...trace.Piece) *trace.Line {
		line := job(id, "hal", runtime, pieces...)
		line.Urgent = true
		return line
	}
	victim := job("victim", "ann", 100, on("a", 2), on("c", 4))
	victim.Preemptible, victim.Deadline = true, new(900.0)
	s.restore(parent, 5, 30, 40)
	s.send(10, urgent("urgent", 200, on("a", 1), on("b", 1)))
	s.send(10, victim)
	s.RunUntil(20)
	before := map[string]*tuttiv1.JobSpec{"urgent": s.get("urgent").Spec, "victim": s.get("victim").Spec}
	s.RunUntil(50)
	for id, was := range before {
		if was.Key = ""; !proto.Equal(was, s.get(id).Spec) {
			t.Errorf("%s was\n%v\nand is\n%v", id, was, s.get(id).Spec)
		}
	}
	s.send(50, urgent("beyond the right", 200, on("a", 1), on("b", 1)))
	s.send(51, urgent("evicting", 10, on("c", 4)))
	s.RunUntil(80)
	if s.Number("beyond the right") != 0 {
		t.Error("the running one no longer counts against its account's right")
	}
	s.wantFate("victim", tuttiv1.State_STATE_WAITING, "held after a restore")
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: s.Number("victim"), Held: new(false)})
	s.RunUntil(190)
	s.wantFate("victim", tuttiv1.State_STATE_COMPLETED, "")
}

func TestAWorkflowThatEndedWhileItsParentWasLostKeepsItsScripts(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, "")
	spec := &tuttiv1.JobSpec{User: "ann", Limit: 60, Begin: s.Zero().Seconds() + 20}
	for _, cluster := range []string{"a", "b"} {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 1, Script: &tuttiv1.Script{Text: "echo " + cluster, Dir: "/", Env: []string{"A=1"}}})
	}
	s.restore(parent, 5, 19, 40)
	s.At(30, func() { s.Inject(fault(trace.Kill, "b", trace.Leader, 2)) })
	s.RunUntil(10)
	id := ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: proto.CloneOf(spec)}).Job.Id
	s.RunUntil(50)
	got := ask[*tuttiv1.GetResponse](s, parent, &tuttiv1.GetRequest{Id: id}).Job
	for i, piece := range got.Spec.Pieces {
		if got.Summary.State != tuttiv1.State_STATE_COMPLETED || !proto.Equal(piece.Script, spec.Pieces[i].Script) {
			t.Errorf("piece %d: %v", i, got)
		}
	}
}

func TestAServiceAbroadIsStillOneToARestoredHome(t *testing.T) {
	t.Parallel()
	s, w := stageAnd(t, twoSites), job("w", "ann", 10, on("a", 1), on("b", 1))
	w.Limit, w.Pieces[0].Needs = 200, []string{"db"}
	w.Pieces[1].Name, w.Pieces[1].Service, w.Pieces[1].ReadyAfter = "db", true, 50
	s.restore(parent, 5, 30, 40)
	s.send(10, w)
	s.RunUntil(45)
	ask[*tuttiv1.PartnersResponse](s, parent, &tuttiv1.PartnersRequest{Name: "south", Change: &tuttiv1.PartnersRequest_Resume{Resume: true}})
	s.RunUntil(55)
	s.wantListed(s.Number("w"), tuttiv1.State_STATE_RUNNING, "waits for db")
	s.RunUntil(85)
	s.wantFate("w", tuttiv1.State_STATE_COMPLETED, "")
}

func TestAWorkflowWhoseAlternativesAreLostDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	s, w := stageAnd(t, ""), job("w", "ann", 100, on("a", 4), on("b", 1))
	w.Pieces[1].Or = []trace.Piece{on("c", 1)}
	s.restore(parent, 5, 20, 25)
	s.send(10, w)
	s.send(35, nodeDown("a1", 5))
	s.RunUntil(50)
	s.wantFate("w", tuttiv1.State_STATE_FAILED, "cannot run again")
}

func TestAJobThatOnlyTheLostDisksHadIsSaidToBeLost(t *testing.T) {
	for group, pieces := range [][]trace.Piece{{on("a", 1), on("b", 1)}, {on("a", 1)}} {
		t.Run(groups[group], func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, "")
			s.send(0, job("kept", "ann", 1, pieces...))
			s.restore(groups[group], 5, 20, 25)
			s.send(10, job("lost", "ann", 1, pieces...))
			s.RunUntil(35)
			id := s.Number("lost")
			_, unshown := sim.Ask[*tuttiv1.GetResponse](s.Sim, group, &tuttiv1.GetRequest{Id: id})
			_, uncancelled := sim.Ask[*tuttiv1.CancelResponse](s.Sim, group, &tuttiv1.CancelRequest{Id: id})
			for _, err := range []error{unshown, uncancelled} {
				if jobspec.ExpiredIn(err).GetState() != tuttiv1.State_STATE_UNKNOWN || !strings.Contains(err.Error(), "is lost") {
					t.Errorf("the answer is %v", err)
				}
			}
			unborn := core.JobID(group, 1<<42)
			listed := ask[*tuttiv1.ListResponse](s, groups[group], &tuttiv1.ListRequest{Ids: []uint64{s.Number("kept"), id, unborn}})
			if len(listed.Jobs) != 1 || len(listed.Expired) != 1 || listed.Expired[0].Id != id {
				t.Errorf("the listing is %v", listed)
			}
		})
	}
}
