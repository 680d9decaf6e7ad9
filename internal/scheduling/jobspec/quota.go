package jobspec

import (
	"fmt"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

// OverQuota returns the refusal for a checked spec that would take its owner, who
// has so many unfinished jobs on a scheduler, past the site's limit, or else nil.
// Its code is not that of overload, which clients retry.
func OverQuota(s *site.Site, group int, spec *tuttiv1.JobSpec, unfinished int) error {
	more, limit := 1, s.Policy.MaxJobs(spec.User)
	if spec.Array != nil {
		indices, _ := Indices(spec.Array.Indices) // Check has read them
		more = len(indices)
	}
	if unfinished+more <= limit {
		return nil
	}
	has := units.Count(unfinished, "unfinished workflow")
	if group != core.ParentGroup {
		has = fmt.Sprintf("%s on %s", units.Count(unfinished, "unfinished job"), s.GroupName(group))
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"%s has %s, and %d more would pass the limit of %d (max_jobs); nothing was submitted", spec.User, has, more, limit)
}
