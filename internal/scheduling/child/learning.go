package child

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/forecast"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// A rehearsal that is played on the scheduler's goroutine earns a rest of rehearsalRest, some
// 500 times its cost, for each of its steps. Rests may fall rehearsalCredit behind, for a burst.
const (
	rehearsalRest   = 500 * time.Microsecond
	rehearsalCredit = 5 * time.Second
	// Walking past so many entries costs as much as rehearsing one.
	walkedForOne = 3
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

	walk  fairshare.Walk[*planner.Entry]
	front []*planner.Entry
	// walked counts those of front, and the holds among them.
	walked   int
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

// machines is what its nodes count as against its owner.
func (o *occupant) machines() float64 { return jobspec.Machines(o.nodes, o.run.Status) }

func (o *occupant) shape(lasted float64) forecast.Run {
	return forecast.Run{Nodes: float32(o.nodes), Limit: float32(o.cost) / float32(o.machines()), Lasted: float32(lasted)}
}

// ownEnds are the outcomes of a run that lasted as long as it would. Any other was cut short, and tells nothing of that.
var ownEnds = []wire.Outcome{wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_TIMEOUT}

// ended learns from a run, which leaves so many others. Habits serve only rehearsals.
func (f *forecaster) ended(o *occupant, others int) {
	run := o.shape(jobspec.Used(o.nodes, o.run.Status) / o.machines())
	if run.Lasted <= 0 || run.Limit <= 0 || !slices.Contains(ownEnds, o.run.Status.GetOutcome()) {
		return
	}
	f.Ran(run)
	if others < 2*forecast.MaxRunning {
		habits, owner := f.habits[o.owner].With(run), o.owner
		f.habits[owner] = habits
		f.env.Put(core.TextKey(tableHabits, owner.Account, owner.User), &rows.ChildHabits{Account: owner.Account, User: owner.User, Runs: habits.Pack()})
	}
}

// front returns the entries that a rehearsal would have, which are none on a cluster with many runs.
// The list is good until the next call.
func (c *Child) front() []*planner.Entry {
	f := &c.forecaster
	clear(f.front)
	f.front, f.walked = f.front[:0], 0
	if len(c.occupancy.runs) > forecast.MaxRunning {
		return nil
	}
	f.walk.Reset(c.planner.Tree)
	for ; f.walked < forecast.MaxQueued; f.walked++ {
		item := f.walk.Next()
		if item == nil {
			break
		}
		if !item.Held {
			f.front = append(f.front, item.Value)
		}
	}
	return f.front
}

func (c *Child) rehearsalOf(front []*planner.Entry) *forecast.Rehearsal {
	f, now := &c.forecaster, c.env.Now()
	running, queued := make([]forecast.Running, 0, len(c.occupancy.runs)), make([]forecast.Queued, len(front))
	for _, o := range c.occupancy.inOrder() {
		// A run that has ended keeps its nodes for as long as the plan says.
		if o.run.Status.Ended != 0 {
			continue
		}
		if run := o.shape(0); run.Limit > 0 {
			run.Lasted = max(0, run.Limit-float32(o.until.Sub(now.Add(core.KillGrace)).Seconds()))
			running = append(running, forecast.Running{Run: run, Habits: f.habits[o.owner], Take: slices.Clone(o.take), Until: int64(o.until)})
		}
	}
	for i, e := range front {
		run := forecast.Run{Nodes: float32(e.Nodes), Limit: float32(limitOf(e))}
		queued[i] = forecast.Queued{
			Run: run, Habits: f.habits[e.Owner], Job: e.ID, Needs: e.Needs, NotBefore: e.NotBefore, Length: e.Length,
			Passing: e.Cost == 0, Keep: c.planner.KeeperOf(e),
		}
	}
	return forecast.NewRehearsal(c.planner.Taken(), now, f.Usual(), running, queued)
}

// rehearse returns the waits of some entries in a rehearsal. There
// are none if those are all far back, or if too many rehearsals have been played lately.
func (c *Child) rehearse(entries ...*planner.Entry) map[uint64]float64 {
	f, now := &c.forecaster, c.env.Now()
	if len(entries) == 0 || f.restedAt > now.Add(rehearsalCredit) {
		return nil
	}
	front := c.front()
	work := f.walked / walkedForOne
	var wanted []uint64
	for _, e := range front {
		if slices.Contains(entries, e) {
			wanted = append(wanted, e.ID)
		}
	}
	var waits map[uint64]float64
	if len(wanted) > 0 {
		rehearsal := c.rehearsalOf(front)
		waits = rehearsal.Play(wanted...)
		work += rehearsal.Work
	}
	f.restedAt = max(f.restedAt, now).Add(time.Duration(work) * rehearsalRest)
	return waits
}
