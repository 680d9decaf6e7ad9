package bridge

import (
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// noteUndelivered keeps a pilot's last word on its tunnels, which stands if Slurm ends its job. After its ending the list can only shrink.
func (p *piece) noteUndelivered(share *wire.ShareState) {
	switch status, told := p.row.Status, share.GetUndelivered(); {
	case share.GetPhase() != wire.ShareState_PHASE_ENDED:
	case p.row.Ending == nil:
		status.Undelivered = slices.Clone(told[:min(len(told), jobspec.MaxPieces)])
	default:
		status.Undelivered = slices.DeleteFunc(slices.Clone(status.Undelivered), func(far int32) bool { return !slices.Contains(told, far) })
	}
}

// leaves reports whether the parent has said that the piece's last bytes are waited for no more.
func (p *piece) leaves() bool { return slices.Contains(p.hold.leaving, p) }
