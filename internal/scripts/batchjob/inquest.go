package batchjob

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/text/hostlist"
)

// endedBySlurm is the loss that only Slurm's record can explain.
const endedBySlurm = "Slurm ended its job"

// slowAnswer is how long the exit of a script whose job was signalled waits for Slurm to say why.
const slowAnswer = 20 * time.Second

// longestList keeps a receipt within what Slurm takes as a comment. In the place of a longer list, all the nodes are in doubt.
const longestList = 200

// An inquest finds whether a script came to its end by itself. The watchdog sees only its own
// node, and a script whose tasks were taken from it may exit with any code.
type inquest struct {
	// stopped is when the script exited or was told to stop, or zero.
	stopped core.Time
	// loss says what befell the job before that, if anything did.
	loss string
	// explained is set if that was a node's failure, or if Slurm has given notice of a preemption.
	explained bool
	// asking is set while Slurm is being asked about the job, and unanswered if it never said why that was signalled.
	asking, unanswered bool
	// counting is set while it is asked for the job's nodes, and recounting if that is for want of an
	// answer. Counted is when the last such question began.
	counting, recounting, answered bool
	counted                        core.Time
	// ended is set if an answer was that Slurm has ended the job, or if the batch script has died, after which it does.
	ended bool
	// noticed is set if the last answer was that Slurm has given notice of a preemption.
	noticed bool
	// slurmdsBy is until when the guards' word of their slurmds is awaited, or zero.
	slurmdsBy core.Time
	// looked is when the nodes were last looked at, and awake since when that has been done without a gap.
	looked, awake core.Time
}

// openInquest asks whether Slurm has ended the job, or given notice of that. It may kill a step before it signals the script.
func (s *guardedScripts) openInquest() {
	s.stopped = core.Time(cmp.Or(s.state.Stopped, s.state.Ended))
	if !s.exitedByItself() {
		return
	}
	// An answer that comes long after the exit says nothing of which was first.
	prompt := watchdog.Now() <= s.stopped.Add(sweepTime)
	if s.state.Outcome == wire.Outcome_OUTCOME_FAILED && s.state.Ran {
		s.slurmdsBy = watchdog.Now().Add(slowAnswer)
		s.guards.order(slurmdWord, 0)
	}
	s.asking = true
	s.askAboutExit(prompt, watchdog.Now().Add(slowAnswer))
}

func (s *guardedScripts) exitedByItself() bool {
	return !s.state.Killed && (s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED || s.state.Outcome == wire.Outcome_OUTCOME_FAILED)
}

// askAboutExit goes on until some time if the job has had a SIGTERM, since Slurm is then likely to be only slow.
func (s *guardedScripts) askAboutExit(prompt bool, until core.Time) {
	askSlurm(s.ticket, s.post, func(job standing) {
		if s.unanswered = s.toldBeforeExit() && !job.ended && job.nodes == nil; s.unanswered && watchdog.Now() < until {
			time.AfterFunc(time.Second, func() { s.askAboutExit(prompt, until) })
			return
		}
		s.asking, s.explained = false, s.explained || job.preempted
		if job.preempted && s.state.Outcome == wire.Outcome_OUTCOME_FAILED {
			s.loss = cmp.Or(s.loss, "Slurm preempted its job")
		} else if !job.preempted && job.ended && prompt {
			s.loss = cmp.Or(s.loss, endedBySlurm)
		}
	})
}

// toldBeforeExit reports whether the pilot or a guard had a SIGTERM that may have ended the script.
func (s *guardedScripts) toldBeforeExit() bool {
	first := min(cmp.Or(s.guards.toldAt, core.Never), cmp.Or(s.heeded, core.Never))
	return first < s.stopped.Add(sweepTime)
}

// completedUnderNotice reports whether the script exited with 0 after what was, or may have been, a notice of preemption.
// That signals its tasks, and nothing tells whether it needed them.
func (s *guardedScripts) completedUnderNotice() bool {
	return (s.explained || s.unanswered && !s.asking) && s.loss == "" && s.state.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED
}

// failedAfter returns what befell a node before the script failed, perhaps only for that, or "".
func (s *guardedScripts) failedAfter() string {
	if s.loss != "" || s.state.GetOutcome() != wire.Outcome_OUTCOME_FAILED || s.state.Killed {
		return ""
	}
	if cut := s.roll.lastCut(); step.MayBeFelt(cut.until) && cut.from < s.stopped && cut.until >= core.Time(s.state.Started) {
		return fmt.Sprintf("its node %s had been cut off from the first", cut.node)
	}
	if node := s.guards.nodeWhoseSlurmd(slurmdBack); node != "" {
		return fmt.Sprintf("the slurmd of its node %s had been away", node)
	}
	return ""
}

// findings returns what the inquest has found, once the end has been told.
func (s *guardedScripts) findings() *wire.Findings {
	found := &wire.Findings{Explained: s.explained}
	if s.completedUnderNotice() || s.lostItsRecord() || s.failedAfter() != "" {
		found.Basis = wire.Basis_BASIS_TWO_READINGS
	}
	if s.told == nil {
		return found
	}
	found.FailedInDoubt = s.failedAfter() != "" && s.told.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE
	found.ExitedWithZero = jobspec.Lost(s.told.Outcome) && s.state.Outcome == wire.Outcome_OUTCOME_COMPLETED
	if nodes, lastWord := s.roll.without(s.guards.said[sweepWord]); nodes != nil {
		found.Silent, found.Lingers = hostlist.Compress(nodes), max(1, int64(lastWord.Add(time.Duration(s.ticket.NodeTimeout)+quietTime))-s.told.Ended)
	}
	if len(found.Silent) > longestList {
		found.Silent = ""
	}
	return found
}

// lostItsRecord reports whether the script was stopped because the watchdog's folder had gone. It may have removed that itself.
func (s *guardedScripts) lostItsRecord() bool {
	if s.state.GetOutcome() != wire.Outcome_OUTCOME_NODE_FAILURE {
		return false
	}
	folder, _ := os.Stat(s.dir) // The watchdog makes another, for its last word.
	return !os.SameFile(folder, s.folder)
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

// shutDown returns another node whose guard alone has had SIGTERM, or "". A notice of preemption
// signals every node's, and may reach this one any time later.
func (s *guardedScripts) shutDown() string {
	if s.guards.said[toldWord] == nil || s.guards.toldHere() || s.noticed && s.counted >= s.guards.toldAt {
		return ""
	}
	return s.guards.toldFirst
}

// watchNodes stops the script if another node is lost.
func (s *guardedScripts) watchNodes(swept bool) {
	if s.findLoss(swept) {
		s.bySlurm = s.bySlurm && s.loss == endedBySlurm
		s.Kill(&wire.KillShare{Share: s.order.Share, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE})
	}
}

// findLoss notes such a loss, and reports whether it is new.
func (s *guardedScripts) findLoss(swept bool) bool {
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
		return false
	case g.forsaken != "" && (s.stopped == 0 || g.forsakenAt < s.stopped.Add(toldTime)):
		s.loss = fmt.Sprintf("its node %s lost touch with the first", g.forsaken)
	case told && s.stopped == 0 && s.shutDown() == "":
		if s.heeding == 0 {
			g.stay()
		}
		return false
	case missing != "" && !s.countedSince(since.Add(quietTime)), s.shutDown() != "" && !s.countedSince(g.toldAt):
		return false
	case s.signalled && s.stopped == 0 && s.shutDown() != "" && now < g.toldAt.Add(toldTime+pilot.SlurmsTurn):
		return false // Slurm's signal is on its way here, and ours would be a second.
	case told && s.shutDown() != "" && (s.stopped == 0 || g.toldAt < s.stopped.Add(toldTime)):
		s.loss = fmt.Sprintf("its node %s was shut down", s.shutDown())
		// Slurm signals every guard of a job that it has ended, but this node's may have swept by then, and said nothing.
		if s.ended {
			s.loss = endedBySlurm
		} else if !s.answered {
			return true // So that signal explains nothing, unless Slurm has said that the job runs on.
		}
	case silent != "" && (silent == g.deserter || now >= max(lastWord.Add(time.Duration(s.ticket.NodeTimeout)), s.awake.Add(quietTime))):
		s.loss = fmt.Sprintf("its node %s fell silent", silent)
	case g.nodeWhoseSlurmd(slurmdDead) != "" && !s.asking:
		s.loss = fmt.Sprintf("the slurmd of its node %s had died", g.nodeWhoseSlurmd(slurmdDead))
	default:
		return false
	}
	s.explained = s.explained || s.loss != endedBySlurm
	return true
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
	case s.completedUnderNotice() && !s.explained:
		state.Detail = "it exited with 0 after its Slurm job had SIGTERM, and Slurm did not say why"
	case s.completedUnderNotice():
		state.Detail = "it exited with 0 after Slurm's notice of a preemption, which may have killed its tasks"
	case s.failedAfter() != "":
		state.Outcome = wire.Outcome_OUTCOME_NODE_FAILURE
		state.Detail = jobspec.FailedAfter(state.ExitCode, s.failedAfter())
	case s.lostItsRecord():
		state.Detail = "something removed its record in " + s.dir
	}
}

// inDoubt reports whether the inquest may yet turn an end into a loss. For a silent node, that
// lasts until it is heard from or given up on.
func (s *guardedScripts) inDoubt(state *wire.ShareState) bool {
	if jobspec.Lost(state.Outcome) && s.failedAfter() == "" || state.Outcome == wire.Outcome_OUTCOME_CANCELLED {
		return false
	}
	silent, _ := s.silentNode()
	return s.asking || s.awaitsSlurmds() || s.counting && !s.recounting || silent != "" && !s.guards.lost
}
