package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/history"
)

// An ownEnv leads back to the parent, for those who have only its environment.
type ownEnv struct {
	core.SchedulerEnv
	registry *registry
}

type guestArchive struct{ history.Table }

func (guestArchive) Put(env core.SchedulerEnv, id uint64, job *tuttiv1.Job) {
	env.(ownEnv).registry.lobby.History.Put(id, job)
}
