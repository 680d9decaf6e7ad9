package fairness

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const (
	minute = 60.0
	hour   = 60 * minute
	// Each of the clusters a, b and c has this many nodes.
	clusterNodes = 256
)

// A workload is a trace that is being written.
type workload struct {
	*rand.Rand
	trace.Trace
}

func newWorkload(seed uint64, stop float64) *workload {
	return &workload{rand.New(rand.NewPCG(seed, 4)), trace.Trace{Stop: stop}}
}

func on(cluster string, nodes int32) trace.Piece { return trace.Piece{Cluster: cluster, Nodes: nodes} }

// add appends a job, whose id begins with its user.
func (w *workload) add(at float64, user string, limit, runtime float64, pieces ...trace.Piece) *trace.Line {
	l := &trace.Line{At: at, ID: fmt.Sprint(user, "-", len(w.Lines)), User: user, Limit: limit, Runtime: &runtime, Pieces: pieces}
	w.Lines = append(w.Lines, l)
	return l
}

// saturate keeps a cluster full with the jobs of 30 uneven users.
func (w *workload) saturate(cluster string) {
	for work := 0.0; work < 1.5*clusterNodes*w.Stop; {
		limit, nodes := []float64{0.25, 0.5, 1, 2, 4}[w.IntN(5)]*hour, int32(1)<<w.IntN(1+w.IntN(6))
		runtime, at := limit*(0.05+0.9*w.Float64()), max(-1, w.Stop*(1.5*w.Float64()-0.5))
		w.add(at, fmt.Sprint("u", w.IntN(1+w.IntN(30))), limit, runtime, on(cluster, nodes))
		work += runtime * float64(nodes)
	}
}

// A run is a record that has passed the audit.
type run struct {
	*record.Record
	stop float64
}

func (w *workload) play(t *testing.T, uncoupled bool) run {
	t.Helper()
	text := `name = "three"`
	for _, name := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\n[[cluster.nodes]]\nnames = \"%[1]s[1-%d]\"\ncpus = 8\nmemory = \"8G\"", name, clusterNodes)
	}
	s, err := site.Parse("three.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	slices.SortStableFunc(w.Lines, func(a, b *trace.Line) int { return cmp.Compare(a.At, b.At) })
	played := &w.Trace
	if uncoupled {
		played = played.Uncoupled()
	}
	rec, err := sim.Play(s, played, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := audit.Check(rec); !verdict.OK() {
		t.Fatal(verdict)
	}
	return run{rec, w.Stop}
}

func (w *workload) compare(t *testing.T) (coupled, uncoupled run, summary *report.Summary) {
	t.Helper()
	coupled, uncoupled = w.play(t, false), w.play(t, true)
	return coupled, uncoupled, report.Summarize(coupled.Record, uncoupled.Record)
}

// meanWait is over the jobs whose id has the prefix. A job waits for its slowest
// piece, or until the end.
func (r run) meanWait(prefix string) float64 {
	last, pieces := map[string]float64{}, map[string]int{}
	for _, piece := range r.Runs {
		last[piece.ID] = max(last[piece.ID], piece.Start)
		pieces[piece.ID]++
	}
	var sum, count float64
	for _, job := range r.Submits {
		if !strings.HasPrefix(job.ID, prefix) {
			continue
		}
		start := r.stop
		if pieces[job.ID] >= len(job.Pieces) {
			start = last[job.ID]
		}
		sum, count = sum+start-max(0, job.Due), count+1
	}
	return sum / count
}

// wantAlike fails unless a wait is 0.8 to 1.25 times another, or within 10 minutes.
func wantAlike(t *testing.T, what string, got, limit float64) {
	t.Helper()
	t.Logf("%s: %.1f min beside %.1f min", what, got/minute, limit/minute)
	if !(got >= min(0.8*limit, limit-10*minute) && got <= max(1.25*limit, limit+10*minute)) {
		t.Errorf("%s is too far from the uncoupled run's", what)
	}
}
