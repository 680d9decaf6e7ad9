package sim

import (
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
)

// Ask puts a request to a group as an admin, and runs the site until the answer
// comes. It must not be called from an event. The record does not show it.
func Ask[R proto.Message](s *Sim, group int, request proto.Message) (R, error) {
	var response R
	var err error
	answered := false
	s.at(s.now, func() {
		exchange(s, group, admin, request, func(r R, e record.Exchange) { response, err, answered = r, e.Err, true })
	})
	if !s.run(s.now.Add(answerWait), func() bool { return answered }) {
		s.fail("%s never answered a %s", s.site.GroupName(group), proto.MessageName(request).Name())
		return response, s.err
	}
	return response, err
}

// asker is the record.Asker of a simulation.
type asker struct{ *Sim }

func (a asker) List(group int) ([]*tuttiv1.Summary, error) {
	response, err := Ask[*tuttiv1.ListResponse](a.Sim, group, &tuttiv1.ListRequest{SkipEstimates: true})
	return response.GetJobs(), err
}

func (a asker) Get(numbers []uint64) ([]*tuttiv1.Summary, error) {
	const together = 500
	jobs := make([]*tuttiv1.Summary, len(numbers))
	var failure error
	for first := 0; first < len(numbers) && failure == nil && a.err == nil; first += together {
		left := min(together, len(numbers)-first)
		for i := first; i < first+left; i++ {
			a.at(a.now, func() {
				request := &tuttiv1.GetRequest{Id: numbers[i], SkipEstimates: true}
				exchange(a.Sim, core.GroupOf(numbers[i]), admin, request, func(r *tuttiv1.GetResponse, e record.Exchange) {
					left--
					jobs[i], e.Err = record.OrExpired(r.GetJob().GetSummary(), e.Err)
					if e.Err != nil && connect.CodeOf(e.Err) != connect.CodeNotFound {
						failure = fmt.Errorf("job %d: %w", numbers[i], e.Err)
					}
				})
			})
		}
		if !a.run(a.now.Add(answerWait), func() bool { return left == 0 }) {
			a.fail("%d status queries were never answered", left)
		}
	}
	return jobs, errors.Join(failure, a.err)
}
