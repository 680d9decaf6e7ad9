package parent

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func (p *Parent) sendDecline(pt *part, apart bool) {
	p.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Decline{Decline: &wire.Decline{Job: pt.known().Job, Apart: apart}}})
}

func (p *Parent) sendWatch(pt *part) {
	p.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: pt.known()}}})
}

func (p *Parent) sendWithdraw(w *workflow, pt *part) { p.withdraw(pt.link, w.id) }

func (p *Parent) withdraw(l *link, job uint64) {
	send := p.env.Send
	if job > (host{p}).LastID() {
		// The submission was never saved, and the next one's early Ask must not come first.
		send = p.env.Advise
	}
	l.carry(send, &wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: job}}})
}

func (p *Parent) sendRank(w *workflow, pt *part) {
	rank := &wire.Rank{Job: w.id, Attempt: w.row.Attempt, Priority: int64(w.spec.Priority)}
	p.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Rank{Rank: rank}})
}

func (p *Parent) commitMessage(w *workflow, pt *part) *wire.ToChild {
	commit := &wire.Commit{Job: w.id, Attempt: w.row.Attempt, Revision: w.row.Revision, Fallback: w.row.Fallback, Hope: w.hope}
	if w.menu != nil && w.row.Acknowledged != 0 {
		commit.Tasks = p.tasks(w, w.spec, pt)
	}
	return &wire.ToChild{Body: &wire.ToChild_Commit{Commit: commit}}
}

func (p *Parent) sendAbort(w *workflow, pt *part, revision uint32) {
	pt.tentative = 0
	abort := &wire.Abort{Job: w.id, Attempt: w.row.Attempt, Revision: revision}
	p.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Abort{Abort: abort}})
}

func (p *Parent) sendRelease(l *link, job uint64, attempt uint32, outcome wire.Outcome) {
	release := &wire.Release{Job: job, Attempt: attempt, Outcome: outcome, ScriptEnded: p.scriptEnded(job, attempt)}
	if w := p.live[job]; w != nil {
		release.Fallback = w.row.Fallback
	}
	p.send(l, &wire.ToChild{Body: &wire.ToChild_Release{Release: release}})
}

func (p *Parent) sendForget(l *link, job uint64, attempt uint32, chargedUntil core.Time) {
	p.send(l, &wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: job, Attempt: attempt, ChargedUntil: int64(chargedUntil)}}})
}
