package slurmcli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/bridge"
)

// Plug-ins and new versions of Slurm refuse jobs in words of their own. So the lists here name
// only the exceptions, and any other failure of sbatch is a refusal that may or may not last.

// A failure is a command's complaint.
type failure struct {
	command, cause string
	// aside is a plug-in's own message, if there is one. It is text for a person, and decides nothing.
	aside string
	// answered is set if the command ran, and ended by itself.
	answered bool
}

func (f failure) Error() string { return strings.TrimSuffix(f.command+": "+f.cause+": "+f.aside, ": ") }

// isRefused reports whether sbatch has turned a job down, and not failed to have it judged.
func isRefused(err error) bool {
	f, ok := errors.AsType[failure](err)
	return ok && f.command == "sbatch" && f.answered && !says(err,
		"Unable to contact", "timed out", "temporarily", "Zero Bytes", "standby", "onnection", "try again", "I/O error", "submissions disabled",
		"to database", "ueue full", "uthentication", "Insane message", "Unexpected message", "Incompatible versions", "configuration file", "configuration source")
}

// isFinal reports whether sbatch would refuse the job later too.
func isFinal(err error) bool {
	return says(err, "Invalid account", "Invalid qos", "Invalid partition name", "not permitted to use this partition", "Requested time limit is invalid",
		"Access/permission denied", "topology configuration is not available")
}

// sorted returns an error of submit's as bridge.Slurm has it.
func sorted(err error) error {
	switch {
	case errors.Is(err, bridge.ErrTooManyJobs):
		return err
	case isFinal(err) || says(err, passesLimit): // Slurm checks any other limit against the job alone.
		return bridge.Refusal(err.Error())
	case isRefused(err):
		return fmt.Errorf("%w: %w", bridge.ErrVetoed, err)
	}
	return err
}

// says reports whether there is an error, with any of some phrases in Slurm's own words.
func says(err error, phrases ...string) bool {
	if f, ok := errors.AsType[failure](err); ok && f.aside != "" {
		err = errors.New(f.cause)
	}
	return err != nil && slices.ContainsFunc(phrases, func(words string) bool { return strings.Contains(err.Error(), words) })
}

// checkName cancels a job that a plug-in has just renamed. No scan would find it, so it would be submitted without end.
func (c *Client) checkName(id uint64, owner string) error {
	jobs, _ := c.list("squeue", []string{"UserName", "Name"}, "--all", fmt.Sprint("--jobs=", id)) // The next one is checked too.
	if len(jobs) != 1 || jobs[0]["UserName"] != owner || c.labelOf(jobs[0]["Name"]) != "" {
		return nil
	}
	return errors.Join(
		bridge.Refusal("a plug-in of Slurm's renames its jobs: have that leave names which begin with tutti- alone"),
		c.tell("scancel", c.onlyOf(owner), fmt.Sprint(id)))
}
