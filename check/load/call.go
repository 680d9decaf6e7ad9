package load

import (
	"context"
	"fmt"
	"slices"

	"tutti/check/record"
)

// patient is how long a user waits who wants an answer.
const patient = 10

// call makes one call in the way that it names, and records it.
func (p *player) call(who *person, call record.Call) record.Call {
	if call.Patience == 0 {
		call.Patience = patient
	}
	ctx, cancel := context.WithTimeout(p.living, record.Duration(call.Patience))
	defer cancel()
	call.User, call.Admin, call.Outcome, call.Sent = who.client.User(), who == p.admin, record.OK, record.Now()
	switch call.Via {
	case record.Go:
		p.viaGo(ctx, who, &call)
	case record.HTTPS:
		p.viaHTTPS(ctx, who, &call)
	case record.CLI:
		p.viaCLI(who, &call)
	case record.Slurm:
		p.viaSlurm(who, &call)
	}
	call.Back = record.Now()
	if call.Op == record.Queue || call.Op == record.All {
		listed := len(call.Jobs)
		call.Jobs = slices.DeleteFunc(call.Jobs, func(job record.Seen) bool { return job.Name == record.BallastName })
		call.Ballast = listed - len(call.Jobs)
	}
	p.calls.Add(call)
	return call
}

// insist repeats a call until it is granted or refused.
func (p *player) insist(who *person, call record.Call) record.Call {
	for {
		answer := p.call(who, call)
		if answer.Outcome == record.OK || answer.Outcome == record.Refused || !record.Sleep(p.living, 0.2) {
			return answer
		}
	}
}

func submission(via string, ask *record.Ask) record.Call {
	return record.Call{Op: record.Submit, Via: via, Groups: []string{ask.Group()}, Name: ask.Name, Ask: ask}
}

// submit insists on a submission, and returns its id, or 0 if it is refused.
func (p *player) submit(who *person, via string, ask *record.Ask) uint64 {
	answer := p.insist(who, submission(via, ask))
	if answer.Outcome != record.OK {
		return 0
	}
	return answer.Jobs[0].ID
}

// about makes a call about a job or an array.
func about(op, via string, job accepted) record.Call {
	return record.Call{Op: op, Via: via, Groups: []string{job.Group()}, Name: job.Name, ID: job.id}
}

// key makes the repeats of a change take effect once.
func key(call *record.Call) string { return fmt.Sprint(call.Op, "-", call.Name) }
