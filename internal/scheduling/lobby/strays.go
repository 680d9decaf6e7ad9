package lobby

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A job that was lost with a scheduler's disks may still be running. Nobody knows whose it is, so only an admin can cancel it.

// strayTable has the answers to those cancels.
const strayTable = 'Q'

// A StrayHost is a Host whose nodes can tell it of such jobs.
type StrayHost interface {
	// StrayJobs returns a job, or those of an array, if they have any.
	StrayJobs(id uint64) []uint64
	KillStrays(id uint64)
}

func (l *Lobby) vetCancelOfLost(by caller, request *tuttiv1.CancelRequest) (do func(), _ error) {
	id := request.Id
	host, ok := l.host.(StrayHost)
	if !ok || !by.admin || request.OnlyQueued || core.GroupOf(id) != l.group || l.isUnborn(id) || len(host.StrayJobs(id)) == 0 && l.CancelledStray(id) == nil {
		return nil, l.Absent(id)
	}
	return func() {
		for _, id := range append(host.StrayJobs(id), id) {
			l.env.Put(core.NumberKey(strayTable, id), &tuttiv1.Summary{Id: id, State: tuttiv1.State_STATE_CANCELLED, Reason: cancelledBy(by.user) + ", after its record was lost"})
			host.KillStrays(id)
		}
	}, nil
}

// CancelledStray describes such a job if it has been cancelled, or returns nil.
func (l *Lobby) CancelledStray(id uint64) *tuttiv1.Summary {
	if job := new(tuttiv1.Summary); l.env.Get(core.NumberKey(strayTable, id), job) {
		return job
	}
	return nil
}
