package jobspec

import (
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// PreparedLife is how long a prepared change waits for its second round.
const PreparedLife = 15 * time.Second

// ProposalLapsed is the refusal of new dependencies whose proposal no longer stands.
const ProposalLapsed = "the proposal has lapsed, so nothing was changed: propose it again"

// CheckChange refuses a request that makes no sense, whatever jobs it names.
func CheckChange(r *tuttiv1.ChangeRequest) error {
	var fault string
	switch updates := r.Held != nil || r.Priority != nil || r.Limit != nil; {
	case r.Cancel == updates:
		fault = "give either cancel, or some of held, priority and limit"
	case r.OnlyQueued && !r.Cancel:
		fault = "only_queued goes with cancel"
	case r.OnlyRestored && (r.Held == nil || *r.Held):
		fault = "only_restored goes with a release"
	case tuttiv1.ChangeRequest_Step_name[int32(r.Step)] == "":
		fault = "there is no such step"
	case len(r.Others) > core.MaxGroups:
		fault = "others has one job for each other scheduler"
	case r.Step != 0 && r.Key == "":
		fault = "a step needs a key"
	case len(r.Key) > MaxKey:
		return connect.Errorf(connect.CodeInvalidArgument, "the key has %d bytes, and the limit is %d", len(r.Key), MaxKey)
	default:
		return nil
	}
	return connect.NewError(connect.CodeInvalidArgument, fault)
}

// Withdraws reports whether a change takes jobs out of the queue, and so is not made when it is only prepared.
func Withdraws(r *tuttiv1.ChangeRequest) bool { return r.Cancel || r.GetHeld() }

// Refusal puts the error that a call for one job would have had into a ChangeResponse.
func Refusal(id uint64, err error) *tuttiv1.ChangeResponse_Refusal {
	refusal := &tuttiv1.ChangeResponse_Refusal{Id: id, Code: connect.CodeOf(err).String(), Expired: ExpiredIn(err)}
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		refusal.Error = coded.Message()
	}
	return refusal
}

// NoneFound answers a change for a scheduler that has no jobs of its own.
func NoneFound(s *site.Site, group int, ids []uint64) *tuttiv1.ChangeResponse {
	response := &tuttiv1.ChangeResponse{}
	for _, id := range ids {
		response.Refusals = append(response.Refusals, Refusal(id, NotFound(s, group, id)))
	}
	return response
}
