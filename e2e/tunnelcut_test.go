package e2e

import (
	"fmt"
	"net"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestAPieceThatFailsAfterItsTunnelWasCutIsHeld(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 0)
	coast.offer(home)
	sites := []*facility{home, coast}
	var ids []uint64
	for failing, f := range sites {
		scripts := []string{"exec sleep 600", "exec sleep 600"}
		scripts[failing] = fmt.Sprintf("echo $TUTTI_HOST_P%d:$TUTTI_PORT_P%[1]d > far; until [ -e missed ]; do sleep 0.1; done; exit 1", 1-failing)
		spec := home.across(coast, scripts[0], scripts[1])
		spec.Limit = 600
		for i, piece := range spec.Pieces {
			piece.Name, piece.Nodes = fmt.Sprint("p", i), 1
		}
		ids = append(ids, home.submit(spec).Id)
		conn := must(net.Dial("tcp", f.read("far")))(t)
		t.Cleanup(func() { conn.Close() })
		home.await(ids[failing], "the start", inState(tuttiv1.State_STATE_RUNNING))
	}
	time.Sleep(2 * time.Second) // Their leases grow.
	road.Cut.Store(true)
	time.Sleep(9 * time.Second)
	road.Cut.Store(false)
	for i, f := range sites {
		f.touch("missed")
		home.awaitHold(ids[i], tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
	}
}

func TestAPieceThatFailsAfterACutBetweenTwoConnectionsIsHeld(t *testing.T) {
	check(t, failAfterACut(t, 1))
}

func TestKnownAPieceThatFailsAfterACutBeforeItsFirstConnectionFailsItsWorkflow(t *testing.T) {
	knownbug.Expect(t, "E11", failAfterACut(t, 0))
}

// failAfterACut cuts off a listener that has had so many connections, and reports a workflow that is then failed, and not held.
func failAfterACut(t *testing.T, connections int) error {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 0)
	coast.offer(home)
	spec := home.across(coast, "echo :$TUTTI_PORT_P0 > own; until [ -e missed ]; do sleep 0.1; done; exit 1", "echo $TUTTI_HOST_P0:$TUTTI_PORT_P0 > far; exec sleep 600")
	spec.Limit = 600
	for i, piece := range spec.Pieces {
		piece.Name, piece.Nodes = fmt.Sprint("p", i), 1
	}
	id := home.submit(spec).Id
	listener := must(net.Listen("tcp", home.read("own")))(t)
	defer listener.Close()
	for range connections {
		conn := must(net.Dial("tcp", coast.read("far")))(t)
		must(listener.Accept())(t).Close()
		conn.Close()
	}
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	time.Sleep(2 * time.Second) // Their leases grow.
	road.Cut.Store(true)
	time.Sleep(9 * time.Second)
	road.Cut.Store(false)
	home.touch("missed")
	job := home.await(id, "its verdict", func(job *tuttiv1.Job) bool {
		return job.Ended != 0 || job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES
	})
	if job.Ended != 0 {
		return fmt.Errorf("it has ended as %v", job.Summary.State)
	}
	home.awaitHold(id, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES)
	return nil
}
