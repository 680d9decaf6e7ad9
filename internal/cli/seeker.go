package cli

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/server/gateway"
)

// A seeker has the Go client's searches, which a replica makes on behalf of a bare call of the API.
type seeker struct{ client *client.Client }

func newSeeker(replica *pki.Credential) gateway.Seeker { return seeker{client.With(replica)} }

func (s seeker) Seek(ctx context.Context, request *tuttiv1.SubmitRequest) (*tuttiv1.Summary, error) {
	job, err := s.client.Seek(ctx, request.Spec, request.Origin)
	return job, asAPIError(err)
}

func (s seeker) SetAfter(ctx context.Context, request *tuttiv1.UpdateRequest, update client.Updater) (*tuttiv1.Summary, error) {
	job, err := s.client.SetAfter(ctx, request, update)
	return job, asAPIError(err)
}

func asAPIError(err error) error {
	switch failure, ok := errors.AsType[*client.Error](err); {
	case !ok:
		return err
	case failure.Expired != nil:
		return jobspec.ExpiredAs(failure.Expired, failure.Message)
	case failure.Is(client.ErrRefused):
		return connect.NewError(failure.Code, failure.Message)
	}
	return connect.NewError(connect.CodeUnavailable, err.Error())
}
