package judge

import (
	"io"
	"slices"
	"testing"

	"tutti/check/record"
)

// A forgery is a change to the honest record, with the rule that must catch it.
type forgery struct {
	rule  *rule
	forge func(f *forge)
}

var forgeries = []forgery{
	{nearT, func(f *forge) { f.note(flow).Start = 115.1 }},
	{nearT, func(f *forge) { f.end(flow).History[0].T = 109 }},
	{nearT, func(f *forge) { f.fault(record.Freeze, 109.7, 115.7, "a-agent-1"); f.note(flow).Start = 115.8 }},
	{loneDies, func(f *forge) { f.erase(flow, 1); f.note(flow).Last = 140.1 }},
	{partners, func(f *forge) { f.Notes[3].Exit, f.note(flow).Last = new(3), 142.1 }},
	{partners, func(f *forge) { f.call(record.Cancel, 111, "flow"); f.note(flow).Last = 141.1 }},
	{holdsGo, func(f *forge) {
		f.fault(record.Cut, 200, 240, record.Replicas("a")...).Others = record.Replicas(record.Parent)
		f.call(record.Status, 231, "").Held = 1
	}},
	{idle, func(f *forge) { f.Calls[len(f.Calls)-1].Unfree = 1 }},

	{oneJob, func(f *forge) { f.note(plain).Last = 104.01 }},
	{oneJob, func(f *forge) { f.task("a01", 104.01) }},
	{oneAttempt, func(f *forge) { f.run(plain, 2, 101.5, "a09") }},
	{oneAttempt, func(f *forge) { f.run(plain, 1, 130, "a01") }},
	{notAgain, func(f *forge) { f.run(plain, 2, 130, "a01") }},
	{notAgain, func(f *forge) {
		f.spread()
		_, agent, _ := grouped.Locate("a09")
		f.fault(record.Pause, 101, 400, agent)
		f.run(plain, 2, 450, "a01")
	}},
	{realHold, func(f *forge) { f.see(103, plain, record.Pending).InDoubt = true }},
	{realHold, func(f *forge) {
		f.fault(record.Kill, 90, 110, "a-agent-2")
		f.see(103, plain, record.Pending).InDoubt = true
	}},
	{noRefusal, func(f *forge) {
		release := f.call(record.Release, 90, "in-doubt")
		release.ID, release.Outcome, release.Code = plain, record.Refused, "failed_precondition"
	}},

	{waitsForReady, func(f *forge) { _, model := f.serve(); model.Start = 110.1 }},
	{beginsOnCue, func(f *forge) { _, model := f.serve(); model.Start, model.Last = 116.2, 118 }},
	{servesToEnd, func(f *forge) { service, _ := f.serve(); service.Term = 111.5 }},
	{servesToEnd, func(f *forge) { service, _ := f.serve(); service.Last = 142.1 }},

	{known, func(f *forge) { f.run(9001, 1, 130, "a01") }},
	{survives, func(f *forge) { f.submit("lost", 9001, "a") }},
	{survives, func(f *forge) { f.try("plain").Jobs[0].ID = 9001 }},
	{oneByKey, func(f *forge) { f.finish("plain", 9001, 130, "a01") }},
	{oneByID, func(f *forge) { f.see(101, plain, record.Running).Name = "next" }},
	{noClash, func(f *forge) { f.call(record.Clash, 90, "plain") }},
	{unchanged, func(f *forge) { f.try("plain").Outcome, f.try("plain").Code = record.Refused, "failed_precondition" }},
	{unchanged, func(f *forge) { f.try("plain").Outcome = record.Unavailable }},
	{unchanged, func(f *forge) { f.call(record.Submit, 90, "plain").Outcome = record.Refused }},
	{asOne, func(f *forge) { f.ask("next").CancelledWith = true }},
	{sticks, func(f *forge) { f.call(record.Cancel, 95, "plain"); f.see(96, plain, record.Pending) }},

	{noOvertaking, func(f *forge) { f.ask("next").Priority = 1 }},
	{noOvertaking, func(f *forge) { f.note(plain).Launch = 105 }},
	{firstTime, func(f *forge) { f.end(plain).Submitted = 99 }},
	{inPlace, func(f *forge) { f.ask("plain").Round, f.ask("plain").Place, f.ask("next").Round = 1, 2, 1 }},

	{found, func(f *forge) { f.call(record.Get, 90, "plain").Code = "not_found" }},
	{wholeQueue, func(f *forge) { f.call(record.Queue, 125, "") }},
	{staysOver, func(f *forge) { f.see(103, plain, record.Completed); f.see(104, plain, record.Running) }},
	{staysOver, func(f *forge) { f.see(103, plain, record.Failed) }},
	{wholeNodes, func(f *forge) { f.call(record.Nodes, 90, "").Nodes = record.NodesOf("a")[1:] }},
	{notEarly, func(f *forge) { f.see(101.7, plain, record.Completed) }},
	{reallyQueued, func(f *forge) { f.see(101, plain, record.Pending) }},
	{reallyQueued, func(f *forge) { f.note(flow).Last = 120; f.see(115, flow, record.Waiting) }},
	{reallyRuns, func(f *forge) { f.see(107.1, plain, record.Running) }},
	{reallyRuns, func(f *forge) { f.see(98, plain, record.Running) }},
	{realT, func(f *forge) { f.see(95, flow, record.Promised).T = 108 }},
	{realT, func(f *forge) { f.see(115, flow, record.Promised).T = 110 }},
	{noMinority, func(f *forge) {
		f.fault(record.Pause, 90, 95, "a-replica-1", "a-replica-3")
		f.see(92, plain, record.Pending)
	}},
	{noGuess, func(f *forge) {
		f.fault(record.Cut, 92, 100, record.Replicas("b")...).Others = record.Replicas(record.Parent)
		f.see(98, flow, record.Promised).T = 110
	}},
	{settled, func(f *forge) {
		f.fault(record.Kill, 110, 200, "a-agent-1")
		call := f.call(record.Get, 141, "flow")
		call.ID, call.Outcome = flow, record.Unavailable
	}},
	{trueEnd, func(f *forge) { f.Notes[3].Exit = new(3) }},
	{trueEnd, func(f *forge) { f.end(plain).State = record.Failed }},
	{trueEnd, func(f *forge) { f.end(plain).State, f.ask("plain").NoRequeue = record.Failed, true }},
	{trueEnd, func(f *forge) { f.end(plain).State = record.Timeout }},
	{trueEnd, func(f *forge) {
		f.end(next).State, f.ask("next").After, f.ask("next").AfterKind = record.Cancelled, "plain", "ok"
	}},

	{kept, (*forge).missStart},
	{kept, func(f *forge) { f.end(flow).History = []record.Event{{At: 91, T: 100}, {At: 95, T: 110}} }},
	{kept, func(f *forge) {
		f.end(flow).History = []record.Event{{At: 91, T: 300}, {At: 95}, {At: 96, T: 110}}
		f.call(record.Cancel, 111, "flow")
	}},
	{kept, func(f *forge) { f.missStart(); f.upkeep(record.Drain, 113, 0) }},
	{kept, func(f *forge) { f.missStart(); f.end(flow).History[1].Text = "its nodes were drained" }},
	{pinned, func(f *forge) {
		f.ask("flow").Fixed, f.end(flow).History = true, []record.Event{{At: 91, T: 120}, {At: 95, T: 110}}
	}},
	{finishes, func(f *forge) { f.end(plain).State = record.Pending }},
	{prompt, func(f *forge) { f.fault(record.Kill, 90, 95, "a-replica-1"); f.call(record.Status, 91, "").Back = 93.1 }},
	{prompt, func(f *forge) { f.call(record.Queue, 200, "").Back = 202.1 }},
	{prompt, func(f *forge) {
		f.fault(record.Kill, 199, 205, "b-replica-1")
		call := f.call(record.Plan, 200, "plan")
		call.Ask, call.Back = f.ask("flow"), 202.1
	}},
	{prompt, func(f *forge) {
		f.fault(record.Kill, 80, 85, "parent-replica-1")
		f.fault(record.Kill, 80, 85, record.Replicas("c")...)
		f.ask("next").After, f.try("next").Back = "flow", 83.1+canvass
	}},

	{notGuessed, func(f *forge) {
		f.loseMachine(record.Die, record.Forever, 240, 900)
		f.see(116.2, flow, record.Running)
	}},
	{realDoubt, func(f *forge) { f.fault(record.Kill, 90, 110, "a-agent-2"); f.see(101, plain, record.Unsure) }},
	{givesUp, func(f *forge) { f.loseMachine(record.Cut, 400, 262, 410); f.Notes[2].Last = 400 }},
	{runsSoon, func(f *forge) { f.loseMachine(record.Die, record.Forever, 240, 1012) }},
	{runsSoon, func(f *forge) {
		f.loseMachine(record.Die, record.Forever, 131, 161)
		f.call(record.Declare, 130, "").Nodes = []string{"a02"}
	}},
	{neverStood, func(f *forge) { f.fault(record.Kill, 101, 700, record.Replicas("a")...); f.note(plain).Stood = 4 }},

	{requeueOnly, func(f *forge) { f.note(plain).Exit = nil; f.run(plain, 2, 130, "a01") }},
	{requeueOnly, func(f *forge) { f.note(plain).Attempt = 2 }},
	{requeueOnly, func(f *forge) {
		f.end(plain).History = []record.Event{{At: 99, Text: "requeued: it could not be started"}}
	}},
	{rightNodes, func(f *forge) { f.ask("plain").Pieces[0].GPUs = 1 }},
	{rightNodes, func(f *forge) { f.ask("plain").Pieces[0].Nodes = 2 }},
	{notBefore, func(f *forge) { f.ask("plain").Begin = 101 }},
	{withinLimit, func(f *forge) { f.note(next).Last = 170.1 }},
	{stops, func(f *forge) { f.call(record.Cancel, 94, "plain") }},
	{freshWord, func(f *forge) { f.note(flow).Rendezvous = "other" }},
	{freshWord, func(f *forge) { f.note(next).Rendezvous = f.note(plain).Rendezvous }},
	{meeting, func(f *forge) { f.note(flow).Port++ }},
	{meeting, func(f *forge) { f.note(flow).Leads = f.note(plain).Leads }},
	{warned, func(f *forge) { f.note(plain).Exit = nil }},
	{warned, func(f *forge) {
		f.ask("plain").Pieces[0].Act, f.note(plain).Progress = &record.Act{Seconds: 9, Stubborn: true}, record.Progress{Term: 100, Last: 103.9}
	}},

	{realRestart, (*forge).missStart},
	{realRestart, func(f *forge) { f.fault(record.Kill, 99, 100, "a-replica-1"); f.note(plain).Attempt = 2 }},
	{oneCount, func(f *forge) { f.note(plain).RestartCount = "0" }},
	{oneCount, func(f *forge) { f.end(plain).Attempts = 2 }},
	{ownOutput, func(f *forge) { f.ask("plain").OwnOutput, f.note(plain).Output = true, 6 }},
	{ownOutput, func(f *forge) { f.ask("plain").OwnOutput = true; f.run(plain, 2, 130, "a01") }},
	{allRestart, func(f *forge) { f.restore().note(next).Attempt = 1 }},

	{asSettled, func(f *forge) { f.call(record.Settle, 103, "in-doubt").ID = plain }},
	{notLetDown, func(f *forge) {
		f.ask("next").After, f.end(next).State = "plain", record.Cancelled
		f.see(107, next, record.Cancelled)
		heldAt(108)(f)
	}},
	{noVerdict, failUnheard},
	{wholeArray, func(f *forge) { f.ask("array").Tasks = 3 }},
	{wholeArray, func(f *forge) { f.note(task1).Index = 0 }},
	{throttled, func(f *forge) { f.ask("array").Throttle, f.note(task0).Last = 1, 124.5 }},
	{waits, func(f *forge) { f.ask("next").After, f.ask("next").AfterKind = "plain", "notok" }},
	{waits, func(f *forge) { f.ask("next").After, f.ask("next").AfterKind, f.note(plain).Last = "plain", "any", 105 }},
	{staysHeld, func(f *forge) { f.call(record.Hold, 99.9, "plain"); f.call(record.Release, 101, "plain") }},
	{staysHeld, func(f *forge) { f.call(record.Hold, 123.9, "array"); f.run(task1, 2, 127, "a03") }},
	{staysHeld, func(f *forge) { f.ask("plain").Held = true }},
	{onlyOnce, func(f *forge) { f.ask("plain").NoRequeue = true; f.run(plain, 2, 130, "a01") }},

	{notDrained, func(f *forge) { f.upkeep(record.Drain, 103, 0) }},
	{shownDrained, func(f *forge) { f.upkeep(record.Drain, 200, 0); f.call(record.Nodes, 201, "") }},
	{notInWindow, func(f *forge) { f.upkeep(record.Book, 103, 165) }},
	{reported, func(f *forge) { f.upkeep(record.Book, 104.5, 105) }},

	{underQuota, func(f *forge) {
		f.try("plain").User = record.Quota
		f.call(record.Queue, 90, "", slices.Repeat([]record.Seen{{ID: plain, Name: "plain"}}, record.MaxJobs+1)...)
	}},
	{underRate, func(f *forge) {
		for range record.MaxRate + 2 {
			f.call(record.Get, 90, "plain").User = record.Hasty
		}
	}},
	{noRefusal, func(f *forge) { f.call(record.Cancel, 90, "plain").Outcome = record.Refused }},
	{noRefusal, func(f *forge) { f.upkeep(record.Book, 200, 210); f.Calls[len(f.Calls)-1].Outcome = record.Refused }},
	{noRefusal, func(f *forge) { f.refuse(record.Hold, 90, "plain") }},
	{noRefusal, func(f *forge) { f.refuse(record.Release, 101, "plain") }},

	{wholeHistory, func(f *forge) { f.call(record.All, 200, "") }},
	{notUnder, func(f *forge) { f.end(flow).State, f.end(flow).NodeSeconds = record.Cancelled, 2 }},
	{notUnder, func(f *forge) { f.fault(record.Kill, 101, 105, "a-agent-1"); f.end(plain).NodeSeconds = 1 }},
	{notUnder, func(f *forge) { f.fault(record.Power, 95, 99, "a-agent-1"); f.end(plain).NodeSeconds = 1 }},
	{notUnder, func(f *forge) { f.writeOff(109, 130) }},
	{notUnder, func(f *forge) { f.writeOff(113, 140) }},
	{notUnder, func(f *forge) {
		f.fault(record.Pause, 149, 150.4, "a-agent-1")
		f.Notes[2].Last, f.Notes[3].Last = 150, 150
		f.end(flow).History[2].At, f.end(flow).Ended, f.end(flow).NodeSeconds = 150.5, 150.5, 40
	}},
	{notUnder, func(f *forge) { f.fault(record.Wipe, 102.5, 103, "a-agent-1"); f.end(plain).NodeSeconds = 0 }},
	{notUnder, func(f *forge) { f.fault(record.Wipe, 103.1, 104, "a-agent-1"); f.run(plain, 2, 130, "a01") }},
	{notOver, func(f *forge) { f.end(plain).NodeSeconds = 3.1 }},
	{notOver, func(f *forge) {
		f.fault(record.Cut, 90, 110, "a-replica-1").Others = []string{record.Clients}
		f.spread()
		f.end(plain).NodeSeconds = 6.1
	}},
	{notOver, func(f *forge) { f.fault(record.Kill, 102, 110, "a-replica-1"); f.end(plain).NodeSeconds = 3.1 }},
	{notOver, func(f *forge) {
		f.fault(record.Kill, 102, 110, "a-replica-1")
		f.spread()
		f.end(plain).NodeSeconds = 8.1
	}},
	{notOver, func(f *forge) {
		f.fault(record.Kill, 99, 110, "a-replica-1")
		f.spread()
		f.end(plain).NodeSeconds = 6.1
	}},
	{notOver, func(f *forge) { f.fault(record.Slow, 90, 110, "a-replica-1"); f.end(plain).NodeSeconds = 3.1 }},
	{addsUp, func(f *forge) { f.call(record.Usage, 500, "").NodeSeconds = 11 }},

	{wholeSlurm, func(f *forge) { f.call(record.Queue, 125, "").Via = record.Slurm }},
	{wholeSlurm, func(f *forge) {
		c := f.call(record.Nodes, 90, "")
		c.Via, c.Groups, c.Nodes = record.Slurm, record.Clusters, record.NodesOf("a")
	}},
	{failsCleanly, func(f *forge) {
		c := f.call(record.Queue, 90, "")
		c.Via, c.Outcome, c.Printed = record.Slurm, record.Unknown, true
	}},
	{failsCleanly, func(f *forge) {
		c := f.call(record.Queue, 90, "")
		c.Via, c.Outcome, c.Back = record.Slurm, record.Unknown, 101
	}},
	{getsOn, func(f *forge) { f.retryInVain(); f.retryInVain() }},
	{oneBatch, func(f *forge) { f.try("plain").Via = record.Slurm; f.finish("plain", 9001, 130, "a01") }},
	{scancel, func(f *forge) {
		f.call(record.Cancel, 95, "plain").Via = record.Slurm
		f.see(96, plain, record.Pending)
	}},

	{rankOnce, func(f *forge) { f.task("a01", 101); f.task("a01", 101) }},
	{rankOnce, func(f *forge) { f.task("a09", 101) }},
	{wholeStep, func(f *forge) { f.note(plain).Step = new(0) }},
	{wholeStep, func(f *forge) { f.task("a01", 101); f.note(plain).Step = new(1) }},
	{tasksDie, func(f *forge) { f.task("a01", 109.1) }},
	{tasksDie, func(f *forge) { f.fault(record.Freeze, 106, 112, "a-agent-1"); f.task("a01", 113.1) }},
	{tasksDie, func(f *forge) { f.fault(record.Freeze, 109.1, 112, "a-agent-1"); f.task("a01", 112) }},
	{oneWorld, func(f *forge) {
		f.spread()
		f.ask("plain").Pieces[0].Act.MPI, f.note(plain).Step = true, new(0)
		for _, node := range f.note(plain).Nodes {
			f.task(node, 101)
			f.Notes[len(f.Notes)-1].World = &record.World{Size: 1}
		}
	}},
	{trueGroups, func(f *forge) {
		f.ask("flow").Hetjob, f.note(flow).SecondGroup, f.Notes[3].Task = true, []string{"a02"}, true
	}},
	{ownGPUs, func(f *forge) { f.note(plain).Devices = "9" }},
	{scriptOnce, func(f *forge) { f.ask("flow").Hetjob = true }},

	{slurmLetsGo, func(f *forge) {
		f.see(113, flow, record.Completed)
		f.call(record.Inspect, 143.1, "").Holders = []uint64{flow}
	}},
	{slurmLetsGo, func(f *forge) {
		f.Mixed = true
		f.fault(record.Kill, 40, 100, record.Replicas(record.Bridged)...)
		f.call(record.Inspect, 71, "").Holders = []uint64{flow}
	}},
	{slurmLetsGo, func(f *forge) {
		f.see(113, flow, record.Completed)
		f.call(record.Inspect, 143.1, "").Receipts = []uint64{flow}
	}},
	{leftAlone, func(f *forge) { f.native(90, "s01").Exit = nil }},
	{leftAlone, func(f *forge) { f.note(flow).Nodes = []string{"s01"}; f.native(111, "s01") }},
	{booked, func(f *forge) { f.ask("flow").Book, f.ask("flow").Begin = true, 109 }},
	{trueEnd, func(f *forge) { f.ask("flow").Book, f.end(flow).State = true, record.Failed }},
	{trueEnd, func(f *forge) {
		f.erase(flow, 0)
		f.ask("flow").Book, f.end(flow).State, f.end(flow).History = true, record.Failed, nil
		f.Calls = append(f.Calls, *f.try("flow"))
		f.try("flow").Outcome = record.Unknown
	}},
	{rightNodes, func(f *forge) { f.Mixed, f.ask("plain").Pieces[0].Needs.CPUs = true, 16 }},
	{kept, func(f *forge) { f.missStart(); f.fault(record.Kill, 100, 112, record.Controller) }},
	{kept, func(f *forge) {
		f.missStart()
		f.ask("flow").Pieces[1].Or = record.Bridged
		f.fault(record.Kill, 60, 85, record.Controller)
	}},

	{reallyGone, func(f *forge) { f.fault(record.Remove, 90, 99); f.note(plain).Nodes = record.Removed[:1] }},
	{reallyGone, func(f *forge) {
		f.fault(record.Remove, 90, 99)
		call := f.call(record.Nodes, 100, "")
		call.Groups, call.Nodes = []string{"c"}, record.NodesOf("c")
	}},

	{confirmed, func(f *forge) { f.call(record.Revoke, 200, "leaver").Outcome = record.Unknown }},
	{notServed, func(f *forge) { f.call(record.Revoke, 200, "leaver"); f.call(record.Queue, 200.1, "").User = "leaver" }},
	{backedUp, func(f *forge) { after := f.restore(); after.erase(next, 0); after.Calls = after.Calls[:1] }},
	{backedUp, func(f *forge) { f.restore(); f.try("next").Sent = 106 }},
	{backedUp, func(f *forge) { f.restore().run(9001, 1, 610, "a09") }},
	{asItWas, func(f *forge) { f.restore().run(plain, 2, 620, "a01") }},
	{asItWas, func(f *forge) { f.restore().end(plain).NodeSeconds = 0 }},
	{runsAgain, func(f *forge) { f.restore().erase(next, 0) }},
	{runsAgain, func(f *forge) { f.restore().erase(flow, 1) }},
	{runsAgain, func(f *forge) { f.restore().end(task0).State = record.Pending }},
	{runsAgain, func(f *forge) {
		after := f.restore()
		after.erase(flow, 0)
		f.ask("flow").NoRequeue, after.end(flow).State = true, record.Failed
	}},
	{heldAgain, func(f *forge) {
		after := f.restore()
		after.Calls = slices.DeleteFunc(after.Calls, func(call record.Call) bool { return call.Op == record.Release })
	}},
	{heldAgain, func(f *forge) { f.restore().note(flow).Start = 608 }},
	{oneJob, func(f *forge) {
		after := f.restore()
		one, other := after.note(next), after.note(flow)
		one.Nodes, one.Start, one.Last = other.Nodes, other.Start, other.Last
	}},
	{failsAtOnce, func(f *forge) { f.ask("plain").NoFolder = true }},
	{inService, func(f *forge) { f.call(record.Nodes, 100, "").Drained = []string{"a01"} }},
	{freshIDs, func(f *forge) { f.restore().submit("new", task1, "a") }},
}

func TestAnHonestRecordBreaksNoRule(t *testing.T) {
	f := honest()
	f.restore()
	for r, failures := range Judge(&f.Record).failures {
		t.Errorf("%s: %v", r.text, failures)
	}
}

func TestEachRuleCatchesItsForgeries(t *testing.T) {
	forged := map[*rule]bool{}
	for i, forgery := range slices.Concat(forgeries, rationForgeries, lendingForgeries, deadlineForgeries, amendmentForgeries, interactiveForgeries,
		survivorForgeries, sliceForgeries, expiryForgeries, choreForgeries, chainForgeries, urgentForgeries, lateForgeries) {
		f := honest()
		forgery.forge(f)
		if forged[forgery.rule] = true; len(Judge(&f.Record).failures[forgery.rule]) == 0 {
			t.Errorf("forgery %d got past %q", i, forgery.rule.text)
		}
	}
	for _, forgery := range tallTales {
		forged[forgery.rule] = true
	}
	for _, r := range rules {
		if !forged[r] {
			t.Errorf("nothing is forged for %q", r.text)
		}
	}
}

func TestAPassNeedsEveryPromiseCheckedAndKept(t *testing.T) {
	verdict := Judge(&honest().Record)
	if verdict.Report(io.Discard, 1) {
		t.Error("a record with no steps or drains passed")
	}
	for _, r := range rules {
		verdict.check(r, true, "")
	}
	if !verdict.Report(io.Discard, 1) {
		t.Error("a record that kept every promise did not pass")
	}
	if verdict.check(keptInFull, false, "expired"); verdict.Report(io.Discard, 1) {
		t.Error("a failure passed, since its plan does not try that promise")
	}
	clear(verdict.failures)
	if verdict.check(kept, false, "missed"); verdict.Report(io.Discard, 1) {
		t.Error("a record with a failure passed")
	}
}
