package record

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
)

const (
	basalt, corvid = 1, 2
	number         = 1000
)

func at(seconds float64) core.Time { return core.TimeOf(1e6 + seconds) }

var workflow = &trace.Line{At: 1, ID: "w", User: "u", Limit: 60, Pieces: []trace.Piece{{Cluster: "basalt", Nodes: 2}, {Cluster: "corvid", Nodes: 1}}}

// rig is a builder that has been promised one workflow.
type rig struct{ *Builder }

func newRig() rig {
	r := rig{NewBuilder(site.Harrowgate())}
	reply := &tuttiv1.Summary{Id: number, State: tuttiv1.State_STATE_PROMISED, Start: at(10).Seconds()}
	r.Submitted(workflow, Exchange{Sent: at(1), Replied: at(2)}, reply)
	return r
}

func (r rig) see(kind wire.Witness_Kind, seconds float64, w *wire.Witness) {
	w.Kind, w.At, w.Job, w.Attempt = kind, int64(at(seconds)), number, 1
	r.Witness(w)
}

// share witnesses agent n running on node n of Basalt. An end of 0 means none.
func (r rig) share(n int32, start, end float64, outcome wire.Outcome) {
	nodes := fmt.Sprintf("basalt%04d", n)
	if end != 0 {
		r.see(wire.Witness_KIND_RUN_ENDED, end, &wire.Witness{Group: basalt, Agent: n, Nodes: nodes, Outcome: outcome})
	}
	r.see(wire.Witness_KIND_RUN_STARTED, start, &wire.Witness{Group: basalt, Agent: n, Nodes: nodes})
}

func (r rig) finish() *Record { return r.Finish(at(0), at(100), at(101)) }

// expect compares the lines of one type, without their type.
func expect(t *testing.T, rec *Record, kind string, want ...string) {
	t.Helper()
	var out bytes.Buffer
	if err := rec.Write(&out); err != nil {
		t.Fatal(err)
	}
	var got []string
	for line := range strings.Lines(out.String()) {
		if rest, ok := strings.CutPrefix(line, `{"type":"`+kind+`",`); ok {
			got = append(got, strings.TrimSuffix(strings.ReplaceAll(rest, `"`, ""), "}\n"))
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s lines:\n%s\nwant:\n%s", kind, strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
}

func TestMovedWorkflowWitnessedTwice(t *testing.T) {
	r := newRig()
	for _, again := range []float64{0.25, 0} {
		for revision, start := range []float64{50, 10} {
			now, n := 1+2*float64(revision)+again, uint32(revision+1)
			r.see(wire.Witness_KIND_HOLD_PLACED, now, &wire.Witness{Group: basalt, Revision: n, Count: 2, From: int64(at(start - 2)), Until: int64(at(start + 70))})
			r.see(wire.Witness_KIND_PROMISE, now+0.5, &wire.Witness{Revision: n, Start: int64(at(start)), Rounds: 1})
			r.see(wire.Witness_KIND_HOLD_COMMITTED, now+1, &wire.Witness{Group: basalt, Revision: n})
		}
		r.see(wire.Witness_KIND_HOLD_RELEASED, 4+again, &wire.Witness{Group: basalt, Revision: 1, Reason: "moved"})
		r.see(wire.Witness_KIND_HOLD_ARMED, 8+again, &wire.Witness{Group: basalt, Revision: 2, Nodes: "basalt[0001-0002]"})
		r.see(wire.Witness_KIND_HOLD_RELEASED, 11+again, &wire.Witness{Group: basalt, Revision: 2})
		r.share(2, 10+again, 30+again, wire.Outcome_OUTCOME_COMPLETED)
		r.share(1, 10.5+again, 30.5+again, wire.Outcome_OUTCOME_COMPLETED)
	}
	r.Final("w", tuttiv1.State_STATE_COMPLETED)
	rec := r.finish()
	expect(t, rec, "promise", "id:w,attempt:1,at:1.5,start:50,revision:1,rounds:1", "id:w,attempt:1,at:3.5,start:10,revision:2,rounds:1")
	expect(t, rec, "hold",
		"id:w,attempt:1,cluster:basalt,count:2,from:48,until:120,placed:1,released:4,revision:1,committed:2,reason:moved",
		"id:w,attempt:1,cluster:basalt,count:2,from:8,until:80,placed:3,released:10,armed:8,nodes:basalt[0001-0002],revision:2,committed:4")
	expect(t, rec, "run", "id:w,attempt:1,cluster:basalt,nodes:basalt[0001-0002],start:10,end:30.5,outcome:completed,piece:0,count:2,last_start:10.5")
	expect(t, rec, "final", "id:w,state:completed")

	path := filepath.Join(t.TempDir(), File)
	if err := rec.Save(path); err != nil {
		t.Fatal(err)
	}
	if back, err := Load(path); err != nil || !reflect.DeepEqual(back, rec) {
		t.Errorf("read back %+v, %v", back, err)
	}
}

func TestSharesThatDifferStayApart(t *testing.T) {
	r := newRig()
	r.share(1, 10, 45, wire.Outcome_OUTCOME_NODE_FAILURE)
	r.AgentKilled(core.Peer{Group: basalt, Agent: 1}, at(5))
	r.AgentKilled(core.Peer{Group: basalt, Agent: 1}, at(20))
	r.share(2, 10, 24, wire.Outcome_OUTCOME_KILLED_ALONE)
	r.share(3, 10, 102, wire.Outcome_OUTCOME_CANCELLED)
	r.see(wire.Witness_KIND_RUN_ENDED, 14, &wire.Witness{Group: basalt, Agent: 4, Outcome: wire.Outcome_OUTCOME_NOT_STARTED})
	r.share(2, 60, 0, 0)
	expect(t, r.finish(), "run",
		"id:w,attempt:1,cluster:basalt,nodes:basalt0001,start:10,end:20,outcome:node_failure,piece:0,count:1",
		"id:w,attempt:1,cluster:basalt,nodes:basalt0002,start:10,end:24,outcome:killed_alone,piece:0,count:1",
		"id:w,attempt:1,cluster:basalt,nodes:basalt0003,start:10,end:null,outcome:running,piece:0,count:1",
		"id:w,attempt:1,cluster:basalt,nodes:basalt0002,start:60,end:null,outcome:running,piece:0,count:1")
}

func TestMergingInventsNoOverlap(t *testing.T) {
	r := newRig()
	r.share(1, 10, 20, wire.Outcome_OUTCOME_NODE_FAILURE)
	r.share(2, 10, 20.5, wire.Outcome_OUTCOME_CANCELLED)
	for kind, seconds := range map[wire.Witness_Kind]float64{wire.Witness_KIND_RUN_STARTED: 10, wire.Witness_KIND_RUN_ENDED: 20.5} {
		r.see(kind, seconds, &wire.Witness{Group: basalt, Agent: 2, Nodes: "basalt0003", Outcome: wire.Outcome_OUTCOME_CANCELLED})
	}
	r.Witness(&wire.Witness{Kind: wire.Witness_KIND_HOLD_ARMED, At: int64(at(20.25)), Group: basalt, Job: 2000, Nodes: "basalt0001"})
	expect(t, r.finish(), "run",
		"id:w,attempt:1,cluster:basalt,nodes:basalt0001,start:10,end:20,outcome:node_failure,piece:0,count:1",
		"id:w,attempt:1,cluster:basalt,nodes:basalt[0002-0003],start:10,end:20.5,outcome:cancelled,piece:0,count:2")
}

func TestRetryThatFindsItsWorkflowRunning(t *testing.T) {
	for shown, want := range map[float64]float64{12: 10, 16: 16} {
		r := rig{NewBuilder(site.Harrowgate())}
		r.Submitted(workflow, Exchange{Replied: at(20)}, &tuttiv1.Summary{Id: number, State: tuttiv1.State_STATE_RUNNING, Start: at(shown).Seconds()})
		r.see(wire.Witness_KIND_PROMISE, 2, &wire.Witness{Start: int64(at(10))})
		if s := r.finish().Submits[0]; s.Answer != Promised || *s.Start != want || *s.Started != shown {
			t.Errorf("shown %v, recorded %v", shown, *s.Start)
		}
	}
}

// finished is a site that knows these jobs, all of them over.
type finished map[uint64]string

func (finished) List(int) ([]*tuttiv1.Summary, error) { return nil, nil }

func (f finished) Get(numbers []uint64) (jobs []*tuttiv1.Summary, _ error) {
	for _, n := range numbers {
		if name, ok := f[n]; ok {
			jobs = append(jobs, &tuttiv1.Summary{Id: n, Name: name, State: tuttiv1.State_STATE_FAILED})
		}
	}
	return jobs, nil
}

func TestLostRepliesAndLostJobs(t *testing.T) {
	r := newRig()
	for i, code := range []connect.Code{connect.CodeDeadlineExceeded, connect.CodeUnavailable, connect.CodeInvalidArgument} {
		line := &trace.Line{At: 2, ID: fmt.Sprint("j", i), Pieces: workflow.Pieces[1:]}
		r.Submitted(line, Exchange{Err: connect.NewError(code, "no")}, nil)
	}
	if err := r.ReadFinals(finished{core.JobID(corvid, 1): "j1"}); err != nil {
		t.Fatal(err)
	}
	r.Witness(&wire.Witness{Kind: wire.Witness_KIND_RUN_STARTED, At: int64(at(3)), Group: corvid, Job: core.JobID(corvid, 1), Nodes: "corvid0001"})
	r.Witness(&wire.Witness{Kind: wire.Witness_KIND_RUN_STARTED, At: int64(at(4)), Group: corvid, Job: core.JobID(corvid, 9), Nodes: "corvid0002"})
	r.Queried(&trace.Line{Status: "w"}, Exchange{Sent: at(0), Replied: at(0), Err: connect.NewError(connect.CodeNotFound, "")}, nil)
	rec := r.finish()
	var got []string
	for _, s := range rec.Submits {
		got = append(got, s.Answer)
	}
	if got = append(got, rec.Runs[0].ID, rec.Runs[1].ID); strings.Join(got, " ") != "promised unknown unknown refused j1 job-9002" {
		t.Errorf("got %v", got)
	}
	expect(t, rec, "final", "id:w,state:missing", "id:j0,state:missing", "id:j1,state:failed", "id:j2,state:missing")
	expect(t, rec, "query", "id:w,due:0,replied:0,answer:ok,state:missing,sent:0")
}

func TestUncoupledPiecesFoldIntoTheirWorkflow(t *testing.T) {
	r := rig{NewBuilder(site.Harrowgate())}
	lines := (&trace.Trace{Lines: []*trace.Line{workflow, {At: 5, Cancel: "w"}}}).Uncoupled().Lines
	for i, state := range []tuttiv1.State{tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_RUNNING} {
		r.Submitted(lines[i], Exchange{}, &tuttiv1.Summary{Id: core.JobID(i+1, 1)})
		r.Changed(lines[2+i], Exchange{Sent: at(5), Replied: at(6)})
		r.Final(lines[i].ID, state)
	}
	r.Witness(&wire.Witness{Kind: wire.Witness_KIND_RUN_STARTED, At: int64(at(3)), Group: corvid, Job: core.JobID(corvid, 1), Nodes: "corvid0001"})
	rec := r.finish()
	if len(rec.Submits) != 1 || rec.Submits[0].ID != "w" || rec.Submits[0].Answer != Queued || !rec.Site.Uncoupled {
		t.Errorf("got %+v", rec.Submits)
	}
	expect(t, rec, "run", "id:w,attempt:0,cluster:corvid,nodes:corvid0001,start:3,end:null,outcome:running,piece:1,count:1")
	expect(t, rec, "cancel", "id:w,due:5,replied:6,answer:ok,sent:5")
	expect(t, rec, "final", "id:w,state:running")
}

func TestAnUnansweredPieceHidesNoLossOfAnAcknowledgedOne(t *testing.T) {
	for lost := range 2 {
		r := rig{NewBuilder(site.Harrowgate())}
		lines := (&trace.Trace{Lines: []*trace.Line{workflow}}).Uncoupled().Lines
		r.Submitted(lines[lost], Exchange{}, &tuttiv1.Summary{Id: core.JobID(1, 1)})
		r.Submitted(lines[1-lost], Exchange{Err: connect.NewError(connect.CodeUnavailable, "no answer")}, nil)
		rec := r.finish()
		if expect(t, rec, "final", "id:w,state:missing"); rec.Submits[0].Answer != Queued {
			t.Errorf("got %+v", rec.Submits)
		}
	}
}
