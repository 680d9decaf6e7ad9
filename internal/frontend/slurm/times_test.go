package slurm

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestTimeFormatsAreStrftimes(t *testing.T) {
	r := newRig(t, queued(1001, "basalt:1", 0))
	for format, want := range map[string]string{
		"%D %I %p %%": "03/01/20 12 PM %", "%-d %^b %e %k %u %V %U %W %Q": "1 MAR  1 12 7 09 09 08 %Q", "relative": "1 Mar 2020",
	} {
		t.Setenv("SLURM_TIME_FORMAT", format)
		r.prints("squeue -h -o %V", want)
	}
}

func TestSqueueForgetsAJobThatEndedLongAgo(t *testing.T) {
	r := newRig(t, ended(1001, tuttiv1.State_STATE_COMPLETED, noon), ended(2001, tuttiv1.State_STATE_COMPLETED, float64(time.Now().Unix())))
	r.fails("squeue -h -j 1001", 1, "Invalid job id")
	r.prints("squeue -h -j 2001")
	r.prints("squeue -h -t all -o %t -j 1001", "CD")
}

func TestSinfoFindsANodeByEachStateThatIsTrueOfIt(t *testing.T) {
	r := newRig(t)
	r.nodes = func(int) []*tuttiv1.NodeSet {
		return []*tuttiv1.NodeSet{{Names: "n1", Drained: true, Down: true}, {Names: "n2", Drained: true, Busy: true}, {Names: "n3"}}
	}
	for state, want := range map[string]string{"down": "n1", "drain": "n[1-2]", "alloc": "n2", "idle": "n3"} {
		r.prints("sinfo -h -p basalt -o %N -t "+state, want)
	}
}

func TestSacctHasAJobInThePeriodInWhichItsEndWasHeard(t *testing.T) {
	r := newRig(t, &tuttiv1.Summary{
		Id: 1001, User: "ann", Where: "basalt:1", State: tuttiv1.State_STATE_COMPLETED, Submitted: noon - 90, Start: noon - 90, Ended: noon - 60, Recorded: noon + 60,
	})
	r.prints("sacct -nP -o JobID,End -s CD -S 2020-03-01T11:00 -E 2020-03-01T12:00")
	r.prints("sacct -nP -o JobID,End -s CD -S 2020-03-01T12:00 -E 2020-03-01T13:00", "1001|2020-03-01T11:59:00")
}
