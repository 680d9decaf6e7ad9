package lobby

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// Passes wait for a sweep that takes several batches. So the next such sweep waits
// for as long as that one took, within these bounds.
const (
	leastSweepRest = 50 * time.Millisecond
	mostSweepRest  = time.Second
)

// A sweep is a change to many jobs. It is saved whole and done a slice in each batch,
// and the next leader goes on with it. Its jobs stay until it ends or lapses.
type sweep struct {
	*rows.Sweep
	number uint64
	// saved counts its rows: none, or its own and then one for each slice.
	saved uint64
	// done counts the ids that have had their turn, and refused has some of those.
	done    int
	refused []uint64
	// calls wait until it has done all that its step allows.
	calls []*core.Call
	lapse timers.Timer
	// deniedBy has the groups that have said that they had no second round of the cancel with this mark.
	deniedBy []int
	marked   []byte
}

// sweeps are those that are not complete.
type sweeps struct {
	// all is in order of number.
	all []*sweep
	// line has those that have slices to do. Only the first may have begun, which was at began.
	line  []*sweep
	began core.Time
	rest  timers.Timer
	// slicing is set during a slice. A small sweep has only one, and does not join the line.
	slicing bool
	// parent is pending while the parent is midway through a change.
	parent timers.Timer
	// proposals has, by job, the changes of dependencies that are about to be made.
	proposals map[uint64]proposal
}

// next returns the sweep that may do a slice, or nil.
func (ss *sweeps) next() *sweep {
	if len(ss.line) == 0 || ss.rest.Pending() {
		return nil
	}
	return ss.line[0]
}

// moveUp takes the first sweep out of line. Users take turns, so the others of its user that have not begun go to the back.
func (ss *sweeps) moveUp() {
	var ahead, behind []*sweep
	for _, s := range ss.line[1:] {
		if s.User == ss.line[0].User && s.done == 0 {
			behind = append(behind, s)
		} else {
			ahead = append(ahead, s)
		}
	}
	ss.line = slices.Concat(ahead, behind)
}

func (ss *sweeps) add(s *sweep) {
	if n := len(ss.all); n > 0 {
		s.number = ss.all[n-1].number + 1
	}
	ss.all = append(ss.all, s)
}

func (s *sweep) key(row uint64) core.Key { return core.NumberKey(sweepTable, s.number, row) }

func (ss *sweeps) load(key core.Key, value []byte) error {
	if s := (&sweep{Sweep: &rows.Sweep{}, number: key.Number(), saved: 1}); key == s.key(0) {
		ss.all = append(ss.all, s)
		return proto.Unmarshal(value, s.Sweep)
	}
	s, slice := ss.all[len(ss.all)-1], &rows.Swept{}
	err := proto.Unmarshal(value, slice)
	s.saved, s.done, s.refused = s.saved+1, s.done+int(slice.Count), append(s.refused, slice.Refused...)
	return err
}

func (l *Lobby) saveSweep(s *sweep) {
	s.saved = max(s.saved, 1)
	l.env.Put(s.key(0), s.Sweep)
}

// resumeSweeps is for a new leader. Any array's chores may be those of a sweep that has begun.
func (l *Lobby) resumeSweeps() {
	for _, s := range l.sweeps.all {
		switch {
		case s.done > 0:
			l.sweeps.line = slices.Insert(l.sweeps.line, 0, s)
			for _, a := range l.chores.line {
				a.pressing = true
			}
		case s.deferred():
			l.awaitSecondRound(s, jobspec.PreparedLife)
		case s.lapsed():
			l.awaitSecondRound(s, lapsedLife)
		default:
			l.sweeps.line = append(l.sweeps.line, s)
		}
	}
	l.sweeps.began = l.env.Now()
	l.workSoon()
}

// pursue has a sweep do all that its step allows.
func (l *Lobby) pursue(s *sweep) {
	l.noteSecondRound(s)
	switch ss := &l.sweeps; {
	case slices.Contains(ss.line, s):
	case s.deferred() || s.done == len(s.Request.Ids):
		l.conclude(s)
	case l.isSmall(s):
		l.sweepSlice(s)
		l.conclude(s)
	default:
		ss.line = append(ss.line, s)
		l.workSoon()
	}
}

// jobsIn returns how many jobs an id stands for.
func (l *Lobby) jobsIn(id uint64) int {
	if _, live := l.host.Live(id); live {
		return 1
	}
	if a := l.find(id); a != nil {
		return int(a.row.Tasks)
	}
	return 1
}

// isSmall reports whether one slice would do all of a sweep.
func (l *Lobby) isSmall(s *sweep) bool {
	jobs := len(s.Request.Ids)
	for i := 0; i < len(s.Request.Ids) && jobs <= tasksPerSlice; i++ {
		jobs += l.jobsIn(s.Request.Ids[i]) - 1
	}
	return jobs <= tasksPerSlice
}

// sweepOn takes the first sweep in line a step further. No array that it has changed has chores left.
func (l *Lobby) sweepOn(s *sweep) {
	ss, now := &l.sweeps, l.env.Now()
	if s.done == 0 {
		ss.began = now
	}
	if s.done < len(s.Request.Ids) {
		l.sweepSlice(s)
		l.countSlice()
		return
	}
	ss.moveUp()
	l.timers.Set(&ss.rest, now.Add(min(max(now.Sub(ss.began), leastSweepRest), mostSweepRest)), l.workSoon)
	l.conclude(s)
}

func (l *Lobby) sweepSlice(s *sweep) {
	l.sweeps.slicing = true
	defer func() { l.sweeps.slicing = false }()
	slice, ids := &rows.Swept{}, s.Request.Ids
	for work := 0; work < tasksPerSlice && s.done < len(ids); s.done++ {
		// Tasks take their seats in order. They leave from the back, as dependents do, so that none is let in only to leave.
		id := ids[s.done]
		if jobspec.Withdraws(s.Request) {
			id = ids[len(ids)-1-s.done]
		}
		work, slice.Count = work+l.jobsIn(id), slice.Count+1
		if carryOut(l.vetOne(s, id)) != nil {
			slice.Refused = append(slice.Refused, id)
		}
		if a := l.arrays[id]; a != nil && len(a.row.Chores) > 0 {
			a.pressing = true
		}
	}
	s.refused = append(s.refused, slice.Refused...)
	if s.saved > 0 {
		l.env.Put(s.key(s.saved), slice)
		s.saved++
	}
}

// conclude answers the calls of a sweep that has done all that its step allows.
func (l *Lobby) conclude(s *sweep) {
	if s.prepared() {
		l.awaitSecondRound(s, jobspec.PreparedLife)
	} else {
		l.drop(s)
	}
	if s.Request.Step == 0 && s.Receipt != nil {
		l.env.Put(core.Key(s.Receipt), &rows.Swept{Count: int32(s.done), Refused: s.refused})
	}
	for _, call := range s.calls {
		switch {
		case s.deferred():
			l.env.Reply(call, &tuttiv1.ChangeResponse{}, nil)
		case s.prepared() && l.group == core.ParentGroup:
			l.afterEchoes(func() { l.answer(s, call) })
		default:
			l.answer(s, call)
		}
	}
	s.calls = nil
}

// drop ends a sweep that is not in line.
func (l *Lobby) drop(s *sweep) {
	l.keepRows(s, 0)
	l.timers.Stop(&s.lapse)
	l.sweeps.all = slices.DeleteFunc(l.sweeps.all, func(other *sweep) bool { return other == s })
	l.host.Resume()
}

// keepRows deletes all but so many of a sweep's rows.
func (l *Lobby) keepRows(s *sweep, count uint64) {
	for ; s.saved > count; s.saved-- {
		l.env.Delete(s.key(s.saved - 1))
	}
}
