package step

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

var (
	errNodeLost     = errors.New("the job has lost this node")
	errNodesChanged = errors.New("the job's nodes changed while the step waited for its turn")
)

// OnPresentNodes calls run, which joins the job and runs a step, afresh whenever the nodes change before the step's turn.
func (j *Job) OnPresentNodes(run func() (int, error)) (int, error) {
	for {
		if code, err := run(); !errors.Is(err, errNodesChanged) {
			return code, err
		}
		j.own.allocator.Close()
	}
}

// Watch gives see the layout of this process's job, and then each later one, until it returns false or ctx ends.
func Watch(ctx context.Context, see func(*wire.Layout) bool) error {
	conn, _, err := dialOwn()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	link := NewLink(conn, conn)
	for first := true; ; first = false {
		layout := &wire.Layout{}
		switch err := link.Receive(layout); {
		case err != nil:
			return fmt.Errorf("the job is ending: %w", err)
		case layout.Order == nil:
			return errors.New(layout.Refusal)
		case !see(layout):
			return nil
		case first:
			link.Send(&wire.Claim{Watch: true})
		}
	}
}

// JoinFor is Join for a step. If the piece awaits the replacement of a node, the step does too,
// unless it says which nodes it wants, or how many, and those are there.
func (j *Job) JoinFor(shape *Shape) (*Group, error) {
	for {
		own, err := j.Join()
		if err != nil || own.layout.Roster.Missing == 0 || !own.tooFewFor(*shape) {
			return own, err
		}
		own.allocator.Close()
		hint := time.AfterFunc(time.Second, func() { j.Warn("waiting for a lost node to be replaced") })
		err = Watch(context.Background(), func(layout *wire.Layout) bool { return layout.Roster.Missing > 0 })
		if hint.Stop(); err != nil {
			return nil, err
		}
	}
}

// tooFewFor reports whether a step would use a node beside those that the group has now.
func (g *Group) tooFewFor(s Shape) bool {
	s.Include, s.Exclude = g.asNamed(s.Include), g.asNamed(s.Exclude)
	candidates, included, err := s.candidates(g.names)
	wanted := cmp.Or(s.MaxNodes, included)
	return err == nil && (wanted == 0 || wanted > len(candidates))
}

// followRoster has the step fail for a node that its piece goes on without, since no stop of the job
// is then to come. It returns a function that ends this.
func (d *driver) followRoster() func() {
	if d.own == nil || !jobspec.Outlives(d.own.layout.Order.Task.OnNodeLoss) {
		return func() {}
	}
	ctx, stop := context.WithCancel(context.Background())
	shrunk, shrink := context.WithCancel(context.Background())
	d.shrunk = shrunk
	remote := slices.DeleteFunc(slices.Clone(d.taskSets), func(f *taskSet) bool { return f.group != d.own || len(f.way) == 0 })
	go Watch(ctx, func(layout *wire.Layout) bool { //nolint:errcheck // If the job is ending, so is the step.
		keys := map[string]bool{}
		for _, endpoint := range layout.Roster.Endpoints {
			keys[endpoint.Key] = true
		}
		remote = slices.DeleteFunc(remote, func(f *taskSet) bool {
			if keys[f.way[0].Key] {
				return false
			}
			close(f.dropped)
			shrink()
			return true
		})
		return true
	})
	return func() {
		stop()
		shrink()
	}
}

// hangUpIfDropped ends the wait for tasks on a node that has left the job.
func (s *taskSet) hangUpIfDropped() {
	select {
	case <-s.dropped:
		_ = s.close() // The node may never hear of it.
	case <-s.ended:
	}
}

// explain says more of an error on the way to the task set's node.
func (s *taskSet) explain(err error) error {
	select {
	case <-s.dropped:
		if err != nil {
			return errNodeLost
		}
	default:
	}
	return s.group.explain(err, s.way)
}
