package uplink

import (
	"time"

	"tutti/internal/contract/core"
)

// Jumped says why a claim of some age cannot have drifted so far, or returns "". That keeps a partner from walking a
// hold past the jobs that outrank it.
func Jumped(retimed, age time.Duration) string {
	if retimed.Abs() > core.Slack+age/core.Parting {
		return "the time at its home, or here, has jumped since its start was agreed"
	}
	return ""
}
