package batchjob

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/watchdog"
)

// Whoever stops a piece, each of its processes gets one SIGTERM and then the job's grace. The invariants are:
//  1. Tutti signals nothing that Slurm has. Slurm signals the tasks of a job that it ends, on each node whose slurmd is up.
//  2. The grace is cut to the usual one only for a failure, or once Slurm may no longer wait for it.

// A stop is what is known of one that no bridge has ordered.
type stop struct {
	// bySlurm is set if Slurm may be ending the job with its nodes sound, and signalled once it has surely ended it.
	bySlurm, signalled bool
	// heeding counts the questions to Slurm about a SIGTERM that are under way, and heeded is when the first began.
	heeding int
	heeded  core.Time
	// hurried is set once the grace has been cut short, and terminating once the tasks are to have their SIGTERM.
	hurried, terminating bool
}

// heed finds what a SIGTERM meant, and then has the loop go on.
func (s *guardedScripts) heed(then func(standing)) {
	s.heeding++
	s.heeded = cmp.Or(s.heeded, watchdog.Now())
	askSlurm(s.ticket, s.post, func(job standing) {
		s.heeding--
		s.note(job)
		then(job)
	})
}

func (s *stop) note(job standing) {
	s.bySlurm, s.signalled = job.isEnding() && !job.nodeDown, s.signalled || job.ended
}

// Kill takes the pilot's word for a job that Slurm ends, which is that of a failed node until Slurm has said more.
func (s *guardedScripts) Kill(order *wire.KillShare) {
	switch {
	case order.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE || order.AtOnce:
		s.Scripts.Kill(order)
	case s.bySlurm:
		s.Scripts.Kill(&wire.KillShare{Share: order.Share, Outcome: watch.EndedBySlurm})
	default:
		s.hurry()
	}
}

// hurry stops the script as for a failed node, even if it has begun a longer grace.
func (s *guardedScripts) hurry() {
	if !s.hurried {
		s.hurried = true
		s.Scripts.Kill(&wire.KillShare{Share: s.order.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE})
	}
}

// awaitSlurmsSignal leaves the tasks to Slurm for a part of the grace. A slurmd that is only slow would add its
// signal to the guard's, but one that has died gives none.
func (s *guardedScripts) awaitSlurmsSignal() {
	time.AfterFunc(min(max(s.guards.grace, core.KillGrace)/2, core.KillGrace), func() {
		s.post(func() { s.guards.terminateOverdue(s.stopped) })
	})
}

// doubtGuards follows a stop of Tutti's own. A guard that has had SIGTERM takes its tasks to have had one too, but unless
// Slurm says that it is ending the job, that may have been for the guards' step alone. A second is better than none.
func (s *guardedScripts) doubtGuards() {
	if s.signalled || s.guards.said[toldWord] == nil {
		return
	}
	askSlurm(s.ticket, s.post, func(job standing) {
		if !job.ended && !job.preempted {
			s.guards.order(stayWord, 0)
			s.terminateStepsBefore(max(s.stopped, core.Time(s.state.TerminatedAt)))
		}
	})
}

// stopTasks follows the beginning of the script's grace.
func (s *guardedScripts) stopTasks() {
	terminate := func() {
		switch {
		case s.signalled || s.guards.toldHere():
			s.awaitSlurmsSignal()
		case s.exitedByItself():
			s.terminateStepsBefore(s.stopped.Add(pilot.SlurmsTurn)) // What it has left goes on unwarned until then.
		default:
			s.terminateStepsBefore(max(s.stopped, core.Time(s.state.TerminatedAt)))
		}
	}
	if s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED && !s.state.Killed {
		// Slurm may be about to signal them. They wait as long as the script's other processes do, whether or not it answers.
		time.AfterFunc(toldTime, func() {
			askSlurm(s.ticket, s.post, func(job standing) { s.signalled = s.signalled || job.ended })
		})
		time.AfterFunc(pilot.SlurmsTurn, func() { s.post(terminate) })
		return
	}
	if s.state.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE && !s.exitedByItself() {
		time.AfterFunc(toldTime, func() { s.post(s.doubtGuards) })
	}
	if s.state.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE || s.state.Killed {
		terminate()
		return
	}
	// The watchdog has had a signal, and the guards' word of theirs may still be on its way.
	s.heed(func(standing) {
		terminate()
		if !s.bySlurm {
			s.hurry()
		}
	})
}
