package audit

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// toldLate has "w" urgent. It misses its start at 100, since a victim that should have been told by 78 was at 90.
func toldLate() draft {
	d := good()
	d.submit("w").Urgent = true
	d.unstart("w", "a", "b")
	d.Holds, d.Promises = d.Holds[2:], d.Promises[1:]
	for i := range d.Holds {
		d.Holds[i].Committed, d.Holds[i].From = new(d.Holds[i].Placed+0.1), 98
	}
	d.addJob("victim", "dan", 6, record.Pending, trace.Piece{Cluster: "a", Nodes: 6})
	d.submit("victim").Preemptible, d.submit("victim").Grace = true, new(20.0)
	d.addRun("victim", 1, "a[3-8]", 20, 110, record.Preempted)
	d.run("victim", "a").Told = new(90.0)
	return d
}

func TestALateEvictionIsExcusedOnlyByAnOutageThatKeptTheOrderBack(t *testing.T) {
	type fault struct {
		at, length        float64
		kind, target, who string
	}
	for name, c := range map[string]struct {
		fault
		excused bool
	}{
		"its cluster was down all along":       {fault{77, 12, trace.Pause, "a", trace.AllReplicas}, true},
		"only long after the order was due":    {fault{87, 2, trace.Pause, "a", trace.AllReplicas}, false},
		"it lost a leader":                     {fault{86, 10, trace.Kill, "a", trace.Leader}, false},
		"it was cut off, but had leave":        {fault{77, 12, trace.Isolate, "a", trace.WholeCluster}, false},
		"the parent was down, and had let it":  {fault{77, 12, trace.Pause, trace.Parent, trace.AllReplicas}, false},
		"a partner was down before its commit": {fault{77, 12, trace.Pause, "b", trace.AllReplicas}, true},
	} {
		d := toldLate()
		if d.fault(c.at, c.kind, c.target, c.who, c.length); c.target == "b" {
			d.Holds[1].Committed = new(89.5)
		}
		if got := Check(d.Record).Appointments; got.Broken != 1 || (got.Unexplained == 0) != c.excused {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestOnlyALostLeaderMayHideACommit(t *testing.T) {
	kill := func(who string) func(draft) { return func(d draft) { d.fault(60, trace.Kill, "b", who, 10) } }
	verdicts{"no fault": {true, func(draft) {}}, "a follower": {true, kill(trace.Follower)}, "the leader": {false, kill(trace.Leader)}}.check(t, func() draft {
		d := toldLate()
		d.Holds[1].Committed = nil
		return d
	}, "had all its holds committed")
}
