package backup

import (
	"context"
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
	// respite comes between two hushes. It is as long as an answer may take, so that none waits for both.
	respite = 2 * time.Second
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

// tryCuts has all schedulers copied until that is at one moment, or the hush is the longest. It reports whether it was at one moment.
func tryCuts(ctx context.Context, copyAll func(*cut) error) (atOnce bool, err error) {
	for hush := leastHush; ; hush *= 2 {
		moment := &cut{hush: hush}
		if err := copyAll(moment); !errors.Is(err, errApart) {
			return moment.clean(), err
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(hush + respite):
		}
	}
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
