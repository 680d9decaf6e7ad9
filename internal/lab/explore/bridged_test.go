package explore

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestFixedSeedsWithSlurmKeepEveryPromise(t *testing.T) {
	t.Parallel()
	aimed := map[sim.Step]int{}
	Many(t.Context(), BridgedSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
		for step, n := range result.Aimed {
			aimed[step] += n
		}
	})
	for _, step := range linkSteps {
		if aimed[step] == 0 {
			t.Errorf("no fault struck at %q", step)
		}
	}
}

func TestFixedSeedsWithPlainAccountsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for _, features := range []uint64{0, choiceSeeds, serviceSeeds, facilitySeeds} {
		Many(t.Context(), BridgedSeeds|AccountSeeds|features, 15, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}

func TestSeedsWithSlurmThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2026, 2057, 2764, 10002, 10033, 20005, 20214, 30775, 911041, 7000547, 7001057, 7002376, 7002408, 7006593, 7007066, 7002606, 7005329, 7006934} {
		r := &bridgedRun{dice: dice{rand.New(rand.NewPCG(BridgedSeeds|seed, 1))}, aimed: map[sim.Step]int{}, plain: true}
		if err := r.play(BridgedSeeds|seed, nil); err != nil {
			t.Errorf("seed %d with Slurm's default settings: %v", seed, err)
		}
	}
}

func TestAPieceWhoseFirstNodeDiesFreesItsOthersThoughTheBridgeIsDown(t *testing.T) {
	t.Parallel()
	for step, within := range map[sim.Step]float64{sim.Ready: 30, sim.Started: 130} {
		r, c := quietBridgedRun(t)
		pieces := []*tuttiv1.Piece{{Cluster: "a", Nodes: 1}, {Cluster: c.Name, Nodes: 4}}
		r.sim.At(1, func() {
			r.insist(&tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: "w", User: "ann", Limit: 6000, Pieces: pieces}}, func(proto.Message) {})
		})
		var died, freed float64
		r.sim.On(step, func(sim.Sighting) {
			r.sim.At(r.sim.Now()+1, func() {
				r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 900, Target: c.Name, Who: trace.AllReplicas})
				c.Fail(0, 10*time.Minute, time.Hour)
				died = r.sim.Now()
				c.Run("bob", c.Nodes-1, time.Minute, func(func(int32)) func(bool) {
					freed = r.sim.Now()
					return func(bool) {}
				})
			})
		})
		if r.sim.RunUntil(300); freed == 0 || freed > died+within {
			t.Errorf("it died after %q at %.0f s, and the others were free at %.0f s", step, died, freed)
		}
	}
}

// quietBridgedRun returns a site with no work, and its last Slurm cluster.
func quietBridgedRun(t *testing.T) (*bridgedRun, *slurmCluster) {
	r := &bridgedRun{dice: dice{rand.New(rand.NewPCG(1, 1))}}
	if err := r.setUp(1, nil); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.sim.Close)
	return r, r.slurms[len(r.slurms)-1]
}

func TestManyFixedStartsOnDifferentKindsOfSlurmsNodesAllGetTheirFirstRoom(t *testing.T) {
	t.Parallel()
	const kinds = 16
	r, _ := quietBridgedRun(t)
	pair := r.slurms[len(r.slurms)-2:]
	for _, c := range pair {
		c.OwnFeatures = true
		c.Grow(kinds)
	}
	begin := r.sim.Zero().Seconds() + 1000
	var ids []uint64
	r.sim.At(20, func() {
		for i := range kinds {
			spec := &tuttiv1.JobSpec{Key: "w", User: fmt.Sprint("user", i), Limit: 3600, FixedStart: true, Begin: begin}
			for _, c := range pair {
				spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: c.Name, Nodes: 1, Features: []string{fmt.Sprint(c.Name, i+1)}})
			}
			r.insist(&tuttiv1.SubmitRequest{Spec: spec}, func(answer proto.Message) { ids = append(ids, answer.(*tuttiv1.SubmitResponse).Job.Id) })
		}
	})
	if r.sim.RunUntil(200); len(ids) != kinds {
		t.Fatalf("%d were submitted", len(ids))
	}
	for _, id := range ids {
		answer, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.ParentGroup, &tuttiv1.GetRequest{Id: id})
		if job := answer.GetJob().GetSummary(); job.GetState() != tuttiv1.State_STATE_PROMISED || job.Start > begin+5 {
			t.Errorf("workflow %d is %v, %.0f s late: %v", id, job.GetState(), job.GetStart()-begin, err)
		}
	}
}
