package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A large script goes ahead to a node that is likely to run it, so that only a few bytes need follow go. It goes a part at a time,
// and the parts are as large as the link carries in promptPart. A session repeats what takes longer, and would end in the flood.
const (
	// LargeScript is the size in bytes above which one may.
	LargeScript = 16 << 10

	leastPart  = 2 << 10
	mostPart   = 256 << 10
	promptPart = 10 * time.Millisecond
	// strayScriptLife is how long an agent keeps one from an earlier session, unless it is still being sent ahead.
	strayScriptLife = time.Minute
)

// A parcel is such a script. Nothing of it is saved, and a run whose lead lacks it is sent it whole.
type parcel struct {
	run    RunID
	key    uint64
	source *tuttiv1.Script
	script []byte
	// leastPart is set if few share the links with it, so that its session can pace it.
	leastPart int
	// It is going to an agent for one of its nodes, unless to is nil.
	to   *peer
	node int32
	// searchAt is when a node may next be sought for it.
	searchAt core.Time
	lapse    timers.Timer
}

// noParcel is even, and so the key of none. An agent refuses an order that names it.
const noParcel = 2

// newParcel is for a script that has been read from the same encoding, so that cannot fail.
func newParcel(id RunID, script *tuttiv1.Script) *parcel {
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(script)
	sum := sha256.Sum256(fmt.Append(nil, id, sha256.Sum256(encoded)))
	return &parcel{run: id, key: binary.BigEndian.Uint64(sum[:]) | 1, source: script, script: encoded}
}

// A dispatch is the sending of scripts to one agent, in one session.
type dispatch struct {
	// sentAt is zero unless a part is on its way. Waiting has the parcels with more to send.
	sentAt  core.Time
	part    int
	waiting []*parcel
	// sent counts bytes, by key.
	sent map[uint64]int
}

func (f *Fleet) dispatchTo(p *peer) *dispatch {
	if f.sending[p] == nil {
		f.sending[p] = &dispatch{part: leastPart, sent: map[uint64]int{}}
	}
	return f.sending[p]
}

// SendAhead has a run's script sent so, until just after its start. It may be repeated.
func (f *Fleet) SendAhead(id RunID, script *tuttiv1.Script, start core.Time) {
	if c := f.parcelOf[id]; c != nil && proto.Equal(c.source, script) {
		return
	}
	f.dropParcel(id) // A move may have chosen another alternative.
	c := newParcel(id, script)
	f.parcelOf[id], f.parcels = c, append(f.parcels, c)
	f.timers.Set(&c.lapse, start.Add(core.StartWindow), func() { f.dropParcel(id) })
	if node, found := f.strayScripts[c.key]; found {
		f.address(c, node)
	}
}

// SendToBerth has the script of a run that has a berth sent to one of its nodes, for as long as that takes.
func (f *Fleet) SendToBerth(id RunID, script *tuttiv1.Script) {
	f.SendAhead(id, script, f.env.Now())
	f.parcelOf[id].leastPart = mostPart
	f.timers.Stop(&f.parcelOf[id].lapse)
	f.berthOf[id].changed()
}

// SentAhead reports whether a run's script is being sent so, and whether all of it is known to be there.
func (f *Fleet) SentAhead(id RunID) (sent, arrived bool) {
	c := f.parcelOf[id]
	return c != nil, f.Addressed(id) && !slices.Contains(f.dispatchTo(c.to).waiting, c)
}

// Addressed reports whether such a script has an agent to go to. Otherwise it takes up no link.
func (f *Fleet) Addressed(id RunID) bool {
	c := f.parcelOf[id]
	return c != nil && c.to != nil && c.to.state == present
}

func (f *Fleet) dropParcel(id RunID) {
	if c := f.parcelOf[id]; c != nil {
		f.recall(c)
		f.timers.Stop(&c.lapse)
		delete(f.parcelOf, id)
		f.parcels = slices.DeleteFunc(f.parcels, func(other *parcel) bool { return other == c })
	}
}

// address sends a parcel to a node, in place of any other.
func (f *Fleet) address(c *parcel, node int32) {
	c.node = node
	if p := &f.agents[f.agentOf(node)-1]; p != c.to {
		f.recall(c)
		d := f.dispatchTo(p)
		c.to, d.waiting = p, append(d.waiting, c)
		f.sendPart(p)
	}
}

func (f *Fleet) recall(c *parcel) {
	if c.to != nil {
		f.withdrawScript(c.to, c.key)
		c.to = nil
	}
}

func (f *Fleet) withdrawScript(p *peer, key uint64) {
	delete(f.dispatchTo(p).sent, key)
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_ScriptPart{ScriptPart: &wire.ScriptPart{Key: key}}})
}

// sendPart sends an agent its next, unless one is on its way.
func (f *Fleet) sendPart(p *peer) {
	d := f.dispatchTo(p)
	for ; d.sentAt == 0 && len(d.waiting) > 0; d.waiting = d.waiting[1:] {
		c := d.waiting[0]
		if from := d.sent[c.key]; c.to == p && from < len(c.script) {
			d.sentAt, d.sent[c.key] = f.env.Now(), min(from+max(d.part, c.leastPart), len(c.script))
			part := &wire.ScriptPart{Key: c.key, Node: c.node, Offset: int64(from), Bytes: c.script[from:d.sent[c.key]]}
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_ScriptPart{ScriptPart: part}})
			return
		}
	}
}

// partArrived lets the next go.
func (f *Fleet) partArrived(p *peer) {
	d := f.dispatchTo(p)
	if took := f.env.Now().Sub(d.sentAt); took < promptPart {
		d.part = min(2*d.part, mostPart)
	} else if took > 3*promptPart {
		d.part = max(d.part/2, leastPart)
	}
	d.sentAt = 0
	f.sendPart(p)
}

// hearScripts goes on from what an agent's inventory says that it has.
func (f *Fleet) hearScripts(p *peer, had []*wire.ScriptPart) {
	if f.sending[p] == nil && had == nil {
		return
	}
	delete(f.sending, p)
	d := f.dispatchTo(p)
	for _, part := range had {
		if d.sent[part.Key] = int(max(0, part.Offset)); f.hosts(p.number, part.Node) {
			f.strayScripts[part.Key] = part.Node
		}
		f.timers.Set(&timers.Timer{}, f.env.Now().Add(strayScriptLife), func() {
			delete(f.strayScripts, part.Key)
			if !slices.ContainsFunc(f.parcels, func(c *parcel) bool { return c.key == part.Key && c.to == p }) {
				f.withdrawScript(p, part.Key)
			}
		})
	}
	for _, c := range f.parcels {
		if node, found := f.strayScripts[c.key]; c.to == p {
			d.waiting = append(d.waiting, c)
		} else if found && (c.to == nil || d.sent[c.key] > f.dispatchTo(c.to).sent[c.key]) {
			f.address(c, node)
		}
	}
	f.sendPart(p)
}

// lighten leaves out of an order to start a script that its agent has, or a large one that it can no longer start.
func (f *Fleet) lighten(s *share, order *wire.StartShare) *wire.StartShare {
	if int64(f.env.Now().Add(s.agent.offset)) > order.Window.GetCloses() && proto.Size(order.Task.GetScript()) > LargeScript {
		order.Task, order.ScriptKey = withoutScript(order.Task), noParcel
		return order
	}
	d, c := f.sending[s.agent], f.parcelOf[s.run.ID]
	if d == nil || len(d.sent) == 0 || order.Task.GetScript() == nil {
		return order
	}
	if c == nil && s.run.inherited {
		c = newParcel(s.run.ID, order.Task.Script)
	}
	if c != nil && d.sent[c.key] == len(c.script) && len(c.script) > 0 && proto.Equal(c.source, order.Task.Script) {
		order.Task, order.ScriptKey = withoutScript(order.Task), c.key
	}
	return order
}

func withoutScript(task *wire.Task) *wire.Task {
	task = proto.CloneOf(task)
	task.Script = nil
	return task
}
