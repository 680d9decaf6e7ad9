package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const clusterA, clusterB = 1, 2

func (s *stage) leaderOf(group int) []core.Addr { return s.Pick(group, trace.Leader) }

func (s *stage) replicasOf(group int) []core.Addr { return s.Pick(group, trace.AllReplicas) }

func (s *stage) agentsOfA() []core.Addr {
	return slices.DeleteFunc(s.Pick(clusterA, trace.WholeCluster), func(a core.Addr) bool { return a.Agent == 0 })
}

// lostLinks are ways for a leader to lose links while it keeps its followers.
var lostLinks = []struct {
	name string
	ends func(*stage) (near, far []core.Addr)
}{
	{"its agents", func(s *stage) (_, _ []core.Addr) { return s.leaderOf(clusterA), s.agentsOfA() }},
	{"half its agents", func(s *stage) (_, _ []core.Addr) { return s.leaderOf(clusterA), s.agentsOfA()[:2] }},
	{"the parent's leader", func(s *stage) (_, _ []core.Addr) { return s.leaderOf(clusterA), s.leaderOf(core.ParentGroup) }},
	{"the parent and its agents", func(s *stage) (_, _ []core.Addr) {
		return s.leaderOf(clusterA), slices.Concat(s.replicasOf(core.ParentGroup), s.agentsOfA())
	}},
	{"its clusters", func(s *stage) (_, _ []core.Addr) {
		return s.leaderOf(core.ParentGroup), slices.Concat(s.replicasOf(clusterA), s.replicasOf(clusterB))
	}},
}

// sever cuts links now, for a minute, in the directions "in", "out" or "both".
func (s *stage) sever(near, far []core.Addr, direction string) {
	if direction != "in" {
		s.Sever(near, far, minute)
	}
	if direction != "out" {
		s.Sever(far, near, minute)
	}
}

// keepsItsStart checks a workflow that needs every agent of a and b. The audit would
// excuse a later one.
func (s *stage) keepsItsStart(start float64) {
	s.book(start, 25, 8)
	r := s.finish(start + 35)
	r.wantUndisturbed("w")
	r.wantStart("w", start-0.5, start+1)
}

func TestLeaderThatLosesLinksCostsNoStart(t *testing.T) {
	// A leader is slower to hand over in the first ten seconds of its term.
	for _, start := range []float64{8, 20} {
		for _, links := range lostLinks {
			for _, direction := range []string{"both", "in", "out"} {
				name := fmt.Sprint(links.name, " ", direction, " T=", start)
				cut := func(s *stage) {
					near, far := links.ends(s)
					s.sever(near, far, direction)
				}
				for _, offset := range []float64{-7, -5.3, -3.3, -2.1, -1, 0} {
					t.Run(fmt.Sprint(name, " at T", offset), func(t *testing.T) {
						s := replicated(t)
						s.At(start+offset, func() { cut(s) })
						s.keepsItsStart(start)
					})
				}
				for _, step := range []sim.Step{sim.Arm, sim.Go} {
					t.Run(fmt.Sprint(name, " at ", step), func(t *testing.T) {
						s := replicated(t)
						s.On(step, func(sim.Sighting) { cut(s) })
						s.keepsItsStart(start)
					})
				}
			}
		}
	}
}

func TestReplicasThatEachLoseOtherAgentsCostNoStart(t *testing.T) {
	s := replicated(t)
	s.RunUntil(2)
	for i, replica := range s.replicasOf(clusterA) {
		s.sever([]core.Addr{replica}, s.agentsOfA()[i:i+1], "both")
	}
	// Its successor has never had a session with the agent that it cannot reach.
	s.send(19, fault(trace.Kill, "a", trace.Leader, minute))
	s.book(20, 25, 8)
	r := s.finish(55)
	r.wantUndisturbed("w")
	r.wantStart("w", 19.5, 21)
}
