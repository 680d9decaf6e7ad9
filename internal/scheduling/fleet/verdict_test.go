package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

const (
	completed   = wire.Outcome_OUTCOME_COMPLETED
	failed      = wire.Outcome_OUTCOME_FAILED
	timedOut    = wire.Outcome_OUTCOME_TIMEOUT
	nodeFailure = wire.Outcome_OUTCOME_NODE_FAILURE
	killedAlone = wire.Outcome_OUTCOME_KILLED_ALONE
)

const moment = 10 * time.Millisecond

func scriptFor(limit time.Duration) *wire.Task {
	return &wire.Task{Limit: int64(limit), Script: &tuttiv1.Script{Text: "true"}}
}

// A plot is what happens on a run's machines, whatever its scheduler hears.
type plot struct {
	piece bool
	limit time.Duration
	// The script exits with code after exit, and the last node is shut down after shutdown, unless those are zero.
	exit, shutdown time.Duration
	code           int32
	graces         [3]time.Duration
}

func randomPlot(dice *rand.Rand) plot {
	seconds := func(from ...int) time.Duration { return time.Duration(from[dice.IntN(len(from))]) * time.Second }
	p := plot{piece: dice.IntN(2) == 0, limit: seconds(12, 60), exit: seconds(0, 2, 6), shutdown: seconds(0, 0, 1, 3, 7, 14), code: dice.Int32N(2)}
	if p.shutdown != 0 && dice.IntN(3) == 0 {
		p.exit = p.shutdown + time.Millisecond // It misses the node at once.
	}
	for i := range p.graces {
		p.graces[i] = seconds(0, 0, 2, 5)
	}
	return p
}

// first returns what happens first, and how long after the start.
func (p plot) first() (outcome wire.Outcome, after time.Duration) {
	outcome, after = timedOut, p.limit
	consider := func(o wire.Outcome, d time.Duration) {
		if d != 0 && d < after {
			outcome, after = o, d
		}
	}
	if p.piece {
		consider(killedAlone, core.LeaseStep)
	}
	consider(map[int32]wire.Outcome{0: completed, 1: failed}[p.code], p.exit)
	consider(nodeFailure, p.shutdown)
	return outcome, after
}

// begin returns once the orders to start have arrived, and before any answer has.
func (p plot) begin(w *world, actors []*actor) (start core.Time) {
	for i, a := range actors {
		a.grace = p.graces[i]
	}
	if start = w.now; p.piece {
		start = w.arm(scriptFor(p.limit), int32(len(actors)))
		w.letGo()
		w.pass(time.Second)
	} else {
		w.launch(job1, scriptFor(p.limit), int32(len(actors)))
		w.pass(1500 * time.Microsecond)
	}
	if p.exit != 0 {
		w.at(start.Add(p.exit), func() { actors[0].exit(p.code) })
	}
	if p.shutdown != 0 {
		w.at(start.Add(p.shutdown), actors[len(actors)-1].shutDown)
	}
	return start
}

// meddle delays, reorders and repeats reports, and changes the leader, for a while. An agent may
// be away for long enough to be given up.
func meddle(w *world, dice *rand.Rand) {
	w.delay = func() time.Duration { return time.Duration(dice.Int64N(int64(20 * time.Millisecond))) }
	for range 12 {
		switch h := w.hosts[dice.IntN(len(w.hosts))]; dice.IntN(6) {
		case 0:
			w.failOver()
		case 1, 2:
			w.cut(h)
		default:
			w.cut(h)
			w.connect(h)
		}
		pauses := []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond, time.Second, 3 * time.Second, 25 * time.Second, 3 * time.Minute}
		w.pass(pauses[dice.IntN(len(pauses))])
	}
	for _, i := range dice.Perm(len(w.hosts)) {
		w.connect(w.hosts[i])
		w.pass(100 * time.Millisecond)
	}
}

func TestNoOrderOfReportsChangesAnOutcomeOrAStart(t *testing.T) {
	for seed := range uint64(3000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		p, w := randomPlot(dice), newWorld(t, newCluster(3, 1, 1))
		start := p.begin(w, withActors(w))
		meddle(w, dice)
		w.pass(2 * time.Minute)

		got := w.status(job1)
		near := func(t int64, d time.Duration) bool {
			return core.Time(t).Sub(start.Add(d)).Abs() < 100*time.Millisecond
		}
		want, after := p.first()
		if got.Outcome != want || got.Ended == 0 || got.Unheard != "" || !near(got.Started, 0) || !near(got.Stopped, after) || got.Ended < got.Stopped {
			t.Fatalf("seed %d: %+v ended as %v, want %v after %v from %d", seed, p, got, want, after, start)
		}
		if want == failed && got.ExitCode != p.code || got.CostsTry != (want == nodeFailure) {
			t.Fatalf("seed %d: %+v ended as %v", seed, p, got)
		}
	}
}

func TestAScriptThatExitsAfterAMachineHasDiedHasNotCompleted(t *testing.T) {
	for name, after := range map[string]func(w *world, dead *host){
		"it stays dead":        func(w *world, _ *host) { w.pass(3 * time.Minute) },
		"it has no disk":       func(w *world, dead *host) { w.restart(dead); w.connect(dead) },
		"it is given up first": func(w *world, dead *host) { w.pass(3 * time.Minute); w.restart(dead); w.connect(dead) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
			w.pass(2 * time.Second)
			actors[1].dead = true
			w.cut(w.hosts[1])
			w.pass(10 * time.Second)
			after(w, w.hosts[1])
			w.pass(time.Second)
			w.wantEnded(job1, nodeFailure)
		})
	}
}

func TestARebootIsDatedByHowLongItsShareRan(t *testing.T) {
	for lasted, want := range map[time.Duration]wire.Outcome{2 * time.Second: nodeFailure, 5 * time.Second: completed} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, actors)
		w.pass(time.Second)
		actors[1].dead = true
		w.cut(w.hosts[1])
		w.pass(time.Minute)
		now := int64(actors[1].now())
		actors[1].news = []*wire.ShareState{{
			Share: actors[1].order.Share, Phase: wire.ShareState_PHASE_ENDED, Outcome: nodeFailure, Ran: true, Rebooted: true, Started: now - int64(lasted), Ended: now,
		}}
		w.hosts[1].agent = agent.New(w.hosts[1].env, w.cluster, 2, actors[1])
		w.connectAll()
		w.pass(time.Second)
		w.wantEnded(job1, want)
	}
}

func TestAFailureWithoutSomeNodesIsNotTheJobsOwn(t *testing.T) {
	w := newWorld(t, newCluster(2, 4, 1))
	w.hosts[1].hangUp()
	w.launch(job1, &wire.Task{Limit: int64(time.Minute), Runtime: int64(time.Second), ExitCode: 1}, 8)
	w.pass(7 * time.Second)
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, nodeFailure)
}

func TestAQuickScriptNeedsNoneOfTheNodesThatItsEndKeptFromStarting(t *testing.T) {
	for _, c := range []struct {
		code       int32
		exit, away time.Duration
		want       wire.Outcome
	}{
		{0, moment, time.Second, completed},
		{1, moment, time.Second, failed},
		{0, moment, 7 * time.Second, completed},
		{1, moment, 7 * time.Second, failed},
		{1, 2 * time.Second, 7 * time.Second, nodeFailure},
	} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		w.hosts[1].hangUp()
		plot{limit: time.Hour, exit: c.exit, code: c.code}.begin(w, actors)
		w.pass(c.away)
		w.connectAll()
		w.pass(time.Second)
		if got := w.status(job1); got.Ended == 0 || got.Outcome != c.want || (got.Started == 0) != (c.want == nodeFailure) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestANewLeaderKnowsWhenTheScriptEnded(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	start := plot{limit: 5 * time.Second, graces: [3]time.Duration{core.KillGrace}}.begin(w, withActors(w))
	w.pass(2 * time.Second)
	w.cut(w.hosts[1])
	w.pass(10 * time.Second)
	w.failOver()
	w.connectAll()
	w.pass(time.Second)
	if got := w.status(job1); core.Time(got.Ended).Sub(start) < 10*time.Second {
		t.Errorf("its script lived for 10 s from %d, and it is %v", start, got)
	}
}

func TestARunThatWasDecidedInAnOlderFormatKeepsItsOutcome(t *testing.T) {
	for _, code := range []int32{0, 3} {
		t.Run(fmt.Sprint("exit ", code), func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			actors := withActors(w)
			plot{limit: time.Hour, exit: time.Second, code: code, graces: [3]time.Duration{0, core.KillGrace}}.begin(w, actors)
			w.pass(2 * time.Second)
			was := w.status(job1)
			w.do(func(f *Fleet) {
				row := f.Run(job1).row
				w.env.Put(job1.key(runTable), &rows.FleetRun{
					Job: row.Job, Attempt: row.Attempt, Task: row.Task, Start: row.Start, Going: true, Scripted: true, ScriptLasted: row.ScriptLasted,
					Status: &wire.RunStatus{Nodes: was.Nodes, Started: was.Started, Outcome: was.Outcome, ExitCode: was.ExitCode},
				})
			})
			w.failOver()
			w.connectAll()
			w.pass(10 * time.Second)
			if w.wantEnded(job1, was.Outcome); w.status(job1).ExitCode != code {
				t.Errorf("got %v", w.status(job1))
			}
		})
	}
}

func TestAScriptCompletesIfOnlyTheAgentOfAnotherNodeIsGone(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"it is heard at once":       func(*world) {},
		"a new leader hears it":     func(w *world) { w.failOver(); w.pass(10 * time.Second) },
		"it is heard once given up": func(w *world) { w.cut(w.hosts[0]); w.pass(3 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newCluster(2, 1, 1))
			plot{limit: time.Hour, exit: 3 * time.Second}.begin(w, withActors(w))
			w.pass(time.Second)
			w.cut(w.hosts[1])
			meanwhile(w)
			w.connect(w.hosts[0])
			w.pass(3 * time.Minute)
			w.wantEnded(job1, completed)
		})
	}
}
