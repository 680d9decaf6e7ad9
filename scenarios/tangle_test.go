package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// tangle has up to ten workflows, and some jobs, wait for clusters that are busy for two hours. Their owners rank in
// another order on each, so most tangles have several circles. It returns the names of all that wait.
func tangle(t *testing.T, seed uint64, options sim.Options) (s *stage, ids []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	clusters := []string{"a", "b", "c", "d", "e"}[:2+random.IntN(4)]
	s = stageWith(t, clusters, 8, options)
	owners := 2 + random.IntN(7)
	for _, c := range clusters {
		for u := range owners {
			s.send(0, job(fmt.Sprint("used", c, u), fmt.Sprint("u", u), float64(1+random.IntN(15)), on(c, 1)))
		}
		s.send(20, ranked(200, job("first"+c, "boss", hour, on(c, 8))))
		s.send(21, ranked(200, job("second"+c, "boss", float64(hour+random.IntN(2)*random.IntN(hour)), on(c, 8))))
	}
	for i := range 2 + random.IntN(9) {
		var pieces []trace.Piece
		for _, c := range random.Perm(len(clusters))[:min(len(clusters), 2+random.IntN(2))] {
			pieces = append(pieces, on(clusters[c], int32(8-random.IntN(2)*random.IntN(6))))
		}
		ids = append(ids, fmt.Sprint("w", i))
		s.send(30+float64(i)/10, job(ids[i], fmt.Sprint("u", i%owners), float64(1000+random.IntN(5000)), pieces...))
	}
	for i := range []int{0, 5, 20, 150}[random.IntN(4)] {
		id, owner, runtime := fmt.Sprint("j", i), fmt.Sprint("u", random.IntN(owners)), float64(100+random.IntN(3000))
		s.send(35, job(id, owner, runtime, on(clusters[random.IntN(len(clusters))], 1+random.Int32N(8))))
		ids = append(ids, id)
	}
	return s, ids
}

// lateAims counts the joint starts that are sent long after a tangle's last submission. An odd seed has absent nodes.
func lateAims(t *testing.T, seed uint64) (late int) {
	s, _ := tangle(t, seed, sim.Options{Full: true})
	if seed%2 == 1 {
		s.send(36, draining("a1"))
		s.send(36, draining("b1"))
	}
	s.Watch(func(seen sim.Sighting) bool {
		if s.Now() > 60 {
			late += len(seen.Message.GetToChild().GetAims().GetParts())
		}
		return false
	})
	s.finish(75)
	return late
}

// In the first tangle, one workflow moves a job's reserved start, and the job takes the next one's room.
func TestJointStartsSettleInAnyTangle(t *testing.T) {
	for seed := uint64(850); seed < 870; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if late := lateAims(t, seed); late > 0 {
				t.Errorf("%d joint starts were sent at rest", late)
			}
		})
	}
}

func TestAllInTangledCirclesRun(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, ids := tangle(t, seed, sim.Options{})
			s.finish(5 * day).wantCompleted(ids...)
		})
	}
}
