package jobspec

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
)

// A Submission is a spec that has passed [Check].
type Submission struct {
	Spec *tuttiv1.JobSpec
	// row and digests are set if the spec has a key.
	row     core.Key
	digests *rows.UsedKey
}

func newSubmission(spec *tuttiv1.JobSpec) *Submission {
	if spec.Key == "" {
		return &Submission{Spec: spec}
	}
	return &Submission{Spec: spec, row: core.TextKey(keyTable, spec.User, spec.Key), digests: digested(spec)}
}

// Prepare does all the work on a SubmitRequest that needs none of a scheduler's state, unless that has been done.
// A driver may call it on any goroutine before it hands the call over, which spares the scheduler's loop.
func Prepare(s *site.Site, group int, call *core.Call) (*Submission, error) {
	if done, ok := call.Prepared.(*Submission); ok {
		return done, nil
	}
	spec := call.Request.(*tuttiv1.SubmitRequest).Spec
	if err := Check(s, group, spec, call.User, call.Admin); err != nil {
		return nil, err
	}
	done := newSubmission(spec)
	call.Prepared = done
	return done, nil
}
