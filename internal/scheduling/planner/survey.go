package planner

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A survey plans a snapshot in the background, and tells the parent what is new of the waiting parts' openings. Only a change
// or an aim calls for one. Those of some depth come on average once in that depth's time for each entry beyond cheapSurvey,
// but for the shortest and longest gaps. One that is slow runs for only one part in surveyDivisor of the time.
const (
	cheapSurvey       = 64
	shortestSurveyGap = 100 * time.Millisecond
	longestSurveyGap  = 15 * time.Minute
	surveyDivisor     = 5
	// frontDepth is the depth of the shallowest survey. Joint starts take some rounds to settle, so surveyBurst of those may come burstGap apart.
	frontDepth  = 256
	surveyBurst = 8
	burstGap    = 25 * time.Millisecond
	// A site's clusters together look again at one distant part in distantTime.
	distantTime = 500 * time.Microsecond
)

type surveyDepth struct {
	entries  int
	perEntry time.Duration
}

var (
	// Planning an entry takes a few microseconds, so these use under 1% of a core together.
	surveyDepths = [...]surveyDepth{
		{frontDepth, 5 * time.Millisecond}, {2048, time.Millisecond}, {16_384, 500 * time.Microsecond}, {math.MaxInt32, 500 * time.Microsecond},
	}
	// A direct simulation plays an hour in seconds, and the usual surveys would take longer than all the
	// rest. Its joint starts are so much the older: see journal/joint-starts.md.
	simulatedDepths = []surveyDepth{{frontDepth, 250 * time.Millisecond}, {math.MaxInt32, 500 * time.Millisecond}}
)

type surveyor struct {
	levels [len(surveyDepths)]surveyLevel
	// clusters is how many the site has.
	clusters int
	// begun counts the surveys, and aims the changes of the queue's version that were only aims.
	begun, aims uint64
	// The last survey that looked at every distant part had so many changes. One that came later has left some out at skippedAt, unless that is zero.
	refreshed uint64
	skippedAt core.Time
	timer     timers.Timer
	told      told
}

// A basis is what a survey rests on: the changes to the queue and the plan, and the number of the aims.
type basis struct{ changes, heard uint64 }

// A surveyLevel is the surveys of one depth.
type surveyLevel struct {
	// The last began at a time, and took so long. It has been out of date from staleAt, unless that is zero.
	basis       basis
	at, staleAt core.Time
	took        time.Duration
	// paidUntil is when those so far will have been spread out enough.
	paidUntil core.Time
	// running lasts until the parent has read all its news.
	running *survey
}

// forget has every depth surveyed as soon as may be.
func (v *surveyor) forget() { v.levels, v.told = [len(surveyDepths)]surveyLevel{}, told{} }

func (p *Planner) basis() basis { return basis{p.version - p.surveyor.aims, p.parts.heard} }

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
	for i, depth := range depths {
		level, deepest := &v.levels[i], entries <= depth.entries
		gap := min(max(time.Duration(min(depth.entries, entries)-cheapSurvey)*depth.perEntry, shortestSurveyGap), longestSurveyGap)
		due, refreshAt := level.due(p.basis(), now, gap, i == 0), core.Never
		if deepest && v.skippedAt != 0 {
			refreshAt = v.skippedAt.Add(time.Duration(p.Waiting()*v.clusters) * distantTime)
			due = min(due, max(refreshAt, level.paidUntil))
		}
		switch {
		case level.running != nil:
		case due <= now:
			level.begin(p.basis(), now, gap, i == 0)
			if i == 0 {
				p.pace.fresh.arrivals = 0
			}
			p.survey(now, level, depth.entries, refreshAt <= now)
		default:
			next = min(next, due)
		}
		if deepest {
			break
		}
	}
	if next != core.Never {
		p.timers.Set(&v.timer, next, func() {})
	}
}

// due returns when the level's next survey is. A deep one lets the front settle first, or every part would see the same free room.
func (l *surveyLevel) due(present basis, now core.Time, gap time.Duration, front bool) core.Time {
	if l.basis == present {
		return core.Never
	}
	if l.staleAt == 0 {
		l.staleAt = now
	}
	due := max(l.paidUntil, l.at.Add(max(burstGap, surveyDivisor*l.took)))
	if front || l.at == 0 {
		return due
	}
	return max(due, l.staleAt.Add(gap/2))
}

func (l *surveyLevel) begin(present basis, now core.Time, gap time.Duration, front bool) {
	saved := now
	if front {
		saved = now.Add(-surveyBurst * gap)
	}
	*l = surveyLevel{basis: present, at: now, paidUntil: max(l.paidUntil, saved).Add(gap)}
}

// survey begins one. If refresh is set, it finds the openings of distant parts too.
func (p *Planner) survey(now core.Time, level *surveyLevel, depth int, refresh bool) {
	v := &p.surveyor
	v.begun++
	if refresh {
		v.refreshed, v.skippedAt = level.basis.changes, 0
	}
	s := &survey{
		Snapshot: p.Snapshot(int64(now)), depth: depth, waiting: p.Waiting(), size: max(1, p.cluster.Size()),
		exact: max(leastExact, exactParts/v.clusters), refresh: refresh, telling: telling{number: v.begun, heard: p.parts.heard},
	}
	s.liftUndecided(p)
	level.running = s
	p.env.Background(s.run, func() {
		if level.running != s {
			return
		}
		level.took = p.env.Now().Sub(now)
		if s.skipped && v.skippedAt == 0 && level.basis.changes != v.refreshed {
			v.skippedAt = now
		}
		for i := range v.levels {
			// No deeper one would find more.
			if deeper := &v.levels[i]; s.whole && deeper.at <= now && deeper != level {
				deeper.basis, deeper.staleAt = level.basis, 0
			}
		}
		p.nudgeToMove(s.moves)
		p.tell(level)
	})
}
