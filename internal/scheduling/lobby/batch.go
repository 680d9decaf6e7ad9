package lobby

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A line keeps a batch's submissions in order while one of them waits for a probe.
type line struct {
	// turn is the one that may be served, and asking is set while it waits.
	turn    *core.Call
	asking  bool
	waiting []*core.Call
	// silent has the schedulers that have let a probe go unanswered. The rest of the batch does not wait for them again.
	silent map[int]bool
	timer  timers.Timer
}

// queues takes a call over if an earlier one of its batch has yet to be served.
func (l *Lobby) queues(call *core.Call) bool {
	ln := l.lines[call.Batch]
	if ln == nil || ln.turn == call {
		return false
	}
	ln.waiting = append(ln.waiting, call)
	return true
}

// holdUp has the rest of a call's batch wait until moveUp.
func (l *Lobby) holdUp(call *core.Call) {
	if call.Batch == nil {
		return
	}
	if l.lines[call.Batch] == nil {
		l.lines[call.Batch] = &line{turn: call, silent: map[int]bool{}}
	}
	l.lines[call.Batch].asking = true
}

// moveUp calls finish for the call that has held its batch up, and then serves the rest.
func (l *Lobby) moveUp(call *core.Call, finish func()) {
	ln := l.lines[call.Batch]
	if ln != nil {
		ln.asking = false
	}
	finish()
	if ln != nil {
		l.serveLine(call.Batch, ln)
	}
}

func (l *Lobby) serveLine(batch *core.Call, ln *line) {
	for served := 0; !ln.asking; served++ {
		switch {
		case len(ln.waiting) == 0:
			delete(l.lines, batch)
			return
		case served == tasksPerSlice:
			l.timers.Set(&ln.timer, l.env.Now().Add(endsPause), func() { l.serveLine(batch, ln) })
			return
		}
		ln.turn, ln.waiting = ln.waiting[0], ln.waiting[1:]
		l.host.Serve(ln.turn)
	}
}
