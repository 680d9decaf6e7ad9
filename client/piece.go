package client

import (
	"context"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// WholeJob stands in place of a piece's index when no piece is named.
const WholeJob = -1

// ResolvePiece is [Client.Resolve] for a word that may also name a piece, by its index or its name,
// as 18000+1 and 18000+ocean do. If the word names none, piece is WholeJob.
func (c *Client) ResolvePiece(ctx context.Context, word string) (id uint64, piece int, err error) {
	word, name, named := strings.Cut(word, "+")
	if id, err = c.Resolve(ctx, word); err != nil || !named {
		return id, WholeJob, err
	}
	job, err := c.Peek(ctx, id)
	if err != nil {
		return 0, WholeJob, err
	}
	if piece, err = jobspec.FindPiece(job.Spec.GetPieces(), name); err != nil {
		return 0, WholeJob, refusal(connect.CodeInvalidArgument, "job %d has %v", id, err)
	}
	return id, piece, nil
}

// CancelPiece ends one piece of a running workflow, and frees its nodes. The rest runs on, and may complete.
// If only services would be left running, it cancels the job. A workflow that has not started is refused.
func (c *Client) CancelPiece(ctx context.Context, id uint64, piece int) (*tuttiv1.Summary, error) {
	return c.cancel(ctx, &tuttiv1.CancelRequest{Id: id, Piece: new(int32(piece))})
}
