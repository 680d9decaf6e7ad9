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

func TestNoPartRestsBesideIdleNodes(t *testing.T) {
	for name, held := range map[string]bool{"after a failed move": true, "after quotes that were apart": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, twoKinds)
			r.submit("u", 16, 1200, 12)
			spec := r.partOf(1000, "w", 16, time.Hour)
			if r.quote(spec); held {
				r.hold(spec, 1300)
			}
			r.Decline(&wire.Decline{Job: 1000, Apart: true})
			if r.until(11); len(r.nudges) > 0 {
				t.Fatal("it nudged while the nodes were busy")
			}
			if r.until(17); len(r.nudges) == 0 {
				t.Error("the nodes have been idle for 5 s, and it has not nudged")
			}
		})
	}
}
