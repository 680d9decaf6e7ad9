package fleet

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// SendAhead has a berth's script go to the node that is likely to run it, so that only a few bytes need follow go.
func (b *Berth) SendAhead() { b.ahead = true }

// sendScript takes the nodes that the run would. An agent is sent one script at a time, so that its other orders do not wait for all.
func (f *Fleet) sendScript(b *Berth, own []int32) {
	if !b.ahead || len(own) == 0 {
		return
	}
	first := slices.MinFunc(own, func(a, b int32) int { return f.agentOf(a) - f.agentOf(b) })
	number := f.agentOf(first)
	switch waiting, busy := f.sending[number]; {
	case slices.ContainsFunc(own, func(n int32) bool { return f.agentOf(n) == number && f.pool.nodes[n].scriptOf == b.run }):
	case !busy:
		f.sending[number] = nil
		order := &wire.PrepareNodes{Berth: b.id, Nodes: []int32{first}, Script: b.task.Script}
		f.send(&f.agents[number-1], &wire.ToAgent{Body: &wire.ToAgent_Prepare{Prepare: order}})
	case !slices.Contains(waiting, b):
		f.sending[number] = append(waiting, b)
	}
}

// scriptArrived lets the next go, once an agent has answered the last or has lost it.
func (f *Fleet) scriptArrived(p *peer) {
	for _, b := range f.sending[p.number] {
		b.changed()
	}
	delete(f.sending, p.number)
}

// lighten leaves out of an order to start a script that its agent has.
func (f *Fleet) lighten(order *wire.StartShare) *wire.StartShare {
	run := RunID{order.Job, order.Attempt, order.Task.GetPiece()}
	if order.Task.GetScript() != nil && slices.ContainsFunc(order.Nodes, func(n int32) bool { return f.pool.nodes[n].scriptOf == run }) {
		order.Task, order.ScriptAhead = withoutScript(order.Task), true
	}
	return order
}

func withoutScript(task *wire.Task) *wire.Task {
	task = proto.CloneOf(task)
	task.Script = nil
	return task
}
