package scenarios

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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

// withSlack returns what a job needs free to be given a start. A workflow needs 2 s more than it will hold.
func withSlack(spec *tuttiv1.JobSpec, start float64) []stay {
	stays := staysOf(spec, start)
	for i := range stays {
		if len(stays) > 1 {
			stays[i].from -= 2
		}
	}
	return stays
}

func (d *diary) fits(spec *tuttiv1.JobSpec, start float64) bool {
	return d.hasRoom(staysOf(spec, start))
}

// hasRoom allows for the fraction of a second by which shown times differ from planned ones.
func (d *diary) hasRoom(wanted []stay) bool {
	for _, want := range wanted {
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
		starts = append(starts, max(first, s.until-withSlack(spec, 0)[0].from))
	}
	slices.Sort(starts)
	return starts[slices.IndexFunc(starts, func(at float64) bool { return d.hasRoom(withSlack(spec, at)) })]
}

// A ranking follows jobs that all have different priorities, so that nothing else decides their order.
type ranking struct {
	*stage
	size int32
	ids  []uint64
	// asked has the spec that each was submitted with. A job shows the nodes that its range was given.
	asked []*tuttiv1.JobSpec
	// last is what each job was at the last check.
	last map[uint64]*tuttiv1.Job
	// ranges makes every submission a workflow, and half have one. rested is set while every promise has had time to move.
	ranges, rested bool
}

func (r *ranking) look(id uint64) *tuttiv1.Job {
	return proto.CloneOf(ask[*tuttiv1.GetResponse](r.stage, groups[core.GroupOf(id)], &tuttiv1.GetRequest{Id: id}).Job)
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
	// lean has no optional nodes that were given out since the last check.
	d, lean := diary{size: r.size}, diary{size: r.size}
	var queue []*tuttiv1.Job
	now, seen := r.Zero().Seconds()+r.Now(), map[uint64]*tuttiv1.Job{}
	enter := func(job *tuttiv1.Job, start float64) {
		needed := r.asked[slices.Index(r.ids, job.Summary.Id)]
		if was := r.last[job.Summary.Id]; was != nil && was.Attempt == job.Attempt && was.Summary.Where == job.Summary.Where {
			needed = job.Spec
		}
		seen[job.Summary.Id] = job
		taken := staysOf
		if job.Summary.State == waiting {
			taken = withSlack
		}
		d.stays, lean.stays = append(d.stays, taken(job.Spec, start)...), append(lean.stays, taken(needed, start)...)
	}
	for _, id := range r.ids {
		switch job := r.look(id); {
		case job.Summary.State == running:
			enter(job, job.Summary.Start)
		case job.Summary.Cause != tuttiv1.Cause_CAUSE_HELD && job.Summary.State != tuttiv1.State_STATE_CANCELLED:
			queue = append(queue, job)
		}
	}
	slices.SortFunc(queue, func(a, b *tuttiv1.Job) int { return cmp.Compare(b.Summary.Priority, a.Summary.Priority) })
	for _, job := range queue {
		s, was, start := job.Summary, r.last[job.Summary.Id], d.earliest(job.Spec, now)
		fail := func(what string) {
			r.t.Helper()
			r.t.Fatalf("after %s, %s: it could start in %.0f s, and is shown in %.0f s\n%v\nbehind %v", after, what, start-now, s.Start-now, job, d.stays)
		}
		displaced := was != nil && was.Summary.State == tuttiv1.State_STATE_PROMISED && displacements(job) > displacements(was)
		switch {
		case displaced && lean.fits(was.Spec, was.Summary.Start) && s.Start > was.Summary.Start+1:
			fail("a promise was taken away for nothing")
		case s.State == tuttiv1.State_STATE_PROMISED && !d.fits(job.Spec, s.Start):
			fail("a hold delays a higher priority")
		case s.State == tuttiv1.State_STATE_PROMISED && was == nil && s.Start > start+1:
			fail("a new workflow was promised a start behind a lower priority")
		case s.State == tuttiv1.State_STATE_PROMISED && was == nil && s.Start < start-1 && start > now:
			fail("a new workflow was promised a start with no slack")
		case s.State == tuttiv1.State_STATE_PROMISED && r.rested && !job.Spec.FixedStart && s.Start-start > (s.Start-now)/10+6:
			fail("a promise has not moved")
		case s.State == tuttiv1.State_STATE_PROMISED:
			start = s.Start
		case start <= now, s.State == pending && math.Abs(s.Start-start) > 1:
			fail("a reserved start is wrong")
		}
		if displaced {
			lost++
		}
		enter(job, start)
	}
	r.last = seen
	return lost
}

func (r *ranking) submitAny(dice *rand.Rand, priority int32) string {
	spec := &tuttiv1.JobSpec{Priority: priority, Limit: hour + float64(dice.IntN(6*hour)), FixedStart: dice.IntN(3) == 0}
	clusters := dice.Perm(3)[:1+dice.IntN(2)]
	if r.ranges {
		clusters = dice.Perm(3)[:2]
	}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: groups[1+cluster], Nodes: 1 + dice.Int32N(r.size)})
	}
	if dice.IntN(4) == 0 {
		spec.Begin = r.Zero().Seconds() + hour + float64(dice.IntN(8*hour))
	}
	group := parent
	if len(spec.Pieces) == 1 {
		group, spec.FixedStart = spec.Pieces[0].Cluster, false
	}
	if r.ranges && dice.IntN(2) == 0 {
		spec.Pieces[0].Nodes, spec.Pieces[0].MaxNodes = 1+dice.Int32N(2), r.size
	}
	r.asked = append(r.asked, proto.CloneOf(spec))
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

func (r *ranking) cancel(id uint64) {
	ask[*tuttiv1.CancelResponse](r.stage, groups[core.GroupOf(id)], &tuttiv1.CancelRequest{Id: id})
}

// anyRunning returns a job that ran at the last check, or nil.
func (r *ranking) anyRunning(dice *rand.Rand) *tuttiv1.Job {
	for _, i := range dice.Perm(len(r.ids)) {
		if job := r.last[r.ids[i]]; job.GetSummary().GetState() == running {
			return job
		}
	}
	return nil
}

// probeIdleNodes has a short job start on each cluster that has a node which no job could use before that ends,
// even if every drained node were resumed and only running jobs were in its way.
func (r *ranking) probeIdleNodes() {
	r.t.Helper()
	d, now := diary{size: r.size}, r.Zero().Seconds()+r.Now()
	var queue []*tuttiv1.JobSpec
	for i, id := range r.ids {
		if job := r.look(id); job.Summary.State == running {
			d.stays = append(d.stays, staysOf(job.Spec, job.Summary.Start)...)
		} else if job.Summary.State != tuttiv1.State_STATE_CANCELLED {
			queue = append(queue, r.asked[i])
		}
	}
	for _, cluster := range groups[1:] {
		probe := &tuttiv1.JobSpec{Limit: 600, Pieces: []*tuttiv1.Piece{{Cluster: cluster}}}
		for n := int32(1); n <= r.size && d.fits(&tuttiv1.JobSpec{Limit: 600, Pieces: []*tuttiv1.Piece{{Cluster: cluster, Nodes: n}}}, now); n++ {
			probe.Pieces[0].Nodes = n
		}
		if probe.Pieces[0].Nodes == 0 || slices.ContainsFunc(queue, func(spec *tuttiv1.JobSpec) bool {
			return d.earliest(spec, now) < now+700 && slices.ContainsFunc(spec.Pieces, func(p *tuttiv1.Piece) bool { return p.Cluster == cluster })
		}) {
			continue
		}
		id := ask[*tuttiv1.SubmitResponse](r.stage, cluster, &tuttiv1.SubmitRequest{Spec: probe}).Job.Id
		r.RunUntil(r.Now() + 3)
		if job := r.look(id); job.Summary.State != running {
			r.t.Fatalf("nodes idle for a job that cannot start on them: %v\nbeside %v", job, d.stays)
		}
		r.cancel(id)
	}
}

func TestStartsFollowPrioritiesThroughEarlyEndsDrainsAndRanges(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 275))
			r := &ranking{stage: newStage(t, 4, sim.Options{Full: true}), size: 4}
			// Priorities mostly rise, so that a higher workflow finds the holds of lower ones.
			for step := range 12 {
				priority := 12*(step+dice.IntN(4)) + step
				r.ranges = step >= 3
				var did string
				busy := r.anyRunning(dice)
				switch r.rested = step >= 5 && busy != nil && dice.IntN(3) == 0; {
				case !r.rested:
					did = r.submitAny(dice, 1+int32(priority))
				case dice.IntN(2) == 0:
					r.cancel(busy.Summary.Id)
					did = fmt.Sprint("the early end of ", busy.Summary.Id)
				default:
					cluster, nodes := busy.Spec.Pieces[0].Cluster, busy.Runs[0].Nodes
					ask[*tuttiv1.DrainResponse](r.stage, cluster, &tuttiv1.DrainRequest{Nodes: nodes})
					r.RunUntil(r.Now() + 5)
					r.probeIdleNodes()
					ask[*tuttiv1.DrainResponse](r.stage, cluster, &tuttiv1.DrainRequest{Nodes: nodes, Resume: true})
					did, r.last = "a drain of "+nodes, r.unpromised()
				}
				r.RunUntil(r.Now() + 5)
				if r.rested {
					r.RunUntil(r.Now() + 65)
				}
				r.check(did)
			}
		})
	}
}

// unpromised returns the last check's jobs, less their promises. A drain may have those taken away.
func (r *ranking) unpromised() map[uint64]*tuttiv1.Job {
	for _, job := range r.last { //nolint:gocritic // each is by itself
		if job.Summary.State == tuttiv1.State_STATE_PROMISED {
			job.Summary.State = tuttiv1.State_STATE_WAITING
		}
	}
	return r.last
}
