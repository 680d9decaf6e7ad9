package explore

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// bookingSeeds is a bit of the seed. With it, one more user books firm starts.
const bookingSeeds = 4096

const (
	booker = "bea"
	// bookerAccount has an allowance that no seed uses up.
	bookerAccount = "\n[[account]]\nname = \"beam\"\nusers = [\"" + booker + "\"]\nbooking_node_hours = 100000\n"
)

func (r *run) hasBookings() bool {
	return r.seed&bookingSeeds != 0 && !hasRelays(r.seed) && r.seed&focusedSeeds == 0
}

// addBookings gives each booking the shape of one of the trace's jobs, and rivals that would run past its start.
func (r *run) addBookings(t *trace.Trace, d dice) {
	jobs := slices.DeleteFunc(slices.Clone(t.Lines), func(l *trace.Line) bool { return l.Kind() != trace.KindJob })
	like := func(id, user string, at float64) *trace.Line {
		model := pick(d, jobs...)
		line := &trace.Line{At: at, ID: id, User: user, Limit: model.Limit, Runtime: model.Runtime, Exit: model.Exit}
		for _, piece := range model.Pieces {
			piece.Or, piece.MaxNodes, piece.Limit = nil, 0, 0
			line.Pieces = append(line.Pieces, piece)
		}
		return line
	}
	// Starts lie among the jobs' ends, or the faults'.
	arrivals, reach := max(1, jobs[len(jobs)-1].At), t.Stop+2*overtime
	if r.playsLongQueues() {
		reach = t.Stop / 2
	}
	for i := range d.between(1, 3) {
		at := pick(d, d.seconds(0, 1), d.seconds(0, arrivals))
		booking := like(fmt.Sprint("b", i+1), booker, at)
		r.keepAtHome(booking)
		booking.Book, booking.NoRequeue, booking.Begin = true, i == 1, new(at+pick(d, d.scale(0.5, reach), d.seconds(reach/2, reach), d.seconds(reach/2, reach)))
		t.Lines = append(t.Lines, booking, &trace.Line{At: d.seconds(at, t.Stop), Status: booking.ID})
		if d.chance(0.15) {
			t.Lines = append(t.Lines, &trace.Line{At: d.seconds(at, *booking.Begin), Cancel: booking.ID})
		}
		for n := range d.between(0, 3) {
			rival := like(fmt.Sprintf("r%d-%d", i+1, n+1), pick(d, users...), d.seconds(at, min(t.Stop, *booking.Begin)))
			if *rival.Runtime <= rival.Limit {
				rival.Limit = max(rival.Limit, min(*booking.Begin-rival.At+10, 86400))
			}
			rival.Priority = pick[int32](d, 0, 0, 1, 3)
			t.Lines = append(t.Lines, rival)
		}
	}
	if r.playsLongQueues() {
		t.Stop += reach + 12*86400
	}
	*t = *inOrder(t.Lines, t.Stop)
}

// planLongOutages lays outages that last long enough to drop holds. Few others do.
func (r *run) planLongOutages(d dice) {
	for range d.between(0, 2) {
		outage := &trace.Line{
			Fault: pick(d, trace.Kill, trace.Pause, trace.Isolate), For: d.seconds(24, overtime),
			Target: r.site.GroupName(d.IntN(len(r.site.Clusters) + 1)), Who: pick(d, trace.AllReplicas, trace.AllReplicas, trace.WholeCluster),
		}
		r.sim.At(d.seconds(0, r.trace.Stop), func() { r.sim.Inject(outage) })
	}
}

// planForgetting has a booking's cluster change its leader after it has dropped the hold, and before the parent is back.
func (r *run) planForgetting(d dice) {
	i := slices.IndexFunc(r.trace.Lines, func(l *trace.Line) bool { return l.Book && *l.Begin > l.At+45 })
	if i < 0 || !d.chance(0.3) {
		return
	}
	booking := r.trace.Lines[i]
	at := min(d.seconds(booking.At+1, *booking.Begin-44), r.trace.Stop)
	r.sim.At(at, func() {
		r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 34, Target: r.someParent(d), Who: trace.AllReplicas})
	})
	r.sim.At(at+28, func() {
		r.sim.Inject(&trace.Line{Fault: trace.Kill, For: 1, Target: booking.Pieces[0].Cluster, Who: trace.Leader})
	})
}

// fairlyRefused reports whether a booking was refused for a reason that the seed may have given.
func fairlyRefused(played *record.Record, submit record.Submit) bool {
	faulty := slices.ContainsFunc(played.Faults, func(f record.Fault) bool { return f.At <= submit.Replied })
	return submit.Book && (faulty || strings.Contains(submit.Error, "too few nodes"))
}

// playShortBooking takes a node that a booking needs away for long, and brings it back in time. Jobs
// that come meanwhile would run past the booking's start on its other nodes.
func (r *run) playShortBooking(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(2, 4)+bookerAccount, r.drawShortBooking, log); err != nil {
		return nil, err
	}
	played, err := sim.Play(r.site, r.trace, sim.Options{Seed: seed, Log: log})
	if err != nil {
		return nil, err
	}
	return played, r.checkEnds(played)
}

func (r *run) drawShortBooking() *trace.Trace {
	from := r.seconds(1, 600)
	until := from + r.scale(60, 7200)
	booking := &trace.Line{ID: "booked", User: booker, Book: true, Begin: new(until + r.scale(60, 3600)), Limit: 600, Runtime: new(500.0)}
	clusters := r.site.Clusters[:r.between(1, 2)]
	for _, cluster := range clusters {
		booking.Pieces = append(booking.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: int32(len(cluster.Nodes))})
	}
	lines, node := []*trace.Line{booking}, pick(r.dice, pick(r.dice, clusters...).Nodes...).Name
	if r.chance(0.5) {
		lines = append(lines, &trace.Line{At: from, NodeDown: node, For: until - from})
	} else {
		lines = append(lines, &trace.Line{At: from, Upkeep: trace.Upkeep{Drain: node}}, &trace.Line{At: until, Upkeep: trace.Upkeep{Resume: node}})
	}
	for i := range r.between(1, 4) {
		rival := &trace.Line{ID: fmt.Sprint("r", i+1), User: pick(r.dice, users...), At: r.seconds(from, until), Limit: r.scale(600, 20000), Priority: pick[int32](r.dice, 0, 3)}
		for _, n := range r.Perm(2)[:r.between(1, 2)] {
			rival.Pieces = append(rival.Pieces, trace.Piece{Cluster: r.site.Clusters[n].Name, Nodes: 1})
		}
		rival.Runtime, lines = new(rival.Limit), append(lines, rival)
	}
	return inOrder(lines, 200_000)
}
