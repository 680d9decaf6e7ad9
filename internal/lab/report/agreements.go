package report

import (
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
)

// Agreements describes the start times that workflows were given.
type Agreements struct {
	// Promised counts the workflows that were ever promised a start.
	Promised int `json:"promised"`
	// AtOnce is the share of those submitted after zero whose answer was a promise.
	AtOnce float64 `json:"at_once"`
	// MeanRounds and MaxRounds are over the first promise of each attempt.
	MeanRounds float64 `json:"mean_rounds"`
	MaxRounds  int     `json:"max_rounds"`
	// Moves is the mean for each promised workflow.
	Moves    float64 `json:"moves"`
	MaxMoves int     `json:"max_moves"`
	// Withdrawn counts the promised attempts that gave way to another without running.
	Withdrawn int `json:"withdrawn"`

	// Due counts the workflows whose first T has passed, unless they were cancelled first. Kept is the share that started by 5 s after it.
	Due  int     `json:"due"`
	Kept float64 `json:"kept"`
	// Late counts those that had not started 5 s after some T of theirs, whether the first or a moved one.
	Late int `json:"late"`
	// The rest are over workflows that started. Notice is from the first promise
	// to the start, and LastNotice from the last.
	Notice     Spread `json:"notice"`
	LastNotice Spread `json:"last_notice"`
	// LongNotice is the notice of those that waited for over ten minutes.
	LongNotice Spread `json:"long_notice"`
	// PromiseError is how far the start was from the first T, and EstimateError
	// how far from the estimate that came with a `waiting` answer.
	PromiseError  Spread `json:"promise_error"`
	EstimateError Spread `json:"estimate_error"`
}

const longWait = 600

func (r *run) agreements() Agreements {
	var a Agreements
	var timed, atOnce, attempts, rounds, moves, kept int
	var notice, lastNotice, longNotice, promiseError, estimateError []float64
	for _, j := range r.jobs {
		if j.coupled() && j.Due >= 0 {
			timed++
			if j.Answer == record.Promised {
				atOnce++
			}
		}
		if len(j.promises) == 0 {
			continue
		}
		a.Promised++
		moved, start, last := 0, j.started(), j.promises[0]
		for i, p := range j.promises {
			if p.At <= start {
				last = p
			}
			if i > 0 && j.promises[i-1].Attempt == p.Attempt {
				moved++
				continue
			}
			attempts, rounds, a.MaxRounds = attempts+1, rounds+int(p.Rounds), max(a.MaxRounds, int(p.Rounds))
			if i > 0 && !j.ran(j.promises[i-1].Attempt) {
				a.Withdrawn++
			}
		}
		moves, a.MaxMoves = moves+moved, max(a.MaxMoves, moved)
		if by := j.promises[0].Start + core.StartWindow.Seconds(); j.startedWhole() <= by {
			a.Due, kept = a.Due+1, kept+1
		} else if by < min(r.stop, j.cancelled) {
			a.Due++
		}
		if slices.ContainsFunc(j.promises, func(p *record.Promise) bool {
			return p.Start+core.StartWindow.Seconds() < min(j.startedWhole(), r.stop, j.cancelled)
		}) {
			a.Late++
		}
		if start == never {
			continue
		}
		notice, lastNotice = append(notice, start-j.promises[0].At), append(lastNotice, start-last.At)
		if start-max(0, j.eligible()) > longWait {
			longNotice = append(longNotice, start-j.promises[0].At)
		}
		promiseError = append(promiseError, math.Abs(start-j.promises[0].Start))
		if j.Estimate != nil {
			estimateError = append(estimateError, math.Abs(start-*j.Estimate))
		}
	}
	a.AtOnce, a.MeanRounds, a.Moves = share(atOnce, timed), share(rounds, attempts), share(moves, a.Promised)
	a.Kept, a.LongNotice = share(kept, a.Due), spreadOf(longNotice)
	a.Notice, a.LastNotice = spreadOf(notice), spreadOf(lastNotice)
	a.PromiseError, a.EstimateError = spreadOf(promiseError), spreadOf(estimateError)
	return a
}

func (j *job) ran(attempt uint32) bool {
	return slices.ContainsFunc(j.runs, func(line *record.Run) bool { return line.Attempt == attempt })
}

// startedWhole returns when the last node started in the first attempt that had no piece killed for being alone, or never.
func (j *job) startedWhole() float64 {
	first := never
	for _, line := range j.runs {
		start := line.Start
		for _, other := range j.runs {
			if other.Attempt == line.Attempt && other.Outcome == record.KilledAlone && *other.End < other.Start+core.LinkLease.Seconds() {
				start = never
			} else if other.Attempt == line.Attempt && other.Start < line.Start+core.StartWindow.Seconds() {
				start = max(start, other.Start)
			}
		}
		first = min(first, start)
	}
	return first
}
