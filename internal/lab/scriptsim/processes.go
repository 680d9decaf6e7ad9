package scriptsim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
	"tutti/internal/text/hostlist"
)

// These are a shell's exit codes for SIGKILL and SIGTERM.
const (
	killed     = 128 + 9
	terminated = 128 + 15
)

// processes are those of one share.
type processes struct {
	program Program
	// account is nil until the launch has succeeded.
	account *record.Process
	// replaces names the nodes whose place they take. Those are their own if their piece has started again.
	replaces string
	// endedFor is the script whose exit ended these tasks, or the tasks whose loss ended this script.
	endedFor *share
	// launching is set while there is a launcher, and closed once they take no more calls.
	launching, closed, frozen bool
	// atGate is set once the launcher has made ready, and opened once it may go on.
	atGate, opened bool
	endpoint       *wire.Endpoint
	// exitedAt is when the first of them went, on the machine's clock.
	exitedAt core.Time
	// They had run for so long at the true time since, which is zero while they cannot run.
	ran   time.Duration
	since core.Time
	// steps are what they have yet to do, in order.
	steps []step
	timer timers.Timer
}

type step struct {
	at time.Duration
	do func()
	// ofScript is set if it is dropped when the script drops its work.
	ofScript bool
}

func (s *share) exited() bool  { return s.exitedAt != 0 }
func (s *share) running() bool { return s.account != nil && s.account.End == nil }

// reschedule follows each change to the steps, or to whether they can be taken.
func (s *share) reschedule() {
	now, could := s.host.Now(), s.since != 0
	if could {
		s.ran, s.since = s.ran+now.Sub(s.since), 0
	}
	next, p := core.Never, s.account
	if !s.frozen && s.pauses == 0 && !s.gone {
		if s.since = now; len(s.steps) > 0 {
			next = now.Add(max(0, s.steps[0].at-s.ran))
		}
	}
	if s.running() && could && s.since == 0 {
		p.Frozen = append(p.Frozen, record.Freeze{From: s.host.Seconds()})
	} else if s.running() && !could && s.since != 0 && len(p.Frozen) > 0 {
		p.Frozen[len(p.Frozen)-1].Until = s.seconds()
	}
	s.host.Set(&s.timer, next, func() {
		do := s.steps[0].do
		s.steps = s.steps[1:]
		s.reschedule()
		do()
	})
}

// plan adds a step, for when they have run for so much longer.
func (s *share) plan(after time.Duration, ofScript bool, do func()) {
	s.reschedule()
	next := step{s.ran + after, do, ofScript}
	later := slices.IndexFunc(s.steps, func(other step) bool { return other.at > next.at })
	if later < 0 {
		later = len(s.steps)
	}
	s.steps = slices.Insert(s.steps, later, next)
	s.reschedule()
}

func (s *share) dropWork() {
	s.steps = slices.DeleteFunc(s.steps, func(next step) bool { return next.ofScript })
	s.reschedule()
}

// Launch implements watch.Processes. Now and then a launch is slow.
func (s *share) Launch() (launchErr, probeErr error) {
	if !watch.StandsBy(s.order) {
		if err := json.Unmarshal([]byte(s.order.Task.Script.Text), &s.program); err != nil {
			panic(fmt.Sprintf("job %d has been given the script %q: %v", s.order.Job, s.order.Task.Script.Text, err))
		}
	}
	s.launching = true
	s.plan(s.world.draw(2*time.Millisecond, 40*time.Millisecond), true, s.makeReady)
	return nil, nil
}

func (s *share) makeReady() {
	if s.stage == nil && s.ails(agent.FailsLaunch) {
		s.host.Witness(&wire.Witness{Kind: wire.Witness_KIND_LAUNCH_FAILED, Job: s.order.Job, Attempt: s.order.Attempt, Piece: s.order.Task.Piece, Nodes: s.nodes})
		s.failLaunch(watch.Setback("the node is sick"))
		return
	}
	if s.kind() == record.Tasks {
		s.endpoint = &wire.Endpoint{Address: fmt.Sprint(s.nodes, ":", s.order.Share)}
		s.world.endpoints[s.endpoint.Address] = s
		s.tell(func() { s.rules.Listening(s.endpoint) })
	}
	if s.atGate = true; s.opened {
		s.launch()
	}
}

// OpenGate implements watch.Processes.
func (s *share) OpenGate() {
	if s.opened = true; s.atGate && s.launching {
		s.plan(s.world.moment(), true, s.launch)
	}
}

func (s *share) ails(how agent.Ailment) bool {
	names, _ := hostlist.Expand(s.nodes) // It was made from those.
	return slices.ContainsFunc(names, func(node string) bool { return s.host.Ails(node, how) })
}

func (s *share) launch() {
	if s.Now() > core.Time(s.order.Window.Closes) {
		s.failLaunch(&wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, Detail: agent.TooLate})
		return
	}
	s.logf("starts: %s", s.program.Text())
	word := &wire.ShareState{Started: int64(s.Now()), Told: jobspec.Told(s.order), Endpoint: s.endpoint}
	s.launching, s.account = false, s.newAccount(s.kind(), s.order, s.nodes)
	if s.stage == nil {
		s.joinPiece()
	}
	s.host.Record(s.account, s.program.Work)
	s.tell(func() { s.rules.Launched(word) })
	if !s.order.Task.Waits {
		s.work()
	}
}

// joinPiece follows the start of a script or its tasks. Those count as begun from when the script has.
func (s *share) joinPiece() {
	piece := s.piece(s.account.Piece)
	if s.replaces = s.order.Replaces; s.replaces == "" && slices.ContainsFunc(s.world.started[piece], func(old *share) bool { return old.nodes == s.nodes }) {
		s.replaces = s.nodes
	}
	s.world.started[piece] = append(s.world.started[piece], s)
	s.witness(wire.Witness_KIND_RUN_STARTED)
	if s.order.Task.Script != nil {
		s.world.leads[piece], s.account.Hetjob = s, s.order.Task.Script.Hetjob
	} else if script := s.script(); script != nil && script.order.Task.Waits && script.account.Begun != nil {
		s.witness(wire.Witness_KIND_RUN_BEGUN)
	}
}

// witnessPiece tells of a script, and of its tasks with it.
func (s *share) witnessPiece(kind wire.Witness_Kind) {
	for _, other := range s.world.started[s.piece(s.account.Piece)] {
		if other.running() {
			other.witness(kind)
		}
	}
}

func (m *Machine) newAccount(kind string, job *wire.StartShare, nodes string) *record.Process {
	return &record.Process{
		Kind: kind, Job: m.host.JobID(job.Job), Attempt: job.Attempt, Piece: int(job.Task.GetPiece()), Cluster: m.cluster.Name, Nodes: nodes, Start: m.host.Seconds(),
	}
}

func (s *share) piece(number int) pieceID { return pieceID{s.account.Job, s.account.Attempt, number} }

func (s *share) failLaunch(word *wire.ShareState) {
	s.logf("does not start: %s", word.Detail)
	s.launching, s.exitedAt = false, s.Now()
	s.dropWork()
	s.tell(func() { s.rules.Launched(word) })
	s.tell(func() { s.rules.Exited(1) })
	s.tell(s.rules.Emptied)
}

// Begin implements watch.Processes.
func (s *share) Begin() {
	if !s.exited() {
		s.witnessPiece(wire.Witness_KIND_RUN_BEGUN)
		s.plan(0, true, s.work)
	}
}

func (s *share) work() {
	if s.account.Begun = s.seconds(); s.program.Serves || watch.StandsBy(s.order) {
		return
	}
	s.plan(core.DurationOf(s.program.Work), true, func() {
		s.account.Done = !s.program.Requeues || !s.requeue()
		if s.sendCheckpoints(); s.stage != nil && s.ails(agent.FailsStage) {
			s.exit(1)
		} else {
			s.exit(s.program.Exit)
		}
	})
}

// requeue has a first attempt ask for another, and reports whether it has one coming.
func (s *share) requeue() bool {
	if s.order.Attempt > 1 || s.rules.RefuseWish(false) != "" {
		return false
	}
	s.logf("asks to be requeued")
	s.account.Requeued = s.seconds()
	s.rules.Wish(wire.Wish_WISH_REQUEUE)
	return true
}

// sendCheckpoints finds a service listening until that has had SIGTERM.
func (s *share) sendCheckpoints() {
	for _, number := range s.program.Services {
		service := s.world.leads[s.piece(number)]
		stored := service != nil && service.account.Begun != nil && service.account.Told == nil && !service.exited()
		s.logf("sends a checkpoint to piece %d: stored %v", number, stored)
		s.account.Checkpoints = append(s.account.Checkpoints, record.Checkpoint{At: s.host.Seconds(), Service: number, Stored: stored})
	}
}

func (s *share) exit(code int32) {
	if s.pauses == 0 {
		s.look() // A real watchdog has looked within its last nap.
	}
	if s.exited() || s.gone {
		return
	}
	s.logf("exits with %d", code)
	s.exitedAt, s.account.Exit, s.account.Code = s.Now(), s.seconds(), code
	s.dropWork()
	s.tell(func() { s.rules.Exited(code) })
	if s.account.Begun != nil && code != killed && s.program.Daemon > 0 {
		s.plan(core.DurationOf(s.program.Daemon), false, s.empty)
	} else {
		s.plan(s.world.draw(3*time.Millisecond, 6*time.Millisecond), false, s.empty)
	}
}

func (s *share) empty() {
	s.vanish()
	s.tell(s.rules.Emptied)
}

func (s *share) vanish() {
	s.logf("has gone")
	s.account.End, s.steps = s.seconds(), nil
	s.reschedule()
	s.witness(wire.Witness_KIND_RUN_ENDED)
}

// lose ends them all at once.
func (s *share) lose(noticed time.Duration) {
	if s.running() {
		if s.account.Stopped == nil {
			s.followScript(true)
		}
		if !s.exited() {
			s.exitedAt, s.account.Exit, s.account.Code, s.account.Lost = s.Now(), s.seconds(), killed, true
		}
		s.vanish()
		s.hangUp(noticed)
	}
	s.steps = nil
	s.reschedule()
}

// Probe implements watch.Processes.
func (s *share) Probe(last bool) {
	if last {
		passed := s.program.ReadyAfter <= s.program.Work && s.account.Done
		s.tell(func() { s.rules.Probed(passed) })
		return
	}
	s.plan(core.DurationOf(s.program.ReadyAfter)+s.world.moment(), true, func() {
		s.tell(func() { s.rules.Probed(true) })
	})
}

// Warn implements watch.Processes. No program asks for a warning.
func (*share) Warn(*tuttiv1.Signal) {}

// HasExited implements watch.Processes.
func (s *share) HasExited() bool { return s.exited() }

// Count implements watch.Processes. What stands by has a task for as long as its script works.
func (s *share) Count() int {
	switch {
	case !s.running():
		return 0
	case s.kind() == record.Tasks && s.caller() != nil:
		return 2
	}
	return 1
}

// Freeze implements watch.Processes.
func (s *share) Freeze() (all, noticed bool) {
	s.setFrozen(true, wire.Witness_KIND_RUN_FROZEN)
	return true, false
}

// Thaw implements watch.Processes.
func (s *share) Thaw() { s.setFrozen(false, wire.Witness_KIND_RUN_THAWED) }

func (s *share) setFrozen(frozen bool, kind wire.Witness_Kind) {
	if s.frozen != frozen {
		s.logf("is frozen: %v", frozen)
		s.frozen = frozen
		s.reschedule()
		s.witness(kind)
	}
}

// Close implements watch.Processes.
func (s *share) Close() (outOfMemory bool, lastWords string) {
	s.closed = true
	return false, ""
}

// Terminate implements watch.Processes.
func (s *share) Terminate(watch.Termination) {
	s.plan(s.world.moment(), false, func() {
		if s.launching {
			s.failLaunch(watch.Setback("the script's launcher died"))
		}
		if s.exited() || !s.running() {
			return
		}
		s.logf("gets SIGTERM")
		s.account.Told = s.seconds()
		s.hangUp(s.world.moment())
		switch trap := s.program.Trap; {
		case s.account.Begun == nil || trap == nil && !s.program.Ignores:
			s.exit(terminated)
		case trap != nil:
			s.dropWork()
			s.plan(core.DurationOf(trap.Takes), true, func() {
				if s.sendCheckpoints(); trap.Requeues {
					s.requeue()
				}
				s.exit(trap.Exit)
			})
		}
	})
}

// Kill implements watch.Processes.
func (s *share) Kill() {
	s.after(0, func() {
		if s.launching && !s.gone {
			s.failLaunch(watch.Setback("the script's launcher died"))
		}
		if s.running() {
			s.exit(killed)
		}
		if s.running() {
			s.hangUp(s.world.moment())
			s.empty()
		}
	})
}
