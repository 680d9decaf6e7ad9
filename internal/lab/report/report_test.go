package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func submit(id string, due, replied float64, answer string, clusters ...string) record.Submit {
	s := record.Submit{ID: id, Due: due, Sent: &due, Replied: replied, Answer: answer, Limit: 100}
	for _, cluster := range clusters {
		s.Pieces = append(s.Pieces, trace.Piece{Cluster: cluster, Nodes: 1})
	}
	return s
}

func ran(id string, piece int, node string, start, end float64) record.Run {
	return record.Run{ID: id, Attempt: 1, Piece: &piece, Cluster: node[:1], Nodes: node, Count: 1, Start: start, End: &end, Outcome: record.Completed}
}

// example has one workflow that is moved and runs, one that is cancelled while it
// waits, one that never starts and one that is refused.
func example() *record.Record {
	r := &record.Record{
		Site: &record.Site{Name: "s", Clusters: []record.Cluster{{Name: "a", Nodes: 2}, {Name: "b", Nodes: 1}}},
		Stop: &record.Stop{At: 100},
		Submits: []record.Submit{
			submit("j1", -1, -1, record.Queued, "a"), submit("j2", -1, -1, record.Queued, "a"),
			submit("w1", 10, 10.5, record.Promised, "a", "b"), submit("w2", 20, 21, record.Waiting, "a", "b"),
			submit("w3", 30, 32, record.Waiting, "a", "b"), submit("w4", 30, 30, record.Refused, "a", "b"),
		},
		Cancels: []record.Cancel{{ID: "w2", Due: 40, Replied: 41, Answer: record.OK}},
		Promises: []record.Promise{
			{ID: "w1", Attempt: 1, At: 10, Start: 90, Rounds: 2}, {ID: "w1", Attempt: 1, At: 35, Start: 39, Rounds: 1},
		},
		Holds: []record.Hold{{ID: "w1", Cluster: "b", Count: 1, Placed: 10, Committed: new(11.0), Released: new(40.0)}},
		Runs:  []record.Run{ran("j1", 0, "a1", -5, 20), ran("j2", 0, "a1", 22, 150), ran("w1", 0, "a2", 39, 59), ran("w1", 1, "b1", 40, 60)},
	}
	r.Submits[5].Error = "<script>alert(1)</script>\x1b[2J"
	return r
}

func TestFigures(t *testing.T) {
	uncoupled := example()
	uncoupled.Runs = []record.Run{ran("w1", 0, "a2", 10, 30), ran("w1", 1, "b1", 20, 40), ran("w2", 0, "a1", 20, 40), ran("w3", 0, "a2", 30, 50), ran("w3", 1, "b1", 60, 80)}
	s := Summarize(example(), uncoupled)
	a, l, workflows := s.Agreements, s.Latency, s.Waits[0]
	for name, pair := range map[string][2]float64{
		"utilisation, within zero and the stop": {s.Clusters[0].Utilisation, (20 + 78 + 20) / 200.0},
		"utilisation at 50 s":                   {s.Clusters[0].OverTime[steps/2], 1},
		"uncoupled utilisation":                 {s.Clusters[1].Uncoupled.Utilisation, 0.4},
		"tentative holds":                       {s.Clusters[1].Tentative, 0.01},
		"mean wait":                             {float64(workflows.Wait.Mean), (30 + 20 + 70) / 3.0},
		"ratio to the slowest uncoupled piece":  {workflows.MeanRatio, (30 + 20 + 70) / (10 + 20 + 30.0)},
		"unstarted":                             {float64(workflows.Unstarted), 1},
		"ordinary p95, from zero":               {float64(s.Waits[len(groups)].Wait.P95), 22},
		"queued at the end":                     {float64(s.Queued[steps-1]), 1},
		"promised at once":                      {a.AtOnce, 1 / 3.0},
		"rounds":                                {a.MeanRounds, 2},
		"moves":                                 {a.Moves, 1},
		"notice":                                {float64(a.Notice.Max), 30},
		"last notice":                           {float64(a.LastNotice.Max), 5},
		"error of the first promise":            {float64(a.PromiseError.Max), 50},
		"latency of promises":                   {float64(l.Promised.P99), 0.5},
		"latency of waiting":                    {float64(l.Waiting.P99), 2},
		"skew":                                  {float64(l.Skew.Max), 1},
		"handover":                              {float64(l.Handover.Max), 2},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s is %v, want %v", name, pair[0], pair[1])
		}
	}
	if l.Workflows.Failed != 1 || float64(l.Workflows.P99) != never || l.Workflows.P50 != 1 {
		t.Errorf("a refusal must count as infinite: %+v", l.Workflows)
	}
}

func TestAFailoverCountsOnlyWhatNeededThatScheduler(t *testing.T) {
	r := example()
	r.Faults = []record.Fault{{At: 50, Fault: trace.Kill, Target: "a", Who: trace.Leader}, {At: 50, Fault: trace.Pause, Target: trace.Parent, Who: trace.Leader}}
	r.Submits = append(r.Submits, submit("x", 49.5, 51, record.Queued, "a"), submit("y", 50, 55, record.Queued, "b"),
		submit("z", 50, 51, record.Waiting, "a", "b"), submit("later", 60, 69, record.Queued, "a"))
	if f := Summarize(r, nil).Failovers; f[0].Submissions != 2 || f[0].Slowest != 1.5 || f[1].Submissions != 1 || f[1].Slowest != 1 {
		t.Errorf("got %+v", f)
	}
}

func TestEnsemblesAreMeasuredApart(t *testing.T) {
	r := example()
	for i := range 1000 {
		s := submit("e", 50+float64(i)/500, 53, record.Waiting, "a", "b")
		if i%500 == 50 {
			s = submit("e", s.Due, 53, record.Waiting, "c", "d")
		}
		if s.User = "many"; i%100 == 50 {
			s.User = "other"
		}
		r.Submits = append(r.Submits, s)
	}
	s := Summarize(r, nil)
	if l := s.Latency; l.Ensemble.Count != 990 || l.Beside.Count != 10 || l.Avoiding.Count != 2 {
		t.Errorf("got %+v, %+v and %+v", l.Ensemble, l.Beside, l.Avoiding)
	}
	if w := s.Waits[len(groups)-1]; w.Size != "in ensembles" || w.Unstarted != 990 || w.Wait.Max != 50 {
		t.Errorf("got %+v", w)
	}
}

func TestOutputsShowAFailedAuditAndKeepTextAsText(t *testing.T) {
	r := example()
	r.Runs[1].Start = 10
	s, dir := Summarize(r, r), t.TempDir()
	var text strings.Builder
	if err := s.Print(&text); err != nil || strings.Contains(text.String(), "\x1b") {
		t.Errorf("printed %q, %v", &text, err)
	}
	if err := s.Save(dir); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, PageFile))
	for part, wanted := range map[string]bool{"The audit failed": true, "<polyline": true, "<script": false, "http": false, "ZgotmplZ": false, "NaN": false} {
		if strings.Contains(string(page), part) != wanted {
			t.Errorf("the page holds %q: %v", part, !wanted)
		}
	}
	var back struct {
		Passed  bool `json:"audit_passed"`
		Latency struct{ Workflows struct{ P50, P99 *float64 } }
	}
	data, _ := os.ReadFile(filepath.Join(dir, SummaryFile))
	if err := json.Unmarshal(data, &back); err != nil || back.Passed || back.Latency.Workflows.P50 == nil || back.Latency.Workflows.P99 != nil {
		t.Errorf("read %+v, %v", back, err)
	}
}

func TestEmptyRun(t *testing.T) {
	r := &record.Record{Site: example().Site, Stop: &record.Stop{}}
	if err := Summarize(r, r).Save(t.TempDir()); err != nil {
		t.Error(err)
	}
}
