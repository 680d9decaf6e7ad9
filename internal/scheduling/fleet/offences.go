package fleet

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/text/units"
)

// A check can pass on a node that then fails again, so each time that one is found unfit counts against it.
// But when more than a few are unfit at once, the fault is likelier a program's, a job's or a file
// system's. They are then all forgiven, so the nodes that are kept out for their record are never many.
const (
	offenceTable = 'O'
	// repeatOffence is the first that keeps a node out for long.
	repeatOffence = 3
	// goodConduct is the time in service that clears a record.
	goodConduct = units.Day
	// blindRest is for each failure of a prolog or an epilog, where there is no health check to say that it has mended.
	blindRest = 10 * time.Minute
	// staysOut follows a repeat offender's reason.
	staysOut = "; it keeps failing, so it stays out for "
)

// unfitness sums up the nodes that are unfit.
type unfitness struct {
	nodes int
	// widespreadAt is when they were last more than a few.
	widespreadAt core.Time
	timer        timers.Timer
	streaks      streaks
	shunning     shunning
	tallies      [wire.Chore_KIND_EPILOG + 1]tallies
}

// aFewOf returns how many of a cluster's nodes or machines may be kept out on suspicion.
func aFewOf(all int) int {
	const always, oneIn = 4, 10
	return min(all/2, max(always, all/oneIn))
}

// sentence returns how long a node stays out after so many offences.
func sentence(count int32) time.Duration {
	switch {
	case count < repeatOffence:
		return 0
	case count == repeatOffence:
		return units.Day
	}
	return 7 * units.Day
}

func offenceKey(node int32) core.Key { return core.NumberKey(offenceTable, uint64(node)) }

func (f *Fleet) offencesOf(node int32) *rows.FleetOffences {
	record := &rows.FleetOffences{}
	f.env.Get(offenceKey(node), record)
	return record
}

// noteSpread comes before any node is judged. More are about to be unfit.
func (f *Fleet) noteSpread(more int) (widespread bool) {
	if widespread = f.unfit.nodes+more > max(1, aFewOf(len(f.cluster.Nodes))); widespread {
		f.unfit.widespreadAt = f.env.Now()
	}
	return widespread
}

// takeOut drains nodes that are in service as unfit, and adds that to their records.
func (f *Fleet) takeOut(nodes []int32, reason string) {
	now, widespread, byReason := f.env.Now(), f.noteSpread(len(nodes)), map[string][]int32{}
	blind := !f.cluster.Health.Set() && (strings.HasPrefix(reason, agent.PrologFailed) || strings.HasPrefix(reason, agent.EpilogFailed))
	for _, n := range nodes {
		record := f.offencesOf(n)
		if widespread || now.Sub(core.Time(record.At)) > sentence(record.Count)+goodConduct {
			record.Count = 0
		}
		if !widespread && !isUsersLaunch(reason) && reason != streakReason {
			record.Count++
		}
		if record.At, record.Least = int64(now), 0; blind || reason == streakReason {
			record.Least = int64(now.Add(blindRest * time.Duration(max(1, record.Count))))
		}
		f.env.Put(offenceKey(n), record)
		shown := reason
		if long := sentence(record.Count); long > 0 {
			shown += staysOut + units.FormatDuration(long)
		}
		byReason[shown] = append(byReason[shown], n)
	}
	for _, shown := range slices.Sorted(maps.Keys(byReason)) {
		f.drain(byReason[shown], shown)
	}
	f.checkUnfitSoon()
}

// rests reports whether an unfit node must stay out although it has passed its check.
func (f *Fleet) rests(node int32) bool {
	record, now := f.offencesOf(node), f.env.Now()
	if f.noteSpread(0); record.Count > 0 && f.unfit.widespreadAt >= core.Time(record.At) {
		record.Count = 0
		f.env.Put(offenceKey(node), record)
	}
	if core.Time(record.At) > now.Add(core.LeastJump) {
		return false // Site time has been put back.
	}
	long := sentence(record.Count)
	return now < core.Time(max(record.Least, record.Switching)) || long > 0 && now < core.Time(record.At).Add(long)
}

// letOff clears the records of nodes whose prologs failed through no fault of theirs. They return once they have passed a check.
func (f *Fleet) letOff(nodes []int32) {
	if len(nodes) == 0 {
		return
	}
	for _, n := range nodes {
		record := f.offencesOf(n)
		record.Count, record.Least = 0, 0
		f.env.Put(offenceKey(n), record)
	}
	f.byAgent(nodes, func(p *peer, _ []int32) { f.sendCheck(p, nil) })
}

// pardon clears the records of the unfit among some nodes, which an admin has taken charge of.
func (f *Fleet) pardon(nodes []int32) {
	for _, n := range nodes {
		if !IsUnfit(f.pool.nodes[n].drained) {
			continue
		}
		if until := f.offencesOf(n).Switching; core.Time(until) > f.env.Now() {
			f.env.Put(offenceKey(n), &rows.FleetOffences{Switching: until})
		} else {
			f.env.Delete(offenceKey(n))
		}
	}
}
