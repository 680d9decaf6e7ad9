// Package inside runs a command in a job, which may be made for it, from any machine that has a credential.
package inside

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"golang.org/x/term"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A Request is one command, and where it runs.
type Request struct {
	// Job names a job, and may name its piece, as in 18000+ocean. Without that it means the first.
	Job string
	// Node is one of the piece's, or "" for its script's.
	Node       string
	Terminal   bool
	Interrupts step.Interrupts
	// Skip rules out so many of the first nodes, and Avoid those that it names.
	Skip  int
	Avoid []string
	// Check, if it is set, may refuse the piece once that is known.
	Check func(*tuttiv1.Piece, *tuttiv1.PieceRun) error
	// Limit bounds the command's time, unless it is zero.
	Limit time.Duration
	// Warnings are shown before the command starts.
	Warnings []string
	// Role replaces the usual mark of its processes, unless it is empty.
	Role string
	// Unnamed has those of the caller's variables that they did not name. No other user or site is given them.
	Unnamed []string
	step.Command
}

// Run returns the command's exit code, or an error if it did not come to an end of its own.
// Ctx bounds only the way in.
func Run(ctx context.Context, c *client.Client, r Request) (int, error) {
	id, piece, err := c.ResolvePiece(ctx, r.Job)
	if err != nil {
		return 1, err
	}
	if err := r.check(ctx, c, id, max(piece, 0)); err != nil {
		return 1, err
	}
	if err := r.chooseNode(ctx, c, id, max(piece, 0)); err != nil {
		return 1, err
	}
	r.Env = append(r.Env, cmp.Or(r.Role, jobenv.AsVisitor))
	return r.run(ctx, c, id, max(piece, 0))
}

func (r *Request) run(ctx context.Context, c *client.Client, id uint64, piece int) (int, error) {
	conn, node, err := c.Visit(ctx, &tuttiv1.VisitRequest{Id: id, Piece: int32(piece), Node: r.Node})
	if err != nil {
		return 1, err
	}
	if r.Node != "" {
		if r.Model, err = fetchModel(ctx, c, id, piece, node); err != nil {
			r.Warnings = append(r.Warnings, fmt.Sprint("the script's node did not give its variables: ", err))
		}
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(r.Stderr, "tutti: warning:", warning)
	}
	// From here on the node must be told of the end, or the command would outlive this process for a while.
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, append(stops(), syscall.SIGPIPE, syscall.SIGWINCH, syscall.SIGUSR1, syscall.SIGUSR2)...)
	defer signal.Stop(signals)
	visit, err := step.Arrive(conn)
	if err != nil {
		return 1, err
	}
	defer visit.Close()
	if conn.Own() {
		r.Env = slices.Concat(r.Unnamed, r.Env)
	}
	r.Env = append(r.Env, variablesOf(node)...)
	if r.Terminal {
		r.Window, r.Env = r.window(), append(r.Env, "TERM="+cmp.Or(os.Getenv("TERM"), "dumb"))
		if keyboard, ok := r.keyboard(); ok {
			usual, err := term.MakeRaw(keyboard)
			if err != nil {
				return 1, err
			}
			defer term.Restore(keyboard, usual) //nolint:errcheck // The terminal may be gone.
		}
	}
	over := make(chan struct{})
	defer close(over)
	go r.tellOfOutages(conn, node, over)
	return r.attend(visit, signals)
}

// tellOfOutages says when the node has been out of reach for longer than a change of replica takes, and when it is back.
func (r *Request) tellOfOutages(conn client.Stream, node string, over <-chan struct{}) {
	const long = 4 * time.Second
	newline, ticks := "\n", time.Tick(time.Second)
	if r.Terminal {
		newline = "\r\n"
	}
	for told := false; ; {
		select {
		case <-over:
			return
		case <-ticks:
		}
		away := conn.Apart() > long
		if away && !told {
			fmt.Fprintf(r.Stderr, "tutti: %s is out of reach; still trying%s", node, newline)
		} else if told && !away {
			fmt.Fprintf(r.Stderr, "tutti: %s is back%s", node, newline)
		}
		told = away
	}
}

func (r *Request) attend(visit *step.Visit, signals <-chan os.Signal) (code int, err error) {
	wait, ended := visit.Start(&r.Command), make(chan struct{})
	go func() {
		defer close(ended)
		code, err = wait()
	}()
	quit := func(s syscall.Signal) (int, error) {
		visit.Close()
		<-ended
		return signalled(s), nil
	}
	// aborted is set while the tasks of an interrupted srun have their last words.
	var aborted, limit <-chan time.Time
	if r.Limit > 0 {
		limit = time.After(r.Limit)
	}
	for {
		select {
		case <-limit:
			stopped, _ := quit(syscall.SIGTERM)
			return stopped, errors.New("the step reached its time limit")
		case <-aborted:
			return quit(syscall.SIGINT)
		case <-ended:
			if errors.Is(err, syscall.EPIPE) {
				return signalled(syscall.SIGPIPE), nil
			}
			return code, err
		case s := <-signals:
			switch {
			case s == syscall.SIGWINCH:
				go visit.Resize(r.window())
			case s == syscall.SIGUSR1 || s == syscall.SIGUSR2:
				go visit.Signal(s.(syscall.Signal))
			case s == syscall.SIGINT && r.Interrupts.First != step.ReplyStop && !r.Terminal && aborted == nil:
				aborted = r.interrupt(visit)
			case s != syscall.SIGPIPE: // A connection to a replica may cause that.
				return quit(s.(syscall.Signal))
			}
		}
	}
}

// interrupt takes a SIGINT for the srun in the job. If that is to stop, it returns when to wait no longer.
func (r *Request) interrupt(visit *step.Visit) <-chan time.Time {
	pass, stop := r.Interrupts.Hear(r.Stderr)
	if pass {
		go visit.Signal(syscall.SIGINT)
	}
	if !stop {
		return nil
	}
	return time.After(2 * core.KillGrace)
}

// stops returns the signals that end a command. Under nohup, SIGHUP is not one.
func stops() []os.Signal {
	all := []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT}
	if !signal.Ignored(syscall.SIGHUP) {
		all = append(all, syscall.SIGHUP)
	}
	return all
}

func signalled(s syscall.Signal) int { return 128 + int(s) }

func (r *Request) keyboard() (descriptor int, ok bool) {
	file, ok := r.Stdin.(*os.File)
	if !ok {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

// window returns the size of the caller's terminal, or the usual one.
func (r *Request) window() *step.Window {
	if keyboard, ok := r.keyboard(); ok {
		if columns, rows, err := term.GetSize(keyboard); err == nil {
			return &step.Window{Rows: rows, Columns: columns}
		}
	}
	return &step.Window{Rows: 24, Columns: 80}
}
