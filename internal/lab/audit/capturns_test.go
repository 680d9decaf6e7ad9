package audit

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// inOneAccount puts all jobs under one cap.
func (d draft) inOneAccount(nodes int) draft {
	d.Site.HalfLife = 86400
	for i := range d.Submits {
		s := &d.Submits[i]
		s.Caps, s.ChargedTo, s.Shares = map[string]int{"lab": nodes}, "lab", 1
	}
	return d
}

func TestUsersTakeTurnsUnderACapByFairShare(t *testing.T) {
	// Bob has had 10 s and Ann 980 s, when her older job starts before his.
	byAge := func() draft {
		d, one := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 1100}}}, trace.Piece{Cluster: "a", Nodes: 1}
		d.addJob("brief", "bob", 0, record.Completed, one)
		d.addJob("first", "ann", 1, record.Completed, one)
		d.addJob("low", "ann", 2, record.Running, one)
		d.addJob("high", "bob", 50, record.Pending, one)
		d.submit("brief").Limit, d.submit("first").Limit, d.submit("low").Limit, d.submit("high").Limit = 20, 1000, 1000, 1000
		d.Runs = []record.Run{
			{ID: "brief", Attempt: 1, Cluster: "a", Nodes: "a1", Start: 1, End: new(11.0), Outcome: record.Completed},
			{ID: "first", Attempt: 1, Cluster: "a", Nodes: "a1", Start: 20, End: new(1000.0), Outcome: record.Completed},
			{ID: "low", Attempt: 1, Cluster: "a", Nodes: "a1", Start: 1000.1, Outcome: record.Running},
		}
		return d.inOneAccount(1)
	}
	verdicts{
		"as it is":             {true, func(draft) {}},
		"she has more shares":  {false, func(d draft) { d.submit("low").Shares = 100 }},
		"she has the priority": {false, func(d draft) { d.submit("low").Priority = 1 }},
		"he has the priority, long after an outage": {true, func(d draft) {
			d.submit("high").Priority = 1
			d.Faults = []record.Fault{{At: 100, For: 10, Fault: trace.Kill, Target: "a", Who: trace.AllReplicas}}
		}},
		"an outage may have lost his start": {false, func(d draft) {
			d.submit("high").Priority = 1
			d.Faults = []record.Fault{{At: 990, For: 10, Fault: trace.Kill, Target: "a", Who: trace.AllReplicas}}
		}},
		"his is longer": {false, func(d draft) { d.submit("high").Limit = 2000 }},
	}.check(t, byAge, `"high" had the turn`)
}

func TestALaterJobOfAnotherUserDoesNotExcuseADelayUnderACap(t *testing.T) {
	h := newHistory(func() *record.Record {
		d := overtaken().inOneAccount(9)
		d.submit("high").Priority = 0
		return d.Record
	}())
	if from := h.byID["high"].uncapped; from > 0 {
		t.Errorf("it is taken to be capped until %v", from)
	}
}
