package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A machine may lack what only scripts' own commands need. Each job then fails at once, and leaves it free for the next. No one
// such end says whose fault it is. So a machine is taken out after a streak of them, for several users, one of whom fares well elsewhere.
const (
	streakLength = 6
	// atOnce is how soon a script must fail to count.
	atOnce       = 30 * time.Second
	streakReason = unfitReason + "job after job has failed at once, for several users"
)

// streaks are not saved, so a new leader counts afresh.
type streaks struct {
	// failed has, by agent, the scripts that have failed at once since one ended otherwise.
	failed map[*peer]streak
	// completed has each user's latest script to do so.
	completed map[string]completion
}

type streak struct {
	length int
	users  []string
}

type completion struct {
	agent *peer
	at    core.Time
}

// followStreak takes the end of any share.
func (f *Fleet) followStreak(s *share, end *wire.ShareState) {
	if !s.runsScript() || !end.Ran || end.Killed || end.OutOfMemory {
		return
	}
	all, p, user := &f.unfit.streaks, s.agent, s.run.row.Task.User
	if all.failed == nil {
		*all = streaks{map[*peer]streak{}, map[string]completion{}}
	}
	if end.Outcome == wire.Outcome_OUTCOME_COMPLETED {
		all.completed[user] = completion{p, f.env.Now()}
	}
	if end.Outcome != wire.Outcome_OUTCOME_FAILED || ranFor(end) > atOnce {
		delete(all.failed, p)
		return
	}
	streak := all.failed[p]
	if streak.length++; !slices.Contains(streak.users, user) {
		streak.users = append(streak.users, user)
	}
	all.failed[p] = streak
	if streak.length >= streakLength && len(streak.users) > 1 && f.mayDrainFor(strings.TrimPrefix(streakReason, unfitReason), p) && f.anyFaresWell(streak.users, p) {
		delete(all.failed, p)
		f.takeOut(f.nodesOf(p, func(reason string) bool { return reason == "" }), streakReason)
	}
}

// anyFaresWell reports whether one of some users has a script running on another machine, or has just completed one there.
func (f *Fleet) anyFaresWell(users []string, suspect *peer) bool {
	for _, r := range f.runs { //nolint:gocritic // any will do
		if r.row.Scripted && r.lead != nil && r.lead.agent != suspect && r.lead.started && !r.decided() && slices.Contains(users, r.row.Task.GetUser()) {
			return true
		}
	}
	return slices.ContainsFunc(users, func(user string) bool {
		last := f.unfit.streaks.completed[user]
		return last.agent != nil && last.agent != suspect && f.env.Now() < last.at.Add(suspicionLasts)
	})
}
