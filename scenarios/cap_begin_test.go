package scenarios

import (
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/trace"
)

func TestARunThatEndsBeforeAJobsBeginTimeDoesNotCapIt(t *testing.T) {
	eachKind(t, func(t *testing.T, partners []trace.Piece) {
		s := cappedStage(t)
		higher := ranked(5, job("higher", "bea", hour, append(partners, on("a", 2))...))
		higher.Begin = new(1000.0)
		s.send(0, higher)
		s.send(1, job("short", "bo", 900, on("a", 1)))
		s.send(2, job("lower", "zed", 5*hour, on("a", 7)))
		s.finish(7*hour).wantStart("higher", 999.9, 1001)
	})
}

func TestACapKeepsRoomForEveryTaskOfALaterArray(t *testing.T) {
	s := withGPUs(t, 100, 1, "max_nodes = 80")
	later := ranked(5, job("later", "bea", 60, on("a", 1)))
	later.Begin, later.Tasks = new(2*hour), 80
	s.send(0, later)
	s.send(5, job("long", "bo", 5*hour, on("a", 16)))
	s.wantAt(20, "long", pending)
}

func TestKnownAShortDrainCostsACappedJobItsNodes(t *testing.T) {
	s := withGPUs(t, 7, 1, "max_nodes = 8")
	s.send(0, job("busy", "zed", hour, on("a", 1)))
	s.send(1, ranked(5, job("higher", "bea", hour, on("a", 8))))
	s.send(2, job("short", "bo", 60, on("a", 1)))
	s.send(3, job("lower", "zed", 20*hour, on("a", 1)))
	s.drainBetween(10, 13, "g1")
	s.RunUntil(30)
	knownbug.Expect(t, "T19-16", errorIf(s.get("lower").Summary.State == running, "a lower job has taken a node for 20 hours"))
}
