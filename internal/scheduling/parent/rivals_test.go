package parent

import (
	"slices"
	"testing"

	"tutti/internal/contract/wire"
)

func TestOnePushThatClosesTwoCirclesBreaksBoth(t *testing.T) {
	const second, third = 2 * first, 3 * first
	r := newRig(t)
	for range 3 {
		r.submit(spec("a", "b"))
	}
	pushed := func(group int, job uint64, by ...uint64) {
		survey := &wire.Survey{Parts: []*wire.Openings{{Job: job, Rivals: by}}}
		r.receive(group, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: survey}})
		r.env.Settle(r.Parent)
	}
	pushed(a, first, third)
	pushed(a, second, first, third)
	pushed(b, third, second)
	if leaders := r.leadersOf(r.live[third]); !slices.Equal(leaders, []uint64{first, second}) {
		t.Errorf("the youngest stands behind %v", leaders)
	}
}
