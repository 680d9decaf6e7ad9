package inside

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// An interactive job is an ordinary one whose script waits on a named pipe. Its owner keeps a visit open that writes to that,
// so the job ends when the owner says so or falls silent, and no scheduler takes part.

// attendedScript must begin with jobspec.InteractiveOpening.
//
//go:embed attended.sh
var attendedScript string

const (
	// attendant is the visit's command, and idleScript that of a workflow's other pieces.
	attendant  = `until [ -p "$pipe" ]; do sleep 0.01; done; exec cat > "$pipe"`
	idleScript = "#!/bin/sh\nPATH=/usr/bin:/bin " + jobenv.AsStandIn + " exec sleep infinity\n"
	// callPatience bounds each call to a scheduler.
	callPatience = 30 * time.Second
	// noticeAfter is how long a job may wait before that is mentioned.
	noticeAfter = time.Second
)

// An Allocation is a job that lasts as long as one command in it.
type Allocation struct {
	// Spec has a script for each piece. Only services' are run, and the others give their folders and variables.
	Spec *tuttiv1.JobSpec
	// Piece is where the command runs.
	Piece int
	// Patience bounds the wait for nodes, unless it is zero.
	Patience time.Duration
	// Waiting is called if the job does not start at once, and Granted when it has.
	Waiting, Granted func(*tuttiv1.Summary)
	Request
}

// Choose sets the command, which by default is the user's shell. It gets a terminal if the streams are one.
func (a *Allocation) Choose(command []string) {
	if a.Args = command; len(command) == 0 {
		a.Args = []string{cmp.Or(os.Getenv("SHELL"), "/bin/sh")}
	}
	_, typed := a.keyboard()
	screen, isFile := a.Stdout.(*os.File)
	a.Terminal = typed && isFile && term.IsTerminal(int(screen.Fd()))
}

// Allocate submits the job and returns as [Run] does. However it ends, so does the job.
func Allocate(ctx context.Context, c *client.Client, a Allocation) (code int, err error) {
	pipe := "/tmp/tutti-attended-" + rand.Text()
	if err := a.attendSpec(pipe); err != nil {
		return 1, err
	}
	waiting, stop := signal.NotifyContext(ctx, stops()...)
	defer stop()
	submitting, giveUp := context.WithTimeout(ctx, callPatience)
	defer giveUp()
	// After an interrupt, the answer is still needed to withdraw the job.
	defer context.AfterFunc(waiting, func() { time.AfterFunc(noticeAfter, giveUp) })()
	job, err := c.Submit(submitting, a.Spec)
	if err != nil {
		return 1, err
	}
	leave, err := a.enter(waiting, c, job, pipe)
	if err != nil {
		return 1, errors.Join(err, withdraw(ctx, c, job.Id))
	}
	entering, cancel := context.WithTimeout(waiting, callPatience)
	defer cancel()
	a.Env = append(a.Env, cmp.Or(a.Role, jobenv.AsCommand))
	code, err = a.run(entering, c, job.Id, a.Piece)
	if leave(code); err != nil || code > signalled(0) {
		err = cmp.Or(whyOver(ctx, c, job.Id, code), err)
	}
	return code, err
}

// attendSpec puts the scripts of an interactive job in place of the spec's.
func (a *Allocation) attendSpec(pipe string) error {
	spec := a.Spec
	switch {
	case spec.Array != nil || spec.Preemptible:
		return errors.New("an interactive job runs once, so it cannot be an array or preemptible")
	case spec.Pieces[a.Piece].Service:
		return errors.New("a service runs its own script: choose another piece, and reach it with tutti exec")
	}
	spec.NoRequeue, spec.Runtime, spec.ExitCode, spec.Key = true, nil, 0, ""
	for i, piece := range spec.Pieces {
		if piece.Service {
			continue
		}
		text := strings.Replace(attendedScript, "PIPE", pipe, 1)
		if i != a.Piece && !piece.Script.Hetjob {
			text, piece.Service = idleScript, true
			outlast(spec, piece, spec.Pieces[a.Piece])
		}
		piece.World, piece.ReadyLimit, piece.ReadyAfter = false, 0, 0
		for _, option := range jobspec.Options(piece) {
			if script := option.Script; script != nil && !jobspec.OnlyEnv(script) {
				script.Text, script.Output, script.Args = text, os.DevNull, nil
				script.Error, script.Input, script.Ready, script.File = "", "", "", ""
			}
		}
	}
	return nil
}

// outlast gives an idle piece as long as the command's may have, since a service's end is its job's.
func outlast(spec *tuttiv1.JobSpec, idle, attended *tuttiv1.Piece) {
	needed := jobspec.LongestLimit(&tuttiv1.JobSpec{Limit: spec.Limit, Pieces: []*tuttiv1.Piece{attended}})
	for _, option := range jobspec.Options(idle) {
		if cmp.Or(option.Limit, idle.Limit, spec.Limit) < needed {
			option.Limit = needed
		}
	}
}

// enter waits for the job's script, and attends it. Leave ends the job with an exit code.
func (a *Allocation) enter(ctx context.Context, c *client.Client, submitted *tuttiv1.Summary, pipe string) (leave func(code int), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go a.passHolds(ctx, c, submitted.Id, cancel)
	if a.Patience > 0 {
		go a.losePatience(ctx, c, submitted.Id, cancel)
	}
	notice := time.AfterFunc(noticeAfter, func() { a.Waiting(submitted) })
	defer notice.Stop()
	for began := time.Now(); ; time.Sleep(min(time.Since(began)/16, time.Second)) {
		job, unheard := c.WaitUntil(ctx, submitted.Id, tuttiv1.State_STATE_RUNNING)
		switch {
		case unheard != nil:
			return nil, fmt.Errorf("job %d is given up: %w", submitted.Id, cmp.Or(context.Cause(ctx), unheard))
		case jobspec.Finished(job.Summary.State):
			return nil, errors.Join(endOf(job.Summary), err)
		case a.Piece < len(job.Runs) && job.Runs[a.Piece].Waiting:
			continue
		}
		notice.Stop() // A slow way in is no wait for nodes.
		if leave, err = a.attendJob(ctx, c, submitted.Id, pipe); err == nil {
			a.Granted(job.Summary)
			return leave, nil
		}
	}
}

// losePatience ends the wait once the job is late and has no nodes. A prolog is no wait for nodes.
func (a *Allocation) losePatience(ctx context.Context, c *client.Client, id uint64, end context.CancelCauseFunc) {
	for time.Sleep(a.Patience); ctx.Err() == nil; time.Sleep(noticeAfter) {
		asking, cancel := context.WithTimeout(ctx, callPatience)
		job, err := c.Get(asking, id)
		if cancel(); err != nil || job.Summary.State != tuttiv1.State_STATE_RUNNING && job.Summary.Reason != jobspec.BeingPrepared {
			end(cmp.Or(err, errors.New("the nodes are busy")))
		}
	}
}

// passHolds releases a job that the site holds for a lost start, since its command has not begun. It ends
// the wait instead if that keeps happening, or a service's own script may have run.
func (a *Allocation) passHolds(ctx context.Context, c *client.Client, id uint64, end context.CancelCauseFunc) {
	const mostReleases, longestPause = 3, 30 * time.Second
	hasService := slices.ContainsFunc(a.Spec.Pieces, func(piece *tuttiv1.Piece) bool { return piece.Service && piece.Script.GetText() != idleScript })
	for began, releases := time.Now(), 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(noticeAfter, time.Since(began)/16), longestPause)):
		}
		switch job, err := c.Peek(ctx, id); {
		case err != nil || job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES:
		case hasService || releases == mostReleases:
			end(errors.New(job.Summary.Reason))
		default:
			releases++
			_, _ = c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(false), Rerun: true}) // The next look shows how that went.
		}
	}
}

func (a *Allocation) attendJob(ctx context.Context, c *client.Client, id uint64, pipe string) (leave func(code int), _ error) {
	conn, _, err := c.Visit(ctx, &tuttiv1.VisitRequest{Id: id, Piece: int32(a.Piece)})
	if err != nil {
		return nil, err
	}
	visit, err := step.Arrive(conn)
	if err != nil {
		return nil, err
	}
	heard, said := io.Pipe()
	wait, over := visit.Start(&step.Command{
		Args: []string{"/bin/sh", "-c", attendant}, Env: []string{"pipe=" + pipe, "PATH=/usr/bin:/bin", jobenv.AsStandIn}, Stdin: heard, Stdout: io.Discard, Stderr: io.Discard,
	}), make(chan struct{})
	go func() {
		_, _ = wait() // The job may end before cat does.
		heard.Close()
		close(over)
	}()
	return func(code int) {
		fmt.Fprintln(said, code)
		said.Close()
		<-over
	}, nil
}

func withdraw(ctx context.Context, c *client.Client, id uint64) error {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	job, err := c.Peek(ctx, id)
	if err == nil && !jobspec.Finished(job.Summary.State) {
		_, err = c.Cancel(ctx, id)
	}
	return err
}

// whyOver returns what has ended a job, if the scheduler soon says, and it was not its command's exit code.
func whyOver(ctx context.Context, c *client.Client, id uint64, code int) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if job, err := c.Wait(ctx, id); err == nil && (job.Summary.State != tuttiv1.State_STATE_FAILED || int(job.ExitCode) != code) {
		return endOf(job.Summary)
	}
	return nil
}

func endOf(job *tuttiv1.Summary) error {
	return fmt.Errorf("job %d is over: %s", job.Id, cmp.Or(job.Reason, jobspec.Word(job.State)))
}
