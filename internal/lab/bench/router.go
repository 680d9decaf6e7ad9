package bench

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/facility"
	"tutti/internal/scheduling/hosting"
)

// A router is a client of every facility. Its methods are a client's, in package facility's global terms.
type router struct {
	site       *site.Site
	facilities *facility.Map
	clients    map[*facility.Facility]*client.Client
	// homes has, by its key, the group of each job's home, if there are facilities.
	homes map[string]int
}

func (r *router) first() *client.Client { return r.clients[r.facilities.All[0]] }

func (r *router) close() {
	for _, c := range r.clients {
		c.Close()
	}
}

func local[M proto.Message](f *facility.Facility, request M) M { return f.Request(request).(M) }

func global[M proto.Message](f *facility.Facility, response M) M { return f.Response(response).(M) }

// about asks a job's own facility.
func about[R proto.Message](r *router, id uint64, ask func(*client.Client, uint64) (R, error)) (R, error) {
	f := r.facilities.Of(core.GroupOf(id))
	response, err := ask(r.clients[f], f.LocalID(id))
	return global(f, response), err
}

func (r *router) Get(ctx context.Context, id uint64) (*tuttiv1.Job, error) {
	return about(r, id, func(c *client.Client, id uint64) (*tuttiv1.Job, error) { return c.Get(ctx, id) })
}

func (r *router) Peek(ctx context.Context, id uint64) (*tuttiv1.Job, error) {
	return about(r, id, func(c *client.Client, id uint64) (*tuttiv1.Job, error) { return c.Peek(ctx, id) })
}

func (r *router) Cancel(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
	return about(r, id, func(c *client.Client, id uint64) (*tuttiv1.Summary, error) { return c.Cancel(ctx, id) })
}

func (r *router) CancelPiece(ctx context.Context, id uint64, piece int) (*tuttiv1.Summary, error) {
	return about(r, id, func(c *client.Client, id uint64) (*tuttiv1.Summary, error) { return c.CancelPiece(ctx, id, piece) })
}

func (r *router) Update(ctx context.Context, request *tuttiv1.UpdateRequest) (*tuttiv1.Summary, error) {
	f := r.facilities.Of(core.GroupOf(request.Id))
	job, err := r.clients[f].Update(ctx, local(f, request))
	return global(f, job), err
}

func (r *router) Submit(ctx context.Context, spec *tuttiv1.JobSpec) (*tuttiv1.Summary, error) {
	f := r.facilities.Of(r.homes[spec.Key])
	job, err := r.clients[f].Submit(ctx, local(f, spec))
	return global(f, job), err
}

func (r *router) SubmitBatch(ctx context.Context, specs []*tuttiv1.JobSpec) []client.Result {
	results := make([]client.Result, len(specs))
	var batches sync.WaitGroup
	for f, c := range r.clients {
		batches.Go(func() {
			var places []int
			var own []*tuttiv1.JobSpec
			for i, spec := range specs {
				if r.facilities.Of(r.homes[spec.Key]) == f {
					places, own = append(places, i), append(own, local(f, spec))
				}
			}
			for i, result := range c.SubmitBatch(ctx, own) {
				results[places[i]] = client.Result{Job: global(f, result.Job), Err: result.Err}
			}
		})
	}
	batches.Wait()
	return results
}

// List leaves out guests, which their homes list. It takes at most one scheduler.
func (r *router) List(ctx context.Context, filter client.Filter) ([]*tuttiv1.Summary, error) {
	asked := r.facilities.All
	if len(filter.Schedulers) > 0 {
		f, name := r.scheduler(filter.Schedulers[0])
		asked, filter.Schedulers = []*facility.Facility{f}, []string{name}
	}
	lists := make([][]*tuttiv1.Summary, len(asked))
	calls, ctx := errgroup.WithContext(ctx)
	for i, f := range asked {
		calls.Go(func() error {
			jobs, err := r.clients[f].List(ctx, filter)
			lists[i] = jobs[:0]
			for _, job := range jobs {
				if !strings.HasPrefix(job.Comment, hosting.GuestComment) {
					lists[i] = append(lists[i], global(f, job))
				}
			}
			return err
		})
	}
	err := calls.Wait()
	return slices.Concat(lists...), err
}

// scheduler returns the facility of a cluster or parent, and its name there.
func (r *router) scheduler(name string) (*facility.Facility, string) {
	if c := r.site.Cluster(name); c != nil {
		return r.facilities.Of(c.Group), name
	}
	return r.facilities.All[slices.Index(r.site.ParentNames(), name)], site.ParentName
}

func (r *router) Status(ctx context.Context, name string) (*tuttiv1.StatusResponse, error) {
	f, name := r.scheduler(name)
	return r.clients[f].Status(ctx, name)
}

func (r *router) Drain(ctx context.Context, cluster string, request *tuttiv1.DrainRequest) error {
	f, _ := r.scheduler(cluster)
	return r.clients[f].Drain(ctx, cluster, request)
}

func (r *router) Maintain(ctx context.Context, cluster string, request *tuttiv1.MaintainRequest) ([]uint64, error) {
	f, _ := r.scheduler(cluster)
	overlapping, err := r.clients[f].Maintain(ctx, cluster, request)
	return global(f, &tuttiv1.MaintainResponse{Overlapping: overlapping}).Overlapping, err
}
