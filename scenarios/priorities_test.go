package scenarios

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A stay is some nodes of a cluster, in seconds of site time.
type stay struct {
	cluster     string
	nodes       int32
	from, until float64
}

// A diary is a plan that owes nothing to the schedulers' own. All nodes are alike.
type diary struct {
	size  int32
	stays []stay
}

// staysOf returns what a job takes if it starts at a time. A workflow is armed 2 s before, and may start 5 s late.
func staysOf(spec *tuttiv1.JobSpec, start float64) (stays []stay) {
	from, until := start, start+spec.Limit+5
	if len(spec.Pieces) > 1 {
		from, until = from-2, until+5
	}
	for _, piece := range spec.Pieces {
		stays = append(stays, stay{piece.Cluster, piece.Nodes, from, until})
	}
	return stays
}

// fits allows for the fraction of a second by which shown times differ from planned ones.
func (d *diary) fits(spec *tuttiv1.JobSpec, start float64) bool {
	for _, want := range staysOf(spec, start) {
		for _, change := range append(slices.Clip(d.stays), want) {
			at, taken := max(change.from, want.from)+0.2, want.nodes
			for _, other := range d.stays {
				if other.cluster == want.cluster && other.from <= at && at < other.until {
					taken += other.nodes
				}
			}
			if at < want.until && taken > d.size {
				return false
			}
		}
	}
	return true
}

func (d *diary) earliest(spec *tuttiv1.JobSpec, now float64) float64 {
	first := max(now, spec.Begin)
	starts := []float64{first}
	for _, s := range d.stays {
		starts = append(starts, max(first, s.until-staysOf(spec, 0)[0].from))
	}
	slices.Sort(starts)
	return starts[slices.IndexFunc(starts, func(at float64) bool { return d.fits(spec, at) })]
}

// A ranking follows jobs that all have different priorities, so that nothing else decides their order.
type ranking struct {
	*stage
	size int32
	ids  []uint64
	// last is what each job was at the last check.
	last map[uint64]*tuttiv1.Job
}

func (r *ranking) look(id uint64) *tuttiv1.Job {
	return ask[*tuttiv1.GetResponse](r.stage, groups[core.GroupOf(id)], &tuttiv1.GetRequest{Id: id}).Job
}

func displacements(job *tuttiv1.Job) (n int) {
	for _, event := range job.GetHistory() {
		if strings.Contains(event.Text, "higher admin priority") {
			n++
		}
	}
	return n
}

// check plans the jobs by priority, and returns how many promises have been taken away since the last check.
func (r *ranking) check(after string) (lost int) {
	r.t.Helper()
	d := diary{size: r.size}
	var queue []*tuttiv1.Job
	for _, id := range r.ids {
		switch job := r.look(id); {
		case job.Summary.State == running:
			d.stays = append(d.stays, staysOf(job.Spec, job.Summary.Start)...)
		case job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD:
			queue = append(queue, job)
		}
	}
	slices.SortFunc(queue, func(a, b *tuttiv1.Job) int { return cmp.Compare(b.Summary.Priority, a.Summary.Priority) })
	now, seen := r.Zero().Seconds()+r.Now(), map[uint64]*tuttiv1.Job{}
	for _, job := range queue {
		s, was, start := job.Summary, r.last[job.Summary.Id], d.earliest(job.Spec, now)
		fail := func(what string) {
			r.t.Helper()
			r.t.Fatalf("after %s, %s: it could start in %.0f s, and is shown in %.0f s\n%v\nbehind %v", after, what, start-now, s.Start-now, job, d.stays)
		}
		displaced := was != nil && was.Summary.State == tuttiv1.State_STATE_PROMISED && displacements(job) > displacements(was)
		switch {
		case displaced && d.fits(job.Spec, was.Summary.Start) && s.Start > was.Summary.Start+1:
			fail("a promise was taken away for nothing")
		case s.State == tuttiv1.State_STATE_PROMISED && !d.fits(job.Spec, s.Start):
			fail("a hold delays a higher priority")
		case s.State == tuttiv1.State_STATE_PROMISED && was == nil && s.Start > start+1:
			fail("a new workflow was promised a start behind a lower priority")
		case s.State == tuttiv1.State_STATE_PROMISED:
			start = s.Start
		case start <= now, s.State == pending && math.Abs(s.Start-start) > 1:
			fail("a reserved start is wrong")
		}
		if displaced {
			lost++
		}
		seen[s.Id], d.stays = job, append(d.stays, staysOf(job.Spec, start)...)
	}
	r.last = seen
	return lost
}

func (r *ranking) submitAny(dice *rand.Rand, priority int32) string {
	spec := &tuttiv1.JobSpec{Priority: priority, Limit: hour + float64(dice.IntN(6*hour)), FixedStart: dice.IntN(3) == 0}
	for _, cluster := range dice.Perm(3)[:1+dice.IntN(2)] {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: groups[1+cluster], Nodes: 1 + dice.Int32N(r.size)})
	}
	if dice.IntN(4) == 0 {
		spec.Begin = r.Zero().Seconds() + hour + float64(dice.IntN(8*hour))
	}
	group := parent
	if len(spec.Pieces) == 1 {
		group, spec.FixedStart = spec.Pieces[0].Cluster, false
	}
	r.ids = append(r.ids, ask[*tuttiv1.SubmitResponse](r.stage, group, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id)
	return fmt.Sprint("submitting ", r.ids[len(r.ids)-1], spec)
}

func TestAtRestEveryStartIsThatOfAPlanByPriority(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 95))
			r := &ranking{stage: newStage(t, 4, sim.Options{Full: true}), size: 4}
			for step, priority := range dice.Perm(24) {
				var did string
				switch {
				case step < 4 || dice.IntN(3) > 0:
					did = r.submitAny(dice, int32(priority))
				case dice.IntN(4) == 0:
					group := groups[dice.IntN(4)]
					r.Inject(fault(trace.Kill, group, trace.Leader, 1))
					did = "killing the leader of " + group
				default:
					update := []*tuttiv1.UpdateRequest{
						{Held: new(true)}, {Held: new(false)}, {Limit: new(hour + float64(dice.IntN(6*hour)))}, {Priority: new(int32(priority))},
					}[dice.IntN(4)]
					update.Id = r.ids[dice.IntN(len(r.ids))]
					// It may be too late for this change.
					_, _ = sim.Ask[*tuttiv1.UpdateResponse](r.Sim, core.GroupOf(update.Id), update)
					did = fmt.Sprint("the update ", update)
				}
				r.RunUntil(r.Now() + 10)
				r.check(did)
			}
			r.RunUntil(r.Now() + 70)
			r.check("a rest")
			r.RunUntil(r.Now() + 70)
			if lost := r.check("a longer rest"); lost > 0 {
				t.Errorf("%d promises were taken away with no new input", lost)
			}
		})
	}
}
