package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
)

// A roll follows one cluster's jobs and usage through time, from what clients and
// agents saw. It checks what a sampled pass says of the cluster, so that a pass
// cannot be right merely by its own account.
type roll struct {
	*history
	cluster string
	now     float64
	// coming is in order of submission. Jobs move to live, and then into past.
	coming, live []enrolled
	past         map[string]usage
	numbered     map[uint64]*job
	// queues numbers those that jobs were submitted to.
	queues map[queue]int
}

// A queue is the jobs that rank in the order of their numbers.
type queue struct {
	user, account string
	priority      int64
}

// An enrolled job has at hand what every sample asks for. Reading it from each
// of 40,000 jobs would cost more than all the other checks.
type enrolled struct {
	*job
	overAt float64
	// Before usesFrom it has used nothing, and holds nothing.
	usesFrom float64
	// It is surely an ordinary job in the queue, at its first priority, from joined until left.
	joined, left float64
	number       uint64
	priority     int64
	queue        int
}

func (r *roll) enrol(j *job) enrolled {
	s := j.submit
	q := queue{s.User, s.Account, int64(s.Priority)}
	if _, known := r.queues[q]; !known {
		r.queues[q] = len(r.queues)
	}
	e := enrolled{job: j, overAt: j.over(), usesFrom: j.turn(), joined: r.letIn(j), number: s.Job, priority: q.priority, queue: r.queues[q]}
	e.left = min(j.cancelSent(), j.mayFail, r.closed, e.usesFrom)
	if j.workflow || j.uncoupled {
		e.usesFrom = -never
	}
	if j.workflow || j.uncoupled || !j.acknowledged() || len(j.priorities(-never, never)) > 1 {
		e.joined = never
	}
	return e
}

// usage is bounds on a user's node-seconds. Only the lower one has decayed.
type usage struct{ least, most float64 }

func (h *history) newRoll(cluster string) *roll {
	r := &roll{history: h, cluster: cluster, past: map[string]usage{}, numbered: map[uint64]*job{}, queues: map[queue]int{}}
	for _, j := range h.jobs {
		if j.described() && j.nodesOn(cluster) > 0 {
			r.coming = append(r.coming, r.enrol(j))
			if !j.uncoupled {
				r.numbered[j.submit.Job] = j
			}
		}
	}
	slices.SortStableFunc(r.coming, func(a, b enrolled) int { return cmp.Compare(a.sent(), b.sent()) })
	return r
}

// sent returns when the submission left its client. A backlog is sent long before it is due.
func (j *job) sent() float64 { return or(j.submit.Sent, j.submit.Due) }

func (j *job) nodesOn(cluster string) (nodes float64) {
	if j.chooses() {
		return float64(j.mostOn(cluster))
	}
	for _, piece := range j.submit.Pieces {
		if piece.Cluster == cluster {
			nodes += float64(piece.Nodes)
		}
	}
	return nodes
}

// check takes samples in order of time.
func (r *roll) check(sample *record.Pass) error {
	r.advance(sample.At)
	return cmp.Or(r.checkEntries(sample.Plan), r.checkQueue(sample.Plan), r.checkStandings(sample.Plan), r.checkRoom(sample.Plan), r.checkSpared(sample.Plan), r.checkLent(sample.Plan))
}

func (r *roll) advance(now float64) {
	factor := r.decay(now - r.now)
	for user, u := range r.past {
		r.past[user] = usage{u.least * factor, u.most}
	}
	for r.now = now; len(r.coming) > 0 && r.coming[0].sent() <= now+lag; r.coming = r.coming[1:] {
		r.live = append(r.live, r.coming[0])
	}
	r.live = slices.DeleteFunc(r.live, func(j enrolled) bool {
		over := j.overAt < now-cleanUp
		if over {
			r.charge(r.past, j.job)
		}
		return over
	})
}

func (r *roll) decay(age float64) float64 {
	if r.Site == nil || r.Site.HalfLife == 0 {
		return 0
	}
	return math.Exp2(-age / r.Site.HalfLife)
}

// over returns when the job was last of any concern to a scheduler, or never.
func (j *job) over() float64 {
	if n := len(j.attempts); n > 0 && slices.Contains([]string{record.Completed, record.Failed, record.Timeout}, j.final) {
		if j.submit.NoRequeue && j.haltedIn(j.attempts[n-1].firstStart, never) {
			return never // The record does not show when its doubt ended.
		}
		return j.attempts[n-1].lastEnd
	}
	over := j.cancelled()
	for _, a := range j.attempts {
		over = max(over, a.lastEnd)
	}
	return over
}

// charge adds what a job must, and may, count for now. A run or hold counts in
// full until its end is known. A start or end may be known a little late, so an
// attempt is allowed lag either way.
func (r *roll) charge(users map[string]usage, j *job) {
	if j.submit.Account != "" {
		return
	}
	u, nodes := users[j.submit.User], j.nodesOn(r.cluster)
	shortest, longest := j.limits(nil)
	_, largest := r.portions(r.cluster, j, nil)
	full := math.Ceil(largest*nodes*math.Ceil(longest)) + float64(len(j.submit.Pieces)-1)*math.Ceil(1-largest) // Each piece's is rounded up.
	inFull := j.workflow || len(j.chores) > 0 && j.turn() <= r.now+lag
	for _, a := range j.attempts {
		if a.firstStart > r.now+lag {
			break
		}
		ended := a.lastEnd < r.now-cleanUp
		inFull = inFull || !ended
		// A workflow that is stopped to run again counts for the time that it has had, and in full once more.
		recalled := j.workflow && (j.recalledBy(a, r.now+lag) || a.preemptedAt() <= r.now+lag || j.stillYields(a, r.now+lag) || r.stoppedForARestore(j, a, r.now+lag))
		light, heavy := r.portions(r.cluster, j, a)
		if a.lastEnd < r.now+lag || recalled {
			u.most += heavy * nodes * (min(a.lastEnd, r.now+lag) - a.firstStart + lag)
		}
		ran := light * nodes
		if j.chooses() {
			ran = light * float64(a.nodesOn(r.cluster))
		}
		switch {
		case a.short || a.lastStart > r.now-lag || recalled || r.forgot(r.cluster, a, r.now):
		case r.faults.during(a.firstStart, r.now, silent, []string{r.cluster}) && r.mayBeGivenUp(j, a, r.now+lag):
		case a.firstEnd > r.now+lag && !j.uncoupled:
			u.least += ran * math.Ceil(shortest)
		case a.completed() && !r.resultLost(j, a):
			u.least += r.leastRate(j) * ran * max(0, min(r.chargedUntil(j, a)-a.lastStart, shortest)-lag-r.shortFor(j, a)) * r.decay(r.now-a.firstEnd+2*decayStep)
		}
	}
	for _, c := range j.stages {
		if c.Cluster == r.cluster && c.Start <= r.now+lag {
			u.most += float64(len(expand(c.Nodes))) * min(r.now+lag-c.Start, j.submit.LongestStageIn())
		}
	}
	if (inFull || j.uncoupled) && j.over() >= r.now-cleanUp {
		u.most += full
	}
	users[j.submit.User] = u
}

// chargedUntil is an attempt's end. For a cancelled job whose machine has been silent since before that, it is the last word.
func (r *roll) chargedUntil(j *job, a *attempt) float64 {
	if slices.ContainsFunc(j.cancels, func(c *record.Cancel) bool { return c.Answer != record.Refused && or(c.Sent, c.Due) <= r.now }) {
		for _, o := range r.faults {
			if o.harm&silent != 0 && o.from < a.firstEnd && r.now <= o.back+lag && slices.ContainsFunc(a.runs, o.strikes) {
				return o.from
			}
		}
	}
	return a.firstEnd
}

// decayStep is how often, in seconds, a scheduler may choose to apply decay.
const decayStep = 60

// checkStandings checks the first standing of each user who is an account of their own.
func (r *roll) checkStandings(pass *wire.Pass) error {
	users := map[string]usage{}
	for _, e := range pass.Entries {
		if len(e.Owner) == 1 {
			users[e.Owner[0]] = r.past[e.Owner[0]]
		}
	}
	for _, j := range r.live {
		if j.usesFrom > r.now+lag {
			continue
		}
		if _, wanted := users[j.submit.User]; wanted {
			r.charge(users, j.job)
		}
	}
	// After a fault, a run may be charged for longer than it lasted, or without starting.
	exact := !r.faults.during(-never, r.now+lag, down|silent|nodeLost, []string{r.cluster})
	for _, e := range pass.Entries {
		u, first := users[e.Owner[0]]
		if !first || len(e.Owner) > 1 {
			continue
		}
		delete(users, e.Owner[0])
		if e.Standing[0] < u.least*(1-1e-9) || exact && e.Standing[0] > u.most*(1+1e-9) {
			return fmt.Errorf("%q is ranked by %.0f node-seconds, but has used from %.0f to %.0f", e.Owner[0], e.Standing[0], u.least, u.most)
		}
	}
	return nil
}

// heard returns the time before which the cluster has surely heard of changes to a job.
func (r *roll) heard(j *job) float64 {
	switch {
	case !j.workflow:
		return r.now - blur
	case len(j.updates) > 0 && r.faults.during(r.now-cleanUp-lag, r.now, struck, j.groups()):
		return -never
	}
	return r.now - lag
}

// checkEntries checks the pass's account of each job against its client's.
func (r *roll) checkEntries(pass *wire.Pass) error {
	for _, e := range pass.Entries {
		j := r.numbered[e.Job]
		if j == nil {
			continue
		}
		if err := r.checkEntry(j, e); err != nil && !r.isUnsaved(j, e, pass) {
			return err
		}
	}
	return nil
}

func (r *roll) checkEntry(j *job, e *wire.Pass_Entry) error {
	switch {
	case !slices.Contains(j.priorities(r.heard(j), r.now+blur), e.Priority):
		return fmt.Errorf("job %d has priority %d, but was given %d", e.Job, e.Priority, j.priorities(r.now, r.now))
	case j.surelyHeld(r.heard(j), r.now+blur):
		return fmt.Errorf("job %d is planned, although it is held", e.Job)
	case time.Duration(e.Length).Seconds() < j.shortest(nil):
		return fmt.Errorf("job %d is planned for less than its limit", e.Job)
	case !j.workflow && (e.Needs[0].Nodes < j.submit.Pieces[0].Nodes || int(e.Needs[0].Nodes-j.submit.Pieces[0].Nodes) > len(r.excluded(j))):
		return fmt.Errorf("job %d is planned on %d nodes, but asked for %d", e.Job, e.Needs[0].Nodes, j.submit.Pieces[0].Nodes)
	}
	return nil
}

// isUnsaved reports whether an entry with j's number is a true account of another workflow, which had that number first.
// A parent that fails before it has saved a workflow gives the number out again, so neither was answered before the failure.
func (r *roll) isUnsaved(j *job, e *wire.Pass_Entry, pass *wire.Pass) bool {
	submitted := r.now + time.Duration(e.Submitted-pass.Now).Seconds()
	interrupted := func(j *job) bool {
		return submitted < j.submit.Replied && r.faults.during(submitted-lag, j.submit.Replied, down|cut, j.parents()[:1])
	}
	return e.Part && interrupted(j) && slices.ContainsFunc(r.live, func(other enrolled) bool {
		return other.workflow && other.sent() <= submitted+lag && interrupted(other.job) && r.checkEntry(other.job, e) == nil
	})
}

// checkQueue looks for a queued job that the pass left out, although it went on
// to one of lower priority, or to a later one of the same owner.
func (r *roll) checkQueue(pass *wire.Pass) error {
	if len(pass.Entries) == 0 {
		return nil
	}
	planned, reached := make(map[uint64]bool, len(pass.Entries)), make([]uint64, len(r.queues))
	for _, e := range pass.Entries {
		planned[e.Job] = true
		if j := r.numbered[e.Job]; j != nil && !j.workflow {
			if q, known := r.queues[queue{j.submit.User, j.submit.Account, e.Priority}]; known {
				reached[q] = e.Job
			}
		}
	}
	lowest := pass.Entries[len(pass.Entries)-1].Priority
	for _, j := range r.live {
		queued := j.joined <= r.now-blur && j.left > r.now+lag
		if queued && (j.priority > lowest || j.number < reached[j.queue]) && !planned[j.number] && !r.maybeSent(j.job, r.now) {
			return fmt.Errorf("the queued job %q was left out, though jobs of lower rank were planned", j.id)
		}
	}
	return nil
}
