package bench

import (
	"cmp"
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
	"tutti/internal/scheduling/agent"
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
	victims, err := f.victims(ctx, l)
	if ctx.Err() != nil {
		return nil //nolint:nilerr // the run ended before the group had a leader to choose by
	}
	if err == nil {
		err = f.inflict(ctx, l, victims)
	}
	if err != nil {
		return fmt.Errorf("the fault at %v s: %w", l.At, err)
	}
	return nil
}

func (f *injector) victims(ctx context.Context, l *trace.Line) ([]core.Addr, error) {
	switch {
	case l.Kind() == trace.KindFault:
		// The line's time picks the follower or agent, so a trace repeats its victims.
		pick := rand.New(rand.NewPCG(math.Float64bits(l.At), 0)).Int32()
		return f.site.Select(ctx, l.Group(f.site.Config), l.Who, int(pick))
	case l.StrikesProcesses():
		return l.Agents(f.site.Config), nil
	}
	return nil, nil
}

func (f *injector) inflict(ctx context.Context, l *trace.Line, victims []core.Addr) error {
	apply := f.failNodes
	if l.StrikesProcesses() {
		apply = f.strike
	}
	from := f.now()
	undo, err := apply(l, victims)
	if err != nil {
		return err
	}
	until := core.Never
	if !l.Forever {
		f.sleepUntil(ctx, from.Add(core.DurationOf(l.For)))
		err = undo()
		until = f.now()
	}
	f.builder.Fault(l, from, until, victims...)
	return err
}

func (f *injector) failNodes(l *trace.Line, _ []core.Addr) (launch.Undo, error) {
	names, err := hostlist.Expand(l.NodeDown + l.NodeSick)
	switch {
	case err != nil:
		return nil, err
	case l.Kind() == trace.KindNodeSick:
		return f.site.Sicken(agent.Ailment(l.How), names...)
	}
	return f.site.FailNodes(names...)
}

// setProlog plays a prolog line.
func (f *injector) setProlog(l *trace.Line) error {
	names, err := hostlist.Expand(l.Prolog)
	if err == nil {
		err = f.site.SetProlog(agent.TakesOf(l.Takes), agent.TakesOf(l.Epilog), names...)
	}
	f.builder.Prologs(l, f.now())
	return err
}

func (f *injector) strike(l *trace.Line, victims []core.Addr) (launch.Undo, error) {
	kind := cmp.Or(l.Fault, l.How)
	undo, err := f.site.Apply(kind, core.DurationOf(l.By), victims...)
	dead := f.now()
	var names []string
	for _, victim := range victims {
		if victim.Agent != 0 && trace.Kills(kind) {
			f.builder.AgentKilled(victim.Peer, dead)
		}
		names = append(names, folder.Name(f.site.Config, victim))
	}
	if len(names) > 3 {
		names = []string{cmp.Or(l.NodeDown, "all of "+l.Target)}
	}
	length := fmt.Sprintf("%.1f s", l.For)
	if l.Forever {
		length = "ever"
	}
	fmt.Fprintf(f.progress, "At %.1f s: %s %s for %s.\n", l.At, kind, strings.Join(names, ", "), length)
	return undo, err
}
