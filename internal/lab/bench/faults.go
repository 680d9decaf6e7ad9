package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/folder"
)

// An injector applies node failures and process faults to a launched site.
type injector struct {
	clock
	site     *launch.Site
	builder  *record.Builder
	progress io.Writer
}

// prepare copies the disks that a rollback will restore.
func (f *injector) prepare(ctx context.Context, lines []*trace.Line) error {
	var replicas []core.Addr
	for _, l := range lines {
		if l.Fault != trace.Rollback {
			continue
		}
		if group := folder.Replicas(f.site.Config, l.Group(f.site.Config)); !slices.Contains(replicas, group[0]) {
			replicas = append(replicas, group...)
		}
	}
	if replicas == nil {
		return nil
	}
	if err := f.site.SaveDisks(replicas...); err != nil {
		return err
	}
	// Copying pauses each replica, which may have cost a group its leader.
	ctx, cancel := context.WithTimeout(ctx, recoveryWait)
	defer cancel()
	return f.site.AwaitReady(ctx)
}

// inject applies a line, and undoes it when its time is up or ctx ends.
func (f *injector) inject(ctx context.Context, l *trace.Line) error {
	apply := f.failNodes
	if l.Kind() == trace.KindFault {
		apply = f.strike
	}
	from, undo, err := apply(ctx, l)
	if err == nil && undo != nil {
		f.sleepUntil(ctx, from.Add(core.DurationOf(l.For)))
		err = undo()
		f.builder.Fault(l, from, f.now())
	}
	if err != nil {
		return fmt.Errorf("the fault at %v s: %w", l.At, err)
	}
	return nil
}

func (f *injector) failNodes(_ context.Context, l *trace.Line) (core.Time, launch.Undo, error) {
	names, err := hostlist.Expand(l.NodeDown)
	if err != nil {
		return 0, nil, err
	}
	from := f.now()
	undo, err := f.site.FailNodes(names...)
	return from, undo, err
}

// strike gives no Undo if the run ended before the group had a leader to choose by.
func (f *injector) strike(ctx context.Context, l *trace.Line) (core.Time, launch.Undo, error) {
	// The line's time picks the follower or agent, so a trace repeats its victims.
	pick := rand.New(rand.NewPCG(math.Float64bits(l.At), 0)).Int32()
	victims, err := f.site.Select(ctx, l.Group(f.site.Config), l.Who, int(pick))
	if ctx.Err() != nil {
		return 0, nil, nil //nolint:nilerr // the run is over, so the fault is not due
	} else if err != nil {
		return 0, nil, err
	}
	from := f.now()
	undo, err := f.site.Apply(l.Fault, core.DurationOf(l.By), victims...)
	dead := f.now()
	var names []string
	for _, victim := range victims {
		if victim.Agent != 0 && trace.Kills(l.Fault) {
			f.builder.AgentKilled(victim.Peer, dead)
		}
		names = append(names, folder.Name(f.site.Config, victim))
	}
	if len(names) > 3 {
		names = []string{"all of " + l.Target}
	}
	fmt.Fprintf(f.progress, "At %.1f s: %s %s for %.1f s.\n", l.At, l.Fault, strings.Join(names, ", "), l.For)
	return from, undo, err
}
