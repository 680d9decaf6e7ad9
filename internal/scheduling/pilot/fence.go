package pilot

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Slurm may give up a node that is only cut off, and the workflow then runs again. So a piece is frozen once
// neither the bridge nor Slurm has said for FenceTime that it goes on. Word from either thaws it.
const (
	// FenceTime outlasts a ten-minute outage of both.
	FenceTime = 11 * time.Minute
	// The fence is put off each affirmPeriod. Slurm is asked only if the bridge is late for that.
	affirmPeriod = 20 * time.Second
)

// FirstVigil is how long guards wait for a silent pilot at the gate and on the first lease, and later they wait for the node
// timeout. Slurm takes 20 s to free the other nodes of a job that has a dead one, and they must be free within 30 s.
const FirstVigil = 6 * time.Second

// SlurmsTurn is how long Slurm may take to signal a job's processes, which it does one by one.
const SlurmsTurn = 2 * time.Second

// LostMark is the comment with which a guard cancels a job whose pilot has fallen silent.
const LostMark = "tutti: the job has lost its first node"

// Affirm says that the piece was still wanted at some time. Advance must follow.
func (p *Pilot) Affirm(at core.Time) {
	if p.goesOn() && at >= p.affirmed.Add(affirmPeriod) {
		p.affirmed = at
		renewal := &wire.Renewal{Share: share, Fence: int64(at.Add(FenceTime))}
		p.order(&wire.ToAgent{Body: &wire.ToAgent_Renew{Renew: &wire.RenewFences{Renewals: []*wire.Renewal{renewal}}}})
	}
}

func (p *Pilot) goesOn() bool {
	return p.next.Lease != 0 && p.next.Kill == wire.Outcome_OUTCOME_UNSPECIFIED && p.next.Share.GetPhase() != wire.ShareState_PHASE_ENDED
}

func (p *Pilot) enquire() {
	if now := p.env.Now(); p.goesOn() && now >= max(p.affirmed, p.enquired).Add(affirmPeriod+receiptAfter) {
		p.enquired = now
		p.env.Enquire()
	}
}
