package fleet

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
)

// What must be done for each of very many shares or agents is done a slice at a time, so that
// their answers, and all other work, get their turns between. A batch may do one slice at once,
// for one run or for many, and a few steps for any run.
const (
	usualSlice = 512
	// A few steps are one part in fewDivisor of a slice.
	fewDivisor = 64
	// Looking at looksPerStep shares costs as much as one step.
	looksPerStep = 32
	// mostUnanswered bounds a run's orders to arm that are on their way. More would only
	// wait in some queue, and spoil the readings that their answers bring.
	mostUnanswered = 16384
	// ampleLease is how far ahead a lease must reach to outlast any outage that a fence does.
	ampleLease = usualFence + 3*time.Minute
)

// An effort is what the present batch has done. Each count is held to about a slice.
type effort struct {
	// steps is what timers and fanouts have done without waiting in line, and named the new shares.
	steps, named int
}

// MayName reports whether the present batch has time for another Launch or Arm.
func (f *Fleet) MayName() bool { return f.effort.named < f.slice }

func (f *Fleet) mayStep() bool { return f.effort.steps < f.slice }

// atOnce reports whether so many steps need not wait in line.
func (f *Fleet) atOnce(steps int) bool {
	return steps <= f.slice/fewDivisor || steps <= f.slice && f.mayStep()
}

// A pace is how soon a fanout is needed. Those of one pace take turns.
type pace int

const (
	urgent pace = iota
	brisk
	leisurely
)

// restAfterSlice leaves most of a leader's time for others, unless the work is urgent.
var restAfterSlice = [...]time.Duration{urgent: 0, brisk: 12 * time.Millisecond, leisurely: 60 * time.Millisecond}

type fanout struct {
	// step is called with each number from next up to count.
	step        func(i int)
	next, count int
	// blocked, if it is set, says whether the fanout must wait for answers.
	blocked func() bool
	done    func()
}

func (o *fanout) waits() bool { return o.blocked != nil && o.blocked() }

// A fanoutQueue holds the fanouts of one pace.
type fanoutQueue struct {
	waiting   []*fanout
	restUntil core.Time
}

func (f *Fleet) fanOut(p pace, o *fanout) {
	if f.atOnce(o.count) {
		f.effort.steps += o.count
		o.take(o.count)
	} else {
		f.fanouts[p].waiting = append(f.fanouts[p].waiting, o)
	}
}

func (o *fanout) take(steps int) {
	for end := o.next + steps; o.next < end; o.next++ {
		o.step(o.next)
	}
	if o.next == o.count && o.done != nil {
		o.done()
	}
}

// over returns a fanout that passes over those of the shares that have been retired by their turn.
func over(shares []*share, do func(*share)) *fanout {
	return &fanout{count: len(shares), step: func(i int) {
		if s := shares[i]; s.place < len(s.run.shares) && s.run.shares[s.place] == s {
			do(s)
		}
	}}
}

// forShares does something for each share that a run has now. It may have changed by a share's turn.
func (f *Fleet) forShares(r *Run, p pace, do func(*share)) {
	if !f.atOnce(len(r.shares)) {
		f.fanOut(p, over(slices.Clone(r.shares), do))
		return
	}
	f.effort.steps += len(r.shares)
	for _, s := range r.shares {
		do(s)
	}
}

// forAgents does something for each agent, and then calls done, which may be nil.
func (f *Fleet) forAgents(p pace, do func(*peer), done func()) {
	f.fanOut(p, &fanout{count: len(f.agents), step: func(i int) { do(&f.agents[i]) }, done: done})
}

// armAll asks those of a run's shares to arm that have not been asked by their turn. It does
// nothing while the run has bundles, since it takes all other unarmed shares to have been asked.
func (f *Fleet) armAll(r *Run, shares []*share) {
	if len(r.bundles) > 0 {
		return
	}
	o := over(shares, func(s *share) {
		if !r.decided() && !s.armed && s.asked == 0 {
			f.sendArm(s)
		}
	})
	o.blocked = func() bool { return !r.decided() && r.unarmed-(o.count-o.next) >= mostUnanswered }
	r.asking, o.done = true, func() { r.asking = false }
	f.fanOut(urgent, o)
}

// advanceFanouts takes a slice at each pace that is due.
func (f *Fleet) advanceFanouts() {
	for p := range f.fanouts {
		if q := &f.fanouts[p]; q.firstReady() >= 0 && f.env.Now() >= q.restUntil {
			q.takeTurns(f.slice)
			q.restUntil = f.env.Now().Add(restAfterSlice[p])
		}
	}
}

// takeTurns gives so many steps to the first fanouts that are ready.
func (q *fanoutQueue) takeTurns(steps int) {
	for i := q.firstReady(); i >= 0 && steps > 0; i = q.firstReady() {
		o := q.waiting[i]
		q.waiting = slices.Delete(q.waiting, i, i+1)
		turn := min(steps, o.count-o.next)
		steps -= turn
		o.take(turn)
		if o.next < o.count {
			q.waiting = append(q.waiting, o)
		}
	}
}

func (q *fanoutQueue) firstReady() int {
	return slices.IndexFunc(q.waiting, func(o *fanout) bool { return !o.waits() })
}

func (f *Fleet) nextFanout() core.Time {
	next := core.Never
	for p := range f.fanouts {
		if q := &f.fanouts[p]; q.firstReady() >= 0 {
			next = min(next, max(q.restUntil, f.env.Now()))
		}
	}
	return next
}
