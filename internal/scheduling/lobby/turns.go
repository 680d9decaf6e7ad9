package lobby

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A replica bounds the new calls that a batch takes. Those that have been put off come back together, so they take turns too.
// A call counts for turnWeight, its bytes, and the weight of the jobs that it makes.
const (
	turnWeight     = 4 << 10
	weightPerBatch = 4 << 20
)

type turns struct {
	line []turn
	// spent is counted since the last pause, and made in the present turn.
	spent, made int
	serving     bool
	pause       timers.Timer
}

type turn struct {
	call  *core.Call
	serve func()
}

// ServeAgain has the host serve a call that was put off, at once unless this batch has had too many.
func (l *Lobby) ServeAgain(call *core.Call) { l.inTurn(call, func() { l.host.Serve(call) }) }

func (l *Lobby) inTurn(call *core.Call, serve func()) {
	l.turns.line = append(l.turns.line, turn{call, serve})
	if !l.turns.serving {
		l.takeTurns()
	}
}

func (l *Lobby) takeTurns() {
	ts := &l.turns
	ts.serving = true
	for len(ts.line) > 0 && ts.spent < weightPerBatch {
		first := ts.line[0]
		ts.line[0], ts.line, ts.made = turn{}, ts.line[1:], 0
		ts.spent += turnWeight + proto.Size(first.call.Request)
		first.serve()
		ts.spent += ts.made
	}
	ts.serving = false
	if ts.spent > 0 && !ts.pause.Pending() {
		l.timers.Set(&ts.pause, l.env.Now().Add(endsPause), func() {
			ts.spent = 0
			l.takeTurns()
		})
	}
}
