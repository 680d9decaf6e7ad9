package lobby

import (
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

func newTally() *rows.Tally {
	return &rows.Tally{Counts: make([]int32, tuttiv1.State_STATE_CANCELLED+1)}
}

func add(t *rows.Tally, job Job) {
	t.Counts[job.State]++
	addStart(t, job.Started)
	t.Ended = max(t.Ended, int64(job.Ended))
	if job.State == tuttiv1.State_STATE_FAILED {
		t.ExitCode = max(t.ExitCode, job.ExitCode)
	}
}

func addStart(t *rows.Tally, started core.Time) (first bool) {
	first = started != 0 && (t.Started == 0 || int64(started) < t.Started)
	if first {
		t.Started = int64(started)
	}
	return first
}

// Ran is called with the ticket of a job that is requeued, which may be nil, and its attempt's start, if it had one.
func (l *Lobby) Ran(t *rows.Ticket, started core.Time) {
	if a := l.arrays[t.GetArray()]; a != nil && addStart(a.row.Over, started) {
		l.save(a)
	}
}

func finished(t *rows.Tally) (n int32) {
	for _, count := range t.Counts[tuttiv1.State_STATE_COMPLETED:] {
		n += count
	}
	return n
}

// worst returns the state of an array whose tasks have all finished.
func worst(t *rows.Tally) tuttiv1.State {
	for state := tuttiv1.State_STATE_FAILED; state <= tuttiv1.State_STATE_CANCELLED; state++ {
		if t.Counts[state] > 0 {
			return state
		}
	}
	return tuttiv1.State_STATE_COMPLETED
}

// inWords gives the counts, as "tasks: 7 pending, 2 running, 1 failed".
func inWords(t *rows.Tally) string {
	var items []string
	for state, count := range t.Counts {
		if count > 0 {
			items = append(items, fmt.Sprint(count, " ", jobspec.Word(tuttiv1.State(state))))
		}
	}
	return "tasks: " + strings.Join(items, ", ")
}
