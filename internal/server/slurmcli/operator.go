package slurmcli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/watchdog"
)

// An Operator may do all that a bridge needs but three things. It cannot submit as another user, for which it asks sudo.
// It cannot set triggers, so it starts its reapers on its own machine. And it cannot write a job's AdminComment, so those
// sign no pulse and endorse no receipt.

// besideWord takes the place of Slurm's argument for such a reaper, and is followed by its account's name.
const besideWord = "beside"

func (c *Client) isOperator() bool { return c.Rights == site.Operator }

// RunAs tells a new client of an Operator's the name of that account.
func (c *Client) RunAs(name string) {
	c.operator, c.ticket.Keeper = name, name
	c.owners.note(name, fmt.Sprint(os.Geteuid()))
}

// keeper is the account whose job the pulse is.
func (c *Client) keeper() string { return cmp.Or(c.operator, root) }

// checkOperator adds an obstacle if Slurm does not give the bridge's account that right, which it may take away at any time.
func (c *Client) checkOperator(read *config) error {
	if !c.isOperator() || c.operator == root || c.operator == read.slurmUser {
		return nil
	}
	users, err := c.ask("scontrol", "--oneliner", "show", "assoc_mgr", "flags=users", "users="+c.operator)
	for line := range strings.Lines(users) {
		if r := pairs(line); withoutNumber(r["UserName"]) == c.operator && slices.Contains([]string{"Operator", "Administrator"}, r["AdminLevel"]) {
			return nil
		}
	}
	read.refuse("the account %s lacks AdminLevel=Operator in Slurm, which making reservations takes: "+
		`have an admin run "sacctmgr modify user %[1]s set AdminLevel=Operator", or use rights = "user"`, c.operator)
	return err
}

// checkSight refuses a scan that lacks a known job, if the right has gone. PrivateData then hides others' jobs, with no error.
func (c *Client) checkSight(s *bridge.Scan, last *config, known map[bridge.JobID]string) error {
	missing := maps.Clone(known)
	for _, j := range s.Jobs {
		delete(missing, bridge.JobID{Number: j.ID, User: j.User, Submitted: j.Submitted})
	}
	if len(missing) == 0 {
		return nil
	}
	now := &config{slurmUser: last.slurmUser}
	if err := c.checkOperator(now); err != nil || now.unusable == nil {
		return err
	}
	return errors.New(now.unusable[0])
}

// startReaperBeside starts one that outlives this process.
func (c *Client) startReaperBeside() error {
	reaper := step.Self(ReaperWord, c.Conf, c.Commands, c.prefix, besideWord, c.operator)
	reaper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := reaper.Start(); err != nil {
		return err
	}
	go reaper.Wait() //nolint:errcheck // Another follows it soon.
	return nil
}

// needsSudo reports whether this process cannot give a command its owner by itself.
func (cmd *Command) needsSudo() bool { return cmd.as != nil && os.Geteuid() != 0 }

// throughSudo rewrites a process that is yet to start.
func throughSudo(process *exec.Cmd, as *syscall.Credential) {
	process.Args = slices.Concat([]string{"sudo", "--non-interactive", fmt.Sprint("--user=#", as.Uid), fmt.Sprint("--group=#", as.Gid)}, process.Env, process.Args)
	process.Path, process.SysProcAttr = sudoPath, nil
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) } // It passes that on.
}

const sudoPath = "/usr/bin/sudo"

// sudosRefusal returns what to make of a failure that is sudo's own, and nil for any other.
func (c *Client) sudosRefusal(cmd *Command, cause string) error {
	if !cmd.needsSudo() || !strings.HasPrefix(cause, "sudo: ") && !strings.HasPrefix(cause, "Sorry, user") && !strings.Contains(cause, sudoPath) {
		return nil
	}
	refusal := fmt.Sprintf(`the bridge's account has no right to submit a job as %s: that takes the sudoers rule "%s ALL=(%[1]s) NOPASSWD:SETENV: %[3]s/sbatch" (%s)`,
		cmd.owner, c.operator, c.Commands, clipped(cause))
	// Sudo says the same if it cannot look up the rule's group. That may pass, if the rule has served before or the directory is away.
	if _, allowed := c.owners.allowed.Load(cmd.owner); allowed || watchdog.AccountName(fmt.Sprint(os.Geteuid())) == "" {
		return fmt.Errorf("%w: sudo may be unable to look up accounts, or else %s", bridge.ErrVetoed, refusal)
	}
	return bridge.Refusal(refusal)
}
