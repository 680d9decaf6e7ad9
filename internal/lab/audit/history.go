package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/text/hostlist"
)

// A history is a record arranged by job. The checks only read it.
type history struct {
	*record.Record
	layout
	jobs []*job
	byID map[string]*job
	// arrays has each array's tasks.
	arrays map[string][]*job
	// ends has the times at which each array's tasks were over, in order.
	ends   map[string][]float64
	faults faults
	// margins bounds, by cluster, what a plan adds to a job for preparing and tidying its nodes.
	margins map[string]float64
	// closed is when witnessing ended. Nothing is known of later times.
	closed float64
}

// A job is everything that the record holds under one id.
type job struct {
	id      string
	submit  *record.Submit // nil if nobody submitted it
	submits int
	final   string
	// cancels are of the whole job, and pieceCancels of single pieces.
	cancels, pieceCancels []*record.Cancel

	updates []*record.Update // that may have taken effect
	answers []*record.Query  // status queries that were answered
	holds   []*record.Hold
	// chores are its prologs and stage-ins, and stages only the latter.
	chores, stages []*record.Chore
	// promises are in order of commit, and attempts in order of number.
	promises []*record.Promise
	attempts []*attempt
	// interrupted has the moves that an outage kept from reaching every cluster.
	interrupted []*record.Promise

	// mayFail is when it could first have failed for want of another start, or never.
	mayFail float64
	// uncapped is the time from which no cap kept it out, if one may have.
	uncapped float64

	workflow bool
	// unclearEnd is set if only its processes can tell how its attempts ended.
	unclearEnd bool
	// uncoupled is set on a workflow whose pieces were played as separate jobs.
	uncoupled bool
}

// An attempt is a try at starting in which some agent did start.
type attempt struct {
	number                uint32
	runs                  []*record.Run
	firstStart, lastStart float64
	firstEnd, lastEnd     float64
	// short and excess are set if some cluster started too few or too many nodes.
	short, excess bool
	// outlived has those of its runs that it went on without. They count toward neither firstEnd nor lastEnd.
	outlived []*record.Run
}

func newHistory(r *record.Record) *history {
	h := &history{Record: r, byID: make(map[string]*job, len(r.Submits)), layout: newLayout(r.Site), closed: -never}
	h.faults = h.findOutages()
	for i := range r.Submits {
		j := h.job(r.Submits[i].ID)
		j.submit, j.submits = &r.Submits[i], j.submits+1
	}
	for i := range r.Cancels {
		if c := &r.Cancels[i]; c.Answer != record.Refused && c.Piece != nil {
			j := h.job(c.ID)
			j.pieceCancels = append(j.pieceCancels, c)
		} else if c.Answer != record.Refused {
			j := h.job(c.ID)
			j.cancels = append(j.cancels, c)
		}
	}
	for i := range r.Updates {
		if u := &r.Updates[i]; u.Answer != record.Refused {
			j := h.job(u.ID)
			j.updates = append(j.updates, u)
		}
	}
	for _, halt := range r.Halts {
		j := h.job(halt.ID)
		j.updates = append(j.updates, &record.Update{Sent: halt.At - lag, Replied: halt.At, Answer: record.OK, Held: new(!halt.Lifted), Halt: true})
	}
	for i := range r.Queries {
		if q := &r.Queries[i]; q.ID != "" && q.Answer == record.OK && q.State != record.Unknown {
			j := h.job(q.ID)
			j.answers = append(j.answers, q)
		}
	}
	for i := range r.Promises {
		j := h.job(r.Promises[i].ID)
		j.promises = append(j.promises, &r.Promises[i])
	}
	for i := range r.Holds {
		j := h.job(r.Holds[i].ID)
		if !slices.Contains(h.slurms, r.Holds[i].Cluster) {
			j.holds = append(j.holds, &r.Holds[i])
		}
		h.closed = max(h.closed, r.Holds[i].Placed)
	}
	runs := r.CountedRuns()
	for i := range runs {
		h.job(runs[i].ID).addRun(&runs[i])
		h.closed = max(h.closed, runs[i].Start)
	}
	h.noteChores()
	h.noteOwnMargins()
	for _, final := range r.Finals {
		h.job(final.ID).final = final.State
	}
	if r.Stop != nil {
		h.closed = max(r.Stop.At, cmp.Or(r.Stop.Closed, r.Stop.At))
	}
	unclear := r.BeyondRuns()
	for _, j := range h.jobs {
		j.unclearEnd = unclear[j.id]
		j.widenCancels()
		j.arrange(r.Site != nil && r.Site.Uncoupled)
		if len(r.Holds) > 0 && !h.usesSlurm(j) {
			j.dropVoidDecisions()
			h.findBrokenMoves(j)
		}
		for _, a := range j.attempts {
			a.short = a.short && !h.outranLaunches(j, a)
			h.findOutlived(j, a)
		}
		j.mayFail = min(h.firstLoss(j), h.mayBeLate(j), h.submissionLost(j))
	}
	h.linkGates()
	h.findUncapped()
	return h
}

func (h *history) job(id string) *job {
	j := h.byID[id]
	if j == nil {
		j = &job{id: id}
		h.byID[id], h.jobs = j, append(h.jobs, j)
	}
	return j
}

func (j *job) addRun(run *record.Run) {
	a := j.attempt(run.Attempt)
	if a == nil {
		a = &attempt{number: run.Attempt, firstStart: never, lastStart: -never, firstEnd: never, lastEnd: -never}
		j.attempts = append(j.attempts, a)
	}
	a.runs = append(a.runs, run)
	if run.Replaces == "" {
		a.firstStart, a.lastStart = min(a.firstStart, run.Start), max(a.lastStart, or(run.LastStart, run.Start))
	}
	a.firstEnd, a.lastEnd = min(a.firstEnd, endOf(run)), max(a.lastEnd, endOf(run))
}

func (j *job) attempt(number uint32) *attempt {
	for _, a := range j.attempts {
		if a.number == number {
			return a
		}
	}
	return nil
}

func (j *job) arrange(uncoupled bool) {
	slices.SortFunc(j.attempts, func(a, b *attempt) int { return cmp.Compare(a.number, b.number) })
	slices.SortStableFunc(j.promises, func(a, b *record.Promise) int {
		return cmp.Or(cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.At, b.At))
	})
	j.workflow = len(j.promises) > 0 || len(j.holds) > 0
	if s := j.submit; s != nil {
		j.workflow = j.workflow || s.ForParent() || s.Answer == record.Promised || s.Answer == record.Waiting
	}
	if j.workflow && uncoupled {
		j.workflow, j.uncoupled = false, true
	}
	for _, a := range j.attempts {
		j.measure(a)
	}
}

// A share is a count of nodes on one cluster.
type share struct {
	cluster string
	nodes   int
}

// wants returns the job's nodes on each cluster, as far as the record shows them. With a
// choice, that is the most that it could have there.
func (j *job) wants() (shares []share) {
	add := func(cluster string, nodes int32, combine func(a, b int) int) {
		if i := slices.IndexFunc(shares, func(s share) bool { return s.cluster == cluster }); i >= 0 {
			shares[i].nodes = combine(shares[i].nodes, int(nodes))
		} else {
			shares = append(shares, share{cluster, int(nodes)})
		}
	}
	if j.chooses() {
		for piece := range j.submit.Pieces {
			for _, option := range j.options(piece) {
				add(option.Cluster, j.mostOn(option.Cluster), func(a, _ int) int { return a })
			}
		}
		return shares
	}
	if j.described() {
		for _, piece := range j.submit.Pieces {
			add(piece.Cluster, piece.Nodes, func(a, b int) int { return a + b })
		}
		return shares
	}
	for _, hold := range j.holds {
		add(hold.Cluster, hold.Count, func(a, b int) int { return max(a, b) })
	}
	for _, a := range j.attempts {
		for _, run := range a.runs {
			add(run.Cluster, 1, func(a, b int) int { return max(a, b) })
		}
	}
	return shares
}

// measure compares what an attempt started with what the job wants.
func (j *job) measure(a *attempt) {
	if j.chooses() {
		j.measureChoice(a)
		return
	}
	for _, want := range j.wants() {
		started := a.nodesOn(want.cluster)
		a.short = a.short || started < want.nodes
		a.excess = a.excess || started > want.nodes && j.described()
	}
	a.short = a.short || j.workflow && len(a.runs) < 2 && !j.described()
}

// described reports whether the record says what the job asked for.
func (j *job) described() bool { return j.submit != nil && len(j.submit.Pieces) > 0 }

func (j *job) acknowledged() bool {
	return j.submit != nil && j.submit.Answer != record.Refused && j.submit.Answer != record.Unknown
}

// cancelSent returns when the first cancel that may have taken effect was sent.
func (j *job) cancelSent() float64 {
	first := never
	for _, c := range j.cancels {
		first = min(first, or(c.Sent, c.Due))
	}
	return first
}

// cancelled returns when a cancel was first acknowledged.
func (j *job) cancelled() float64 {
	first := never
	for _, c := range j.cancels {
		if c.Answer == record.OK {
			first = min(first, c.Replied)
		}
	}
	return first
}

// promise returns an attempt's latest promise, or nil.
func (j *job) promise(attempt uint32) *record.Promise {
	for _, p := range slices.Backward(j.promises) {
		if p.Attempt == attempt {
			return p
		}
	}
	return nil
}

// has reports whether any of the attempt's runs had one of the outcomes.
func (a *attempt) has(outcomes ...string) bool {
	return slices.ContainsFunc(a.own(), func(run *record.Run) bool { return slices.Contains(outcomes, run.Outcome) })
}

// completed reports whether all of the job's nodes ran to completion.
func (a *attempt) completed() bool {
	return !a.short && !a.lacksAPiece() && !slices.ContainsFunc(a.own(), func(run *record.Run) bool { return run.Outcome != record.Completed })
}

func endOf(run *record.Run) float64 { return or(run.End, never) }

func nodesOf(run *record.Run) int {
	if run.Count > 0 {
		return run.Count
	}
	names, _ := hostlist.Expand(run.Nodes) // promise 2's check reports a bad list
	return len(names)
}

func or(value *float64, otherwise float64) float64 {
	if value == nil {
		return otherwise
	}
	return *value
}
