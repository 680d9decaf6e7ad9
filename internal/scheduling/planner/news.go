package planner

import (
	"slices"

	"tutti/internal/contract/wire"
)

// The parent is told only what it does not know, and a message at a time: the next waits until it has read the last.
// So a busy parent or a narrow link makes surveys rarer, and no backlog grows.
const (
	// A message has up to newsSlice parts, and a batch looks at up to surveyedSlice.
	newsSlice     = 256
	surveyedSlice = 2048
	// Every part that fits sees room that has come free, until those before it are aimed there. So one survey tells of it only
	// for parts that need up to this many clusterfuls of nodes, and another follows.
	mostSoon = 1.5
)

// told is what this session's surveys have said of the whole cluster.
type told struct {
	front []uint64
	heard uint64
	// messages counts those that the parent must answer.
	messages uint64
}

// toldOfPart is what they have said of a part, since the parent last lacked it.
type toldOfPart struct {
	tier int16
	// soon says that its first opening is within the horizon.
	distant, soon bool
	// digest is that of its openings, or zero.
	digest uint64
}

// telling is how far the parent has been told of a survey.
type telling struct {
	number, heard uint64
	// done counts the parts that have been dealt with. awaits numbers a message that the parent has yet to read, or is zero.
	done   int
	awaits uint64
	// newlySoon adds up the nodes of the parts whose first openings have come within the horizon.
	newlySoon int
	// unsavedFrom is when the first of those that are not saved is reserved, or zero.
	unsavedFrom int64
}

// tell goes on with a level's survey.
func (p *Planner) tell(level *surveyLevel) {
	s, m := level.running, &wire.Survey{}
	first := s.done
	for ; s.done < min(len(s.found), first+surveyedSlice) && len(m.Parts) < newsSlice; s.done++ {
		if f := &s.found[s.done]; s.isOneTooMany(f) {
			level.basis, s.whole = basis{}, false
		} else if o := p.newsOf(f, s.number); o != nil {
			m.Parts = append(m.Parts, o)
		}
	}
	last, slice := s.done == len(s.found), s.found[first:s.done]
	s.unsavedFrom = earlierOf(s.unsavedFrom, p.saveFront(slice, first))
	p.saveRest(s, last && s.whole)
	if last {
		m.Parts = append(m.Parts, s.hoped...)
	}
	p.sendSurvey(s, m, first == 0, last && s.whole)
	for _, f := range slice {
		if p.has(f.part) {
			p.nudgeIfDue(f.part)
		}
	}
	switch {
	case s.awaits != 0:
	case last:
		level.running = nil
	default:
		p.env.Background(func() {}, func() {
			if level.running == s {
				p.tell(level)
			}
		})
	}
}

func (s *survey) isOneTooMany(f *surveyed) bool {
	if told := f.part.told; !f.soon || told.soon || told.digest == 0 {
		return false
	}
	full := float64(s.newlySoon) > mostSoon*float64(s.size)
	s.newlySoon += int(f.part.Nodes)
	return full
}

// sendSurvey completes a message, and sends it unless it has no news.
func (p *Planner) sendSurvey(s *survey, m *wire.Survey, first, final bool) {
	told := &p.surveyor.told
	if first && !slices.Equal(s.front, told.front[:min(len(s.front), len(told.front))]) {
		m.Front, told.front = s.front, s.front
	}
	if final && s.heard > told.heard {
		m.Heard, told.heard = s.heard, s.heard
	}
	if len(m.Parts) > 0 {
		told.messages++
		m.Number, s.awaits = told.messages, told.messages
	}
	if len(m.Parts) > 0 || m.Front != nil || m.Heard != 0 {
		p.host.Survey(m)
	}
}

// parentRead takes the number of the last message that the parent has read.
func (p *Planner) parentRead(number uint64) {
	for i := range p.surveyor.levels {
		level := &p.surveyor.levels[i]
		s := level.running
		if s == nil || s.awaits == 0 || s.awaits > number {
			continue
		}
		if s.awaits = 0; s.done == len(s.found) {
			level.running = nil
		} else {
			p.tell(level)
		}
	}
}

func (p *Planner) has(pt *part) bool { return p.parts.byJob[pt.ID] == pt }

// newsOf returns what to say of a part, or nil. It says nothing if a later survey has told of it, or while its last nodes linger.
func (p *Planner) newsOf(f *surveyed, survey uint64) *wire.Openings {
	pt, o := f.part, f.openings
	if pt.survey >= survey || pt.hold != nil || !p.has(pt) || p.lingers(pt) {
		return nil
	}
	was := pt.told
	pt.told.tier = f.tier
	if o != nil {
		o.BarredUntil = p.barredHere(pt)
		pt.survey, pt.told.digest, pt.told.distant, pt.told.soon = survey, f.digest+uint64(o.BarredUntil), o.Distant, f.soon
		p.noteTake(pt, f.take)
		p.noteQuiet(pt)
	}
	switch {
	case pt.told.digest != was.digest:
	case pt.told.tier != was.tier:
		o = &wire.Openings{Job: pt.ID, Unreached: true}
	default:
		return nil
	}
	o.Tier = int64(f.tier)
	return o
}

// tellAgain has the next survey tell of a part, whatever it finds.
func (p *Planner) tellAgain(pt *part) {
	pt.told = toldOfPart{}
	p.noteQuiet(pt)
}

// noteQuiet lets surveys leave a part out for as long as it is distant, unless one of its partners is not.
func (p *Planner) noteQuiet(pt *part) {
	pt.SetPlace(pt.Tier, pt.told.distant && (pt.aimedFar || !pt.isCoupled()))
}

// digestOf is never zero. An opening that begins with the soonest start of all is the same whenever that is.
func digestOf(o *wire.Openings, soonest int64) uint64 {
	const golden = 0x9e3779b97f4a7c15
	digest := uint64(o.SlipsUntil) + 1
	if o.Distant {
		digest++
	}
	for _, edge := range o.Edges {
		if edge <= soonest {
			edge = 0
		}
		digest = (digest*golden ^ digest>>29) + uint64(edge)
	}
	return max(1, digest)
}
