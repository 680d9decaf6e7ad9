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

// recall returns the job that an earlier try has made, unless submitting this one would find it and that will do.
// Every scheduler to which that try may have gone must answer, and the others take it no more once they have.
func (t Try) recall(ctx context.Context, c *client.Client) (*tuttiv1.Summary, error) {
	if t.Past == Unused {
		return nil, nil
	}
	request, asked := &tuttiv1.SubmitRequest{Spec: t.Spec, Origin: t.Origin}, slices.Clone(t.Trail.Schedulers)
	if len(t.Spec.Pieces) > 1 || t.Spec.Book || t.Spec.Reservation != "" || t.Spec.Urgent {
		asked = nil
	}
	if t.Misfit == nil {
		request.BoundFor = schedulerOf(t.Spec)
		asked = slices.DeleteFunc(asked, func(name string) bool { return name == request.BoundFor })
		if t.Past == Inherited {
			asked = append(asked, request.BoundFor)
		}
	}
	found, err := c.Recall(ctx, request, asked)
	switch {
	case errors.Is(err, client.ErrUnavailable):
		return nil, fmt.Errorf("%w\nAn earlier try with this key may have gone there. A job that names one cluster and one size needs only that cluster", err)
	case found.GetJob() != nil && t.Past == Inherited:
		return nil, &AmbiguousError{found.Job}
	}
	return found.GetJob(), err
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
