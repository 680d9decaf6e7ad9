package bridge

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// readReceipt takes the ending from the pilot's receipt in Slurm, if it has left one.
func (p *piece) readReceipt() {
	if j := p.hold.ownJob(p.receiptKey()); j != nil && j.Receipt != nil {
		p.takeReceipt(j.Receipt)
	}
}

func (p *piece) takeReceipt(receipt *wire.PilotReceipt) {
	if p.row.Ending == nil {
		offset := core.Time(0).Sub(p.hold.start())
		p.noteStart(receipt.Share, offset)
		p.noteReadiness(receipt.Share, offset)
		p.noteEnd(receipt, offset)
		p.hold.save()
	}
}

// A pilot that is cut off from Slurm too can leave word of an exit with 0 only in the script's working folder. So the bridge's
// machine looks there before the fence of an unheard script is lifted. There is no receipt only if it has read that very folder, or lacks
// one that is on the node's own disk. After any other answer nobody knows whether the script had completed.

// A look that cannot tell is tried mostLooks times, lookPause apart.
const (
	mostLooks = 4
	lookPause = 10 * time.Second
)

// A look is how far that has come. A new leader looks again.
type look struct {
	due, over bool
	// tries counts those that could not tell, and next is when another may begin.
	tries int
	next  core.Time
}

// owesLook reports whether the piece's fence must stand until there has been one.
func (p *piece) owesLook() bool {
	h := p.hold
	return !p.look.over && h.machine != nil && slices.ContainsFunc(namesIn(p.row.Status.Unheard), p.mayRunScript) &&
		p.index < len(h.row.Tasks) && jobspec.RunsScript(p.task())
}

func (b *book) lookInFolder(p *piece) {
	p.look.next = core.Never
	machine, blank := b.machine, agent.BlankReceipt(p.row.Incarnation, p.hold.id.Job, p.task(), p.task().Script)
	blank.Folder = p.row.Folder
	var answer *wire.Receipt
	b.env.Background(func() { answer = machine.FindReceipt(blank) }, func() {
		if b.pilots[p.row.Token] == p {
			p.weighLook(answer)
			b.wake(p.hold)
		}
	})
}

func (p *piece) weighLook(answer *wire.Receipt) {
	status := p.row.Status
	switch finding := answer.GetFinding(); {
	case answer.GetExit() != nil:
		p.takeReceipt(&wire.PilotReceipt{Share: answer.Exit, Findings: &wire.Findings{Explained: true, ExitedWithZero: true}})
	case finding == wire.Finding_FINDING_NONE, finding == wire.Finding_FINDING_NO_FOLDER && p.row.Folder != nil && !p.row.Folder.Shared:
	case p.look.tries+1 < mostLooks:
		p.look.tries, p.look.next = p.look.tries+1, p.hold.env.Now().Add(lookPause)
		return
	case p.row.Ending == nil && jobspec.Lost(status.Outcome) && !status.Untold:
		status.Untold, status.Detail = true, status.Detail+", and the bridge's machine could not read its folder to see whether it had completed"
		p.hold.save()
	}
	p.look.over = true
}
