package child

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
)

// The child's tables. Packages fleet, lobby, history and jobspec have their own.
const (
	tableBookings     = 'b'
	tableState        = 'c'
	tableLeads        = 'd'
	tableForecast     = 'f'
	tableHabits       = 'g'
	tableHolds        = 'h'
	tableJobs         = 'j'
	tableReservations = 'v'
	tableParts        = 't'
	tableUsage        = 'u'
	tableWindows      = 'w'
	tableArchive      = 'J'
	tableScripts      = 'S'
	tablePaths        = 'P'
)

// loadedRows keeps the rows that make sense only once the fleet has started.
type loadedRows struct {
	launched map[uint64]*job
	holds    []*rows.ChildHold
	bookings []*wire.Part
	parts    []*rows.ChildPart
	usage    []*rows.ChildUsage
	windows  []window
	// lastSubmitted is the latest of any job that has been loaded.
	lastSubmitted core.Time
	// waited is for how long the group had a leader and no site time.
	waited time.Duration
}

// Load implements core.Scheduler.
func (c *Child) Load(key core.Key, value []byte) error { return c.Decode(key, value)() }

// Decode implements core.Decoder. Nearly all of a large child's rows are jobs.
func (c *Child) Decode(key core.Key, value []byte) func() error {
	if key.Table() != tableJobs {
		return func() error { return c.loadRow(key, value) }
	}
	row := &rows.ChildJob{}
	if err := proto.Unmarshal(value, row); err != nil {
		return func() error { return err }
	}
	j := newJob(c.cluster, row)
	return func() error {
		c.addJob(j)
		c.loaded.lastSubmitted = max(c.loaded.lastSubmitted, j.Submitted)
		c.lobby.Loaded(j.ID, row.Ticket)
		c.lobby.MindDeadline(j.ID, j.spec)
		c.lobby.Names(j.ID, row.Spec, row.Ticket)
		switch {
		case j.queued():
			c.planner.Add(&j.Entry)
		case row.Until != 0 || row.Preparation != nil:
			c.loaded.launched[j.ID] = j
		}
		return nil
	}
}

// Follows implements core.Follower.
func (c *Child) Follows(table byte) bool { return table == tableJobs || table == tableLeads }

// Followed implements core.Follower.
func (c *Child) Followed() int { return c.jobs.count }

// Unload implements core.Follower.
func (c *Child) Unload(key core.Key) {
	if key.Table() != tableJobs {
		return
	}
	if j := c.jobs.get(key.Number()); j != nil {
		if j.queued() {
			c.planner.Remove(&j.Entry)
		}
		delete(c.loaded.launched, j.ID)
		c.lobby.Unloaded(j.ID, j.row.Ticket)
		c.jobs.remove(j)
	}
}

func (c *Child) loadRow(key core.Key, value []byte) error {
	if fleet.Owns(key) {
		return c.fleet.Load(key, value)
	}
	if lobby.Owns(key) {
		return c.lobby.Load(key, value)
	}
	switch key.Table() {
	case tableState:
		return proto.Unmarshal(value, c.state)
	case tableHolds:
		row, err := decodeHold(value)
		c.loaded.holds = append(c.loaded.holds, row)
		return err
	case tableBookings:
		part := &wire.Part{}
		c.loaded.bookings = append(c.loaded.bookings, part)
		return proto.Unmarshal(value, part)
	case tableParts:
		row := &rows.ChildPart{}
		c.loaded.parts = append(c.loaded.parts, row)
		return proto.Unmarshal(value, row)
	case tableLeads:
		return c.times.load(value)
	case tableForecast:
		return proto.Unmarshal(value, c.forecaster.loaded)
	case tableHabits:
		return c.loadHabits(value)
	case tableReservations:
		return c.keeper.load(value)
	case tableWindows:
		return c.loadWindow(value)
	case tableUsage:
		row := &rows.ChildUsage{}
		c.loaded.usage = append(c.loaded.usage, row)
		return proto.Unmarshal(value, row)
	}
	return fmt.Errorf("unknown table %q", key.Table())
}

// Start implements core.Scheduler.
func (c *Child) Start() {
	now, setback := c.env.Now(), c.fleet.Setback()
	c.fleet.Start()
	c.estimator.patienceEnds = now.Add(settlePatience)
	savedLots, savedLayouts := c.state.Lots, c.state.Layouts
	if len(c.loaded.windows) > 0 {
		c.adopt(c.calendarOf(c.loaded.windows))
	}
	c.planner.Tree.Decay(now)
	c.occupancy.sure = map[*planner.Member]*rows.ChildUsage{}
	for _, row := range c.loaded.usage {
		c.restoreUsage(row, now)
	}
	c.redateJobs(setback)
	for _, run := range c.fleet.Remains() {
		c.occupancy.followRemains(run)
	}
	for _, id := range slices.Sorted(maps.Keys(c.loaded.launched)) {
		switch j := c.loaded.launched[id]; {
		case j.row.Preparation != nil:
			c.followPreparation(j, nil)
		case j.row.Lingers:
			c.lingering.jobs[id], c.lingering.unsettled = true, true
		case j.row.Fence != 0:
			c.occupancy.jobs++
		default:
			run := c.fleet.Run(j.runID())
			c.redateLaunch(j, run)
			c.followJob(j, run)
		}
	}
	if !c.state.PartsWait {
		c.state.UnsavedFrom = 0 // No survey follows the last part's going.
	}
	c.planner.RestoreParts(c.loaded.parts, c.state.UnsavedFrom, c.state.Unranked)
	c.restoreHolds(savedLots)
	c.presumeOldStageIns(savedLayouts)
	c.planner.Reserve(c.keeper.rows)
	c.lobby.Start()
	c.fleet.EnterEpoch(c.state.Epoch, c.state.Closed)
	c.followMachines()
	now, c.loaded = now.Add(-c.loaded.waited), loadedRows{}
	c.planner.Start()
	c.forecaster.start()
	if c.state.Absences != nil {
		c.planner.RestoreAbsences(c.state.Absences)
	}
	if c.state.LinkLost != 0 {
		now = min(now, core.Time(c.state.LinkLost))
	}
	c.link.awaitParts()
	c.parentLost(now)
	c.planner.Replan()
}

// presumeOldStageIns has the fleet look out for any that began before an upgrade. No later leader need do so again.
func (c *Child) presumeOldStageIns(layouts int32) {
	if c.state.StageInsSaved {
		return
	}
	for _, p := range c.preparer.inOrder() {
		if p.want > 0 && p.piece.PrepareLimit > 0 {
			c.fleet.PresumeStageIn(p.berth, layouts)
		}
	}
	c.state.StageInsSaved = true
	c.env.Put(CounterKey, c.state)
}

// restoreHolds takes up the holds and bookings. If the nodes have changed since they were saved, their
// claims are first counted by the present lots, and then fitted to what those now have.
func (c *Child) restoreHolds(savedLots []*rows.ChildLot) {
	layouts := int32(len(c.cluster.Layouts))
	changed := layouts != c.state.Layouts || !c.numbers(savedLots)
	if changed {
		for _, row := range c.loaded.holds {
			for _, claim := range []*planner.Claim{row.Committed, row.Tentative, row.Fallback} {
				if claim != nil {
					claim.Take = c.recount(claim.Take, savedLots)
				}
			}
			c.env.Put(holdKey(row.Part.Job, row.Attempt), row)
		}
	}
	c.book.restore(c.loaded.holds)
	for _, part := range c.loaded.bookings {
		c.planner.RestoreBooking(part)
	}
	if changed {
		c.drainArrivals()
		c.state.Layouts = layouts
		c.saveLots()
		c.book.rebook(nil, "the nodes that it needed were removed or changed")
	}
}
