package child

import "tutti/internal/contract/wire"

// FollowRevocations must be called before Start. A call with wire.Revocations then says that there are more.
func (c *Child) FollowRevocations(all func() []*wire.Revocation) { c.lobby.FollowRevocations(all) }

// SubmittedBy implements lobby.Host.
func (c host) SubmittedBy(id uint64) string {
	return c.jobs.get(id).spec.SubmittedBy
}
