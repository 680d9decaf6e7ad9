package step

import (
	"fmt"
	"io"
	"time"
)

// A Reply is what is done at a SIGINT that does not follow another within a second.
type Reply int

const (
	// ReplyStop treats it as SIGTERM. The rest are those of Slurm's srun, for which a quick second one aborts.
	ReplyStop Reply = iota
	// ReplyAbort passes it on, and stops the step.
	ReplyAbort
	// ReplyAsk says that it takes another.
	ReplyAsk
	// ReplyPass only passes it on.
	ReplyPass
)

// Interrupts follows the SIGINTs of one command.
type Interrupts struct {
	First Reply
	last  time.Time
}

// Hear takes one, and says whether the tasks are to get it, and whether they are to be stopped.
func (i *Interrupts) Hear(stderr io.Writer) (pass, stop bool) {
	reply := i.First
	if reply != ReplyStop && time.Since(i.last) < time.Second {
		reply = ReplyAbort
	}
	if i.last = time.Now(); reply == ReplyAsk {
		fmt.Fprintln(stderr, "srun: interrupt (one more within 1 sec to abort)")
	}
	return reply == ReplyAbort || reply == ReplyPass, reply == ReplyAbort || reply == ReplyStop
}
