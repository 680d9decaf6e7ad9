package lobby

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

func TestAHetjobsTaskHasItsOwnLimitsAndNotItsArrays(t *testing.T) {
	script := &tuttiv1.Script{Text: "true", Hetjob: true}
	spec := &tuttiv1.JobSpec{Limit: 60, Pieces: []*tuttiv1.Piece{{Script: script}, {Script: script, Limit: 30}}}
	l := &Lobby{arrays: map[uint64]*array{1000: {spec: spec}}}
	own := jobspec.TaskSpec(spec)
	own.Limit, own.Pieces[1].Limit = 3600, 0
	if got := l.Task(own, &rows.Ticket{Array: 1000}, 1).Limits; !slices.Equal(got, []int64{int64(time.Hour), int64(time.Hour)}) {
		t.Errorf("its pieces have the limits %v", got)
	}
}
