package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// Update holds or releases a job that has not started, or sets its limit, priority or dependencies. With
// an array's id, it does so for every task. However often it is retried, it takes
// effect once, and so do Drain and Maintain.
func (c *Client) Update(ctx context.Context, request *tuttiv1.UpdateRequest) (*tuttiv1.Summary, error) {
	s, err := c.forJob(ctx, request.GetId())
	if err != nil {
		return nil, err
	} else if len(request.GetAfter().GetAfter()) > 0 {
		return c.SetAfter(ctx, keyed(request), func(ctx context.Context, step *tuttiv1.UpdateRequest) (*tuttiv1.UpdateResponse, error) {
			if step.After == nil { // It is only about a proposal.
				return call(ctx, s, reads, api.Update, step)
			}
			return call(ctx, s, writes, api.Update, step)
		})
	}
	response, err := call(ctx, s, writes, api.Update, keyed(request))
	return response.GetJob(), err
}

// Resolve returns the id that a word names: "17001" is that id, and "17001_4" is
// the task with index 4 in that array.
func (c *Client) Resolve(ctx context.Context, word string) (uint64, error) {
	return c.resolve(ctx, word, map[uint64][]uint32{})
}

// ResolveAll is Resolve for many words. It asks about each array once.
func (c *Client) ResolveAll(ctx context.Context, words []string) (ids []uint64, err error) {
	ids, arrays := make([]uint64, len(words)), map[uint64][]uint32{}
	for i, word := range words {
		if ids[i], err = c.resolve(ctx, word, arrays); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// resolve keeps the indices that it has asked for in arrays.
func (c *Client) resolve(ctx context.Context, word string, arrays map[uint64][]uint32) (uint64, error) {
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
	if arrays[id] == nil {
		indices, err := c.indicesOf(ctx, id)
		if err != nil {
			return 0, err
		}
		arrays[id], _ = jobspec.Indices(indices) // A job that is no array has none.
	}
	place, found := slices.BinarySearch(arrays[id], uint32(index))
	if !found {
		return 0, refusal(connect.CodeNotFound, "there is no task %d_%d", id, index)
	}
	return jobspec.TaskID(id, place), nil
}

// indicesOf returns those of an array, even one that has expired.
func (c *Client) indicesOf(ctx context.Context, id uint64) (string, error) {
	array, err := c.Peek(ctx, id)
	if indices := expiredIn(err).GetIndices(); indices != "" {
		return indices, nil
	}
	return array.GetSpec().GetArray().GetIndices(), err
}

func expiredIn(err error) *tuttiv1.Expired {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Expired
	}
	return nil
}
