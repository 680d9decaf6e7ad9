package jobspec

import "tutti/internal/contract/core"

// FirstAttempt returns the attempt with which a new job begins, given the last job number of the backup
// that was restored. An array's task may have had its id by then, and have been made and run only since.
func FirstAttempt(id, restored uint64) uint32 {
	if id/core.MaxGroups <= restored {
		return 2
	}
	return 1
}

// WentBack begins the warning of a scheduler whose folders were all put back with no restore. It works all the same.
const WentBack = "its data has gone back"
