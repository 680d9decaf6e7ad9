package watch

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A Kernel is a watchdog's view of the world. Only AwaitSignal blocks. What comes of a call is told
// to the watchdog later, on its own goroutine, and is followed by its Advance.
type Kernel interface {
	Processes
	Peers
	// Now reads the clock of every time in the order.
	Now() core.Time
	// Publish shows the watchdog's state to its agent, and has it saved.
	Publish()
	// LeaveReceipt leaves one ahead of the end. The driver sees to the one that follows the end.
	LeaveReceipt(receipt *wire.Receipt)
	// WasTold reports whether the watchdog itself has been sent a signal to stop, even if Told has yet to be called.
	WasTold() bool
	// AwaitSignal waits for such a signal until a time, if any process is left to have a grace.
	AwaitSignal(until core.Time)
	// SetDeadline has the kernel note whether the script outlasts a time, in case the watchdog is held up.
	SetDeadline(at core.Time)
	// Sighting tells a watchdog that was held up when its script was last seen to run, and first seen not to. Either
	// may be zero. Limit is the longest that the agent has left for it meanwhile.
	Sighting() (seen *wire.Window, limit int64)
}

// Processes are those of one share.
type Processes interface {
	// Launch starts the launcher, which makes ready to turn into the script, and beside it what repeats any ready command.
	// Unless the launcher could not be started, Launched, Exited and Emptied follow, in that order. Listening may come first.
	Launch() (launchErr, probeErr error)
	// OpenGate lets the launcher go on to the start.
	OpenGate()
	// Begin ends the wait of a script that needs other pieces.
	Begin()
	// Probe begins the tries of the ready command, or asks for the last. Probed follows.
	Probe(last bool)
	// Warn sends the script the warning of its limit.
	Warn(signal *tuttiv1.Signal)
	// HasExited reports whether the script has, even if Exited has yet to be called.
	HasExited() bool
	// Count returns how many are left, but for supervisors that have had no tasks.
	Count() int
	// Freeze stops them. It reports whether all have settled, and whether the freeze is spoiled: a shell
	// may have taken it for its command's end, or something keeps undoing it.
	Freeze() (all, spoiled bool)
	Thaw()
	// Close refuses new commands, and calls from the job's other nodes. It reports whether a process has been
	// killed for want of memory, and the ready command's last line.
	Close() (outOfMemory bool, lastWords string)
	// Terminate gives each its one SIGTERM.
	Terminate(how Termination)
	// Kill sends SIGKILL, which also ends a frozen process. It is repeated until Emptied.
	Kill()
}

// A Termination says how a share's processes are to get SIGTERM.
type Termination struct {
	// Launcher is set if that must have it at once, before it has turned into the script.
	Launcher bool
	// In a Slurm job, they get none if the watchdog has Slurm's by After. Steps that began after Stopped belong to the grace.
	After, Stopped core.Time
}

// Peers are the watchdogs of a script's other nodes.
type Peers interface {
	// CallRoll asks them, as the script exits, whether they still stand by for it. It reports whether there is anyone to ask.
	// The answer has the fields Whole, WholePieces, Unreached, CutFrom and Wish.
	CallRoll(failed bool, done func(answer *wire.ShareState)) bool
	// ShareTiming calls Compare on each, with a fresh timing, for which it may call own on any goroutine. It
	// passes on each answer with the time at which that came, and at last whether all had one.
	ShareTiming(own func() *wire.Timing, hear func(answer *wire.Timing, at core.Time), done func(all bool))
}
