package lobby

import (
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	// probePatience is how long a submission waits to hear that another scheduler's job exists.
	probePatience = time.Second
	// probeGap is how often it asks, since any link on the way may be changing leader.
	probeGap = 125 * time.Millisecond
)

// A probe is a submission that waits for that.
type probe struct {
	call  *core.Call
	timer timers.Timer
}

// vet reports whether every job that a checked spec depends on is known to
// exist. If it has to ask another scheduler, it takes the call over: it refuses it,
// or has the host serve it again once that scheduler has answered.
func (l *Lobby) vet(call *core.Call, spec *tuttiv1.JobSpec) (ok bool, err error) {
	for _, d := range spec.After {
		switch owner := core.GroupOf(d.Job); {
		case d.Job < core.MaxGroups, l.site.GroupName(owner) == "", owner == l.group && l.neverGave(d.Job):
			return false, noSuchJob(d.Job)
		case owner == l.group || d.Job <= l.known[owner] && !l.maybeSkipped(d.Job):
		case l.lines[call.Batch] != nil && l.lines[call.Batch].silent[owner]:
			return false, l.unasked(d.Job)
		default:
			l.probe(call, d.Job)
			return false, nil
		}
	}
	return true, nil
}

func noSuchJob(id uint64) error {
	return connect.Errorf(connect.CodeInvalidArgument, "it depends on job %d, and there is no such job", id)
}

func (l *Lobby) unasked(id uint64) error {
	return connect.Errorf(connect.CodeUnavailable,
		"it depends on job %d, and the scheduler %q could not be asked whether that exists", id, l.site.GroupName(core.GroupOf(id)))
}

func (l *Lobby) probe(call *core.Call, id uint64) {
	// A random token cannot be answered by what an earlier leader asked.
	token, p, owner := l.env.Random(), &probe{call: call}, core.GroupOf(id)
	l.probes[token] = p
	l.holdUp(call)
	deadline := l.env.Now().Add(probePatience)
	var ask func()
	ask = func() {
		if l.env.Now() < deadline {
			l.timers.Set(&p.timer, l.env.Now().Add(probeGap), ask)
			l.host.Tell(l.toward(owner), &wire.JobNews{Probe: &wire.JobNews_Probe{From: int32(l.group), Token: token, Job: id}})
			return
		}
		delete(l.probes, token)
		if ln := l.lines[call.Batch]; ln != nil {
			ln.silent[owner] = true
		}
		l.moveUp(call, func() { l.env.Reply(call, nil, l.unasked(id)) })
	}
	ask()
}

// probed answers a probe, takes its answer, or passes either on.
func (l *Lobby) probed(m *wire.JobNews_Probe) {
	to := core.GroupOf(m.Job)
	if m.Answered {
		to = int(m.From)
	}
	switch {
	case to != l.group:
		l.host.Tell(l.toward(to), &wire.JobNews{Probe: m})
	case m.Answered:
		l.answered(m)
	default:
		answer := &wire.JobNews_Probe{From: m.From, Token: m.Token, Job: m.Job, Answered: true, Last: l.host.LastID()}
		if l.neverGave(m.Job) {
			l.confirmLeadership(m.Job)
			answer.Last = min(answer.Last, m.Job-1)
		} else {
			answer.Ended, _ = l.outcome(m.Job)
		}
		l.host.Tell(l.toward(int(m.From)), &wire.JobNews{Probe: answer})
	}
}

// confirmLeadership goes before news that an id was never given out, which a leader that
// has been replaced could believe wrongly. Deleting a row that is not there holds
// the news back until a majority has taken a write.
func (l *Lobby) confirmLeadership(id uint64) { l.env.Delete(core.NumberKey(arrayTable, id)) }

func (l *Lobby) answered(m *wire.JobNews_Probe) {
	owner := core.GroupOf(m.Job)
	l.known[owner] = max(l.known[owner], m.Last)
	p := l.probes[m.Token]
	if p == nil {
		return
	}
	delete(l.probes, m.Token)
	l.timers.Stop(&p.timer)
	if m.Job > m.Last {
		l.moveUp(p.call, func() { l.env.Reply(p.call, nil, noSuchJob(m.Job)) })
	} else {
		if l.maybeSkipped(m.Job) {
			l.long.exist[m.Job] = true
		}
		l.told = m
		l.moveUp(p.call, func() { l.host.Serve(p.call) })
		l.told = nil
	}
}
