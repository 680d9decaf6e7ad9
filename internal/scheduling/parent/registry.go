package parent

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/partners"
)

// A registry has what the negotiator and the runner share: the workflows, their rows and
// what is shown of them, and the links to their clusters. It decides nothing.
type registry struct {
	env    core.SchedulerEnv
	site   *site.Site
	driver driver
	// links[i] leads to group i+1. Those to partners' clusters come last, and remotes has their indices by group.
	links    []*link
	remotes  map[int]int
	partners *partners.Desk
	timers   timers.Queue
	walks    walks

	counter  rows.ParentCounter
	observer Observer // or nil

	// weights adds up those of each owner's live workflows.
	weights     map[string]int
	wholeWeight int

	// live holds the unfinished workflows.
	live   map[uint64]*workflow
	counts map[tuttiv1.State]int32
	roll   roll
	// losses has, by job and in order, the requeued attempts of which word may yet come.
	losses    map[uint64][]*rows.ParentLoss
	epilogs   map[uint64]*epilogDebt
	rights    rights
	namesakes namesakes

	reservations reservations
	staging      staging

	// lobby says which workflows may compete for nodes.
	lobby    *lobby.Lobby
	sweeping sweeping

	// parked holds the queries that wait for a link that is expected to open, or for a child to hear its agents.
	parked []*core.Call
}

// A driver is the Parent, as its parts see it.
type driver interface {
	stepInTurn(w *workflow)
	recheckClock(l *link)
	evict(w *workflow)
	answerSubmitters(w *workflow)
}

func (g *registry) lastID() uint64 { return core.JobID(core.ParentGroup, g.counter.Last) }
