package once

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
)

// recall returns the job that an earlier try has made. Every scheduler is asked, and those that this try is not bound for
// note where it is. One must answer if this command could have led to it, or another says that a try was bound for it.
func (t Try) recall(ctx context.Context, c *client.Client) (*tuttiv1.Summary, error) {
	if t.Past == Unused {
		return nil, nil
	}
	found, err := c.Canvass(ctx, t.question())
	if found != nil && found.Job == nil {
		found, err = c.Recall(ctx, t.question(), t.suspects(found.Tried))
	}
	switch {
	case errors.Is(err, client.ErrUnavailable):
		return nil, fmt.Errorf("%w\nAn earlier try with this key may have gone there. A new job that is given no key needs only its own cluster, if it names one cluster and one size", err)
	case found.GetJob() != nil && t.Past == Inherited:
		return nil, &AmbiguousError{found.Job}
	}
	return found.GetJob(), err
}

func (t Try) question() *tuttiv1.SubmitRequest {
	request := &tuttiv1.SubmitRequest{Spec: t.Spec, Origin: t.Origin}
	if t.Misfit == nil {
		request.BoundFor = schedulerOf(t.Spec)
	}
	return request
}

// suspects returns the schedulers that must answer. Submitting the job asks the one for which it is bound.
func (t Try) suspects(tried []string) []string {
	if len(t.Spec.Pieces) <= 1 && !t.Spec.Book && t.Spec.Reservation == "" && !t.Spec.Urgent {
		tried = slices.Concat(tried, t.Trail.Schedulers)
	}
	bound := t.question().BoundFor
	tried = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(tried))), func(name string) bool { return name == bound })
	if bound != "" && t.Past == Inherited {
		tried = append(tried, bound)
	}
	return tried
}

// An AmbiguousError has the job of an equal command, which a try may or may not be meant to repeat.
type AmbiguousError struct{ Job *tuttiv1.Summary }

func (e *AmbiguousError) Error() string {
	return fmt.Sprintf("an equal command made job %d, which is %s, and may never have printed that id; nothing was submitted", e.Job.Id, jobspec.Word(e.Job.State))
}

func schedulerOf(spec *tuttiv1.JobSpec) string {
	if jobspec.ForParent(spec) {
		return site.ParentName
	}
	return spec.Pieces[0].Cluster
}
