package backup

import (
	"errors"
	"sync"
	"time"
)

// No scheduler's copy may show news that another sent after its own copy was made. So each leader
// is hushed, from when it is asked: it sends the other schedulers nothing for a moment. If the first
// was asked less than that long before the last answered, all the copies fall within every hush.

// A hush begins short, since it holds up workflows, and doubles for as long as a session can bear it.
const (
	leastHush = 100 * time.Millisecond
	// MostHush is the longest that a leader may be asked for.
	MostHush = 800 * time.Millisecond
)

// hushedFormat is the first whose backups can be of one moment.
const hushedFormat = 5

var errApart = errors.New("the schedulers' moments are too far apart")

// A cut is one try at copying every scheduler at the same moment.
type cut struct {
	hush time.Duration

	mu              sync.Mutex
	asked, answered time.Time
}

// note takes the times between which one copy was fixed. It fails if there is to be another try.
func (c *cut) note(asked, answered time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asked.IsZero() || asked.Before(c.asked) {
		c.asked = asked
	}
	if answered.After(c.answered) {
		c.answered = answered
	}
	if !c.clean() && c.hush < MostHush {
		return errApart
	}
	return nil
}

func (c *cut) clean() bool { return c.answered.Sub(c.asked) < c.hush }
