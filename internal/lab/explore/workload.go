package explore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

var users = []string{"ursula", "umberto", "uma"}

// everyone also has the users who only book, and who only submit urgent jobs.
var everyone = append([]string{booker, reserver, hurrier}, users...)

// nodeTable takes a prefix, and the first and last number.
const nodeTable = "\n[[cluster.nodes]]\nnames = \"%s[%d-%d]\"\ncpus = 8\nmemory = \"8G\"\n"

// drawSite returns a site file with a few clusters of a few nodes.
func (r *run) drawSite() string {
	var text strings.Builder
	fmt.Fprintf(&text, "name = \"small\"\n\n[policy]\nhorizon = %q\n", pick(r.dice, "10s", "1m", "15m"))
	for _, name := range []string{"ash", "beech", "cedar"}[:pick(r.dice, 1, 2, 2, 2, 2, 2, 3, 3)] {
		plain, gpus := r.between(3, 8), pick(r.dice, 0, 0, 2, 3)
		agents := pick(r.dice, 1, 2, 2, 3)
		fmt.Fprintf(&text, "\n[[cluster]]\nname = %q\nnodes_per_agent = %d\n", name, (plain+gpus+agents-1)/agents)
		fmt.Fprintf(&text, nodeTable, name, 1, plain)
		if gpus > 0 {
			fmt.Fprintf(&text, nodeTable+"gpus = 1\n", name, plain+1, plain+gpus)
		}
	}
	return text.String()
}

// drawTrace returns jobs, cancels and queries that keep the site busy.
func (r *run) drawTrace() *trace.Trace {
	t := &trace.Trace{Stop: r.seconds(15, 45)}
	add := func(line *trace.Line) { t.Lines = append(t.Lines, line) }
	jobs := r.between(6, 16)
	r.longJobs, r.laterJobs = pick(r.dice, 0, 0.05, 0.2), 0.1
	if r.besiegesGate() {
		jobs, r.longJobs, r.laterJobs = r.between(3, 6), 0.8, 0.5
	}
	cancels, priorities := pick(r.dice, 0, 0.1, 0.3), pick(r.dice, 0, 0, 0.2)
	for i := range jobs {
		job := r.drawJob(fmt.Sprint("j", i+1), t.Stop)
		if r.chance(priorities) {
			job.Priority = int32(r.between(1, 2))
		}
		add(job)
		later := func() float64 { return max(job.At, 0) + r.scale(0.001, 25) }
		if r.chance(cancels) {
			add(&trace.Line{At: later(), Cancel: job.ID})
		}
		for range r.between(0, 4) {
			add(&trace.Line{At: later(), Status: job.ID})
		}
	}
	add(&trace.Line{At: r.seconds(0, t.Stop), Queue: pick(r.dice, users...)})
	return inOrder(t.Lines, t.Stop)
}

// inOrder makes a trace of the lines that come before stop.
func inOrder(lines []*trace.Line, stop float64) *trace.Trace {
	lines = slices.DeleteFunc(lines, func(line *trace.Line) bool { return line.At >= stop })
	slices.SortStableFunc(lines, func(a, b *trace.Line) int { return cmp.Compare(a.At, b.At) })
	return &trace.Trace{Lines: lines, Stop: stop}
}

func (r *run) drawJob(id string, stop float64) *trace.Line {
	job := &trace.Line{ID: id, User: pick(r.dice, users...), At: r.seconds(0, 0.8*stop), Limit: r.seconds(2, 15)}
	if r.chance(0.15) {
		job.At = -1
	}
	runtime := job.Limit * pick(r.dice, r.scale(0.01, 1), r.seconds(0.1, 1), r.seconds(0.5, 1.2))
	switch {
	case r.chance(r.longJobs):
		// It outlives its first lease, and perhaps its second.
		job.Limit = r.seconds(60, 90)
		runtime = r.seconds(21, 70)
	case r.chance(0.25):
		// It ends far ahead of its limit, so that holds behind it move.
		job.Limit = r.seconds(25, 90)
	}
	job.Runtime = &runtime
	if r.chance(0.1) {
		job.Exit = 1
	}
	if r.chance(r.laterJobs) {
		job.Begin = new(max(job.At, 0) + r.seconds(1, 15))
	}
	pieces := pick(r.dice, 1, 1, 1, 2, 2, 2, 2, 3)
	job.FixedStart = pieces > 1 && r.chance(0.05)
	first := r.IntN(len(r.site.Clusters))
	for i := range pieces {
		// Pieces that share a cluster must fit on it together.
		cluster := r.site.Clusters[(first+i)%len(r.site.Clusters)]
		job.Pieces = append(job.Pieces, r.drawPiece(cluster, (pieces-1)/len(r.site.Clusters)+1))
	}
	return job
}

// drawPiece returns a piece that takes at most one of so many parts of a cluster.
func (r *run) drawPiece(cluster *site.Cluster, parts int) trace.Piece {
	piece, most := trace.Piece{Cluster: cluster.Name}, len(cluster.Nodes)/parts
	if cluster.HasSlices() {
		piece.CPUs = 1
	}
	if scarce := cluster.Classes[len(cluster.Classes)-1]; scarce.GPUs > 0 && scarce.Count >= parts && r.chance(0.25) {
		piece.GPUs, most = 1, scarce.Count/parts
	}
	piece.Nodes = int32(min(r.between(1, most), r.between(1, most+2)))
	return piece
}
