package explore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// Seeds with this bit lose whole machines on clusters that have a power_off program. That is needed only where no arbiter can be asked.
const powerSeeds = 1 << 37

// A switching is one run of that program.
type switching struct {
	sim.Switching
	node string
	at   float64
}

func (r *run) playPower(seed uint64, log io.Writer) (*record.Record, error) {
	const key = "nodes_per_agent = 1\n"
	if err := r.prepare(strings.ReplaceAll(r.drawMachines(), key, key+"power_off = \"/off\"\n"), r.drawSilences, log); err != nil {
		return nil, err
	}
	var runs []switching
	draw := func(node string) sim.Switching {
		how := sim.Switching{Takes: time.Duration(r.scale(0.01, 59) * 1e9), Works: r.chance(0.6), Confirms: r.chance(0.8)}
		runs = append(runs, switching{how, node, r.sim.Now()})
		if r.chance(0.3) {
			cluster := strings.TrimRight(node, "0123456789")
			upset := &trace.Line{Fault: pick(r.dice, trace.Kill, trace.Pause, trace.Isolate), Target: cluster, Who: trace.Leader, For: r.seconds(1, 30)}
			r.sim.At(r.sim.Now()+pick(r.dice, 0, r.seconds(0, how.Takes.Seconds()), how.Takes.Seconds()+r.scale(0.001, 1)), func() { r.sim.Inject(upset) })
		}
		return how
	}
	r.keptUp = true // An admin resumes the nodes that are still out.
	played, err := r.play(sim.Options{Seed: seed, Full: true, Log: log, Switching: draw, Firewall: seed%8 != 7}, r.planGivingUp)
	for i := 0; played != nil && i < len(runs); i++ {
		err = errors.Join(err, r.checkSwitching(played, runs[i]))
	}
	return played, err
}

// drawSilences is drawFailures with longer jobs. Now and then most of a cluster is cut off at once.
func (r *run) drawSilences() *trace.Trace {
	t := r.drawFailures()
	for _, line := range t.Lines {
		if line.Kind() == trace.KindJob && r.chance(0.7) {
			line.Runtime, line.Limit = new(r.seconds(600, 1400)), 4*3600
		}
	}
	if cluster := pick(r.dice, r.site.Clusters...); r.chance(0.25) {
		most := fmt.Sprintf("%s[1-%d]", cluster.Name, len(cluster.Agents)/2+1)
		most = r.site.Sliced().Resolve(most)
		return inOrder(append(t.Lines, &trace.Line{At: r.seconds(0, 300), NodeDown: most, How: trace.Isolate, For: r.seconds(130, 600)}), t.Stop)
	}
	return t
}

// checkSwitching demands that a machine had long been silent, that most of its cluster was not, and that no job was on it which may not run again.
func (r *run) checkSwitching(played *record.Record, s switching) error {
	// A session ends a little after its fault begins, and a new one may take some seconds.
	const lag = 5
	silentAt := func(node string, from, until float64) bool {
		return slices.ContainsFunc(played.Faults, func(f record.Fault) bool {
			return f.At <= from && until <= f.At+f.For && slices.Contains(hostlist.WithSlices.Machines(expand(f.Nodes)), node)
		})
	}
	if !silentAt(s.node, s.at, s.at-lag) {
		return fmt.Errorf("%s was switched off at %.1f s, though it was in reach", s.node, s.at)
	}
	cluster := r.site.Cluster(strings.TrimRight(s.node, "0123456789"))
	nodes, silent := cluster.Agents, 0
	for _, n := range nodes {
		if silentAt(hostlist.WithSlices.Machine(cluster.Nodes[n.Nodes[0]].Name), s.at-lag, s.at) {
			silent++
		}
	}
	if 2*silent > len(nodes) {
		return fmt.Errorf("%s was switched off at %.1f s, by a leader that heard only %d of %d machines", s.node, s.at, len(nodes)-silent, len(nodes))
	}
	for _, run := range played.Runs {
		once := slices.ContainsFunc(played.Submits, func(job record.Submit) bool { return job.ID == run.ID && job.NoRequeue })
		if once && slices.Contains(hostlist.WithSlices.Machines(expand(run.Nodes)), s.node) && run.Start < s.at && (run.End == nil || *run.End > s.at) {
			return fmt.Errorf("%s was switched off at %.1f s, under %s, which may not be requeued", s.node, s.at, run.ID)
		}
	}
	return nil
}
