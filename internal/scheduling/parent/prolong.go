package parent

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A running workflow gets more time on all of its clusters, or on none:
//  1. Each keeps the nodes for the limit that is wanted, and saves that before it says so.
//  2. Once all have, the parent saves the new limit. Nothing is saved before that, so a new leader wants nothing.
//  3. Whichever leader finds that a cluster's room differs from its own mind tells it again.

// roomPause is the least time between two such orders, unless there is news.
const roomPause = time.Second

// prolong takes an admin's request, and calls reply once every node has the limit, and a lease to match.
func (p *Parent) prolong(w *workflow, call *core.Call, limit float64, reply func()) error {
	wanted := core.DurationOf(limit)
	if err := p.mayProlong(w, limit); err != nil {
		return err
	}
	var room *wire.Room
	if wanted > w.limit() {
		room = &wire.Room{Wanted: int64(wanted), Id: p.env.Random() | 1}
		p.want(w, room)
	}
	attempt, deadline := w.row.Attempt, p.env.Now().Add(jobspec.ProlongPatience)
	var await func()
	await = func() {
		stopped := p.live[w.id] != w || w.row.Attempt != attempt || w.row.Stage != rows.ParentProgress_STAGE_STARTED
		late := p.env.Now() >= deadline
		var err error
		switch {
		case room != nil && w.wanted == room:
			err = p.decideLimit(w, limit, call.User, stopped, late)
		case !stopped && w.enforces(wanted) && w.leasedAhead(p.env.Now()):
			reply()
			return
		case stopped || late:
			err = jobspec.Unconfirmed(w.id, stopped)
		default:
			w.nextExtend = 0 // Its leases need not wait for the beat.
			p.wake(w)
		}
		if err != nil {
			p.env.Reply(call, nil, err)
		} else {
			p.timers.Set(&timers.Timer{}, p.env.Now().Add(jobspec.ProlongPoll), await)
		}
	}
	await()
	return nil
}

func (p *Parent) mayProlong(w *workflow, limit float64) error {
	if err := jobspec.CheckLimit(limit, p.site.Policy.MaxLimit); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if slices.ContainsFunc(w.spec.Pieces, func(piece *tuttiv1.Piece) bool { return jobspec.LimitOf(w.spec, piece) != w.spec.Limit }) {
		return jobspec.NotProlonged(w.id, "its pieces have different limits")
	}
	for _, pt := range w.parts {
		switch {
		case pt.ended():
		case jobspec.Remote(w.spec.Pieces[pt.pieces[0]]):
			return jobspec.NotProlonged(w.id, "the time on "+pt.name()+" is not this site's to give")
		case pt.link.cluster.Slurm != nil:
			return jobspec.NotProlonged(w.id, "Slurm may have planned other jobs for its nodes on "+pt.name())
		}
	}
	switch stage := w.row.Stage; {
	case stage == rows.ParentProgress_STAGE_STOPPING:
		return jobspec.NotProlonged(w.id, "it is being stopped")
	case stage == rows.ParentProgress_STAGE_GO:
		return connect.Errorf(connect.CodeUnavailable, "it is not yet known whether job %d has started, so it was given no more time", w.id)
	case w.wanted != nil:
		return connect.Errorf(connect.CodeUnavailable, "job %d is already being given more time", w.id)
	}
	return nil
}

// decideLimit ends the question once its answer is known, and returns a refusal if that is no.
func (p *Parent) decideLimit(w *workflow, limit float64, by string, stopped, late bool) (refusal error) {
	var silent *part
	for _, pt := range w.parts {
		switch room := pt.report.GetRoom(); {
		case p.hasLeft(w, pt):
		case room.GetId() != w.wanted.Id:
			silent = pt
		case room.Refusal != "":
			refusal = jobspec.NotProlonged(w.id, "on "+pt.name()+", "+room.Refusal)
		}
	}
	switch {
	case stopped:
		refusal = jobspec.NotProlonged(w.id, "it is being stopped")
	case refusal != nil:
	case silent == nil:
		w.row.Limit, w.row.KeepsLonger = limit, w.menu != nil && (w.row.Limit == 0 || w.row.KeepsLonger)
		w.applyChanges()
		p.note(w, 0, "%s", jobspec.LimitNote(limit, by))
		p.show(w, core.Time(w.row.ShownStart), w.summary.Reason)
	case late:
		refusal = connect.Errorf(connect.CodeUnavailable, "job %d was given no more time: %s did not answer", w.id, silent.name())
	default:
		return nil
	}
	p.want(w, nil)
	return refusal
}

func (p *Parent) want(w *workflow, room *wire.Room) {
	if w.wanted, w.nextRoom = room, 0; p.live[w.id] == w {
		p.wake(w)
	}
}

// hasLeft reports whether a part has ended, and none of its nodes waits to run an epilog.
func (g *registry) hasLeft(w *workflow, pt *part) bool {
	d := g.epilogs[w.id]
	return pt.ended() && (d == nil || !slices.Contains(d.row.Groups, pt.link.number()))
}

// enforces reports whether every piece that runs is known to have a limit that has been decided.
func (w *workflow) enforces(limit time.Duration) bool {
	return w.every(func(pt *part) bool {
		return pt.ended() || pt.report != nil && (pt.report.Room == nil || every(pt.report.Pieces, func(run *wire.RunStatus) bool {
			ownEnd := run.Outcome == wire.Outcome_OUTCOME_COMPLETED || run.Dismissed != wire.Outcome_OUTCOME_UNSPECIFIED
			return ownEnd || run.Limit >= int64(limit) || run.Limit == 0 && w.row.Limit == 0
		}))
	})
}

// sendRoom sees to the third rule.
func (r *runner) sendRoom(w *workflow) {
	differs := func(pt *part) bool {
		had := pt.report.GetRoom()
		return (had.GetId() != w.wanted.GetId() || had != nil && had.Limit != int64(w.limit())) && pt.link.open && !r.hasLeft(w, pt)
	}
	if !slices.ContainsFunc(w.parts, differs) || !r.reached(w, w.nextRoom) {
		return
	}
	w.nextRoom = r.env.Now().Add(roomPause)
	for _, pt := range slices.DeleteFunc(slices.Clone(w.parts), func(pt *part) bool { return !differs(pt) }) {
		room := &wire.Room{Limit: int64(w.limit()), Wanted: w.wanted.GetWanted(), Id: w.wanted.GetId()}
		r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Prolong{Prolong: &wire.Prolong{Job: w.id, Attempt: w.row.Attempt, Room: room}}})
	}
}
