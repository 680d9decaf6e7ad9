package scenarios

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/sim"
)

func waitFor(id, other uint64) *tuttiv1.UpdateRequest {
	return &tuttiv1.UpdateRequest{Id: id, After: &tuttiv1.Dependencies{After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: other}}}}
}

// The second change begins when the first has looked for a circle, and is on its way.
func TestOnlyOneOfTwoChangesThatWouldCloseACircleIsMade(t *testing.T) {
	for _, lapses := range []bool{false, true} {
		t.Run(fmt.Sprint("the first lapses: ", lapses), func(t *testing.T) {
			s := newStage(t, 4, sim.Options{}, held(job("x", "ann", 1, on("a", 1))), held(job("y", "ann", 1, on("b", 1))))
			s.RunUntil(1)
			x, y := s.Number("x"), s.Number("y")
			var c *client.Client
			var second error
			var rival sync.WaitGroup
			var begun atomic.Bool
			c = s.handOver(func(request proto.Message) {
				if update, ok := request.(*tuttiv1.UpdateRequest); !ok || update.After == nil || begun.Swap(true) {
					return
				}
				if lapses {
					s.RunUntil(minute)
					defer rival.Wait()
				}
				rival.Go(func() { _, second = c.Update(t.Context(), waitFor(y, x)) })
				time.Sleep(100 * time.Millisecond)
			})
			_, first := c.Update(t.Context(), waitFor(x, y))
			if rival.Wait(); (first == nil) == (second == nil) || !strings.Contains(errors.Join(first, second).Error(), "cannot end before") {
				t.Errorf("they ended with %v and %v", first, second)
			}
		})
	}
}

func TestARepeatedChangeOfDependenciesAddsToEachTasksLimitOnce(t *testing.T) {
	s := newStage(t, 4, sim.Options{}, held(job("gate", "ann", 1, on("a", 1))))
	s.RunUntil(1)
	spec := job("array", "ann", 1, on("a", 1)).Spec(s.Zero())
	spec.Limit, spec.After, spec.Array = 100, waitFor(0, s.Number("gate")).After.After, &tuttiv1.Array{Indices: "1-300"}
	id := ask[*tuttiv1.SubmitResponse](s, "a", &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
	c, request := s.handOver(func(proto.Message) {}), waitFor(id, s.Number("gate"))
	for _, more := range []float64{60, 60, -160} {
		request.Key, request.AddToLimit = "k", more
		if _, err := c.Update(t.Context(), request); (err == nil) != (more > 0) {
			t.Fatalf("adding %g gave %v", more, err)
		}
	}
	tasks, err := c.List(t.Context(), client.Filter{IDs: []uint64{id}})
	if len(tasks) != 300 || tasks[0].Limit != 160 || tasks[299].Limit != 160 {
		t.Errorf("%d tasks were listed, with %v: %v", len(tasks), err, tasks[:min(1, len(tasks))])
	}
}
