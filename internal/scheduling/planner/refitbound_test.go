package planner

import (
	"slices"
	"testing"
)

// A drain or a window may leave thousands of holds without room, and each then looks for others in its way.
func TestLookingThroughManyHoldsUsesUpTheShifts(t *testing.T) {
	t.Parallel()
	holds, shifts, looks := slices.Repeat([]*Hold{{}}, 8000), mostShifts, 0
	for ; shifts > 0 && looks < len(holds); looks++ {
		new(Planner).shiftAround(Span{}, nil, holds, nil, nil, &shifts)
	}
	if looks > 100 {
		t.Errorf("%d of them may each look at all", looks)
	}
}
