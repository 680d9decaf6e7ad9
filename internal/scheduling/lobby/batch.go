package lobby

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A line keeps a batch's submissions in order while one of them waits for a probe. A call that came alone has a line too.
type line struct {
	// turn is the one that may be served, and asking is set while it waits.
	turn    *core.Call
	asking  bool
	waiting []*core.Call
	// silent has the schedulers that have let a probe go unanswered. The rest of the batch does not wait for them again.
	silent map[int]bool
	// told has the jobs that its probes have asked about, each with its end or nil.
	told map[uint64]*wire.JobNews_End
}

func lineKey(call *core.Call) *core.Call { return cmp.Or(call.Batch, call) }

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
func (l *Lobby) holdUp(call *core.Call) *line {
	ln := l.lines[lineKey(call)]
	if ln == nil {
		ln = &line{turn: call, silent: map[int]bool{}, told: map[uint64]*wire.JobNews_End{}}
		l.lines[lineKey(call)] = ln
	}
	ln.asking = true
	return ln
}

// moveUp has the call that has held its batch up served again, and then the rest.
func (l *Lobby) moveUp(call *core.Call) { l.serveLine(lineKey(call), l.lines[lineKey(call)]) }

func (l *Lobby) serveLine(batch *core.Call, ln *line) {
	l.inTurn(ln.turn, func() {
		ln.asking = false
		l.host.Serve(ln.turn)
		switch {
		case ln.asking:
		case len(ln.waiting) == 0:
			delete(l.lines, batch)
		default:
			ln.turn, ln.waiting = ln.waiting[0], ln.waiting[1:]
			l.serveLine(batch, ln)
		}
	})
}
