package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// With manyKinds of one node each, the trial of 40 urgent jobs runs in the background, and that of 2 does not.
const manyKinds = 250

func urgentJob(i int) *tuttiv1.JobSpec {
	job := longJob(manyKinds)(i)
	job.Priority = 1
	return job
}

// The short job fits before the hold, but the crowd that came before it is about to displace that.
func TestNoLowerJobStartsWhileACrowdsTrialIsInTheBackground(t *testing.T) {
	for _, crowd := range []int{2, 40} {
		s := newStage(t, manyKinds, manyKinds)
		s.promise(1000, manyKinds, s.host.Time.Add(50*time.Minute))
		s.pass(time.Second)
		last := s.submit(crowd+1, func(i int) *tuttiv1.JobSpec {
			if i == crowd {
				return spec("low", 1, 2400, 2400)
			}
			return urgentJob(i)
		})
		s.pass(5 * time.Second)
		if state := s.jobs.get(last).row.State; state != tuttiv1.State_STATE_PENDING {
			t.Errorf("behind %d higher jobs, the lower one is in %v", crowd, state)
		}
		s.wantBusy(manyKinds)
	}
}

// The hold is behind the crowd and stays, so each pass tries it again.
func TestBackfillGoesOnThroughTrialsInTheBackground(t *testing.T) {
	s := newStage(t, manyKinds, manyKinds)
	s.submit(1, longJob(1))
	s.promise(1000, manyKinds, s.host.Time.Add(200*time.Hour))
	s.submit(40, urgentJob)
	for busy := 2; busy < 6; busy++ {
		s.submit(1, func(int) *tuttiv1.JobSpec { return spec("low", 1, 600, 600) })
		s.pass(500 * time.Millisecond)
		s.wantBusy(busy)
	}
}

// A leader that wakes from a pause ends more sessions at once than a batch has time to review runs.
func TestNoJobIsShownAsRunningWhileItsSilenceAwaitsReview(t *testing.T) {
	const nodes = 2000
	s := newStage(t, nodes, 1)
	s.submit(nodes, longJob(1))
	s.pass(10 * time.Second)
	s.wantBusy(nodes)
	s.disconnect(s.agents)
	s.batch(s.inbox...)
	s.inbox = nil
	for _, job := range s.ask(&tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs {
		if job.State != tuttiv1.State_STATE_UNKNOWN {
			t.Fatalf("10 s after its agent's last word, job %d is in %v", job.Id, job.State)
		}
	}
}
