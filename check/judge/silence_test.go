package judge

import (
	"testing"

	"tutti/check/record"
)

// loseMachine has the machine of the workflow's first piece fail at 111. Its partner runs until stopped, and it runs again.
func (f *forge) loseMachine(kind string, back, stopped, again float64) {
	f.fault(kind, 111, back, "a-agent-1").Others = record.Replicas("a")
	f.ask("flow").Limit, f.end(flow).Ended = 3600, again+2
	f.Notes[2].Progress, f.Notes[3].Progress = record.Progress{Last: 111}, record.Progress{Term: stopped, Last: stopped}
	f.run(flow, 2, again, "a20", "b01")
}

// rerunHetjob has the workflow be a hetjob on a02 and b01, which runs again after an agent has died.
func rerunHetjob(dead string) func(*forge) {
	return func(f *forge) {
		f.erase(flow, 1)
		f.ask("flow").Hetjob, f.ask("flow").Pieces[1].Act = true, nil
		f.note(flow).SecondGroup, f.note(flow).Last = []string{"b01"}, 130
		f.fault(record.Die, 125, 135, dead)
		f.run(flow, 2, 140, "a02")
	}
}

// overtake has the machine of an array's first task fail at 121. The second task starts beside it, with a throttle of 1.
func overtake(kind string, limit, second, back, last float64) func(*forge) {
	return func(f *forge) {
		f.ask("array").Throttle, f.ask("array").Limit, f.note(task0).Last = 1, limit, last
		f.fault(kind, 121, back, "a-agent-1").Others = record.Replicas("a")
		f.erase(task1, 0)
		f.run(task1, 1, second, "a09")
	}
}

func TestWhatASilentMachineExcuses(t *testing.T) {
	for name, test := range map[string]struct {
		rule    *rule
		excused bool
		forge   func(f *forge)
	}{
		"a partner until the timeout":        {partners, true, func(f *forge) { f.loseMachine(record.Die, record.Forever, 260, 900) }},
		"a partner for longer":               {partners, false, func(f *forge) { f.loseMachine(record.Die, record.Forever, 262, 900) }},
		"a restart within 15 minutes":        {runsSoon, true, func(f *forge) { f.loseMachine(record.Die, record.Forever, 240, 1010) }},
		"a requeue after a long silence":     {requeueOnly, true, func(f *forge) { f.fault(record.Pause, 101, 230, "a-agent-1"); f.run(plain, 2, 240, "a09") }},
		"a requeue after a short one":        {requeueOnly, false, func(f *forge) { f.fault(record.Pause, 101, 210, "a-agent-1"); f.run(plain, 2, 240, "a09") }},
		"a second run after a short one":     {notAgain, false, func(f *forge) { f.fault(record.Pause, 110.6, 180, "a-agent-1"); f.run(flow, 2, 190, "a02", "b01") }},
		"a requeue beside a dead machine":    {requeueOnly, false, func(f *forge) { f.fault(record.Die, 50, record.Forever, "a-agent-2"); f.run(plain, 2, 240, "a01") }},
		"a hetjob that lost its other group": {notAgain, false, rerunHetjob("b-agent-1")},
		"a hetjob beside a death":            {notAgain, false, rerunHetjob("b-agent-2")},
		"a stale answer after an outage": {reallyRuns, false, func(f *forge) {
			f.fault(record.Kill, 101, 120, record.Replicas("a")...)
			f.see(120.5, plain, record.Running)
		}},
		"no charge for a silent run": {notUnder, false, func(f *forge) { f.writeOff(109, 300) }},
		"a charge to the last word": {notUnder, true, func(f *forge) {
			f.note(plain).Last, f.end(plain).NodeSeconds = 150, 45
			f.fault(record.Die, 150, record.Forever, "a-agent-1")
		}},
		"a charge that stops well before it": {notUnder, false, func(f *forge) {
			f.note(plain).Last, f.end(plain).NodeSeconds = 150, 44
			f.fault(record.Die, 150, record.Forever, "a-agent-1")
		}},
		"a charge past the death": {notOver, false, func(f *forge) {
			f.note(plain).Last, f.end(plain).NodeSeconds = 150, 52
			f.fault(record.Die, 150, record.Forever, "a-agent-1")
		}},
		"an old attempt as it wakes":  {oneAttempt, true, func(f *forge) { f.loseMachine(record.Freeze, 950, 240, 900); f.Notes[2].Last = 950.9 }},
		"an old attempt for longer":   {oneAttempt, false, func(f *forge) { f.loseMachine(record.Freeze, 950, 240, 900); f.Notes[2].Last = 951.1 }},
		"an old attempt behind a cut": {oneAttempt, false, func(f *forge) { f.loseMachine(record.Cut, 950, 240, 900); f.Notes[2].Last = 901 }},

		"a task that wakes past its limit":       {throttled, true, overtake(record.Freeze, 60, 246, 309, 309.9)},
		"a task that wakes past its fence":       {throttled, true, overtake(record.Freeze, 3600, 850, 900, 900.9)},
		"a task that wakes past its short fence": {throttled, true, overtake(record.Freeze, 3600, 246, 309, 309.9)},
		"one with no short fence that wakes within both": {throttled, false, func(f *forge) {
			overtake(record.Freeze, 3600, 246, 309, 309.9)(f)
			f.ask("array").NoRequeue = true
		}},
		"a task that wakes and runs on":      {throttled, false, overtake(record.Freeze, 60, 246, 309, 310.1)},
		"a task behind a cut":                {throttled, false, overtake(record.Cut, 60, 246, 309, 246.5)},
		"a task whose agent alone is paused": {throttled, false, overtake(record.Pause, 60, 246, 309, 246.5)},
		"a task in a short pause":            {throttled, false, overtake(record.Freeze, 60, 230, 235, 235.5)},
		"a task early in a long pause":       {throttled, false, overtake(record.Freeze, 60, 230, 309, 309.5)},
	} {
		f := honest()
		test.forge(f)
		if failures := Judge(&f.Record).failures[test.rule]; (len(failures) == 0) != test.excused {
			t.Errorf("%s: excused is not %v: %v", name, test.excused, failures)
		}
	}
}

func TestAJobThatMayNotBeRequeuedFailsForASilenceOnlyIfItIsSettled(t *testing.T) {
	for _, ran := range []bool{false, true} {
		for _, settled := range []bool{false, true} {
			f := honest()
			if !ran {
				f.erase(plain, 0)
			}
			f.fault(record.Freeze, 101, 400, grouped.Agents("a")...)
			f.ask("plain").NoRequeue, f.end(plain).State, f.end(plain).Ended = true, record.Failed, 224
			f.see(225, plain, record.Pending).InDoubt = true
			if settled {
				f.call(record.Settle, 230, "in-doubt").ID = plain
			}
			if failures := Judge(&f.Record).failures; (len(failures[trueEnd]) == 0) != settled || len(failures[requeueOnly]) > 0 {
				t.Errorf("it ran: %v, and was settled: %v: %v", ran, settled, failures)
			}
		}
	}
}
