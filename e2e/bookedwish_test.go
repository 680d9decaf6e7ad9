package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// Its next run would have a booking's priority, and could take the nodes of a promised workflow.
func TestABookingMayNotAskForItsOwnRequeue(t *testing.T) {
	s := newSiteFrom(t, smallSite+"\n[[account]]\nname = 'beam'\nbooking_node_hours = 50\n")
	spec := s.spec(1, time.Minute, `[ -e said ] || $TUTTI requeue 2> said; exit 0`)
	spec.Book, spec.Account, spec.Begin = true, "beam", float64(time.Now().Unix()+8)
	job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	if said := s.read("said"); job.Attempt != 1 || !strings.Contains(said, "is a booking") {
		t.Errorf("it was told %q: %v", said, job)
	}
}

func TestABookingMayNotAskForItsRequeueOnAnotherNode(t *testing.T) {
	s := newSiteFrom(t, machines("2m")+"\n[[account]]\nname = 'beam'\nbooking_node_hours = 50\n")
	spec := s.spec(2, time.Minute, `[ -e said ] || $TUTTI run sh -c '[ $SLURM_PROCID = 0 ] || $TUTTI requeue 2> said'; exit 0`)
	spec.Book, spec.Account, spec.Begin = true, "beam", float64(time.Now().Unix()+8)
	job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	if said := s.read("said"); job.Attempt != 1 || !strings.Contains(said, "is a booking") {
		t.Errorf("it was told %q: %v", said, job)
	}
}
