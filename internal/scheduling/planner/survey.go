package planner

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan"
)

// A survey plans a snapshot in the background, and tells the parent each waiting part's
// openings. After a change, a survey of some depth follows within that depth's time for each
// entry beyond cheapSurvey, but no sooner than shortestSurveyGap and no later than longestSurveyGap.
const (
	cheapSurvey       = 64
	shortestSurveyGap = 100 * time.Millisecond
	longestSurveyGap  = 15 * time.Minute
	// frontDepth is the depth of the shallow survey.
	frontDepth = 256

	// mostOpenings bounds one part's list, and openingsSlice the parts in one message.
	mostOpenings  = 32
	openingsSlice = 1024
	// mostRivals is how many of the latest reservations are suspected of displacing a part,
	// out of the last rivalsKept.
	mostRivals = 8
	rivalsKept = 256
)

var surveyDepths = [...]struct {
	entries  int
	perEntry time.Duration
}{{frontDepth, 250 * time.Millisecond}, {math.MaxInt, 500 * time.Millisecond}}

type surveyor struct {
	// last has when each depth was last surveyed, and the queue's version then.
	last [len(surveyDepths)]struct {
		at      core.Time
		version uint64
	}
	running bool
	timer   timers.Timer
}

// surveysSoon reports whether a part that is past the front will be in the next survey.
func (p *Planner) surveysSoon(pt *part) bool {
	return pt.Priority > 0 || p.Tree.Len() <= frontDepth
}

func (p *Planner) surveyIfDue(now core.Time) {
	v := &p.surveyor
	if v.running || !p.parts.linked || p.Waiting() == 0 {
		return
	}
	entries, next := p.Tree.Len(), core.Never
	for level, depth := range slices.Backward(surveyDepths[:]) {
		if v.last[level].version == p.version {
			continue
		}
		gap := min(max(time.Duration(min(depth.entries, entries)-cheapSurvey)*depth.perEntry, shortestSurveyGap), longestSurveyGap)
		next = min(next, v.last[level].at.Add(gap))
		if next <= now {
			p.survey(now, level)
			return
		}
	}
	if next != core.Never {
		p.timers.Set(&v.timer, next, func() {})
	}
}

func (p *Planner) survey(now core.Time, level int) {
	v := &p.surveyor
	for i := range level + 1 {
		v.last[i].at, v.last[i].version = now, p.version
	}
	v.running = true
	session, waiting, snapshot := p.parts.session, p.Waiting(), p.Snapshot(int64(now))
	var found []*wire.Openings
	var send func()
	send = func() {
		if len(found) == 0 || session != p.parts.session {
			v.running = false
			return
		}
		count := min(len(found), openingsSlice)
		p.host.Survey(&wire.Survey{Parts: found[:count]})
		found = found[count:]
		p.env.Background(func() {}, send)
	}
	p.env.Background(func() { found = snapshot.openings(surveyDepths[level].entries, waiting) }, send)
}

// openings plans so many entries, or as far as the last of so many waiting parts.
func (s *Snapshot) openings(depth, waiting int) (found []*wire.Openings) {
	var rivals []Span
	planned := 0
	s.onWaiter = func(w waiter) Span {
		o := s.openingsOf(w.Entry)
		// Deeper down, starts shift with every job that ends, and a circle does not last.
		if planned < frontDepth && w.from != plan.Never && s.earliest(w.Entry, w.from, max(w.from, s.now)) == NoRoom {
			o.Rivals = s.displacers(w, rivals[max(0, len(rivals)-rivalsKept):])
		}
		found = append(found, o)
		reserved := s.reserveFrom(w.Entry, w.from)
		if reserved.Take != nil {
			reserved.Take = slices.Clone(reserved.Take)
			rivals = append(rivals, reserved)
		}
		return reserved
	}
	for range s.Plan() {
		planned++
		if planned == depth || len(found) == waiting {
			break
		}
	}
	return found
}

// openingsOf lists a part's possible starts. They count on absent nodes if it would.
func (s *Snapshot) openingsOf(e *Entry) *wire.Openings {
	o := &wire.Openings{Job: e.ID}
	first := max(s.now, e.NotBefore)
	edges := s.line.Openings(e.Needs, first, s.limit(), e.Length, mostOpenings)
	d, last := s.loans.divide(e), s.limit()
	if len(edges) > 0 {
		last = edges[0] - 1
	}
	if at := s.earliestWith(d, e, first, last); at != NoRoom {
		edges, o.SlipsUntil = s.line.Openings(d.others, at, s.limit(), e.Length, mostOpenings), s.loans.until
	} else if len(edges) == 0 && d.absent != nil && d.others == nil {
		edges, o.SlipsUntil = []int64{first}, s.loans.until
	}
	for _, edge := range edges {
		o.Edges = append(o.Edges, e.StartFor(edge, s.now))
	}
	return o
}

// displacers returns the waiting workflows whose reservations alone keep a part from its
// joint start, or nil if it has no room there even without them.
func (s *Snapshot) displacers(w waiter, rivals []Span) (jobs []uint64) {
	from := max(w.from, w.NotBefore, s.now)
	var overlapping []Span
	for _, r := range slices.Backward(rivals) {
		if r.From < from+w.Length && from < r.Until && len(overlapping) < mostRivals {
			overlapping = append(overlapping, r)
		}
	}
	line := &s.line.Timeline
	swap(line, overlapping, nil)
	defer func() { swap(line, nil, overlapping) }()
	if !s.line.Fits(w.Needs, from, w.Length) {
		return nil
	}
	// Each is put back, and stays back unless that takes the room away again.
	var needed []Span
	for _, r := range overlapping {
		r.reserve(line)
		if !line.Fits(w.Needs, from, w.Length) {
			r.release(line)
			needed, jobs = append(needed, r), append(jobs, r.Job)
		}
	}
	overlapping = needed
	return jobs
}
