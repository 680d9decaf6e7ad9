package planner

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// A survey has nudged for the first hold, so its quote is left to the background. The pass then goes past it, for the second.
func TestAMoveThatIsLeftToTheBackgroundIsQuotedOnce(t *testing.T) {
	t.Run("held", func(t *testing.T) { quoteInBackground(t, func(*rig, *Hold) {}) })
	t.Run("retired meanwhile", func(t *testing.T) { quoteInBackground(t, func(r *rig, h *Hold) { r.Retire(h) }) })
}

func quoteInBackground(t *testing.T, meanwhile func(*rig, *Hold)) {
	r := newRig(t, twoKinds)
	r.add("", "zed", &tuttiv1.Piece{Nodes: 4, Gpus: 1}, 0, 120, 120)
	r.policy.Horizon = 2 * time.Hour
	r.ParentConnected()
	for i := range 2000 {
		r.add("", "zed", &tuttiv1.Piece{Nodes: 13}, 0, 10+float64(i%7), 10)
	}
	r.until(1)
	var asks []*wire.Ask
	for id := range uint64(2) {
		spec := r.partOf(1_000_000+id, "zed", 1, 5*time.Hour)
		spec.Pieces[0].Gpus = 1
		r.hold(spec, 36_000).foundBySurvey = id == 0
		asks = append(asks, &wire.Ask{Id: id, Part: spec})
	}
	r.quotes = nil
	for _, ask := range asks {
		r.Ask(ask)
	}
	r.until(1.1)
	meanwhile(r, r.Placed()[0])
	r.world.Settle(machine{rig: r})
	answers := [2]int{}
	for _, q := range r.quotes {
		answers[q.Id]++
	}
	if answers != [2]int{1, 1} {
		t.Errorf("the two asks got %v", r.quotes)
	}
}
