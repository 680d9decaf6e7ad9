package parent

import (
	"tutti/internal/contract/wire"
)

func (g *registry) sendDecline(pt *part, apart bool) {
	g.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Decline{Decline: &wire.Decline{Job: pt.known().Job, Apart: apart}}})
}

func (g *registry) sendWatch(pt *part) {
	g.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: pt.known()}}})
}

// watchAfresh sends parts that have so changed that the children replace them, and forget their joint start.
func (g *registry) watchAfresh(w *workflow) {
	for _, pt := range w.parts {
		pt.openings, pt.aim = openings{}, aim{}
		g.sendWatch(pt)
	}
}

func (g *registry) sendWithdraw(w *workflow, pt *part) { g.withdraw(pt.link, w.id) }

func (g *registry) withdraw(l *link, job uint64) {
	send := g.env.Send
	if job > g.lastID() {
		// The submission was never saved, and the next one's early Ask must not come first.
		send = g.env.Advise
	}
	l.carry(send, &wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: job}}})
}

func (g *registry) sendRank(w *workflow, pt *part) {
	rank := &wire.Rank{Job: w.id, Attempt: w.row.Attempt, Priority: int64(w.spec.Priority)}
	g.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Rank{Rank: rank}})
}

func (g *registry) commitMessage(w *workflow, pt *part) *wire.ToChild {
	commit := &wire.Commit{Job: w.id, Attempt: w.row.Attempt, Revision: w.row.Revision, Fallback: w.row.Fallback, Hope: w.hope}
	commit.AfterEpilogs = g.epilogsMayRun(w.id)
	if w.menu != nil && w.row.Acknowledged != 0 {
		commit.Tasks = g.tasks(w, w.spec, pt)
	}
	return &wire.ToChild{Body: &wire.ToChild_Commit{Commit: commit}}
}

func (g *registry) sendAbort(w *workflow, pt *part, revision uint32) {
	pt.tentative = 0
	abort := &wire.Abort{Job: w.id, Attempt: w.row.Attempt, Revision: revision}
	g.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Abort{Abort: abort}})
}

func (g *registry) sendRelease(l *link, job uint64, attempt uint32, outcome wire.Outcome) {
	release := &wire.Release{Job: job, Attempt: attempt, Outcome: outcome, ScriptEnded: g.scriptEnded(job, attempt)}
	if w := g.live[job]; w != nil {
		if release.Fallback = w.row.Fallback; outcome == wire.Outcome_OUTCOME_PREEMPTED {
			release.Payer = w.row.Culprit.GetPayer()
		}
	}
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Release{Release: release}})
}

func (g *registry) sendForget(l *link, m *wire.Forget) {
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Forget{Forget: m}})
}
