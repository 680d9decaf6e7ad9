package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAnAskHasOneAnswerWhateverComesBeforeThePass(t *testing.T) {
	for name, change := range map[string]func(*Planner, *Hold){
		"laid": (*Planner).Lay, "cleared": (*Planner).LayCleared, "a failed move": (*Planner).MoveFailed, "unbooked": (*Planner).Unbook,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, twoKinds)
			spec := r.partOf(1000, "ann", 1, time.Minute)
			h := r.hold(spec, 500)
			r.Ask(&wire.Ask{Id: 7, Part: spec})
			change(r.Planner, h)
			if r.until(5); len(r.quotes) != 1 || r.quotes[0].Id != 7 {
				t.Errorf("the quotes are %v", r.quotes)
			}
		})
	}
}
