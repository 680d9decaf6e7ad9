package explore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// reservedSeeds is a bit of the seed. With it, some jobs have deadlines, and one more user has reservations and jobs in them.
const reservedSeeds = 1 << 51

const (
	reserver        = "rex"
	reserverAccount = "\n[[account]]\nname = \"line\"\nusers = [\"" + reserver + "\"]\nbooking_node_hours = 100000\n"
)

func (r *run) hasReservations() bool {
	return r.seed&reservedSeeds != 0 && !hasRelays(r.seed) && !hasLongQueues(r.seed) && r.seed&(focusedSeeds|facilitySeeds) == 0
}

// addReservations gives each the shape of one of the trace's jobs.
func addReservations(t *trace.Trace, d dice) *trace.Trace {
	jobs := slices.DeleteFunc(slices.Clone(t.Lines), func(l *trace.Line) bool { return l.Kind() != trace.KindJob || l.Book })
	lines := slices.Clone(t.Lines)
	for _, job := range jobs {
		if d.chance(0.2) {
			job.Deadline = new(job.At + job.Limit + d.scale(0.5, 60))
		}
	}
	for i := range d.between(1, 3) {
		model, at := pick(d, jobs...), pick(d, 0, d.seconds(0, max(1, jobs[len(jobs)-1].At)))
		runtime := min(*model.Runtime, 20)
		limit := runtime + d.scale(1, 30)
		kept := &trace.Line{At: at, User: reserver, Account: "line", Begin: new(at + d.scale(0.1, 60)), For: limit + d.scale(2, 90)}
		if kept.Reserve = fmt.Sprint("v", i+1); d.chance(0.5) {
			kept.Every, kept.Times = kept.For+pick(d, 0, d.scale(1, 90)), uint32(d.between(2, 3))
		}
		for _, p := range model.Pieces {
			kept.Room = append(kept.Room, trace.Piece{Cluster: p.Cluster, Nodes: p.Nodes, CPUs: p.CPUs, Memory: p.Memory, GPUs: p.GPUs, Features: p.Features})
		}
		if lines = append(lines, kept); d.chance(0.2) {
			lines = append(lines, &trace.Line{At: at + d.scale(0.01, 60), User: reserver, Reserving: trace.Reserving{Reserve: kept.Reserve}, Upkeep: trace.Upkeep{Remove: true}})
		}
		for n := range d.between(1, 5) {
			job := &trace.Line{
				At: min(t.Stop, d.seconds(at, *kept.Begin+kept.For-limit)), ID: fmt.Sprintf("%s-%d", kept.Reserve, n+1), User: reserver, Account: "line",
				Reservation: kept.Reserve, Limit: limit, Runtime: &runtime, Pieces: slices.Clone(kept.Room[:d.between(1, len(kept.Room))]),
			}
			for k := range job.Pieces {
				job.Pieces[k].Nodes = pick(d, job.Pieces[k].Nodes, int32(d.between(1, int(job.Pieces[k].Nodes))))
			}
			if lines = append(lines, job, &trace.Line{At: job.At + d.scale(0.01, 25), Status: job.ID}); d.chance(0.1) {
				lines = append(lines, &trace.Line{At: job.At + d.scale(0.001, 25), Cancel: job.ID})
			}
		}
	}
	return inOrder(lines, t.Stop)
}

// reservedUntil returns when the last slot of any line ends.
func reservedUntil(lines []*trace.Line) (end float64) {
	for _, l := range lines {
		if l.Room != nil {
			end = max(end, *l.Begin+l.For+float64(l.Times)*l.Every)
		}
	}
	return end
}

// hadNoTime reports whether a job was refused for its deadline or its reservation, and the record gives cause for that.
func hadNoTime(played *record.Record, submit record.Submit) bool {
	end := max(submit.Replied, *cmp.Or(submit.Begin, &submit.Replied)) + submit.Limit + 1
	if strings.Contains(submit.Error, "prepare_limit") {
		end += submit.LongestStageIn()
	}
	if strings.Contains(submit.Error, "deadline") {
		return submit.Deadline != nil && (end > *submit.Deadline || len(played.Faults) > 0)
	}
	stands := false
	for _, r := range played.Reserves {
		if r.Reserve == submit.Reservation && r.Answer != record.Refused && r.Sent <= submit.Replied {
			stands = !r.Remove && r.Answer == record.OK && r.Replied < *submit.Sent && end < *r.Begin+r.For
		}
	}
	return strings.Contains(submit.Error, "reservation") && !stands
}

// mostIdle bounds what the reservations' idle nodes are charged.
func mostIdle(played *record.Record) (nodeSeconds float64) {
	for _, r := range played.Reserves {
		for _, piece := range r.Room {
			nodeSeconds += float64(piece.Nodes) * float64(max(1, r.Times)) * (r.For + overtime + 3*prologLimit)
		}
	}
	return nodeSeconds
}
