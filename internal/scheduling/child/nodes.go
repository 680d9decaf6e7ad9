package child

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// heardFromNodes refuses a question whose answer would show nodes as down only
// because this leader is new.
func (c *Child) heardFromNodes() error {
	if !c.fleet.Settled() {
		return connect.Errorf(connect.CodeUnavailable, "%s is still hearing from its nodes", c.cluster.Name)
	}
	return nil
}

func (c *Child) serveNodes(call *core.Call) error {
	if err := c.heardFromNodes(); err != nil && c.env.Now() < c.estimator.patienceEnds {
		return err
	}
	states := make([]fleet.NodeState, len(c.cluster.Nodes))
	var starting, unheard []string
	for i := range states {
		states[i] = c.fleet.State(i)
		if run := c.fleet.RunOn(int32(i)); run != nil && run.Status.GetStarted() == 0 {
			starting = append(starting, c.cluster.Nodes[i].Name)
		}
		if c.cluster.Nodes[i].Removed && c.fleet.OwesWord(i) {
			unheard = append(unheard, c.cluster.Nodes[i].Name)
		}
	}
	whole, cluster, windows, kept, now := c.site, c.cluster, c.windows, c.fleet.KeptDrains(), c.env.Now()
	c.env.ReplyLater(call, func() proto.Message {
		response := describeNodes(cluster, states, windows, now)
		response.Starting, response.RemovedUnheard, response.RemovedDrains = hostlist.Compress(starting), hostlist.Compress(unheard), kept
		response.MovedFrom = movedFrom(whole, cluster)
		for _, set := range slices.Concat(response.Sets, kept) {
			if !call.Admin { // A program's output may be about another user's job.
				set.Reason = jobspec.WithoutProgramsWords(set.Reason)
			}
		}
		return response
	})
	return nil
}

// movedFrom lists, for each other cluster, those of a cluster's nodes that it has removed.
func movedFrom(s *site.Site, cluster *site.Cluster) map[string]string {
	lists := map[string]string{}
	for _, other := range s.Clusters {
		removed := map[string]bool{}
		for _, n := range other.Nodes {
			if n.Removed {
				removed[n.Name] = true
			}
		}
		var names []string
		for _, n := range cluster.Nodes {
			if !n.Removed && removed[n.Name] {
				names = append(names, n.Name)
			}
		}
		if names != nil {
			lists[other.Name] = hostlist.Compress(names)
		}
	}
	return lists
}

func describeNodes(cluster *site.Cluster, states []fleet.NodeState, windows []window, now core.Time) *tuttiv1.NodesResponse {
	response, closedBy := &tuttiv1.NodesResponse{}, make([]string, len(states))
	for _, w := range windows {
		response.Windows = append(response.Windows, w.Window)
		if w.From <= now.Seconds() && int64(now) < w.until() {
			for _, node := range w.nodes {
				closedBy[node] = w.Name
			}
		}
	}
	type likeness struct {
		fleet.NodeState
		class  int
		window string
	}
	var sets []likeness
	names := map[likeness][]string{}
	var removed, removedBusy []string
	for i, node := range cluster.Nodes {
		if node.Removed {
			removed = append(removed, node.Name)
			if states[i].Busy {
				removedBusy = append(removedBusy, node.Name)
			}
			continue
		}
		set := likeness{states[i], node.Class, closedBy[i]}
		if names[set] == nil {
			sets = append(sets, set)
		}
		names[set] = append(names[set], node.Name)
	}
	response.Removed, response.RemovedBusy = hostlist.Compress(removed), hostlist.Compress(removedBusy)
	for _, set := range sets {
		response.Sets = append(response.Sets, &tuttiv1.NodeSet{
			Names: hostlist.Compress(names[set]), Count: int32(len(names[set])),
			Attributes: cluster.Classes[set.class].Attributes(),
			Busy:       set.Busy, Down: set.Down, Unknown: set.Unknown, Drained: set.Drained != "", Reason: set.Drained, Window: set.window,
		})
	}
	return response
}

// asAdmin makes a change that only an admin may. Its errors are the caller's mistakes.
func (c *Child) asAdmin(call *core.Call, key string, change func() error) error {
	if !call.Admin {
		return connect.NewError(connect.CodePermissionDenied, "only an admin may drain nodes or book maintenance")
	}
	err := jobspec.ChangeOnce(c.env, call, key, change)
	if _, coded := errors.AsType[*connect.Error](err); err != nil && !coded {
		err = connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return err
}

func (c *Child) answerDrain(call *core.Call, request *tuttiv1.DrainRequest) error {
	err := c.asAdmin(call, request.Key, func() error { return c.drain(request, call.User) })
	if err != nil {
		return err
	}
	var closed []int32
	if !request.Resume && !request.Dead {
		closed, _ = c.fleet.Find(request.Nodes) // The drain has found them.
		// A repeat may come after a resume.
		closed = slices.DeleteFunc(closed, func(node int32) bool { return c.fleet.State(int(node)).Drained == "" })
	}
	c.acknowledgeClosing(call, closed, 0, &tuttiv1.DrainResponse{})
	return nil
}

func (c *Child) drain(request *tuttiv1.DrainRequest, by string) error {
	if err := jobspec.CheckDrain(request); err != nil {
		return err
	}
	nodes, err := c.fleet.Find(request.Nodes)
	reason := "drained by " + by
	if err == nil && request.Dead {
		reason, err = "declared dead by "+by, c.declareDead(nodes)
	}
	switch {
	case err != nil:
	case request.Resume:
		if going := c.fleet.BeingSwitchedOff(nodes); going != "" {
			return connect.Errorf(connect.CodeFailedPrecondition, "power_off may still be running for %s, and would kill any new job: try again once it has ended", going)
		}
		c.fleet.Drain(nodes, "")
	default:
		if fleet.IsUnfit(request.Reason) && !request.Carried {
			reason += ": " + request.Reason // Those words alone would end it.
		} else {
			reason = cmp.Or(request.Reason, reason)
		}
		c.fleet.Drain(nodes, reason)
		c.countCapacity()
		c.book.rebook(nil, "the nodes that it needed were drained")
	}
	return err
}

func (c *Child) serveMaintain(call *core.Call, request *tuttiv1.MaintainRequest) error {
	if err := c.asAdmin(call, request.Key, func() error { return c.maintain(request) }); err != nil {
		return err
	}
	if request.Remove {
		c.env.Reply(call, &tuttiv1.MaintainResponse{}, nil)
		return nil
	}
	// A repeat may come after the window's end or its removal.
	w, _ := c.newWindow(request.Window) // Booking it has found the nodes.
	var closed []int32
	if c.windowNamed(w.Name) >= 0 {
		closed = w.nodes
	}
	c.acknowledgeClosing(call, closed, core.Time(w.from()), &tuttiv1.MaintainResponse{Overlapping: c.overlapping(w)})
	return nil
}

func (c *Child) maintain(request *tuttiv1.MaintainRequest) error {
	if request.Remove {
		c.dropWindows(func(w window) bool { return w.Name == request.Window.GetName() })
		return nil
	}
	if err := jobspec.CheckWindow(request.Window); err != nil {
		return err
	}
	w, err := c.newWindow(request.Window)
	if err != nil {
		return err
	}
	return c.bookWindow(w)
}

func (c *Child) bookWindow(w window) error {
	switch i := c.windowNamed(w.Name); {
	case i >= 0 && proto.Equal(c.windows[i].Window, w.Window):
		return nil
	case i >= 0:
		return connect.Errorf(connect.CodeAlreadyExists, "%s has another window named %q: remove it, or choose a new name", c.cluster.Name, w.Name)
	case w.until() <= int64(c.env.Now()):
		return errors.New("the window has already ended")
	case len(c.windows) == maxWindows:
		return connect.Errorf(connect.CodeFailedPrecondition, "%s has %d windows, which is the limit", c.cluster.Name, maxWindows)
	}
	cal := c.calendarOf(append(slices.Clone(c.windows), w))
	if limit := len(c.cluster.Classes) + maxSplits; cal.count() > limit {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the windows of %s would cut its nodes into %d sets, and the limit is %d: book fewer that partly overlap", c.cluster.Name, cal.count(), limit)
	}
	c.env.Put(w.key(), w.Window)
	c.book.rebook(c.adopt(cal), fmt.Sprintf("the maintenance window %q took its nodes", w.Name))
	c.fleet.DropRecruitsOn(w.nodes, func(run *fleet.Run) bool { return c.reaches(run, w) })
	return nil
}

// overlapping returns the jobs that have a window's nodes and may keep them into it.
// An armed workflow counts as running: its partners may already have been told to go.
// So does a job that is being stopped, which has its grace, or may be out of reach.
func (c *Child) overlapping(w window) []uint64 {
	var jobs []uint64
	for _, node := range w.nodes {
		if run := c.fleet.RunOn(node); run != nil && c.reaches(run, w) {
			jobs = append(jobs, run.ID.Job)
		}
	}
	slices.Sort(jobs)
	return slices.Compact(jobs)
}

// reaches reports whether a run may have its nodes at some time in a window.
func (c *Child) reaches(run *fleet.Run, w window) bool {
	o := c.occupancy.runs[run.ID]
	return o != nil && run.Status.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED && int64(run.Start()) < w.until() && int64(o.until) > w.from()
}

// drainArrivals applies the drains that nodes have brought from other clusters since the last leader.
func (c *Child) drainArrivals() {
	for _, drain := range c.cluster.Drains {
		if nodes, err := c.fleet.Find(drain.Nodes); err == nil && drain.Layouts > int(c.state.Layouts) {
			if drain.Reason == "" {
				c.fleet.SpreadDrains(nodes)
			} else {
				c.fleet.Drain(nodes, drain.Reason)
			}
			c.countCapacity()
		}
	}
}
