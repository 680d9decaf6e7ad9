package cli

import (
	"errors"

	"connectrpc.com/connect/v2"

	"tutti/client"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// The exit codes, which docs/commands.md and the root's help list.
const (
	exitFailure      = 1
	exitBadInput     = 2
	exitDenied       = 3
	exitNoSuchJob    = 4
	exitUnavailable  = 5
	exitUnknown      = 6
	exitExpired      = 7
	exitJobFailed    = 10
	exitJobTimeout   = 11
	exitJobCancelled = 12
)

const exitCodeHelp = `Exit codes:
  0  success                       6  no answer; the request may have taken effect
  1  any other failure             7  the job has expired, or a restore has lost it
  2  bad input                    10  the awaited job failed
  3  not permitted                11  the awaited job reached its time limit
  4  no such job                  12  the awaited job was cancelled
  5  unavailable; nothing changed`

// An exitError carries the exit code that it should cause.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// badInput marks an error as the fault of the arguments or of a file. Nil stays nil, and a silent scheduler is not their fault.
func badInput(err error) error {
	if err == nil || errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return exitError{err, exitBadInput}
}

func exitCodeOf(err error) int {
	if marked, ok := errors.AsType[exitError](err); ok {
		return marked.code
	}
	if _, ok := errors.AsType[folder.SiteFileError](err); ok {
		return exitBadInput
	}
	if errors.Is(err, admin.ErrDenied) {
		return exitDenied
	}
	failure, ok := errors.AsType[*client.Error](err)
	switch {
	case !ok:
		return exitFailure
	case failure.Is(client.ErrUnknown):
		return exitUnknown
	case failure.Is(client.ErrUnavailable):
		return exitUnavailable
	}
	switch failure.Code {
	case connect.CodeInvalidArgument, connect.CodeAlreadyExists:
		return exitBadInput
	case connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return exitDenied
	case connect.CodeNotFound:
		return exitNoSuchJob
	case connect.CodeOutOfRange:
		return exitExpired
	default:
		return exitFailure
	}
}
