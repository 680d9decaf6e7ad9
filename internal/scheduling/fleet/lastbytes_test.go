package fleet

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A sender is a script that has completed, and ends at any other order to stop.
type sender struct {
	*actor
	left bool
}

func (s *sender) Kill(order *wire.KillShare) { s.left = s.left || order.Outcome != completed }

func newSender(t *testing.T) (*world, *sender) {
	w := newWorld(t, newCluster(1, 1, 1))
	actors := withActors(w)
	h, s := w.hosts[0], &sender{actor: actors[0]}
	w.cut(h)
	h.agent = agent.New(h.env, w.cluster, h.number, s)
	w.connect(h)
	w.pass(time.Second)
	plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
	w.fleet.Run(job1).row.Task.Abroad, s.grace = true, time.Hour
	w.pass(5 * time.Second)
	s.tell(func(state *wire.ShareState) { state.Undelivered = []int32{1} })
	w.pass(time.Second)
	return w, s
}

func TestAnAgentThatMissesTheEndOfAWaitForLastBytesIsToldAgain(t *testing.T) {
	w, s := newSender(t)
	w.cut(w.hosts[0])
	w.fleet.Cue(job1, &wire.Cues{Leave: []int32{job1.Piece}})
	if w.pass(time.Second); s.left {
		t.Fatal("it has left unasked")
	}
	w.connectAll()
	if w.pass(time.Second); !s.left {
		t.Error("it waits on")
	}
}

func TestLastBytesStayUndeliveredIfTheirMachineDies(t *testing.T) {
	w, _ := newSender(t)
	w.cut(w.hosts[0])
	w.failOver()
	w.pass(time.Hour)
	if w.wantEnded(job1, completed); !slices.Equal(w.status(job1).Undelivered, []int32{1}) {
		t.Errorf("it is %v", w.status(job1))
	}
}
