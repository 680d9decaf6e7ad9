package jobspec

import (
	"slices"
	"strings"

	"tutti/api/tuttiv1"
)

// IsStart reports whether an event of a job's history is an attempt's start.
func IsStart(event *tuttiv1.Event) bool { return strings.HasPrefix(event.Text, "started on ") }

// HasRun reports whether any of a job's attempts is known to have started.
func HasRun(job *tuttiv1.Job) bool { return slices.ContainsFunc(job.History, IsStart) }
