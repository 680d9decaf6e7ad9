package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// On a, the older workflow waits under Bea's own cap behind her job, which fair-share puts behind the younger one.
func TestNoWorkflowsWaitForEachOtherUnderTwoCaps(t *testing.T) {
	s := withGPUs(t, 7, 1, "max_nodes = 2\n[policy.users.bea]\nmax_nodes = 2")
	s.send(0, job("heavy", "bea", 100, on("a", 2)))
	s.send(1, job("next", "bea", 10, on("a", 2)))
	s.send(2, job("older", "bea", 10, on("a", 1), on("b", 1)))
	s.send(3, job("younger", "bo", 10, on("a", 1), on("b", 2)))
	r := s.finish(hour)
	for _, id := range []string{"next", "older", "younger"} {
		r.wantStart(id, 100, 150)
	}
}

func TestAllWorkEndsUnderThreeLevelsOfCaps(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("nested.toml", []byte(`name = 'nested'
policy = {max_nodes = 3}
account = [
  {name = 'top', max_nodes = 4},
  {name = 'x', parent = 'top', max_nodes = 3, users = ['u0', 'u1']},
  {name = 'y', parent = 'top', max_nodes = 3, users = ['u2', 'u3']},
]
cluster = [
  {name = 'a', nodes = [{names = 'a[1-8]', cpus = 1, memory = '1G'}]},
  {name = 'b', nodes = [{names = 'b[1-8]', cpus = 1, memory = '1G'}]},
]`))
	if err != nil {
		t.Fatal(err)
	}
	const jobs = 12
	for seed := range uint64(300) {
		s, dice := stageOf(t, config, sim.Options{}), rand.New(rand.NewPCG(seed, 1))
		for i := range jobs {
			both := []trace.Piece{on("a", 1+dice.Int32N(3)), on("b", 1+dice.Int32N(3))}
			pieces := [][]trace.Piece{both, both, both[:1], both[1:]}[dice.IntN(4)]
			s.send(float64(5*i), job(fmt.Sprint("j", i), fmt.Sprint("u", dice.IntN(4)), 10+190*dice.Float64(), pieces...))
		}
		s.finish(2 * hour)
		for i := range jobs {
			if j := s.get(fmt.Sprint("j", i)).Summary; j.State != completed {
				t.Fatalf("with seed %d, %s is %v: %s", seed, j.Name, j.State, j.Reason)
			}
		}
	}
}
