package client

import (
	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
)

// An Outcome is what came of a change for one id.
type Outcome struct {
	ID uint64
	// Job is set if there is no error, and the request has Describe.
	Job *tuttiv1.Summary
	// Err is what a call for this id alone would have returned.
	Err error
}

// Outcomes are in the order of a request's ids, and have each once.
type Outcomes []Outcome

// Err joins the errors, as [ChangeAll] does.
func (o Outcomes) Err() error {
	ids, errs := make([]uint64, len(o)), make([]error, len(o))
	for i, outcome := range o {
		ids[i], errs[i] = outcome.ID, outcome.Err
	}
	return account(ids, errs)
}

func outcomesOf(ids []uint64, portions []*portion) Outcomes {
	outcomes, places := make(Outcomes, 0, len(ids)), make(map[uint64]int, len(ids))
	for _, id := range ids {
		if _, seen := places[id]; !seen {
			places[id], outcomes = len(outcomes), append(outcomes, Outcome{ID: id})
		}
	}
	for _, p := range portions {
		if p.err != nil {
			for _, id := range p.request.Ids {
				outcomes[places[id]].Err = p.err
			}
			continue
		}
		for _, job := range p.response.Jobs {
			outcomes[places[job.Id]].Job = job
		}
		for _, r := range p.response.Refusals {
			err := refusal(codeNamed(r.Code), "%s", r.Error)
			err.Expired = r.Expired
			outcomes[places[r.Id]].Err = err
		}
	}
	return outcomes
}

func codeNamed(name string) connect.Code {
	code := connect.CodeUnknown
	_ = code.UnmarshalText([]byte(name)) // a code from the future stays unknown
	return code
}
