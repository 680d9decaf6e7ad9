package slurmcli

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/batchjob"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/text/hostlist"
)

// Reserve implements bridge.Slurm.
func (c *Client) Reserve(r bridge.Reservation, user string) error {
	// In a name, a comma or a dash would mean something to Slurm.
	owner := c.numberOf(user)
	if owner == "" {
		return watchdog.ErrNoAccount
	}
	// If all else fails, Slurm removes it within a minute of its having begun and having no job.
	flags := "Flags=PURGE_COMP=00:00:05"
	if r.Overlap {
		flags += ",OVERLAP"
	}
	if r.OverJobs {
		flags += ",IGNORE_JOBS"
	}
	return c.tell("scontrol", "create", "reservation", "ReservationName="+c.prefix+r.Label, "Users="+owner,
		"Nodes="+slurmList(r.Names), "StartTime="+stamp(r.From), "EndTime="+stamp(r.Until), flags)
}

// Narrow implements bridge.Slurm.
func (c *Client) Narrow(label, names string) error {
	return c.tell("scontrol", "update", "ReservationName="+c.prefix+label, "Nodes="+slurmList(names))
}

// Unreserve implements bridge.Slurm. Slurm keeps a reservation in which its user has queued
// another job. That job is not the bridge's to cancel, so the reservation is made to end.
func (c *Client) Unreserve(label string) error {
	name := c.prefix + label
	err := c.tell("scontrol", "delete", "ReservationName="+name)
	if err == nil || !strings.Contains(err.Error(), "in use") {
		return err
	}
	running, err := c.ask("squeue", "--noheader", "--all", "--reservation="+name, "--states=R,S,CF", "--format=%i")
	if err != nil || running != "" {
		return err
	}
	if c.tell("scontrol", "update", "ReservationName="+name, "EndTime=now") == nil {
		return nil
	}
	// One that has yet to begin is moved into the past, where the job cannot start in it. Others had its nodes then.
	return c.tell("scontrol", "update", "ReservationName="+name, "StartTime=now-10", "EndTime=now-5", "Flags+=IGNORE_JOBS,OVERLAP")
}

// Submit implements bridge.Slurm.
func (c *Client) Submit(s bridge.Submission) error {
	config, err := c.readConfig()
	if err != nil {
		return err
	}
	config = config.of(s.Partition)
	cmd, err := c.ownersJob(config, s)
	if err != nil {
		return err
	}
	changed := func(job record) string { return c.harmfulChange(config, s, job) }
	if s.Ticket == nil {
		cmd.Args = append(cmd.Args, "--begin=now+520weeks", "--comment="+rankComment)
		if err = c.checkAdmission(config, s.Label, cmd); err == nil {
			cmd.changed = changed
			_, err = c.submit(cmd)
		}
	} else if err = c.makePilot(&cmd, s); err == nil {
		cmd.changed = changed
		err = c.submitPilot(cmd)
	}
	return sorted(err)
}

// ownersJob returns the command that asks for what a submission does, and runs nothing.
func (c *Client) ownersJob(config *config, s bridge.Submission) (cmd Command, err error) {
	if s.Ticket == nil {
		s.Size = max(s.Size, int32(config.MinNodes)) // A range may begin lower.
	}
	cmd = c.sbatch(s.Label, fmt.Sprint("--nodes=", s.Size), fmt.Sprint("--time=", minutes(s.Limit)), "--exclusive", c.memoryFor(config, s.Names, s.Memory))
	if err = c.giveTo(&cmd, s); err != nil {
		return cmd, err
	}
	if c.login != nil {
		s.Partition = cmp.Or(s.Partition, config.partition) // The profile may name several.
	}
	if s.MinLimit != 0 {
		cmd.Args = append(cmd.Args, fmt.Sprint("--time-min=", minutes(s.MinLimit)))
	}
	for _, option := range [][2]string{{"--account=", s.Account}, {"--partition=", s.Partition}, {"--qos=", s.QOS}} {
		if option[1] != "" {
			cmd.Args = append(cmd.Args, option[0]+option[1])
		}
	}
	if s.GPUs > 0 {
		cmd.Args = append(cmd.Args, fmt.Sprint("--gres=gpu:", s.GPUs))
	}
	return cmd, nil
}

// giveTo has a submission's owner run its command.
func (c *Client) giveTo(cmd *Command, s bridge.Submission) (err error) {
	if cmd.owner = s.User; c.login != nil {
		_, err = c.plainAccount(s.User)
		return err
	} else if s.User == c.operator {
		return nil
	}
	switch cmd.as, err = watchdog.Credential(s.User, s.Group); {
	case err == nil:
		c.owners.note(s.User, fmt.Sprint(cmd.as.Uid))
	case errors.Is(err, watchdog.ErrNoAccount) && mayNameAnAccount(s.User): // A directory service that is away gives the same answer.
		return fmt.Errorf("%w: the bridge's machine finds no account named %q", bridge.ErrVetoed, s.User)
	case errors.Is(err, watchdog.ErrNoAccount):
		return bridge.Refusal(fmt.Sprintf("the bridge's machine has no account named %q", s.User))
	}
	return err
}

// makePilot has an owner's job run a piece.
func (c *Client) makePilot(cmd *Command, s bridge.Submission) error {
	if cmd.Args = append(cmd.Args, "--comment="+s.Comment); s.Reservation != "" {
		cmd.Args = append(cmd.Args, "--reservation="+c.prefix+s.Reservation)
	}
	// Before version 23, a list of nodes cannot be one to choose from.
	if s.Spares == 0 {
		cmd.Args = append(cmd.Args, "--nodelist="+slurmList(s.Names))
	} else if s.Excluded != "" {
		cmd.Args = append(cmd.Args, "--exclude="+slurmList(s.Excluded))
	}
	// The job gets its nodes' limits, and not the bridge's own.
	cmd.Args = append(cmd.Args, "--propagate=NONE")
	ticket := proto.CloneOf(c.ticket)
	proto.Merge(ticket, s.Ticket)
	ticket.Name, ticket.Gpus = c.prefix+s.Label, s.GPUs
	program := c.Program
	if c.login != nil {
		account, err := c.login.Account()
		if err != nil {
			return err
		}
		program, ticket.Commands, ticket.AddressFile, ticket.Account = account.Program, account.Commands, account.AddressFile, account.Name
	}
	data, err := proto.Marshal(ticket)
	cmd.Input = batchjob.Script(program, base64.StdEncoding.EncodeToString(data))
	return err
}

// memoryFor returns the option that gives a job all the memory that it may have on the nodes of a host list.
func (c *Client) memoryFor(config *config, list string, asked int64) string {
	names, _ := hostlist.Expand(list) // The bridge wrote it, or it is empty.
	c.mu.Lock()
	defer c.mu.Unlock()
	return config.memoryOption(cmp.Or(c.last, &bridge.Scan{}), slices.Sorted(slices.Values(names)), asked)
}

// slurmList rewrites a host list for versions of Slurm that read no text after a range, as in n[1-2]-ib.
func slurmList(list string) string {
	names, _ := hostlist.Expand(list) // The bridge wrote it.
	var numbered, others []string
	for _, name := range names {
		if unicode.IsDigit(rune(name[len(name)-1])) {
			numbered = append(numbered, name)
		} else {
			others = append(others, name)
		}
	}
	if numbered != nil {
		others = append(others, hostlist.Compress(numbered))
	}
	return strings.Join(others, ",")
}

// sbatch returns the command that submits a job which does nothing.
func (c *Client) sbatch(label string, args ...string) Command {
	args = append(args, "--parsable", "--job-name="+c.prefix+label, "--no-requeue", "--chdir=/", "--output=/dev/null")
	if c.Partition != "" {
		args = append(args, "--partition="+c.Partition)
	}
	return Command{Name: "sbatch", Args: args, Input: batchjob.EmptyScript, owner: c.keeper()}
}

func (c *Client) submit(cmd Command) (uint64, error) {
	output, err := c.run(cmd)
	if says(err, "SubmitJob") { // Slurm names each limit of its own. A refusal that only speaks of limits is a plug-in's.
		return 0, fmt.Errorf("%w: %w", bridge.ErrTooManyJobs, err)
	} else if err != nil {
		return 0, err
	}
	number, err := c.numberIn(output)
	if err != nil {
		return 0, err
	}
	err = c.checkUnchanged(number, cmd)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.given = append(c.given, number)
	return number, err
}

// numberLine matches sbatch's own line, with or without --parsable, which a site's wrapper may drop.
var numberLine = regexp.MustCompile(`(?m)^(?:Submitted batch job )?(\d{1,18})(?:;\S+| on cluster \S+)?\s*$`)

// numberIn finds a new job's among whatever else a site has sbatch print. If several lines could be that, Slurm is asked.
func (c *Client) numberIn(output string) (number uint64, err error) {
	var numbers []string
	for _, match := range numberLine.FindAllStringSubmatch(output, -1) {
		numbers = append(numbers, match[1])
	}
	if len(numbers) == 1 {
		return strconv.ParseUint(numbers[0], 10, 64)
	} else if len(numbers) > 1 {
		var jobs []record
		jobs, err = c.list("squeue", []string{"JobID", "Name"}, "--all", "--jobs="+strings.Join(numbers, ","))
		for _, r := range jobs {
			if c.labelOf(r["Name"]) != "" {
				number = max(number, uint64(r.number("JobID")))
			}
		}
	}
	if number == 0 && err == nil {
		err = fmt.Errorf("sbatch printed no job's number: %.200q", output)
	}
	return number, err
}

// Cancel implements bridge.Slurm. After a crash Slurm gives ids out again, so the name and the
// owner must match too.
func (c *Client) Cancel(j *bridge.Job) error {
	if isTrigger(j) {
		return c.clearTriggers(c.pulseCommand(), func(string) bool { return true })
	} else if c.login != nil && j.Receipt != nil {
		return c.login.RemoveReceipt(j.Name)
	}
	return c.tell("scancel", "--name="+j.Name, "--user="+c.ownerOf(j), fmt.Sprint(j.ID))
}

// update changes a job if it is still the same. Unlike scancel, scontrol cannot check that itself.
func (c *Client) update(j *bridge.Job, changes ...string) error {
	records, err := c.list("squeue", []string{ownerField, "Name"}, "--all", fmt.Sprint("--jobs=", j.ID))
	if err != nil {
		return err
	}
	if len(records) != 1 || records[0]["Name"] != j.Name || records[0][ownerField] != c.ownerOf(j) {
		return fmt.Errorf("job %d is no longer the bridge's", j.ID)
	}
	return c.tell("scontrol", append([]string{"update", fmt.Sprint("JobId=", j.ID)}, changes...)...)
}

// ownerOf returns the number of a job's owner.
func (c *Client) ownerOf(j *bridge.Job) string { return c.accountOf(cmp.Or(j.User, c.keeper())) }
