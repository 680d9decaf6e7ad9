package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A looker answers each look after a delay. If it sees the folder of an actor, it finds what was there when it was asked.
type looker struct {
	stubborn
	w       *world
	host    *host
	delay   time.Duration
	finding wire.Finding
	sees    *actor
	looks   int
}

func (l *looker) FindReceipt(_ *wire.Receipt, done func(wire.Finding, *wire.ShareState)) {
	finding, exit := l.finding, (*wire.ShareState)(nil)
	if l.looks++; l.sees != nil && l.sees.state.Outcome == completed {
		finding, exit = wire.Finding_FINDING_FOUND, l.sees.state
	}
	l.w.after(l.delay, func() { l.w.onHost(l.host, func() { done(finding, exit) }) })
}

func (w *world) bootLooker(h *host, l *looker) {
	l.w, l.host = w, h
	w.cut(h)
	h.agent = agent.New(h.env, w.cluster, h.number, l)
	w.connect(h)
}

func (w *world) fate() jobspec.Fate {
	end := []*wire.RunStatus{w.status(job1)}
	return jobspec.Decide(false, jobspec.Attempt{Outcome: end[0].Outcome, Runs: end, Work: end}).Fate
}

func (w *world) isOver() bool      { return w.status(job1).Ended != 0 && w.status(job1).Fence == 0 }
func (w *world) isHeld() bool      { return w.isOver() && w.fate() == jobspec.InDoubt }
func (w *world) mayRunAgain() bool { return w.isOver() && w.fate() == jobspec.RunsAgain }

// awaitFate passes time until the job has ended, and is no longer fenced.
func (w *world) awaitFate() jobspec.Fate {
	w.Helper()
	for range 20 * time.Minute / moment {
		if w.pass(moment); w.isOver() {
			return w.fate()
		}
	}
	w.Fatalf("it stays at %v", w.status(job1))
	return 0
}

// withLookers starts a script on the first of some machines, and makes lookers of the others.
func withLookers(t *testing.T, machines int, p plot, lookerOn func(i int, script *actor) *looker) (*world, *actor) {
	w := newWorld(t, newCluster(machines, 1, 1))
	script := withActors(w)[0]
	p.begin(w, []*actor{script})
	w.pass(time.Second)
	for i, h := range w.hosts[1:] {
		w.bootLooker(h, lookerOn(i+1, script))
	}
	w.pass(time.Second)
	return w, script
}

func TestAReceiptIsFoundByWhicheverMachineHasItsFolder(t *testing.T) {
	t.Parallel()
	const machines = 40
	for mounted := 1; mounted < machines; mounted++ {
		w, _ := withLookers(t, machines, plot{limit: time.Hour, exit: 5 * time.Second}, func(i int, script *actor) *looker {
			if i == mounted {
				return &looker{finding: wire.Finding_FINDING_NONE, sees: script}
			}
			return &looker{finding: wire.Finding_FINDING_NO_FOLDER}
		})
		if w.cut(w.hosts[0]); w.awaitFate() != jobspec.Stands {
			t.Errorf("with the folder on machine %d, it is %v", mounted, w.status(job1))
		}
	}
}

func TestOnlyAnAnswerOfNoneLetsALostJobRunAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		exit time.Duration
		like looker
		want jobspec.Fate
	}{
		"a slow look finds it":   {5 * time.Second, looker{delay: 18 * time.Second}, jobspec.Stands},
		"a slow look finds none": {0, looker{delay: 18 * time.Second, finding: wire.Finding_FINDING_NONE}, jobspec.RunsAgain},
		"all lack the folder":    {0, looker{finding: wire.Finding_FINDING_NO_FOLDER}, jobspec.RunsAgain},
		"the looks hang":         {0, looker{delay: time.Hour}, jobspec.InDoubt},
		"the looks fail":         {0, looker{}, jobspec.InDoubt},
	} {
		for _, dead := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", declared dead: ", dead), func(t *testing.T) {
				w, _ := withLookers(t, 4, plot{limit: time.Hour, exit: c.exit}, func(_ int, script *actor) *looker {
					return &looker{delay: c.like.delay, finding: c.like.finding, sees: script}
				})
				w.cut(w.hosts[0])
				if w.pass(10 * time.Second); dead {
					w.do(func(f *Fleet) { f.bury(&f.agents[0]) })
				}
				if got := w.awaitFate(); got != c.want {
					t.Errorf("its fate is %v, and it is %v", got, w.status(job1))
				}
			})
		}
	}
}

func TestALookFromBeforeTheFenceRulesNothingOut(t *testing.T) {
	t.Parallel()
	w, script := withLookers(t, 4, plot{limit: time.Hour}, func(_ int, script *actor) *looker {
		return &looker{delay: 8 * time.Second, finding: wire.Finding_FINDING_NONE, sees: script}
	})
	w.cut(w.hosts[0])
	for w.status(job1).Fence == 0 || w.status(job1).Fence > int64(w.now.Add(2*time.Second)) {
		w.pass(moment)
	}
	if script.exit(0); w.awaitFate() != jobspec.Stands {
		t.Errorf("it is %v", w.status(job1))
	}
}

func TestAHeldJobRunsAgainOnceItsOwnMachineSaysThatItHadNotCompleted(t *testing.T) {
	t.Parallel()
	w, _ := withLookers(t, 2, plot{limit: time.Hour}, func(int, *actor) *looker { return &looker{} })
	if w.cut(w.hosts[0]); w.awaitFate() != jobspec.InDoubt {
		t.Fatalf("it is %v", w.status(job1))
	}
	w.connect(w.hosts[0])
	if w.pass(10 * time.Second); !w.mayRunAgain() {
		t.Errorf("it is %v", w.status(job1))
	}
}

func TestALossThatAnAgentInTouchInfersAwaitsTheSearch(t *testing.T) {
	t.Parallel()
	done := &actor{state: &wire.ShareState{}}
	w, script := withLookers(t, 2, plot{limit: time.Hour}, func(int, *actor) *looker { return &looker{sees: done} })
	done.state = &wire.ShareState{Share: script.order.Share, Outcome: completed, Started: script.state.Started, Stopped: int64(script.now())}
	script.tell(func(s *wire.ShareState) {
		s.Phase, s.Inferred, s.Outcome, s.Stopped, s.Ended = wire.ShareState_PHASE_ENDED, true, nodeFailure, int64(script.now()), int64(script.now())
	})
	if w.awaitFate() != jobspec.Stands {
		t.Errorf("it is %v", w.status(job1))
	}
}

func TestASearchAsksFewMachinesIfTheyHaveTheFolder(t *testing.T) {
	t.Parallel()
	var all []*looker
	w, _ := withLookers(t, 200, plot{limit: time.Hour}, func(int, *actor) *looker {
		all = append(all, &looker{finding: wire.Finding_FINDING_NONE})
		return all[len(all)-1]
	})
	w.cut(w.hosts[0])
	w.awaitFate()
	looks := 0
	for _, l := range all {
		looks += l.looks
	}
	if looks > 5*lookers {
		t.Errorf("there were %d looks", looks)
	}
}

func TestAJobThatIsHeldAfterARebootGoesOnOnceItsFolderCanBeRead(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]jobspec.Fate{"no receipt": jobspec.RunsAgain, "a receipt": jobspec.Stands, "too late": jobspec.InDoubt} {
		t.Run(name, func(t *testing.T) {
			other := &looker{}
			w, script := withLookers(t, 2, plot{limit: 2 * time.Hour}, func(int, *actor) *looker { return other })
			done := &wire.ShareState{Share: script.order.Share, Outcome: completed, Started: script.state.Started, Stopped: int64(script.now())}
			if w.bootLooker(w.hosts[0], &looker{}); w.awaitFate() != jobspec.InDoubt {
				t.Fatalf("it is %v", w.status(job1))
			}
			switch name {
			case "too late":
				w.pass(longestSearch + mostLookGap)
			case "a receipt":
				other.sees = &actor{state: done}
			}
			other.finding = wire.Finding_FINDING_NONE
			if w.pass(time.Minute); w.fate() != want || w.status(job1).Unheard != "" {
				t.Errorf("it is %v", w.status(job1))
			}
		})
	}
}
