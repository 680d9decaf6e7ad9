package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"tutti/internal/lab/record"
)

// The verbs of calls.
const (
	submit = "submit"
	cancel = "cancel"
	read   = "read"
)

// A call is a client's request about one job, and its answer. If that is
// unknown, the request may take effect at any later time.
type call struct {
	verb, answer  string
	sent, replied float64
}

func (c call) String() string {
	return fmt.Sprintf("(%s %q %v to %v)", c.verb, c.answer, moment(c.sent), moment(c.replied))
}

// calls returns the calls that decide whether a job's history is linearizable.
//
// In the model, each answer is true for one unbroken stretch of time. So of the
// calls with one verb and answer, the first to return and the last to be sent
// imply the rest. Leaving those out keeps the search small under a status storm.
func (h *history) calls(j *job) []call { return h.callsAmong(j, func(call) bool { return true }) }

// callsAmong is calls for a life that has only some of them.
func (h *history) callsAmong(j *job, belongs func(call) bool) []call {
	var pairs [][2]call
	add := func(c call) {
		if !belongs(c) {
			return
		}
		if c.answer == record.Unknown {
			c.replied = never
		}
		i := slices.IndexFunc(pairs, func(p [2]call) bool { return p[0].verb == c.verb && p[0].answer == c.answer })
		if i < 0 {
			pairs = append(pairs, [2]call{c, c})
			return
		}
		if c.replied < pairs[i][0].replied {
			pairs[i][0] = c
		}
		if c.sent > pairs[i][1].sent {
			pairs[i][1] = c
		}
	}
	if s := j.submit; s.Answer != record.Refused {
		add(call{submit, s.Answer, or(s.Sent, s.Due), s.Replied})
	}
	for _, c := range j.cancels {
		add(call{cancel, c.Answer, or(c.Sent, c.Due), c.Replied})
	}
	if len(j.cancels) > 1 { // the first one sent may be the one that takes effect
		pairs = append(pairs, [2]call(slices.Repeat([]call{{cancel, record.Unknown, j.cancelSent(), never}}, 2)))
	}
	for _, q := range j.answers {
		add(call{read, q.State, or(q.Sent, q.Due), q.Replied})
	}
	if j.final != "" && j.final != record.Unknown {
		from, until := h.finalsRead()
		add(call{read, j.final, from, until})
	}
	var calls []call
	for _, pair := range pairs {
		calls = append(calls, slices.Compact(pair[:])...)
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.sent, b.sent) })
	return calls
}

// A life is the model of one job. Between calls the job may move on by itself.
type life struct {
	exists, started, cancelled bool
	ended                      string
}

// step returns the life after a call, or false if the call cannot come next.
func (l life) step(c call, requeues bool) (life, bool) {
	switch {
	case c.verb == submit:
		l.exists = true
		return l, true
	case c.verb == cancel:
		l.cancelled = l.exists
		return l, l.exists || c.answer == record.Unknown
	case !l.exists || c.answer == record.Missing:
		return l, !l.exists && c.answer == record.Missing
	case l.ended != "":
		return l, c.answer == l.ended
	case c.answer == record.Pending || c.answer == record.Promised:
		return l, !l.cancelled && (requeues || !l.started)
	case c.answer == record.Running: // a cancelled job runs until it has been killed
		l.started = true
		return l, true
	}
	l.ended = c.answer
	return l, l.cancelled || c.answer != record.Cancelled
}

// linearizable judges a job that a restore took back as two lives: one up to the loss, and one without the calls that were lost.
func (h *history) linearizable(j *job, calls []call) bool {
	if h.fitsOneLife(j, calls) { // A backup may have been slow enough to have them all.
		return true
	}
	lost := never
	kept := h.callsAmong(j, func(c call) bool {
		at := h.takenBack(j, c.sent, c.replied)
		lost = min(lost, at)
		return c.verb == submit || at == never
	})
	return h.fitsOneLife(j, kept) && h.fitsOneLife(j, h.callsAmong(j, func(c call) bool { return c.sent <= lost }))
}

func (h *history) fitsOneLife(j *job, calls []call) bool {
	requeues := h.faults.during(j.submit.Due-cleanUp, never, down|cut|silent|nodeLost, j.groups()) ||
		slices.ContainsFunc(j.attempts, func(a *attempt) bool {
			return a.has(record.NodeFailure, record.KilledAlone, record.Preempted) || j.recalled(a)
		})
	operations := make([]porcupine.Operation, len(calls))
	for i, c := range calls {
		operations[i] = porcupine.Operation{Input: c, Call: nanoseconds(c.sent), Return: nanoseconds(max(c.sent, c.replied))}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return life{} },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := state.(life).step(input.(call), requeues)
			return ok, next
		},
	}, operations)
}

func nanoseconds(seconds float64) int64 {
	const limit = math.MaxInt64 / 2e9
	return int64(math.Round(max(-limit, min(seconds, limit)) * 1e9))
}
