package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// playLongSilences cuts agents off and changes leader, for minutes at a time. It returns
// when each job's run was first said to have stopped everywhere, and its last status.
func playLongSilences(t *testing.T, seed uint64) (*world, map[uint64]core.Time, map[uint64]*wire.RunStatus) {
	r := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(t, newCluster(2+r.IntN(5), 2, 1))
	upTo := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
	stopped, last := map[uint64]core.Time{}, map[uint64]*wire.RunStatus{}
	w.changed = func(run *Run) {
		job := run.ID.Job
		if last[job] = run.Status; run.Status.Ended != 0 && run.Status.Fence == 0 && stopped[job] == 0 {
			stopped[job] = w.now
		}
		w.fleet.Forget(run.ID)
	}
	away := map[*host]core.Time{}
	reconnect := func(h *host, after time.Duration) {
		away[h] = max(away[h], w.now.Add(after))
		w.after(after, func() {
			if w.now >= away[h] {
				w.connect(h)
			}
		})
	}
	for job := range uint64(60) {
		length := upTo([]time.Duration{5 * time.Second, 3 * time.Minute, 20 * time.Minute}[r.IntN(3)])
		switch h, free := w.hosts[r.IntN(len(w.hosts))], w.fleet.Free()[0]; r.IntN(6) {
		case 0:
			w.cut(h)
			reconnect(h, length)
		case 1:
			w.failOver()
			for _, h := range w.hosts {
				reconnect(h, upTo(time.Second))
			}
		case 2:
			w.do(func(f *Fleet) { f.SetLinked(r.IntN(3) > 0) })
		default:
			if free > 0 {
				w.launch(RunID{Job: job}, &wire.Task{Limit: int64(2 * length), Runtime: int64(upTo(3*length + 1))}, 1+r.Int32N(free))
			}
		}
		w.pass(upTo([]time.Duration{2 * time.Millisecond, 2 * time.Minute}[r.IntN(2)]))
	}
	w.pass(2 * time.Hour)
	return w, stopped, last
}

func TestNothingRunsOnceItsFenceIsLiftedAndAllThatRanIsCharged(t *testing.T) {
	freezes := 0
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, stopped, last := playLongSilences(t, seed)
			ran, since := map[uint64]float64{}, map[string]core.Time{}
			for _, seen := range w.seen {
				at, key := core.Time(seen.At), fmt.Sprint(seen.Job, seen.Nodes)
				names, _ := hostlist.Expand(seen.Nodes)
				switch from := since[key]; {
				case seen.Kind == wire.Witness_KIND_RUN_STARTED || seen.Kind == wire.Witness_KIND_RUN_THAWED:
					since[key] = at
				case from == 0:
				case at > stopped[seen.Job]:
					t.Errorf("job %d ran on %s until %v after it was said to have stopped", seen.Job, seen.Nodes, at.Sub(stopped[seen.Job]))
				default:
					ran[seen.Job], since[key] = ran[seen.Job]+float64(len(names))*at.Sub(from).Seconds(), 0
				}
				if seen.Kind == wire.Witness_KIND_RUN_FROZEN {
					freezes++
				}
			}
			for job, status := range last {
				if math.Abs(status.GetNodeSeconds()-ran[job]) > 0.1 {
					t.Errorf("job %d ran for %.1f node-seconds, but is %v", job, ran[job], status)
				}
			}
			w.wantIdle()
		})
	}
	if freezes == 0 {
		t.Error("nothing was ever frozen")
	}
}

func TestOnlyBusyAgentsAreSentRenewalsAndThoseSeldom(t *testing.T) {
	w := newWorld(t, newCluster(2, 2, 1))
	w.launch(job1, oneHour, 2)
	w.pass(50 * time.Minute)
	if busy, idle := w.hosts[0].renewals, w.hosts[1].renewals; min(busy, idle) != 0 || max(busy, idle) > 51 {
		t.Errorf("the agents were sent %d and %d renewals in 50 minutes", busy, idle)
	}
}

// The script's machine is cut off, and is heard again after the run has been given up.
func TestALateWordOfAScriptCountsIfItHadAllItsNodes(t *testing.T) {
	for endsAfter, want := range map[time.Duration]wire.Outcome{
		time.Minute:     wire.Outcome_OUTCOME_COMPLETED,
		3 * time.Minute: wire.Outcome_OUTCOME_NODE_FAILURE,
	} {
		w, script := withStubborn(t)
		w.launch(job1, &wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: "true"}}, 4)
		w.pass(time.Second)
		w.cut(w.hosts[0])
		w.after(endsAfter, func() { script.end(w, wire.Outcome_OUTCOME_COMPLETED) })
		w.pass(4 * time.Minute)
		w.wantEnded(job1, wire.Outcome_OUTCOME_NODE_FAILURE)
		w.wantNodes(0, 2)
		w.failOver()
		w.connectAll()
		w.pass(time.Second)
		w.wantEnded(job1, want)
		if status := w.status(job1); status.Fence != 0 || status.Unheard != "" || !jobspec.MayHaveRun(status) {
			t.Errorf("it is %v", status)
		}
	}
}

func TestAScriptThatFailsIsBlamedOnlyIfItsOtherMachineWasUnharmed(t *testing.T) {
	for name, c := range map[string]struct {
		then func(w *world, other *host)
		want wire.Outcome
	}{
		"it is back":    {func(w *world, other *host) { w.connect(other) }, wire.Outcome_OUTCOME_FAILED},
		"it rebooted":   {func(w *world, other *host) { w.restart(other); w.connect(other) }, wire.Outcome_OUTCOME_NODE_FAILURE},
		"it stays away": {func(w *world, _ *host) { w.pass(nodeTimeout) }, wire.Outcome_OUTCOME_NODE_FAILURE},
	} {
		t.Run(name, func(t *testing.T) {
			w, script := withStubborn(t)
			w.launch(job1, &wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: "true"}}, 4)
			w.pass(time.Second)
			w.cut(w.hosts[1])
			script.end(w, wire.Outcome_OUTCOME_FAILED)
			w.pass(time.Minute)
			c.then(w, w.hosts[1])
			w.pass(time.Second)
			w.wantEnded(job1, c.want)
		})
	}
}

func TestTheFenceOfARunThatWasFrozenAllowsForItsOvertime(t *testing.T) {
	w := newWorld(t, newCluster(1, 1, 1))
	w.launch(job1, &wire.Task{Limit: int64(20 * time.Minute), Runtime: int64(time.Hour)}, 1)
	w.pass(time.Second)
	w.do(func(f *Fleet) { f.SetLinked(false) })
	w.cut(w.hosts[0])
	w.pass(30 * time.Minute)
	w.do(func(f *Fleet) { f.SetLinked(true) })
	w.connectAll()
	w.pass(time.Second)
	w.cut(w.hosts[0])
	// It was frozen after 12 minutes, so it has 8 left.
	limit := w.now.Add(8 * time.Minute)
	w.pass(3 * time.Minute)
	if fence := core.Time(w.status(job1).Fence); fence < limit || fence > limit.Add(time.Minute) {
		t.Errorf("its fence is %v after its limit", fence.Sub(limit))
	}
}

// The script is over, and only a node that stood by for it has yet to stop.
func TestARunStaysUnknownFromTheEndOfASilenceUntilItsOwn(t *testing.T) {
	for name, silence := range map[string]time.Duration{"heard again": time.Minute, "given up": time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, script := withStubborn(t)
			w.launch(job1, &wire.Task{Limit: int64(time.Hour), Script: &tuttiv1.Script{Text: "true"}}, 4)
			w.pass(time.Second)
			w.cut(w.hosts[0])
			script.end(w, wire.Outcome_OUTCOME_COMPLETED)
			w.after(silence, w.connectAll)
			w.pass(30 * time.Second)
			w.changed = func(r *Run) {
				if r.Status.Ended == 0 && jobspec.Unknown(r.Status, w.now) == nil {
					t.Errorf("it would be shown as running: %v", r.Status)
				}
			}
			w.pass(3 * time.Minute)
			if w.status(job1).Ended == 0 {
				t.Errorf("it is %v", w.status(job1))
			}
		})
	}
}

func TestASilentScriptsOtherNodeIsFreedAtItsLimitAndNoSooner(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	plot{limit: time.Minute}.begin(w, withActors(w))
	w.pass(time.Second)
	w.cut(w.hosts[0])
	w.pass(58 * time.Second)
	before := w.fleet.Free()[0]
	w.pass(2*time.Second + 2*core.KillGrace)
	if after := w.fleet.Free()[0]; before != 0 || after != 1 {
		t.Errorf("%d nodes were free before its limit, and %d after", before, after)
	}
}

func TestAQuickScriptCompletesThoughOneOfItsNodesNeverStarted(t *testing.T) {
	w := newWorld(t, newCluster(2, 1, 1))
	actors := withActors(w)
	w.hosts[1].hangUp()
	plot{limit: time.Hour, exit: moment}.begin(w, actors)
	w.pass(time.Second)
	w.restart(w.hosts[1])
	w.connectAll()
	w.pass(time.Second)
	if status := w.status(job1); status.Outcome != completed {
		t.Errorf("it is %v", status)
	}
}
