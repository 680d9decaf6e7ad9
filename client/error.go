package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
)

// Every failed call matches exactly one of these with [errors.Is].
var (
	// ErrRefused means that the answer was no, and that nothing changed.
	ErrRefused = errors.New("refused")
	// ErrUnavailable means that the scheduler could not serve the call before
	// the context ended, and that nothing changed.
	ErrUnavailable = errors.New("unavailable")
	// ErrUnknown means that a submission or cancellation may have taken effect.
	// Repeating it is safe, as long as a submission keeps its key.
	ErrUnknown = errors.New("unknown outcome")
)

// Error is the type of every error that a call returns.
type Error struct {
	// Kind is ErrRefused, ErrUnavailable or ErrUnknown.
	Kind error
	// Code classifies a refusal, or the last failed try.
	Code    connect.Code
	Message string
	// Scheduler is "parent" or a cluster's name, or empty if none was asked.
	Scheduler string
	// Key is that of a submission or another change.
	Key string
	// Expired is set if the call named a job, or repeated the key of one, that is no longer kept.
	Expired *tuttiv1.Expired

	// cause is the context's error, if that is what ended the call.
	cause error
	// stale is set if a submission must be sent again, to prove that it is newer than its key's refusals.
	stale *tuttiv1.StaleTry
}

func (e *Error) Error() string {
	switch {
	case errors.Is(e.Kind, ErrRefused):
		return e.Message
	case errors.Is(e.Kind, ErrUnknown):
		return fmt.Sprintf("no answer from %s, so the request may or may not have taken effect: %s", e.Scheduler, e.Message)
	default:
		return fmt.Sprintf("%s is unavailable: %s", e.Scheduler, e.Message)
	}
}

// Is reports whether target is the error's kind.
func (e *Error) Is(target error) bool { return target == e.Kind }

// Unwrap returns the context's error, if that is what ended the call.
func (e *Error) Unwrap() error { return e.cause }

func refusal(code connect.Code, format string, args ...any) *Error {
	return &Error{Kind: ErrRefused, Code: code, Message: fmt.Sprintf(format, args...)}
}

func refusedAs(err error, code connect.Code) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Is(ErrRefused) && failure.Code == code
}

// withKey returns a copy of a call's error that names its key.
func withKey(err error, key string) error {
	failure, ok := errors.AsType[*Error](err)
	if !ok {
		return err
	}
	keyed := *failure
	keyed.Key = key
	return &keyed
}
