package batchjob

import (
	"os"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/watchdog"
)

const (
	// sweepTime is how long the news of a script's end waits for the guards to empty their nodes, and for Slurm.
	sweepTime = 3 * time.Second
	// recruitPause is the least time between two steps of guards.
	recruitPause = 2 * time.Second
)

// guardedScripts is an agent.Scripts for a script whose tasks Slurm runs, out of the watchdog's
// reach. The watchdog gets a lease only once every guard has it, and an end waits for their sweep.
type guardedScripts struct {
	*watchdog.Scripts
	// dir has the watchdog's record, and folder is what it was at first.
	dir    string
	folder os.FileInfo
	ticket *wire.PilotTicket
	post   func(func())
	roll   *roll
	guards *guards
	// recruit starts other guards, which it may next do at recruitAt.
	recruit   func() (*guards, error)
	recruitAt core.Time
	// order is the start order, or nil before it.
	order *wire.StartShare
	// lease is the longest that was granted, and passed the longest that the watchdog was given.
	lease, passed int64
	// allowed is the latest deadline that every node has had.
	allowed core.Time
	// state is the watchdog's last word, and told the last that was passed on.
	state, told *wire.ShareState
	// signals counts those that the guards have had. Warning is nil once they have had that.
	signals uint32
	backlog backlog
	warning *tuttiv1.Warning
	// sweepBy is set once the script has ended.
	sweepBy core.Time
	inquest
	stop
}

// openScripts starts the guards. Post has the loop run something, and fail is run there if they are lost.
func openScripts(dir string, ticket *wire.PilotTicket, post func(func()), fail func(why string)) (*guardedScripts, error) {
	scripts, err := watchdog.Open(dir, func(work, done func()) {
		go func() {
			work()
			post(done)
		}()
	})
	if err != nil {
		return nil, err
	}
	folder, err := os.Stat(dir)
	if err != nil {
		return nil, err
	}
	s := &guardedScripts{Scripts: scripts, dir: dir, folder: folder, ticket: ticket, post: post, roll: newRoll(os.Getenv("SLURM_JOB_NODELIST"))}
	s.recruit = func() (*guards, error) { return startGuards(dir, ticket, s.roll, post, fail) }
	if s.guards, err = s.recruit(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *guardedScripts) Start(order *wire.StartShare) {
	s.order, s.lease, s.passed, s.warning = order, order.Lease, order.Lease, order.Task.Script.GetWarning()
	s.keepGuards()
	order.Setting.BatchEnv = batchEnv(order, s.ticket.Commands)
	s.Scripts.Start(order)
}

func (s *guardedScripts) Extend(order *wire.ExtendShare) { s.lease = max(s.lease, order.Lease) }

func (s *guardedScripts) Signal(order *wire.SignalShare) {
	for _, signal := range jobspec.SignalsAfter(order.Signals, s.signals) {
		s.signalTasks(signal)
	}
	s.signals = max(s.signals, order.Signals.Count)
	s.Scripts.Signal(order)
}

// deadline is when the watchdog has surely killed a script whose lease has run out.
func (s *guardedScripts) deadline(lease int64) core.Time {
	return core.Time(s.order.Window.Opens).Add(time.Duration(lease) + core.KillGrace)
}

// guardedLease is the longest lease that every node has had.
func (s *guardedScripts) guardedLease() int64 {
	return max(0, min(s.lease, int64(s.allowed-s.deadline(0))))
}

// keepGuards passes the lease on. The guards' step is one that the job's owner can cancel, so it
// is replaced if it ends, and the lease stands still meanwhile.
func (s *guardedScripts) keepGuards() {
	if now := watchdog.Now(); s.guards.lost && now >= s.recruitAt && s.stopped == 0 && s.loss == "" {
		s.recruitAt = now.Add(recruitPause)
		if next, err := s.recruit(); err == nil {
			s.guards = next
		}
	}
	if s.guards.synchronise() {
		s.guards.tellGrace(jobspec.Grace(s.order.Task, watch.EndedBySlurm, true))
		if s.lease > s.order.Lease && !s.guards.steady {
			s.guards.steady = true
			s.guards.order(steadyWord, 0)
		}
		s.guards.allow(s.deadline(s.lease))
		s.allowed = max(s.allowed, s.guards.allowed())
	}
	if lease := s.guardedLease(); lease > s.passed {
		s.passed = lease
		s.Scripts.Extend(&wire.ExtendShare{Share: s.order.Share, Lease: lease})
	}
}

// followScript does to the tasks what the watchdog has done to the script.
func (s *guardedScripts) followScript() {
	started, ended := core.Time(s.state.Started), s.state.Phase == wire.ShareState_PHASE_ENDED
	if s.state.Ran && s.warning != nil && watchdog.Now() >= watch.WarningDue(s.warning, started, started.Add(time.Duration(s.order.Task.Limit))) {
		s.signalTasks(s.warning.Signal)
		s.warning = nil
	}
	if s.stopped == 0 && (ended || s.state.Stopped != 0) {
		s.openInquest()
	}
	if s.stopped != 0 && !ended && !s.terminating && !agent.Deferring(s.state) {
		s.terminating = true
		s.stopTasks()
	}
	if ended && s.sweepBy == 0 {
		s.sweepBy = watchdog.Now().Add(sweepTime)
		s.guards.sweep()
	}
}

// followFence freezes and thaws the tasks with the script.
func (s *guardedScripts) followFence(next *wire.ShareState) {
	if was, is := s.state.GetFrozenAt() != 0, next.FrozenAt != 0; is && !was {
		s.guards.order(signalWord, int64(syscall.SIGSTOP))
	} else if was && !is {
		s.guards.order(signalWord, int64(syscall.SIGCONT))
	}
}

func (s *guardedScripts) News() []*wire.ShareState {
	for _, state := range s.Scripts.News() {
		if state.Outcome == watch.EndedBySlurm {
			state = proto.CloneOf(state)
			state.Outcome = wire.Outcome_OUTCOME_NODE_FAILURE
		}
		s.followFence(state)
		s.state = state
	}
	if s.state == nil || s.order == nil || s.told.GetPhase() == wire.ShareState_PHASE_ENDED {
		return nil
	}
	s.followScript()
	swept := s.sweepBy != 0 && (s.guards.allSwept() || s.guards.lost || watchdog.Now() >= s.sweepBy)
	s.watchNodes(swept)
	s.keepGuards()
	state := proto.CloneOf(s.state)
	state.Lease = min(state.Lease, s.guardedLease())
	s.correct(state)
	if s.sweepBy != 0 && (!swept || s.inDoubt(state)) {
		state.Phase = wire.ShareState_PHASE_RUNNING
	}
	if proto.Equal(state, s.told) {
		return nil
	}
	s.told = state
	return []*wire.ShareState{state}
}
