package core

// A Checkpointer is a Scheduler that saves some things only now and then.
type Checkpointer interface {
	// Checkpoint saves them now, since a backup is about to be taken.
	Checkpoint()
}
