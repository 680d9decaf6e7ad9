package core

import "time"

// A Waiter is a Scheduler with something to do while nothing vouches for the clock, and it may not start.
type Waiter interface {
	// Wait says for how long the group has had a leader. It comes after the last Load, any number of times,
	// and once more just before Start. It may change rows and witness, but must not read the time.
	Wait(waited time.Duration)
}
