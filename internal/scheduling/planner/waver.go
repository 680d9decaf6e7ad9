package planner

import (
	"maps"
	"slices"
)

// A circle may go through ordinary jobs: one workflow moves a job's reserved start, and that takes another's room. No survey
// sees who did that. But the joint starts of such a circle keep coming back to where they were, as others seldom do.

// waverMemory is for how many moves a joint start is remembered, and for how many surveys its coming back is.
const waverMemory = 16

// A track has one of a part's recent joint starts.
type track struct {
	from  int64
	moves uint8
}

// noteMove comes before a part is given a joint start.
func (p *Planner) noteMove(pt *part, from int64) {
	t, v := &pt.track, &p.surveyor
	if from == pt.From {
		return
	}
	if from == t.from {
		if v.wavering == nil {
			v.wavering = map[uint64]uint64{}
		}
		v.wavering[pt.ID] = v.begun + waverMemory
	}
	t.moves++
	if t.moves == waverMemory {
		*t = track{from: from}
	}
}

// waverers returns a copy of the parts whose joint starts have lately come back.
func (v *surveyor) waverers() map[uint64]uint64 {
	maps.DeleteFunc(v.wavering, func(_, last uint64) bool { return last < v.begun })
	return maps.Clone(v.wavering)
}

// waveringAmong returns the latest of some reservations' workflows that waver.
func (s *Snapshot) waveringAmong(rivals []Span) (jobs []uint64) {
	for _, r := range slices.Backward(rivals) {
		if s.wavering[r.Job] != 0 && len(jobs) < mostRivals {
			jobs = append(jobs, r.Job)
		}
	}
	return jobs
}
