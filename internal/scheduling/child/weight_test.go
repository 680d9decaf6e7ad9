package child

import (
	"errors"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestKnownPartsCountForNobodyOnACluster(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "ann", 1, time.Minute), 1, 100)
	var err error
	if (host{r.Child}).WholeWeight() == 0 {
		err = errors.New("a hold, which may be a guest's, weighs nothing")
	}
	knownbug.Expect(t, "E37", err)
}

func TestAJobsEventsCountTowardItsWeight(t *testing.T) {
	r := newRig(t)
	id := r.queueOf(1, true)[0]
	before := r.jobs.wholeWeight
	for i := range int32(maxHistory) {
		call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Priority: new(i + 1)})
	}
	with := r.jobs.wholeWeight
	if r.lead(r.site); with < before+100*maxHistory || r.jobs.wholeWeight != with {
		t.Errorf("it weighed %d, then %d, and %d for a new leader", before, with, r.jobs.wholeWeight)
	}
	if call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id}); r.jobs.wholeWeight != 0 {
		t.Errorf("%d is left", r.jobs.wholeWeight)
	}
}
