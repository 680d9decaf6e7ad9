package slurmcli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

const (
	// A limit is rounded up roundAhead before it runs out, by a trigger that fires roundWake before its job's end.
	roundAhead = 2 * time.Second
	roundWake  = 2 * time.Minute
)

func now() core.Time { return core.Time(time.Now().UnixNano()) }

func minutes(limit time.Duration) int64 { return int64(limit / time.Minute) }

// Prolong implements bridge.Slurm.
func (c *Client) Prolong(j *bridge.Job, end core.Time) error {
	limit, short := j.LimitFor(end, now())
	if short && c.Rights != site.Root {
		limit, short = limit+time.Minute, false // Only a trigger could round it up later.
	}
	if !c.Reserves() {
		// A user can only lower it, and not below the least that the job asked for.
		return c.update(j, "TimeMin=1", fmt.Sprint("TimeLimit=", minutes(limit)))
	}
	if err := c.setEnd(j, end, limit); err != nil || !short || c.callRounder(j.ID, limit, end) == nil {
		return err
	}
	// A script that is told of too much time loses less than one that is ended early.
	return c.update(j, fmt.Sprint("TimeLimit=", minutes(limit)+1), "EndTime="+stamp(end))
}

// setEnd sets both. Slurm moves the end with the limit, and the limit with the end, to the nearest minute.
func (c *Client) setEnd(j *bridge.Job, end core.Time, limit time.Duration) error {
	const unnoticed = 29 * time.Second
	// What is left to move after the new limit must not add a minute to that.
	for at := j.End; end.Sub(at.Add(limit-j.Limit)) > unnoticed; {
		at = at.Add(unnoticed)
		if err := c.update(j, "EndTime="+stamp(at)); err != nil {
			return err
		}
	}
	return c.update(j, fmt.Sprint("TimeLimit=", minutes(limit)), "EndTime="+stamp(end))
}

// callRounder has the controller run roundUp in time.
func (c *Client) callRounder(job uint64, limit time.Duration, end core.Time) error {
	err := c.trigger(c.reaperCommand(minutes(limit), int64(end.Seconds())), fmt.Sprint("--jobid=", job), "--time", fmt.Sprint("--offset=-", roundWake.Seconds()))
	if isDuplicate(err) {
		return nil
	}
	return err
}

// roundUpSurely has the controller run roundUp again if it restarts meanwhile, since this process may end with it.
func (c *Client) roundUpSurely(words []string) error {
	again := c.reaperCommand(strings.Join(words, " "))
	_ = c.trigger(again, "--primary_slurmctld_resumed_operation") // This try may still do.
	if err := c.roundUp(words); err != nil {
		return err
	}
	return c.clearTriggers(again, func(rest string) bool { return rest == "" })
}

// roundUp gives a job the next minute as its limit runs out, unless someone has changed that. It takes the words
// of callRounder, and the job's number.
func (c *Client) roundUp(words []string) error {
	var numbers [3]int64
	for i, word := range words {
		numbers[i], _ = strconv.ParseInt(word, 10, 64) // Zero matches no job.
	}
	limit, end, id := time.Duration(numbers[0])*time.Minute, core.TimeOf(float64(numbers[1])), uint64(numbers[2])
	var failure error
	for shiftEnds := time.Now().Add(reaperShift); now() < end && time.Now().Before(shiftEnds); {
		records, err := c.list("squeue", append([]string{"State", ownerField, "Name"}, endFields...), "--all", "--states=all", fmt.Sprint("--jobs=", id))
		if failure = err; err != nil {
			time.Sleep(reaperPause)
			continue
		} else if len(records) != 1 {
			return nil
		}
		r := records[0]
		j := &bridge.Job{ID: id, Name: r["Name"], User: c.nameOf(r[ownerField]), Start: r.time("StartTime"), End: r.time("EndTime"), Limit: r.limit("TimeLimit")}
		switch runsOut := j.Start.Add(limit); {
		case isOver(r.state()) || j.Limit != limit || end.Sub(runsOut).Abs() >= time.Minute:
			return nil
		case now() < runsOut.Add(-roundAhead):
			time.Sleep(runsOut.Add(-roundAhead).Sub(now()))
		case r.state() == "RUNNING":
			return c.setEnd(j, end, limit+time.Minute)
		default:
			return c.update(j, fmt.Sprint("TimeLimit=", minutes(limit)+1))
		}
	}
	return failure
}
