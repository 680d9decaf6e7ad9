package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/watch"
)

// stalledAfter is how long a step of a launch must have taken to be blamed for a missed window.
const stalledAfter = time.Second

// launcher is how far this process has come, if it is one.
var launcher progress

// A progress ends a launch that is still under way when its window closes, as on a mount that
// hangs, and names the step that it was stuck in. The share could never start anyway.
type progress struct {
	mu sync.Mutex
	// step is empty before the launch and after it.
	step  string
	since core.Time
	// inProfile is set if the step has come to the owner's login profile.
	inProfile bool
}

// watch begins the launch.
func (p *progress) watch(window *wire.Window) {
	p.enter("looking up its owner's account")
	time.AfterFunc(core.Time(window.Closes).Sub(Now()), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.step == "" {
			return
		}
		word := &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, Detail: agent.TooLate}
		if Now().Sub(p.since) >= stalledAfter {
			word = watch.Setback(p.step + " took too long")
			word.SlowProfile = p.inProfile
		}
		// A thread that is stuck for good would keep the pipe open.
		_ = cmp.Or(tell(word), syscall.Close(inherited))
		os.Exit(1)
	})
}

// enter names the next step.
func (p *progress) enter(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.step, p.since, p.inProfile = fmt.Sprintf(format, args...), Now(), false
}

func (p *progress) noteProfile() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inProfile = true
}

// finish returns only if the launch has not been given up, and then it never is.
func (p *progress) finish() { p.enter("") }
