package audit

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

const second = int64(1e9)

// A draft is a record that a test is about to spoil.
type draft struct{ *record.Record }

// good returns a record that keeps every promise. On cluster a, "one" and "two"
// run in turn, "gone" is cancelled in the queue, "stopped" is cancelled as it
// runs and "last" is not to begin yet. Workflow "w" is promised 200, is moved to 100,
// and runs on a and b until 180.
func good() draft {
	d := draft{&record.Record{
		Site: &record.Site{HalfLife: 86400, Clusters: []record.Cluster{{Name: "a", Names: "a[1-8]"}, {Name: "b", Names: "b[1-8]"}}},
		Stop: &record.Stop{At: 1000, Closed: 1001},
	}}
	d.addJob("one", "ann", 0, record.Completed, trace.Piece{Cluster: "a", Nodes: 2})
	d.addJob("two", "ann", 1, record.Completed, trace.Piece{Cluster: "a", Nodes: 2})
	d.addJob("gone", "bob", 2, record.Cancelled, trace.Piece{Cluster: "a", Nodes: 8})
	d.addJob("stopped", "bob", 3, record.Cancelled, trace.Piece{Cluster: "b", Nodes: 1})
	d.addJob("last", "bob", 4, record.Pending, trace.Piece{Cluster: "a", Nodes: 8})
	d.submit("last").Begin = new(2000.0)
	d.addJob("w", "cat", 5, record.Completed, trace.Piece{Cluster: "a", Nodes: 4}, trace.Piece{Cluster: "b", Nodes: 2})
	d.submit("w").Answer, d.submit("w").Start = record.Promised, new(200.0)
	d.addRun("one", 1, "a[1-2]", 0.1, 50, record.Completed)
	d.addRun("two", 1, "a[1-2]", 50.1, 90, record.Completed)
	d.addRun("stopped", 1, "b8", 3.1, 21, record.Cancelled)
	d.addRun("w", 1, "a[1-4]", 100, 180, record.Completed)
	d.addRun("w", 1, "b[1-2]", 100.2, 180.2, record.Completed)
	d.Cancels = []record.Cancel{
		{ID: "gone", Due: 10, Replied: 10.1, Answer: record.OK},
		{ID: "stopped", Due: 20, Replied: 20.1, Answer: record.OK},
	}
	d.Promises = []record.Promise{
		{ID: "w", Attempt: 1, Revision: 1, At: 5.05, Start: 200},
		{ID: "w", Attempt: 1, Revision: 2, At: 60, Start: 100},
	}
	d.Holds = []record.Hold{
		{ID: "w", Attempt: 1, Revision: 1, Cluster: "a", Count: 4, Placed: 5, Released: new(60.0)},
		{ID: "w", Attempt: 1, Revision: 1, Cluster: "b", Count: 2, Placed: 5, Released: new(60.0)},
		{ID: "w", Attempt: 1, Revision: 2, Cluster: "a", Count: 4, Placed: 59.9, Armed: new(98.0), Nodes: "a[1-4]", Released: new(100.0)},
		{ID: "w", Attempt: 1, Revision: 2, Cluster: "b", Count: 2, Placed: 59.9, Armed: new(98.0), Nodes: "b[1-2]", Released: new(100.2)},
	}
	d.ask("two", 0.5, record.Missing)
	d.ask("two", 30, record.Pending)
	d.ask("two", 60, record.Running)
	d.ask("two", 95, record.Completed)
	d.ask("w", 70, record.Promised)
	d.ask("w", 150, record.Running)
	d.Queries = append(d.Queries, record.Query{User: "ann", Due: 30, Replied: 30.1, Answer: record.OK, Listed: new(2)})
	d.Passes = []record.Pass{{Cluster: "a", At: 7, Plan: goodPass()}, {Cluster: "a", At: 30, Plan: queuePass()}}
	return d
}

// goodPass has 4 of 8 nodes busy until 100. A wide job waits for them, a short
// one backfills, and a long one that would fit now must wait behind the wide one.
func goodPass() *wire.Pass {
	pass := &wire.Pass{
		Capacity: []int32{5, 3},
		Spans:    []*wire.Pass_Span{{Until: 100 * second, Take: []int32{4, 0}}},
		Entries: []*wire.Pass_Entry{
			entry(100, []string{"lab", "ann"}, []float64{0, 0}, 8, 50, 100),
			entry(101, []string{"ops", "bob"}, []float64{10, 10}, 2, 200, 150),
			entry(102, []string{"lab", "cat"}, []float64{400, 5}, 2, 100, 0),
			entry(103, []string{"ops", "bob"}, []float64{410, 410}, 9, 10, 1),
			entry(104, []string{"ops", "bob"}, []float64{500, 500}, 2, 101, 1),
		},
	}
	pass.Entries[3].Start, pass.Entries[4].Start = noStart, skipped
	return pass
}

// queuePass plans the record's own queue while "one" runs: "last", and then "two".
func queuePass() *wire.Pass {
	return &wire.Pass{
		Capacity: []int32{5, 3},
		Spans:    []*wire.Pass_Span{{Until: 75 * second, Take: []int32{2, 0}}},
		Entries: []*wire.Pass_Entry{
			entry(5, []string{"bob"}, []float64{0}, 8, 105, 75),
			entry(2, []string{"ann"}, []float64{200}, 2, 105, 180),
		},
	}
}

func entry(job uint64, owner []string, standing []float64, nodes int32, length, start int64) *wire.Pass_Entry {
	return &wire.Pass_Entry{
		Job: job, Owner: owner, Standing: standing, Submitted: int64(job), Length: length * second,
		Needs: []*wire.Pass_Need{{Nodes: nodes, Classes: []int32{0, 1}}}, Start: start * second, Started: start == 0,
	}
}

func (d draft) addJob(id, user string, at float64, final string, pieces ...trace.Piece) {
	d.Submits = append(d.Submits, record.Submit{
		ID: id, Due: at, Replied: at + 0.1, Answer: record.Queued,
		Job: uint64(len(d.Submits) + 1), User: user, Limit: 100, Pieces: pieces,
	})
	d.Finals = append(d.Finals, record.Final{ID: id, State: final})
}

func (d draft) addRun(id string, attempt uint32, nodes string, start, end float64, outcome string) {
	d.Runs = append(d.Runs, record.Run{
		ID: id, Attempt: attempt, Cluster: nodes[:1], Nodes: nodes, Start: start, End: &end, Outcome: outcome,
	})
}

func (d draft) ask(id string, at float64, state string) {
	d.Queries = append(d.Queries, record.Query{ID: id, Due: at, Replied: at + 0.1, Answer: record.OK, State: state})
}

func (d draft) cancel(id string, at float64) {
	d.Cancels = append(d.Cancels, record.Cancel{ID: id, Due: at, Replied: at + 0.1, Answer: record.OK})
	d.final(id).State = record.Cancelled
}

func (d draft) fault(at float64, fault, target, who string, length float64) {
	d.Faults = append(d.Faults, record.Fault{At: at, Fault: fault, Target: target, Who: who, For: length})
}

// keepUp gives a window ten seconds.
func (d draft) keepUp(at float64, what trace.Upkeep, begin float64) {
	d.Upkeep = append(d.Upkeep, record.Upkeep{Upkeep: what, Sent: at, Replied: at + 0.1, Answer: record.OK, Begin: &begin, For: 10})
}

func (d draft) submit(id string) *record.Submit {
	return &d.Submits[slices.IndexFunc(d.Submits, func(s record.Submit) bool { return s.ID == id })]
}

func (d draft) final(id string) *record.Final {
	return &d.Finals[slices.IndexFunc(d.Finals, func(f record.Final) bool { return f.ID == id })]
}

func (d draft) run(id, cluster string) *record.Run {
	return &d.Runs[slices.IndexFunc(d.Runs, func(r record.Run) bool { return r.ID == id && r.Cluster == cluster })]
}

func (d draft) end(id, cluster string, at float64, outcome string) {
	d.run(id, cluster).End, d.run(id, cluster).Outcome = &at, outcome
}

// forget removes what clients were told of a job, and leaves it pending.
func (d draft) forget(id string) {
	d.Queries = slices.DeleteFunc(d.Queries, func(q record.Query) bool { return q.ID == id })
	d.final(id).State = record.Pending
}

// unstart removes a job's runs on the clusters, and leaves it pending.
func (d draft) unstart(id string, clusters ...string) {
	d.Runs = slices.DeleteFunc(d.Runs, func(r record.Run) bool { return r.ID == id && slices.Contains(clusters, r.Cluster) })
	d.forget(id)
}

func (d draft) entry(i int) *wire.Pass_Entry { return d.Passes[0].Plan.Entries[i] }

// strip leaves only the keys that every record must have.
func (d draft) strip() {
	d.Site, d.Passes, d.Stop.Closed = nil, nil, 0
	for i, s := range d.Submits {
		d.Submits[i] = record.Submit{ID: s.ID, Due: s.Due, Replied: s.Replied, Answer: s.Answer, Start: s.Start}
	}
	for i := range d.Queries {
		d.Queries[i].User, d.Queries[i].Listed = "", nil
	}
	for i := range d.Promises {
		d.Promises[i].Revision = 0
	}
	for i := range d.Holds {
		d.Holds[i].Revision = 0
	}
}
