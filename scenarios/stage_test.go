package scenarios

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const (
	minute = 60.0
	hour   = 60 * minute
	parent = trace.Parent
)

// groups are those of the stage's site, in order of number.
var groups = []string{parent, "a", "b", "c"}

// A stage is a simulated site with clusters a, b and c, and the test that plays on it.
type stage struct {
	*sim.Sim
	t     *testing.T
	trace *trace.Trace
}

// newStage gives each cluster the nodes, shared among four agents.
func newStage(t *testing.T, nodes int, options sim.Options, backlog ...*trace.Line) *stage {
	return stageWith(t, groups[1:], nodes, options, backlog...)
}

func stageWith(t *testing.T, clusters []string, nodes int, options sim.Options, backlog ...*trace.Line) *stage {
	t.Parallel()
	text := "name = 'stage'\n"
	for _, name := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = %[2]d\n"+
			"[[cluster.nodes]]\nnames = '%[1]s[1-%[3]d]'\ncpus = 1\nmemory = '1G'\n", name, nodes/4, nodes)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, options, backlog...)
}

func stageOf(t *testing.T, config *site.Site, options sim.Options, backlog ...*trace.Line) *stage {
	var err error
	s := &stage{t: t, trace: &trace.Trace{Lines: backlog}}
	if s.Sim, err = sim.New(config, s.trace, options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	s.Start()
	return s
}

// replicated returns a small stage with real replicas, on which processes can fail.
func replicated(t *testing.T) *stage { return newStage(t, 8, sim.Options{Full: true}) }

func on(cluster string, nodes int32) trace.Piece { return trace.Piece{Cluster: cluster, Nodes: nodes} }

// job returns a job that ends a second before its limit.
func job(id, user string, runtime float64, pieces ...trace.Piece) *trace.Line {
	return &trace.Line{ID: id, User: user, Limit: runtime + 1, Runtime: &runtime, Pieces: pieces}
}

func (s *stage) send(at float64, line *trace.Line) {
	line.At = at
	s.At(at, func() { s.Send(line) })
}

// book submits workflow "w" on a and b now, to start at exactly start.
func (s *stage) book(start, runtime float64, nodes int32) {
	w := job("w", "wendy", runtime, on("a", nodes), on("b", nodes))
	w.Begin, w.FixedStart = &start, true
	s.send(s.Now(), w)
}

// stream submits one-node jobs of three users, of uneven lengths up to runtime.
func (s *stage) stream(cluster string, gap, runtime, until float64) {
	for i := 0; float64(i)*gap < until; i++ {
		length := runtime * float64(5+i*7%6) / 10
		s.send(float64(i)*gap, job(fmt.Sprint("small-", cluster, i), fmt.Sprint("sam", i%3), length, on(cluster, 1)))
	}
}

func fault(kind, target, who string, length float64) *trace.Line {
	return &trace.Line{Fault: kind, Target: target, Who: who, For: length}
}

func nodeDown(nodes string, length float64) *trace.Line {
	return &trace.Line{NodeDown: nodes, For: length}
}

// atStep injects the lines just after the step's next message, which must come.
func (s *stage) atStep(step sim.Step, lines ...*trace.Line) {
	came := false
	s.On(step, func(sim.Sighting) {
		came = true
		for _, line := range lines {
			s.Inject(line)
		}
	})
	s.t.Cleanup(func() {
		if !came {
			s.t.Errorf("the step %q never came", step)
		}
	})
}

func ask[R proto.Message](s *stage, group string, request proto.Message) R {
	s.t.Helper()
	response, err := sim.Ask[R](s.Sim, slices.Index(groups, group), request)
	if err != nil {
		s.t.Fatalf("%s answered %v at %.3f with %v", group, request, s.Now(), err)
	}
	return response
}

func (s *stage) get(id string) *tuttiv1.Job {
	s.t.Helper()
	number := s.Number(id)
	return ask[*tuttiv1.GetResponse](s, groups[core.GroupOf(number)], &tuttiv1.GetRequest{Id: number}).Job
}

func (s *stage) status(group string) *tuttiv1.StatusResponse {
	s.t.Helper()
	return ask[*tuttiv1.StatusResponse](s, group, &tuttiv1.StatusRequest{})
}

// shownStart returns the start that a job's status gives now, and checks its state.
func (s *stage) shownStart(id string, state tuttiv1.State) float64 {
	s.t.Helper()
	summary := s.get(id).Summary
	if summary.State != state {
		s.t.Fatalf("at %.3f, want %v, got %v", s.Now(), state, summary)
	}
	return summary.Start - s.Zero().Seconds()
}

// A result is the audited record of a stage.
type result struct {
	*record.Record
	t            *testing.T
	appointments audit.Appointments
}

// finish runs until stop, and fails the test if a promise was broken.
func (s *stage) finish(stop float64) result {
	s.t.Helper()
	s.trace.Stop = stop
	played, err := s.Finish()
	if err != nil {
		s.t.Fatal(err)
	}
	report := audit.Check(played)
	if !report.OK() {
		s.t.Errorf("the audit failed:\n%v", report)
	}
	return result{played, s.t, report.Appointments}
}

// runs returns a job's runs in order of start. It must have some.
func (r result) runs(id string) []record.Run {
	r.t.Helper()
	runs := slices.DeleteFunc(slices.Clone(r.Runs), func(run record.Run) bool { return run.ID != id })
	if len(runs) == 0 {
		r.t.Fatalf("%s never started", id)
	}
	return runs
}

func (r result) submit(id string) record.Submit {
	return r.Submits[slices.IndexFunc(r.Submits, func(s record.Submit) bool { return s.ID == id })]
}

func (r result) wantStart(id string, from, until float64) {
	r.t.Helper()
	if start := r.runs(id)[0].Start; start < from || start > until {
		r.t.Errorf("%s started at %.3f, want from %.3f to %.3f", id, start, from, until)
	}
}

func (r result) wantCompleted(ids ...string) {
	r.t.Helper()
	for _, id := range ids {
		if !slices.Contains(r.Finals, record.Final{ID: id, State: record.Completed}) {
			r.t.Errorf("%s did not complete", id)
		}
	}
}

// wantUndisturbed checks that each job completed the only time that it started.
func (r result) wantUndisturbed(ids ...string) {
	r.t.Helper()
	r.wantCompleted(ids...)
	for _, id := range ids {
		for _, run := range r.runs(id) {
			if run.Outcome != record.Completed {
				r.t.Errorf("%s started on %s at %.3f, and ended as %s", id, run.Nodes, run.Start, run.Outcome)
			}
		}
	}
}

func (r result) wantAppointmentsKept() {
	r.t.Helper()
	if a := r.appointments; a.Broken > 0 || a.Kept == 0 {
		r.t.Errorf("%d appointments kept, %d broken: %s", a.Kept, a.Broken, strings.Join(a.Examples, "; "))
	}
}

func (r result) wantNoHolds() {
	r.t.Helper()
	for _, hold := range r.Holds {
		if hold.Released == nil {
			r.t.Errorf("%s still holds nodes of %s, since %.3f", hold.ID, hold.Cluster, hold.Placed)
		}
	}
}

func endOf(run record.Run) float64 {
	if run.End == nil {
		return math.Inf(1)
	}
	return *run.End
}
