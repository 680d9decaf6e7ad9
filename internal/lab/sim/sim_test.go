package sim_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

const twoClusters = `name = "two"
[[cluster]]
name = "a"
nodes_per_agent = 2
[[cluster.nodes]]
names = "a[1-4]"
cpus = 1
memory = "1G"
[[cluster]]
name = "b"
[[cluster.nodes]]
names = "b[1-4]"
cpus = 1
memory = "1G"
`

const workload = `
{"at":-1,"id":"first","user":"u","limit":20,"runtime":10,"pieces":[{"cluster":"a","nodes":4}]}
{"at":-1,"id":"second","user":"v","limit":5,"runtime":5,"pieces":[{"cluster":"b","nodes":1}]}
{"at":1,"id":"both","user":"v","limit":60,"runtime":8,"pieces":[{"cluster":"a","nodes":3},{"cluster":"b","nodes":2}]}
{"at":2,"id":"dropped","user":"u","limit":900,"runtime":900,"pieces":[{"cluster":"a","nodes":4}]}
{"at":2,"cancel":"dropped"}
{"at":3,"status":"both"}
{"at":3,"queue":"u"}
`

func load(t *testing.T, lines string, stop float64) (*site.Site, *trace.Trace) {
	t.Helper()
	s, err := site.Parse("site.toml", []byte(twoClusters))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	if err := os.WriteFile(path, fmt.Appendf(nil, "%s\n{\"at\":%g,\"stop\":true}\n", lines, stop), 0o600); err != nil {
		t.Fatal(err)
	}
	played, err := trace.Load(path, s)
	if err != nil {
		t.Fatal(err)
	}
	return s, played
}

func audited(t *testing.T, r *record.Record, err error) *record.Record {
	t.Helper()
	if err == nil {
		err = audit.Check(r).Err()
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func play(t *testing.T, lines string, stop float64, options sim.Options) *record.Record {
	t.Helper()
	s, played := load(t, lines, stop)
	r, err := sim.Play(s, played, options)
	return audited(t, r, err)
}

func finals(r *record.Record) string {
	var words []string
	for _, final := range r.Finals {
		words = append(words, final.ID+" "+final.State)
	}
	return strings.Join(words, ", ")
}

const allDone = "first completed, second completed, both completed, dropped cancelled"

func runsOf(r *record.Record, id string) (runs []record.Run) {
	for _, run := range r.Runs {
		if run.ID == id {
			runs = append(runs, run)
		}
	}
	return runs
}

func TestBothModesPlayATraceAlike(t *testing.T) {
	direct, full := play(t, workload, 40, sim.Options{}), play(t, workload, 40, sim.Options{Full: true})
	for _, r := range []*record.Record{direct, full} {
		if got := finals(r); got != allDone {
			t.Errorf("got %s", got)
		}
		if first := r.Submits[0]; first.Replied > 0 || runsOf(r, "first")[0].Start > 0 {
			t.Errorf("the backlog took until %v", first.Replied)
		}
	}
	for _, id := range []string{"first", "second", "both"} {
		if a, b := runsOf(direct, id)[0], runsOf(full, id)[0]; math.Abs(a.Start-b.Start) > 0.1 {
			t.Errorf("%s started at %v in direct mode, and at %v in full mode", id, a.Start, b.Start)
		}
	}
}

func faultLine(fault, target, who string) string {
	by := ""
	if fault == trace.Skew {
		by = `,"by":300`
	}
	return fmt.Sprintf(`{"at":9,"fault":%q,"target":%q,"who":%q,"for":6%s}`, fault, target, who, by)
}

func TestEveryFaultOfATraceIsSurvivedAndRecorded(t *testing.T) {
	for _, fault := range trace.Faults {
		for _, who := range trace.Whos {
			if (fault == trace.Wipe || fault == trace.Rollback) && (who == trace.AllReplicas || who == trace.WholeCluster) {
				continue // no promise covers the loss of every copy
			}
			t.Run(fault+" "+who, func(t *testing.T) {
				t.Parallel()
				r := play(t, workload+faultLine(fault, "a", who), 120, sim.Options{CheckEnvelopes: true})
				if got := finals(r); got != allDone {
					t.Errorf("got %s", got)
				}
				if len(r.Faults) != 1 || r.Faults[0].At != 9 || r.Faults[0].For != 6 {
					t.Errorf("the record has the faults %+v", r.Faults)
				}
			})
		}
	}
}

func TestFaultsTakeEffect(t *testing.T) {
	const query = "\n" + `{"at":10,"status":"first"}`
	for _, fault := range []string{trace.Kill, trace.Pause, trace.Isolate} {
		r := play(t, workload+faultLine(fault, "a", trace.AllReplicas)+query, 60, sim.Options{})
		if last := r.Queries[len(r.Queries)-1]; last.Replied < 15 || last.Answer != record.OK {
			t.Errorf("with a %s of every replica from 9 to 15, a query got %+v", fault, last)
		}
	}
	r := play(t, workload+faultLine(trace.Kill, "a", trace.WholeCluster), 120, sim.Options{})
	if run := runsOf(r, "first")[0]; run.Outcome != record.NodeFailure || *run.End != 9 {
		t.Errorf("with its agents killed at 9, a run ended as %s at %v", run.Outcome, *run.End)
	}
}

func TestOverlappingNodeFailuresLastUntilTheLatestEnds(t *testing.T) {
	const lines = `{"at":-1,"id":"wide","user":"u","limit":20,"runtime":10,"pieces":[{"cluster":"a","nodes":4}]}
{"at":1,"node_down":"a[2-3]","for":10}
{"at":2,"node_down":"a3","for":20}`
	for _, full := range []bool{false, true} {
		runs := runsOf(play(t, lines, 60, sim.Options{Full: full}), "wide")
		if again := runs[len(runs)-1]; runs[0].Outcome != record.NodeFailure || again.Start < 22 || again.Outcome != record.Completed {
			t.Errorf("full mode %v: got %+v", full, runs)
		}
	}
}

func TestASickNodeFailsOneLaunchAndReturnsWhenItHasMended(t *testing.T) {
	const lines = `{"at":0,"node_sick":"a[1,3]","how":"launch","for":100}
{"at":1,"id":"narrow","user":"u","limit":20,"runtime":10,"no_requeue":true,"pieces":[{"cluster":"a","nodes":1}]}
{"at":20,"id":"wide","user":"u","limit":20,"runtime":10,"pieces":[{"cluster":"a","nodes":4}]}`
	for _, full := range []bool{false, true} {
		r := play(t, lines, 200, sim.Options{Full: full})
		if finals(r) != "narrow completed, wide completed" || runsOf(r, "narrow")[0].Start > 5 || len(r.Misfires) == 0 || len(r.Misfires) > 2 || r.Misfires[0].ID != "narrow" {
			t.Errorf("full mode %v: got %s, with %+v and %+v", full, finals(r), r.Runs, r.Misfires)
		}
	}
}

func TestANodeThatMendsInTimeCostsNoPromise(t *testing.T) {
	const lines = `{"at":0,"node_sick":"a3","how":"launch","for":20}
{"at":1,"id":"w","user":"u","limit":20,"runtime":10,"begin":100,"fixed_start":true,"pieces":[{"cluster":"a","nodes":4},{"cluster":"b","nodes":1}]}
{"at":5,"id":"short","user":"u","limit":20,"runtime":10,"pieces":[{"cluster":"a","nodes":1}]}
{"at":10,"id":"long","user":"u","limit":200,"runtime":200,"pieces":[{"cluster":"a","nodes":1}]}`
	r := play(t, lines, 400, sim.Options{})
	if start := runsOf(r, "w")[0].Start; len(r.Misfires) != 1 || start > 105 {
		t.Errorf("it started at %v, after %+v", start, r.Misfires)
	}
}

func TestMachinesFailWithoutAWord(t *testing.T) {
	const job = `{"at":-1,"id":"wide","user":"u","limit":20,"runtime":10,"pieces":[{"cluster":"a","nodes":4}]}` + "\n"
	for failure, want := range map[string]string{
		`"how":"die","for":30`:       "node_failure at 1, 2 attempts, completed",
		`"how":"die","forever":true`: "node_failure at 1, 1 attempts, pending",
		`"how":"isolate","for":3`:    "completed at 10, 1 attempts, completed",
		`"how":"pause","for":3`:      "completed at 10, 1 attempts, completed",
	} {
		r := play(t, job+`{"at":1,"node_down":"a3",`+failure+`}`, 1000, sim.Options{})
		runs := runsOf(r, "wide")
		struck := runs[slices.IndexFunc(runs, func(run record.Run) bool { return strings.HasSuffix(run.Nodes, "4]") })]
		got := fmt.Sprintf("%s at %.0f, %d attempts, %s", struck.Outcome, *struck.End, runs[len(runs)-1].Attempt, r.Finals[0].State)
		if fault := r.Faults[0]; got != want || fault.Nodes != "a[3-4]" || fault.Forever != (fault.For > 900) {
			t.Errorf("with %s, got %s and %+v", failure, got, fault)
		}
	}
}

func TestSameSeedGivesTheSameRecord(t *testing.T) {
	for _, lines := range []string{workload, workload + faultLine(trace.Wipe, "parent", trace.Leader)} {
		var records [3]bytes.Buffer
		for i, options := range []sim.Options{{Seed: 7}, {Seed: 7, Log: new(bytes.Buffer), Progress: func(float64) {}}, {Seed: 8}} {
			if err := play(t, lines, 40, options).Write(&records[i]); err != nil {
				t.Fatal(err)
			}
		}
		if records[0].String() != records[1].String() {
			t.Error("one seed gave two records")
		}
		if lines != workload && records[0].String() == records[2].String() {
			t.Error("two seeds gave one record")
		}
	}
}

func TestIdleYearCostsNothing(t *testing.T) {
	const year = 365 * 86400
	late := fmt.Sprintf(`{"at":%d,"id":"late","user":"u","limit":5,"runtime":1,"pieces":[{"cluster":"a","nodes":1}]}`, year)
	var log bytes.Buffer
	if got := finals(play(t, workload+late, year+10, sim.Options{Log: &log})); got != allDone+", late completed" {
		t.Errorf("got %s", got)
	}
	if events := bytes.Count(log.Bytes(), []byte("\n")); events > 500 {
		t.Errorf("five jobs took %d events", events)
	}
}

func TestScriptAimsAFaultAtAStep(t *testing.T) {
	where, played := load(t, workload, 120)
	s, err := sim.New(where, played, sim.Options{Full: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	// One cluster hears go, and the other is cut off as it is sent.
	s.On(sim.Go, func(seen sim.Sighting) {
		s.Inject(&trace.Line{Fault: sim.Unlink, Target: where.GroupName(seen.To.Group), Who: trace.AllReplicas, For: 40})
	})
	s.Start()
	s.RunUntil(5)
	status, err := sim.Ask[*tuttiv1.StatusResponse](s, core.ParentGroup, &tuttiv1.StatusRequest{})
	if err != nil || status.Name != "parent" {
		t.Errorf("got %v, %v", status, err)
	}
	r, err := s.Finish()
	if got := finals(audited(t, r, err)); got != allDone {
		t.Errorf("got %s", got)
	}
	if lone := runsOf(r, "both")[0]; lone.Attempt != 1 || runsOf(r, "both")[1].Attempt == 1 {
		t.Errorf("no piece started alone: %+v", runsOf(r, "both"))
	}
}

func TestAnUncoupledWorkflowIsNotAcknowledgedIfOneOfItsPiecesIsNot(t *testing.T) {
	s, played := load(t, `{"at":0,"fault":"isolate","target":"b","who":"all","for":60}
{"at":5,"id":"both","user":"v","limit":60,"runtime":8,"pieces":[{"cluster":"a","nodes":3},{"cluster":"b","nodes":2}]}`, 70)
	rec, err := sim.Play(s, played.Uncoupled(), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report := audit.Check(rec); !report.OK() || rec.Submits[0].Answer != record.Unknown {
		t.Errorf("it was answered %q, and the audit says:\n%v", rec.Submits[0].Answer, report)
	}
}
