package cli

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnArrayStandsForItsTasksIfARestoreHoldsThemAll(t *testing.T) {
	const restored, other = tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN
	queue := []*tuttiv1.Summary{
		{Id: 1001, Cause: restored},
		{Id: 2001, Cause: other},
		{Id: 4001, ArrayId: 3001, Cause: restored},
		{Id: 5001, ArrayId: 3001, Cause: restored},
		{Id: 7001, ArrayId: 6001, Cause: restored},
		{Id: 8001, ArrayId: 6001, Cause: other},
	}
	if got, want := heldAfterRestore(queue), []uint64{1001, 3001, 7001}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
