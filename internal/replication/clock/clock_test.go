package clock

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const wrongBy = 5 * time.Minute

func settled(t *testing.T, clusters int) *testSite {
	s := newSite(t, clusters)
	s.start()
	s.run(5 * time.Second)
	return s
}

func TestNewSiteIsInStepWithinAFewRoundTrips(t *testing.T) {
	s := newSite(t, 2)
	s.start()
	s.run(3 * time.Millisecond)
	if !s.inStep(1) || !s.inStep(2) {
		t.Error("not in step")
	}
	s.expectError(0, time.Millisecond)
}

func TestNewLeaderIsInStepWithinARoundTrip(t *testing.T) {
	s := settled(t, 2)
	s.groups[0][0].clock = nil
	s.run(time.Minute)
	s.elect(0, 2)
	s.run(time.Millisecond)
	if !s.groups[0][1].clock.InStep(1) || !s.groups[1][0].clock.InStep(0) {
		t.Error("not in step")
	}
	s.expectError(0, time.Millisecond)
}

func TestDriftIsAbsorbed(t *testing.T) {
	for latency, within := range map[time.Duration]time.Duration{
		200 * time.Microsecond: 2 * time.Millisecond,
		20 * time.Millisecond:  10 * time.Millisecond,
	} {
		s := newSite(t, 3)
		s.latency = latency
		s.each(func(m *machine) { m.ppm = []int64{300, -300, 100, 0}[m.addr.Group] + 10*int64(m.addr.Replica) })
		s.start()
		for range 30 {
			s.run(time.Minute)
			s.expectError(0, within)
		}
	}
}

func TestWrongWallClocksChangeNothingAndAreNamed(t *testing.T) {
	for group := range 3 {
		s := settled(t, 2)
		s.each(func(m *machine) { m.skew = wrongBy }, group)
		other := s.groups[(group+1)%3]
		other[1].skew = -2 * time.Second
		s.run(10 * time.Minute)
		s.expectError(0, 2*time.Millisecond)
		name := s.site.GroupName(group)
		if got, want := s.groups[group][0].warnings(), "the wall clock of "+name+" replica 3 is 5m0s ahead of site time"; !strings.Contains(got, want) {
			t.Errorf("%q does not say %q", got, want)
		}
		if got := other[0].warnings(); !strings.HasSuffix(got, "replica 2 is 2s behind site time") || strings.Contains(got, "\n") {
			t.Errorf("the other group says %q", got)
		}
	}
}

func TestOneFastMonotonicClockDragsNoOtherGroup(t *testing.T) {
	for fast := range 3 {
		s := newSite(t, 2)
		s.groups[fast][0].ppm = 5000
		s.start()
		s.run(20 * time.Minute)
		if !s.inStep(1) || !s.inStep(2) {
			t.Errorf("with group %d fast, the site is out of step", fast)
		}
		s.each(func(m *machine) { m.clock = nil }, fast)
		s.expectError(0, 5*time.Millisecond)
	}
}

func TestGroupBornWrongGetsInStep(t *testing.T) {
	for group := range 3 {
		for _, skew := range []time.Duration{wrongBy, -wrongBy} {
			for _, apart := range []time.Duration{0, time.Minute} {
				s := newSite(t, 2)
				s.each(func(m *machine) { m.skew = skew }, group)
				s.cut[group] = apart > 0
				s.start()
				s.run(apart)
				s.cut[group] = false
				s.run(3 * time.Second)
				s.expectError(0, 5*time.Millisecond)
				if !s.inStep(1) || !s.inStep(2) || s.steps() != 1 {
					t.Errorf("group %d, %v off: in step %v %v after %d steps", group, skew, s.inStep(1), s.inStep(2), s.steps())
				}
			}
		}
	}
}

func TestTwoGroupsThatDisagreeSettleOnOneTime(t *testing.T) {
	s := newSite(t, 1)
	s.each(func(m *machine) { m.skew = wrongBy }, 1)
	s.start()
	s.run(time.Second)
	if got := s.groups[0][0].warnings(); s.inStep(1) || !strings.Contains(got, "site time on c1 is 5m0s ahead of that on parent") {
		t.Errorf("in step: %v, with warnings %q", s.inStep(1), got)
	}
	s.run(tieWait + 2*time.Second)
	s.expectError(0, 5*time.Millisecond)
}

func TestOneWrongClockLosesATieAfterABlackout(t *testing.T) {
	for group := range 2 {
		for _, skew := range []time.Duration{wrongBy, -wrongBy} {
			s := settled(t, 1)
			s.each((*machine).reboot)
			s.each(func(m *machine) { m.skew = skew }, group)
			s.run(time.Minute)
			s.start()
			s.run(tieWait + 3*time.Second)
			s.expectError(0, 5*time.Millisecond)
		}
	}
}

func TestLateMajorityOverturnsATie(t *testing.T) {
	s := newSite(t, 2)
	s.each(func(m *machine) { m.skew = -wrongBy }, 0)
	s.start(0, 1)
	s.run(absentWait / 2)
	if s.inStep(1) {
		t.Error("a tie was settled without waiting for the third group")
	}
	s.run(absentWait)
	if !s.inStep(1) {
		t.Error("a tie was never settled")
	}
	s.start(2)
	s.run(3 * time.Second)
	s.expectError(0, 5*time.Millisecond)
}

func TestStepOutlivesTheLeaderThatMadeIt(t *testing.T) {
	s := newSite(t, 1)
	s.each(func(m *machine) { m.skew = wrongBy }, 1)
	s.start()
	for range 100_000 {
		if s.run(100 * time.Microsecond); s.steps() > 0 {
			break
		}
	}
	s.elect(1, 2)
	s.cut[1] = true
	s.run(2 * time.Second)
	s.expectError(0, 5*time.Millisecond)
}

func TestTimeCarriesOnAcrossRestartsAndReboots(t *testing.T) {
	reboot := (*machine).reboot
	cases := map[string]func(s *testSite){
		"every process restarts": func(s *testSite) {
			s.each(func(m *machine) { m.clock, m.skew = nil, wrongBy })
		},
		"most groups reboot with the same wrong clock": func(s *testSite) {
			s.each(func(m *machine) { m.reboot(); m.skew = wrongBy }, 0, 1)
		},
		"a group loses its disks": func(s *testSite) {
			s.each(func(m *machine) { m.reboot(); m.saved, m.skew = nil, -wrongBy }, 2)
		},
		"the site reboots, and each leader's clock is wrong": func(s *testSite) {
			s.each(reboot)
			for _, group := range s.groups {
				group[0].skew = wrongBy
			}
		},
		"the site reboots, which mends its clocks": func(s *testSite) {
			s.each(func(m *machine) { m.skew = []time.Duration{-wrongBy, wrongBy, -time.Hour}[m.addr.Group] })
			s.run(2 * checkpointGap)
			s.each(func(m *machine) { m.reboot(); m.skew = 0 })
		},
		"the site reboots with clocks that were already wrong": func(s *testSite) {
			s.each(func(m *machine) { m.skew = time.Duration(m.addr.Group+1) * wrongBy })
			s.run(2 * checkpointGap)
			s.each(reboot)
		},
	}
	for name, disturb := range cases {
		t.Run(name, func(t *testing.T) {
			s := settled(t, 2)
			disturb(s)
			s.run(10 * time.Second)
			s.each(func(m *machine) {
				if m.clock == nil {
					m.start(1)
				}
			})
			s.run(3 * time.Second)
			s.expectError(0, 10*time.Millisecond)
		})
	}
}

// Fences count afresh from SteadySince, so one that is too late delays every job that waits for a fence.
func TestARebootedReplicaTakesItsGroupsSteadyTime(t *testing.T) {
	for name, leader := range map[string]int{"as a follower": 1, "as the leader": 3} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 2)
			s.start()
			s.run(10 * time.Minute)
			// The other groups answer before its own does.
			s.latency = time.Microsecond
			m := s.groups[1][2]
			m.reboot()
			s.elect(1, leader)
			m.start(leader)
			s.run(time.Second)
			if since := m.clock.SteadySince(); s.now.Sub(since) < 10*time.Minute {
				t.Errorf("it has been steady for only %v", s.now.Sub(since))
			}
		})
	}
}

func TestARebootedGroupIsSteadyOnlySinceItsBoot(t *testing.T) {
	s := newSite(t, 2)
	s.start()
	s.run(10 * time.Minute)
	s.each((*machine).reboot, 1)
	s.start(1)
	s.run(time.Second)
	s.each(func(m *machine) {
		if steady := s.now.Sub(m.clock.SteadySince()); steady > 2*time.Second {
			t.Errorf("%v has been steady for %v", m.addr, steady)
		}
	}, 1)
}

func TestAGroupThatWasOnlyStoppedStaysSteadyIfMostOfItKeptItsTime(t *testing.T) {
	for name, c := range map[string]struct {
		outage    time.Duration
		meanwhile func(m *machine)
		steady    bool
	}{
		"briefly":       {savedLife / 2, func(*machine) {}, true},
		"for long":      {10 * savedLife, func(*machine) {}, true},
		"two rebooted":  {2 * savedLife, func(m *machine) { rebootAbove(m, 1) }, false},
		"one rebooted":  {2 * savedLife, func(m *machine) { rebootAbove(m, 2) }, true},
		"clocks ran on": {10 * savedLife, func(m *machine) { m.ppm = 5000 }, false},
	} {
		s := newSite(t, 2)
		s.start()
		s.run(10 * time.Minute)
		s.each(func(m *machine) { m.clock = nil }, 1)
		s.each(c.meanwhile, 1)
		s.run(c.outage)
		s.start(1)
		s.run(time.Second)
		if steady := s.now.Sub(s.groups[1][0].clock.SteadySince()); (steady >= 10*time.Minute) != c.steady {
			t.Errorf("%s: it has been steady for %v", name, steady)
		}
	}
}

func rebootAbove(m *machine, replica int) {
	if m.addr.Replica > replica {
		m.reboot()
	}
}

// What two replicas dated by their guess must not seem older than it is, whichever of the three leads next.
func TestDroppingAGuessForAMatesTimeIsAJumpForTheWholeGroup(t *testing.T) {
	s := newSite(t, 2)
	s.start()
	s.run(time.Minute)
	pair, third := s.groups[1][:2], s.groups[1][2]
	kept := third.clock
	third.clock, s.cut[1] = nil, true
	for _, m := range pair {
		m.reboot()
		m.skew = -time.Hour
	}
	s.run(5 * time.Minute)
	for _, m := range pair {
		m.start(1)
	}
	s.run(time.Minute)
	if behind := s.now.Sub(pair[0].clock.Now()); !pair[0].clock.Ready() || behind < 4*time.Minute {
		t.Fatalf("the pair should lead on a guess, which is behind by %v", behind)
	}
	third.clock = kept
	third.advance()
	s.run(3 * time.Second)
	s.expectError(0, agreement)
	s.each(func(m *machine) {
		if steady := s.now.Sub(m.clock.SteadySince()); steady > 4*time.Second {
			t.Errorf("%v has been steady for %v", m.addr, steady)
		}
	}, 1)
}

func TestRebootNeverResumesBeforeTheSavedTime(t *testing.T) {
	s := settled(t, 2)
	s.each(func(m *machine) { m.reboot(); m.skew = -time.Hour })
	s.start()
	s.run(time.Second)
	s.expectError(-checkpointGap/2, checkpointGap)
}

func TestGroupsThatDriftedApartSlewBack(t *testing.T) {
	s := newSite(t, 2)
	s.each(func(m *machine) { m.ppm = 500 }, 1)
	s.start()
	s.run(5 * time.Second)
	s.cut[1] = true
	s.run(30 * time.Minute)
	s.cut[1] = false
	s.run(2 * time.Second)
	if s.inStep(1) {
		t.Error("groups 0.9 s apart are in step")
	}
	s.run(3 * time.Minute)
	s.expectError(0, 2*time.Millisecond)
	if s.steps() != 0 {
		t.Error("a clock stepped")
	}
}

func TestAgentsWallClocksAreNamed(t *testing.T) {
	s := settled(t, 1)
	leader := s.groups[1][0]
	report := func(agent int, skew time.Duration) {
		leader.clock.Observe(core.Addr{Peer: core.Peer{Group: 1, Agent: agent}}, &wire.Stamp{Wall: int64(s.now.Add(skew))})
	}
	report(1, wrongBy)
	report(2, 10*time.Second)
	report(1, 0)
	if got, want := leader.warnings(), "the wall clock of c1 agent 2 is 10s ahead of site time"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTimersNeverWakeEarly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		var o offset
		o.set(time.Duration(random.Int64N(1e12)))
		o.slew(o.base+time.Duration(random.Int64N(2e7)-1e7), []rate{gently, briskly}[random.IntN(2)], 0)
		now := core.Time(random.Int64N(2e9))
		target := now.Add(o.at(now)) + core.Time(random.Int64N(1<<random.IntN(36)))
		if wake := o.reach(target, now); wake.Add(o.at(wake)) < target {
			t.Fatalf("%+v at %d wakes at %d, before %d", o, now, wake, target)
		}
	}
}

// blackout reboots every machine, and runs the site for a while after an outage.
func (s *testSite) blackout(outage, up time.Duration) {
	s.each((*machine).reboot)
	s.run(outage)
	s.start()
	s.run(up)
}

func TestAClockThatGaveItselfAwayStaysInDoubtThroughAnotherBlackout(t *testing.T) {
	for group := range 2 {
		s := settled(t, 1)
		s.each(func(m *machine) { m.skew = -20 * time.Second }, group)
		s.blackout(10*time.Second, 3*time.Second)
		s.blackout(time.Minute, tieWait+3*time.Second)
		s.expectError(0, 5*time.Millisecond)
	}
}

func TestAnotherBlackoutDoesNotTurnATieIntoAMajority(t *testing.T) {
	s := settled(t, 1)
	s.each(func(m *machine) { m.skew = -20 * time.Second }, 1)
	s.blackout(time.Minute, tieWait+5*time.Second)
	s.expectError(-20*time.Second, 5*time.Millisecond)
	s.blackout(time.Minute, tieWait+3*time.Second)
	s.each(func(m *machine) { m.skew = 0 })
	s.run(5 * time.Second)
	s.expectError(0, 5*time.Millisecond)
}

func TestASiteThatResumedAtItsSavedTimeWaitsForSoundWallClocks(t *testing.T) {
	s := settled(t, 2)
	s.each(func(m *machine) { m.skew = -2 * time.Minute })
	s.blackout(time.Minute, time.Second)
	if !s.inStep(1) || !s.inStep(2) {
		t.Error("not in step")
	}
	// By now the wrong clocks have passed the saved time.
	s.run(5 * time.Minute)
	s.expectError(-time.Minute-checkpointGap/2, checkpointGap)
	s.each(func(m *machine) { m.skew = 0 })
	s.run(5 * time.Second)
	s.expectError(0, 5*time.Millisecond)
}
