package fleet

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A brush is faults around a script of three nodes, of which only a death before its exit can reach it.
type brush struct {
	code int32
	// late is how long its own agent holds up its launch. It then works for so long, of a limit of 10 s.
	late, work time.Duration
	// The last node runs tasks if it is busy. Its agent may restart at the launch, or be gone for good from after it.
	busy, restarts, gone bool
	// death is how long after the exit the last machine dies, unless it is zero.
	death time.Duration
	// outage has the schedulers away around the exit, and unanswered has the nodes too slow for the roll call.
	outage, unanswered bool
}

func randomBrush(dice *rand.Rand) brush {
	oneOf := func(from ...time.Duration) time.Duration { return from[dice.IntN(len(from))] }
	toss := func() bool { return dice.IntN(2) == 0 }
	b := brush{code: dice.Int32N(2), restarts: dice.IntN(4) == 0}
	if b.restarts {
		if b.work = moment; b.code == 0 {
			b.work = oneOf(moment, 2*time.Second)
		}
		return b
	}
	b.late, b.work = oneOf(0, time.Second, 3*time.Second), oneOf(4*time.Second, 8*time.Second, 10*time.Second-moment)
	b.busy, b.gone, b.outage, b.unanswered = toss(), toss(), toss(), dice.IntN(4) == 0
	b.death = oneOf(0, -time.Second, moment, 5*time.Second)
	if b.unanswered {
		// The node must last until the scheduler has it tried.
		b.late, b.work, b.outage, b.death = 0, 4*time.Second, false, min(b.death, 0)
	}
	return b
}

func (b brush) play(w *world) {
	actors := withActors(w)
	last := actors[2]
	last.busy, actors[0].unanswered = b.busy, b.unanswered
	w.hosts[0].pausedUntil = w.now.Add(b.late)
	if b.restarts {
		last.host.hangUp()
		w.after(3*time.Second, func() { w.restart(last.host); w.connectAll() })
	}
	exit := b.late + b.work
	if b.gone {
		w.after(b.late+time.Second, func() { w.cut(last.host) })
	}
	if b.death != 0 {
		w.after(exit+b.death, func() { last.dead = true; w.cut(last.host) })
	}
	if b.outage {
		w.after(b.late+2*time.Second, w.failOver)
		w.after(30*time.Second, func() {
			for _, a := range actors {
				if a != last || !b.gone && b.death == 0 {
					w.connect(a.host)
				}
			}
		})
	}
	limit := 10 * time.Second
	if b.unanswered {
		limit = time.Hour
	}
	plot{limit: limit, exit: exit, code: b.code}.begin(w, actors)
	w.pass(5 * time.Minute)
}

func TestNoFaultThatAScriptCannotHaveFeltChangesItsOutcome(t *testing.T) {
	tried := map[brush]bool{}
	for seed := range uint64(3000) {
		b := randomBrush(rand.New(rand.NewPCG(seed, 0)))
		if tried[b] {
			continue
		}
		tried[b] = true
		w, want := newWorld(t, newCluster(3, 1, 1)), agent.Verdict(b.code)
		if b.play(w); b.death < 0 {
			want = nodeFailure
		}
		if got := w.status(job1); got.Ended == 0 || got.Outcome != want {
			t.Errorf("seed %d: %+v ended as %v, want %v", seed, b, got.Outcome, want)
		}
	}
}

func TestALateScriptThatIsUnheardTimesOutOnlyIfItLostTasks(t *testing.T) {
	for busy, want := range map[bool]wire.Outcome{false: completed, true: timedOut} {
		w := newWorld(t, newCluster(2, 1, 1))
		actors := withActors(w)
		actors[1].busy, w.hosts[0].pausedUntil = busy, w.now.Add(3*time.Second)
		plot{limit: 10 * time.Second, exit: 11 * time.Second}.begin(w, actors)
		w.pass(time.Second)
		w.cut(w.hosts[1])
		w.pass(20 * time.Second)
		w.connectAll()
		w.pass(time.Second)
		w.wantEnded(job1, want)
	}
}

func TestAScriptThatFailsAtOnceWithoutAMachineThatRebootedIsLost(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	w.hosts[1].hangUp()
	plot{limit: time.Hour, exit: moment, code: 1}.begin(w, actors)
	w.pass(time.Minute)
	w.hosts[1].ahead -= time.Hour
	w.restart(w.hosts[1])
	w.connectAll()
	w.pass(time.Second)
	w.wantEnded(job1, nodeFailure)
}

func TestAHetjobsOtherPieceCountsItsLimitFromTheScriptsStart(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, time.Minute: core.StartDeadline} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			w, task := newWorld(t, newCluster(2, 1, 1)), scriptFor(10*time.Second)
			withActors(w)
			id := RunID{Job: job1.Job, Attempt: job1.Attempt, Piece: 1}
			task.Piece, task.Script.Hetjob = 1, true
			start := w.now.Add(2 * time.Second)
			w.do(func(f *Fleet) {
				if _, err := f.Arm(id, task, []int32{2}, start); err != nil {
					t.Fatal(err)
				}
				f.Go(id, nil)
			})
			w.pass(6 * time.Second)
			w.do(func(f *Fleet) { f.CountFrom(id, start.Add(late)) })
			w.pass(time.Minute)
			if got := w.status(id); got.Outcome != timedOut || core.Time(got.Stopped).Sub(start.Add(10*time.Second+want)).Abs() > 100*time.Millisecond {
				t.Errorf("from %d it is %v", start, got)
			}
		})
	}
}
