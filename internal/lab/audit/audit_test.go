package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A flaw spoils the good record. The verdict on its promise must mention want.
// Unless it needs optional keys, it must be caught without them too.
type flaw struct {
	name, want string
	optional   bool
	spoil      func(d draft)
}

func startAlone(d draft, until float64) {
	d.unstart("w", "b")
	d.end("w", "a", until, record.KilledAlone)
}

var startFlaws = []flaw{
	{"late piece", "pieces started from", false, func(d draft) { d.run("w", "b").Start = 105.5 }},
	{"late agent", "pieces started from", false, func(d draft) { d.run("w", "b").LastStart = new(106.0) }},
	{"early piece", "pieces started from", false, func(d draft) { d.run("w", "b").Start = 94 }},
	{"pieces far apart", "only in part", false, func(d draft) { d.run("w", "a").Start, d.run("w", "b").Start = 96, 104 }},
	{"old T", "pieces started from", false, func(d draft) { d.Promises = d.Promises[:1] }},
	{"no promise", "no agreed start", false, func(d draft) { d.Promises = nil }},
	{"invented promise", "never committed", false, func(d draft) { d.submit("w").Start = new(300.0) }},
	{"lone piece lives", "only in part", false, func(d draft) { startAlone(d, 131) }},
	{"lone piece never ends", "only in part", false, func(d draft) { startAlone(d, 0); d.run("w", "a").End = nil }},
	{"lone piece lives in a partition", "only in part", false, func(d draft) {
		startAlone(d, 140)
		d.fault(99, trace.Isolate, "a", trace.AllReplicas, 60)
	}},
	{"short piece", "only in part", false, func(d draft) { d.run("w", "a").Nodes = "a[1-3]" }},
	{"partner outlives a failure", "a partner ran until", false, func(d draft) { d.end("w", "b", 120, record.Failed) }},
	{"attempts overlap", "while attempt 1 ran", false, func(d draft) { d.addRun("w", 2, "a[5-8]", 170, 175, record.KilledAlone) }},
	{"hold never released", "held 2 nodes", false, func(d draft) { d.Holds[3].Released = nil }},
	{"old hold outlives a move", "another start was agreed", true, func(d draft) { d.Holds[0].Released = new(95.0) }},
	{"tentative hold lingers", "never committed", false, func(d draft) {
		d.Holds = append(d.Holds, record.Hold{ID: "w", Attempt: 2, Cluster: "a", Placed: 300, Released: new(331.0)})
	}},
	{"hold outlives a cancel", "it was cancelled", false, func(d draft) {
		d.Cancels = append(d.Cancels, record.Cancel{ID: "w", Due: 10, Replied: 10.1, Answer: record.OK})
	}},
	{"hold outlives its partner", "partner's hold", false, func(d draft) { d.Holds[2].Released = new(65.0) }},
	{"hold outlives the parent", "held 2 nodes", false, func(d draft) {
		d.Holds[3].Released = new(160.0)
		d.fault(99, trace.Kill, trace.Parent, trace.AllReplicas, 60)
	}},
	{"hold outlives a failover", "held 2 nodes", false, func(d draft) {
		d.Holds[3].Released = new(160.0)
		d.fault(99, trace.Kill, "b", trace.Leader, 60)
	}},
}

var nodeFlaws = []flaw{
	{"two runs", `node "a1"`, false, func(d draft) { d.run("two", "a").Start = 49.9 }},
	{"one shared node", `node "a4"`, false, func(d draft) { d.addRun("last", 1, "a[4-8]", 150, 151, record.Failed) }},
	{"run that never ends", `node "a1"`, false, func(d draft) { d.run("one", "a").End = nil }},
	{"armed on a busy node", "held by", false, func(d draft) { d.end("two", "a", 99, record.Completed) }},
	{"run on an armed node", "held by", false, func(d draft) { d.addRun("last", 1, "b2", 98.5, 99, record.Failed) }},
	{"two armed holds", "held by", false, func(d draft) {
		d.Holds = append(d.Holds, record.Hold{ID: "v", Cluster: "b", Armed: new(97.0), Nodes: "b[2-3]", Released: new(99.0)})
	}},
	{"start on a drained node", "was drained", false, func(d draft) { d.keepUp(30, trace.Upkeep{Drain: "a2"}, 0) }},
	{"start on a node that is still drained", "was drained", false, func(d draft) {
		d.keepUp(30, trace.Upkeep{Drain: "a[1-2]"}, 0)
		d.keepUp(40, trace.Upkeep{Resume: "a1"}, 0)
	}},
	{"start into a window", "could run into", false, func(d draft) { d.keepUp(80, trace.Upkeep{Maintenance: "b2"}, 170) }},
	{"overlap is not reported", "not reported", false, func(d draft) { d.keepUp(110, trace.Upkeep{Maintenance: "b2"}, 170) }},
	{"overlap is not reported before the window goes", "not reported", false, func(d draft) { d.bookAndRemove(110.2) }},
	{"one job twice on a node", `node "a1"`, false, func(d draft) { d.addRun("one", 1, "a[1-2]", 1, 2, record.Completed) }},
	{"duplicate start", "more nodes", true, func(d draft) { d.addRun("one", 1, "a[7-8]", 1, 2, record.Completed) }},
	{"completes twice", "ran again", false, func(d draft) { d.addRun("one", 2, "a[1-2]", 300, 350, record.Completed) }},
	{"requeued while alive", "while attempt 1 ran", false, func(d draft) { d.addRun("one", 2, "a[7-8]", 20, 30, record.Failed) }},
	{"unknown node", "not a node", true, func(d draft) { d.run("one", "a").Nodes = "a[8-9]" }},
	{"bad host list", "not a host list", false, func(d draft) { d.run("one", "a").Nodes = "a[1-" }},
}

var durabilityFlaws = []flaw{
	{"lost job", "missing at the end", false, func(d draft) { d.final("last").State = record.Missing }},
	{"no final", "missing at the end", false, func(d draft) { d.Finals = d.Finals[1:] }},
	{"lost after running", "missing at the end", false, func(d draft) {
		d.submit("one").Answer, d.final("one").State = record.Unknown, record.Missing
	}},
	{"refused job exists", "was refused", false, func(d draft) { d.submit("last").Answer = record.Refused }},
	{"duplicate", "no submission", false, func(d draft) { d.addRun("job-9", 1, "a8", 1, 2, record.Completed) }},
	{"number reused", "job number", true, func(d draft) { d.submit("two").Job = 1 }},
	{"cancel forgotten", "was cancelled", false, func(d draft) { d.final("gone").State = record.Pending }},
	{"starts after cancel", "but started", false, func(d draft) { d.addRun("gone", 1, "a[1-8]", 300, 301, record.Cancelled) }},
	{"runs on after cancel", "ran until", false, func(d draft) { d.end("stopped", "b", 60, record.Cancelled) }},
	{"cancelled by nobody", "nobody cancelled", false, func(d draft) { d.final("last").State = record.Cancelled }},
	{"completed without a run", "no attempt had completed", false, func(d draft) { d.final("last").State = record.Completed }},
	{"failure shown as success", "no attempt had completed", false, func(d draft) { d.run("w", "b").Outcome = record.Failed }},
	{"success shown as failure", "no run had failed", false, func(d draft) { d.final("one").State = record.Failed }},
	{"false timeout", "its limit", false, func(d draft) { d.final("one").State = record.Timeout }},
	{"completion forgotten", "and completed", false, func(d draft) { d.final("one").State = record.Pending }},
	{"stuck running", "it had ended", false, func(d draft) { d.final("one").State = record.Running }},
}

var orderFlaws = []flaw{
	{"backfill delays a higher job", "was started, but", true, func(d draft) { d.entry(1).Start, d.entry(1).Started = 0, true }},
	{"job left waiting", "could start", true, func(d draft) { d.entry(2).Started = false }},
	{"skipped job could start", "could start", true, func(d draft) { d.entry(4).Length = 100 * second }},
	{"late reservation", "was to start", true, func(d draft) { d.entry(0).Start++ }},
	{"possible job given no start", "was to start never", true, func(d draft) { d.entry(1).Start = noStart }},
	{"part started", "was started", true, func(d draft) { d.entry(2).Part = true }},
	{"priority ignored", "higher priority", true, func(d draft) { d.entry(2).Priority = 1 }},
	{"account's share ignored", "used less", true, func(d draft) { d.entry(2).Standing[0] = 9 }},
	{"user's share ignored", "used less", true, func(d draft) { d.entry(0).Standing[1] = 6 }},
	{"tie to the later job", "submitted earlier", true, func(d draft) { d.entry(1).Standing[0], d.entry(1).Submitted = 0, 1 }},
	{"own jobs swapped", "submitted earlier", true, func(d draft) { d.entry(3).Submitted = 1 }},
	{"queued jobs cost nothing", "not counted", true, func(d draft) { d.entry(4).Standing[0] = 410 }},
	{"a part costs nothing", "not counted", true, func(d draft) {
		e := d.Passes[1].Plan.Entries[1]
		e.Part, e.Spared = true, true
	}},
	{"a job costs nothing after another cluster's fault", "not counted", true, func(d draft) {
		d.fault(25, trace.Isolate, "b", trace.AllReplicas, 10)
		d.spareAsStandIn()
	}},
	{"a job costs nothing long after a fault", "not counted", true, func(d draft) {
		d.fault(-100, trace.Isolate, "a", trace.AllReplicas, 10)
		d.spareAsStandIn()
	}},
	{"room kept too late", "lower rank", true, func(d draft) {
		pass := d.Passes[0].Plan
		pass.Spans = append(pass.Spans, &wire.Pass_Span{Job: 100, Until: 100 * second, Take: []int32{1, 3}, After: 5})
	}},
	{"wrong size", "asked for", true, func(d draft) { d.entry(2).Job = d.submit("last").Job }},
	{"unknown class", "malformed", true, func(d draft) { d.entry(2).Needs[0].Classes = []int32{2} }},
	{"running job not counted", "is ranked by", true, func(d draft) { d.Passes[1].Plan.Entries[1].Standing[0] = 100 }},
	{"usage invented", "is ranked by", true, func(d draft) { d.Passes[1].Plan.Entries[0].Standing[0] = 100 }},
	{"past usage forgotten", "is ranked by", true, func(d draft) {
		d.Passes[1].At, d.Passes[1].Plan.Entries[1].Standing[0] = 500, 1
	}},
	{"urgent job left out", "left out", true, func(d draft) {
		d.addJob("urgent", "dan", 20, record.Pending, trace.Piece{Cluster: "a", Nodes: 3})
		d.submit("urgent").Priority = 1
	}},
	{"earlier job left out", "left out", true, func(d draft) { d.Cancels[0].Due, d.Cancels[0].Replied = 40, 41 }},
	{"overtakes own job", "earlier job", true, func(d draft) { d.run("one", "a").Start = 300 }},
	{"overtakes higher priority", "higher priority", true, func(d draft) {
		d.addJob("urgent", "dan", 20, record.Pending, trace.Piece{Cluster: "a", Nodes: 2})
		d.submit("urgent").Priority = 1
	}},
}

var answerFlaws = []flaw{
	{"vanishes", "no single order", false, func(d draft) { d.ask("two", 40, record.Missing) }},
	{"seen before it was sent", "no single order", false, func(d draft) { d.ask("last", 1, record.Pending) }},
	{"completed early", "no attempt had completed", false, func(d draft) { d.ask("two", 89, record.Completed) }},
	{"stale pending", "had been running", false, func(d draft) { d.ask("one", 10, record.Pending) }},
	{"stale promise", "had been running", false, func(d draft) { d.ask("w", 120, record.Promised) }},
	{"stale running", "it had ended", false, func(d draft) { d.ask("one", 70, record.Running) }},
	{"goes back to running", "no single order", false, func(d draft) { d.ask("two", 91, record.Completed); d.ask("two", 92, record.Running) }},
	{"goes back to promised", "no single order", false, func(d draft) { d.ask("w", 101, record.Running); d.ask("w", 102, record.Promised) }},
	{"running early", "had not started", false, func(d draft) { d.ask("two", 20, record.Running) }},
	{"pending after cancel", "no single order", false, func(d draft) { d.ask("gone", 11, record.Pending) }},
	{"cancelled before cancel", "no single order", false, func(d draft) { d.ask("gone", 5, record.Cancelled) }},
	{"parent guesses in a partition", "it had ended", false, func(d draft) {
		d.fault(160, trace.Isolate, "b", trace.WholeCluster, 100)
		d.ask("w", 200, record.Running)
	}},
	{"nonsense", "no such state", false, func(d draft) { d.ask("last", 50, "asleep") }},
	{"short listing", "at least 2", true, func(d draft) { d.Queries[len(d.Queries)-1].Listed = new(1) }},
}

func TestEachFlawIsCaught(t *testing.T) {
	for promise, flaws := range [][]flaw{startFlaws, nodeFlaws, durabilityFlaws, orderFlaws, answerFlaws} {
		for _, f := range flaws {
			t.Run(fmt.Sprint(promise+1, " ", f.name), func(t *testing.T) {
				d := good()
				f.spoil(d)
				check := func() {
					report := Check(d.Record)
					if found := strings.Join(report.Promises[promise].Examples, "\n"); report.OK() || !strings.Contains(found, f.want) {
						t.Errorf("want a violation that mentions %q, got:\n%v", f.want, report)
					}
				}
				check()
				if !f.optional {
					d.strip()
					check()
				}
			})
		}
	}
}

func TestWhatThePromisesAllowPasses(t *testing.T) {
	for name, change := range map[string]func(d draft){
		"nothing amiss":      func(draft) {},
		"only required keys": draft.strip,
		"a resume, and a window that is over": func(d draft) {
			d.keepUp(30, trace.Upkeep{Drain: "a2"}, 0)
			d.keepUp(40, trace.Upkeep{Resume: "a2"}, 0)
			d.keepUp(80, trace.Upkeep{Maintenance: "b2"}, 89)
		},
		"any order of lines": func(d draft) { slices.Reverse(d.Runs); slices.Reverse(d.Promises); slices.Reverse(d.Queries) },
		"lone piece killed in time": func(d draft) {
			startAlone(d, 125)
			d.fault(99, trace.Kill, "b", trace.WholeCluster, 60)
		},
		"hold waits for its scheduler": func(d draft) {
			d.Holds[1].Released = new(99.0)
			d.fault(60, trace.Pause, "b", trace.AllReplicas, 35)
		},
		"partner cannot be told": func(d draft) {
			d.forget("w")
			d.end("w", "b", 120, record.NodeFailure)
			d.end("w", "a", 180, record.KilledAlone)
			d.fault(110, trace.Isolate, "a", trace.WholeCluster, 69)
		},
		"result dies with its agent": func(d draft) {
			d.addRun("one", 2, "a[1-2]", 300, 350, record.Completed)
			d.fault(50, trace.Kill, "a", trace.OneAgent, 10)
		},
		"lost submission": func(d draft) { d.submit("last").Answer, d.final("last").State = record.Unknown, record.Missing },
		"unanswered cancel takes effect": func(d draft) {
			d.Cancels[0].Answer = record.Unknown
			d.ask("gone", 30, record.Pending)
		},
		"backlog sent long before it is due": func(d draft) {
			d.submit("one").Sent, d.submit("one").Due = new(0.0), 40
		},
		"slow answer": func(d draft) {
			d.Queries = append(d.Queries, record.Query{ID: "two", Due: 40, Replied: 500, Answer: record.OK, State: record.Pending})
		},
		"shorter job backfills": func(d draft) {
			d.unstart("one", "a")
			d.cancel("one", 95)
			d.submit("two").Limit, d.Passes = 50, nil
		},
		"later begin": func(d draft) { d.unstart("one", "a"); d.submit("one").Begin, d.Passes = new(2000.0), nil },
	} {
		d := good()
		change(d)
		if report := Check(d.Record); !report.OK() {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestSaysWhatItCouldNotCheck(t *testing.T) {
	d := good()
	if text := Check(d.Record).String(); strings.Contains(text, "not checked") || strings.Contains(text, "untested") {
		t.Errorf("a whole record was not wholly checked:\n%s", text)
	}
	d.strip()
	if v := Check(d.Record).Promises[3]; v.Checked != 0 || len(v.Unchecked) != 3 {
		t.Errorf("promise 4 without samples or jobs' sizes: %+v", v)
	}
}

// missAgain misses the move to 100, and then the start that is promised at 104. The first promise was for 200.
func missAgain(start float64, faults ...record.Fault) func(draft) {
	return func(d draft) {
		d.unstart("w", "a", "b")
		d.Faults = faults
		d.Promises = append(d.Promises, record.Promise{ID: "w", Attempt: 2, Revision: 1, At: 104, Start: start})
		for _, hold := range d.Holds[:2] {
			hold.Attempt, hold.Placed, hold.Released = 2, 103.9, new(start+4)
			d.Holds = append(d.Holds, hold)
		}
	}
}

func TestAppointments(t *testing.T) {
	miss := func(d draft) { d.unstart("w", "a", "b") }
	lost := func(nodes string, at, until float64) record.Fault {
		return record.Fault{At: at, NodeDown: nodes, For: until - at}
	}
	onlyTheMove := Appointments{Broken: 2, ByNodeFailure: 1, Unexplained: 1}
	for name, c := range map[string]struct {
		change func(d draft)
		want   Appointments
		ok     bool
	}{
		"kept":   {func(draft) {}, Appointments{Kept: 1}, true},
		"missed": {miss, Appointments{Broken: 1, Unexplained: 1}, false},
		"moved later": {
			func(d draft) { d.Promises[0].Start, d.submit("w").Start = 70, new(70.0) },
			Appointments{Kept: 1, Broken: 1, Unexplained: 1}, false,
		},
		"decided on a hold that was never saved": {func(d draft) {
			d.Promises = append(d.Promises, record.Promise{ID: "w", Attempt: 0, Revision: 1, At: 5.01, Start: 300})
		}, Appointments{Kept: 1}, true},
		"shown on a hold that was never saved": {func(d draft) {
			miss(d)
			d.Holds, d.Promises = d.Holds[:1], d.Promises[:1]
		}, Appointments{}, false},
		"moved to a hold that was never saved": {func(d draft) { miss(d); d.Holds = d.Holds[:3] }, Appointments{Broken: 1, Unexplained: 1}, false},
		"cancelled": {func(d draft) {
			miss(d)
			d.final("w").State = record.Cancelled
			d.Cancels = append(d.Cancels, record.Cancel{ID: "w", Due: 99, Replied: 99.1, Answer: record.OK})
		}, Appointments{}, true},
		"outranked": {func(d draft) { miss(d); d.submit("last").Priority, d.Passes = 1, nil }, Appointments{Broken: 1, ByPriority: 1}, true},
		"node lost": {
			func(d draft) { miss(d); d.Faults = []record.Fault{{At: 90, NodeDown: "b[1-7]", For: 60}} },
			Appointments{Broken: 1, ByNodeFailure: 1}, true,
		},
		"outranked by a job that was already running": {func(d draft) {
			miss(d)
			d.submit("one").Priority, d.Passes = 1, nil
		}, Appointments{Broken: 1, Unexplained: 1}, false},
		"node lost before the promise": {
			func(d draft) { miss(d); d.Faults = []record.Fault{{At: 30, NodeDown: "b[1-7]", For: 600}} },
			Appointments{Broken: 1, Unexplained: 1}, false,
		},
		"node lost afterwards": {
			func(d draft) { miss(d); d.Faults = []record.Fault{{At: 200, NodeDown: "b[1-7]", For: 60}} },
			Appointments{Broken: 1, Unexplained: 1}, false,
		},
		"gone back to, with the nodes still lost":  {missAgain(200, lost("b[1-7]", 90, 300)), Appointments{Broken: 2, ByNodeFailure: 2}, true},
		"gone back to, with the nodes back":        {missAgain(200, lost("b[1-7]", 90, 150)), onlyTheMove, false},
		"another start, with the nodes still lost": {missAgain(210, lost("b[1-7]", 90, 300)), onlyTheMove, false},
		"gone back to, and missed for no cause":    {missAgain(200), Appointments{Broken: 2, Unexplained: 2}, false},
		"gone back to, with nodes lost before the first promise": {
			missAgain(200, lost("a8", 0, 300)), Appointments{Broken: 2, Unexplained: 2}, false,
		},
		"gone back to after an outage": {
			missAgain(200, record.Fault{At: 66, Fault: trace.Kill, Target: "b", Who: trace.AllReplicas, For: 30}),
			Appointments{Broken: 2, ByFault: 1, Unexplained: 1}, false,
		},
		"gone back to after a silence": {
			missAgain(200, record.Fault{At: 90, Fault: trace.Pause, Target: "b", Who: trace.OneAgent, For: 3}),
			Appointments{Broken: 2, ByFault: 1, Unexplained: 1}, false,
		},
		"outage":               {func(d draft) { miss(d); d.fault(99, trace.Kill, "b", trace.AllReplicas, 9) }, Appointments{Broken: 1, ByFault: 1}, true},
		"outage that was over": {func(d draft) { miss(d); d.fault(90, trace.Kill, "b", trace.AllReplicas, 7) }, Appointments{Broken: 1, Unexplained: 1}, false},
		"one leader":           {func(d draft) { miss(d); d.fault(99, trace.Kill, "b", trace.Leader, 9) }, Appointments{Broken: 1, Unexplained: 1}, false},
		"short silence":        {func(d draft) { miss(d); d.fault(70, trace.Pause, "b", trace.OneAgent, 6) }, Appointments{Broken: 1, Unexplained: 1}, false},
		"long silence":         {func(d draft) { miss(d); d.fault(70, trace.Pause, "b", trace.OneAgent, 10) }, Appointments{Broken: 1, ByFault: 1}, true},
		"no priorities":        {func(d draft) { miss(d); d.strip() }, Appointments{Broken: 1, Unjudged: 1}, true},
	} {
		d := good()
		c.change(d)
		report := Check(d.Record)
		got := report.Appointments
		got.Examples = nil
		if fmt.Sprint(got) != fmt.Sprint(c.want) || report.OK() != c.ok {
			t.Errorf("%s: want %+v and OK = %v, got:\n%v", name, c.want, c.ok, report)
		}
	}
}

// Searching every order of these overlapping answers would never end.
func TestWrongAnswerInAStatusStormIsFound(t *testing.T) {
	d := good()
	for i := range 3000 {
		state := []string{record.Pending, record.Running, record.Completed}[i%3]
		d.Queries = append(d.Queries, record.Query{ID: "two", Due: 2 + float64(i)/100, Replied: 200, Answer: record.OK, State: state})
	}
	if report := Check(d.Record); !report.OK() {
		t.Fatal(report)
	}
	d.ask("two", 300, record.Missing)
	if report := Check(d.Record); report.Promises[4].Violations != 1 {
		t.Fatal(report)
	}
}

func TestFailedNodesExcuseNoStartThatHadEnoughLeft(t *testing.T) {
	for name, lost := range map[string]record.Fault{
		"it did not need them":   {At: 90, NodeDown: "b[1-6]", For: 60},
		"they were back in time": {At: 70, NodeDown: "b[1-7]", For: 10},
	} {
		d := good()
		d.unstart("w", "a", "b")
		d.Faults = []record.Fault{lost}
		if got := Check(d.Record).Appointments; got.Unexplained != 1 {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func (d draft) spareAsStandIn() {
	e := d.Passes[1].Plan.Entries[1]
	e.NotBefore, e.Spared = e.Start, true
}
