package sbatch

import (
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

// mailTypes has the events that each of Slurm's words stands for. As in Slurm, a job fails if it ends in any way but completing.
var mailTypes = map[string][]string{
	"BEGIN":          {jobspec.EventStarted},
	"END":            {jobspec.NotifyEnd},
	"FAIL":           {"failed", "timeout", "cancelled"},
	"REQUEUE":        {jobspec.EventRequeued},
	"INVALID_DEPEND": {"cancelled"},
	"TIME_LIMIT":     {"timeout"},
	"ALL":            {jobspec.EventStarted, jobspec.EventRequeued, jobspec.NotifyEnd},
}

// notify reads --mail-type and --mail-user. A script that Slurm takes must not be refused for either.
func (r *reader) notify(whole part) (events []string, to string) {
	user := whole["mail-user"]
	if err := jobspec.CheckRecipients(user.value); err != nil {
		r.warn(user.at, "no notice will be sent, because --mail-user's %v", err)
		return nil, ""
	}
	for _, s := range r.mailTypes {
		words := list(strings.ToUpper(s.value))
		if slices.Contains(words, "NONE") {
			continue // It undoes only the words beside it.
		}
		for _, word := range words {
			meant, known := mailTypes[word]
			if !known {
				r.warn(s.at, "--mail-type's %.40q is ignored, because Tutti sends no such notice", word)
			}
			events = append(events, meant...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(events))), user.value
}
