package slurmcli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/text/hostlist"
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

// checkUnchanged cancels a job that a plug-in has just made useless. No scan would find one that it has renamed, so that
// would be submitted without end. For the others a workflow would wait for ever.
func (c *Client) checkUnchanged(id uint64, cmd Command) error {
	owner := c.accountOf(cmd.owner)
	jobs, err := c.list("squeue", []string{ownerField, "Name", "Reason", "Partition", "Reservation"}, "--all", fmt.Sprint("--jobs=", id))
	if err != nil && !isUnknownJob(err) {
		c.unchecked.Store(id, cmd)
	}
	if len(jobs) != 1 || jobs[0][ownerField] != owner {
		return nil
	}
	var change string
	if c.labelOf(jobs[0]["Name"]) == "" {
		change = "renames its jobs: have that leave names which begin with tutti- alone"
	} else if cmd.changed != nil {
		change = cmd.changed(jobs[0])
	}
	if change == "" {
		return nil
	}
	return errors.Join(bridge.Refusal("a plug-in of Slurm's "+change), c.tell("scancel", "--user="+owner, fmt.Sprint(id)))
}

// checkAgain is for the jobs that Slurm did not show when they were new. It comes before any scan that could.
// One that it cancels is submitted again, and the refusal then reaches its owner.
func (c *Client) checkAgain() {
	c.unchecked.Range(func(id, cmd any) bool {
		c.unchecked.Delete(id)
		_ = c.checkUnchanged(id.(uint64), cmd.(Command))
		_, failed := c.unchecked.Load(id)
		return !failed
	})
}

// harmfulChange says how Slurm's record of a new job differs from its submission, if it can no longer do its work.
// A pilot in the queue that is held may yet be released, like any job of its owner's.
func (c *Client) harmfulChange(config *config, s bridge.Submission, job record) string {
	const advice = ": have that leave jobs whose names begin with tutti- alone"
	queued := s.Ticket != nil && s.Reservation == ""
	switch partition := job.text("Partition"); {
	case !queued && strings.HasPrefix(job["Reason"], "JobHeld"):
		return "holds its jobs" + advice
	case s.Reservation != "" && job.text("Reservation") != c.prefix+s.Reservation:
		return "takes its jobs out of their reservations" + advice
	case s.Ticket != nil && partition != config.partition && !config.serves(partition, s):
		return fmt.Sprintf("moves its jobs to the partition %.80s, which has other nodes: name that partition for the piece", partition)
	}
	return ""
}

// serves reports whether a pilot would get nodes that the bridge expects, in a list of partitions that it did not ask for.
func (c *config) serves(partitions string, s bridge.Submission) bool {
	setOf := func(lists ...string) map[string]bool {
		set := map[string]bool{}
		for _, list := range lists {
			names, _ := hostlist.Expand(list) // Slurm or the bridge wrote it.
			for _, name := range names {
				set[name] = true
			}
		}
		return set
	}
	wanted, known, usable := setOf(s.Names), setOf(s.Names, s.Excluded), int32(0)
	var lists []string
	for name := range strings.SplitSeq(partitions, ",") {
		lists = append(lists, c.partitions.text(name))
	}
	for name := range setOf(lists...) {
		if wanted[name] {
			usable++
		} else if s.Reservation == "" && !known[name] {
			return false
		}
	}
	return usable >= s.Size
}
