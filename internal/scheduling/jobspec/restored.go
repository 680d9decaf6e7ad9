package jobspec

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// FirstAttempt returns the attempt with which a new job begins, given the last job number of the backup
// that was restored. An array's task may have had its id by then, and have been made and run only since.
func FirstAttempt(id, restored uint64) uint32 {
	if id/core.MaxGroups <= restored {
		return 2
	}
	return 1
}

// AsRemnant returns what a restored parent is told of a task and its script, which may be nil.
func AsRemnant(task *wire.Task, script *tuttiv1.Script) *wire.Task {
	told := &wire.Task{Piece: task.Piece, Name: task.Name, Comment: task.Comment, Grace: task.Grace, Abroad: task.Abroad, HomeJob: task.HomeJob}
	if script != nil {
		told.Script = &tuttiv1.Script{Hetjob: script.Hetjob}
	}
	return told
}

// WentBack begins the warning of a scheduler whose folders were all put back with no restore. It works all the same.
const WentBack = "its data has gone back"
