package bridge

import (
	"slices"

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
// machine looks there before the fence of an unheard script is lifted. It finds nothing if it cannot read that folder.

// A look is how far that has come. A new leader looks again.
type look struct{ due, begun, over bool }

// owesLook reports whether the piece's fence must stand until there has been one.
func (p *piece) owesLook() bool {
	h := p.hold
	return !p.look.over && h.machine != nil && slices.ContainsFunc(namesIn(p.row.Status.Unheard), p.mayRunScript) &&
		p.index < len(h.row.Tasks) && jobspec.RunsScript(p.task())
}

func (b *book) lookInFolder(p *piece) {
	p.look.begun = true
	machine, blank := b.machine, agent.BlankReceipt(p.row.Incarnation, p.hold.id.Job, p.task(), p.task().Script)
	var end *wire.ShareState
	b.env.Background(func() { end = machine.FindReceipt(blank) }, func() {
		if p.look.over = true; end != nil && b.pilots[p.row.Token] == p {
			p.takeReceipt(&wire.PilotReceipt{Share: end, Findings: &wire.Findings{Explained: true, ExitedWithZero: true}})
		}
		b.wake(p.hold)
	})
}
