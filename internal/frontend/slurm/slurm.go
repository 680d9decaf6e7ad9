// Package slurm answers Slurm's commands from a Tutti site, through the public client.
//
// Workflow tools take a job that is missing from a successful listing for a
// finished one. So a command gathers its output, and prints it only if it succeeds.
package slurm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"tutti/client"
	"tutti/internal/text/term"
)

const (
	// patience outlasts a failover, and ends before Parsl kills a command, at 10 s.
	patience = 8 * time.Second
	// version is the release of Slurm whose formats these are.
	version = "24.11.5"
)

// A command is one run of one of Slurm's programs.
type command struct {
	// incomplete is what the command fails with, once it has done and printed all that it could.
	incomplete error
	*client.Client
	name           string
	args           []string
	flags          *pflag.FlagSet
	now            time.Time
	stdin          io.Reader
	stdout, stderr io.Writer
	output         net.Buffers
}

var programs = map[string]func(*command, context.Context) error{
	"sbatch": (*command).sbatch, "squeue": (*command).squeue, "scancel": (*command).scancel, "sacct": (*command).sacct,
	"sinfo": (*command).sinfo, "scontrol": (*command).scontrol, "sacctmgr": (*command).sacctmgr, "sshare": (*command).sshare,
	"srun": (*command).srun, "salloc": (*command).salloc,
}

// Answers reports whether name is one of the programs that Main can be.
func Answers(name string) bool { return programs[name] != nil }

// Main runs the named program, and returns its exit code.
func Main(name string, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	term.AdoptZone()
	c := &command{name: name, args: args, flags: newFlags(name), now: time.Now(), stdin: stdin, stdout: stdout, stderr: stderr}
	err := c.handOver()
	if err == nil {
		err = programs[name](c, context.Background())
	}
	if c.Client != nil {
		c.Close()
	}
	if err == nil || errors.Is(err, errAnswered) {
		err = errors.Join(c.flush(), c.incomplete)
	}
	if err == nil {
		return 0
	}
	if exact, ok := errors.AsType[exit](err); ok {
		for _, line := range exact.lines {
			fmt.Fprintln(stderr, term.Escape(line))
		}
		return exact.code
	}
	c.say("error", err.Error())
	if code, err := strconv.ParseUint(os.Getenv("SLURM_EXIT_ERROR"), 10, 8); name == "sbatch" && err == nil && code != 0 {
		return int(code)
	}
	return 1
}

// errAnswered ends a command early, and successfully.
var errAnswered = errors.New("answered")

// An exit is a failure with the words or the code that Slurm has for it.
type exit struct {
	code  int
	lines []string
}

func (e exit) Error() string { return strings.Join(e.lines, "\n") }

var errNoSuchJob = exit{1, []string{"slurm_load_jobs error: Invalid job id specified"}}

// say writes a warning or an error.
func (c *command) say(kind, text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintf(c.stderr, "%s: %s: %s\n", c.name, kind, term.Escape(strings.TrimSpace(line)))
	}
}

func (c *command) printf(format string, args ...any) {
	c.output = append(c.output, fmt.Appendf(nil, format, args...))
}

func (c *command) flush() error {
	_, err := c.output.WriteTo(c.stdout)
	return err
}

func (c *command) open() (err error) {
	if c.Client, err = client.Open(""); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; this %s is Tutti's, so set TUTTI_CREDENTIAL or TUTTI_DIR", err, c.name)
	} else if err == nil {
		c.WarnOfExpiry(func(warning string) { fmt.Fprintf(c.stderr, "%s: warning: %s\n", c.name, warning) })
	}
	return err
}

// timed ends a context when patience runs out. Resetting the clock puts that off.
func timed(ctx context.Context) (_ context.Context, clock *time.Timer, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	clock = time.AfterFunc(patience, func() { cancel(fmt.Errorf("gave up after %v", patience)) })
	return ctx, clock, func() {
		clock.Stop()
		cancel(nil)
	}
}

// connected calls ask with an open client, and as much time for each answer as tools allow.
func (c *command) connected(ctx context.Context, ask func(context.Context) error) error {
	if err := c.open(); err != nil {
		return err
	}
	ctx, clock, stop := timed(ctx)
	defer stop()
	return ask(client.OnAnswer(ctx, patience, func() { clock.Reset(patience) }))
}
