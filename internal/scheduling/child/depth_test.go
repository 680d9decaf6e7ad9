package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func TestTheParentSoonHearsThatADeepPartsOpeningHasFallen(t *testing.T) {
	const job = 1000
	for ahead, within := range map[int]time.Duration{200: time.Second, 2000: 2 * time.Second, 16_000: 8 * time.Second} {
		s := newStage(t, 4, 1)
		first := s.submit(1, func(int) *tuttiv1.JobSpec { return spec("bo", 4, 100_000, 100_000) })
		s.submit(ahead, func(int) *tuttiv1.JobSpec { return spec("ann", 4, 60, 60) })
		part := s.partOf(job, 4)
		part.Submitted = int64(s.host.Time)
		s.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part}}})
		s.pass(10 * time.Millisecond)
		// The change comes just after a survey.
		before := core.Time(s.openings[job][0])
		s.ask(&tuttiv1.CancelRequest{Id: first})
		s.pass(within)
		if fall := before.Sub(core.Time(s.openings[job][0])); fall < 99_000*time.Second {
			t.Errorf("behind %d jobs, its opening had fallen by %v after %v", ahead, fall, within)
		}
	}
}

func TestJobsBeyondWhatAPlanHasTimeForGetRoughStarts(t *testing.T) {
	const kinds, jobs = 250, 10_000
	s := newStage(t, 2*kinds, kinds)
	s.submit(jobs, func(i int) *tuttiv1.JobSpec { return spec("ann", int32(1+i*7%50), float64(600+i*7919%3000), 600) })
	listed := s.ask(&tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs
	var work, lastPlanned, firstRough float64
	for i, job := range listed {
		switch start := s.estimator.latest.slots[job.Id].start; {
		case start > 0:
			lastPlanned = max(lastPlanned, job.Start)
		case start < 0 && firstRough == 0:
			firstRough = job.Start
		}
		work += float64(1+i*7%50) * job.Limit
	}
	now := s.host.Time.Seconds()
	if ratio := (firstRough - now) / (lastPlanned - now); ratio < 0.8 || ratio > 1.2 {
		t.Errorf("the plan reaches %.0f s ahead, and the rough starts begin at %.0f", lastPlanned-now, firstRough-now)
	}
	if ratio := (listed[jobs-1].Start - now) / (work / (2 * kinds)); ratio < 0.99 || ratio > 1.01 {
		t.Errorf("the last job's wait is %.2f times the work ahead of it", ratio)
	}
}
