package parent

import (
	"time"

	"tutti/internal/contract/core"
)

// None of these numbers bears on safety.
const (
	// openingTime is how long clients wait for a link after a change of leader.
	openingTime = time.Second
	// settlingTime is how long after that they wait for a child's new leader to hear its agents.
	settlingTime = 2 * time.Second
	// answerPatience is how long a submission or query waits for the children,
	// before it is answered with what is known. A listing waits so long for each slice of its estimates.
	answerPatience = 1500 * time.Millisecond
	// planPatience is longer, because a plan has nothing to fall back on.
	planPatience = core.PlanPatience

	// maxRounds is how many rounds of quotes may fail in a row before a pause.
	maxRounds  = 3
	retryPause = 500 * time.Millisecond
	// holdPatience bounds how long a slow child keeps its partners' nodes idle.
	holdPatience = core.TentativeLife / 2
	// commitSlack is how long after T holds may still be committed. The rest of
	// the start deadline is for arming and go.
	commitSlack = core.StartDeadline / 2
	// moveSlack takes its place for a move, which gives up a safe start. The steps that
	// remain take about three times as long as the holds did.
	moveSlack = core.StartDeadline / 8

	// moveFreeze is how long before arming the start stops moving.
	moveFreeze = time.Second

	// leasePeriod is the time between extensions of a lease.
	leasePeriod = 200 * time.Millisecond
	// clockPeriod is the time between looks at a clock that is out of step.
	clockPeriod = 20 * time.Millisecond

	// maxHistory is how many events a workflow keeps.
	maxHistory = 64
)

// worthMoving reports whether a start should move from current to earlier.
func worthMoving(now, current, earlier core.Time) bool {
	return current.Sub(earlier) >= core.MoveGain(current.Sub(now))
}

// lastMove returns the time from which a start no longer moves.
func lastMove(start core.Time) core.Time {
	return start.Add(-core.ArmAhead - moveFreeze)
}
