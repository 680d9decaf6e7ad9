package core

// Optional lists every interface that a replica looks for in its Scheduler. Whatever wraps a
// Scheduler must pass them all on.
type Optional interface {
	Follower
	Decoder
	Waiter
	Checkpointer
	NumberSkipper
	Renumberer
	Measurer
	Partnered
}
