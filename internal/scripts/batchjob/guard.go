package batchjob

import (
	"errors"
	"os"
	"os/signal"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// guardNap bounds each wait, because Go's timers stop while the machine is suspended.
const guardNap = 250 * time.Millisecond

// A guard kills the job's tasks on its node when it is told to, when its deadline passes, and when the pilot is gone.
// Slurm does none of that while its controller is down, and takes KillWait over it otherwise. The invariants are:
//  1. It says that its node is empty only once it has found it so. It says that to the bridge unless the pilot has asked.
//  2. It empties its node by the end of its lease, and by the node timeout after its pilot's last word. The bridge's fence rests on that.
type guard struct {
	*vigil
	dir    string
	tasks  *tasks
	late   lateSteps
	voice  *voice
	bridge *bridgeCalls
	// slurmdsFate may take long.
	slurmdsFate func() int64
	// ending has Slurm's SIGTERM, or a shutdown's.
	ending chan os.Signal
	// Deadline is the end of the lease, which counts from mark.
	mark, deadline core.Time
	// grace follows a SIGTERM of its own. It lasts until toldUntil, and empties the node at graceEnds unless the pilot has it stay.
	grace                time.Duration
	toldUntil, graceEnds core.Time
	// warned is when the tasks first had SIGTERM, or zero. They have until overBy once the bridge has said that the piece is over.
	warned, overBy core.Time
	// ordered is set if the pilot has called for the sweep.
	ordered bool
}

func runGuard(dir string) error {
	node, daemon := ownNode(), os.Getppid()
	g := &guard{
		vigil: newVigil(), dir: dir, tasks: &tasks{node: node}, late: lateSteps{}, bridge: newBridgeCalls(node), ending: make(chan os.Signal, 1),
		deadline: core.Never, grace: core.KillGrace, graceEnds: core.Never, overBy: core.Never,
	}
	signal.Notify(g.ending, syscall.SIGTERM)
	signal.Ignore(syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGPIPE)
	emptied, err := cleanUpAfterDeath(dir)
	if err != nil {
		return err
	}
	g.voice = newVoice(node)
	defer g.voice.close()
	g.slurmdsFate = watchSlurmd()
	g.voice.say(hereWord, 0)
	g.watch()
	if err := g.tasks.killAll(); err != nil {
		return err
	}
	// The signal that ended the tasks, and so the script, may have come with the order to sweep.
	if len(g.ending) > 0 {
		g.heed()
	}
	g.voice.say(sweepWord, 0)
	if g.ordered {
		emptied() // Otherwise the script may live, and begin another step.
	} else {
		g.bridge.reportEmpty(g.tasks)
	}
	// It stays until Slurm ends the job. A controller or a slurmd that is away then finds the step
	// when it is back, and ends it at once. With no step to find, Slurm keeps the node for a minute more.
	if g.graceEnds == core.Never {
		g.awaitEnd(g.ending, daemon)
	}
	return nil
}

// watch returns once the node is to be emptied.
func (g *guard) watch() {
	for naps := time.Tick(guardNap); watchdog.Now() < min(g.deadline, g.overBy) && !g.graceIsOver(); {
		g.mourn()
		if g.timeLeft() <= 0 {
			g.voice.say(aloneWord, int64(watchdog.Now()-g.mark))
			break
		}
		select {
		case <-naps:
			g.late.catchUp(g.tasks)
			if g.silence() >= quietTime {
				g.bridge.ask()
			}
			// No pilot will have it stay, and Slurm frees the node only well after the guard has gone.
			if (g.enquire().ended && g.graceEnds != core.Never || g.overBy != core.Never) && g.tasks.isEmpty() {
				return
			}
		case orders := <-g.bridge.answers:
			if g.bridge.heard(); orders.GetKill() != wire.Outcome_OUTCOME_UNSPECIFIED {
				g.stopAlone()
			}
		case <-g.ending:
			g.heed()
		case line, open := <-g.orders:
			if word, number := g.hear(line, open); open && word != sweepWord {
				g.obey(word, number)
				continue
			}
			// The pilot may have died with the shell that would clean up after it. Slurm may kill this guard in the script's grace.
			if g.ordered = open; !open && os.Getenv("SLURM_NODEID") == "0" && pilotIsGone(g.dir) {
				_ = errors.Join(g.tasks.killAll(), clean(g.dir)) // The node is swept again all the same.
			}
			return
		}
	}
	g.patience = quietTime // A pilot that lives would have put the deadline off, or called for the sweep.
}

func (g *guard) obey(word string, number int64) {
	switch at := g.mark + core.Time(number); {
	case word == signalWord:
		g.signal(syscall.Signal(number), core.Never)
	case (word == stopWord || word == earlierWord) && g.wasTold():
	case word == stopWord, word == overdueWord && g.toldUntil < at && len(g.ending) == 0:
		g.signal(syscall.SIGTERM, at)
		g.warn()
	case word == earlierWord:
		g.late.expect(int(number))
	case word == graceWord:
		g.grace = time.Duration(number)
	case word == stayWord:
		g.graceEnds, g.warned = core.Never, 0
	case word == slurmdWord:
		go func() { g.voice.say(word, g.slurmdsFate()) }()
	case word == markWord:
		g.mark = watchdog.Now()
		g.voice.say(word, number)
	case word == untilWord && watchdog.Now() < g.deadline:
		g.deadline = at
		g.voice.say(word, number)
	}
}

func (g *guard) signal(signal syscall.Signal, at core.Time) { g.late.signal(g.tasks, signal, at) }

// heed takes a SIGTERM of its own, which the tasks have had too.
func (g *guard) heed() {
	g.toldUntil, g.answer = watchdog.Now().Add(g.grace), nil
	g.graceEnds = min(g.graceEnds, g.toldUntil)
	g.warn()
	clear(g.late)
	g.voice.say(toldWord, 0)
}

// wasTold reports whether it has had one, which the pilot has not had it pass over.
func (g *guard) wasTold() bool { return g.graceEnds != core.Never || len(g.ending) > 0 }

func (g *guard) warn() {
	if g.warned == 0 {
		g.warned = watchdog.Now()
	}
}

// graceIsOver leaves the node to a silent pilot for as long as Slurm says that the job runs on. The signal
// was then its owner's, or the machine is shutting down and will kill the tasks itself.
func (g *guard) graceIsOver() bool {
	if watchdog.Now() < g.graceEnds {
		return false
	}
	if g.silence() < quietTime || g.timeLeft() <= sweepTime || standingOf(os.Getenv(commandsName)).isEnding() {
		return true
	}
	g.graceEnds = watchdog.Now().Add(pilot.FirstVigil)
	return false
}

// stopAlone gives the tasks what is left of the grace that follows a node's failure.
func (g *guard) stopAlone() {
	if g.warned == 0 && len(g.ending) == 0 {
		g.signal(syscall.SIGTERM, core.Never)
	}
	g.warn()
	g.overBy = min(g.overBy, g.warned.Add(core.KillGrace))
}
