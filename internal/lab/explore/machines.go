package explore

import (
	"fmt"
	"io"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// Of each seedCycle seeds, those from machineSeeds on lose whole machines, over the tens of
// minutes that a node timeout and a fence take. They are slow, and so are few.
const (
	seedCycle    = 1024
	machineSeeds = 640
	machineCount = 32
	fenceSeeds   = machineSeeds + 24
)

func losesMachines(seed uint64) bool { return (seed-machineSeeds)%seedCycle < machineCount }

// spareNodes is how many of each cluster's nodes may never return.
const spareNodes = 2

func (r *run) playMachines(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawMachines(), r.drawFailures, log); err != nil {
		return nil, err
	}
	return r.play(sim.Options{Seed: seed, Full: true, Log: log, Firewall: seed%2 == 1}, func() {
		if seed%seedCycle >= fenceSeeds {
			r.planFence()
		}
		r.planGivingUp()
	})
}

// planGivingUp has owners cancel, long after the faults, the bookings and no_requeue jobs that were started on a machine which never returns.
func (r *run) planGivingUp() {
	stranded := map[string]bool{}
	r.sim.Watch(func(seen sim.Sighting) bool {
		if start := seen.Message.GetToAgent().GetStart(); start != nil && slices.Contains(r.goneForGood(seen.To.Group), r.nodesOf(seen.To.Group, seen.To.Agent)[0]) {
			stranded[start.Task.GetName()] = true
		}
		return false
	})
	r.sim.At(r.trace.Stop+overtime+rerunTime, func() {
		for _, job := range r.trace.Lines {
			if (job.NoRequeue || job.Book) && stranded[job.ID] {
				r.sim.Send(&trace.Line{At: r.sim.Now(), Cancel: job.ID})
			}
		}
	})
}

// planFence adds a job that outlives its machine's fence. Chance alone too seldom does.
func (r *run) planFence() {
	job := &trace.Line{ID: "fenced", User: users[0], Priority: 1, Limit: 4 * 3600, Runtime: new(1300.0)}
	for _, cluster := range r.site.Clusters[:r.between(1, 2)] {
		job.Pieces = append(job.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: 1})
	}
	r.extra, r.trace.Stop = append(r.extra, job), max(r.trace.Stop, 1200)
	r.sim.At(0, func() { r.sim.Send(job) })
	silence := &trace.Line{How: pick(r.dice, trace.Isolate, trace.Isolate, trace.Pause), For: r.seconds(750, 950)}
	age := r.seconds(30, 200)
	r.sim.Watch(func(seen sim.Sighting) bool {
		if silence.NodeDown == "" && seen.Message.GetToAgent().GetStart().GetTask().GetName() == job.ID {
			silence.NodeDown = r.nodesOf(seen.To.Group, seen.To.Agent)[0]
			r.sim.At(r.sim.Now()+age, func() { r.sim.Inject(silence) })
		}
		return false
	})
}

// drawMachines returns a site file with an agent for each node.
func (r *run) drawMachines() string {
	text := fmt.Sprintf("name = \"machines\"\n\n[policy]\nnode_timeout = %q\n", pick(r.dice, "2m", "2m", "2m", "30s"))
	for _, name := range []string{"ash", "beech"} {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\nnodes_per_agent = 1\n"+nodeTable, name, name, 1, spareNodes+r.between(1, 4))
	}
	return text
}

// drawFailures returns a few jobs, of seconds or of many minutes, and the silences that meet them.
func (r *run) drawFailures() *trace.Trace {
	var lines []*trace.Line
	for i := range r.between(1, 4) {
		job := &trace.Line{ID: fmt.Sprint("j", i+1), User: pick(r.dice, users...), At: pick(r.dice, 0, r.seconds(0, 300)), NoRequeue: r.chance(0.1)}
		job.Runtime = new(pick(r.dice, r.seconds(1, 20), r.seconds(200, 500), r.seconds(200, 500), r.seconds(900, 1400)))
		job.Limit = pick(r.dice, *job.Runtime+10, 4*3600)
		first := r.IntN(2)
		for piece := range pick(r.dice, 1, 2, 2) {
			cluster := r.site.Clusters[(first+piece)%2]
			job.Pieces = append(job.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: int32(r.between(1, len(cluster.Nodes)-spareNodes*max(1, cluster.Classes[0].Slices)))})
		}
		lines = append(lines, job)
	}
	jobs, stop := slices.Clone(lines), 0.0
	for i := range r.between(1, 3) {
		failure := r.drawFailure(pick(r.dice, jobs...), i < spareNodes)
		lines, stop = append(lines, failure), max(stop, failure.At+failure.For+10)
		for _, job := range jobs {
			for _, after := range []float64{r.seconds(5, 8), r.scale(1, 1000), failure.For + r.scale(0.01, 5)} {
				lines = append(lines, &trace.Line{At: max(job.At, failure.At+after), Status: job.ID})
			}
			if r.chance(0.05) {
				lines = append(lines, &trace.Line{At: max(job.At, failure.At+r.scale(1, 800)), Cancel: job.ID})
			}
		}
	}
	return inOrder(lines, max(stop, 1001))
}

// drawFailure strikes near a job's start, or once its leases have grown.
func (r *run) drawFailure(job *trace.Line, mayLast bool) *trace.Line {
	cluster := r.site.Cluster(pick(r.dice, job.Pieces...).Cluster)
	line := &trace.Line{
		At:  max(0, job.At+pick(r.dice, r.seconds(-1, 3), r.seconds(0, 180), r.seconds(180, 300), r.seconds(180, 300))),
		For: pick(r.dice, r.seconds(3, 25), r.seconds(25, 115), r.seconds(125, 600), r.seconds(700, 1200)),
	}
	if r.chance(0.25) {
		line.Fault, line.Target = pick(r.dice, trace.Kill, trace.Pause, trace.Isolate), pick(r.dice, trace.Parent, cluster.Name, cluster.Name)
		line.Who, line.For = pick(r.dice, trace.Leader, trace.AllReplicas), min(line.For, 590)
		return line
	}
	line.NodeDown = cluster.Nodes[min(r.IntN(len(cluster.Nodes)), r.IntN(len(cluster.Nodes)))].Name
	line.How = pick(r.dice, trace.Die, trace.Die, trace.Isolate, trace.Isolate, trace.Pause)
	if line.How == trace.Die && mayLast && r.chance(0.5) {
		line.For, line.Forever = 0, true
	}
	return line
}

func (r *run) losesOneForGood() bool {
	return slices.ContainsFunc(r.trace.Lines, func(line *trace.Line) bool { return line.Forever })
}

// hostsOneThatIsGone reports whether a group is the parent of a cluster that loses a machine for good.
func (r *run) hostsOneThatIsGone(group int) bool {
	return r.hasFacilities() && slices.ContainsFunc(r.trace.Lines, func(line *trace.Line) bool {
		return line.Forever && r.site.FacilityOf(line.Agents(r.site)[0].Group).Group == group
	})
}

// goneForGood lists those of a group's nodes that never return.
func (r *run) goneForGood(group int) (nodes []string) {
	for _, line := range r.trace.Lines {
		if line.Forever && line.Agents(r.site)[0].Group == group && !slices.Contains(nodes, line.NodeDown) {
			nodes = append(nodes, r.nodesOf(group, line.Agents(r.site)[0].Agent)...)
		}
	}
	return nodes
}

// strikes reports whether a fault may have struck the agent of any of a run's nodes.
func strikes(f record.Fault, run record.Run) bool {
	struck := expand(f.Nodes)
	return slices.ContainsFunc(expand(run.Nodes), func(node string) bool { return slices.Contains(struck, node) })
}

func expand(list string) []string {
	names, _ := hostlist.Expand(list) // the record's lists are well formed
	return names
}
