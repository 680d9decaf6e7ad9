package explore

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// A facilityClock is a facility's wall clock, which its Slurms keep.
type facilityClock struct {
	simClock
	ahead time.Duration
}

func (c facilityClock) Now() core.Time { return c.simClock.Now().Add(c.ahead) }

// facilityTables deals some clusters out to partners, and draws how far their clocks are ahead.
func facilityTables(d dice, clusters int) (text string, ahead map[string]time.Duration) {
	lists := []string{"'a'", "'b'"}
	if clusters == 3 {
		lists = pick(d, []string{"'a'", "'b'", "'c'"}, []string{"'a', 'c'", "'b'"}, []string{"'a'", "'b', 'c'"})
	}
	return drawFacilities(d, lists)
}

// homeOf returns the parent that a request is for.
func (r *bridgedRun) homeOf(request proto.Message) int {
	submit, _ := request.(*tuttiv1.SubmitRequest)
	for _, w := range r.workflows {
		if w.spec == submit.GetSpec() {
			return w.home
		}
	}
	if about, ok := request.(interface{ GetId() uint64 }); ok {
		return core.GroupOf(about.GetId())
	}
	return core.ParentGroup
}

// attemptOf returns the workflow that a label is of, by its global id, and the attempt. Both may be zero.
func (c *slurmCluster) attemptOf(label string) (job uint64, attempt uint32) {
	if _, err := fmt.Sscanf(label, "%d-%d", &job, &attempt); err != nil {
		return 0, 0
	}
	return c.facility.Witness(&wire.Witness{Job: job}).Job, attempt
}

func (c *slurmCluster) isOf(w *bridgedWorkflow, label string) bool {
	job, _ := c.attemptOf(label)
	return job != 0 && job == w.id
}

// planBorders cuts one facility off from another at some step, and may have the clocks of one drift.
func (r *bridgedRun) planBorders(d dice) {
	facilities := r.site.Facilities
	if d.chance(0.5) {
		line := &trace.Line{Fault: trace.Skew, By: d.sign() * 20, For: bridgedArrivals + 100, Target: pick(d, facilities...).Name, Who: trace.WholeCluster}
		r.sim.At(d.seconds(0, 60), func() { r.sim.Inject(line) })
	}
	order, seconds := d.Perm(len(facilities)), pick(d, d.seconds(0.1, 5), d.seconds(5, 65))
	a, b := r.sim.Pick(facilities[order[0]].Group, trace.AllReplicas), r.sim.Pick(facilities[order[1]].Group, trace.AllReplicas)
	r.sim.On(pick(d, linkSteps...), func(sim.Sighting) {
		if r.sim.Now() < bridgedArrivals {
			r.sim.Sever(a, b, seconds)
			r.sim.Sever(b, a, seconds)
		}
	})
}

// transit returns how late a start must be that was agreed too near for its commit, its readiness and its go to cross between sites.
func (r *bridgedRun) transit(promise *wire.Witness) (late time.Duration) {
	for _, f := range r.site.Facilities {
		late = max(late, time.Duration(promise.GetAt()-promise.GetStart())+3*f.RoundTrip/2)
	}
	return late
}

// judgeDiscretion demands that no reason which is about a partner's cluster speaks of its Slurm's other jobs or its limits.
func (r *bridgedRun) judgeDiscretion(job *tuttiv1.Job) {
	texts := []string{job.Summary.Reason}
	for _, event := range job.History {
		texts = append(texts, event.Text)
	}
	for _, text := range texts {
		for clause := range strings.SplitSeq(text, ";") {
			if indiscreet.MatchString(clause) {
				r.fail("the home of workflow %d was told %q", job.Summary.Id, text)
			}
		}
	}
}

var indiscreet = regexp.MustCompile(`/[abc]\b[^:]*: [^:]*(behind \d+ job|Slurm's job \d|ranks higher|MaxJobs of)`)

// yieldedAbroad counts the holds of a workflow that gave way to a higher job at a partner. Only the partner knows why.
func (r *bridgedRun) yieldedAbroad(w *bridgedWorkflow) (holds int) {
	for _, seen := range r.witnesses {
		if seen.Job == w.id && strings.HasSuffix(seen.Reason, "which ranks higher") && r.sim.Facility(int(seen.Group)) != r.sim.Facility(w.home) {
			holds++
		}
	}
	return holds
}
