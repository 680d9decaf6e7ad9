package audit

import (
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// struckAt300 has a workflow run on a1 and b1 from 0. The machine of a1 fails at 300, the attempt
// is given up at 425, and the next runs from 1020.
func struckAt300(how string, length float64) draft {
	d := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 3000}}}
	d.addJob("w", "ann", -1, record.Completed, trace.Piece{Cluster: "a", Nodes: 1}, trace.Piece{Cluster: "b", Nodes: 1})
	d.submit("w").Answer, d.submit("w").Limit = record.Waiting, 9000
	d.Promises = []record.Promise{{ID: "w", Attempt: 1}, {ID: "w", Attempt: 2, At: 900, Start: 1020}}
	d.addRun("w", 1, "a1", 0, 300, record.NodeFailure)
	d.addRun("w", 1, "b1", 0, 425, record.KilledAlone)
	d.addRun("w", 2, "a2", 1020, 2000, record.Completed)
	d.addRun("w", 2, "b1", 1020, 2000, record.Completed)
	d.Faults = []record.Fault{{At: 300, NodeDown: "a1", Nodes: "a1", How: how, For: length}}
	return d
}

func (d draft) rerunAt(at float64) {
	d.Promises[1].Start, d.Runs[2].Start, d.Runs[3].Start = at, at, at
}

// An empty want means that the record must pass.
func TestWhatASilentMachineMayCost(t *testing.T) {
	firstEnds := func(a, b float64, outcome string) func(draft) {
		return func(d draft) { d.end("w", "a", a, outcome); d.end("w", "b", b, outcome) }
	}
	for name, c := range map[string]struct {
		how    string
		length float64
		want   string
		change func(draft)
	}{
		"a death":           {trace.Die, 9000, "", func(draft) {}},
		"a partner runs on": {trace.Die, 9000, "a partner ran until", func(d draft) { d.end("w", "b", 451, record.KilledAlone) }},
		"a late rerun":      {trace.Die, 9000, "had not run again", func(d draft) { d.rerunAt(1201) }},
		"a partner runs on after a failure that another node tells of": {trace.Isolate, 9000, "a partner ran until", func(d draft) {
			d.submit("w").NoRequeue, d.submit("w").Pieces[0].Nodes, d.Runs[0].Nodes, d.Runs[0].Count = true, 2, "a[1,3]", 2
			d.end("w", "a", 310, record.Failed)
			d.end("w", "b", 900, record.KilledAlone)
		}},
		"a late rerun with no room": {trace.Die, 9000, "", func(d draft) {
			d.rerunAt(1201)
			d.Faults = append(d.Faults, record.Fault{NodeDown: "b[1-8]", At: -9, For: 1210})
		}},
		"unknown":                   {trace.Die, 9000, "", func(d draft) { d.ask("w", 306, record.Unknown) }},
		"running for 5 s":           {trace.Die, 9000, "", func(d draft) { d.ask("w", 304.9, record.Running) }},
		"running for longer":        {trace.Die, 9000, "silent since", func(d draft) { d.ask("w", 305.1, record.Running) }},
		"pending too soon":          {trace.Isolate, 200, "had been running", func(d draft) { firstEnds(500, 425, record.KilledAlone)(d); d.ask("w", 400, record.Pending) }},
		"a long cut":                {trace.Isolate, 200, "", firstEnds(500, 425, record.KilledAlone)},
		"a partner outlasts it":     {trace.Isolate, 200, "fall silent", firstEnds(500, 500, record.KilledAlone)},
		"a short cut":               {trace.Isolate, 100, "no node had failed", firstEnds(400, 400, record.KilledAlone)},
		"completed in a short cut":  {trace.Isolate, 100, "ran again", firstEnds(310, 310, record.Completed)},
		"completed in a long cut":   {trace.Isolate, 200, "", firstEnds(310, 310, record.Completed)},
		"no fence":                  {trace.Isolate, 900, "while attempt 1 ran", firstEnds(1200, 425, record.KilledAlone)},
		"stopped as it wakes":       {trace.Pause, 900, "", firstEnds(1200.9, 425, record.KilledAlone)},
		"not stopped as it wakes":   {trace.Pause, 900, "while attempt 1 ran", firstEnds(1201.1, 425, record.KilledAlone)},
		"frozen at the fence":       {trace.Isolate, 900, "", frozenAt(930, nil)},
		"frozen at the short fence": {trace.Isolate, 900, "", frozenAt(420, nil)},
		"frozen too soon":           {trace.Isolate, 900, "was frozen", frozenAt(410, nil)},
		"frozen too soon for no_requeue": {trace.Isolate, 900, "was frozen", func(d draft) {
			frozenAt(800, nil)(d)
			d.submit("w").NoRequeue = true
		}},
		"frozen in an outage beside one dead machine":  {trace.Die, 900, "was frozen", frozenInAnOutage("a8")},
		"frozen in an outage beside two dead machines": {trace.Die, 900, "", frozenInAnOutage("a[7-8]")},
		"thawed beside the next one":                   {trace.Isolate, 900, "while attempt 1 ran", frozenAt(930, new(1200.0))},
	} {
		d := struckAt300(c.how, c.length)
		c.change(d)
		if report := Check(d.Record); report.OK() != (c.want == "") || !strings.Contains(report.String(), c.want) {
			t.Errorf("%s: want %q, got\n%v", name, c.want, report)
		}
	}
}

func TestPartnersRunOnOnlyIfTheSilentPieceWasCancelledInTime(t *testing.T) {
	for story, c := range map[string]struct {
		piece  int
		at     float64
		answer string
		blamed bool
	}{
		"its cancel":              {0, 310, record.OK, false},
		"a cancel that's refused": {0, 310, record.Refused, true},
		"a cancel that is late":   {0, 460, record.OK, true},
		"one before its start":    {0, -1, record.OK, true},
		"the partner's cancel":    {1, 310, record.Unknown, true},
	} {
		d := struckAt300(trace.Isolate, 200)
		d.end("w", "a", 500, record.KilledAlone)
		d.end("w", "b", 500, record.KilledAlone)
		d.Runs[0].Piece, d.Runs[1].Piece = new(0), new(1)
		d.Cancels = []record.Cancel{{ID: "w", Piece: &c.piece, Due: c.at, Replied: c.at, Answer: c.answer}}
		if report := Check(d.Record); strings.Contains(report.String(), "fall silent") != c.blamed {
			t.Errorf("after %s: got\n%v", story, report)
		}
	}
}

func TestALostBookingMayFailOnlyIfItHadNoRoomInItsBookedTime(t *testing.T) {
	for roomFrom, blamed := range map[float64]bool{500: true, 900: false} {
		d := struckAt300(trace.Die, 9000)
		d.submit("w").Book, d.submit("w").Begin, d.submit("w").Limit = true, new(0.0), 800
		d.Runs, d.Promises, d.Finals[0].State, d.Stop.Closed = d.Runs[:2], d.Promises[:1], record.Failed, 3001
		d.Holds = []record.Hold{{ID: "w", Attempt: 1, Cluster: "a", Armed: new(0.0), Released: new(0.0)}}
		d.Faults = append(d.Faults, record.Fault{NodeDown: "a[2-8]", Nodes: "a[2-8]", At: 0, For: roomFrom})
		if v := Check(d.Record).Recovery; v.OK() == blamed {
			t.Errorf("with room from %v: got %+v", roomFrom, v)
		}
	}
}

func TestAFrozenRunThatHadItsWholeLimitWasNotCutShort(t *testing.T) {
	j := &job{submit: &record.Submit{Limit: 1000}}
	for end, want := range map[float64]bool{900: false, 1000: true, 1099: true, 1100: false} {
		if j.cutShort(&record.Run{End: &end, Frozen: []record.Freeze{{From: 700, Until: new(800.0)}}}) != want {
			t.Errorf("of an end at %v s, it does not say %v", end, want)
		}
	}
	if j.cutShort(&record.Run{End: new(999.0)}) {
		t.Error("a run that was never frozen may be lost just before its limit")
	}
}

func frozenAt(from float64, until *float64) func(draft) {
	return func(d draft) {
		d.end("w", "a", 1201, record.KilledAlone)
		d.Runs[0].Frozen = []record.Freeze{{From: from, Until: until}}
	}
}

func TestAnOutageIsNoCauseToGiveUpAJob(t *testing.T) {
	outage := func(length float64) func(draft) {
		return func(d draft) { d.fault(300, trace.Kill, "a", trace.AllReplicas, length) }
	}
	for name, c := range map[string]struct {
		blamed bool
		end    float64
		strike func(draft)
	}{
		"a long outage":  {true, 1000, outage(690)},
		"a long silence": {false, 500, func(d draft) { d.Faults = []record.Fault{{At: 300, NodeDown: "a1", How: trace.Isolate, For: 200}} }},
		"an outage and then a short silence": {true, 500, func(d draft) {
			outage(190)(d)
			d.Faults = append(d.Faults, record.Fault{At: 490, NodeDown: "a1", How: trace.Isolate, For: 10})
		}},
	} {
		d := draft{&record.Record{Site: good().Site, Stop: &record.Stop{At: 3000}}}
		d.addJob("j", "ann", -1, record.Completed, trace.Piece{Cluster: "a", Nodes: 1})
		d.submit("j").Limit = 9000
		d.addRun("j", 1, "a1", 0, c.end, record.NodeFailure)
		d.addRun("j", 2, "a2", 1020, 2000, record.Completed)
		c.strike(d)
		if v := Check(d.Record).Recovery; v.OK() == c.blamed {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}

// "w" moves from 200 to 100 as the parent's leader is killed, and starts at 100.
func TestTheOldHoldsOfAnInterruptedMoveGoOnceItHasStarted(t *testing.T) {
	for released, blamed := range map[float64]bool{129: false, 190: true} {
		d := good()
		d.fault(d.Promises[1].At, trace.Kill, trace.Parent, trace.Leader, 1)
		for i := range d.Holds {
			if hold := &d.Holds[i]; hold.Revision == d.Promises[0].Revision {
				hold.Committed, hold.Released = &hold.Placed, &released
			}
		}
		if v := Check(d.Record).Promises[0]; v.OK() == blamed {
			t.Errorf("released at %v: got %+v", released, v)
		}
	}
}

// "two" overtakes "early" at 50.1.
func TestOnlyARecentFailoverExcusesOvertaking(t *testing.T) {
	for at, blamed := range map[float64]bool{5: true, 45: false} {
		d := good()
		passed(1, func(draft, *record.Submit) {})(d)
		d.fault(at, trace.Kill, "a", trace.Leader, 1)
		if v := Check(d.Record).Promises[3]; v.OK() == blamed {
			t.Errorf("at %v: got %+v", at, v)
		}
	}
}

// "w" moves at 77 from 200 to 100, and starts only at 200.
func TestAFailoverWellBeforeANearStartLeavesItBinding(t *testing.T) {
	for at, blamed := range map[float64]bool{80: true, 96: false} {
		d := good()
		d.Promises[1].At = 77
		for i := range d.Holds {
			d.Holds[i].Committed = &d.Holds[i].Placed
		}
		d.unstart("w", "a", "b")
		d.Promises = append(d.Promises, record.Promise{ID: "w", Attempt: 2, Revision: 1, At: 106, Start: 200})
		for _, hold := range d.Holds[:2] {
			hold.Attempt = 2
			d.Holds = append(d.Holds, hold)
		}
		d.addRun("w", 2, "a[1-4]", 200, 280, record.Completed)
		d.addRun("w", 2, "b[1-2]", 200, 280, record.Completed)
		d.fault(at, trace.Kill, trace.Parent, trace.Leader, 1)
		if count := Check(d.Record).Appointments; count.OK() == blamed {
			t.Errorf("at %v: got %+v", at, count)
		}
	}
}

// The machine is cut off for good, its partner fails, and the job is held at 430 unless the case says otherwise.
func TestWhatMayBecomeOfAJobThatIsNotToBeRequeued(t *testing.T) {
	update := func(d draft, at float64, u record.Update) {
		u.ID, u.Due, u.Sent, u.Replied, u.Answer = "w", at, at, at+1, record.OK
		d.Updates = append(d.Updates, u)
	}
	endsAs := func(d draft, state string) {
		d.Runs, d.Promises, d.Finals[0].State = d.Runs[:2], d.Promises[:1], state
	}
	settle := func(d draft, state string) { update(d, 500, record.Update{Settle: state}) }
	for name, c := range map[string]struct {
		want   string
		change func(draft)
	}{
		"it runs again":           {"not to be requeued", func(draft) {}},
		"it is released":          {"", func(d draft) { update(d, 500, record.Update{Held: new(false), Rerun: true}) }},
		"by a plain release":      {"not to be requeued", func(d draft) { update(d, 500, record.Update{Held: new(false)}) }},
		"a release came too soon": {"not to be requeued", func(d draft) { update(d, 400, record.Update{Held: new(false), Rerun: true}) }},
		"its hold is lifted":      {"released by its scheduler", func(d draft) { d.Halts = append(d.Halts, record.Halt{ID: "w", At: 500, Lifted: true}) }},
		"it fails":                {"had been silent", func(d draft) { endsAs(d, record.Failed) }},
		"it is settled as failed": {"", func(d draft) { endsAs(d, record.Failed); settle(d, record.Failed) }},
		"or as completed":         {"", func(d draft) { endsAs(d, record.Completed); settle(d, record.Completed) }},
		"it ends the other way":   {"no attempt had completed", func(d draft) { endsAs(d, record.Completed); settle(d, record.Failed) }},
		"its silence stops it":    {"silent for long", func(d draft) { d.Faults = d.Faults[:1] }},
		"it is settled unheard":   {"", func(d draft) { endsAs(d, record.Failed); settle(d, record.Failed); d.Halts = nil }},
		"and could be requeued": {"had not held it", func(d draft) {
			endsAs(d, record.Failed)
			settle(d, record.Failed)
			d.Halts, d.submit("w").NoRequeue = nil, false
		}},
		"after its machine is back": {"had not held it", func(d draft) {
			endsAs(d, record.Failed)
			settle(d, record.Failed)
			d.Halts, d.Faults[0].For = nil, 150
		}},
		"before the node timeout": {"had not held it", func(d draft) {
			endsAs(d, record.Failed)
			update(d, 400, record.Update{Settle: record.Failed})
			d.Halts = nil
		}},
	} {
		d := struckAt300(trace.Isolate, 9000)
		d.end("w", "a", 900, record.KilledAlone)
		d.Faults = append(d.Faults, record.Fault{At: 425, NodeDown: "b1", Nodes: "b1", For: 1})
		d.submit("w").NoRequeue, d.Halts, d.Stop.Closed = true, []record.Halt{{ID: "w", At: 430}}, 3001
		c.change(d)
		if report := Check(d.Record); report.OK() != (c.want == "") || !strings.Contains(report.String(), c.want) {
			t.Errorf("%s: want %q, got\n%v", name, c.want, report)
		}
	}
}

// frozenInAnOutage has the workflow lose no node, and be frozen from 500 until its cluster's schedulers return.
func frozenInAnOutage(dead string) func(draft) {
	return func(d draft) {
		d.Promises, d.Runs = d.Promises[:1], d.Runs[:2]
		d.end("w", "a", 2000, record.Completed)
		d.end("w", "b", 2000, record.Completed)
		d.Runs[0].Frozen = []record.Freeze{{From: 500, Until: new(700.0)}}
		d.Faults[0].NodeDown, d.Faults[0].Nodes = dead, dead
		d.Faults = append(d.Faults, record.Fault{At: 300, Fault: trace.Kill, Target: "a", Who: trace.AllReplicas, For: 400})
	}
}
