package batchjob

import (
	"cmp"
	"fmt"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/watchdog"
)

// An inquest finds whether a script came to its end by itself. The watchdog sees only its own
// node, and a script whose tasks were taken from it may exit with any code.
type inquest struct {
	// stopped is when the script exited or was told to stop, or zero.
	stopped core.Time
	// loss says what befell the job before that, if anything did.
	loss string
	// asking is set while Slurm is being asked about the job.
	asking bool
	// counting is set while it is asked for the job's nodes, and recounting if that is for want of an
	// answer. Counted is when the last such question began.
	counting, recounting, answered bool
	counted                        core.Time
	// looked is when the nodes were last looked at, and awake since when that has been done without a gap.
	looked, awake core.Time
}

// openInquest asks whether Slurm has ended the job. It may kill a step before it signals the script.
func (s *guardedScripts) openInquest() {
	s.stopped = core.Time(cmp.Or(s.state.Stopped, s.state.Ended))
	exited := s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED || s.state.Outcome == wire.Outcome_OUTCOME_FAILED
	// An answer that comes long after the exit says nothing of which was first.
	if !exited || s.state.Killed || watchdog.Now() > s.stopped.Add(sweepTime) {
		return
	}
	s.asking = true
	s.askSlurm(func(job standing) {
		s.asking = false
		// A script that completes after the notice has made use of its grace, unless that killed its tasks.
		if job.ended || job.preempted && (job.stepTerminated || s.state.Outcome != wire.Outcome_OUTCOME_COMPLETED) {
			s.loss = cmp.Or(s.loss, "Slurm ended its job")
		} else if job.preempted {
			s.askAgainAboutSteps()
		}
	})
}

// stepNewsTime is how long after its srun has exited the controller may hear of a step's end.
const stepNewsTime = 1500 * time.Millisecond

func (s *guardedScripts) askAgainAboutSteps() {
	s.asking = true
	time.AfterFunc(stepNewsTime, func() {
		s.askSlurm(func(job standing) {
			if s.asking = false; job.stepTerminated {
				s.loss = cmp.Or(s.loss, "Slurm ended its job")
			}
		})
	})
}

// silentNode returns a node that was not heard from up to the script's end, or "". One that may
// have been alive when the script completed does not count, since that work must not run again.
func (s *guardedScripts) silentNode() (node string, lastWord core.Time) {
	node, lastWord = s.roll.missing()
	felt := lastWord
	if s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED {
		felt = lastWord.Add(quietTime)
	}
	if s.stopped != 0 && felt >= s.stopped {
		return "", 0
	}
	return node, lastWord
}

// watchNodes notes the loss of another node, and stops the script for it.
func (s *guardedScripts) watchNodes(swept bool) {
	g, now := s.guards, watchdog.Now()
	// A pilot that was paused has yet to read what its guards said meanwhile.
	if now > s.looked.Add(quietTime) {
		s.awake = now
	}
	s.looked = now
	// Every guard that is to say so has, once some time has passed or the sweep is over.
	told := g.said[toldWord] != nil && (swept || now >= g.toldAt.Add(toldTime))
	silent, lastWord := s.silentNode()
	missing, since := s.roll.missing()
	switch {
	case s.loss != "":
		return
	case told && s.stopped == 0 && g.shutDown() == "":
		g.stay()
		return
	case missing != "" && !s.countedSince(since.Add(quietTime)), g.shutDown() != "" && !s.countedSince(g.toldAt):
		return
	case told && g.shutDown() != "" && (s.stopped == 0 || g.toldAt < s.stopped.Add(toldTime)):
		s.loss = fmt.Sprintf("its node %s was shut down", g.shutDown())
	case silent != "" && (silent == g.deserter || now >= max(lastWord.Add(time.Duration(s.ticket.NodeTimeout)), s.awake.Add(quietTime))):
		s.loss = fmt.Sprintf("its node %s fell silent", silent)
	default:
		return
	}
	s.Kill(&wire.KillShare{Share: s.order.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE})
}

// correct changes the watchdog's verdict by what the inquest has found.
func (s *guardedScripts) correct(state *wire.ShareState) {
	switch {
	case s.stopped == 0 || !state.Ran:
	case s.loss != "":
		state.Outcome, state.Killed, state.Detail = wire.Outcome_OUTCOME_NODE_FAILURE, false, s.loss
	case s.stopped >= s.allowed && !state.Killed && !jobspec.Lost(state.Outcome):
		// A guard that missed the first lease has killed its tasks before the watchdog would have.
		state.Outcome = wire.Outcome_OUTCOME_KILLED_ALONE
	}
}

// inDoubt reports whether the inquest may yet turn an end into a loss. For a silent node, that
// lasts until it is heard from or given up on.
func (s *guardedScripts) inDoubt(state *wire.ShareState) bool {
	if jobspec.Lost(state.Outcome) || state.Outcome == wire.Outcome_OUTCOME_CANCELLED {
		return false
	}
	silent, _ := s.silentNode()
	return s.asking || s.counting && !s.recounting || silent != "" && !s.guards.lost
}
