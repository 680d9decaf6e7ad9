package parent

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// A sentHold is a link in the chain of holds sent to one child. Only polls in
// progress point into the chain, so its older end is garbage once they finish.
type sentHold struct {
	next   *sentHold
	start  core.Time
	length time.Duration
	// nodes falls to zero when the hold is aborted.
	nodes  int32
	pieces []*tuttiv1.Piece
	// reservation names the room that it is in, if any.
	reservation string
	// aim is set if it is no hold, but the first joint start of a workflow that was put off. That counts only against later quotes.
	aim bool
	// firmness is the priority above which it gives way.
	firmness int64
	// If kept is set, quotes with a serial above keptAs have already left the hold's nodes
	// out: it lies within those that were kept for that quote, or was placed before them.
	kept   bool
	keptAs uint64
	// withheld is set while the hold may be waiting for the parent's disk, so that an early ask would overtake it.
	withheld bool
}

// recordHold adds the hold that follows b to its link's chain.
func recordHold(b *bid, start core.Time, withheld bool) *sentHold {
	hold := &sentHold{
		start:    start,
		length:   b.holdLength(),
		nodes:    b.part.nodes(),
		pieces:   b.part.wire.Pieces,
		firmness: b.part.wire.Priority,
		kept:     int64(start) <= b.quote.KeptUntil,
		keptAs:   b.quote.Serial,
		withheld: withheld,

		reservation: b.part.wire.Reservation,
	}
	l := b.part.link
	if b.part.wire.Booked || l.traits != nil {
		hold.firmness = core.KeptPriority
	}
	l.lastHold.next, l.lastHold = hold, hold
	l.passHolds()
	return hold
}

// recordAim adds a part's first joint start to its link's chain.
func (n *negotiator) recordAim(b bid) {
	aim := recordHold(&b, b.part.aim.start, true)
	if aim.aim = true; b.part.aim.rough {
		aim.length = core.Never.Sub(aim.start) / 2 // The true start may be any later one.
	}
	n.env.WhenSaved(func() {
		aim.withheld = false
		b.part.link.passHolds()
	})
}

// spareAt returns how many more nodes than its part needs b has for a start.
func (b *bid) spareAt(start core.Time) int32 {
	spare := -b.part.nodes()
	var room int32
	for i, from := range b.quote.From {
		if core.Time(from) <= start {
			spare += b.quote.Room[i] - room
		}
		room = b.quote.Room[i]
	}
	before, after := start.Add(b.holdLength()), start.Add(-b.slack())
	for hold := b.seen.next; hold != nil; hold = hold.next {
		if hold.start < before && hold.start.Add(hold.length) > after && b.overlooks(hold, b.part.wire.Priority) {
			spare -= hold.nodes
		}
	}
	return spare
}

// passHolds moves lastGone up to the first hold that may be withheld.
func (l *link) passHolds() {
	for l.lastGone.next != nil && !l.lastGone.next.withheld {
		l.lastGone = l.lastGone.next
	}
}

// placed notes the child's yes. No quote is held back, so those yet to come were made after it.
func (hold *sentHold) placed(l *link) {
	if !hold.kept {
		hold.kept, hold.keptAs = true, l.lastSerial
	}
}

func (b *bid) holdLength() time.Duration {
	return b.part.link.holdLength(time.Duration(b.part.wire.Limit + b.quote.GetOverhead()))
}

// slack is zero on a child with traits, which plans with none.
func (b *bid) slack() time.Duration {
	if b.part.link.traits != nil {
		return 0
	}
	return time.Duration(b.part.wire.Slack)
}

// A change alters the room in one bid, for starts from a given time on.
type change struct {
	at   core.Time
	bid  int
	room int32
}

// overlooks reports whether the child did not know of a later hold when it quoted, and that would not give way to some priority.
func (b *bid) overlooks(hold *sentHold, priority int64) bool {
	harmless := hold.nodes == 0 || hold.reservation != b.part.wire.Reservation ||
		hold.kept && hold.keptAs < b.quote.Serial || hold.firmness < priority || hold.aim && hold.keptAs > b.quote.Serial
	return !harmless
}

// appendChanges describes the room that b really has: its quote, less the holds that it overlooks.
func (b *bid) appendChanges(changes []change, index int, priority int64) []change {
	var room int32
	for i, from := range b.quote.From {
		changes = append(changes, change{core.Time(from), index, b.quote.Room[i] - room})
		room = b.quote.Room[i]
	}
	var last *sentHold
	for hold := b.seen.next; hold != nil; hold = hold.next {
		if !b.overlooks(hold, priority) {
			continue
		}
		// An ensemble's holds are alike, and sorting them one by one is the main cost.
		if last == nil || last.start != hold.start || last.length != hold.length {
			changes = append(changes,
				change{hold.start.Add(-b.holdLength()) + 1, index, 0},
				change{hold.start.Add(hold.length + b.slack()), index, 0})
		}
		changes[len(changes)-2].room -= hold.nodes
		changes[len(changes)-1].room += hold.nodes
		last = hold
	}
	return changes
}

// firstCommonStart returns the first time from now on at which every part fits.
func firstCommonStart(bids []bid, now core.Time) (core.Time, bool) {
	if every(bids, func(b bid) bool { return len(b.quote.From) > 0 && b.quote.From[0] <= int64(now) && b.spareAt(now) >= 0 }) {
		return now, true
	}
	l := bids[0].part.link
	l.changes = append(l.changes[:0], change{at: now})
	spare := make([]int32, len(bids))
	for i := range bids {
		l.changes = bids[i].appendChanges(l.changes, i, bids[i].part.wire.Priority)
		spare[i] = -bids[i].part.nodes()
	}
	ahead := l.changes[:0]
	for _, c := range l.changes {
		if c.at < now {
			spare[c.bid] += c.room
		} else {
			ahead = append(ahead, c)
		}
	}
	return firstFit(ahead, spare, make([]int32, len(spare)))
}

// firstFit adds changes to each bid's spare nodes in order of time, until none lacks any, and returns that time.
// It sorts as quicksort does, but only the stretches whose gains could be enough. most is its scratch.
func firstFit(changes []change, spare, most []int32) (core.Time, bool) {
	for len(changes) > 0 {
		copy(most, spare)
		for _, c := range changes {
			most[c.bid] += max(0, min(c.room, -most[c.bid]))
		}
		var later []change
		if slices.Min(most) >= 0 {
			var earlier []change
			earlier, changes, later = splitAt(changes, changes[len(changes)/2].at)
			if at, ok := firstFit(earlier, spare, most); ok {
				return at, true
			}
		}
		for _, c := range changes {
			spare[c.bid] += c.room
		}
		if slices.Min(spare) >= 0 {
			return changes[0].at, true
		}
		changes = later
	}
	return 0, false
}

// splitAt reorders changes.
func splitAt(changes []change, at core.Time) (earlier, then, later []change) {
	first, end := 0, len(changes)
	for i := 0; i < end; {
		switch c := changes[i]; {
		case c.at < at:
			changes[i], changes[first] = changes[first], c
			first, i = first+1, i+1
		case c.at > at:
			end--
			changes[i], changes[end] = changes[end], c
		default:
			i++
		}
	}
	return changes[:first], changes[first:end], changes[end:]
}

// soonerAsQuoted reports whether only holds that the quotes did not know of keep a start from being sooner.
func soonerAsQuoted(bids []bid, now, start core.Time) bool {
	return soonerWithOnly(func(*bid, *sentHold) bool { return false }, bids, now, start)
}

// soonerWithOnly reports whether a start would be sooner if only some of the holds that were sent since counted.
func soonerWithOnly(counts func(*bid, *sentHold) bool, bids []bid, now, start core.Time) bool {
	bids = slices.Clone(bids)
	for i := range bids {
		b, last := &bids[i], &sentHold{}
		hold := b.seen.next
		for b.seen = last; hold != nil; hold = hold.next {
			if counts(b, hold) {
				copied := *hold
				copied.next, last.next = nil, &copied
				last = &copied
			}
		}
	}
	sooner, ok := firstCommonStart(bids, now)
	return ok && sooner < start
}

// sharesKinds reports whether every node that a hold may have would suit each of b's pieces, as far as the site file tells.
func (b *bid) sharesKinds(hold *sentHold) bool {
	cluster := b.part.link.cluster
	return cluster.Slurm == nil && every(b.part.wire.Pieces, func(own *tuttiv1.Piece) bool {
		suits := cluster.Matching(own)
		return every(hold.pieces, func(piece *tuttiv1.Piece) bool {
			return every(cluster.Matching(piece), func(class int32) bool { return slices.Contains(suits, class) })
		})
	})
}
