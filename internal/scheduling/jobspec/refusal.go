package jobspec

import (
	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// A try can be delayed for any time, and arrive after its repeat has been turned away. So a scheduler
// counts a key's refusals, and only a try that states that count can make the job.

// MayBeARepeat reports whether the key may have had a try of which this one's sender knows nothing.
func (s *Submission) MayBeARepeat() bool { return s.digests != nil && !s.fresh }

// WasRefused reports whether the key has a refusal saved. It follows Earlier.
func (s *Submission) WasRefused() bool { return s.refusals > 0 }

// Refuse makes sure that no try which has been sent so far makes a job here. It follows Earlier.
func (s *Submission) Refuse(env core.SchedulerEnv) {
	env.Put(s.row, &rows.UsedKey{Refusals: s.refusals + 1, Tried: s.Tried})
}

// Directions returns the answer to a recall that has found no job, if there is more to say than that. It follows Earlier.
func (s *Submission) Directions() *tuttiv1.SubmitResponse {
	if !s.recall || len(s.Tried) == 0 && !s.sought {
		return nil
	}
	return &tuttiv1.SubmitResponse{Elsewhere: s.elsewhere, Tried: s.Tried}
}

// Stale returns the answer to a try that may be older than a refusal, or else nil. It follows Earlier.
func (s *Submission) Stale() error {
	if s.digests == nil || s.stated == s.refusals {
		return nil
	}
	value, _ := proto.Marshal(&tuttiv1.StaleTry{Refusals: s.refusals}) // A number always encodes.
	return connect.Errorf(connect.CodeFailedPrecondition, "this try may be older than a refusal of its key, so nothing was submitted; "+
		"upgrade tutti on this machine, or repeat the call with the spec's refusals set to %d", s.refusals).WithDetail(&connect.ErrorDetail{Type: staleTry, Value: value})
}

const staleTry = "tutti.v1.StaleTry"

// StaleTryIn returns the detail of an error that Stale returned, or nil for any other.
func StaleTryIn(err error) *tuttiv1.StaleTry { return detailIn(err, &tuttiv1.StaleTry{}) }
