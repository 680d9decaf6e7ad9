package report

import (
	"fmt"
	"testing"

	"tutti/internal/lab/record"
)

func TestForecastsCountJobsThatNeverStarted(t *testing.T) {
	r := example()
	r.Submits, r.Runs, r.Stop.At = nil, nil, 10_000
	for i, j := range []struct{ likely, latest, start float64 }{
		{0, 0, 0},             // rightly told that it starts at once
		{1000, 2000, 1100},    // near, and within its bound
		{1000, 2000, 5000},    // neither
		{3000, 9000, 3300},    // both
		{1000, 3000, never},   // its bound has passed
		{1000, 20_000, never}, // its bound has not
		{1000, 9000, never},   // cancelled first
	} {
		s := submit(fmt.Sprint("j", i), 0, 0, record.Queued, "a")
		s.Estimate, s.Latest, s.Reserved = &j.likely, &j.latest, new(9000.0)
		if r.Submits = append(r.Submits, s); j.start != never {
			r.Runs = append(r.Runs, ran(s.ID, 0, "a1", j.start, j.start+1))
		}
	}
	r.Cancels = []record.Cancel{{ID: "j6", Due: 50}}
	f := index(r).forecastsOf("ordinary", false)
	got := []any{f.Count, f.Unstarted, f.Started.Error.P50, f.All.Error.P50, f.All.Near, f.Reserved.Error.P50, f.Bounds, f.Held}
	if want := []any{6, 2, Seconds(300), Seconds(4000), 0.4, Seconds(5700), 4, 0.5}; fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
