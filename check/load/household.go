package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"tutti/api/tuttiv1"
	"tutti/check/record"
)

// households submits a held job, and a chain of jobs and workflows on any schedulers that wait for
// it to end in any way. It then cancels them with one call, the held one first. The rounds of one call
// are too close together for a start to come between them, so half the time it first plays a client that stalls in the second.
func (p *player) households(dice *rand.Rand) {
	p.every(dice, 4, func(dice *rand.Rand, n int) {
		var jobs []accepted
		for i := range 3 {
			ask := &record.Ask{Name: fmt.Sprint("household", n, "-", i), Limit: 8, Held: i == 0, Pieces: []record.Piece{somePiece(dice)}}
			if chance(dice, 30) {
				ask.Pieces = append(ask.Pieces, somePiece(dice))
			}
			if i > 0 {
				ask.After, ask.AfterID, ask.AfterKind, ask.CancelledWith = jobs[i-1].Name, jobs[i-1].id, "any", true
			}
			job := accepted{ask, p.submit(p.me, record.Go, ask)}
			if job.id == 0 {
				break
			}
			jobs = append(jobs, job)
		}
		if len(jobs) > 1 && chance(dice, 50) && p.prepareCancels(jobs[1:]) {
			p.insist(p.me, about(record.Cancel, record.HTTPS, jobs[0]))
			record.Sleep(p.living, between(dice, 2, 20))
		}
		for record.Sleep(p.living, between(dice, 0.2, 1)) {
			if p.cancelTogether(jobs) {
				return
			}
		}
	})
}

// cancelTogether records one call as a cancel of each job, and reports whether all were granted.
func (p *player) cancelTogether(jobs []accepted) bool {
	request, groups := &tuttiv1.ChangeRequest{Cancel: true, Describe: true}, []string{}
	for _, job := range jobs {
		request.Ids, groups = append(request.Ids, job.id), append(groups, job.Group())
	}
	ctx, cancel := context.WithTimeout(p.living, record.Duration(patient))
	defer cancel()
	sent := record.Now()
	outcomes := p.me.client.Change(ctx, 0, request)
	for i, outcome := range outcomes {
		call := about(record.Cancel, record.Go, jobs[i])
		call.User, call.Groups, call.Patience, call.Outcome, call.Sent, call.Back = p.me.client.User(), groups, patient, record.OK, sent, record.Now()
		p.noteAnswer(&call, []*tuttiv1.Summary{outcome.Job}, outcome.Err)
		p.calls.Add(call)
	}
	return outcomes.Err() == nil
}

// prepareCancels sends each job's first round, and reports whether all were answered. Each is recorded as a cancel that may have been made.
func (p *player) prepareCancels(jobs []accepted) bool {
	ctx, cancel := context.WithTimeout(p.living, record.Duration(patient))
	defer cancel()
	for _, job := range jobs {
		call := about(record.Cancel, record.HTTPS, job)
		call.User, call.Patience, call.Outcome, call.Sent = p.me.client.User(), patient, record.Unknown, record.Now()
		request := &tuttiv1.ChangeRequest{Ids: []uint64{job.id}, Cancel: true, Key: key(&call), Step: tuttiv1.ChangeRequest_STEP_PREPARE}
		err := p.me.post(ctx, &call, "Change", request, &tuttiv1.ChangeResponse{})
		call.Back = record.Now()
		p.calls.Add(call)
		if err != nil {
			return false
		}
	}
	return true
}
