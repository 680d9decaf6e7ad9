package judge

import (
	"testing"

	"tutti/check/record"
)

// The workflow misses T = 110, and gives it up at 114.
func TestOnlyStatedExcusesCoverALostStart(t *testing.T) {
	a, parent := record.Replicas("a"), record.Replicas(record.Parent)
	fault := func(kind string, from, to float64, procs, others []string) record.Fault {
		return record.Fault{Kind: kind, From: from, To: to, Procs: procs, Others: others}
	}
	type faults = []record.Fault
	for name, test := range map[string]struct {
		excused bool
		faults  faults
	}{
		"a killed replica":               {false, faults{fault(record.Kill, 109, 115, a[:1], nil)}},
		"one replica of each group":      {false, faults{fault(record.Power, 109, 115, []string{a[0], parent[0]}, nil)}},
		"a replica cut from its agents":  {false, faults{fault(record.Cut, 105, 115, a[:1], grouped.Agents("a"))}},
		"a replica cut from the parent":  {false, faults{fault(record.Cut, 105, 115, a[:1], parent)}},
		"the parent's leader cut from a": {false, faults{fault(record.Cut, 105, 115, parent[:1], a)}},
		"another cluster":                {false, faults{fault(record.Kill, 105, 115, append(record.Replicas("c"), "c-agent-1"), nil)}},
		"a wrong clock":                  {false, faults{fault(record.Clock, 90, 115, append(grouped.Agents("a"), a...), nil)}},
		"a short outage before T":        {false, faults{fault(record.Kill, 95, 102, a, nil)}},
		"an agent that was back in time": {false, faults{fault(record.Kill, 95, 102, []string{"a-agent-1"}, nil)}},
		"an agent that was long gone":    {false, faults{fault(record.Kill, 90, 115, []string{"a-agent-1"}, nil)}},
		"no majority at T":               {true, faults{fault(record.Pause, 109, 113, a[:2], nil)}},
		"the parent's majority":          {true, faults{fault(record.Kill, 109, 113, parent[:2], nil)}},
		"a cluster cut from the parent":  {true, faults{fault(record.Cut, 109, 113, a, parent)}},
		"an agent at T":                  {true, faults{fault(record.Kill, 109, 113, []string{"b-agent-1"}, nil)}},
		"a restart while another is down": {true, faults{
			fault(record.Kill, 95, 120, a[:1], nil), fault(record.Kill, 96, 97, a[1:2], nil),
		}},
	} {
		f := honest()
		f.missStart()
		f.Faults = test.faults
		if excused := len(Judge(&f.Record).failures[kept]) == 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}

func TestAgentsThatAreLongGoneCoverALostStartOnlyIfNoOtherWillDo(t *testing.T) {
	for _, test := range []struct {
		gpus    int
		gone    []string
		excused bool
	}{{1, grouped.GPUAgents("a"), true}, {0, grouped.GPUAgents("a"), false}, {1, grouped.GPUAgents("a")[:1], false}, {1, grouped.GPUAgents("b"), false}} {
		f := honest()
		f.missStart()
		f.ask("flow").Pieces[0].GPUs = test.gpus
		f.fault(record.Kill, 90, 115, test.gone...)
		if excused := len(Judge(&f.Record).failures[kept]) == 0; excused != test.excused {
			t.Errorf("%d GPUs, without %v: excused is %v", test.gpus, test.gone, excused)
		}
	}
}

func TestOnlyAFailedNodeCoversARequeue(t *testing.T) {
	for _, test := range []struct {
		kind, agent string
		excused     bool
	}{{record.Power, "a-agent-1", true}, {record.Power, "a-agent-2", false}, {record.Kill, "a-agent-1", false}} {
		f := honest()
		f.note(next).Progress = record.Progress{Last: 120}
		f.run(next, 2, 130, "a01")
		f.fault(test.kind, 119, 121, test.agent)
		if excused := len(Judge(&f.Record).failures[requeueOnly]) == 0; excused != test.excused {
			t.Errorf("%s of %s: excused is %v", test.kind, test.agent, excused)
		}
	}
}

// The workflow misses T = 110, and is told of a restart at 140.
func TestOnlyAFaultAfterTheArmingHidesARun(t *testing.T) {
	for name, test := range map[string]struct {
		excused  bool
		from, to float64
		procs    []string
	}{
		"a killed replica":                {false, 109.9, 135, record.Replicas("a")[:1]},
		"a short outage at T":             {false, 109.9, 115, record.Replicas("a")},
		"a long outage before the arming": {false, 100, 135, record.Replicas("a")},
		"an agent before the arming":      {false, 105, 135, []string{"a-agent-1"}},
		"another cluster's agent":         {false, 109.9, 135, []string{"c-agent-1"}},
		"a long outage at T":              {true, 109.9, 135, record.Replicas("a")},
		"an agent at T":                   {true, 109.9, 112, []string{"a-agent-1"}},
	} {
		f := honest()
		f.missStart()
		f.fault(record.Kill, test.from, test.to, test.procs...)
		if excused := len(Judge(&f.Record).failures[realRestart]) == 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}

// The workflow is requeued at 109.2, before its T of 110, and runs at once. It runs again at 140.
func TestATryThatIsLostBeforeItsTCountsOnce(t *testing.T) {
	for name, test := range map[string]struct {
		excused     bool
		lost        float64
		first, next int
	}{
		"an agent after the arming":  {true, 108.5, 2, 3},
		"an agent before the arming": {false, 107, 2, 3},
		"counted twice at once":      {false, 108.5, 3, 4},
		"counted again later":        {false, 108.5, 2, 4},
		"counted only later":         {false, 108.5, 1, 3},
	} {
		f := honest()
		f.erase(flow, 0)
		f.run(flow, test.first, 109.3, "a02", "b01")
		f.run(flow, test.next, 140, "a02", "b01")
		f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 109.2}, {At: 109.3, T: 109.3}, {At: 109.4}, {At: 112}, {At: 115, T: 140}, {At: 140}}
		f.fault(record.Rollback, test.lost, 109.1, "a-agent-1")
		if excused := len(Judge(&f.Record).failures[realRestart]) == 0; excused != test.excused {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}

func TestARunIsFreeIfItsAgentForgetsItBeforeItCanTellOfTheEnd(t *testing.T) {
	f := honest()
	f.fault(record.Wipe, 102.5, 103, "a-agent-1")
	f.run(plain, 2, 130, "a01")
	if failures := Judge(&f.Record).failures[notUnder]; len(failures) > 0 {
		t.Error(failures)
	}
}

// The script ends at 102, and leaves a task until 107.
func TestAnAgentTellsOfAnEndOnlyOnceItsOwnTasksAreDead(t *testing.T) {
	for _, test := range []struct {
		node    string
		wiped   float64
		excused bool
	}{{"a01", 107.5, true}, {"a01", 108.1, false}, {"a07", 107.5, false}} {
		f := honest()
		f.task(test.node, 107)
		f.fault(record.Wipe, test.wiped, 109, "a-agent-1")
		f.run(plain, 2, 130, "a01")
		f.end(plain).NodeSeconds = 4
		if excused := len(Judge(&f.Record).failures[notUnder]) == 0; excused != test.excused {
			t.Errorf("%+v: excused is %v", test, excused)
		}
	}
}

// The script ends at 102, and its machine loses power at 102.5.
func TestACompletedRunIsChargedThoughNoSchedulerWasUpToHearOfItsEnd(t *testing.T) {
	f := honest()
	f.fault(record.Power, 101.9, 103, record.Replicas("a")...)
	f.fault(record.Power, 102.5, 103, "a-agent-1")
	f.end(plain).NodeSeconds = 0
	if len(Judge(&f.Record).failures[notUnder]) == 0 {
		t.Error("the outage is an excuse")
	}
}

// The job is cancelled at 101, and killed at 102.
func TestOnlyAJobThatWasBeingStoppedMayLackItsEndAfterARestore(t *testing.T) {
	for _, test := range []struct {
		backup, charge float64
		exit           int
		excused        bool
	}{
		{backup: 105, excused: true},
		{backup: 105, exit: 1},
		{backup: 105, exit: 137, charge: 3},
		{backup: 108, charge: 2},
		{backup: 108, exit: 137},
		{backup: 108, exit: 137, charge: 2, excused: true},
	} {
		f := honest()
		f.end(plain).State, f.end(plain).Ended, f.end(plain).Exit = record.Cancelled, 101, 137
		restored := f.restore().end(plain)
		restored.Exit, restored.NodeSeconds = test.exit, test.charge
		backup := &f.Calls[len(f.Calls)-1]
		backup.Sent, backup.Back = test.backup, test.backup+0.01
		if excused := len(Judge(&f.Record).failures[asItWas]) == 0; excused != test.excused {
			t.Errorf("%+v: excused is %v", test, excused)
		}
	}
}

func TestAChangeOfAlternativeMustKeepOrImproveT(t *testing.T) {
	for _, c := range []struct {
		name                string
		first, changed, set float64
		sound               bool
	}{
		{"to an earlier T", 200, 95, 95.01, true},
		{"to a later T", 105, 95, 95.01, false},
		{"with no T for a while", 200, 95, 97, false},
	} {
		f := honest()
		f.end(flow).History = []record.Event{{At: 91, T: c.first}, {At: c.changed, Text: "changed to a:1+b:1"}, {At: c.set, T: 110}, {At: 110}}
		if failures := Judge(&f.Record).failures[kept]; (len(failures) == 0) != c.sound {
			t.Errorf("%s: %v", c.name, failures)
		}
	}
}
