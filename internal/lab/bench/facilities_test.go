package bench_test

import (
	"slices"
	"strings"
	"testing"

	"tutti/internal/lab/record"
)

const facilities = `[[facility]]
name = "north"
clusters = ["a"]
[[facility]]
name = "south"
clusters = ["b"]
round_trip = "100ms"
`

func TestBenchPlaysFacilities(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	lines := jobs + `{"at":2,"id":"away","home":"south","user":"u4","limit":900,"runtime":900,"pieces":[{"cluster":"a","nodes":1}]}
{"at":4,"queue":"u4"}
{"at":7,"fault":"skew","target":"south","who":"cluster","by":300,"for":1}
{"at":7,"fault":"kill","target":"parent","who":"follower","for":0.5}
{"at":9,"fault":"kill","target":"south","who":"cluster","for":0.5}
{"at":10,"stop":true}`
	tutti(t, 0, "bench", "--site", write(t, "site.toml", siteText+facilities), "--trace", write(t, "t.jsonl", lines), "--out", out)
	rec := checkJobs(t, out)
	for _, s := range rec.Submits {
		if s.ID == "w" && s.Replied < 0.2 {
			t.Errorf("a start was agreed in %.3f s, which is under two round trips", s.Replied)
		}
	}
	ran := func(id, outcome string) bool {
		return slices.ContainsFunc(rec.Runs, func(r record.Run) bool { return strings.HasPrefix(r.ID, id) && strings.HasPrefix(r.Outcome, outcome) })
	}
	if !ran("away", "") || !ran("long", record.NodeFailure) || ran("job-", "") {
		t.Errorf("the runs are %+v", rec.Runs)
	}
	if listed := rec.Queries[2].Listed; listed == nil || *listed != 1 {
		t.Errorf("a job and its guest are one: %+v", rec.Queries[2])
	}
	if len(rec.Faults) != 4 {
		t.Errorf("a fault of the parent strikes each facility's: %+v", rec.Faults)
	}
}
