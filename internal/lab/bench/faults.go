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
	"tutti/internal/lab/facility"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/agent"
	"tutti/internal/server/launch"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/folder"
)

// An injector applies node failures and process faults to launched sites.
type injector struct {
	clock
	*stage
	builder  *record.Builder
	progress io.Writer
}

// prepare copies the disks that a rollback will restore.
func (f *injector) prepare(ctx context.Context, lines []*trace.Line) error {
	replicas := map[*facility.Facility][]core.Addr{}
	for _, l := range lines {
		if l.Fault != trace.Rollback {
			continue
		}
		in, groups := f.targets(l)
		for _, group := range groups {
			if own := folder.Replicas(in.Site, group); !slices.Contains(replicas[in], own[0]) {
				replicas[in] = append(replicas[in], own...)
			}
		}
	}
	if len(replicas) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryWait)
	defer cancel()
	return f.each(func(i int, in *facility.Facility) error {
		if replicas[in] == nil {
			return nil
		} else if err := f.sites[i].SaveDisks(replicas[in]...); err != nil {
			return err
		}
		// Copying pauses each replica, which may have cost a group its leader.
		return f.sites[i].AwaitReady(ctx)
	})
}

// targets returns the facility that a fault strikes, and its groups that may be struck, in local terms.
func (f *injector) targets(l *trace.Line) (*facility.Facility, []int) {
	in := f.Of(l.Group(f.config))
	groups := []int{in.Local(l.Group(f.config))}
	if l.Who == trace.WholeCluster && l.Facility(f.config) != nil {
		for _, c := range in.Site.Clusters {
			groups = append(groups, c.Group)
		}
	}
	return in, groups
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

func (f *injector) victims(ctx context.Context, l *trace.Line) (victims []core.Addr, _ error) {
	switch {
	case !l.StrikesProcesses():
		return nil, nil
	case l.Kind() != trace.KindFault:
		return l.Agents(f.config), nil
	}
	// The line's time picks the follower or agent, so a trace repeats its victims.
	pick := rand.New(rand.NewPCG(math.Float64bits(l.At), 0)).Int32()
	in, groups := f.targets(l)
	for _, group := range groups {
		some, err := f.site(in).Select(ctx, group, l.Who, int(pick))
		if err != nil {
			return nil, err
		}
		for _, addr := range some {
			addr.Group = in.Global(group)
			victims = append(victims, addr)
		}
	}
	return victims, nil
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

// everywhere applies a fault at every facility.
func (f *injector) everywhere(apply func(*launch.Site, *facility.Facility) (launch.Undo, error)) (launch.Undo, error) {
	undos := make([]launch.Undo, len(f.All))
	err := f.each(func(i int, in *facility.Facility) (err error) {
		undos[i], err = apply(f.sites[i], in)
		return err
	})
	return func() error { return f.each(func(i int, _ *facility.Facility) error { return undos[i]() }) }, err
}

// onNodes gives each site its own of some nodes.
func (f *injector) onNodes(hosts string, apply func(*launch.Site, ...string) (launch.Undo, error)) (launch.Undo, error) {
	names, err := hostlist.Expand(hosts)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return f.everywhere(func(s *launch.Site, _ *facility.Facility) (launch.Undo, error) {
		var own []string
		for _, c := range s.Config.Clusters {
			for _, node := range c.Nodes {
				if _, named := slices.BinarySearch(names, node.Name); named {
					own = append(own, node.Name)
				}
			}
		}
		return apply(s, own...)
	})
}

func (f *injector) failNodes(l *trace.Line, _ []core.Addr) (launch.Undo, error) {
	if l.Kind() != trace.KindNodeSick {
		return f.onNodes(l.NodeDown, (*launch.Site).FailNodes)
	}
	return f.onNodes(l.NodeSick, func(s *launch.Site, names ...string) (launch.Undo, error) {
		return s.Sicken(agent.Ailment(l.How), names...)
	})
}

// setProlog plays a prolog line.
func (f *injector) setProlog(l *trace.Line) error {
	_, err := f.onNodes(l.Prolog, func(s *launch.Site, names ...string) (launch.Undo, error) {
		return nil, s.SetProlog(agent.TakesOf(l.Takes), agent.TakesOf(l.Epilog), names...)
	})
	f.builder.Prologs(l, f.now())
	return err
}

func (f *injector) strike(l *trace.Line, victims []core.Addr) (launch.Undo, error) {
	kind := cmp.Or(l.Fault, l.How)
	undo, err := f.everywhere(func(s *launch.Site, in *facility.Facility) (launch.Undo, error) {
		var own []core.Addr
		for _, addr := range victims {
			if f.Of(addr.Group) == in {
				addr.Group = in.Local(addr.Group)
				own = append(own, addr)
			}
		}
		return s.Apply(kind, core.DurationOf(l.By), own...)
	})
	dead := f.now()
	var names []string
	for _, victim := range victims {
		if victim.Agent != 0 && trace.Kills(kind) {
			f.builder.AgentKilled(victim.Peer, dead)
		}
		names = append(names, folder.Name(f.config, victim))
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
