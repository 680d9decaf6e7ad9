package parent

import "tutti/internal/contract/wire"

// FollowRevocations must be called before Start. A call with wire.Revocations then says that there are more.
func (p *Parent) FollowRevocations(all func() []*wire.Revocation) { p.lobby.FollowRevocations(all) }

// SubmittedBy implements lobby.Host.
func (p host) SubmittedBy(id uint64) string {
	if w := p.live[id]; w != nil {
		return w.spec.SubmittedBy
	}
	return ""
}
