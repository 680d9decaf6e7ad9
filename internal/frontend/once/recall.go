package once

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// recall returns the job that an earlier try has made, unless submitting this one would find it.
func (t Try) recall(ctx context.Context, c *client.Client) (*tuttiv1.Summary, error) {
	if !t.Reused {
		return nil, nil
	}
	found, err := t.recallElsewhere(ctx, c)
	if former := t.Former(); former != t.Spec && found.GetJob() == nil && (err == nil || differs(err)) {
		// The last release's client may have made the first try.
		older, failure := c.Recall(ctx, &tuttiv1.SubmitRequest{Spec: former, Origin: t.Origin}, []string{schedulerOf(former)})
		if older.GetJob() != nil || err == nil && !differs(failure) {
			found, err = older, failure
		}
	}
	if errors.Is(err, client.ErrUnavailable) {
		err = fmt.Errorf("%w\nAn earlier try with this key may have gone there. A job that names one cluster and one size needs only that cluster", err)
	}
	return found.GetJob(), err
}

// recallElsewhere does without a silent cluster of a list only if no earlier try can have gone there.
// So before a list's job goes anywhere, the other schedulers are told where.
func (t Try) recallElsewhere(ctx context.Context, c *client.Client) (*tuttiv1.SubmitResponse, error) {
	if len(t.Spec.Pieces) > 1 || t.Spec.Book {
		return nil, nil
	}
	request, asked := &tuttiv1.SubmitRequest{Spec: proto.CloneOf(t.Spec), Origin: t.Origin}, slices.Clone(t.Trail.Schedulers)
	request.Spec.ForParent = false
	if t.Misfit == nil && t.Trail.Listed {
		request.BoundFor = schedulerOf(t.Spec)
	}
	switch {
	case len(t.Trail.Silent) > 0 && t.Unanswered:
		// Its silence may be why there was no answer.
		return c.Recall(ctx, request, append(asked, t.Trail.Silent...))
	case len(t.Trail.Silent) == 0 && t.Misfit == nil:
		asked = slices.DeleteFunc(asked, func(name string) bool { return name == schedulerOf(t.Spec) })
	}
	found, err := c.Recall(ctx, request, asked)
	if found.GetJob() != nil || err != nil {
		return found, err
	}
	return c.Recall(ctx, request, slices.DeleteFunc(slices.Clone(t.Trail.Silent), func(name string) bool { return !slices.Contains(found.Elsewhere, name) }))
}

func differs(err error) bool {
	failure, ok := errors.AsType[*client.Error](err)
	return ok && failure.Code == connect.CodeAlreadyExists
}

// Former returns the try's spec as the last release would have made it.
func (t Try) Former() *tuttiv1.JobSpec {
	if t.Trail.Former == nil || t.Misfit != nil {
		return t.Spec
	}
	former := proto.CloneOf(t.Spec)
	former.ForParent = false
	for i, piece := range former.Pieces {
		older := proto.CloneOf(t.Trail.Former[i])
		// Slurm's variables describe the first choice.
		for n, entry := range piece.Script.Env {
			if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "SLURM_") {
				piece.Script.Env[n] = name + "=" + jobenv.Value(older.Script.Env, name)
			}
		}
		older.Script, older.Limit, former.Pieces[i] = piece.Script, piece.Limit, older
	}
	return former
}

func schedulerOf(spec *tuttiv1.JobSpec) string {
	if jobspec.ForParent(spec) {
		return site.ParentName
	}
	return spec.Pieces[0].Cluster
}
