package planner

import (
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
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
	if !p.parts.linked || p.Waiting() == 0 && int64(now) >= p.holds.hopeUntil && !p.holds.unreached {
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
	number, session := p.surveyor.begun, p.parts.session
	s := &survey{
		Snapshot: p.Snapshot(int64(now)), takes: map[uint64][]int32{},
		depth: depth, waiting: p.Waiting(), size: max(1, p.cluster.Size()),
	}
	s.liftUndecided(p)
	heard, whole := p.parts.heard, depth >= p.Tree.Len()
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
		for _, o := range found[:count] {
			if !o.Unreached {
				p.noteTake(o.Job, s.takes[o.Job])
			}
		}
		m := &wire.Survey{Front: s.front}
		if whole && count == len(found) {
			m.Heard = heard
		}
		p.report(number, found[:count], m)
		found, sent, s.front = found[count:], sent+count, nil
		if len(found) == 0 && whole && number >= p.parts.unsaved.overflowed {
			p.saveUnsaved(unsavedFrom)
		} else {
			p.saveUnsaved(earlierOf(p.parts.unsaved.from, unsavedFrom))
		}
		p.env.Background(func() {}, send)
	}
	p.env.Background(func() {
		s.run()
		found = slices.Concat(s.found, s.hoped)
	}, func() {
		p.nudgeToMove(s.moves)
		send()
	})
}

// report sends some of a survey's openings in m, but for parts of which a later survey has already told, or whose last nodes linger.
func (p *Planner) report(survey uint64, found []*wire.Openings, m *wire.Survey) {
	for _, o := range found {
		pt := p.parts.byJob[o.Job]
		if pt != nil && pt.survey < survey && !p.lingers(pt) {
			pt.survey, m.Parts = survey, append(m.Parts, o)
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
