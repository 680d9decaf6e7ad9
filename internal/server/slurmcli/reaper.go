package slurmcli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/watchdog"
)

// Slurm never expires a future reservation, and a dead bridge removes nothing. So the bridge
// keeps a held job, its pulse, whose comment is a time that it keeps putting off. A reaper
// removes all that the bridge has made once that time has passed. Slurm's controller runs the
// reaper itself, as a trigger, so it needs none of the bridge's machines.
const (
	// ReaperWord is the program's verb for [Reap].
	ReaperWord = "reaper"
	// The controller kills a trigger's program after five minutes, so reapers work in shifts that overlap.
	reaperShift = 270 * time.Second
	reaperGap   = 2 * time.Minute
	// reaperPause is the time between two looks at a pulse that has stopped, and reaperGrace
	// how long the bridge has to find a controller that has come back.
	reaperPause = 2 * time.Second
	reaperGrace = 10 * time.Second
	// A reaper writes its signature on the pulse, within reaperDue of being called for.
	signature = "watched"
	reaperDue = 45 * time.Second
	// starterLabel is that of a job whose only use is to end, which pulls the trigger.
	starterLabel = "reaper"
	// sponsoredLabel takes its place for a user's job.
	sponsoredLabel = "rank-reaper"
)

// KeepAlive implements bridge.Slurm.
func (c *Client) KeepAlive(until core.Time, sponsor bridge.Submission) error {
	config, err := c.readConfig()
	if err != nil {
		return err
	}
	c.mu.Lock()
	if c.pulse == nil {
		c.pulseAt = time.Now()
	}
	pulse, last, reaperAt := c.pulse, c.last, c.reaperAt
	c.mu.Unlock()
	// The last reaper will have left if it found no pulse.
	switch err := c.beat(config, pulse, fmt.Sprint(int64(until.Seconds()))); {
	case err != nil && pulse == nil:
		return fmt.Errorf("%w: %w", bridge.ErrNoReaper, err)
	case err != nil:
		return err
	case pulse != nil && time.Since(reaperAt) < reaperGap:
		return last.Unreaped
	case config.barsRoot && sponsor.User == "":
		return nil
	}
	if err = c.startReaper(config, sponsor); err != nil {
		reaperAt, err = time.Time{}, fmt.Errorf("%w: %w", bridge.ErrNoReaper, err)
	} else if reaperAt = time.Now(); pulse != nil {
		err = last.Unreaped
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reaperAt = reaperAt
	return err
}

// held returns the command that submits a job of root's. One that names no memory may get more than a cap allows.
func (c *Client) held(config *config, label string, args ...string) Command {
	cmd := c.sbatch(label, append(args, "--hold", "--time=1", "--mem=1")...)
	if config.refuge != "" {
		cmd.Args = append(cmd.Args, "--partition="+config.refuge)
	}
	return cmd
}

// checkReaper complains of a pulse that no reaper has signed, if that was made long enough ago. Slurm knows
// when a job was, whoever led then. Triggers have no date, so those that another replica made count as old.
func (c *Client) checkReaper(unsigned *bridge.Job) error {
	made := time.Unix(0, int64(unsigned.Submitted))
	if isTrigger(unsigned) {
		made = c.pulseAt
	}
	if time.Since(made) < reaperDue {
		return nil
	}
	return fmt.Errorf("%w: it needs %s, and Slurm's commands in %s", bridge.ErrNoReaper, c.Program, c.Commands)
}

func (c *Client) startReaper(config *config, sponsor bridge.Submission) (err error) {
	if c.isOperator() {
		return c.startReaperBeside()
	}
	cmd, starter := c.held(config, starterLabel), &bridge.Job{Name: c.prefix + starterLabel}
	if config.barsRoot {
		sponsor.Label = sponsoredLabel
		if cmd, err = c.ownersJob(config.of(sponsor.Partition), sponsor); err != nil {
			return err
		}
		cmd.Args, starter.Name, starter.User = append(cmd.Args, "--hold"), c.prefix+sponsor.Label, sponsor.User
	}
	if starter.ID, err = c.submit(cmd); err != nil {
		if !config.barsRoot {
			c.noteRootsFate(err)
		}
		return err
	}
	return errors.Join(c.reapAfter(starter.ID), c.Cancel(starter))
}

// reapAfter has a reaper run when a job ends.
func (c *Client) reapAfter(job uint64) error {
	return c.trigger(c.reaperCommand(), fmt.Sprint("--jobid=", job), "--fini")
}

func (c *Client) reaperCommand(more ...any) string {
	return strings.TrimSpace(fmt.Sprintln(append([]any{c.Program, ReaperWord, c.Conf, c.Commands, c.prefix}, more...)...))
}

// trigger has the controller run a program at some event.
func (c *Client) trigger(program string, event ...string) error {
	_, err := c.strigger(append(event, "--set", "--program="+program)...)
	return err
}

func isDuplicate(err error) bool { return err != nil && strings.Contains(err.Error(), "Duplicate") }

// strigger runs that command as the controller's account, which a reaper has already.
func (c *Client) strigger(args ...string) (string, error) {
	cmd := Command{Name: "strigger", Args: args}
	if c.ticket != nil {
		config, err := c.readConfig()
		if err != nil {
			return "", err
		}
		if cmd.as, err = watchdog.Credential(config.slurmUser, nil); err != nil {
			return "", err
		}
	}
	return c.run(cmd)
}

// Reap is the program's reaper verb. Its arguments come from this package, and Slurm adds one.
func Reap(args []string) error {
	if !slices.Contains([]int{4, 5, 6, 7}, len(args)) {
		return errors.New("only Slurm or a bridge starts a reaper")
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	c := &Client{Slurm: site.Slurm{Conf: args[0], Commands: args[1], Program: program}, prefix: args[2]}
	if len(args) == 5 {
		c.Rights, c.operator = site.Operator, args[4]
		c.owners.note(c.operator, fmt.Sprint(os.Geteuid()))
	} else if len(args) > 4 {
		return c.roundUpSurely(args[3:6])
	}
	return c.reap(reaperShift)
}

func (c *Client) reap(shift time.Duration) (err error) {
	var found *leftovers
	var usual time.Duration
	guests, armed := map[uint64]bool{}, map[uint64]bool{}
	// An Operator's reaper has no successor once the bridge is gone, so it leaves only after it has seen a live pulse.
	mustStay := func() bool { return c.isOperator() && (err != nil || !time.Now().Before(found.deadline)) }
	for shiftEnds, stopped := time.Now().Add(shift), false; time.Now().Before(shiftEnds) || mustStay(); {
		began := time.Now()
		found, err = c.findLeftovers(guests)
		// A look that was held up shows an outage, and one that is as slow as the last only a slow controller.
		heldUp := time.Since(began) > usual+reaperPause
		usual = 0
		if err == nil {
			usual = time.Since(began)
			c.endorse(found)
		} else if _, gone := os.Stat(c.Conf); errors.Is(gone, os.ErrNotExist) {
			return gone // A controller that is only away would have left it.
		}
		switch {
		case err != nil || heldUp:
			stopped = false
			time.Sleep(reaperGrace)
		case time.Now().Before(found.deadline):
			stopped = false
			if !found.pulse.Signed && !c.isOperator() {
				_ = c.sign(found.pulse) // The next look tries again.
			}
			time.Sleep(min(time.Until(found.deadline), time.Until(shiftEnds)))
		case len(found.reservations)+len(found.jobs)+len(found.guests) == 0:
			return nil
		case stopped:
			c.armRunning(found, armed)
			c.sweep(found)
			fallthrough
		default:
			if stopped = true; time.Now().After(shiftEnds) {
				time.Sleep(reaperGrace) // A piece may run for days.
			}
			time.Sleep(reaperPause)
		}
	}
	if err != nil || time.Now().Before(found.deadline) {
		return err
	}
	// A piece may run for days on the lease that it has, and its reservation cannot go before it.
	for _, j := range slices.Concat(found.jobs, found.guests) {
		if !armed[j.ID] && !isTrigger(&j) {
			err = errors.Join(err, c.reapAfter(j.ID))
		}
	}
	return err
}

// armRunning calls for a reaper at the end of each job that runs, since Slurm saves its triggers
// and this reaper may not outlive the controller. It tries each once, and notes whether that worked.
func (c *Client) armRunning(found *leftovers, armed map[uint64]bool) {
	for _, j := range slices.Concat(found.jobs, found.guests) {
		if _, tried := armed[j.ID]; !tried && j.State == bridge.Running && !c.isOperator() {
			armed[j.ID] = c.reapAfter(j.ID) == nil
		}
	}
}

// A receiptKey is a user's job, as its receipt names it.
type receiptKey struct {
	number uint64
	user   string
}

// leftovers are what a bridge has in Slurm, and what its pulse says.
type leftovers struct {
	reservations []bridge.Reservation
	jobs         []bridge.Job
	// guests have no labels, but have started in those reservations, and so may be pilots that were renamed.
	guests   []bridge.Job
	pulse    *bridge.Job
	deadline time.Time
	// blank has the receipts that do not say how their pilots' jobs ended, and ends has
	// that text for each job that is over.
	blank []bridge.Job
	ends  map[receiptKey]string
}

// findLeftovers reads the pulse last. A bridge renews that before it makes anything. It adds to
// the numbers of the guests, since a job that is ending loses the name of a reservation that goes.
func (c *Client) findLeftovers(guests map[uint64]bool) (*leftovers, error) {
	output, err := c.ask("scontrol", "--oneliner", "show", "reservation")
	if err != nil {
		return nil, err
	}
	found := &leftovers{reservations: c.readReservations(output, nil, false), ends: map[receiptKey]string{}}
	fields := append([]string{"JobID", "State", ownerField, "Name", "Comment", "admin_comment", "Reservation", "RestartCnt"}, endFields...)
	records, err := c.list("squeue", append(fields, folderField), "--all", "--states=all")
	c.markNamesakes(records, nil)
	for _, r := range records {
		if receipt := r.receipt(c.labelOfJob(r)); receipt != nil {
			guests[receipt.Job] = true
		} else if c.labelOf(r["Reservation"]) != "" {
			guests[uint64(r.number("JobID"))] = true
		}
	}
	for _, r := range records {
		found.add(c.identify(r, nil), r, guests)
	}
	if err == nil && found.pulse == nil && !c.isOperator() {
		err = c.addTriggerPulse(found)
	}
	return found, err
}

func (l *leftovers) add(j bridge.Job, r record, guests map[uint64]bool) {
	state := r.state()
	if !isPending(state) {
		j.State = bridge.Running
	}
	switch {
	case isOver(state) && r.number("RestartCnt") == 0:
		// A job that Slurm has requeued was ended by a sweep, long after its piece.
		l.ends[receiptKey{number: j.ID, user: r[ownerField]}] = r.copyEnd()
	case isOver(state):
	case j.Label == "":
		if guests[j.ID] && j.State == bridge.Running {
			l.guests = append(l.guests, j)
		}
	case isReceipt(j.Label):
		// It holds no node, and is for the bridge to find when it is back.
		if j.Receipt = r.receipt(j.Label); readCopy(0, r["admin_comment"]) == nil {
			l.blank = append(l.blank, j)
		}
	default:
		l.jobs = append(l.jobs, j)
		if deadline := time.Unix(r.number("Comment"), 0); j.Label == bridge.Pulse && deadline.After(l.deadline) {
			l.pulse, l.deadline = &j, deadline
		}
	}
}

// endorse writes on each receipt how its pilot's job ended, which Slurm will soon forget.
func (c *Client) endorse(found *leftovers) {
	for _, j := range found.blank {
		if end := found.ends[receiptKey{number: j.Receipt.GetJob(), user: c.accountOf(j.User)}]; end != "" && !c.isOperator() {
			_ = c.update(&j, "AdminComment="+end) // The next look, if there is one, tries again.
		}
	}
}

// sweep removes what it can, and the next sweep tries the rest again. A pilot that runs is
// left to its lease.
func (c *Client) sweep(found *leftovers) {
	for _, j := range found.jobs {
		if j.State != bridge.Running {
			_ = c.Cancel(&j)
		}
	}
	for _, r := range found.reservations {
		_ = c.Unreserve(r.Label)
	}
}
