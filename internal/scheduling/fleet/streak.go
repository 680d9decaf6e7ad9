package fleet

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A machine may lack what only scripts' own commands need. Each job then fails at once, and leaves it free for the next. No one
// such end says whose fault it is. So a machine is taken out after a streak of them, for several users, one of whom fares
// well elsewhere. A user whose scripts only fail elsewhere too does not count.
const (
	streakLength = 6
	// atOnce is how soon a script must fail to count.
	atOnce       = 30 * time.Second
	streakReason = unfitReason + "job after job has failed at once, for several users"
)

// streaks are not saved, so a new leader counts afresh.
type streaks struct {
	// failed has, by agent and user, the scripts that have failed at once since one ended otherwise.
	failed map[*peer]map[string]*streak
	luck   map[string]*luck
}

type streak struct {
	length int
	since  core.Time
}

// A luck has a user's latest completion, and latest failures on two machines.
type luck struct {
	completed sighting
	failed    [2]sighting
}

type sighting struct {
	agent *peer
	at    core.Time
}

func (s sighting) latelyApartFrom(p *peer, now core.Time) bool {
	return s.agent != nil && s.agent != p && now < s.at.Add(suspicionLasts)
}

// followStreak takes the end of any share.
func (f *Fleet) followStreak(s *share, end *wire.ShareState) {
	if !s.runsScript() || !end.Ran || end.Killed || end.OutOfMemory {
		return
	}
	if f.followStrain(s, end); end.Outcome == wire.Outcome_OUTCOME_FAILED {
		f.noteMisfire(s) // The machine may lack something, so a retry takes another if it can.
	}
	all, p, now := &f.unfit.streaks, s.agent, f.env.Now()
	all.note(s.run.row.Task.User, sighting{p, now}, end)
	users, length := all.against(p, now)
	if length >= streakLength && len(users) > 1 && f.mayDrainFor(strings.TrimPrefix(streakReason, unfitReason), p) && f.anyFaresWell(users, p) {
		delete(all.failed, p)
		f.takeOut(f.nodesOf(p, func(reason string) bool { return reason == "" }), streakReason)
	}
}

func (all *streaks) note(user string, seen sighting, end *wire.ShareState) {
	if all.luck == nil {
		*all = streaks{map[*peer]map[string]*streak{}, map[string]*luck{}}
	}
	if all.luck[user] == nil {
		all.luck[user] = &luck{}
	}
	own, p := all.luck[user], seen.agent
	if end.Outcome == wire.Outcome_OUTCOME_COMPLETED {
		own.completed = seen
	}
	if end.Outcome != wire.Outcome_OUTCOME_FAILED || ranFor(end) > atOnce {
		delete(all.failed, p)
		return
	}
	if own.failed[0].agent != p {
		own.failed[1] = own.failed[0]
	}
	own.failed[0] = seen
	if all.failed[p] == nil {
		all.failed[p] = map[string]*streak{}
	}
	if all.failed[p][user] == nil {
		all.failed[p][user] = &streak{since: seen.at}
	}
	all.failed[p][user].length++
}

// against returns the users whose failures count against a machine, and how many those are.
func (all *streaks) against(p *peer, now core.Time) (users []string, length int) {
	for _, user := range slices.Sorted(maps.Keys(all.failed[p])) {
		own, here := all.luck[user], all.failed[p][user]
		failsElsewhere := own.failed[0].latelyApartFrom(p, now) || own.failed[1].latelyApartFrom(p, now)
		if !failsElsewhere || own.completed.at > here.since {
			users, length = append(users, user), length+here.length
		}
	}
	return users, length
}

// anyFaresWell reports whether one of some users has a script running on another machine, or has just completed one there.
func (f *Fleet) anyFaresWell(users []string, suspect *peer) bool {
	for _, r := range f.runs { //nolint:gocritic // any will do
		if r.row.Scripted && r.lead != nil && r.lead.agent != suspect && r.lead.started && !r.decided() && slices.Contains(users, r.row.Task.GetUser()) {
			return true
		}
	}
	return slices.ContainsFunc(users, func(user string) bool {
		return f.unfit.streaks.luck[user].completed.latelyApartFrom(suspect, f.env.Now())
	})
}
