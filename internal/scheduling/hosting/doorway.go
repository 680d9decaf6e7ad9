package hosting

import (
	"errors"
	"time"

	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// Each doorPeriod, partsAtDoor of the parts that wait are tried again.
const (
	doorPeriod  = 250 * time.Millisecond
	partsAtDoor = 128
)

// errNoRoomYet is in the error for a part that is to wait for room in the quota.
var errNoRoomYet = errors.New("it waits for room")

// A doorway has a link's parts that wait for that. They count for nothing, and the child does not know of them.
// Each opening fills it afresh.
type doorway struct {
	// parts are as they were sent, by their ids at home. One that has left is nil until its turn.
	parts map[uint64]*wire.Part
	turns []uint64
	next  timers.Timer
}

func (d *doorway) has(job uint64) bool { return d.parts[job] != nil }

func (d *doorway) clear() { d.parts, d.turns = nil, nil }

func (d *doorway) remove(job uint64) {
	if d.has(job) {
		d.parts[job] = nil
	}
}

// keepWaiting reports whether there is room for one more.
func (l *link) keepWaiting(sent *wire.Part) bool {
	d := &l.doorway
	if _, hasTurn := d.parts[sent.Job]; !hasTurn && len(d.turns) >= usualParts {
		return false
	} else if !hasTurn {
		d.turns = append(d.turns, sent.Job)
	}
	if d.parts == nil {
		d.parts = map[uint64]*wire.Part{}
	}
	if d.parts[sent.Job] = sent; !d.next.Pending() {
		l.timers.Set(&d.next, l.env.Now().Add(doorPeriod), l.tryDoor)
	}
	return true
}

func (l *link) tryDoor() {
	d := &l.doorway
	for range min(len(d.turns), partsAtDoor) {
		sent := d.parts[d.turns[0]]
		delete(d.parts, d.turns[0])
		if d.turns = d.turns[1:]; sent != nil {
			l.watch(sent)
		}
	}
	if len(d.turns) > 0 {
		l.timers.Set(&d.next, l.env.Now().Add(doorPeriod), l.tryDoor)
	}
}
