package explore

import "testing"

func wantPass(t *testing.T, seed uint64) {
	t.Helper()
	t.Parallel()
	if err := Run(seed, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestAWaitingReplacementStartsOnNoNodeOfANewWindow(t *testing.T) { wantPass(t, 8796094012293) }

func TestALostBookingFailsIfRoomComesOnlyAfterItsTime(t *testing.T) { wantPass(t, 8796094012359) }

func TestANoRequeueJobOnADeadMachineAwaitsItsOwner(t *testing.T) { wantPass(t, 4398047501121) }
