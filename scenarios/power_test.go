package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A switchboard is a stage whose clusters a and b have a power_off program, and the runs of that.
type switchboard struct {
	*stage
	how   sim.Switching
	began []float64
	nodes []string
}

const (
	cutAt       = 5 * minute
	givenUpAt   = cutAt + nodeTimeout + 5
	switchTakes = 10.0
)

func newSwitchboard(t *testing.T, nodes, perAgent int) *switchboard {
	t.Parallel()
	text := "name = 'power'\n"
	for _, name := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = %[3]d\npower_off = '/off'\n"+
			"[[cluster.nodes]]\nnames = '%[1]s[1-%[2]d]'\ncpus = 1\nmemory = '1G'\n", name, nodes, perAgent)
		nodes, perAgent = 4, 1
	}
	config, err := site.Parse("power.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	s := &switchboard{how: sim.Switching{Takes: switchTakes * time.Second, Works: true, Confirms: true}}
	s.stage = stageOf(t, config, sim.Options{Full: true, Firewall: true, Switching: func(nodes string) sim.Switching {
		s.began, s.nodes = append(s.began, s.Now()), append(s.nodes, nodes)
		return s.how
	}})
	return s
}

func (s *switchboard) wantSwitched(nodes ...string) {
	s.t.Helper()
	if !slices.Equal(s.nodes, nodes) {
		s.t.Fatalf("power_off ran for %q at %v, want %q", s.nodes, s.began, nodes)
	}
}

func (s *stage) drainOf(cluster string) string {
	for _, set := range ask[*tuttiv1.NodesResponse](s, cluster, &tuttiv1.NodesRequest{}).Sets {
		if set.Drained {
			return set.Names + ": " + set.Reason
		}
	}
	return ""
}

func TestWorkRunsAgainOnceItsMachineIsSwitchedOff(t *testing.T) {
	for name, pieces := range map[string][]trace.Piece{"a job": {on("a", 2)}, "a workflow": {on("a", 2), on("b", 2)}} {
		t.Run(name, func(t *testing.T) {
			s := newSwitchboard(t, 4, 2)
			s.send(0, job("w", "wendy", 4*hour, pieces...))
			s.RunUntil(cutAt)
			s.silence(trace.Isolate, s.get("w").Runs[0].Nodes, 10*minute)
			lost := s.get("w").Runs[0].Nodes
			s.RunUntil(givenUpAt + minute)
			s.wantSwitched(lost)
			if got := s.drainOf("a"); got != lost+": it fell silent, and was switched off" {
				t.Errorf("the drain is %q", got)
			}
			s.RunUntil(cutAt + 11*minute)
			if got := s.drainOf("a"); got != "" {
				t.Errorf("the machine is back, and the drain is %q", got)
			}
			s.finish(s.Now()).wantRerun("w", s.began[0]+switchTakes, s.began[0]+switchTakes+5)
		})
	}
}

func TestTheFenceStandsUnlessPowerOffConfirms(t *testing.T) {
	s := newSwitchboard(t, 4, 1)
	s.how.Works = false
	s.send(0, job("j", "jo", 4*hour, on("a", 1)))
	s.RunUntil(cutAt)
	s.silence(trace.Isolate, s.nodeOf("j", 0), 20*minute)
	s.RunUntil(givenUpAt + 20)
	if got := s.drainOf("a"); !strings.Contains(got, "power_off failed: no answer") {
		t.Errorf("the drain is %q", got)
	}
	s.finish(cutAt+15*minute).wantRerun("j", cutAt+11*minute, cutAt+13*minute)
	if len(s.began) < 2 {
		t.Errorf("it was tried only at %v", s.began)
	}
}

func TestANewLeaderSwitchesOffAgain(t *testing.T) {
	for _, after := range []float64{-2, 0, 0.5, 5, switchTakes, switchTakes + 1} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			s := newSwitchboard(t, 4, 1)
			s.send(0, job("j", "jo", 4*hour, on("a", 1)))
			s.RunUntil(cutAt)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 20*minute)
			s.send(givenUpAt+after, fault(trace.Kill, "a", trace.Leader, 5))
			played := s.finish(givenUpAt + 2*minute)
			played.wantRerun("j", s.began[0]+switchTakes, givenUpAt+2*switchTakes+10)
		})
	}
}

func TestAMachineThatIsHeardGetsNoWorkWhileItMayBeSwitchedOff(t *testing.T) {
	s := newSwitchboard(t, 4, 1)
	s.how.Takes = 50 * time.Second
	s.send(0, job("j", "jo", 4*hour, on("a", 1)))
	s.RunUntil(cutAt)
	s.silence(trace.Isolate, s.nodeOf("j", 0), givenUpAt+10-cutAt)
	s.send(givenUpAt+5, fault(trace.Kill, "a", trace.Leader, 5))
	s.send(givenUpAt+20, job("wide", "wendy", minute, on("a", 3)))
	played := s.finish(givenUpAt + 5*minute)
	s.wantSwitched("a1", "a1")
	played.wantUndisturbed("wide")
}

func TestAFailedPowerOffDoesNotEndTheWaitForAnEarlierLeaders(t *testing.T) {
	s := newSwitchboard(t, 4, 1)
	s.how.Takes = 55 * time.Second
	s.send(0, job("j", "jo", 4*hour, on("a", 1)))
	s.RunUntil(cutAt)
	s.silence(trace.Isolate, s.nodeOf("j", 0), givenUpAt+20-cutAt)
	s.send(givenUpAt+5, fault(trace.Kill, "a", trace.Leader, 5))
	s.At(givenUpAt+4, func() { s.how = sim.Switching{Takes: time.Second} })
	s.send(givenUpAt+25, job("wide", "wendy", minute, on("a", 3)))
	if s.RunUntil(givenUpAt + 50); s.drainOf("a") == "" {
		t.Error("the machine is back in service while the first program may run")
	}
	played := s.finish(givenUpAt + 5*minute)
	s.wantSwitched("a1", "a1")
	played.wantUndisturbed("wide")
}

func TestNothingIsSwitchedOff(t *testing.T) {
	for name, c := range map[string]struct {
		nodes, cut int
		once       bool
	}{
		"under a job that may not run again": {4, 1, true},
		"by a leader that hears nobody":      {2, 2, false},
		"by a leader that hears the fewer":   {3, 2, false},
		"when a large part has gone":         {40, 17, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwitchboard(t, c.nodes, 1)
			line := job("j", "jo", 4*hour, on("a", int32(c.cut)))
			line.NoRequeue = c.once
			s.send(0, line)
			s.RunUntil(cutAt)
			s.silence(trace.Isolate, s.get("j").Runs[0].Nodes, 6*minute)
			s.finish(cutAt + 7*minute)
			s.wantSwitched()
		})
	}
}

func TestAMachineIsNotSwitchedOffUnderAJobThatIsGivenUpAndMayNotRunAgain(t *testing.T) {
	s := newSwitchboard(t, 4, 1)
	line := job("j", "jo", 4*hour, on("a", 2))
	line.NoRequeue = true
	s.send(0, line)
	s.RunUntil(cutAt)
	failed := s.nodeOf("j", 1)
	s.silence(trace.Isolate, s.nodeOf("j", 0), 6*minute)
	s.send(cutAt+10, nodeDown(failed, 10))
	s.RunUntil(givenUpAt + minute)
	if state := s.get("j").Summary.State; state == running || state == unknown {
		t.Errorf("it is still %v", state)
	}
	s.finish(cutAt + 7*minute)
	s.wantSwitched()
}

func TestOnlyAFewMachinesAreSwitchedOffAtOnce(t *testing.T) {
	s := newSwitchboard(t, 20, 1)
	s.send(0, job("j", "jo", 4*hour, on("a", 9)))
	s.RunUntil(cutAt)
	s.silence(trace.Pause, s.get("j").Runs[0].Nodes, 20*minute)
	played := s.finish(givenUpAt + 2*minute)
	if len(s.began) != 9 || s.began[4] < s.began[0]+switchTakes || s.began[8] < s.began[4]+switchTakes {
		t.Fatalf("power_off ran at %v", s.began)
	}
	played.wantRerun("j", s.began[8]+switchTakes, s.began[8]+switchTakes+5)
}
