package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"tutti/api/tuttiv1"
	"tutti/check/record"
)

// households submits a held job, and a chain of jobs and workflows on any schedulers that wait for
// it to end in any way. It then cancels them with one call, the held one first.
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
