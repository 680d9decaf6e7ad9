package judge

import (
	"testing"

	"tutti/check/record"
)

// onlyIf tests an exception that the manual states. The rule passes what base forges, and fails it after any one of the changes.
func onlyIf(t *testing.T, r *rule, base func(*forge), changes map[string]func(*forge)) {
	t.Helper()
	f := honest()
	base(f)
	if failures := Judge(&f.Record).failures[r]; len(failures) > 0 {
		t.Errorf("the stated case fails: %v", failures)
	}
	for name, change := range changes {
		f := honest()
		base(f)
		change(f)
		if len(Judge(&f.Record).failures[r]) == 0 {
			t.Errorf("%s: it passes", name)
		}
	}
}

func noFault(f *forge) { f.Faults = nil }

func anotherMachine(f *forge) { f.Faults[0].Procs = []string{"a-agent-8"} }

func TestAMoveThatMeetsAnOutageMayGoBackToItsOldT(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.fault(record.Kill, 94, 97, record.Replicas("a")...)
		f.end(flow).History = []record.Event{{At: 91, T: 200}, {At: 98}, {At: 98.7, T: 200}, {At: 107, T: 110}, {At: 110}}
	}, map[string]func(*forge){
		"no outage":          noFault,
		"one replica":        func(f *forge) { f.Faults[0].Procs = record.Replicas("a")[:1] },
		"a later T":          func(f *forge) { f.end(flow).History[0].T = 199 },
		"a late return":      func(f *forge) { f.end(flow).History[2].At = 106 },
		"that T is not kept": func(f *forge) { f.erase(flow, 0) },
	})
}

func TestAPromiseLapsesIfTheAttemptBeforeTurnsOutToHaveEnded(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.fault(record.Pause, 116, 240, "a-agent-1")
		f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 110}, {At: 232}, {At: 233, T: 260}, {At: 240.5}}
	}, map[string]func(*forge){
		"no silence":          noFault,
		"another's silence":   anotherMachine,
		"it was heard before": func(f *forge) { f.Faults[0].To = 220 },
		"it is heard later":   func(f *forge) { f.Faults[0].To = 250 },
		"it had not ended":    func(f *forge) { f.note(flow).Last = 250 },
		"it waits on":         func(f *forge) { f.end(flow).State = record.Waiting },
		"a later promise":     func(f *forge) { f.end(flow).History[4].T = 270 },
	})
}

// The hetjob's script is frozen at 115, and it is cancelled at 120. The script exits with 0 as it wakes at 125.
func TestAHetjobsOtherNodeCountsOnlyUntilItIsStoppedBesideAFrozenScript(t *testing.T) {
	onlyIf(t, notUnder, func(f *forge) {
		f.fault(record.Freeze, 115, 125, "a-agent-1")
		f.ask("flow").Hetjob, f.ask("flow").Pieces[1].Act = true, nil
		f.Notes[2].Last, f.Notes[2].Stood, f.Notes[3].Task = 125, 10, true
		f.end(flow).State, f.end(flow).NodeSeconds = record.Cancelled, 15
		f.call(record.Cancel, 120, "flow")
	}, map[string]func(*forge){
		"another's silence":    anotherMachine,
		"no cancel":            func(f *forge) { f.Calls = f.Calls[:len(f.Calls)-1] },
		"less than until then": func(f *forge) { f.end(flow).NodeSeconds = 13 },
	})
}

// The job is cancelled at 101 and ends at 102, with no scheduler up. Its agent loses its disk before there is one.
func TestACancelledRunCountsUntilItsLastWordIfItsEndIsForgotten(t *testing.T) {
	onlyIf(t, notUnder, func(f *forge) {
		f.fault(record.Wipe, 105, 106, "a-agent-1")
		f.fault(record.Kill, 101.5, 108, record.Replicas("a")...)
		f.end(plain).State, f.end(plain).NodeSeconds = record.Cancelled, 1
	}, map[string]func(*forge){
		"another's disk":    anotherMachine,
		"the disk is kept":  func(f *forge) { f.Faults[0].Kind = record.Kill },
		"it could be told":  func(f *forge) { f.Faults[1].From = 104 },
		"its end was heard": func(f *forge) { f.end(plain).State = record.Completed },
	})
}

// The job ends at 102 behind a cut, and is cancelled at 110. The backup at 140 lacks its end.
func TestACancelledJobIsStillBeingStoppedWhileItsAgentIsAway(t *testing.T) {
	restored := func(f *forge) *record.Seen { return (&forge{*f.Restored}).end(plain) }
	onlyIf(t, asItWas, func(f *forge) {
		f.fault(record.Pause, 101, 141, "a-agent-1")
		f.end(plain).State, f.end(plain).Ended = record.Cancelled, 110
		f.restore().end(plain).NodeSeconds = 10
		backup := &f.Calls[len(f.Calls)-1]
		backup.Sent, backup.Back = 140, 140.01
	}, map[string]func(*forge){
		"another's silence":        anotherMachine,
		"it was back":              func(f *forge) { f.Faults[0].To = 130 },
		"a charge past the backup": func(f *forge) { restored(f).NodeSeconds = 42 },
	})
}

// A task ends at 72 while the controller is away. Its node is still completing at T = 110.
func TestAStepThatEndsWithoutTheControllerMayCostAStartForAMinute(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.missStart()
		f.Mixed, f.ask("flow").Pieces[1].Cluster = true, record.Bridged
		f.fault(record.Kill, 70, 75, record.Controller)
		f.task(record.NodesOf(record.Bridged)[0], 72)
	}, map[string]func(*forge){
		"the controller was up": noFault,
		"T is long after that":  func(f *forge) { f.end(flow).History[0].T = 400 },
		"it ended before":       func(f *forge) { f.Notes[len(f.Notes)-1].Last = 65 },
		"another cluster's":     func(f *forge) { f.Notes[len(f.Notes)-1].Nodes = []string{"a01"} },
		"over a minute before":  func(f *forge) { f.Faults[0].From, f.Faults[0].To, f.Notes[len(f.Notes)-1].Last = 35, 40, 37 },
	})
}

// The workflow's machine dies at 111, and is declared dead at 130. It runs again at 170.
func TestAJobWhoseMachineIsDeclaredDeadWaitsOnlyForRoom(t *testing.T) {
	onlyIf(t, runsSoon, func(f *forge) {
		f.loseMachine(record.Die, record.Forever, 131, 170)
		f.call(record.Declare, 130, "dead").Nodes = []string{"a02"}
		f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 110}, {At: 131}, {At: 132, T: 170}, {At: 170}}
		f.note(next).Nodes, f.note(next).Last = record.NodesOf("a")[6:], 900
	}, map[string]func(*forge){
		"a node is idle":      func(f *forge) { f.note(next).Nodes = record.NodesOf("a")[7:] },
		"the nodes come free": func(f *forge) { f.note(next).Last = 135 },
		"a later job takes the room": func(f *forge) {
			f.note(next).Start, f.end(next).Submitted = 135, 134
		},
		"another's later job takes it": func(f *forge) {
			f.note(next).Start, f.end(next).Submitted = 135, 134
			for i := range f.Calls {
				if ask := f.Calls[i].Ask; ask != nil && ask.Name == f.end(next).Name {
					ask.Account = "another"
				}
			}
		},
		"a late promise": func(f *forge) { f.end(flow).History[3].At = 165 },
		"it waits for the fence": func(f *forge) {
			f.Notes = f.Notes[:len(f.Notes)-2]
			f.run(flow, 2, 850, "a20", "b01")
		},
	})
}

// freezeScript has a job's first script stand still from half a second after its start until 200, and die as it wakes.
func (f *forge) freezeScript(id uint64) {
	f.fault(record.Freeze, f.note(id).Start+0.5, 200, "a-agent-1")
	f.note(id).Last = 200.1
}

func TestAWorkflowMayBeQueuedBesideAScriptThatIsFrozenPastItsLease(t *testing.T) {
	onlyIf(t, reallyQueued, func(f *forge) {
		f.freezeScript(flow)
		f.see(140, flow, record.Waiting)
	}, map[string]func(*forge){
		"the script runs on":     func(f *forge) { f.Faults[0].Kind = record.Pause },
		"it outlives the waking": func(f *forge) { f.note(flow).Last = 202 },
		"within the lease":       func(f *forge) { f.see(125, flow, record.Waiting) },
		"a job with no lease":    func(f *forge) { f.freezeScript(plain); f.see(190, plain, record.Pending) },
	})
}

func TestAWindowNeedNotNameAScriptThatIsFrozenElsewherePastItsLimit(t *testing.T) {
	book := func(f *forge, node string, at float64) {
		f.upkeep(record.Book, at, at+1)
		f.Calls[len(f.Calls)-1].Nodes = []string{node}
	}
	onlyIf(t, reported, func(f *forge) {
		f.spread()
		f.freezeScript(plain)
		book(f, "a09", 170)
	}, map[string]func(*forge){
		"the script runs on":     func(f *forge) { f.Faults[0].Kind = record.Pause },
		"it outlives the waking": func(f *forge) { f.note(plain).Last = 202 },
		"within the limit":       func(f *forge) { book(f, "a09", 150) },
		"its own node":           func(f *forge) { book(f, "a01", 170) },
	})
}

func TestAJobWithNoFolderIsTriedAgainOnlyNearAFault(t *testing.T) {
	onlyIf(t, failsAtOnce, func(f *forge) {
		f.fault(record.Kill, 99, 101, "a-agent-1")
		f.erase(plain, 0)
		f.ask("plain").NoFolder, f.end(plain).State, f.end(plain).Exit, f.end(plain).Attempts = true, record.Failed, cannotStart, 2
	}, map[string]func(*forge){
		"no fault":     noFault,
		"another code": func(f *forge) { f.end(plain).Exit = 1 },
	})
}

func TestSlurmMayDrainItsOwnNodeOnceItsControllerHasBeenKilled(t *testing.T) {
	onlyIf(t, inService, func(f *forge) {
		f.fault(record.Kill, 70, 75, record.Controller)
		f.DrainedBySlurm = record.NodesOf(record.Bridged)[:1]
		f.call(record.Nodes, 140, "").Drained = f.DrainedBySlurm
	}, map[string]func(*forge){
		"the controller was up": noFault,
		"it was only paused":    func(f *forge) { f.Faults[0].Kind = record.Pause },
		"it was killed later":   func(f *forge) { f.Faults[0].From, f.Faults[0].To = 150, 155 },
		"Slurm drained another": func(f *forge) { f.DrainedBySlurm = record.NodesOf(record.Bridged)[1:] },
		"one of Tutti's nodes":  func(f *forge) { f.call(record.Nodes, 140, "").Drained = []string{"a02"} },
	})
}

func TestABookingThatADrainLeavesShortMayTakeAPromisesNodes(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.upkeep(record.Drain, 98, 0)
		f.ask("plain").Book = true
		f.end(plain).History = []record.Event{{At: 98, Text: "the nodes that it needed were drained"}}
		f.end(flow).History = []record.Event{{At: 91, T: 105}, {At: 98, Text: "a booking took its nodes"}, {At: 99, T: 110}, {At: 110}}
	}, map[string]func(*forge){
		"it is no booking":   func(f *forge) { f.ask("plain").Book = false },
		"it is elsewhere":    func(f *forge) { f.ask("plain").Pieces[0].Cluster = "c" },
		"it met no drain":    func(f *forge) { f.ask("plain").Pieces[0].Cluster = "b" },
		"it lost nothing":    func(f *forge) { f.end(plain).History = nil },
		"no drain was made":  func(f *forge) { f.end(plain).History[0].At, f.end(flow).History[1].At = 93, 93 },
		"it was long before": func(f *forge) { f.end(flow).History[1].At = 93 },
		"another cause":      func(f *forge) { f.end(flow).History[1].Text = "" },
	})
}

func TestANodeIsDrainedOnlyUntilItIsResumed(t *testing.T) {
	onlyIf(t, inService, func(f *forge) {
		f.upkeep(record.Drain, 130, 0)
		f.call(record.Nodes, 140, "").Drained = []string{"a01"}
	}, map[string]func(*forge){
		"it was resumed": func(f *forge) { f.call(record.Resume, 135, record.Drain) },
		"another node":   func(f *forge) { f.call(record.Nodes, 140, "").Drained = []string{"a02"} },
	})
}

// The agent is back for 2 s from a long absence when it is frozen, just before T = 110.
func TestAnAgentThatHasJustReturnedCanFailAnew(t *testing.T) {
	onlyIf(t, kept, func(f *forge) {
		f.missStart()
		f.fault(record.Kill, 70, 107.8, "a-agent-1")
		f.fault(record.Freeze, 109.8, 116, "a-agent-1")
	}, map[string]func(*forge){
		"it had not returned": func(f *forge) { f.Faults[0].To = 112 },
		"it stays":            func(f *forge) { f.Faults = f.Faults[:1] },
	})
}

func TestAPlainSbatchFailsOnlyOnceForItsOwnJob(t *testing.T) {
	onlyIf(t, getsOn, (*forge).retryInVain, map[string]func(*forge){"twice": (*forge).retryInVain})
}

func (f *forge) retryInVain() {
	try := f.call(record.Submit, 95, "plain")
	try.Outcome, try.Ask, f.ask("plain").Plain = record.Unknown, f.ask("plain"), true
}
