package judge

import (
	"fmt"
	"testing"

	"tutti/check/record"
)

func heldAt(at float64) func(*forge) {
	return func(f *forge) { f.see(at, plain, record.Pending).InDoubt = true }
}

func mayRequeue(f *forge) { f.ask("plain").NoRequeue = false }

func TestASilenceHoldsAJobOnlyUntilItsMachineIsHeard(t *testing.T) {
	onlyIf(t, realHold, func(f *forge) {
		f.fault(record.Pause, 101, 300, "a-agent-1")
		f.ask("plain").NoRequeue = true
		heldAt(225)(f)
		heldAt(301)(f)
	}, map[string]func(*forge){
		"another's silence":     anotherMachine,
		"before it is given up": heldAt(200),
		"after it is heard":     heldAt(320),
		"nothing to lose":       func(f *forge) { mayRequeue(f); f.note(plain).Exit = nil },
	})
}

func TestAJobThatMayBeRequeuedIsHeldWhileNobodyCanLookForItsReceipt(t *testing.T) {
	onlyIf(t, realHold, func(f *forge) {
		var all []string
		for i := 1; i <= 8; i++ {
			all = append(all, fmt.Sprint("a-agent-", i))
		}
		f.fault(record.Pause, 101, 1000, all...)
		f.note(plain).Exit = nil
		heldAt(900)(f)
	}, map[string]func(*forge){
		"one machine is in touch": func(f *forge) { f.Faults[0].Procs = f.Faults[0].Procs[:7] },
		"before the search ends":  heldAt(230),
		"after they are heard":    heldAt(1030),
	})
}

func TestAMachineThatForgetsAnAttemptHoldsItsJobForGood(t *testing.T) {
	onlyIf(t, realHold, func(f *forge) {
		f.fault(record.Wipe, 101, 103, "a-agent-1")
		f.ask("plain").NoRequeue, f.note(plain).Exit = true, nil
		heldAt(400)(f)
	}, map[string]func(*forge){
		"another's disk":    anotherMachine,
		"the disk is kept":  func(f *forge) { f.Faults[0].Kind = record.Kill },
		"its end was heard": func(f *forge) { f.Faults[0].From, f.Faults[0].To = 105, 107 },
		"nothing to lose":   mayRequeue,
	})
}

func TestATryThatLeftNoNoteHoldsAJobOnlyIfAnAgentFailedInIt(t *testing.T) {
	onlyIf(t, realHold, func(f *forge) {
		f.fault(record.Die, 100, 130, "a-agent-1")
		f.erase(plain, 0)
		f.ask("plain").NoRequeue, f.end(plain).History = true, []record.Event{{At: 131, Text: "requeued"}}
		heldAt(400)(f)
	}, map[string]func(*forge){
		"another cluster's":  func(f *forge) { f.Faults[0].Procs = []string{"b-agent-1"} },
		"it can say":         func(f *forge) { f.Faults[0].Kind = record.Freeze },
		"it was long gone":   func(f *forge) { f.Faults[0].From = 50 },
		"it was long back":   func(f *forge) { f.Faults[0].To = 105 },
		"before the requeue": heldAt(120),
		"nothing to lose":    mayRequeue,
	})
}

func TestOnlyTheReleaseOfADoubtCoversASecondRun(t *testing.T) {
	onlyIf(t, notAgain, func(f *forge) {
		f.call(record.Release, 130, "in-doubt").ID = plain
		f.run(plain, 2, 140, "a01")
		heldAt(125)(f)
	}, map[string]func(*forge){"it was not held": func(f *forge) { f.Calls = f.Calls[:len(f.Calls)-1] }})
}

// failUnheard has a no_requeue job fail at the node timeout. That is a guess, though its machine did die.
func failUnheard(f *forge) {
	f.fault(record.Die, 101, 300, "a-agent-1")
	f.ask("plain").NoRequeue, f.note(plain).Progress, f.end(plain).State = true, record.Progress{Last: 101}, record.Failed
	f.see(225, plain, record.Failed)
}

func TestAVerdictNeedsWordOfTheMachine(t *testing.T) {
	onlyIf(t, noVerdict, func(f *forge) { failUnheard(f); f.Faults[0].To = 224 }, nil)
	onlyIf(t, noVerdict, func(f *forge) {
		failUnheard(f)
		f.call(record.Declare, 224, "dead").Nodes = []string{"a01"}
	}, map[string]func(*forge){"declared later": func(f *forge) { f.see(223, plain, record.Failed) }})
}

func TestAJobThatWaitsForItsFenceIsNotChargedForThat(t *testing.T) {
	onlyIf(t, notOver, func(f *forge) {
		f.spread()
		f.fault(record.Pause, 101, 900, "a-agent-1")
		f.ask("plain").NoRequeue, f.ask("plain").Limit = true, 3600
	}, map[string]func(*forge){"its other node counts on": func(f *forge) { f.end(plain).NodeSeconds = 1400 }})
}

func TestATimeoutThatWasToldBeforeASilenceIsNoGuess(t *testing.T) {
	onlyIf(t, noVerdict, func(f *forge) {
		f.fault(record.Pause, 102, 300, "a-agent-1")
		f.ask("plain").NoRequeue, f.note(plain).Progress, f.end(plain).State = true, record.Progress{Term: 101, Last: 106}, record.Timeout
		f.see(225, plain, record.Timeout)
	}, map[string]func(*forge){
		"the limit came in the silence": func(f *forge) { f.note(plain).Term = 103 },
		"it is said to have failed":     func(f *forge) { f.end(plain).State = record.Failed },
	})
}
