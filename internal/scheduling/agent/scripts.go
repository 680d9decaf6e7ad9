package agent

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Scripts runs real scripts. It enforces the terms of each order by itself,
// even while the agent is paused or gone. No method blocks.
type Scripts interface {
	// Adopt returns the orders of the scripts, running or ended, that earlier
	// incarnations started and did not forget. The first News tells their states.
	Adopt() []*wire.StartShare
	// Reserve listens on a free port of the host for a share, until Start or Release. It tries the
	// wanted one first, unless that is zero, and returns zero if it finds none.
	Reserve(share uint64, host string, wanted int32) int32
	Release(share uint64)
	Start(order *wire.StartShare)
	Extend(order *wire.ExtendShare)
	Prolong(order *wire.ProlongShare)
	Renew(renewal *wire.Renewal)
	Kill(order *wire.KillShare)
	// Introduce tells a script where its other nodes take commands.
	Introduce(roster *wire.Roster)
	// Signal delivers those of the signals that the script's processes have not had.
	Signal(order *wire.SignalShare)
	// Cue lets a script that waits begin, and tells a hetjob's which pieces it has to do without.
	Cue(order *wire.CueShare)
	// Check tests the machine, and rehearses the launch unless that is nil. It calls done as
	// part of a later batch, with the trouble and the mounts that it found.
	Check(launch *wire.StartShare, done func(*wire.Checked))
	// Knock calls opened, as part of a later batch, if the process behind an endpoint shows its key.
	Knock(endpoint *wire.Endpoint, opened func())
	// FindReceipt looks for one, and calls done as part of a later batch. The exit is that of a receipt that was found.
	FindReceipt(blank *wire.Receipt, done func(finding wire.Finding, exit *wire.ShareState))
	// Visit meets a visitor. Share is the job's on the visit's node, or zero.
	Visit(visit *wire.Visit, share uint64)
	// Forget drops what is kept of a script that has ended.
	Forget(share uint64)
	// News returns the states that scripts have reached since the last call, and
	// sees to it that the agent advances when there are more.
	News() []*wire.ShareState
}

func (a *Agent) adopt() {
	for _, order := range a.scripts.Adopt() {
		s := &share{
			job: order.Job, nodes: order.Nodes, order: order, scripted: true,
			state: &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_WAITING},
		}
		a.shares[order.Share] = s
	}
	// An ended script's nodes may since have gone to another, so ends come first.
	a.catchUp()
	for _, s := range a.shares { //nolint:gocritic // live shares have no node in common
		for _, i := range s.nodes {
			if n := a.nodes[i]; n != nil && s.state.Phase != wire.ShareState_PHASE_ENDED {
				n.share = s
			}
		}
	}
}

// hear takes in a watchdog's account of its script.
func (a *Agent) hear(news *wire.ShareState) {
	s := a.shares[news.Share]
	if s == nil || s.state.Phase == wire.ShareState_PHASE_ENDED {
		return
	}
	s.state.Lease, s.state.Output, s.state.Error, s.state.Endpoint = news.Lease, news.Output, news.Error, news.Endpoint
	s.state.Files, s.state.Folder = news.Files, news.Folder
	s.state.Told, s.state.Exit, s.state.Misfired, s.state.ExitIgnored = news.Told, news.Exit, news.Misfired, news.ExitIgnored
	s.state.Wish, s.state.Limit, s.state.Unreached, s.state.CutFrom = news.Wish, news.Limit, news.Unreached, news.CutFrom
	s.state.Undelivered, s.state.SlowProfile = news.Undelivered, news.SlowProfile
	if news.Ran && !s.state.Ran {
		a.begin(s, core.Time(news.Started))
	}
	a.hearFence(s, news)
	a.hearReadiness(s, news)
	s.state.Stalled, s.state.Rebooted, s.state.FixedLimit = news.Stalled, news.Rebooted, news.FixedLimit
	if news.Stopped != 0 || news.Phase == wire.ShareState_PHASE_ENDED {
		s.state.Stopped, s.state.Outcome, s.state.Killed = news.Stopped, news.Outcome, news.Killed && s.state.Detail == ""
		s.state.HeldUp, s.state.HadTasks, s.state.Whole, s.state.WholePieces = news.HeldUp, news.HadTasks, news.Whole, news.WholePieces
		s.state.ExitCode, s.state.Detail, s.state.OutOfMemory = news.ExitCode, cmp.Or(news.Detail, s.state.Detail), news.OutOfMemory
	}
	if news.Phase == wire.ShareState_PHASE_ENDED {
		s.state.CostsTry, s.state.Unfit, s.state.Inferred, s.state.Downed = news.CostsTry, news.Unfit, news.Inferred, news.Downed
		if news.Unfit != "" {
			a.retest = retest{} // The machine's own test is now what it must pass.
		}
		a.end(s, core.Time(news.Ended), news.Outcome)
	}
	a.mention(s)
}

func (a *Agent) signal(order *wire.SignalShare) {
	if s := a.shares[order.Share]; s != nil && s.scripted && s.state.Phase != wire.ShareState_PHASE_ENDED {
		a.scripts.Signal(order)
	}
}

func (a *Agent) knock(order *wire.Knock) {
	if a.scripts != nil {
		a.scripts.Knock(order.Endpoint, func() {
			a.send(&wire.FromAgent{Opened: &wire.Knock{Share: order.Share, Agent: order.Agent, Asked: order.Asked}})
		})
	}
}
