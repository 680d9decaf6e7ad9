package child

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/forecast"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// A rehearsal that is played on the scheduler's goroutine earns a rest of rehearsalRest, some
// hundred times its cost, for each of its jobs. Rests may fall rehearsalCredit behind, for a burst.
const (
	rehearsalRest   = 100 * time.Microsecond
	rehearsalCredit = time.Second
)

// A forecaster keeps what a cluster has learned about its waits and its users.
type forecaster struct {
	*forecast.Learner
	env    core.SchedulerEnv
	habits map[*planner.Member]forecast.Habits
	// loaded is an earlier leader's row, until the runs have been restored.
	loaded *rows.ChildForecast

	// arrivals are those of the present batch, and known is the queue's version before it.
	arrivals []arrival
	known    uint64

	walk     fairshare.Walk[*planner.Entry]
	restedAt core.Time
}

func (c *Child) newForecaster() forecaster {
	queued := func(id uint64) bool {
		j := c.jobs.get(id)
		return j != nil && j.queued() || c.planner.Part(id) != nil
	}
	return forecaster{
		Learner: forecast.New(c.env, core.NumberKey(tableForecast), queued),
		env:     c.env, habits: map[*planner.Member]forecast.Habits{}, loaded: &rows.ChildForecast{},
	}
}

func (c *Child) loadHabits(value []byte) error {
	row := &rows.ChildHabits{}
	if err := proto.Unmarshal(value, row); err != nil {
		return err
	}
	c.forecaster.habits[c.planner.Tree.Member(row.Account, row.User)] = forecast.Unpack(row.Runs)
	return nil
}

// start follows the restoring of the runs, whose waits ended long ago.
func (f *forecaster) start() {
	f.Restore(f.loaded)
	f.loaded = nil
}

func (o *occupant) shape(lasted float64) forecast.Run {
	return forecast.Run{Nodes: float32(o.nodes), Limit: float32(o.cost) / float32(o.nodes), Lasted: float32(lasted)}
}

// ended learns from a run, which leaves so many others. Habits serve only rehearsals.
func (f *forecaster) ended(o *occupant, others int) {
	run := o.shape(jobspec.Used(o.nodes, o.run.Status) / float64(o.nodes))
	if run.Lasted <= 0 || run.Limit <= 0 {
		return
	}
	f.Ran(run)
	if others < 2*forecast.MaxRehearsed {
		habits, owner := f.habits[o.owner].With(run), o.owner
		f.habits[owner] = habits
		f.env.Put(core.TextKey(tableHabits, owner.Account, owner.User), &rows.ChildHabits{Account: owner.Account, User: owner.User, Runs: habits.Pack()})
	}
}

// rehearsal sets up a rehearsal of the front of the queue, and returns how many jobs it has. It
// returns nil on a cluster with too many runs.
func (c *Child) rehearsal() (*forecast.Rehearsal, int) {
	f, now := &c.forecaster, c.env.Now()
	if len(c.occupancy.runs) >= forecast.MaxRehearsed {
		return nil, 0
	}
	var running []forecast.Running
	for _, o := range c.occupancy.inOrder() {
		// A run that is past its limit, or on a silent node, keeps the nodes for as long as the plan says.
		if run := o.shape(0); o.until == o.due && run.Limit > 0 {
			run.Lasted = max(0, run.Limit-float32(o.due.Sub(now.Add(core.KillGrace)).Seconds()))
			running = append(running, forecast.Running{Run: run, Habits: f.habits[o.owner], Take: append([]int32(nil), o.take...), Until: int64(o.until)})
		}
	}
	var queued []forecast.Queued
	f.walk.Reset(c.planner.Tree)
	for range forecast.MaxRehearsed - len(c.occupancy.runs) {
		item := f.walk.Next()
		if item == nil {
			break
		}
		if e := item.Value; !item.Held {
			run := forecast.Run{Nodes: float32(e.Nodes), Limit: float32(limitOf(e))}
			queued = append(queued, forecast.Queued{Run: run, Habits: f.habits[e.Owner], Job: e.ID, Needs: e.Needs, NotBefore: e.NotBefore})
		}
	}
	return forecast.NewRehearsal(c.planner.Taken(), now, f.Use(), running, queued), len(running) + len(queued)
}

// sparingRehearsal returns a function that gives the waits in a rehearsal of the queue as it is.
// That is played at the first call, unless too many have been lately.
func (c *Child) sparingRehearsal() func() map[uint64]float64 {
	var waits map[uint64]float64
	return func() map[uint64]float64 {
		f, now := &c.forecaster, c.env.Now()
		if waits != nil || f.restedAt > now.Add(rehearsalCredit) {
			return waits
		}
		if r, jobs := c.rehearsal(); r != nil {
			f.restedAt, waits = max(f.restedAt, now).Add(time.Duration(jobs)*rehearsalRest), r.Play()
		}
		return waits
	}
}
