package siteplan

import (
	"slices"
	"sync"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
)

// A tally counts decisions, those that the plan of their moment did not have, and those of them that took room from a higher rank.
type tally struct {
	decisions, differing, harmful int
	// delay adds up the longest that each harmful one put anything off.
	delay time.Duration
}

func (a *tally) add(b tally) {
	*a = tally{a.decisions + b.decisions, a.differing + b.differing, a.harmful + b.harmful, a.delay + b.delay}
}

// judge compares the start that a job was given with the plan of that moment.
func (w *world) judge(s *State, id string, start time.Duration) tally {
	j := s.Jobs[slices.IndexFunc(s.Jobs, func(j *Job) bool { return j.ID == w.Number(id) })]
	before := s.Plan()
	lawful := start >= before.Offer(j)-time.Second
	if start >= before.Starts[j]-time.Second || lawful && j.Stage == Promised {
		return tally{decisions: 1}
	}
	if lawful {
		return tally{decisions: 1, differing: 1}
	}
	j.Stage, j.Start = Promised, start
	after := s.Plan()
	var delay time.Duration
	for cluster := range j.Nodes {
		for _, other := range before.ahead(j, cluster) {
			delay = max(delay, after.Starts[other]-before.Starts[other])
		}
	}
	w.t.Logf("at %.3f job %d was given %.1f, which put another off by %v\n%v", s.Now.Seconds(), j.ID, start.Seconds(), delay, before)
	return tally{1, 1, 1, delay}
}

// beforeStarts returns the state in which a pass made its starts, which agents witness a moment later.
func (w *world) beforeStarts(played *record.Record, at float64) *State {
	s := StateAt(w.site, played, at)
	for _, j := range s.Jobs {
		if j.Stage == Running && !j.isWorkflow() && j.Start == s.Now {
			j.Stage = Waiting
		}
	}
	return s
}

// checkNothingStalls fails if the same job is due at every look for 10 s.
func (w *world) checkNothingStalls(played *record.Record, from float64) {
	looks := map[uint64]int{}
	for look := range 6 {
		p, stalled := StateAt(w.site, played, from+2*float64(look)).Plan(), false
		for j, start := range p.Starts {
			if j.Stage == Waiting && start == p.state.Now && looks[j.ID] == look {
				looks[j.ID], stalled = look+1, true
			}
		}
		if !stalled {
			return
		}
	}
	w.t.Fatalf("a job that was due at %.1f had not started 10 s later\n%v", from, StateAt(w.site, played, from).Plan())
}

// Joint starts follow a change only after a moment, so a few starts must differ from the plan of their instant.
func TestUnderChurnFewStartsDifferFromTheSpecifiedPlan(t *testing.T) {
	const mostHarmful = 25 // see journal/specifying-the-plan.md
	var mu sync.Mutex
	var starts, promises tally
	t.Cleanup(func() {
		if starts.harmful*200 > starts.decisions {
			t.Error("over one start in 200 did harm, so they do not wait for joint starts to settle")
		}
		for what, all := range map[string]tally{"starts": starts, "promises and moves": promises} {
			t.Logf("of %d %s, %d came too soon, and %d put another off, by %v in all", all.decisions, what, all.differing, all.harmful, all.delay.Round(time.Second))
			if all.harmful*mostHarmful > all.decisions {
				t.Errorf("over one in %d %s did harm", mostHarmful, what)
			}
		}
	})
	eachSeed(t, 18, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, sim.Options{Log: new(chatter)})
		for range 150 {
			limit := 300 + hour*w.Float64()
			w.submitAny(100+6*hour*w.Float64(), limit, limit*w.Float64())
		}
		w.RunUntil(12 * hour)
		played := w.finish()
		var started, promised tally
		for _, run := range played.Runs {
			if core.GroupOf(w.Number(run.ID)) != core.ParentGroup && run.Start > 100 {
				started.add(w.judge(w.beforeStarts(played, run.Start), run.ID, core.DurationOf(run.Start)))
			}
		}
		for _, p := range played.Promises {
			promised.add(w.judge(StateAt(w.site, played, p.At-1e-6), p.ID, core.DurationOf(p.Start)))
		}
		for at := 200.0; at < 12*hour-20; at += 200 {
			w.checkNothingStalls(played, at)
		}
		mu.Lock()
		defer mu.Unlock()
		starts.add(started)
		promises.add(promised)
	})
}
