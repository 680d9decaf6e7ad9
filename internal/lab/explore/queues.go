package explore

import (
	"fmt"
	"io"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The seeds that follow those with lost machines have days of long and short jobs, and no process
// fault. Only among such limits does a start out of turn delay another by more than a plan's margins.
const (
	queueSeeds = machineSeeds + machineCount
	queueCount = 96
)

func hasLongQueues(seed uint64) bool { return (seed-queueSeeds)%seedCycle < queueCount }

// playsLongQueues is false if such a seed plays a restore or lost machines instead. Days of those would take hours.
func (r *run) playsLongQueues() bool { return hasLongQueues(r.seed) && r.hardStop }

func (r *run) playQueues(seed uint64, log io.Writer) (*record.Record, error) {
	text := "name = \"queues\"\n"
	for _, name := range []string{"ash", "beech", "cedar"}[:r.between(2, 3)] {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\n"+nodeTable, name, name, 1, r.between(4, 12))
	}
	r.hardStop = true
	if err := r.prepare(text, r.drawQueues, log); err != nil {
		return nil, err
	}
	played, err := sim.Play(r.site, r.trace, sim.Options{Seed: seed, Log: log})
	if err != nil {
		return nil, err
	}
	return played, r.checkEnds(played)
}

// timeInTurn returns how long the jobs may take if they run one after another.
func timeInTurn(lines []*trace.Line) (seconds float64) {
	for _, job := range lines {
		if job.Kind() == trace.KindJob {
			seconds += float64(max(1, job.Tasks)) * (job.Limit + 60)
		}
	}
	return seconds
}

// drawQueues stops late enough for the jobs to run one after another.
func (r *run) drawQueues() *trace.Trace {
	var lines []*trace.Line
	span, urgent, coupled := pick(r.dice, 60.0, 600, 7200), pick(r.dice, 0, 0.3, 0.6), pick(r.dice, 0, 0.3, 0.6)
	stop := span + 3600
	for i := range r.between(4, 14) {
		job := &trace.Line{ID: fmt.Sprint("j", i+1), User: pick(r.dice, users...), At: r.seconds(0, span), Limit: r.scale(10, 86400)}
		job.Runtime = new(job.Limit * pick(r.dice, 1, r.seconds(0.01, 1)))
		if r.chance(urgent) {
			job.Priority = int32(r.between(1, 3))
		}
		pieces := 1
		if r.chance(coupled) {
			pieces = r.between(2, len(r.site.Clusters))
		}
		for _, n := range r.Perm(len(r.site.Clusters))[:pieces] {
			size := len(r.site.Clusters[n].Nodes)
			job.Pieces = append(job.Pieces, trace.Piece{Cluster: r.site.Clusters[n].Name, Nodes: int32(pick(r.dice, 1, r.between(1, size), size))})
		}
		lines, stop = append(lines, job), stop+job.Limit+60
	}
	for range pick(r.dice, 0, 0, 1, 3) {
		node := pick(r.dice, pick(r.dice, r.site.Clusters...).Nodes...).Name
		at, length := r.seconds(0, span), pick(r.dice, r.scale(1, 590), r.scale(1, 3000))
		if r.chance(0.5) {
			lines, stop = append(lines, &trace.Line{At: at, NodeDown: node, For: length}), stop+86400
		} else {
			lines = append(lines, &trace.Line{At: at, Upkeep: trace.Upkeep{Drain: node}}, &trace.Line{At: at + length, Upkeep: trace.Upkeep{Resume: node}})
		}
	}
	return inOrder(lines, stop)
}
