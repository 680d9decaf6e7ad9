package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A machine may lack what only scripts' own commands need. Each job then fails at once, and leaves it free for the next. No one
// such end says whose fault it is. So a machine is taken out after a streak of them, for several users whose scripts do run elsewhere.
const (
	streakLength = 6
	// atOnce is how soon a script must fail to count.
	atOnce       = 30 * time.Second
	streakReason = unfitReason + "job after job has failed at once, of users whose jobs run elsewhere"
)

// streaks are not saved, so a new leader counts afresh.
type streaks struct {
	// failed has, by agent, the owners of the scripts that have failed at once since one ended otherwise.
	failed map[*peer][]string
	// completed has each user's latest script to do so.
	completed map[string]completion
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
		*all = streaks{map[*peer][]string{}, map[string]completion{}}
	}
	if end.Outcome == wire.Outcome_OUTCOME_COMPLETED {
		all.completed[user] = completion{p, f.env.Now()}
	}
	if end.Outcome != wire.Outcome_OUTCOME_FAILED || ranFor(end) > atOnce {
		delete(all.failed, p)
		return
	}
	all.failed[p] = append(all.failed[p], user)
	if users := all.failed[p]; len(users) >= streakLength {
		// A few go on to the next streak, so that one user's array does not hide the others.
		users = slices.Compact(slices.Sorted(slices.Values(users)))
		all.failed[p] = users[:min(len(users), streakLength/2)]
		if len(users) > 1 && f.fareWell(users, p) > 1 && f.mayDrainFor(strings.TrimPrefix(streakReason, unfitReason), p) {
			delete(all.failed, p)
			f.takeOut(f.nodesOf(p, func(reason string) bool { return reason == "" }), streakReason)
		}
	}
}

// fareWell counts those of some users who have a script running on another machine, or whose latest has just completed on one.
func (f *Fleet) fareWell(users []string, suspect *peer) int {
	well := map[string]bool{}
	for _, user := range users {
		if last := f.unfit.streaks.completed[user]; last.agent != nil && last.agent != suspect && f.env.Now() < last.at.Add(suspicionLasts) {
			well[user] = true
		}
	}
	for _, r := range f.runs { //nolint:gocritic // they are only counted
		if user := r.row.Task.GetUser(); r.row.Scripted && r.lead != nil && r.lead.agent != suspect && r.lead.started && !r.decided() && slices.Contains(users, user) {
			well[user] = true
		}
	}
	return len(well)
}
