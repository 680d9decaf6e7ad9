package client

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Update holds or releases a job that has not started, or sets its priority. With
// an array's id, it does so for every task. However often it is retried, it takes
// effect once, and so do Drain and Maintain.
func (c *Client) Update(ctx context.Context, request *tuttiv1.UpdateRequest) (*tuttiv1.Summary, error) {
	s, err := c.forJob(ctx, request.GetId())
	if err != nil {
		return nil, err
	}
	response, err := call(ctx, s, writes, api.Update, keyed(request))
	return response.GetJob(), err
}

// Resolve returns the id that a word names: "17001" is that id, and "17001_4" is
// the task with index 4 in that array.
func (c *Client) Resolve(ctx context.Context, word string) (uint64, error) {
	first, second, task := strings.Cut(word, "_")
	id, err := jobspec.ParseID(first)
	if err != nil {
		return 0, refusal(connect.CodeInvalidArgument, "%v", err)
	} else if !task {
		return id, nil
	}
	index, err := strconv.ParseUint(second, 10, 32)
	if err != nil {
		return 0, refusal(connect.CodeInvalidArgument, "%.40q does not name a task, as 17001_4 does", word)
	}
	array, err := c.Peek(ctx, id)
	if err != nil {
		return 0, err
	}
	// A job that is no array has no indices.
	indices, _ := jobspec.Indices(array.Spec.GetArray().GetIndices())
	place, found := slices.BinarySearch(indices, uint32(index))
	if !found {
		return 0, refusal(connect.CodeNotFound, "there is no task %d_%d", id, index)
	}
	return jobspec.TaskID(id, place), nil
}
