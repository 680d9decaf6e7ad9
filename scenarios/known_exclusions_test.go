package scenarios

import (
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The first job is padded for a1, which is taken just before a2 comes free.
func TestKnownALaterJobPassesOneWhosePaddingIsOutOfDate(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	but := func(node string) trace.Piece { return trace.Piece{Cluster: "a", Nodes: 1, Exclude: node} }
	s.send(0, job("rest", "zed", hour, trace.Piece{Cluster: "a", Nodes: 2, Exclude: "a[1-2]"}))
	s.send(0, limited(hour, job("busy", "zed", 6, but("a1"))))
	s.send(1, job("first", "ann", minute, but("a1")))
	s.send(2, job("filler", "zed", 10*minute, on("a", 1)))
	s.send(3, job("later", "ann", minute, but("a1")))
	s.RunUntil(30)
	knownbug.Expect(t, "5017", s.passed("first", "later"))
}

// The plan counts on a1 and a2, which come free soon, and so lets the idle node go.
func TestKnownALaterJobTakesTheNodesOfOneThatExcludesTheRest(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	s.send(0, job("brief", "zed", 100, trace.Piece{Cluster: "a", Nodes: 2, Exclude: "a[3-4]"}))
	s.send(1, job("longer", "zed", 200, on("a", 1)))
	s.send(2, job("first", "ann", minute, trace.Piece{Cluster: "a", Nodes: 2, Exclude: "a[1-2]"}))
	s.send(3, job("later", "ann", 20*hour, on("a", 1)))
	s.RunUntil(300)
	knownbug.Expect(t, "5017", s.passed("first", "later"))
}

// The wide job leaves backfill one node. The first is padded for a1, which stays idle, so a2 is too little for it. The later one has no padding.
func TestKnownALaterJobPassesALikeOneThatIsPaddedForAnIdleNode(t *testing.T) {
	s := newStage(t, 4, sim.Options{})
	but := func(node string) trace.Piece { return trace.Piece{Cluster: "a", Nodes: 1, Exclude: node} }
	s.send(0, job("rest", "zed", 100, trace.Piece{Cluster: "a", Nodes: 2, Exclude: "a[1-2]"}))
	s.send(0, job("brief", "zed", 20, but("a1")))
	s.send(1, job("wide", "ann", minute, on("a", 3)))
	s.send(2, job("first", "ann", 10*minute, but("a1")))
	s.send(40, job("later", "ann", 10*minute, but("a1")))
	s.RunUntil(60)
	knownbug.Expect(t, "5017", s.passed("first", "later"))
}
