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
// One that is slow runs for only one part in surveyDivisor of the time.
const (
	cheapSurvey       = 64
	shortestSurveyGap = 100 * time.Millisecond
	longestSurveyGap  = 15 * time.Minute
	surveyDivisor     = 5
	// frontDepth is the depth of the shallowest survey.
	frontDepth = 256

	// mostOpenings bounds one part's list, and openingsSlice the parts in one message.
	mostOpenings  = 32
	openingsSlice = 1024
	// mostRivals is how many of the latest reservations are suspected of displacing a part,
	// out of the last rivalsKept.
	mostRivals = 8
	rivalsKept = 256
)

type surveyDepth struct {
	entries  int
	perEntry time.Duration
}

var (
	// Planning an entry takes a few microseconds, so these use under 1% of a core together.
	surveyDepths = [...]surveyDepth{
		{frontDepth, 5 * time.Millisecond}, {2048, time.Millisecond}, {16_384, 500 * time.Microsecond}, {math.MaxInt, 500 * time.Microsecond},
	}
	// A direct simulation plays an hour in seconds, and the usual surveys would take longer than all the
	// rest. Its joint starts are so much the older: see journal/joint-starts.md.
	simulatedDepths = []surveyDepth{{frontDepth, 250 * time.Millisecond}, {math.MaxInt, 500 * time.Millisecond}}
)

type surveyor struct {
	levels [len(surveyDepths)]surveyLevel
	// begun counts the surveys.
	begun uint64
	timer timers.Timer
}

// A surveyLevel has when one depth was last surveyed, the queue's version then, and how long that took.
type surveyLevel struct {
	at      core.Time
	version uint64
	took    time.Duration
	running bool
}

// forget has every depth surveyed as soon as may be.
func (v *surveyor) forget() {
	for i := range v.levels {
		v.levels[i] = surveyLevel{running: v.levels[i].running}
	}
}

// surveysSoon reports whether a part that is past the front will be in the next survey.
func (p *Planner) surveysSoon(pt *part) bool {
	return pt.Priority > 0 || p.Tree.Len() <= frontDepth
}

func (p *Planner) surveyIfDue(now core.Time) {
	if !p.parts.linked || p.Waiting() == 0 && int64(now) >= p.holds.hopeUntil {
		return
	}
	depths := surveyDepths[:]
	if p.env.Faultless() {
		depths = simulatedDepths
	}
	v, entries, next := &p.surveyor, p.Tree.Len(), core.Never
	for level, depth := range depths {
		last := &v.levels[level]
		gap := min(max(time.Duration(min(depth.entries, entries)-cheapSurvey)*depth.perEntry, shortestSurveyGap), longestSurveyGap)
		switch due := last.at.Add(max(gap, surveyDivisor*last.took)); {
		case last.running || last.version == p.version:
		case due <= now:
			p.survey(now, last, depth.entries)
		default:
			next = min(next, due)
		}
		if entries <= depth.entries {
			break
		}
	}
	if next != core.Never {
		p.timers.Set(&v.timer, next, func() {})
	}
}

func (p *Planner) survey(now core.Time, level *surveyLevel, depth int) {
	p.surveyor.begun++
	*level = surveyLevel{at: now, version: p.version, running: true}
	number, session, waiting, snapshot := p.surveyor.begun, p.parts.session, p.Waiting(), p.Snapshot(int64(now))
	hopefuls := p.hopefuls(int64(now))
	whole := depth >= p.Tree.Len()
	var found []*wire.Openings
	var sent int
	var unsavedFrom int64
	var send func()
	send = func() {
		if len(found) == 0 || session != p.parts.session {
			level.took, level.running = p.env.Now().Sub(now), false
			return
		}
		count := min(len(found), openingsSlice)
		unsavedFrom = earlierOf(unsavedFrom, p.saveFront(found[:count], sent))
		p.report(number, found[:count])
		found, sent = found[count:], sent+count
		if len(found) == 0 && whole {
			p.saveUnsaved(unsavedFrom)
		} else {
			p.saveUnsaved(earlierOf(p.parts.unsaved.from, unsavedFrom))
		}
		p.env.Background(func() {}, send)
	}
	p.env.Background(func() { found = snapshot.openings(depth, waiting, hopefuls) }, send)
}

// report sends some of a survey's openings, but for parts of which a later survey has already told, or whose last nodes linger.
func (p *Planner) report(survey uint64, found []*wire.Openings) {
	m := &wire.Survey{}
	for _, o := range found {
		pt := p.parts.byJob[o.Job]
		if pt != nil && pt.survey < survey && !p.lingers(pt) {
			pt.survey, o.Survey, m.Parts = survey, survey, append(m.Parts, o)
		}
	}
	if len(m.Parts) > 0 {
		p.host.Survey(m)
	}
	for _, o := range m.Parts {
		if pt := p.parts.byJob[o.Job]; pt != nil && !o.Held {
			p.nudgeIfDue(pt)
		}
	}
}

// openings plans so many entries, or as far as the last of so many waiting parts and of the holds that may hope.
func (s *Snapshot) openings(depth, waiting int, hopefuls map[uint64][]Span) (found []*wire.Openings) {
	var rivals []Span
	var hoped []*wire.Openings
	planned := 0
	yielding := func(w waiter) []Span {
		if planned < mostDisplacers {
			return s.lowerThan(w.clout)
		}
		return nil
	}
	s.onHeld = func(w waiter) {
		if held := hopefuls[w.ID]; held != nil {
			s.without(append(yielding(w), held...), func() {
				o := s.openingsOf(w.Entry)
				o.Held, hoped = true, append(hoped, o)
			})
		}
	}
	s.onWaiter = func(w waiter) Span {
		s.without(yielding(w), func() {
			o := s.openingsOf(w.Entry)
			// Deeper down, starts shift with every job that ends, and a circle does not last.
			if planned < frontDepth && w.from != plan.Never && s.earliest(w.Entry, w.from, max(w.from, s.now)) == NoRoom {
				o.Rivals = s.displacers(w, rivals[max(0, len(rivals)-rivalsKept):])
			}
			found = append(found, o)
		})
		reserved := s.reserveFrom(w)
		if reserved.Take != nil {
			reserved.Take = slices.Clone(reserved.Take)
			rivals = append(rivals, reserved)
		}
		return reserved
	}
	places := map[uint64]int32{}
	for e := range s.Plan(math.MaxInt) {
		if e.IsPart() {
			places[e.ID] = int32(planned)
		}
		planned++
		if planned == depth || len(found) == waiting && len(hoped) == len(hopefuls) {
			break
		}
	}
	for _, o := range found {
		o.Place = places[o.Job]
	}
	return append(found, hoped...)
}

// openingsOf lists a part's possible starts. They count on absent nodes if it would.
func (s *Snapshot) openingsOf(e *Entry) *wire.Openings {
	o := &wire.Openings{Job: e.ID}
	first := max(s.now, e.NotBefore)
	edges := s.line.Openings(e.Needs, first, s.limit(), e.Length, mostOpenings)
	last := s.limit()
	if len(edges) > 0 {
		last = edges[0] - 1
	}
	with, d := s.bestOf(s.offers(e, first, last), e, first, last)
	switch alone := s.earliestOnAbsent(e, first, last); {
	case alone != NoRoom && (with == NoRoom || alone <= with):
		edges, o.SlipsUntil = []int64{alone}, s.loans.until
	case with != NoRoom:
		edges, o.SlipsUntil = s.line.Openings(d.others, with, s.limit(), e.Length, mostOpenings), s.loans.until
	case len(edges) == 0 && s.loans.suffice(e):
		if at, ok := s.loans.stock.line.Earliest(e.Needs, first, last, e.Length); ok {
			edges, o.SlipsUntil = []int64{at}, s.loans.until
		}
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
