package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// One request carries this much of a batch, which keeps a retry cheap and lets
// other users' calls in between.
const (
	chunkSpecs = 1000
	chunkBytes = 4 << 20
)

// keysAtOnce is how many of a batch's own keys are looked for at a time.
const keysAtOnce = 64

// A Result holds a submitted job, or the error that Submit would have returned.
type Result struct {
	Job *tuttiv1.Summary
	Err error
}

// SubmitBatch submits any number of jobs, and returns a result for each. Each
// scheduler gets its jobs in order, while different schedulers work side by
// side. Only a job that is put off by overload or failover can be overtaken.
func (c *Client) SubmitBatch(ctx context.Context, specs []*tuttiv1.JobSpec) []Result {
	results := make([]Result, len(specs))
	queues := map[*scheduler][]entry{}
	route, unsent := c.route(ctx), map[string]bool{}
	for i, spec := range specs {
		if results[i].Err = encodable(spec); results[i].Err != nil {
			continue
		}
		// A singleton finds the clusters' jobs by a listing, so its namesakes must be there first.
		if jobspec.Singleton(spec) && unsent[spec.Name] {
			c.submitQueues(ctx, queues)
			clear(queues)
			clear(unsent)
		}
		if spec, results[i].Err = c.completed(ctx, spec); results[i].Err != nil {
			continue
		}
		s := route(spec)
		queues[s] = append(queues[s], entry{spec: keyedSpec(spec, s), result: &results[i]})
		if !jobspec.Singleton(spec) {
			unsent[spec.GetName()] = true
		}
	}
	c.submitQueues(ctx, queues)
	return results
}

func (c *Client) submitQueues(ctx context.Context, queues map[*scheduler][]entry) {
	var all sync.WaitGroup
	for s, queue := range queues {
		all.Go(func() {
			for len(queue) > 0 {
				n := chunkLength(queue)
				c.submitInTurn(ctx, s, queue[:n])
				queue = queue[n:]
			}
		})
	}
	all.Wait()
}

// submitInTurn submits a chunk. Those that a rival has turned back go on a few at a time, so that a short pause lets either finish.
func (c *Client) submitInTurn(ctx context.Context, s *scheduler, chunk []entry) {
	try := func(open []entry) []entry {
		if open = c.unfound(ctx, open, s); len(open) > 0 {
			return s.submitChunk(ctx, open)
		}
		return nil
	}
	for open := range slices.Chunk(try(chunk), keysAtOnce) {
		for began, turns := time.Now(), 1; len(open) > 0; turns++ {
			giveWay(ctx, began, turns)
			open = try(open)
		}
	}
}

// unfound looks for the entries' keys, and returns those that must still be sent.
func (c *Client) unfound(ctx context.Context, open []entry, bound *scheduler) []entry {
	var all errgroup.Group
	all.SetLimit(keysAtOnce)
	for _, e := range open {
		if *e.result = (Result{}); !e.spec.FreshKey && e.spec.Runtime == nil {
			all.Go(func() error {
				e.result.Job, e.result.Err = c.seek(ctx, e.spec, 0, bound)
				return nil
			})
		}
	}
	_ = all.Wait() // Each entry has its own error.
	return slices.DeleteFunc(slices.Clone(open), func(e entry) bool { return e.result.Job != nil || e.result.Err != nil })
}

type entry struct {
	spec   *tuttiv1.JobSpec
	result *Result
	// doubtful is set once a try may have made the job.
	doubtful bool
}

func chunkLength(queue []entry) int {
	bytes := 0
	for i, e := range queue {
		bytes += proto.Size(e.spec)
		if i == chunkSpecs || i > 0 && bytes > chunkBytes {
			return i
		}
	}
	return len(queue)
}

// submitChunk returns the entries that must be sent again, now that they know of their keys' refusals.
func (s *scheduler) submitChunk(ctx context.Context, open []entry) []entry {
	// An entry's own result tells of its try. Otherwise only the request's failure can.
	itemized := false
	err := s.repeatNoting(ctx, writes, func(ctx context.Context, replica api) error {
		request := &tuttiv1.SubmitBatchRequest{Specs: make([]*tuttiv1.JobSpec, len(open)), Sought: true}
		for i, e := range open {
			if request.Specs[i] = e.spec; e.doubtful {
				request.Specs[i] = asRepeat(e.spec)
			}
		}
		response, err := replica.SubmitBatch(ctx, request)
		itemized = err == nil && len(response.Results) == len(open)
		switch {
		case err != nil:
			return err
		case !itemized:
			return errors.New("the answer does not match the batch")
		}
		open, err = s.settle(open, response.Results)
		return err
	}, func() {
		for i := range open {
			open[i].doubtful = open[i].doubtful || !itemized
		}
	})
	if err == nil {
		return open
	}
	for _, e := range open {
		e.result.Err = withKey(err, e.spec.Key)
	}
	return nil
}

// settle records the final results, and returns the entries to send again with the gravest of their errors.
func (s *scheduler) settle(sent []entry, results []*tuttiv1.SubmitBatchResponse_Result) (open []entry, gravest error) {
	for i, result := range results {
		e := sent[i]
		*e.result = Result{Job: result.Job}
		if result.Job != nil {
			continue
		}
		if result.Stale != nil {
			open = append(open, entry{spec: afterRefusals(e.spec, result.Stale), result: e.result})
			continue
		}
		err := connect.NewError(codeNamed(result.Code), result.Error)
		if result.Expired != nil {
			err = jobspec.ExpiredAs(result.Expired, result.Error)
		}
		v := judge(stated{err}, &connect.CallInfo{})
		if v.answered {
			e.result.Err = withKey(s.lastWord(err, e.doubtful), e.spec.Key)
			continue
		}
		e.doubtful = e.doubtful || !v.harmless
		open = append(open, e)
		if gravest == nil || !v.harmless {
			gravest = stated{err}
		}
	}
	return open, gravest
}

// encodable refuses a spec that no request could carry, so that it does not take others with it.
func encodable(spec *tuttiv1.JobSpec) error {
	if _, err := proto.Marshal(spec); err != nil {
		return withKey(refusal(connect.CodeInvalidArgument, notUTF8), spec.GetKey())
	}
	return nil
}
