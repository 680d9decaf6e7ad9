package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A large script goes to its node as that is prepared, so that only a few bytes need follow go. It goes a part at a time,
// and the parts are as large as the link carries in promptPart. A session repeats what takes longer, and would end in the flood.
const (
	leastPart  = 2 << 10
	mostPart   = 256 << 10
	promptPart = 10 * time.Millisecond
)

// A dispatch is the sending of scripts to one agent.
type dispatch struct {
	// sentAt is zero unless a part is on its way. Waiting has the berths with more to send.
	sentAt  core.Time
	part    int
	waiting []*Berth
}

// SendAhead has the berth's script sent so. It has been read from the same encoding, so that cannot fail.
func (b *Berth) SendAhead() {
	b.script, _ = proto.MarshalOptions{Deterministic: true}.Marshal(b.task.Script)
}

// sendScript sends the next part to the agent that would lead, of the nodes that the run would take.
func (f *Fleet) sendScript(b *Berth, own []int32) {
	if b.script == nil || len(own) == 0 {
		return
	}
	first := slices.MinFunc(own, func(a, b int32) int { return cmp.Or(f.agentOf(a)-f.agentOf(b), int(a-b)) })
	p, had := &f.agents[f.agentOf(first)-1], f.pool.nodes[first].scriptBytes
	if f.sending[p] == nil {
		f.sending[p] = &dispatch{part: leastPart}
	}
	d := f.sending[p]
	if had >= len(b.script) {
		return
	}
	if !slices.Contains(d.waiting, b) {
		d.waiting = append(d.waiting, b)
	}
	if d.sentAt == 0 {
		d.sentAt = f.env.Now()
		part := &wire.ScriptPart{Berth: b.id, Node: first, Offset: int64(had), Bytes: b.script[had:min(had+d.part, len(b.script))]}
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_ScriptPart{ScriptPart: part}})
	}
}

// partArrived lets the next go, once an agent has answered the last or has lost it.
func (f *Fleet) partArrived(p *peer) {
	d := f.sending[p]
	if d == nil {
		return
	}
	if took := f.env.Now().Sub(d.sentAt); took < promptPart {
		d.part = min(2*d.part, mostPart)
	} else if took > 3*promptPart {
		d.part = max(d.part/2, leastPart)
	}
	for _, b := range d.waiting {
		b.changed()
	}
	d.sentAt, d.waiting = 0, nil
}

// lighten leaves out of an order to start a script that its agent has.
func (f *Fleet) lighten(s *share, order *wire.StartShare) *wire.StartShare {
	b := f.berthOf[s.run.ID]
	has := func(n int32) bool { return f.pool.nodes[n].scriptBytes == len(b.script) }
	if b != nil && b.script != nil && order.Task.GetScript() != nil && slices.ContainsFunc(order.Nodes, has) {
		order.Task, order.ScriptBytes = withoutScript(order.Task), int64(len(b.script))
	}
	return order
}

func withoutScript(task *wire.Task) *wire.Task {
	task = proto.CloneOf(task)
	task.Script = nil
	return task
}
