package cli

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
)

// newSeeker returns the Go client's search for a key, with which a replica looks on behalf of a bare call of the API.
// Its errors are the API's.
func newSeeker(replica *pki.Credential) func(context.Context, *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error) {
	c := client.With(replica)
	return func(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error) {
		job, err := c.Seek(ctx, request.Spec, request.Origin)
		switch failure, ok := errors.AsType[*client.Error](err); {
		case !ok:
			return job, err
		case failure.Expired != nil:
			return nil, jobspec.ExpiredAs(failure.Expired, failure.Message)
		case failure.Is(client.ErrRefused):
			return nil, connect.NewError(failure.Code, failure.Message)
		}
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
}
