package inside

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"tutti/internal/scripts/step"
)

// OwnID returns the id of the job that this process is in, or "".
func OwnID() string { return os.Getenv("TUTTI_JOB_ID") }

// RequeueOwn has the job that this process is in requeued. That needs no credential, and no scheduler
// just now. If it reports that nobody has answered, the caller must ask the job's scheduler.
func RequeueOwn(hold bool) (answered bool, _ error) {
	// The job may be told to stop before this command has returned, which its caller would take for a failure.
	signal.Ignore(syscall.SIGTERM)
	err := step.AskForRequeue(hold)
	return !errors.Is(err, step.ErrNoWatchdog), err
}
