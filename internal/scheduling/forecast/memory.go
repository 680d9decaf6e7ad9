package forecast

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

const (
	// maxSamples bounds the memory. A new sample then takes the place of any other, so a few
	// stay long enough to tell of the longest waits.
	maxSamples = 2048
	// About burst jobs in each burstTime are taken as samples. Of a larger burst fewer and fewer
	// are, so that it leaves some from its whole length, and pushes out little else.
	burst     = 48
	burstTime = 2 * time.Minute
	// Lessons look back over a random time, with a mean of lookBack of a random sample's age.
	// So the model follows a change in a fraction of the time that the memory spans.
	lookBack = 0.3
)

// A fate is what has become of a sample's job.
type fate uint8

const (
	waiting fate = iota
	started
	// left the queue without starting, at some time after it was last seen there.
	left
)

// A sample is one job's situation when it was taken, and its wait since.
type sample struct {
	job    uint64
	inputs inputs
	guess  float64
	// Its wait began at from, and lasted at least until seen.
	taken, from, seen core.Time
	fate              fate
}

// memory has the samples.
type memory struct {
	samples []sample
	// open has the place of each sample whose job waits.
	open map[uint64]int
	dice dice
	// recent counts the jobs that have begun to wait, fading from the last.
	recent float64
	last   core.Time
}

func newMemory() memory { return memory{open: map[uint64]int{}, dice: newDice()} }

func (m *memory) wants(now core.Time) bool {
	m.recent, m.last = 1+m.recent*math.Exp(-max(0, now.Sub(m.last).Seconds())/burstTime.Seconds()), now
	return m.dice.fraction()*m.recent <= burst
}

func (m *memory) add(s sample) {
	if earlier, ok := m.open[s.job]; ok {
		m.close(&m.samples[earlier], left)
	}
	place := len(m.samples)
	if place < maxSamples {
		m.samples = append(m.samples, s)
	} else {
		place = m.dice.below(place)
		m.close(&m.samples[place], left)
		m.samples[place] = s
	}
	if s.fate == waiting {
		m.open[s.job] = place
	}
}

func (m *memory) close(s *sample, end fate) {
	if s.fate == waiting {
		s.fate = end
		delete(m.open, s.job)
	}
}

func (m *memory) started(job uint64, now core.Time) bool {
	place, ok := m.open[job]
	if ok {
		m.samples[place].seen = now
		m.close(&m.samples[place], started)
	}
	return ok
}

// visit brings a sample up to date. Nothing tells the memory of a job that is cancelled or held.
func (m *memory) visit(s *sample, now core.Time, queued func(uint64) bool) {
	if s.fate == waiting && queued(s.job) {
		s.seen = now
	} else {
		m.close(s, left)
	}
}

// draw returns up to count lessons, each from the part of a wait that lies in the recent past.
func (m *memory) draw(count int, now core.Time, queued func(uint64) bool) []lesson {
	lessons := make([]lesson, 0, count)
	pick := func() *sample { return &m.samples[m.dice.below(len(m.samples))] }
	for tries := 0; len(lessons) < count && tries < 20*count; tries++ {
		s, span := pick(), now.Sub(pick().taken).Seconds()+time.Hour.Seconds()
		m.visit(s, now, queued)
		since := now.Seconds() + lookBack*span*math.Log(m.dice.fraction())
		if s.seen.Seconds() < since || s.fate != started && s.seen <= s.from {
			continue
		}
		l := lesson{inputs: s.inputs, from: edges[0], started: s.fate == started}
		if skipped := since - s.from.Seconds(); skipped > 0 {
			l.from = missOf(skipped, s.guess)
		}
		miss := missOf(max(0, s.seen.Sub(s.from).Seconds()), s.guess)
		l.until = max(edges[0]+0.01, min(miss, edges[bandCount]))
		lessons = append(lessons, l)
	}
	return lessons
}

// A row has timesEach times for each sample.
const timesEach = 3

func (m *memory) save(row *rows.ChildForecast, now core.Time, queued func(uint64) bool) {
	count := len(m.samples)
	row.Inputs, row.Times = make([]float32, 0, count*inputCount), make([]int64, 0, count*timesEach)
	for i := range m.samples {
		s := &m.samples[i]
		m.visit(s, now, queued)
		row.Jobs, row.Guesses, row.Fates = append(row.Jobs, s.job), append(row.Guesses, s.guess), append(row.Fates, byte(s.fate))
		row.Inputs = append(row.Inputs, s.inputs[:]...)
		row.Times = append(row.Times, int64(s.taken), int64(s.from), int64(s.seen))
	}
}

// restore reports whether the row has samples of the right shape.
func (m *memory) restore(row *rows.ChildForecast) bool {
	count := len(row.Jobs)
	if len(row.Guesses) != count || len(row.Fates) != count || len(row.Inputs) != count*inputCount || len(row.Times) != count*timesEach {
		return false
	}
	for i, job := range row.Jobs {
		times := row.Times[i*timesEach:]
		m.add(sample{
			job: job, inputs: inputs(row.Inputs[i*inputCount:]), guess: row.Guesses[i], fate: fate(row.Fates[i]),
			taken: core.Time(times[0]), from: core.Time(times[1]), seen: core.Time(times[2]),
		})
	}
	return true
}

// dice are a fixed sequence of evenly spread numbers, from a linear congruential generator.
type dice struct{ state uint64 }

func newDice() dice { return dice{1} }

// fraction returns a number above 0 and below 1.
func (d *dice) fraction() float64 {
	d.state = d.state*6364136223846793005 + 1442695040888963407
	return (float64(d.state>>32) + 0.5) / (1 << 32)
}

func (d *dice) below(n int) int { return int(d.fraction() * float64(n)) }
