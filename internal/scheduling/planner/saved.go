package planner

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// The parent names the waiting parts in each session, but a new leader may have none for a while. So the
// first savedParts are saved with their joint starts, and stay so until they are twice as far down.
const savedParts = 512

// saveFront takes some of a survey's parts, which come after so many others.
func (p *Planner) saveFront(found []*wire.Openings, ahead int) {
	for i, o := range found {
		switch pt := p.parts.byJob[o.Job]; {
		case pt == nil || pt.hold != nil || pt.spec.Booked || pt.isAlternative():
		case ahead+i >= 2*savedParts:
			p.unsavePart(pt)
		case ahead+i < savedParts && !pt.saved:
			p.savePart(pt)
		}
	}
}

func (p *Planner) savePart(pt *part) {
	spec := pt.spec
	if spec.Priority != pt.Priority {
		spec = proto.CloneOf(spec)
		spec.Priority = pt.Priority
	}
	pt.saved = true
	p.host.SavePart(&rows.ChildPart{Part: spec, From: pt.From, SlipsUntil: pt.slipsUntil})
}

func (p *Planner) unsavePart(pt *part) {
	if pt.saved {
		pt.saved = false
		p.host.DeletePart(pt.ID)
	}
}

// RestorePart queues a part that an earlier leader saved. It stays as long as that leader would have kept it.
func (p *Planner) RestorePart(row *rows.ChildPart) {
	pt := p.partFor(row.Part)
	pt.saved, pt.slipsUntil = true, row.SlipsUntil
	pt.SetFrom(row.From)
	p.refile(pt)
}

// MayLackParts follows the last RestorePart, and reports whether the earlier leader may have had more than it saved.
func (p *Planner) MayLackParts() bool { return p.Waiting() >= savedParts }
