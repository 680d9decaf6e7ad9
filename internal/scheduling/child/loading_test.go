package child

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// A start that is ordered in turn, and then lost, lets its owner's later job go first. Long passes
// once cost enough elections in a row for that. A single change of leader must lose none.
func TestJobsKeepTheirOrderWhileALongQueueLoadsAndLeadersChange(t *testing.T) {
	const kinds, idle, users, rounds, each = 40, 2, 5, 20, 1000
	s := newStage(t, 4*kinds, kinds)
	queueOf := func(i int) (user, kind int) { return i % users, i / users % (kinds - idle) }
	for round := range rounds {
		s.submit(each, func(i int) *tuttiv1.JobSpec {
			user, kind := queueOf(round*each + i)
			job := spec(fmt.Sprint("u", user), 1, 600, float64(1+i%7))
			job.Pieces[0].Features = []string{fmt.Sprint("k", kind)}
			return job
		})
		// The next orders are saved, but reach only half of the agents.
		for _, a := range every(2, s.agents) {
			a.cut = true
		}
		s.pass(500 * time.Millisecond)
		s.load(s.site)
		s.host.Time = s.host.Time.Add(time.Second)
		s.lead()
		s.pass(2 * time.Second)
	}
	type queue struct{ user, kind int }
	ordered, waits, started := map[queue]float64{}, map[queue]bool{}, 0
	for i := range rounds * each {
		user, kind := queueOf(i)
		q, row := queue{user, kind}, s.findJob(uint64(i+1)*1000+1)
		switch at := float64(row.Run.GetStarted()) / 1e9; {
		case row.Attempt > 1:
			t.Fatalf("job %d lost a start: %v", row.Id, row.History)
		case row.Run == nil:
			waits[q] = true
		case waits[q] || at < ordered[q]-2:
			t.Fatalf("job %d passed its owner's earlier one", row.Id)
		default:
			ordered[q], started = max(ordered[q], at), started+1
		}
	}
	if started < 1000 {
		t.Errorf("only %d jobs started", started)
	}
}
