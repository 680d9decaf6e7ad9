package parent

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// unreachable turns away a query that needs a closed link. If the link is
// expected to open, the call is parked instead, and served again later.
func (g *registry) unreachable(call *core.Call, l *link) error {
	if g.env.Now() < l.expected {
		g.parked = append(g.parked, call)
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, l.outOfReach())
}

// shownState is the saved state, unless the time to start is over and a lone piece is being stopped.
func (g *registry) shownState(w *workflow) tuttiv1.State {
	stopping := w.row.State == tuttiv1.State_STATE_PROMISED && w.row.Stage == rows.ParentProgress_STAGE_STOPPING
	if stopping && slices.ContainsFunc(w.runs(), alive) && g.reached(w, w.start().Add(core.StartDeadline)) {
		return tuttiv1.State_STATE_RUNNING
	}
	return w.row.State
}

// alive marks a piece that has not ended, and has started on some nodes or may have.
func alive(run *wire.RunStatus) bool {
	return run.GetEnded() == 0 && (!notStarted(run) || run.GetOutcome() != 0 && run.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED)
}

// checkReach returns an error if the workflow, or one of the array's tasks, may have
// started or ended without the parent knowing.
func (p *Parent) checkReach(id uint64) error {
	if every(p.links, func(l *link) bool { return l.open }) {
		return p.checkLag(id)
	}
	for _, job := range append([]uint64{id}, p.lobby.Underway(id)...) {
		if w := p.live[job]; w != nil && w.decided() && closedLink(w.parts) != nil {
			return connect.NewError(connect.CodeUnavailable, closedLink(w.parts).outOfReach())
		}
	}
	return p.checkLag(id)
}

func (p *Parent) unpark() {
	parked := p.parked
	p.parked = nil
	for _, call := range parked {
		p.Serve(call)
	}
}

func (p *Parent) plan(call *core.Call, spec *tuttiv1.JobSpec) error {
	if queues, err := p.lobby.Plan(call, spec); !queues {
		return err
	}
	spec = jobspec.AsUrgent(spec)
	if m := p.agreeing.newMenu(0, spec, p.env.Now()); m != nil {
		p.agreeing.planChoice(call, spec, m)
		return nil
	}
	parts := p.splitParts(0, jobspec.AsBooked(spec), spec.Pieces, p.env.Now())
	if l := closedLink(parts); l != nil {
		return p.unreachable(call, l)
	}
	last := p.lodgeParts(spec, parts)
	p.agreeing.probe(parts, p.env.Now().Add(planPatience), func(pl *poll) {
		if pt := pl.silent(); pt != nil {
			p.env.Reply(call, nil, connect.Errorf(connect.CodeUnavailable, "cluster %s did not answer in time", pt.name()))
			return
		}
		if why := pl.refusal(); why != "" {
			p.env.Reply(call, nil, connect.NewError(connect.CodeInvalidArgument, why))
			return
		}
		o := pl.outlook(p.env.Now()).by(min(last, pl.lastStart(spec.Deadline)))
		if why := pl.missesBooking(o); why != "" {
			o = outlook{start: o.start, reason: why}
		}
		p.env.Reply(call, &tuttiv1.PlanResponse{Start: o.start.Seconds(), Forecast: o.forecast(), Promisable: o.firm, Reason: o.reason}, nil)
	})
	return nil
}

// get describes a job, with the outlook if it is a waiting workflow. If that is nil, the children are asked.
func (p *Parent) get(call *core.Call, id uint64, o *outlook) error {
	w := p.live[id]
	if w != nil {
		if l := closedLink(w.parts); l != nil {
			return p.unreachable(call, l)
		}
		if p.awaitsAgents(w) {
			p.parked = append(p.parked, call)
			return nil
		}
		if o == nil && w.queued() {
			p.getWithEstimate(call, w)
			return nil
		}
	}
	job := p.lookUp(id)
	if job == nil {
		if err := p.checkReach(id); err != nil {
			return err
		}
		return p.lobby.Get(call, id)
	}
	if job.Detail != "" && jobspec.MaySee(job.Spec, call.User, call.Admin) {
		job = p.stored(id)
		reveal(job)
		job.Summary = finalSummary(job)
		p.showResults(job)
	}
	job.Spec = p.lobby.WithScripts(p.lobby.Scripts.FillChosen(id, job.Spec), job.Summary.ArrayId)
	if job.Asked != nil && jobspec.MaySee(job.Spec, call.User, call.Admin) {
		job.Asked = p.lobby.Scripts.Fill(cmp.Or(job.Summary.ArrayId, id), &tuttiv1.JobSpec{Pieces: job.Asked}).Pieces
	}
	jobspec.Conceal(job, call.User, call.Admin)
	if w != nil {
		job.Summary = w.outlookOr(*cmp.Or(o, &outlook{})).shownWith(p.explained(w))
	}
	p.env.Reply(call, &tuttiv1.GetResponse{Job: job}, nil)
	return nil
}

// lookUp returns a live or finished workflow, or nil.
func (p *Parent) lookUp(id uint64) *tuttiv1.Job {
	if w := p.live[id]; w != nil {
		return w.job()
	} else if job := p.guest(id); job != nil {
		return job
	}
	return p.showResults(p.finished(id))
}

func (w *workflow) job() *tuttiv1.Job {
	job := &tuttiv1.Job{Summary: w.summary, Spec: lobby.Asked(w.spec, w.row.Ticket), Attempt: w.row.Attempt, FalseStarts: w.row.FalseStarts, History: slices.Clone(w.row.History)}
	job.LastRuns = w.row.LastRuns
	if w.menu != nil {
		job.AskedLimit = w.asked.Limit
		for _, piece := range w.asked.Pieces {
			job.Asked = append(job.Asked, jobspec.WithoutScript(piece))
		}
	}
	runs := w.runs()
	if w.row.Stage >= rows.ParentProgress_STAGE_GO || slices.ContainsFunc(runs, func(run *wire.RunStatus) bool { return run != nil }) {
		for piece, run := range runs {
			job.Runs = append(job.Runs, jobspec.PieceRun(w.spec.Pieces[piece].Nodes, run))
		}
	}
	return job
}

// explained returns w's summary as of now, with any fault that holds it up.
func (p *Parent) explained(w *workflow) *tuttiv1.Summary {
	summary := w.summary
	if obstacle := p.obstacle(w); obstacle != "" {
		summary = proto.CloneOf(summary)
		summary.Reason = obstacle
		if summary.State == tuttiv1.State_STATE_WAITING {
			summary.Cause = tuttiv1.Cause_CAUSE_UNAVAILABLE
		}
	}
	return p.withSilence(w, summary)
}

func (p *Parent) status() *tuttiv1.StatusResponse {
	status := &tuttiv1.StatusResponse{
		Name:    p.site.GroupName(core.ParentGroup),
		Now:     p.env.Now().Seconds(),
		Queued:  p.counts[tuttiv1.State_STATE_WAITING],
		Held:    p.counts[tuttiv1.State_STATE_PROMISED],
		Running: p.counts[tuttiv1.State_STATE_RUNNING],
	}
	status.Warnings = slices.Concat(p.lobby.Warnings(), p.shortSlots())
	for _, l := range p.links {
		if l.unneeded() {
			continue
		}
		if !l.open {
			status.Warnings = append(status.Warnings, l.outOfReach())
		} else if !p.env.InStep(l.cluster.Group) {
			status.Warnings = append(status.Warnings, l.outOfStep())
		}
	}
	return status
}
