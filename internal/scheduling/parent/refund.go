package parent

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The end of a hetjob's script may be heard of after its other pieces have been charged, and forgotten by their clusters.
// What they used after it is then taken back. The cluster that has just reported learns that from its order to forget.

// leastRefund is more than the rounding that is left of a charge that has been cut before.
const leastRefund = 0.01

// waiveInLoss does so for a hetjob's earlier attempt. It returns the time after which no piece counts, or zero.
func (p *Parent) waiveInLoss(from *link, loss *rows.ParentLoss) (until core.Time) {
	var spec *tuttiv1.JobSpec
	if w := p.live[loss.Job]; w != nil && p.task(w, 0).Script.GetHetjob() {
		spec = w.spec
	} else if job := p.stored(loss.Job); job != nil && job.Attempt != loss.Attempt && job.Spec.Pieces[0].Script.GetHetjob() {
		spec = job.Spec
	} else {
		return 0
	}
	for _, run := range loss.Runs {
		until = cmp.Or(until, afterScript(core.Time(loss.Runs[0].ScriptEnded), core.Time(run.Ended)))
	}
	for piece, run := range loss.Runs {
		nodes := nodesIn(loss, spec, piece)
		if excess := jobspec.Excess(nodes, run, until); excess > leastRefund {
			cut := proto.CloneOf(run)
			cut.NodeSeconds, cut.Partial = new(jobspec.Used(nodes, run)-excess), true
			p.chargeMore(loss, cut)
			loss.Runs[piece] = cut
			p.refund(from, int(loss.Groups[piece]), loss.Job, loss.Attempt, spec, excess)
		}
	}
	return until
}

// waiveInArchive does so for a finished workflow's last attempt, given the status of its first piece.
func (p *Parent) waiveInArchive(from *link, job *tuttiv1.Job, first *wire.RunStatus) (until core.Time) {
	gone := core.Time(first.ScriptEnded)
	until = afterScript(gone, core.TimeOf(job.Ended))
	if until == 0 || !job.Spec.Pieces[0].Script.GetHetjob() {
		return 0
	}
	job.Runs[0].Ended = gone.Seconds() // Later reports are cut by that.
	for i, run := range job.Runs {
		piece := job.Spec.Pieces[i]
		charged := &wire.RunStatus{Started: int64(core.TimeOf(run.Started)), Ended: int64(core.TimeOf(run.Ended)), NodeSeconds: run.NodeSeconds, Partial: true}
		if excess := jobspec.Excess(piece.Nodes, charged, until); excess > leastRefund {
			*run.NodeSeconds -= excess
			p.refund(from, p.site.Cluster(piece.Cluster).Group, job.Summary.Id, job.Attempt, job.Spec, excess)
		}
	}
	return until
}

func (p *Parent) refund(from *link, group int, job uint64, attempt uint32, spec *tuttiv1.JobSpec, nodeSeconds float64) {
	if l := p.link(group); l != from {
		refund := &wire.Refund{Job: job, Attempt: attempt, Account: spec.Account, User: spec.User, NodeSeconds: nodeSeconds}
		p.send(l, &wire.ToChild{Body: &wire.ToChild_Refund{Refund: refund}})
	}
}
