package slurm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/interrupt"
)

// indexPieces turns each word such as 7+ocean into one such as 7+1.
func (c *command) indexPieces(ctx context.Context, words list) error {
	for i, word := range words {
		if job, name, _ := strings.Cut(word, "+"); strings.Trim(name, digits) != "" {
			if _, _, ok := parseReference(job); !ok {
				continue
			}
			_, piece, err := c.ResolvePiece(ctx, word)
			if err != nil {
				return err
			}
			words[i] = fmt.Sprint(job, "+", piece)
		}
	}
	return nil
}

// takesApart reports whether a row's piece is named by itself, to a command that can act on one.
func (s *selection) takesApart(r *row) bool {
	return s.piecesApart && slices.ContainsFunc(slices.Concat(s.references[r.Id], s.references[r.ArrayId]), func(ref reference) bool {
		return ref.piece >= 0 && ref.covers(r)
	})
}

// killPieces cancels single pieces, or sends them the signal if there is one.
func (c *command) killPieces(ctx context.Context, pieces []*row, signal *tuttiv1.Signal, queuedOnly bool) error {
	return interrupt.Delay(ctx, func(ctx context.Context) (errs error) {
		for _, r := range pieces {
			ctx, cancel := context.WithTimeout(ctx, patience)
			var err error
			switch {
			case signal != nil:
				_, err = c.Signal(ctx, &tuttiv1.SignalRequest{Id: r.Id, Signal: signal, Piece: new(int32(r.piece))})
			case queuedOnly:
				err = fmt.Errorf("%s has not started, and its workflow's pieces start together or not at all", r.label())
			default:
				_, err = c.CancelPiece(ctx, r.Id, r.piece)
			}
			cancel()
			errs = errors.Join(errs, killError(r.Id, err))
		}
		return errs
	})
}
