package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/once"
	"tutti/internal/scheduling/jobspec"
)

// noteLifetime is longer than any sbatch that is not killed or stopped has its note.
const noteLifetime = patience + 2*time.Second

// An intent says how an sbatch stands to an equal one that had no answer. Only its user knows.
type intent string

const (
	unsaid   intent = ""
	asRepeat intent = "--repeat"
	asNew    intent = "--new"
)

// takeIntent removes it from the arguments, so that the command stays equal to one without it.
func (c *command) takeIntent() intent {
	for _, meant := range []intent{asRepeat, asNew} {
		if len(c.args) > 0 && c.args[0] == string(meant) {
			c.args = c.args[1:]
			return meant
		}
	}
	return unsaid
}

// takeNote returns that of an equal command which had no answer, or else a new one. It gives the try its origin.
func (c *command) takeNote(clock *time.Timer, try *once.Try, meant intent) (*once.Note, once.Past) {
	subject := func(origin uint64) []string {
		// Two jobs that give the same command each mean a job of their own.
		return []string{c.User(), os.Getenv("TUTTI_DIR"), os.Getenv("TUTTI_CREDENTIAL"), os.Getenv("TUTTI_JOB_ID"), fmt.Sprint(origin)}
	}
	words := append([]string{try.Trail.Script}, c.args...)
	origin := once.Origin(words...)
	var note *once.Note
	for _, try.Origin = range []uint64{origin, once.FormerOrigin(words...)} {
		once.Outwait(noteLifetime, func() { clock.Reset(patience) }, subject(try.Origin)...)
		if note = once.Earlier(subject(try.Origin)...); note != nil {
			break
		}
	}
	if note != nil && meant == asNew {
		note.Drop()
	}
	switch {
	case note == nil, meant == asNew:
		try.Origin = origin
		return once.New(subject(origin)...), once.Unused
	case meant == asRepeat, note.Stage == once.Warned && !note.Old:
		// A tool that knows of neither option can only insist. No other command has given it that job.
		return note, once.Unanswered
	default:
		return note, once.Inherited
	}
}

// submitOnce makes sure that a command which is repeated because it got no answer makes no second
// job. Sbatch has no option for a key, and two equal commands are otherwise meant to make two jobs.
// With the job comes the note, which must stay until the user has the id.
func (c *command) submitOnce(ctx context.Context, clock *time.Timer, try once.Try, meant intent) (*tuttiv1.Summary, *once.Note, error) {
	note, past := c.takeNote(clock, &try, meant)
	if meant == asRepeat && past == once.Unused {
		if err := once.CanKeep(); err != nil {
			return nil, nil, fmt.Errorf("--repeat cannot find an earlier try without a cache that you can write: %w\nLook for the job with sacct before you submit it again", err)
		}
	}
	try.Spec.Key, try.Past = note.Key, past
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	defer stop()
	submitted, err := try.Submit(ctx, c.Client)
	switch equal, ambiguous := errors.AsType[*once.AmbiguousError](err); {
	case err == nil && note.Lost():
		return nil, nil, fmt.Errorf("this command stalled, so an equal one on another machine may have taken job %d for its own", submitted.Id)
	case err == nil:
		if past == once.Unanswered && meant == unsaid {
			c.say("warning", fmt.Sprintf("this counts as a repeat of the command that made job %d, so no new job is made", submitted.Id))
		}
		return submitted, note, nil
	case ambiguous && note.Old && jobspec.Finished(equal.Job.State):
		// A command that runs every night, with nobody to answer for it, must not fail for ever.
		note.Drop()
		return nil, nil, fmt.Errorf("%w\nThat was over an hour ago, so the next such command makes a new job", err)
	case note.Earlier && refusedAs(err, connect.CodeOutOfRange):
		note.Drop()
		return nil, nil, fmt.Errorf("%w\nAn equal command made that job, and the next one makes a new job", err)
	case ambiguous:
		note.Reach(max(note.Stage, once.Warned))
		return nil, nil, unanswered(note, fmt.Errorf("%w\nBegin the command with `sbatch --repeat` to take that job, or with `sbatch --new` for another", err))
	case note.Earlier || errors.Is(err, client.ErrUnknown):
		err = unanswered(note, err)
	default:
		note.Drop()
	}
	if try.Misfit != nil && errors.Is(err, try.Misfit) {
		return nil, nil, err
	}
	return nil, nil, fmt.Errorf("Batch job submission failed: %w", err) //nolint:staticcheck // Slurm's words
}

// deliver prints the job's id, and ends the note if that could be done.
func (c *command) deliver(note *once.Note) error {
	before := note.Stage
	note.Reach(once.Announced)
	// A caller that has gone, as when its ssh is cut, must not kill the command before the note says so.
	signal.Ignore(syscall.SIGPIPE)
	if err := c.flush(); err != nil {
		note.Reach(before)
		return unanswered(note, err)
	}
	note.Drop()
	return nil
}

// unanswered leaves the note of a command that fails though it may have made its job, and says what to do.
func unanswered(note *once.Note, err error) error {
	if note.Leave() != nil {
		return fmt.Errorf("%w\nLook for the job with sacct before you submit it again", err)
	}
	return fmt.Errorf("%w\nRepeating this command, without --new, makes no second job", err)
}
