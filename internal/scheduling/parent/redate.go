package parent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
)

// guessTick is how often a leader saves the time while that is a guess.
const guessTick = time.Second

// watchGuess lets the next leader tell how far the clock has been put back.
func (p *Parent) watchGuess() {
	if !p.env.Guessing() {
		return
	}
	if len(p.live) > 0 {
		p.counter.Watched, p.counter.Steady = int64(p.env.Now()), int64(p.env.SteadySince())
		p.env.Put(core.NumberKey(counterTable), &p.counter)
	}
	p.timers.Set(&timers.Timer{}, p.env.Now().Add(guessTick), p.watchGuess)
}

// redate follows a guess at boot that was too late, and has been put right. The waiting workflows that came meanwhile move back
// with the clock, and none ends up after a later one. A child replaces a part that comes with another submit time.
func (p *Parent) redate() {
	now := p.env.Now()
	setback := core.SetbackOf(core.Time(p.counter.Watched), core.Time(p.counter.Steady), now)
	if setback.Back == 0 && p.lastSubmitted <= now.Add(core.LeastJump) || p.env.Guessing() {
		return
	}
	p.counter.Watched, p.counter.Steady = 0, 0
	p.env.Put(core.NumberKey(counterTable), &p.counter)
	latestFirst := func(a, b *workflow) int {
		return cmp.Or(cmp.Compare(b.submitted, a.submitted), cmp.Compare(b.id, a.id))
	}
	latest := now
	for _, w := range slices.SortedFunc(maps.Values(p.live), latestFirst) {
		if latest = min(latest, setback.Date(w.submitted)); latest < w.submitted && !w.decided() {
			p.redateWorkflow(w, latest, setback)
		}
	}
}

func (p *Parent) redateWorkflow(w *workflow, to core.Time, setback core.Setback) {
	w.submitted = to
	p.env.Put(core.NumberKey(submissionTable, w.id), &rows.ParentSubmission{Job: w.id, Spec: w.asked, Submitted: int64(to), HasSlack: w.hasSlack, Stowed: w.stowed})
	for _, pt := range w.ways() {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Submitted = int64(to)
	}
	for _, event := range w.row.History {
		event.At = setback.Date(core.TimeOf(event.At)).Seconds()
	}
	p.lobby.Redate(w.row.Ticket.GetArray(), to)
	p.save(w) // A follower drops the progress with the old submission.
	p.show(w, core.Time(w.row.ShownStart), w.row.Reason)
}
