package lobby

import (
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const (
	// probePatience is how long a submission waits to hear of another scheduler's jobs.
	probePatience = time.Second
	// probeGap is how often it asks, since any link on the way may be changing leader.
	probeGap = 125 * time.Millisecond
)

// A probe is a submission that waits for that.
type probe struct {
	call  *core.Call
	about []uint64
	timer timers.Timer
}

// vet reports whether every job that a checked spec depends on is known to exist, and known to have ended
// if it has. Otherwise a later job could pass it. If it has to ask another scheduler, it takes the call
// over, and has the host serve it again once that scheduler has answered or has failed to.
func (l *Lobby) vet(call *core.Call, spec *tuttiv1.JobSpec) (ok bool, err error) {
	ln := l.lines[lineKey(call)]
	if ln == nil {
		ln = &line{}
	}
	for _, d := range spec.After {
		l.expiry.spare(d.Job)
		end, told := ln.told[d.Job]
		switch owner := core.GroupOf(d.Job); {
		case d.Job == 0 && d.Kind == tuttiv1.Dependency_KIND_SINGLETON:
		case d.Job < core.MaxGroups, l.site.GroupName(owner) == "", owner == l.group && l.neverGave(d.Job), end != nil && end.State == 0:
			return false, noSuchJob(d.Job)
		case owner == l.group, told:
		case d.Job <= l.known[owner] && !l.maybeSkipped(d.Job) && (l.watches[d.Job] != nil || ln.silent[owner]):
		case ln.silent[owner]:
			return false, l.unasked(d.Job)
		default:
			l.probe(call, owner, spec)
			return false, nil
		}
	}
	l.told = ln.told
	return true, nil
}

// unheardOf returns, in order, a scheduler's jobs that a spec depends on and of which its line has not been
// told. Up to about as many again come from the submissions behind it, so that a batch needs few probes.
func (ln *line) unheardOf(owner int, spec *tuttiv1.JobSpec) []uint64 {
	ids := map[uint64]bool{}
	add := func(after []*tuttiv1.Dependency) {
		for _, d := range after {
			if _, told := ln.told[d.Job]; !told && core.GroupOf(d.Job) == owner {
				ids[d.Job] = true
			}
		}
	}
	add(spec.After)
	for i := 0; i < len(ln.waiting) && len(ids) < jobspec.MaxAfter; i++ {
		add(ln.waiting[i].Request.(*tuttiv1.SubmitRequest).GetSpec().GetAfter())
	}
	return slices.Sorted(maps.Keys(ids))
}

func noSuchJob(id uint64) error {
	return connect.Errorf(connect.CodeInvalidArgument, "it depends on job %d, and there is no such job", id)
}

func (l *Lobby) unasked(id uint64) error {
	return connect.Errorf(connect.CodeUnavailable,
		"it depends on job %d, and the scheduler %q could not be asked whether that exists", id, l.site.GroupName(core.GroupOf(id)))
}

func (l *Lobby) probe(call *core.Call, owner int, spec *tuttiv1.JobSpec) {
	ln := l.holdUp(call)
	// A random token cannot be answered by what an earlier leader asked.
	token, p := l.env.Random(), &probe{call: call, about: ln.unheardOf(owner, spec)}
	l.probes[token] = p
	deadline := l.env.Now().Add(probePatience)
	var ask func()
	ask = func() {
		if l.env.Now() < deadline {
			l.timers.Set(&p.timer, l.env.Now().Add(probeGap), ask)
			l.host.Tell(l.toward(owner), &wire.JobNews{Probe: &wire.JobNews_Probe{From: int32(l.group), Token: token, Job: slices.Max(p.about), About: p.about}})
			return
		}
		delete(l.probes, token)
		ln.silent[owner] = true
		l.moveUp(call)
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
		l.expiry.spare(m.About...)
		for _, id := range m.About {
			if state, over := l.outcome(id); over {
				answer.Ends = append(answer.Ends, &wire.JobNews_End{Job: id, State: state})
			}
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
	l.hearEcho(m.Token)
	p := l.probes[m.Token]
	if p == nil {
		return
	}
	delete(l.probes, m.Token)
	l.timers.Stop(&p.timer)
	told := l.lines[lineKey(p.call)].told
	for _, id := range p.about {
		told[id] = nil
		if id > m.Last {
			told[id] = &wire.JobNews_End{Job: id}
		}
	}
	for _, end := range m.Ends {
		told[end.Job] = end
	}
	for _, id := range p.about {
		if l.maybeSkipped(id) && (told[id] == nil || told[id].State != 0) {
			l.long.exist[id] = true
		}
	}
	l.moveUp(p.call)
}
