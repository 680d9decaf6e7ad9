// Package slurmcli drives an unmodified Slurm through its own commands, for a bridge.
//
// No shell reads anything that a user wrote. Their text reaches a command only as the value
// of an --option=, and is never taken for a field of what a command prints.
package slurmcli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

// commandTimeout outlasts the retries of a command whose controller is down.
const commandTimeout = 20 * time.Second

// namedLimit matches what sbatch says of any limit of the accounting. Only the first of the two lines tells which.
var namedLimit = regexp.MustCompile(`error: (\w+)\n.*Job violates accounting/QOS policy`)

// passesLimit goes before the name of that limit in an error.
const passesLimit = "the job would pass "

// submissionFailed begins sbatch's last line if the controller has not taken a job. A plug-in's own words come before that.
const submissionFailed = "Batch job submission failed"

// unknownUser is squeue's complaint of a user whom it cannot look up. It then lists nothing, and exits with 0. Other complaints
// of a command that succeeds are not failures, since each repeats a site's mistakes in slurm.conf.
const unknownUser = "squeue: error: Invalid user"

// A Client is one cluster's bridge.Slurm.
type Client struct {
	site.Slurm
	// prefix begins the name of all that this bridge makes, and of nothing else.
	prefix string
	// ticket has what every pilot is told. A reaper has none.
	ticket *wire.PilotTicket
	// login is nil unless the bridge has only a plain account, which is owner's.
	login Login
	owner string
	// profile is set on the login node itself. It has the variables for its commands.
	profile []string
	// operator is the bridge's own account, if it has an Operator's rights.
	operator string
	// refusesRoot is set once Slurm has refused a job of root's.
	refusesRoot atomic.Bool

	owners owners
	// unchecked has the commands of the new jobs that are owed a checkUnchanged, by their numbers.
	unchecked sync.Map

	// sleepers, lastSaid, denied and namesakes are for one scan at a time.
	lastSaid  *sayings
	sleepers  sleepers
	namesakes map[bridge.JobID]bool
	// denied has the numbers of the known jobs that Slurm has said it lacks.
	denied map[uint64]bool
	// listings has each by its fields. Mu guards what is in them.
	listings sync.Map

	mu sync.Mutex
	// config is the last that was read, or nil.
	config  *config
	numbers numbers
	// given has the numbers of the jobs that it has submitted since the last scan.
	given []uint64
	// last is the last scan, or nil.
	last *bridge.Scan
	// pulse is the job that KeepAlive keeps, or nil. It last made one at pulseAt, and last called for a reaper at reaperAt.
	pulse             *bridge.Job
	pulseAt, reaperAt time.Time
}

var _ bridge.Slurm = (*Client)(nil)

// New returns the client of a cluster whose Program is set. Ticket has its bridge's group,
// addresses and authority.
func New(settings site.Slurm, ticket *wire.PilotTicket) *Client {
	digest := sha256.Sum256(fmt.Append(bytes.Clone(ticket.Authority), ticket.Group))
	ticket.Commands = settings.Commands
	return &Client{Slurm: settings, prefix: fmt.Sprintf("tutti-%x-", digest[:4]), ticket: ticket}
}

// Prefix begins the name of all that this bridge makes.
func (c *Client) Prefix() string { return c.prefix }

// A Command is one of Slurm's.
type Command struct {
	Name  string
	Args  []string
	Input string
	// Timeout replaces the usual one, unless it is zero.
	Timeout time.Duration
	// as is who runs it, unless it is nil.
	as *syscall.Credential
	// owner is the name of the user whose job it submits.
	owner string
	// changed, unless it is nil, says how a plug-in has made that job useless, or returns "".
	changed func(job record) string
}

// A Result is what came of a command.
type Result struct {
	Output string
	// Cause is empty if it succeeded. It, Aside and Answered are those of a failure.
	Cause, Aside string
	Answered     bool
}

// A complaint is a command's standard error. It gives up an sbatch that begins to wait for room in a full queue.
type complaint struct {
	strings.Builder
	giveUp func()
}

func (c *complaint) Write(data []byte) (int, error) {
	n, err := c.Builder.Write(data)
	if strings.Contains(c.String(), "sleeping and retrying") {
		c.giveUp()
	}
	return n, err
}

// run returns what a command printed. An error is the last line of its complaint, with any limit that the one before names.
func (c *Client) run(cmd Command) (_ string, err error) {
	var result Result
	if cmd.Timeout = cmp.Or(cmd.Timeout, commandTimeout); c.login == nil {
		result = c.Run(cmd)
	} else if result, err = c.login.Run(cmd); err != nil {
		return "", err
	}
	if result.Cause != "" {
		return "", cmp.Or[error](c.sudosRefusal(&cmd, result.Cause), failure{cmd.Name, clipped(result.Cause), clipped(result.Aside), result.Answered})
	}
	if cmd.needsSudo() {
		c.owners.allowed.Store(cmd.owner, true)
	}
	return result.Output, nil
}

// Run runs a command on this machine.
func (c *Client) Run(cmd Command) Result {
	ctx, cancel := context.WithTimeout(context.Background(), cmd.Timeout)
	defer cancel()
	process := exec.CommandContext(ctx, filepath.Join(c.Commands, cmd.Name), cmd.Args...)
	process.Env = c.environment(cmd.Name)
	complaint := complaint{giveUp: cancel}
	process.Dir, process.Stdin, process.Stderr, process.WaitDelay = "/", strings.NewReader(cmd.Input), &complaint, time.Second
	if process.SysProcAttr = (&syscall.SysProcAttr{Credential: cmd.as}); cmd.needsSudo() {
		throughSudo(process, cmd.as)
	}
	output, err := process.Output()
	if err == nil && strings.Contains(complaint.String(), unknownUser) {
		return Result{Cause: "it cannot look up the account, as while a directory service is away"}
	} else if err == nil {
		return Result{Output: string(output)}
	}
	lines := strings.Split(strings.TrimSpace(complaint.String()), "\n")
	cause, aside := strings.TrimPrefix(lines[len(lines)-1], cmd.Name+": error: "), ""
	if limit := namedLimit.FindStringSubmatch(complaint.String()); limit != nil {
		cause = passesLimit + limit[1]
	} else if strings.HasPrefix(cause, submissionFailed) && len(lines) > 1 {
		aside = strings.TrimPrefix(lines[len(lines)-2], cmd.Name+": error: ")
	}
	answered := ctx.Err() == nil && cause != "" && process.ProcessState != nil && process.ProcessState.Exited()
	return Result{Cause: cmp.Or(cause, cmp.Or(ctx.Err(), err).Error()), Aside: aside, Answered: answered}
}

func clipped(text string) string { return fmt.Sprintf("%.300s", strings.ToValidUTF8(text, "?")) }

func (c *Client) ask(name string, args ...string) (string, error) {
	return c.run(Command{Name: name, Args: args})
}

func (c *Client) tell(name string, args ...string) error {
	_, err := c.ask(name, args...)
	return err
}

// stamp writes a time as the commands read it.
func stamp(t core.Time) string { return time.Unix(0, int64(t)).UTC().Format("2006-01-02T15:04:05") }

// labelOf returns the label in a name of this bridge's, or "".
func (c *Client) labelOf(name string) string {
	label, ours := strings.CutPrefix(name, c.prefix)
	if !ours || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
		return ""
	}
	return label
}
