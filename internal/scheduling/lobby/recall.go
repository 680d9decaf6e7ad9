package lobby

import (
	"cmp"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A recall is saved before the attempt is told to stop. So it decides the job's fate, whichever end is heard of first.

// Recalled reports whether a job is to run again, however one of its attempts has ended.
func Recalled(t *rows.Ticket, attempt uint32) bool { return attempt <= t.GetRecall().GetAttempt() }

// WhyRecalled is the reason for the requeue of such an attempt.
func WhyRecalled(t *rows.Ticket) string { return t.Recall.By + " asked for that" }

// Heed takes what a job's own processes have asked for in its present attempt.
func (l *Lobby) Heed(id uint64, wish wire.Wish) {
	if wish == wire.Wish_WISH_UNSPECIFIED {
		return
	}
	if job, ok := l.changeable(id); ok && !job.NoRequeue {
		if !l.HeedHold(id, job.Attempt, wish) && !Recalled(job.Ticket, job.Attempt) {
			l.recall(id, job, itself, 0)
		}
	}
}

// itself is who a job's own requests are from.
const itself = "the job"

// HeedHold takes the wish of any attempt, however late it is heard, and reports whether it was a new request for
// a hold. Word of one is repeated, and must not undo a release. A later attempt that has begun is stopped for it.
func (l *Lobby) HeedHold(id uint64, attempt uint32, wish wire.Wish) bool {
	job, ok := l.changeable(id)
	if !ok || job.NoRequeue || wish != wire.Wish_WISH_REQUEUE_HELD || attempt <= job.Ticket.GetRecall().GetHeeded() {
		return false
	}
	t := revised(job.Ticket)
	t.Recall = proto.CloneOf(cmp.Or(t.Recall, &rows.Recall{}))
	t.Recall.Heeded = attempt
	if job.Begun || attempt == job.Attempt {
		job.Ticket = t
		l.recall(id, job, itself, tuttiv1.Cause_CAUSE_HELD)
		return true
	}
	if t.Hold != tuttiv1.Cause_CAUSE_HELD_BY_ADMIN {
		t.Hold = tuttiv1.Cause_CAUSE_HELD
	}
	l.host.Note(id, "held by "+itself)
	l.saveTries(id, t)
	return true
}

func (l *Lobby) recall(id uint64, job Job, by string, hold tuttiv1.Cause) {
	t := revised(job.Ticket)
	if was := t.Recall.GetHold(); was == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN || hold == 0 {
		hold = was
	}
	t.Recall = &rows.Recall{Attempt: job.Attempt, By: by, Hold: hold, Heeded: t.Recall.GetHeeded()}
	l.host.SetTicket(id, t)
	l.host.Recall(id)
}

// mayRecall reports whether a job is running, and could run again if it were stopped.
func (l *Lobby) mayRecall(id uint64, job Job) bool {
	return job.Begun && job.Started != 0 && !job.NoRequeue && l.env.Now() <= l.host.LastStart(id)
}

// vetRequeue is vetUpdate for a request that is the caller's to make. It is refused unless some job can be requeued.
func (l *Lobby) vetRequeue(c *rows.Change, request *tuttiv1.UpdateRequest, ids []uint64) error {
	named := request.Id
	if !proto.Equal(request, &tuttiv1.UpdateRequest{Id: named, Key: request.Key, Requeue: true, Held: request.Held, AsOwner: request.AsOwner}) || releases(c) {
		return connect.NewError(connect.CodeInvalidArgument, "a requeue goes with no other change but a hold")
	}
	if len(ids) == 0 {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d has finished, and stays so: to run it again, use tutti retry or submit it again", named)
	}
	var refusal error
	for _, id := range ids {
		switch job, _ := l.host.Live(id); {
		case l.mayRecall(id, job):
			return nil
		case job.NoRequeue:
			refusal = connect.Errorf(connect.CodeFailedPrecondition, "job %d has no_requeue, and runs at most once: cancel it, and submit it again", named)
		case job.Begun && job.Started != 0:
			refusal = connect.Errorf(connect.CodeFailedPrecondition, "job %d has no time left for another run, by its deadline or reservation, so it was not requeued", id)
		case job.Begun:
			refusal = connect.Errorf(connect.CodeUnavailable, "it is not yet known whether job %d has started, so it was not requeued", id)
		}
	}
	return cmp.Or(refusal, error(connect.Errorf(connect.CodeFailedPrecondition, "job %d is not running, so there is nothing to requeue", named)))
}
