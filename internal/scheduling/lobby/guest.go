package lobby

import "tutti/api/tuttiv1"

// NewID gives out an id for a job that does not pass through the lobby.
func (l *Lobby) NewID() uint64 { return l.newID(&tuttiv1.JobSpec{}) }
