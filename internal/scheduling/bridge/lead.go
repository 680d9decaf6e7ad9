package bridge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/leads"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
)

// A prolog that fails ends its whole job, on every node. So a spare cannot be prepared beside the others, as it is on
// Tutti's own clusters. The lead has room for a second pilot instead, to which Slurm gives the spares.

// An allowance is the time that a kind of node is given for its prologs, and for its epilog.
type allowance struct {
	prolog, epilog time.Duration
	// guessed is set while no prolog has been timed.
	guessed bool
	// leastProlog and leastEpilog are the same times without any guess.
	leastProlog, leastEpilog time.Duration
}

// An estimate is what a kind's times call for. It is only the least to allow, unless one was timed.
type estimate struct {
	time.Duration
	timed bool
}

// or returns the time to allow, given the first guess.
func (e estimate) or(guess time.Duration) time.Duration {
	if e.timed {
		return e.Duration
	}
	return max(e.Duration, guess)
}

// learned has estimates by the descriptions of kinds.
type learned struct{ prologs, epilogs map[string]estimate }

func (s *shared) learned() learned {
	return learned{estimatesOf(s.state.Prologs), estimatesOf(s.state.Epilogs)}
}

func estimatesOf(kinds map[string]*rows.Times) map[string]estimate {
	all := map[string]estimate{}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		times := kinds[kind]
		all[kind] = estimate{max(leads.Allowance(times, margin, firstGuess), leads.Longest(times)).Round(time.Second), times.Count > 0}
	}
	return all
}

func timesOf(all *map[string]*rows.Times, kind string) *rows.Times {
	if *all == nil {
		*all = map[string]*rows.Times{}
	}
	(*all)[kind] = cmp.Or((*all)[kind], &rows.Times{})
	return (*all)[kind]
}

// learn adds a time to those of some kinds. It takes the place of a doubt.
func (s *shared) learn(all *map[string]*rows.Times, kinds []string, took time.Duration) {
	for _, kind := range kinds {
		times := timesOf(all, kind)
		if times.Count == 0 {
			times.Longest = 0
		}
		if leads.Add(times, took, true) {
			s.saveState()
		}
	}
}

func (l learned) allowances(s *Scan) []allowance {
	if s.Prologs == 0 && !s.Epilog {
		return nil
	}
	all := make([]allowance, len(s.Classes))
	for i, class := range s.Classes {
		if prolog := l.prologs[class.String()]; s.Prologs > 0 {
			all[i].prolog, all[i].guessed = prolog.or(time.Duration(s.Prologs)*firstGuess), !prolog.timed
			all[i].leastProlog = prolog.Duration
		}
		if epilog := l.epilogs[class.String()]; s.Epilog {
			all[i].epilog, all[i].leastEpilog = epilog.or(firstGuess), epilog.Duration
		}
	}
	return all
}

func (a allowance) or(b allowance) allowance {
	return allowance{max(a.prolog, b.prolog), max(a.epilog, b.epilog), a.guessed || b.guessed, max(a.leastProlog, b.leastProlog), max(a.leastEpilog, b.leastEpilog)}
}

// retry is how long it takes from giving a pilot up until the next is at its gate.
func (a allowance) retry() time.Duration { return a.epilog + restartTime + a.prolog }

// allowance returns the longest of any node that a part could get.
func (v *view) allowance(spec *wire.Part) (longest allowance) {
	if v.allowances == nil {
		return longest
	}
	for _, piece := range spec.Pieces {
		for _, class := range v.classesOf(piece) {
			longest = longest.or(v.allowances[class])
		}
	}
	return longest
}

func (s Settings) leadWith(a allowance) time.Duration {
	switch {
	case s.FixedLead:
		return s.LeadTime
	case s.Prologs == 0:
		return s.LeadTime + a.epilog
	}
	return s.LeadTime + a.epilog + a.prolog + a.retry()
}

// lead returns how long before T a part's nodes are reserved. What is only guessed of that gives way to its deadline.
func (v *view) lead(spec *wire.Part) time.Duration {
	a := v.allowance(spec)
	lead := v.leadAllowing(spec, a)
	if left := core.Time(spec.Deadline-max(spec.Limit, spec.Longest)).Sub(ceil(v.at)) - agreeTime; spec.Deadline != 0 && left < lead {
		return max(left.Truncate(time.Second), v.leadAllowing(spec, allowance{prolog: a.leastProlog, epilog: a.leastEpilog}))
	}
	return lead
}

func (v *view) leadAllowing(spec *wire.Part, a allowance) (lead time.Duration) {
	for _, piece := range spec.Pieces {
		lead = max(lead, v.partitionOf(piece).leadWith(a))
	}
	lead += v.evictionTime(spec) + driftOf(spec)
	return lead + stageTime(spec)
}

// leavingTime is how long after its end a job has usually left a node.
func (v *view) leavingTime(n int32) time.Duration {
	if v.allowances == nil {
		return exitTime
	}
	return exitTime + v.allowances[v.Nodes[n].Class].leastEpilog
}

func (v *view) longestLead() time.Duration {
	var longest allowance
	for _, a := range v.allowances {
		longest = longest.or(a)
	}
	return v.leadWith(longest)
}

// layoutsWithSpares returns a part's layouts with all the spares that its pieces should have, and then with one for each.
// There are none if no prolog can fail, and nobody is preempted for a spare.
func (v *view) layoutsWithSpares(spec *wire.Part) [][][]plan.Need {
	if v.Prologs == 0 || spec.Evicts {
		return nil
	}
	all, one := v.needs(spec), v.needs(spec)
	for i := range all {
		all[i].Nodes, one[i].Nodes = all[i].Nodes+planner.SparesFor(all[i].Nodes), one[i].Nodes+1
	}
	return [][][]plan.Need{v.layOut(spec, all), v.layOut(spec, one)}
}

// kindsOf returns the descriptions of some nodes' classes.
func (v *view) kindsOf(nodes []int32) (kinds []string) {
	seen := make([]bool, len(v.Classes))
	for _, n := range nodes {
		if class := v.Nodes[n].Class; !seen[class] {
			seen[class], kinds = true, append(kinds, v.Classes[class].String())
		}
	}
	return kinds
}

// unprepared reports whether a pilot is known not to have been at its gate. One that only an earlier leader has heard may have.
func (p *piece) unprepared() bool {
	return !p.timed && !p.latest.GetReady() && (p.latest != nil || p.row.Incarnation == 0)
}

// timeProlog learns from a pilot that has just come to its gate. One that got there unwatched says nothing.
func (b *book) timeProlog(p *piece) {
	j, now := p.job(), b.env.Now()
	switch {
	case b.view.Prologs == 0 || p.timed || j == nil:
	case p.unprepared() || j.State != Running:
		p.unready = now
	case p.latest.GetReady():
		if p.timed = true; now <= p.unready.Add(2*callGap) {
			b.learn(&b.state.Prologs, b.view.kindsOf(j.Nodes), now.Sub(j.Start))
		}
	}
}

// timeLateness learns from the pilots that are still preparing at T. Nothing says how much longer they would take.
func (b *book) timeLateness(h *hold, t trouble) {
	if t.piece != nil {
		return
	}
	for _, p := range h.pieces {
		if j := p.job(); j != nil && j.State == Running && p.unprepared() && b.view.Prologs > 0 && b.fresh() {
			b.doubt(b.view.kindsOf(j.Nodes), 2*b.env.Now().Sub(j.Start))
		}
	}
}

// doubt has some kinds' prologs timed afresh, and allowed at least so long until then. One that only hung must not count for hundreds of starts.
func (b *book) doubt(kinds []string, least time.Duration) {
	for _, kind := range kinds {
		times := timesOf(&b.state.Prologs, kind)
		times.Reset()
		times.Longest = int64(least)
	}
	b.saveState()
}

// learnEpilogs learns from anyone's jobs that have left their nodes since the last scan.
func (c *clerk) learnEpilogs(next *view) {
	last := c.view
	if !next.Epilog || last == nil || next.at > last.at.Add(idlePeriod+staleAfter) {
		return
	}
	staying := map[uint64]bool{}
	for _, j := range next.Jobs {
		staying[j.ID] = j.State == Running || j.State == Completing
	}
	var nodes []int32
	ended := last.at
	for _, j := range last.Jobs {
		switch {
		case staying[j.ID]:
		case j.State == Running: // It may have been long past its end.
			nodes = append(nodes, j.Nodes...)
		case j.State == Completing && last.at < j.End.Add(2*firstGuess): // One that was stuck is no measure of the others.
			nodes, ended = append(nodes, j.Nodes...), min(ended, j.End)
		}
	}
	if kinds := last.kindsOf(nodes); kinds != nil {
		c.learn(&c.state.Epilogs, kinds, next.at.Sub(ended))
	}
}

// hangs reports whether a pilot's prolog has taken so long that a second try on the spares is the better chance.
func (b *book) hangs(p *piece) bool {
	h, j := p.hold, p.job()
	if h.queued() || j == nil || j.State != Running || !p.unprepared() || p.row.Retries > 0 || b.view.Prologs == 0 || !b.fresh() {
		return false
	}
	a, now := b.view.allowance(h.row.Part), b.env.Now()
	by := h.start().Add(-stageTime(h.row.Part))
	due := max(j.Start.Add(a.prolog), by.Add(-a.retry()))
	return !a.guessed && now >= due && due.Add(a.retry()) <= by.Add(core.StartWindow) && len(b.candidates(p)) > int(p.size())
}

// progress says what a committed hold's pilots are doing, if there is more to it than waiting.
func (h *hold) progress() string {
	switch {
	case h.view == nil || h.view.Prologs == 0 && stageTime(h.row.Part) == 0 || h.row.Phase != launched:
		return ""
	case slices.ContainsFunc(h.pieces, func(p *piece) bool { return p.isToStage() && p.latest.GetStaging() != nil }):
		return "staging in"
	case h.atGate():
		return "prepared"
	}
	return "preparing"
}
