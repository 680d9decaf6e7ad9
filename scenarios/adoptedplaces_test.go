package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// sharded has a job start at about 15 s, on the first of eight machines. Its nodes stage in, each under its place in the job's list, and are replaced.
func sharded(t *testing.T, nodes int32) (s *stage, shards func() string) {
	t.Parallel()
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 1\nnodes = [{names = 'a[1-8]', cpus = 1, memory = '1G'}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	s = stageOf(t, config, sim.Options{Full: true})
	pieces := []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes, OnNodeLoss: tuttiv1.NodeLoss_NODE_LOSS_REPLACE, PrepareLimit: 4}}
	s.RunUntil(1)
	id := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: hour, Begin: s.Zero().Seconds() + 15, Pieces: pieces})
	return s, func() string {
		job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job
		if job.Summary.State != running {
			t.Fatalf("at %.0f it is %v", s.Now(), job)
		}
		return fmt.Sprint(expandList(t, job.Summary.Nodes[0]))
	}
}

// withEitherBackup gives a test the time of one that is taken before that start, and then of one after it.
func withEitherBackup(t *testing.T, test func(t *testing.T, backup float64)) {
	for _, backup := range []float64{3, 25} {
		t.Run(fmt.Sprint("with a backup at ", backup), func(t *testing.T) { test(t, backup) })
	}
}

func TestReplacementsKeepTheirNumbersThroughARestore(t *testing.T) {
	for name, losses := range map[string]map[float64]string{
		"two are replaced twice":            {30: "a3", 50: "a2", 70: "a4", 90: "a5"},
		"one comes back to replace another": {31: "a3", 50: "a2"},
		"one is lost under two numbers":     {31: "a3", 50: "a2", 70: "a4", 90: "a3"},
	} {
		t.Run(name, func(t *testing.T) {
			s, shards := sharded(t, 3)
			s.restore("a", 25, 120, 125)
			for at, node := range losses {
				loss := nodeDown(node, hour)
				if at == 31 {
					loss.For = 15
				}
				s.send(at, loss)
			}
			s.RunUntil(119)
			before := shards()
			s.RunUntil(170)
			if after := shards(); after != before {
				t.Errorf("it was on %s, and is now on %s", before, after)
			}
		})
	}
}

func TestALostNodeThatComesBackAmongOthersStagesInUnderTheNumberThatItGets(t *testing.T) {
	s, shards := sharded(t, 8)
	s.send(30, nodeDown("a2", 60))
	s.send(35, nodeDown("a4", 10))
	s.RunUntil(120)
	history := fmt.Sprint(ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: core.JobID(clusterA, 1)}).Job.History)
	if nodes := shards(); nodes != "[a1 a2 a3 a4 a5 a6 a7 a8]" || !strings.Contains(history, "replaced a4 with a4") {
		t.Errorf("it is on %s, after %s", nodes, history)
	}
}

func TestARestoredJobKeepsNoNodeWhoseReplacementWasReplaced(t *testing.T) {
	for _, later := range []float64{0, hour} {
		keepsNoneOfTwoLostNodes(t, later)
	}
}

// The first of them is back for the restore, with its share, and the second so much later.
func keepsNoneOfTwoLostNodes(t *testing.T, later float64) {
	withEitherBackup(t, func(t *testing.T, backup float64) {
		s, shards := sharded(t, 2)
		s.restore("a", backup, 85, 90)
		for i, node := range []string{"a2", "a3"} {
			s.RunUntil(30 + 25*float64(i))
			s.silence(trace.Isolate, node, 87-s.Now()+later*float64(i))
			s.RunUntil(s.Now() + 10)
			ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: node, Dead: true})
		}
		s.RunUntil(84)
		before := shards()
		s.RunUntil(130)
		if after, busy := shards(), s.status("a").Classes[0].Busy; before != "[a1 a4]" || after != before || busy != 2 {
			t.Errorf("it was on %s, and is now on %s, with %d nodes busy", before, after, busy)
		}
	})
}

func TestARestoredJobsReplacementWaitsForNoMachineThatIsDeclaredDead(t *testing.T) {
	withEitherBackup(t, func(t *testing.T, backup float64) {
		s, shards := sharded(t, 2)
		s.restore("a", backup, 30, 35)
		s.RunUntil(29)
		s.silence(trace.Isolate, "a2", hour)
		s.RunUntil(50)
		ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a2", Dead: true})
		s.Inject(fault(trace.Kill, "a", trace.Leader, 5))
		s.RunUntil(80)
		if nodes := shards(); nodes != "[a1 a3]" {
			t.Errorf("it is on %s", nodes)
		}
	})
}

func TestAnAdoptedJobHasTheLowerLimitThatItWasGivenSince(t *testing.T) {
	s := replicated(t)
	s.send(1, notBefore(15, job("j", "ann", hour, on("a", 2))))
	s.restore("a", 3, 30, 35)
	s.RunUntil(10)
	ask[*tuttiv1.UpdateResponse](s, "a", &tuttiv1.UpdateRequest{Id: s.Number("j"), Limit: new(100.0)})
	s.RunUntil(60)
	if limit := s.wantFate("j", running, "").Spec.Limit; limit != 100 {
		t.Errorf("it was given 100 s, and shows %v", limit)
	}
}

func TestALostJobOrArrayIsCancelledAndThenSaidToBe(t *testing.T) {
	for _, array := range []*tuttiv1.Array{nil, {Indices: "1-3"}} {
		t.Run(array.GetIndices(), func(t *testing.T) {
			s := machines(t)
			s.restore("a", 3, 30, 35)
			s.RunUntil(10)
			id := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: hour, Array: array, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}}})
			s.RunUntil(29)
			s.silence(trace.Isolate, "a2", 40)
			s.RunUntil(50)
			ask[*tuttiv1.CancelResponse](s, "a", &tuttiv1.CancelRequest{Id: id})
			all := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: 10, Runtime: new(1.0), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 4}}})
			s.wantAllAt(100, tuttiv1.State_STATE_COMPLETED, all)
			if _, err := sim.Ask[*tuttiv1.GetResponse](s.Sim, clusterA, &tuttiv1.GetRequest{Id: id}); jobspec.ExpiredIn(err).GetState() != tuttiv1.State_STATE_CANCELLED {
				t.Error(err)
			}
		})
	}
}

func TestAJobThatWasStartingAtTheBackupGoesOn(t *testing.T) {
	s := machines(t)
	s.send(1, notBefore(10, job("j", "ann", hour, on("a", 4))))
	s.restore("a", 10.3, 60, 65)
	s.RunUntil(9.9)
	s.silence(trace.Isolate, "a3", 1)
	s.wantAt(59, "j", running)
	s.wantAt(100, "j", running)
}

func TestAReplacementThatWasStagingInAtTheBackupStaysInItsJob(t *testing.T) {
	s, shards := sharded(t, 3)
	s.send(30, nodeDown("a2", hour))
	s.restore("a", 31, 60, 65)
	s.RunUntil(100)
	if nodes, busy := shards(), s.status("a").Classes[0].Busy; nodes != "[a1 a4 a3]" || busy != 3 {
		t.Errorf("it is on %s, with %d nodes busy", nodes, busy)
	}
}

func TestAnAttemptThatFollowedOneOnASilentMachineGoesOnThroughARestore(t *testing.T) {
	s := machines(t)
	s.send(1, job("j", "ann", hour, on("a", 1)))
	s.RunUntil(10)
	s.silence(trace.Isolate, s.nodeOf("j", 0), 25*minute)
	s.restore("a", 6*minute, 20*minute, 20*minute+5)
	s.wantAt(6*minute, "j", pending)
	s.wantAt(19*minute, "j", running)
	s.send(22*minute, fault(trace.Kill, "a", trace.Leader, 5))
	s.wantAt(30*minute, "j", running)
}
