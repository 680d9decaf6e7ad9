package jobspec

import (
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

const (
	// TooLateForLimit is in the refusal of a new limit for a job that has begun.
	TooLateForLimit = "too late to change its limit"

	// ProlongPatience is how long a request for more time waits for the job's clusters and nodes.
	ProlongPatience = 5 * time.Second
	// ProlongPoll is how often it looks at them.
	ProlongPoll = 50 * time.Millisecond
	// ProlongNotice is how long before the limit it must come.
	ProlongNotice = 2 * time.Second
)

// Prolongs reports whether a request is an admin's for a limit of no less than a running job has, and for nothing else.
func Prolongs(call *core.Call, request *tuttiv1.UpdateRequest, limit float64) bool {
	return call.Admin && request.GetLimit() >= limit &&
		proto.Equal(request, &tuttiv1.UpdateRequest{Id: request.Id, Key: request.Key, Limit: request.Limit})
}

// NotProlonged is the refusal of such a request.
func NotProlonged(id uint64, why string) error {
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d was given no more time: %s", id, why)
}

// Unconfirmed answers one that has been granted, and has not reached all of the job's nodes.
func Unconfirmed(id uint64, stopped bool) error {
	if stopped {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d stopped before all of its nodes had the new limit", id)
	}
	return connect.Errorf(connect.CodeUnavailable, "job %d has the new limit, but some of its nodes have yet to confirm that", id)
}

// LimitNote is a history's entry for a new limit.
func LimitNote(limit float64, by string) string {
	return fmt.Sprintf("limit set to %s by %s", units.FormatDuration(core.DurationOf(limit)), by)
}
