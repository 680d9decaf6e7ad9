package facility

import (
	"connectrpc.com/connect/v2"

	"tutti/internal/scheduling/jobspec"
)

// Refusal is Response for an error, which may be nil.
func (f *Facility) Refusal(err error) error {
	job := jobspec.ExpiredIn(err)
	if len(f.partners) == 0 || job == nil {
		return err
	} else if f.guests[job.Id] != 0 {
		return connect.NewError(connect.CodeNotFound, "it was a guest")
	}
	job.Id = f.globalID(job.Id)
	return jobspec.ExpiredError(job)
}
