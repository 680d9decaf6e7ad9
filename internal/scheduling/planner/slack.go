package planner

import (
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/plan"
)

// A reserved start may slip by a moment, as it does behind a job that takes all of its grace. A hold does not yield
// to that, so one that began just as the higher entry was to end would shut it out for as long as the hold lasts.

// slack is less than the least gain of a move, so that no hold asks to take it back.
const slack = int64(core.StartDeadline)

// withSlack begins each of a part's openings that long after the end of any reserved start, as far as the opening lasts.
func (p *pass) withSlack(pt *part, room []plan.Step) []plan.Step {
	for i := 0; i < len(room); i++ {
		opens := room[i].From
		if room[i].Room == 0 || i > 0 && room[i-1].Room > 0 || opens <= max(p.now, pt.NotBefore) {
			continue
		}
		opens = p.afterSlack(opens)
		if pt.hold != nil {
			opens = min(opens, max(room[i].From, pt.hold.spans[0].From))
		}
		for i+1 < len(room) && room[i+1].From <= opens && room[i+1].Room > 0 {
			room = slices.Delete(room, i, i+1)
		}
		if i+1 < len(room) {
			opens = min(opens, room[i+1].From-1)
		}
		room[i].From = opens
	}
	return room
}

// afterSlack returns the first time from at on that leaves slack behind the reserved starts that have ended by then.
func (p *pass) afterSlack(at int64) int64 {
	later := at
	for _, v := range p.trail {
		e := v.entry
		maySlip := v.at > p.now || v.at == p.now && e.part != nil
		if end := v.at + e.Length; maySlip && end <= at && (e.part == nil || e.part.state != pinned) {
			later = max(later, end+slack)
		}
	}
	p.work += len(p.trail) / 4
	return later
}
