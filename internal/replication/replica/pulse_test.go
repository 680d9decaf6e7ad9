package replica_test

import (
	"testing"
	"time"
)

// work keeps whichever replica leads busy for a time.
func (g *group) work(d time.Duration) {
	for ; d > 0; d -= 20 * time.Millisecond {
		if leader := g.leader(); leader != nil {
			g.ledger.submit(leader, 1)
		}
		g.run(20 * time.Millisecond)
	}
}

func TestABusyLeaderIsMissedSooner(t *testing.T) {
	for behind := range 3 {
		g := running(t, 3)
		g.work(time.Second)
		old := g.leader()
		if behind < 2 {
			g.cut[[2]int{old.number, g.followers()[behind].number}] = true
			g.work(20 * time.Millisecond)
		}
		old.crash()
		g.await(300*time.Millisecond, "another leader", func() bool { return g.leader() != nil })
	}
}

func TestABusyLeaderWithLatePulsesIsWaitedFor(t *testing.T) {
	g := running(t, 3)
	term := g.status().Term
	for _, stall := range []time.Duration{120, 190, 300, 450} {
		g.work(time.Second)
		g.leader().pause(stall * time.Millisecond)
	}
	if g.work(time.Second); g.status().Term != term {
		t.Errorf("the term went from %d to %d", term, g.status().Term)
	}
}

func TestALeaderThatFallsIdleIsWaitedForAgain(t *testing.T) {
	g := running(t, 3)
	term := g.status().Term
	g.work(time.Second)
	g.run(4 * time.Second)
	g.leader().pause(400 * time.Millisecond)
	if g.run(time.Second); g.status().Term != term {
		t.Errorf("the term went from %d to %d", term, g.status().Term)
	}
}

// Its sessions and its clock wake it about 115 times, and beats would add 100.
func TestAnIdleGroupOfOneDoesNotWakeForBeats(t *testing.T) {
	g := running(t, 1)
	g.run(5 * time.Second)
	before := g.leader().batches
	g.run(10 * time.Second)
	if woke := g.leader().batches - before; woke > 150 {
		t.Errorf("it woke %d times in 10 s", woke)
	}
}
