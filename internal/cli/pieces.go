package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/interrupt"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// namesPieces reports whether any argument is like 18000+ocean.
func namesPieces(args []string) bool {
	return slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, "+") })
}

// callPieces makes a call for each of the pieces that args name, in order, and prints what was done.
func (v *userVerb) callPieces(ctx context.Context, args []string, done string, call func(context.Context, uint64, int) (*tuttiv1.Summary, error)) error {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	type target struct {
		id    uint64
		piece int
	}
	var targets []target
	var labels []string
	for _, word := range jobWords(args) {
		id, piece, err := v.ResolvePiece(ctx, word)
		if err != nil {
			return err
		} else if piece == client.WholeJob {
			return badInput(fmt.Errorf("%.40q is a whole job: give either jobs or pieces", word))
		}
		if _, label, _ := strings.Cut(word, "+"); !slices.Contains(targets, target{id, piece}) {
			targets, labels = append(targets, target{id, piece}), append(labels, label)
		}
	}
	return interrupt.Delay(ctx, func(ctx context.Context) (errs error) {
		var jobs []*tuttiv1.Summary
		for i, t := range targets {
			job, err := call(ctx, t.id, t.piece)
			switch errs = errors.Join(errs, aboutJob(t.id, err)); {
			case err != nil:
			case v.json:
				jobs = append(jobs, job)
			case jobspec.Finished(job.State):
				fmt.Fprintln(v.stdout, describeJob(job))
			default:
				fmt.Fprintf(v.stdout, "%s; %s piece %s\n", describeJob(job), done, labels[i])
			}
		}
		if v.json {
			return errors.Join(errs, v.printJSON(eachAsJSON(jobs, summaryAsJSON)))
		}
		return errs
	})
}

// addRole says how a piece stands to the others. Run may be nil.
func (s jobSheet) addRole(piece *tuttiv1.Piece, run *tuttiv1.PieceRun) {
	s.addIf(piece.Service, "  Service", "stopped once the other pieces have ended")
	s.addIf(piece.ServiceExit != 0, "  On error", jobspec.ServiceExitWord(piece.ServiceExit))
	s.addIf(piece.World, "  World", "its srun shares one MPI world with other pieces")
	needs := strings.Join(piece.Needs, ", ")
	if run.GetWaiting() && run.Ended != 0 {
		needs += " (its script never began)"
	} else if run.GetWaiting() {
		needs += " (its script is waiting)"
	}
	s.addIf(needs != "", "  Needs", needs)
	if run.GetReady() {
		s.Add("  Ready", "yes")
	} else if run.GetStarted() != 0 && piece.Script.GetReady() != "" {
		s.Add("  Ready", "no")
	}
	s.addIf(run.GetLastWords() != "", "  Last words", run.GetLastWords())
	s.addIf(run.GetDismissed() == tuttiv1.State_STATE_CANCELLED, "  Cancelled", "yes")
}

// lastWords quotes the ready commands that never passed, each on a line of its own.
func lastWords(job *tuttiv1.Job) (lines string) {
	for i, run := range job.Runs {
		if run.LastWords != "" {
			lines += fmt.Sprintf("\nThe ready command of %s last said: %s", jobspec.PieceLabel(job.Spec.GetPieces(), i), term.Escape(run.LastWords))
		}
	}
	return lines
}
