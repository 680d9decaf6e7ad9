package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

const crowdedSite = `name = "rig"
[[cluster]]
name = "a"
nodes_per_agent = 2000
[[cluster.nodes]]
names = "a[1-2000]"
cpus = 8
memory = "8G"
`

// A census counts how often the planner has all tenants or victims listed.
type census struct {
	planner.Keeper
	planner.Evictor
	lists, described int
}

func (c *census) Preparing() map[string][]planner.Span {
	c.lists++
	return c.Keeper.Preparing()
}

func (c *census) Staging() []uint64 {
	c.lists++
	return c.Evictor.Staging()
}

func (c *census) VictimsOf(job uint64, now int64) []planner.Victim {
	c.described++
	return c.Evictor.VictimsOf(job, now)
}

func (r *rig) takeCensus() *census {
	c := &census{Keeper: &r.keeper, Evictor: evictor{r.Child}}
	r.planner.ReserveWith(c)
	r.planner.EvictWith(c)
	return c
}

func (r *rig) crowd(size int, change func(i int, part *wire.Part)) (parts []*wire.Part) {
	for i := range size {
		parts = append(parts, r.partOf(core.JobID(core.ParentGroup, uint64(i+1)), "u", 1, time.Minute))
		change(i, parts[i])
	}
	return parts
}

// holdTogether returns how many of some holds are placed, if they come in one batch.
func (r *rig) holdTogether(parts []*wire.Part, start, clearBy int64) (placed int) {
	r.heard = nil
	for _, part := range parts {
		tasks := []*wire.Task{{User: part.User, Limit: part.Limit, Runtime: part.Limit}}
		r.Child.book.Hold(&wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: start, ClearBy: clearBy, Tasks: tasks})
		r.Child.book.Commit(&wire.Commit{Job: part.Job, Attempt: 1, Revision: 1})
		r.Child.book.Commit(&wire.Commit{Job: part.Job, Attempt: 1, Revision: 1, Evict: part.Evicts})
	}
	r.settle()
	for _, m := range r.heard {
		if m.GetHeld().GetOk() {
			placed++
		}
	}
	return placed
}

func (r *rig) reserveNodes(reserved int32) {
	r.tell(&wire.ToChild{Body: &wire.ToChild_Reserve{Reserve: &wire.Reserve{Number: 1, Reservations: []*wire.Reserved{{
		Name: "v", User: "u", Granted: true, Begins: []int64{at(0)}, Length: int64(time.Hour), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: reserved}},
	}}}}})
}

func TestTheHoldsOfABatchShareOneCountOfTheTenants(t *testing.T) {
	const reserved, tenants, others = 200, 256, 100
	r := rigOf(t, crowdedSite)
	r.reserveNodes(reserved)
	counted := r.takeCensus()
	placed := r.holdTogether(r.crowd(tenants+others, func(i int, part *wire.Part) {
		if i < tenants {
			part.Reservation = "v"
		}
	}), at(10), 0)
	if placed != reserved+others || counted.lists > 10 {
		t.Errorf("%d holds were placed, and the tenants were listed %d times", placed, counted.lists)
	}
}

func TestTheUrgentPartsOfABatchShareOneListOfVictims(t *testing.T) {
	const nodes, urgent = 2000, 256
	r := rigOf(t, crowdedSite)
	for i := range nodes {
		job := spec("cy", 1, float64(3600+i), 3600)
		job.Preemptible = true
		r.submit(job)
	}
	r.until(1000)
	counted, parts := r.takeCensus(), r.crowd(urgent, func(_ int, part *wire.Part) { part.Evicts, part.Priority = true, core.UrgentPriority })
	r.heard = nil
	for _, part := range parts {
		r.link.Ask(&wire.Ask{Id: part.Job, Part: part})
	}
	r.settle()
	var quotes []*wire.Quote
	for _, m := range r.heard {
		if m.GetQuote().GetTurn() {
			quotes = append(quotes, m.GetQuote())
		}
	}
	if len(quotes) != urgent {
		t.Fatalf("only %d parts had their turn", len(quotes))
	}
	placed := r.holdTogether(parts, quotes[0].Estimate, quotes[0].ClearBy)
	if placed != urgent || r.state.Emptied != urgent || counted.lists > 10 {
		t.Errorf("%d holds were placed and %d nodes emptied, and the victims were listed %d times", placed, r.state.Emptied, counted.lists)
	}
}

// A slowEnv takes some time for each look at its clock.
type slowEnv struct {
	*coretest.Env
	tick time.Duration
}

func (e *slowEnv) Now() core.Time {
	e.Time = e.Time.Add(e.tick)
	return e.Time
}

// leadIn is like lead, in an environment that wraps the rig's.
func (r *rig) leadIn(env core.SchedulerEnv) {
	r.Child = New(env, r.site, 1)
	r.host.Restart(r.T, r.Child)
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.Connected(parent)
	r.settle()
}

func TestALongBatchRefusesHoldsThatTheNextTakes(t *testing.T) {
	r := rigOf(t, crowdedSite)
	env := &slowEnv{Env: r.host}
	r.leadIn(env)
	r.reserveNodes(1)
	env.tick = time.Millisecond
	parts := r.crowd(200, func(int, *wire.Part) {})
	for batch := 0; len(parts) > 0; batch++ {
		placed := r.holdTogether(parts, at(100), 0)
		if placed == 0 || placed > 50 {
			t.Fatalf("batch %d placed %d of %d holds", batch, placed, len(parts))
		}
		parts = parts[placed:]
	}
}

func TestABatchDoesNotDescribeAgainTheVictimsThatHaveNotChanged(t *testing.T) {
	const victims, batches = 500, 20
	for name, reservation := range map[string]string{"tenants": "v", "urgent parts": ""} {
		t.Run(name, func(t *testing.T) {
			r := rigOf(t, crowdedSite)
			for range victims {
				job := spec("cy", 4, 3600, 3600)
				job.Preemptible = true
				r.submit(job)
			}
			if r.until(10); reservation != "" {
				r.reserveNodes(batches)
			}
			counted, placed := r.takeCensus(), 0
			for _, part := range r.crowd(batches, func(_ int, part *wire.Part) { part.Reservation, part.Evicts = reservation, true }) {
				placed += r.holdTogether([]*wire.Part{part}, at(1000), 0)
			}
			if placed != batches || counted.described > victims {
				t.Errorf("%d holds were placed, and victims were described %d times", placed, counted.described)
			}
		})
	}
}
