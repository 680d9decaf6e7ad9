package planner

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAPartStopsRestingWhenItsJointStartComes(t *testing.T) {
	r := newRig(t, twoKinds)
	r.quote(r.partOf(1000, "w", 16, time.Hour))
	r.Decline(&wire.Decline{Job: 1000, Apart: true})
	for _, step := range []struct {
		start float64
		want  partState
	}{{3600, resting}, {1, offered}} {
		r.Aim(&wire.Aim{Job: 1000, Start: at(step.start)})
		r.until(r.world.Time.Sub(zero).Seconds() + 0.5)
		if got := r.parts.byJob[1000].state; got != step.want {
			t.Errorf("with a joint start at %g its state is %d, want %d", step.start, got, step.want)
		}
	}
}
