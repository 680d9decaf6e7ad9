package scriptsim

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
)

// mostSteps bounds what a watchdog does at one instant.
const mostSteps = 100

// A share is one watchdog and its processes. It is the watch.Kernel of its rules.
type share struct {
	*Machine
	processes
	order *wire.StartShare
	nodes string
	// stage is set if it is a stage-in, whose record no later agent reads.
	stage *stageIn
	rules *watch.Watchdog
	// events have yet to reach the rules, and asked is all that the present agent has asked of them.
	events []func()
	asked  watch.Request
	alarm  timers.Timer
	// shown is the last report, and sign when the watchdog last ran.
	shown report
	sign  core.Time
	gone  bool
	// deadline is the one that the kernel has been given.
	deadline core.Time
	roster   *wire.Roster
}

func (m *Machine) newShare(order *wire.StartShare, nodes string, stage *stageIn) *share {
	s := &share{Machine: m, order: order, nodes: nodes, stage: stage, sign: m.host.Mono()}
	s.rules = watch.New(s, order)
	s.shown = report{state: proto.CloneOf(s.rules.State())}
	m.shares = append(m.shares, s)
	s.tell(func() {})
	return s
}

// tell has the rules take an event in a moment, after any that came before it.
func (s *share) tell(event func()) {
	if s.events = append(s.events, event); len(s.events) == 1 {
		s.after(s.world.moment(), s.look)
	}
}

func (s *share) ask(more watch.Request) {
	s.asked = s.asked.With(more)
	asked := s.asked
	s.tell(func() { s.rules.Grant(asked) })
}

// look is one turn of the watchdog's loop.
func (s *share) look() {
	for !s.gone && len(s.events) > 0 {
		event := s.events[0]
		s.events = s.events[1:]
		event()
		s.advance()
	}
	s.advance()
}

func (s *share) advance() {
	for steps := 0; !s.gone; steps++ {
		s.sign = s.Now()
		due := s.rules.Advance()
		s.noteVerdict()
		switch {
		case s.rules.Ended():
			s.end()
		case due > s.Now():
			s.at(&s.alarm, s.host.When(due), s.look)
			return
		case steps > mostSteps:
			panic("a watchdog keeps working while no time passes")
		}
	}
}

func (s *share) folder() *folder {
	if s.stage != nil {
		return nil
	}
	return s.disk.scripts[s.order.Share]
}

// beat writes the heartbeat that a real watchdog would have, which wakes several times a second.
func (s *share) beat() {
	if s.pauses == 0 {
		s.sign = s.Now()
	}
	if f := s.folder(); f != nil {
		f.pulse = s.sign
	}
}

// Now implements watch.Kernel.
func (s *share) Now() core.Time { return s.host.Mono() }

// Publish implements watch.Kernel.
func (s *share) Publish() {
	was, state := s.shown.state, proto.CloneOf(s.rules.State())
	s.shown = report{state, s.rules.Calling()}
	if state.Ready && !was.Ready {
		s.witness(wire.Witness_KIND_RUN_READY)
	}
	if s.stage != nil {
		s.stage.hear(s)
	} else if f := s.folder(); f != nil {
		if f.report, f.process = s.shown, s.account; state.Stopped != 0 {
			f.synced = s.shown
		}
		s.show(s.shown.news())
	}
}

// end is what a watchdog does after its last state. One that has lost its record leaves that again.
func (s *share) end() {
	if s.stage == nil && s.folder() == nil {
		s.disk.scripts[s.order.Share] = &folder{order: s.order, boot: s.boot}
	}
	s.Publish()
	s.leave()
	receipt := s.rules.Receipt()
	if receipt == nil || s.stage != nil {
		return
	}
	s.after(max(0, core.Time(s.rules.State().Ended).Add(watch.ReceiptAfter).Sub(s.Now()))+s.world.draw(0, 50*time.Millisecond), func() { s.LeaveReceipt(receipt) })
}

// LeaveReceipt implements watch.Kernel.
func (s *share) LeaveReceipt(receipt *wire.Receipt) {
	if f := s.folder(); f != nil && s.stage == nil {
		s.logf("leaves a receipt")
		s.world.receipts[receipt.Share], f.receipted, s.account.Receipt = receipt.Exit, true, cmp.Or(s.account.Receipt, s.seconds())
	}
}

func (s *share) leave() {
	s.beat()
	s.gone = true
	s.shares = slices.DeleteFunc(s.shares, func(other *share) bool { return other == s })
}

// die ends the watchdog and its processes, which their script's machine notices after a time.
func (s *share) die(noticed time.Duration) {
	s.logf("dies")
	s.leave()
	s.lose(noticed)
	if s.stage != nil {
		s.stage.hear(s)
	} else if f := s.folder(); f != nil && s.agent != nil {
		s.show(s.conclude(f))
	}
}

// WasTold implements watch.Kernel. Nothing signals a watchdog here.
func (*share) WasTold() bool { return false }

// AwaitSignal implements watch.Kernel.
func (*share) AwaitSignal(core.Time) {}

// SetDeadline implements watch.Kernel.
func (s *share) SetDeadline(at core.Time) { s.deadline = at }

// Sighting implements watch.Kernel. A watchdog is held up only with its agent, so only the kernel has seen anything.
func (s *share) Sighting() (seen *wire.Window, limit int64) {
	if s.deadline != 0 && s.deadline < s.exitedAt {
		return &wire.Window{Opens: int64(s.deadline)}, 0
	}
	return &wire.Window{}, 0
}

func (s *share) seconds() *float64 { return new(s.host.Seconds()) }

func (s *share) logf(format string, args ...any) {
	s.host.Logf("%s of job %d attempt %d piece %d on %s "+format,
		append([]any{s.kind(), s.order.Job, s.order.Attempt, s.order.Task.Piece, s.nodes}, args...)...)
}

func (s *share) kind() string {
	switch {
	case s.stage != nil:
		return record.Stage
	case watch.StandsBy(s.order):
		return record.Tasks
	}
	return record.Script
}

// noteVerdict adds what the rules have settled to the account.
func (s *share) noteVerdict() {
	state, p := s.rules.State(), s.account
	if p == nil {
		return
	}
	p.Limit = time.Duration(max(s.order.Task.Limit, state.Limit)).Seconds()
	if state.Stopped != 0 && p.Stopped == nil {
		p.Stopped, p.Outcome, p.Ordered = s.seconds(), record.OutcomeWord(state.Outcome), state.Killed
		s.logf("is stopped as %s, ordered %v: %s", p.Outcome, p.Ordered, state.Detail)
		s.followScript(p.Outcome == record.NodeFailure)
		if (p.Exit == nil || s.program.Daemon > 0) && !s.frozen {
			s.witness(wire.Witness_KIND_RUN_TOLD)
		}
	}
}

// followScript has tasks that end after their script's own exit end for that, unless their piece had gone on without them.
func (s *share) followScript(lost bool) {
	script, outlived := s.script(), lost && jobspec.Outlives(s.order.Task.OnNodeLoss)
	if s.kind() == record.Tasks && !outlived && script != nil && script.account.Stopped != nil && !script.account.Ordered {
		if s.endedFor = script.endedFor; script.account.Done {
			s.endedFor = script
		}
	}
}

// witness tells of a share that has started, with the outcome of any that it ended for. A stage-in is told of as a chore.
func (s *share) witness(kind wire.Witness_Kind) {
	if s.stage != nil || s.account == nil {
		return
	}
	outcome := cmp.Or(s.endedFor, s).rules.State().Outcome
	if outcome == wire.Outcome_OUTCOME_UNSPECIFIED && kind == wire.Witness_KIND_RUN_ENDED {
		outcome = wire.Outcome_OUTCOME_NODE_FAILURE
	}
	s.host.Witness(&wire.Witness{
		Kind: kind, Job: s.order.Job, Attempt: s.order.Attempt, Piece: s.order.Task.Piece,
		Nodes: s.nodes, Lost: s.replaces, Outcome: outcome, Restarts: jobspec.RestartsOf(s.order),
	})
}
