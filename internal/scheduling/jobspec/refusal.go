package jobspec

import (
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// A try can be delayed for any time, and arrive after its repeat has been turned away. So a scheduler
// counts a key's refusals, and only a try that states that count can make the job.

// Refuse makes sure that no try which has been sent so far makes a job here. It follows Earlier.
func (s *Submission) Refuse(env core.SchedulerEnv) {
	if s.digests != nil {
		env.Put(s.row, &rows.UsedKey{Refusals: s.refusals + 1})
	}
}

// Stale returns the answer to a try that may be older than a refusal, or else nil. It follows Earlier.
func (s *Submission) Stale() error {
	if s.digests == nil || s.stated == s.refusals {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "%s%d", staleAnswer, s.refusals)
}

const staleAnswer = "this try may be older than a refusal of its key, so nothing was submitted; " +
	"upgrade tutti on this machine, or repeat the call with the spec's refusals set to "

// RefusalsIn reads the count from the message of an error that Stale returned.
func RefusalsIn(message string) (refusals uint32, ok bool) {
	count, stale := strings.CutPrefix(message, staleAnswer)
	n, err := strconv.ParseUint(count, 10, 32)
	return uint32(n), stale && err == nil
}
